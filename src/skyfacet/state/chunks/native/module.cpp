// Rounding a chunk's samples to a few bits, and reading them back. rounding.py has the layout, and
// _native.pyi documents each call. There are only products, quotients and roots, each rounded by
// itself, so every processor gives the same bits.
#include "arrays.hpp"

namespace {

constexpr int FLAGGED = 255;      // the code of a weight of 0
constexpr int DROPPED_BITS = 19;  // of a float's mantissa, which leaves a share 4
constexpr uint32_t ONE = 0x3F800000 >> DROPPED_BITS;

// What each code of a weight stands for.
struct Codes {
  float shares[256], roots[256], inverse_roots[256];
  Codes() {
    for (uint32_t code = 0; code < FLAGGED; ++code) {
      const uint32_t bits = (ONE - code) << DROPPED_BITS;
      std::memcpy(&shares[code], &bits, sizeof bits);
      roots[code] = std::sqrt(shares[code]), inverse_roots[code] = 1 / roots[code];
    }
    shares[FLAGGED] = roots[FLAGGED] = inverse_roots[FLAGGED] = 0;
  }
};
const Codes CODES;

uint8_t code_of(float share) {
  uint32_t bits;
  std::memcpy(&bits, &share, sizeof bits);
  return std::min<uint32_t>(ONE - ((bits + (1 << (DROPPED_BITS - 1))) >> DROPPED_BITS), FLAGGED);
}

// The sizes of a chunk, once the arrays that describe it are known to agree.
struct Shape {
  py::ssize_t rows, channels, columns;
  Shape(const py::array& values, const py::array& codes, const py::array& steps, const py::array& numbers, int bits) {
    require(values.ndim() == 2 && codes.ndim() == 2 && 2 <= bits && bits <= 16, "bad shapes");
    rows = values.shape(0), channels = values.shape(1), columns = codes.shape(1);
    require(codes.shape(0) == rows && steps.size() == rows && (columns == 1 || columns == channels), "bad shapes");
    require(numbers.size() >= (rows * channels * 2 * bits + 7) / 8 + 8, "too few bytes for the numbers");
  }
  const uint8_t& code(const uint8_t* codes, py::ssize_t row, py::ssize_t k) const {
    return codes[row * columns + (columns > 1 ? k : 0)];
  }
};

void round_weights(Packed<float> weights, Packed<float> largest, Packed<uint8_t> codes) {
  require(weights.ndim() == 2 && largest.size() == weights.shape(0) && codes.size() == weights.size(), "bad shapes");
  const py::ssize_t rows = weights.shape(0), columns = weights.shape(1);
  const float *from = weights.data(), *tops = largest.data();
  uint8_t* to = codes.mutable_data();
  py::gil_scoped_release release;
  for (py::ssize_t row = 0; row < rows; ++row, from += columns, to += columns)
    for (py::ssize_t k = 0; k < columns; ++k) to[k] = from[k] > 0 ? code_of(from[k] / tops[row]) : FLAGGED;
}

void widen_weights(Packed<float> largest, Packed<uint8_t> codes, Packed<float> out) {
  require(out.ndim() == 2 && largest.size() == out.shape(0) && codes.size() == out.size(), "bad shapes");
  const py::ssize_t rows = out.shape(0), columns = out.shape(1);
  const float* tops = largest.data();
  const uint8_t* from = codes.data();
  float* to = out.mutable_data();
  py::gil_scoped_release release;
  for (py::ssize_t row = 0; row < rows; ++row, from += columns, to += columns)
    for (py::ssize_t k = 0; k < columns; ++k) to[k] = tops[row] * CODES.shares[from[k]];
}

void round_values(Packed<std::complex<float>> values, Packed<uint8_t> codes, int bits, Packed<float> steps,
                  Packed<uint8_t> numbers) {
  const Shape shape(values, codes, steps, numbers, bits);
  const std::complex<float>* from = values.data();
  const uint8_t* const first_code = codes.data();
  float* const first_step = steps.mutable_data();
  uint8_t* to = numbers.mutable_data();
  py::gil_scoped_release release;
  const int most = (1 << (bits - 1)) - 1;
  std::vector<float> scaled(2 * shape.channels);
  uint64_t pending = 0;
  int pending_bits = 0;
  for (py::ssize_t row = 0; row < shape.rows; ++row, from += shape.channels) {
    float peak = 0;
    for (py::ssize_t k = 0; k < shape.channels; ++k) {
      const uint8_t code = shape.code(first_code, row, k);
      const std::complex<float> value = code == FLAGGED ? 0 : from[k];  // which need not be finite
      scaled[2 * k] = value.real() * CODES.roots[code], scaled[2 * k + 1] = value.imag() * CODES.roots[code];
      peak = std::max(peak, std::max(std::abs(scaled[2 * k]), std::abs(scaled[2 * k + 1])));
    }
    const float step = first_step[row] = std::max(peak / most, std::numeric_limits<float>::min());
    for (py::ssize_t k = 0; k < shape.channels; ++k) {
      // With the offset each number is positive, so dropping its fraction rounds it.
      const uint64_t real = uint32_t(double(scaled[2 * k] / step) + (most + 0.5));
      const uint64_t imaginary = uint32_t(double(scaled[2 * k + 1] / step) + (most + 0.5));
      pending |= (real | imaginary << bits) << pending_bits;
      pending_bits += 2 * bits;
      std::memcpy(to, &pending, sizeof pending);
      to += pending_bits / 8, pending >>= pending_bits / 8 * 8, pending_bits %= 8;
    }
  }
}

void widen_values(Packed<float> steps, Packed<uint8_t> numbers, Packed<uint8_t> codes, int bits,
                  Packed<std::complex<float>> out) {
  const Shape shape(out, codes, steps, numbers, bits);
  const float* const first_step = steps.data();
  const uint8_t *const from = numbers.data(), *const first_code = codes.data();
  std::complex<float>* to = out.mutable_data();
  py::gil_scoped_release release;
  const int most = (1 << (bits - 1)) - 1, mask = (1 << bits) - 1;
  uint64_t place = 0;  // in bits
  for (py::ssize_t row = 0; row < shape.rows; ++row)
    for (py::ssize_t k = 0; k < shape.channels; ++k, place += 2 * bits) {
      uint64_t word;
      std::memcpy(&word, from + place / 8, sizeof word);
      word >>= place % 8;
      const float unit = first_step[row] * CODES.inverse_roots[shape.code(first_code, row, k)];
      *to++ = {float((int(word) & mask) - most) * unit, float((int(word >> bits) & mask) - most) * unit};
    }
}

}  // namespace

PYBIND11_MODULE(_native, module) {
  module.def("round_weights", round_weights, "weights"_a, "largest"_a, "codes"_a.noconvert());
  module.def("widen_weights", widen_weights, "largest"_a, "codes"_a, "out"_a.noconvert());
  module.def("round_values", round_values, "values"_a, "codes"_a, "bits"_a, "steps"_a.noconvert(), "numbers"_a.noconvert());
  module.def("widen_values", widen_values, "steps"_a, "numbers"_a, "codes"_a, "bits"_a, "out"_a.noconvert());
}
