// Python's view of the loops of cleaning. _native.pyi documents each call.
#include "arrays.hpp"
#include "choice.hpp"
#include "data.hpp"

namespace {

#include "profiles.hpp"

int64_t clean_peaks(Packed<float> residual, Packed<float> psf, Packed<bool> allowed, float level, float gain,
                    int64_t iterations, bool negative, float slope_weight, Packed<float> components) {
  require(residual.ndim() == 3 && psf.ndim() == 4 && allowed.ndim() == 2 && components.ndim() == 3, "bad shapes");
  const int terms = residual.shape(0), height = residual.shape(1), width = residual.shape(2), side = psf.shape(2);
  require(terms > 0 && side > 0 && psf.shape(0) == terms && psf.shape(1) == terms && psf.shape(3) == side &&
              allowed.shape(0) == height && allowed.shape(1) == width &&
              std::equal(residual.shape(), residual.shape() + 3, components.shape()),
          "bad shapes");
  const CleanTask task{residual.mutable_data(), components.mutable_data(), psf.data(), (const uint8_t*)allowed.data(),
                       terms, height, width, side, level, gain, slope_weight, iterations, negative};
  py::gil_scoped_release release;
  return loops->clean_peaks(task);
}

}  // namespace

PYBIND11_MODULE(_native, module) {
  choose_loops(module);
  module.def("clean_peaks", clean_peaks, "residual"_a.noconvert(), "psf"_a, "allowed"_a, "level"_a, "gain"_a,
             "iterations"_a, "negative"_a, "slope_weight"_a, "components"_a.noconvert());
  module.def("draw", draw, "shape"_a, "top"_a, "bottom"_a, "left"_a, "right"_a);
  module.def("normal_equations", normal_equations, "shapes"_a, "signs"_a, "windows"_a, "places"_a, "values"_a,
             "allowed"_a);
}
