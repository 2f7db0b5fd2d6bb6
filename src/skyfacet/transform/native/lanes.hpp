// Arithmetic on eight w-layers at once, WIDTH lanes to a register.
//
// With layers side by side in a vector's lanes, gridding touches only aligned vectors, and an FFT
// is the scalar algorithm, with no shuffles.

typedef double Vector __attribute__((vector_size(8 * WIDTH), may_alias));
typedef double Unaligned __attribute__((vector_size(8 * WIDTH), may_alias, aligned(8)));

// `WIDTH` of a cell's lanes, as complex numbers in registers.
struct Part {
  Vector real, imaginary;

  static Part load(const Cell& cell, int lane) {
    return {*(const Vector*)(cell.real + lane), *(const Vector*)(cell.imaginary + lane)};
  }
  void store(Cell& cell, int lane) const {
    *(Vector*)(cell.real + lane) = real, *(Vector*)(cell.imaginary + lane) = imaginary;
  }
  Part operator+(const Part& b) const { return {real + b.real, imaginary + b.imaginary}; }
  Part operator-(const Part& b) const { return {real - b.real, imaginary - b.imaginary}; }
  Part times_i() const { return {-imaginary, real}; }
  template <typename Real>
  Part times(const Real& factor) const { return {real * factor, imaginary * factor}; }
  template <typename Real>
  Part times(const Real& cosine, const Real& sine) const {
    return {real * cosine - imaginary * sine, real * sine + imaginary * cosine};
  }
};

// Adding a number this large pushes the fraction out of a double.
inline Vector nearest(const Vector& value) { return (value + 0x1.8p52) - 0x1.8p52; }

// exp(2 pi i turns), from the Taylor series of half the angle.
inline Part phasor(const Vector& turns) {
  const Vector half = M_PI * (turns - nearest(turns)), square = half * half;
  double term = 1.0 / 2432902008176640000.0;  // 1 / 20!
  Vector cosine = Vector{} + term, sine = {};
#pragma GCC unroll 10
  for (int n = 20; n > 0; n -= 2) {
    term *= -n, sine = sine * square + term;
    term *= n - 1, cosine = cosine * square + term;
  }
  sine *= half;
  return {cosine * cosine - sine * sine, 2 * sine * cosine};
}

void phasors(const double* __restrict turns, double scale, size_t count, double* __restrict out) {
  for (size_t first = 0; first < count; first += WIDTH) {
    const size_t lanes = std::min<size_t>(WIDTH, count - first);
    Vector some = {};
    if (lanes == WIDTH) some = *(const Unaligned*)(turns + first);
    else std::copy_n(turns + first, lanes, (double*)&some);
    const Part found = phasor(some * scale);
    for (size_t i = 0; i < lanes; ++i) *out++ = found.real[i], *out++ = found.imaginary[i];
  }
}

inline double sum_lanes(const Vector& vector) {
  typedef double Pair __attribute__((vector_size(16), may_alias));
  Pair sum = *(const Pair*)&vector;
  for (int pair = 1; pair < WIDTH / 2; ++pair) sum += ((const Pair*)&vector)[pair];
  return sum[0] + sum[1];
}

inline void clear(Cell* cells, size_t count) {
  for (size_t c = 0; c < count; ++c)
    for (int lane = 0; lane < LANES; lane += WIDTH) Part{}.store(cells[c], lane);
}

inline void copy(Cell& to, const Cell& from) {
  for (int lane = 0; lane < LANES; lane += WIDTH) Part::load(from, lane).store(to, lane);
}

inline void move(Cell& to, Cell& from) { copy(to, from), clear(&from, 1); }

inline void add(Cell& to, const Cell& from) {
  for (int lane = 0; lane < LANES; lane += WIDTH)
    (Part::load(to, lane) + Part::load(from, lane)).store(to, lane);
}

// A copy that does not first read the old contents into the cache.
inline void stream(Cell& to, const Cell& from) {
  for (int part = 0; part < 2 * LANES / WIDTH; ++part)
    store_past_cache((double*)&to + part * WIDTH, ((const Vector*)&from)[part]);
}

template <int Radix>
inline void butterfly(Part (&x)[Radix], const Fft::Root (&unit)[Radix]) {
  if constexpr (Radix == 2) {
    const Part sum = x[0] + x[1];
    x[1] = x[0] - x[1], x[0] = sum;
  } else if constexpr (Radix == 4) {
    const Part a = x[0] + x[2], b = x[0] - x[2], c = x[1] + x[3], d = (x[1] - x[3]).times_i();
    x[0] = a + c, x[1] = b + d, x[2] = a - c, x[3] = b - d;
  } else {  // an odd prime: outputs k and -k share their cosine and sine sums
    constexpr int HALF = Radix / 2;
    const Part centre = x[0];
    Part sums[HALF + 1], differences[HALF + 1];
    for (int j = 1; j <= HALF; ++j) {
      sums[j] = x[j] + x[Radix - j], differences[j] = x[j] - x[Radix - j];
      x[0] = x[0] + sums[j];
    }
#pragma GCC unroll 3
    for (int k = 1; k <= HALF; ++k) {
      Part even = centre + sums[1].times(unit[k].cosine), odd = differences[1].times(unit[k].sine);
      for (int j = 2; j <= HALF; ++j) {
        even = even + sums[j].times(unit[j * k % Radix].cosine);
        odd = odd + differences[j].times(unit[j * k % Radix].sine);
      }
      x[k] = even + odd.times_i(), x[Radix - k] = even - odd.times_i();
    }
  }
}

// Splits each transform of `span` points, among the first `count`, into `Radix` shorter ones.
template <int Radix>
void split(const Fft& fft, Cell* line, int count, int span) {
  const int apart = span / Radix, step = fft.size / span;
  const Fft::Root* const roots = fft.roots.data();
  Fft::Root unit[Radix];
  for (int r = 0; r < Radix; ++r) unit[r] = roots[r * (fft.size / Radix)];
  for (Cell* first = line; first < line + count; first += span)
    for (int k = 0; k < apart; ++k)
      for (int lane = 0; lane < LANES; lane += WIDTH) {
        Part x[Radix];
        for (int r = 0; r < Radix; ++r) x[r] = Part::load(first[k + r * apart], lane);
        butterfly(x, unit);
        if (k)
          for (int r = 1; r < Radix; ++r)
            x[r] = x[r].times(roots[k * r * step].cosine, roots[k * r * step].sine);
        for (int r = 0; r < Radix; ++r) x[r].store(first[k + r * apart], lane);
      }
}

// Afterwards line[fft.position(s)] = sum_j (the former line[j]) exp(2 pi i j s / size).
// Once a block fits in the first-level cache, it goes through all its remaining stages.
void transform(const Fft& fft, Cell* line, int count, size_t stage = 0) {
  constexpr decltype(&split<2>) SPLITS[] = {0, 0, split<2>, split<3>, split<4>, split<5>, 0, split<7>};
  for (int span = count; stage < fft.radices.size(); span /= fft.radices[stage++]) {
    if (span < count && count > 192) {
      for (int first = 0; first < count; first += span) transform(fft, line + first, span, stage);
      return;
    }
    SPLITS[fft.radices[stage]](fft, line, count, span);
  }
}
