// Python's view of the loops of packing.py. _native.pyi documents each call.
#include "arrays.hpp"
#include "choice.hpp"
#include "data.hpp"

namespace {

Packing checked_packing(const Packed<std::complex<float>>& values, const Packed<float>& basis,
                        const Packed<std::complex<float>>& coefficients) {
  require(values.ndim() == 2 && basis.ndim() == 2 && coefficients.ndim() == 3, "bad shapes");
  const py::ssize_t rows = values.shape(0), channels = values.shape(1), length = basis.shape(0), terms = basis.shape(1);
  require(0 < terms && terms <= length && length <= std::min<py::ssize_t>(channels, MAX_WINDOW), "bad basis");
  require(coefficients.shape(0) == (channels + length - 1) / length && coefficients.shape(1) == terms &&
              coefficients.shape(2) == rows, "coefficients are [window, term, row]");
  return {const_cast<std::complex<float>*>(values.data()), const_cast<std::complex<float>*>(coefficients.data()),
          basis.data(), rows, channels, int(length), int(terms)};
}

std::array<double, 4> pack(Packed<std::complex<float>> values, Packed<float> basis, double step,
                           Packed<std::complex<float>> out) {
  require(out.writeable(), "the output is read-only");
  Packing chunk = checked_packing(values, basis, out);
  chunk.step = step;
  py::gil_scoped_release release;
  const PackingErrors errors = loops->pack(chunk);
  return {errors.power, errors.peak, errors.missed_power, errors.missed_peak};
}

void unpack(Packed<std::complex<float>> coefficients, Packed<float> basis, Packed<std::complex<float>> out) {
  require(out.writeable(), "the output is read-only");
  const Packing chunk = checked_packing(out, basis, coefficients);
  py::gil_scoped_release release;
  loops->unpack(chunk);
}

int64_t encode_bits(Packed<float> values, double step, Packed<uint8_t> widths, Packed<uint64_t> words) {
  require(widths.size() == bit_block_count(values.size()), "give a width for each block");
  uint8_t* const first_width = widths.mutable_data();
  uint64_t* const first_word = words.mutable_data();
  py::gil_scoped_release release;
  return loops->encode_bits(values.data(), values.size(), step, first_width, first_word, words.size());
}

void decode_bits(Packed<uint8_t> widths, Packed<uint64_t> words, double step, Packed<float> out) {
  require(widths.size() == bit_block_count(out.size()), "give a width for each block");
  py::ssize_t total = 0;
  for (py::ssize_t i = 0; i < widths.size(); ++i) {
    require(widths.data()[i] <= MAX_BITS, "bad width");
    total += widths.data()[i];
  }
  require(total == words.size(), "the widths do not add up to the words");
  float* const first = out.mutable_data();
  py::gil_scoped_release release;
  loops->decode_bits(widths.data(), words.data(), step, first, out.size());
}

}  // namespace

PYBIND11_MODULE(_native, module) {
  choose_loops(module);
  module.attr("BITS_BLOCK") = BITS_BLOCK;
  module.attr("MAX_WINDOW") = MAX_WINDOW;
  module.def("pack", pack, "values"_a, "basis"_a, "step"_a, "out"_a.noconvert());
  module.def("unpack", unpack, "coefficients"_a, "basis"_a, "out"_a.noconvert());
  module.def("encode_bits", encode_bits, "values"_a, "step"_a, "widths"_a.noconvert(), "words"_a.noconvert());
  module.def("decode_bits", decode_bits, "widths"_a, "words"_a, "step"_a, "out"_a.noconvert());
}
