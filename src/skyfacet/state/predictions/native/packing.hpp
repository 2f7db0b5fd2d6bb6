// From a chunk's visibilities to their coefficients in a basis, and back. packing.py has the format.
//
// Each lane takes one part of one row, so both directions are plain matrix products. The basis is
// symmetric about its middle channel in its even terms and antisymmetric in its odd ones. So the
// sums and the differences of mirrored channels are multiplied apart, with half the arithmetic.

class Packer {
  static constexpr int VECTORS = REGISTERS / 8, ROWS = VECTORS * WIDTH / 2;  // that are taken together
  static constexpr int OUTPUTS = 4;                                          // whose sums are held in registers
  static constexpr int HALF = MAX_WINDOW / 2;

  // One channel or one term of those rows, as it is stored and as it is worked on.
  struct Stored {
    alignas(32) std::complex<float> rows[ROWS];
    Vector get(int i) const { return widened((const float*)rows + i * WIDTH); }
    void set(int i, const Vector& value) { *(Floats*)((float*)rows + i * WIDTH) = __builtin_convertvector(value, Floats); }
  };
  using Line = Vector[VECTORS];

 public:
  explicit Packer(const Packing& chunk)
      : chunk(chunk), half((chunk.length + 1) / 2), terms{(chunk.terms + 1) / 2, chunk.terms / 2},
        stride(whole(terms[0])), basis(2 * whole(half) * stride) {
    for (int c = 0; c < half; ++c)
      for (int k = 0; k < chunk.terms; ++k) matrix(k % 2)[c * stride + k / 2] = chunk.basis[c * chunk.terms + k];
    if (chunk.length % 2) std::fill_n(matrix(1) + (half - 1) * stride, stride, 0.0);
  }

  PackingErrors pack() {
    Vector power = {}, missed_power = {}, peak = {}, missed_peak = {};
    each_block([&](std::complex<float>* samples, std::complex<float>* coefficients, int rows) {
      load(samples, rows);
      project();
      for (int k = 0; k < chunk.terms; ++k) copy_rows(rounded_terms[k].rows, coefficients + k * chunk.rows, rows);
      expand();
      for (int c = 0; c < chunk.length; ++c)
        for (int i = 0; i < VECTORS; ++i) {
          const Vector exact = given[c].get(i);
          add_squares(exact, power, peak), add_squares(found[c].get(i) - exact, missed_power, missed_peak);
        }
    });
    PackingErrors out{};
    for (int lane = 0; lane < WIDTH; ++lane) {
      out.power += power[lane], out.missed_power += missed_power[lane];
      out.peak = std::max(out.peak, peak[lane]), out.missed_peak = std::max(out.missed_peak, missed_peak[lane]);
    }
    return out;
  }

  void unpack() {
    each_block([&](std::complex<float>* samples, const std::complex<float>* coefficients, int rows) {
      for (int k = 0; k < chunk.terms; ++k) copy_rows(coefficients + k * chunk.rows, rounded_terms[k].rows, rows);
      expand();
      for (int row = 0; row < rows; ++row)
        for (int c = 0; c < chunk.length; ++c) samples[row * chunk.channels + c] = found[c].rows[row];
    });
  }

 private:
  static int whole(int count) { return (count + OUTPUTS - 1) / OUTPUTS * OUTPUTS; }
  double* matrix(int parity) { return basis.data() + parity * basis.size() / 2; }  // [channel][term]

  // Calls `visit` with the first sample and coefficient of each window of a few rows, and how many rows those are.
  template <typename Visit>
  void each_block(Visit visit) {
    for (ptrdiff_t row = 0; row < chunk.rows; row += ROWS)
      for (ptrdiff_t window = 0; window * chunk.length < chunk.channels; ++window)
        visit(chunk.values + row * chunk.channels + std::min(window * chunk.length, chunk.channels - chunk.length),
              chunk.coefficients + window * chunk.terms * chunk.rows + row, std::min<ptrdiff_t>(ROWS, chunk.rows - row));
  }

  static void copy_rows(const std::complex<float>* from, std::complex<float>* to, int rows) {
    if (rows == ROWS) std::memcpy(to, from, sizeof(Stored::rows));  // a constant size is copied inline
    else std::copy_n(from, rows, to);
  }

