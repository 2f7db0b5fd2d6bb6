// A sample's taps, from the polynomials of its piece of w, and their products with the grid.

typedef float Singles __attribute__((vector_size(8 * WIDTH), aligned(4)));
constexpr int SINGLES = 2 * WIDTH, MOST_FLOATS = 4 * MARGIN;

// Complex taps along one axis, and their rates of change with w. Zeros lie to either side.
struct Taps {
  alignas(64) float padded[2][PADDING + MOST_FLOATS + PADDING] = {};
  int first;  // cell

  const float* of(int which) const { return padded[which] + PADDING; }

  // `b` runs from -1 to 1 across the piece. A negative w has the conjugate taps.
  __attribute__((always_inline)) void evaluate(const Piece& piece, double place, float b, const Singles& signs) {
    const double shifted = (place + (MARGIN + 1) - 0.5 * piece.support) * FRACTIONS;
    const unsigned whole = shifted;
    const float a = 2 * (shifted - whole) - 1;
    const float* terms = piece.terms + whole % FRACTIONS * TERMS * piece.floats;
    first = whole / FRACTIONS;
    for (int at = 0; at < piece.floats; at += SINGLES, terms += SINGLES) {
      const auto term = [&](int k) INLINE_LAMBDA { return *(const Singles*)(terms + k * piece.floats); };
      const Singles flat = (((term(0) * a + term(1)) * a + term(2)) * a + term(3)) * a + term(4);
      const Singles linear = ((term(5) * a + term(6)) * a + term(7)) * a + term(8);
      const Singles square = (term(9) * a + term(10)) * a + term(11), cube = term(12) * a + term(13);
      const Singles third = term(14) * b + cube, second = third * b + square, lowest = second * b + linear;
      *(Singles*)(padded[0] + PADDING + at) = (lowest * b + flat + term(15)) * signs;
      *(Singles*)(padded[1] + PADDING + at) = (((term(14) * b + third) * b + second) * b + lowest) * signs;
    }
    for (int which = 0; which < 2; ++which) *(Singles*)(padded[which] + PADDING + piece.floats) = Singles{};
  }

  // WIDTH taps, from one that may lie before the first.
  Part from(int which, int tap) const {
    const Vector low = widened(of(which) + 2 * tap), high = widened(of(which) + 2 * tap + WIDTH);
    return {shuffled(low, high, [](int lane) { return 2 * lane; }), shuffled(low, high, [](int lane) { return 2 * lane + 1; })};
  }
};

// The kernels of WIDTH samples. They are made together, so that none waits for the memory that it has just written.
struct Kernels {
  Taps across[WIDTH], down[WIDTH];
  alignas(64) double wide[WIDTH][2][MOST_FLOATS];  // `across`, in double precision
  int supports[WIDTH];
  Part phases;     // that the taps leave out
  Vector crosses;  // the rates' product counts i times this much

  void make(const Task& task, const Sample* samples, int count) {
    Vector w = {};
    const double per_piece = 1 / task.piece_width, half = task.fft.size / 2;
    for (int lane = 0; lane < count; ++lane) {
      const Sample& sample = samples[lane];
      const double pieces = std::abs(w[lane] = sample.w) * per_piece;
      const int index = std::min<int>(pieces, task.pieces.size() - 1);
      const Piece& piece = task.pieces[index];
      Singles signs;
      for (int k = 0; k < SINGLES; ++k) signs[k] = k % 2;
      signs = 1 + signs * float(std::copysign(1.0, sample.w) - 1);
      across[lane].evaluate(piece, sample.u + half, 2 * (pieces - index) - 1, signs);
      down[lane].evaluate(piece, sample.v, 2 * (pieces - index) - 1, signs);
      supports[lane] = piece.support;
      for (int at = 0; at < 2 * piece.support; at += WIDTH)
        for (int which = 0; which < 2; ++which) lanes(wide[lane][which], at) = widened(across[lane].of(which) + at);
    }
    phases = phasor(w * -task.middle_drop);
    crosses = w * (-2 * per_piece * per_piece / (M_PI * (1 + task.middle_drop)));
  }
};

// The strips of the grid that one strip's samples can reach. A line has MARGIN more cells at either end.
class Window {
 public:
  static constexpr int STRIPS = 2 * MARGIN / WIDTH + 1;

  explicit Window(int cells) : length(cells + 2 * MARGIN + 3) { clear(lines = (Part*)memory.at_least(2 * STRIPS * length), STRIPS * length); }

  Part* line(unsigned strip) const { return lines + strip % STRIPS * length; }

  void spread(const Kernels& kernels, int lane, const Sample& sample) const {
    const double weight = sample.given.weight, cosine = kernels.phases.real[lane], sine = kernels.phases.imaginary[lane];
    const double real = weight * (sample.given.real * cosine - sample.given.imaginary * sine);
    const double imaginary = weight * (sample.given.real * sine + sample.given.imaginary * cosine), cross = kernels.crosses[lane];
    const double *const taps = kernels.wide[lane][0], *const rates = kernels.wide[lane][1];
    each_strip(kernels, lane, [&](Part* cells, int support, Part down, Part rate) INLINE_LAMBDA {
      down = down.times(real, imaginary), rate = rate.times(-cross * imaginary, cross * real);
      for (int k = 0; k < support; ++k) cells[k] = plus_times(plus_times(cells[k], rate, rates + 2 * k), down, taps + 2 * k);
    });
  }

  // The transpose of `spread`. The model is real, so the conjugate of that is its visibility.
  void gather(const Kernels& kernels, int lane, const Sample& sample) const {
    const double *const taps = kernels.wide[lane][0], *const rates = kernels.wide[lane][1];
    Part total{};
    each_strip(kernels, lane, [&](Part* cells, int support, Part down, Part rate) INLINE_LAMBDA {
      Part plain{}, cross{};
      for (int k = 0; k < support; ++k) plain = plus_times(plain, cells[k], taps + 2 * k), cross = plus_times(cross, cells[k], rates + 2 * k);
      total = plain.times_plus(down, cross.times_plus(rate.times_i().times(kernels.crosses[lane]), total));
    });
    total = total.times(kernels.phases.real[lane], kernels.phases.imaginary[lane]).zipped();
    const Pair sum = sum_pairs(total.real + total.imaginary);
    *sample.wanted.place = {float(sum[0]), float(sum[1]) * sample.wanted.imaginary_sign};
  }

  const int length;

 private:
  static __attribute__((always_inline)) Part plus_times(const Part& sum, const Part& values, const double* factor) {
    return {in_register(sum.real + values.real * factor[0]) - values.imaginary * factor[1],
            in_register(sum.imaginary + values.imaginary * factor[0]) + values.real * factor[1]};
  }

  template <typename Visit>
  __attribute__((always_inline)) void each_strip(const Kernels& kernels, int lane, Visit visit) const {
    const Taps& down = kernels.down[lane];
    const int support = kernels.supports[lane], first = kernels.across[lane].first;
    for (int strip = down.first / WIDTH, tap = -(down.first % WIDTH); tap < support; ++strip, tap += WIDTH)
      visit(line(strip) + first, support, down.from(0, tap), down.from(1, tap));
  }

  Vectors memory;
  Part* lines;
};
