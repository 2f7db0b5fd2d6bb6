// Rounding a chunk's samples to a few bits, and reading them back. rounding.py has the layout, and
// _native.pyi documents each call. Products, quotients and roots are each rounded by themselves, and
// only exact products are summed, so every processor gives the same bits.
#include "arrays.hpp"

namespace {

constexpr int FLAGGED = 255;      // the code of a weight of 0
constexpr int DROPPED_BITS = 19;  // of a float's mantissa, which leaves a share 4
constexpr int MOST_BITS = 20;     // up to which a float counts a row's steps to within an eighth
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
  Shape(const py::array& values, const py::array& codes, const py::array& bits) {
    require(values.ndim() == 2 && codes.ndim() == 2, "bad shapes");
    rows = values.shape(0), channels = values.shape(1), columns = codes.shape(1);
    require(codes.shape(0) == rows && bits.size() == rows && (columns == 1 || columns == channels), "bad shapes");
  }
  void check(const Packed<uint8_t>& bits, const py::array& steps, const py::array& numbers) const {
    py::ssize_t total = 0;
    for (const uint8_t* own = bits.data(); own < bits.data() + rows; total += *own++)
      require(*own != 1 && *own <= MOST_BITS, "bad bits");
    require(steps.size() == rows, "bad shapes");
    require(numbers.size() >= (total * channels * 2 + 7) / 8 + 8, "too few bytes for the numbers");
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

// An unflagged sample, with the root of its weight's share.
struct Sample {
  double real, imaginary, root;
  double size() const { return std::max(std::abs(real), std::abs(imaginary)); }
};

// How far three neighbouring samples are from any one fringe, for which a c = b b, scaled to the
// noise of one sample. That noise remains, however bright a source fills the band.
double misfit(const Sample& a, const Sample& b, const Sample& c) {
  const double real = (a.real * c.real - a.imaginary * c.imaginary) - (b.real * b.real - b.imaginary * b.imaginary);
  const double imaginary = (a.real * c.imaginary + a.imaginary * c.real) - 2 * (b.real * b.imaginary);
  return Sample{real, imaginary, 1}.size() * std::min({a.root, b.root, c.root}) / (2.5 * b.size());
}

// Every sample, and every misfit, is noise plus something. So the least of them is seldom more than
// the noise, even if a transmitter covers all of the row but one channel. A step is at most half that.
// Several fringes leave no misfit small, so it is also at most the row's `coarsest`, if bits allow.
void raise_bits(Packed<std::complex<float>> values, Packed<uint8_t> codes, Packed<double> coarsest,
                Packed<uint8_t> bits) {
  const Shape shape(values, codes, bits);
  require(coarsest.size() == shape.rows, "bad shapes");
  const double* const first_coarsest = coarsest.data();
  const std::complex<float>* from = values.data();
  const uint8_t* const first_code = codes.data();
  uint8_t* const first_bits = bits.mutable_data();
  py::gil_scoped_release release;
  for (py::ssize_t row = 0; row < shape.rows; ++row, from += shape.channels) {
    double peak = 0, least = std::numeric_limits<double>::infinity();
    Sample a{}, b{};
    py::ssize_t count = 0;
    for (py::ssize_t k = 0; k < shape.channels; ++k) {
      const uint8_t code = shape.code(first_code, row, k);
      if (code == FLAGGED || from[k] == 0.f) continue;  // a 0 has no noise, and is stored exactly
      const Sample c{from[k].real(), from[k].imag(), CODES.roots[code]};
      peak = std::max(peak, c.size() * c.root), least = std::min(least, c.size() * c.root);
      if (++count >= 3) least = std::min(least, misfit(a, b, c));
      a = b, b = c;
    }
    if (!count) continue;
    int own = std::max<int>(first_bits[row], 2);
    while (own < MOST_BITS && peak > first_coarsest[row] * ((1 << (own - 1)) - 1)) ++own;
    while (own <= MOST_BITS && 2 * peak > least * ((1 << (own - 1)) - 1)) ++own;
    first_bits[row] = own > MOST_BITS || count < 3 || least < 2 * std::numeric_limits<float>::min() ? 0 : own;
  }
}

void round_values(Packed<std::complex<float>> values, Packed<uint8_t> codes, Packed<uint8_t> row_bits,
                  Packed<float> steps, Packed<uint8_t> numbers) {
  const Shape shape(values, codes, row_bits);
  shape.check(row_bits, steps, numbers);
  const uint8_t* const first_bits = row_bits.data();
  const std::complex<float>* from = values.data();
  const uint8_t* const first_code = codes.data();
  float* const first_step = steps.mutable_data();
  uint8_t* to = numbers.mutable_data();
  py::gil_scoped_release release;
  std::vector<float> scaled(2 * shape.channels);
  uint64_t pending = 0;
  int pending_bits = 0;
  for (py::ssize_t row = 0; row < shape.rows; ++row, from += shape.channels) {
    const int bits = first_bits[row];
    if (!bits) continue;
    const int most = (1 << (bits - 1)) - 1;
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

void widen_values(Packed<float> steps, Packed<uint8_t> numbers, Packed<uint8_t> codes, Packed<uint8_t> row_bits,
                  Packed<std::complex<float>> out) {
  const Shape shape(out, codes, row_bits);
  shape.check(row_bits, steps, numbers);
  const uint8_t* const first_bits = row_bits.data();
  const float* const first_step = steps.data();
  const uint8_t *const from = numbers.data(), *const first_code = codes.data();
  std::complex<float>* const first_out = out.mutable_data();
  py::gil_scoped_release release;
  uint64_t place = 0;  // in bits
  for (py::ssize_t row = 0; row < shape.rows; ++row) {
    const int bits = first_bits[row];
    if (!bits) continue;
    const int most = (1 << (bits - 1)) - 1, mask = (1 << bits) - 1;
    std::complex<float>* to = first_out + row * shape.channels;
    for (py::ssize_t k = 0; k < shape.channels; ++k, place += 2 * bits) {
      uint64_t word;
      std::memcpy(&word, from + place / 8, sizeof word);
      word >>= place % 8;
      const float unit = first_step[row] * CODES.inverse_roots[shape.code(first_code, row, k)];
      *to++ = {float((int(word) & mask) - most) * unit, float((int(word >> bits) & mask) - most) * unit};
    }
  }
}

}  // namespace

PYBIND11_MODULE(_native, module) {
  module.attr("FLAGGED") = FLAGGED, module.attr("MOST_BITS") = MOST_BITS;
  module.def("round_weights", round_weights, "weights"_a, "largest"_a, "codes"_a.noconvert());
  module.def("widen_weights", widen_weights, "largest"_a, "codes"_a, "out"_a.noconvert());
  module.def("raise_bits", raise_bits, "values"_a, "codes"_a, "coarsest"_a, "bits"_a.noconvert());
  module.def("round_values", round_values, "values"_a, "codes"_a, "bits"_a, "steps"_a.noconvert(), "numbers"_a.noconvert());
  module.def("widen_values", widen_values, "steps"_a, "numbers"_a, "codes"_a, "bits"_a, "out"_a.noconvert());
}