  // Fills `given` with a window of these rows, and with zeros in place of any that are missing.
  void load(const std::complex<float>* samples, int rows) {
    int c = 0;
    for (; rows == ROWS && c + WIDTH <= chunk.length; c += WIDTH)
      for (int first = 0; first < ROWS; first += WIDTH) {
        Part square[WIDTH] = {};  // each double is one sample's bytes
        each_constant<WIDTH>([&](auto i) INLINE_LAMBDA {
          const std::complex<float>* const own = samples + (first + i) * chunk.channels + c;
          std::memcpy(&square[i].real, own, sizeof(Vector));
          __builtin_prefetch(own + ROWS * chunk.channels, 0, 2);
        });
        transpose(square);
        each_constant<WIDTH>([&](auto i) INLINE_LAMBDA { *(Unaligned*)(given[c + i].rows + first) = square[i].real; });
      }
    for (; c < chunk.length; ++c)
      for (int row = 0; row < ROWS; ++row) given[c].rows[row] = row < rows ? samples[row * chunk.channels + c] : 0;
  }

  static void add_squares(const Vector& values, Vector& sum, Vector& greatest) {
    const Vector squares = values * values, moduli = squares + swapped(squares);
    sum += squares, greatest = moduli > greatest ? moduli : greatest;
  }

  // From `given` to `rounded_terms`.
  void project() {
    const double rounder = ROUNDER * chunk.step;
    for (int parity = 0; parity < 2; ++parity) {
      for (int c = 0; c < half; ++c) {
        const int mirror = chunk.length - 1 - c;
        const double sign = c == mirror ? 0 : 1 - 2 * parity;
        for (int i = 0; i < VECTORS; ++i) inputs[c][i] = given[c].get(i) + given[mirror].get(i) * sign;
      }
      multiply(matrix(parity), stride, 1, half, terms[parity], [&](int k, int i, const Vector& sum) {
        rounded_terms[2 * k + parity].set(i, (sum + rounder) - rounder);
      });
    }
  }

  // From `rounded_terms` to `found`.
  void expand() {
    for (int parity = 0; parity < 2; ++parity) {
      for (int k = 0; k < terms[parity]; ++k)
        for (int i = 0; i < VECTORS; ++i) inputs[k][i] = rounded_terms[2 * k + parity].get(i);
      multiply(matrix(parity), 1, stride, terms[parity], half, [&](int c, int i, const Vector& sum) {
        if (!parity) even[c][i] = sum;
        else if (c < half) found[c].set(i, even[c][i] + sum), found[chunk.length - 1 - c].set(i, even[c][i] - sum);
      });
    }
  }

  // Gives `store` each vector of the product of a matrix and `inputs`, up to a whole number of OUTPUTS.
  template <typename Store>
  void multiply(const double* factors, ptrdiff_t input_stride, ptrdiff_t output_stride, int count, int outputs, Store store) const {
    for (int first = 0; first < outputs; first += OUTPUTS) {
      Vector sums[OUTPUTS * VECTORS];
      each_constant<OUTPUTS * VECTORS>([&](auto at) INLINE_LAMBDA { sums[at] = Vector{}; });
      const double* own = factors + first * output_stride;
      for (int input = 0; input < count; ++input, own += input_stride)
        each_constant<VECTORS>([&](auto i) INLINE_LAMBDA {
          const Vector value = in_register(inputs[input][i]);
          each_constant<OUTPUTS>([&](auto k) INLINE_LAMBDA { sums[k * VECTORS + i] += value * own[k * output_stride]; });
        });
      each_constant<OUTPUTS * VECTORS>([&](auto at) INLINE_LAMBDA { store(first + at / VECTORS, at % VECTORS, sums[at]); });
    }
  }

  const Packing chunk;
  const int half, terms[2], stride;  // `terms` counts the even ones and the odd ones
  std::vector<double> basis;
  Stored given[MAX_WINDOW], rounded_terms[MAX_WINDOW] = {}, found[MAX_WINDOW];
  Line inputs[HALF], even[HALF];
};

PackingErrors pack(const Packing& chunk) { return Packer(chunk).pack(); }
void unpack(const Packing& chunk) { Packer(chunk).unpack(); }
