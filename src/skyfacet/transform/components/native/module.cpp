// Python's view of the spreading of components. _native.pyi documents it.
#include "arrays.hpp"
#include "choice.hpp"
#include "data.hpp"

namespace {

using Along = std::array<double, 3>;

void spread(Packed<float> pixels, Packed<double> values, Along y, Along x, double height, Packed<double> kernel,
            Packed<std::complex<double>> grid) {
  const ptrdiff_t count = pixels.size() / 2;
  require(pixels.size() % (2 * TOGETHER) == 0 && values.size() == pixels.size() && grid.ndim() == 2, "bad shapes");
  const int taps = kernel.ndim() == 2 ? kernel.shape(1) : 0;
  require((taps == FEW_TAPS || taps == MANY_TAPS) && kernel.shape(0) == taps + 1, "bad kernel");
  const Spreading task{{pixels.data(), y[0], y[1], y[2], grid.shape(0)},
                       {pixels.data() + count, x[0], x[1], x[2], grid.shape(1)},
                       values.data(), values.data() + count, count, height, kernel.data(), taps};
  double* const out = (double*)grid.mutable_data();
  py::gil_scoped_release release;
  require(loops->spread(task, out), "a component lies outside the grid");
}

}  // namespace

PYBIND11_MODULE(_native, module) {
  choose_loops(module);
  module.attr("TOGETHER") = TOGETHER;
  module.def("spread", spread, "pixels"_a, "values"_a, "y"_a, "x"_a, "height"_a, "kernel"_a, "grid"_a.noconvert());
}
