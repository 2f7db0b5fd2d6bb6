// Python's view of the direct sums. _native.pyi documents each call.
#include "arrays.hpp"
#include "choice.hpp"
#include "data.hpp"

namespace {

using Doubles = Packed<double>;
using Values = Packed<std::complex<double>>;

constexpr double EVEN = 1e-15;  // of a frequency, by which rounding may move a channel from an even spacing

Fringes fringes_of(const Doubles& uvw, const Doubles& waves, const Doubles& places, const Values& values) {
  require(values.ndim() == 2 && uvw.size() == 3 * values.shape(0) && waves.size() == values.shape(1) &&
              places.ndim() == 2 && places.shape(1) == 3,
          "bad shapes");
  Fringes found{uvw.data(), waves.data(), places.data(), values.shape(0), values.shape(1), places.shape(0), waves.size() > 1};
  for (ptrdiff_t k = 0, last = found.channels - 1; found.is_even && k < last; ++k) {
    const double low = found.waves[0], high = found.waves[last];
    found.is_even = std::abs(found.waves[k] - low - (high - low) / last * k) <= EVEN * std::max(low, high);
  }
  return found;
}

void add_sources(Values values, Doubles uvw, Doubles waves, Doubles places, Doubles fluxes, Doubles shapes) {
  const Fringes task = fringes_of(uvw, waves, places, values);
  require(fluxes.size() == task.count * task.channels && shapes.size() % 12 == 0 && shapes.size() <= 12 * task.count, "bad shapes");
  double* const out = (double*)values.mutable_data();
  py::gil_scoped_release release;
  loops->add_sources(task, fluxes.data(), (const Shape*)shapes.data(), shapes.size() / 12, out);
}

Doubles at_places(Values values, Doubles uvw, Doubles waves, Doubles places) {
  const Fringes task = fringes_of(uvw, waves, places, values);
  Doubles sums({task.count, task.channels});
  double* const out = sums.mutable_data();
  py::gil_scoped_release release;
  std::fill_n(out, task.count * task.channels, 0.0);
  loops->add_at_places(task, (const double*)values.data(), out);
  return sums;
}

}  // namespace

PYBIND11_MODULE(_native, module) {
  choose_loops(module);
  module.def("add_sources", add_sources, "values"_a.noconvert(), "uvw"_a, "waves"_a, "places"_a, "fluxes"_a, "shapes"_a);
  module.def("at_places", at_places, "values"_a, "uvw"_a, "waves"_a, "places"_a);
}
