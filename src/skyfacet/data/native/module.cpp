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

void add_present(Packed<uint8_t> present, Packed<double> values, py::array_t<double, py::array::c_style> sums,
                 Packed<int64_t> rows) {
  const py::ssize_t length = sums.shape(1), height = sums.shape(0), bytes = (length + 7) / 8, count = rows.size();
  if (present.size() != count * bytes) throw std::invalid_argument("each sum has a bit");
  const uint8_t* bits = present.data();
  const double *value = values.data(), *const end = value + values.size();
  const int64_t* const row = rows.data();
  double* const out = sums.mutable_data();
  std::optional<py::gil_scoped_release> release;
  if (values.size() > 1 << 15) release.emplace();  // or queueing for the GIL would take longer
  for (py::ssize_t index = 0; index < count; ++index) {
    if (row[index] < 0 || row[index] >= height) throw std::invalid_argument("a row is not among the sums");
    for (py::ssize_t first = 0; first < length; first += 8)
      for (unsigned left = *bits++; left;) {
        const int bit = __builtin_clz(left) - 24;  // NumPy's first is the highest
        if (value == end || first + bit >= length) throw std::invalid_argument("each bit has a value and a sum");
        out[row[index] * length + first + bit] += *value++;
        left ^= 128u >> bit;
      }
  }
}

}  // namespace

PYBIND11_MODULE(_native, module) {
  choose_loops(module);
  module.def("sum_by_channel", sum_by_channel, "weights"_a, "counts"_a = py::none());
  module.def("add_present", add_present, "present"_a, "values"_a, "sums"_a.noconvert(), "rows"_a);
  module.def("sum_of_squares", sum_of_squares, "values"_a);
}
