// Python's view of the sums over a chunk's weights and values. _native.pyi documents each call.
#include "arrays.hpp"
#include "choice.hpp"
#include "data.hpp"

namespace {

py::tuple sum_by_channel(Strided<float> weights, std::optional<Packed<int64_t>> counts) {
  if (weights.ndim() != 2 || (weights.shape(1) > 1 && weights.strides(1) != sizeof(float)) || (counts && counts->size() != weights.shape(0)))
    throw std::invalid_argument("weights are [row, adjacent channel], with a count for each row");
  py::array_t<double> sums(weights.shape(1));
  std::fill_n(sums.mutable_data(), sums.size(), 0.0);
  float least;
  {
    py::gil_scoped_release release;
    const uint32_t bits = 1 + loops->add_rows((const char*)weights.data(), weights.strides(0), weights.shape(0), weights.shape(1),
                                              counts ? counts->data() : nullptr, sums.mutable_data());
    std::memcpy(&least, &bits, sizeof least);
  }
  return py::make_tuple(sums, least);
}

double sum_of_squares(Packed<float> values) {
  py::gil_scoped_release release;
  return loops->sum_of_squares(values.data(), values.size());
}

}  // namespace

PYBIND11_MODULE(_native, module) {
  choose_loops(module);
  module.def("sum_by_channel", sum_by_channel, "weights"_a, "counts"_a = py::none());
  module.def("sum_of_squares", sum_of_squares, "values"_a);
}
