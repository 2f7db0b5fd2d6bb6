// Python's view of the loops over a sample of visibilities. _native.pyi documents each call.
#include "arrays.hpp"
#include "choice.hpp"
#include "data.hpp"

namespace {

template <typename T>
using Cast = py::array_t<T, py::array::c_style | py::array::forcecast>;
using Factors = std::array<double, 3>;

Baselines baselines_of(const Strided<double>& uvw, Factors factors) {
  require(uvw.ndim() == 2 && uvw.shape(1) == 3 && (uvw.shape(0) < 2 || uvw.strides(0) == sizeof(double)), "give uvw by column");
  const auto axis = [&](int n) { return (const double*)((const char*)uvw.data() + n * uvw.strides(1)); };
  return {{axis(0), axis(1), axis(2)}, factors, uvw.shape(0)};
}

template <typename T, typename Loop>
Packed<T> filled(std::vector<py::ssize_t> shape, Loop loop) {
  Packed<T> out(shape);
  T* const values = out.mutable_data();
  {
    py::gil_scoped_release released;
    loop(values);
  }
  return out;
}

Packed<Single> phasors(Cast<double> turns) {
  return filled<Single>({turns.shape(), turns.shape() + turns.ndim()}, [&](Single* out) { loops->phasors(turns.data(), turns.size(), out); });
}

Packed<Single> wave(Strided<double> uvw, Factors place) {
  const Baselines baselines = baselines_of(uvw, place);
  return filled<Single>({baselines.count}, [&](Single* out) { loops->wave(baselines, out); });
}

Packed<double> moments(Strided<double> uvw, Factors place, Cast<Single> values, Cast<double> weights) {
  const Baselines baselines = baselines_of(uvw, place);
  require(values.size() == baselines.count && weights.size() == baselines.count, "bad shapes");
  return filled<double>({MOMENTS}, [&](double* out) { loops->moments(baselines, values.data(), weights.data(), out); });
}

Packed<Single> grid_plane(Strided<double> uvw, Factors scales, Cast<Single> values, Cast<float> kernel, int side, int plane) {
  const Baselines baselines = baselines_of(uvw, scales);
  require(values.size() == baselines.count && kernel.ndim() == 2 && side > 0, "bad shapes");
  const int steps = kernel.shape(0) - 1, taps = kernel.shape(1);
  require(steps > 0 && (taps == 4 || taps == 8), "bad kernel");
  const ptrdiff_t cells = ptrdiff_t(side) * (side / 2 + 1);
  return filled<Single>({2, side, side / 2 + 1}, [&](Single* out) {
    std::memset((void*)out, 0, 2 * cells * sizeof(Single));
    loops->grid_plane(baselines, {values.data(), kernel.data(), out, out + cells, steps, taps, side, plane});
  });
}

using Double = std::complex<double>;

Packed<Double> gains_for(Cast<int64_t> ends, Cast<Double> cross, Cast<double> power, double start, int iterations) {
  const int64_t count = cross.size(), *pairs = ends.data();
  require(count && ends.size() == 2 * count && power.size() == count && *std::min_element(pairs, pairs + 2 * count) >= 0, "bad shapes");
  const int64_t size = *std::max_element(pairs, pairs + 2 * count) + 1;
  return filled<Double>({size}, [&, crosses = cross.data(), powers = power.data()](Double* gains) {
    for (std::fill_n(gains, size, start); iterations--;) {
      std::vector<std::array<double, 3>> sums(size);
      const auto add = [&](int64_t own, double real, double imaginary, double weight, Double other) {
        sums[own][0] += real * other.real() - imaginary * other.imag(), sums[own][1] += real * other.imag() + imaginary * other.real();
        sums[own][2] += weight * (other.real() * other.real() + other.imag() * other.imag());
      };
      for (int64_t n = 0; n < count; ++n) {
        add(pairs[2 * n], crosses[n].real(), crosses[n].imag(), powers[n], gains[pairs[2 * n + 1]]);
        add(pairs[2 * n + 1], crosses[n].real(), -crosses[n].imag(), powers[n], gains[pairs[2 * n]]);
      }
      for (int64_t n = 0; n < size; ++n) gains[n] = (gains[n] + Double(sums[n][0], sums[n][1]) / std::max(sums[n][2], 1e-300)) / 2.0;
    }
  });
}

}  // namespace

PYBIND11_MODULE(_native, module) {
  choose_loops(module);
  module.def("phasors", phasors);
  module.def("wave", wave);
  module.def("moments", moments);
  module.def("grid_plane", grid_plane);
  module.def("gains_for", gains_for);
}
