// The one sweep over a chunk's weights from which all their sums are made. data/_sums.pyi documents it.
#include <pybind11/numpy.h>
#include <pybind11/pybind11.h>
#include <pybind11/stl.h>

#include <algorithm>
#include <cstdint>
#include <cstring>

namespace py = pybind11;

namespace {

// Returns the bits, less one, of the least weight that is not 0. Each channel's rows are added in
// order, so the sums do not depend on the instruction set.
#if defined(__x86_64__) && defined(__GLIBC__)
__attribute__((target_clones("avx512f", "avx2", "default")))
#endif
uint32_t add_rows(const char* start, ptrdiff_t stride, ptrdiff_t rows, ptrdiff_t channels, const int64_t* counts,
                  double* __restrict sums) {
  uint32_t least = UINT32_MAX;
  for (ptrdiff_t row = 0; row < rows; ++row) {
    const float* __restrict const weights = (const float*)(start + row * stride);
    const ptrdiff_t count = counts ? std::clamp<ptrdiff_t>(counts[row], 0, channels) : channels;
    for (ptrdiff_t k = 0; k < count; ++k) sums[k] += weights[k], least = std::min(least, ((const uint32_t*)weights)[k] - 1);
  }
  return least;
}

py::tuple sum_by_channel(py::array_t<float, 0> weights, std::optional<py::array_t<int64_t, py::array::c_style>> counts) {
  if (weights.ndim() != 2 || (weights.shape(1) > 1 && weights.strides(1) != sizeof(float)) || (counts && counts->size() != weights.shape(0)))
    throw std::invalid_argument("weights are [row, adjacent channel], with a count for each row");
  py::array_t<double> sums(weights.shape(1));
  std::fill_n(sums.mutable_data(), sums.size(), 0.0);
  float least;
  {
    py::gil_scoped_release release;
    const uint32_t bits = 1 + add_rows((const char*)weights.data(), weights.strides(0), weights.shape(0), weights.shape(1),
                                       counts ? counts->data() : nullptr, sums.mutable_data());
    std::memcpy(&least, &bits, sizeof least);
  }
  return py::make_tuple(sums, least);
}

}  // namespace

PYBIND11_MODULE(_sums, module) { module.def("sum_by_channel", sum_by_channel, py::arg("weights"), py::arg("counts") = py::none()); }
