// Arithmetic on WIDTH w-layers at once.
//
// With layers side by side in a vector's lanes, an FFT is the scalar algorithm, with no shuffles.

typedef double Vector __attribute__((vector_size(8 * WIDTH)));
typedef double Unaligned __attribute__((vector_size(8 * WIDTH), aligned(8)));
typedef double Pair __attribute__((vector_size(16)));
typedef int64_t Lanes __attribute__((vector_size(8 * WIDTH)));
typedef float Floats __attribute__((vector_size(4 * WIDTH), aligned(4)));
typedef int Integers __attribute__((vector_size(4 * WIDTH)));

inline Vector& lanes(double* values, int first) { return *(Vector*)(values + first); }
inline const Vector& lanes(const double* values, int first) { return *(const Vector*)(values + first); }

inline Vector widened(const float* values) {
  Vector out;
  widen_floats(values, out);
  return out;
}

// The first `count` values, and then zeros.
inline Vector partly(const double* values, size_t count) {
  if (count == WIDTH) return *(const Unaligned*)values;
  Vector some = {};
  for (size_t i = 0; i < count; ++i) some[i] = values[i];
  return some;
}

// Each lane takes the one that `source` names, among those of `a` followed by those of `b`.
template <typename Source>
inline __attribute__((always_inline)) Vector shuffled(const Vector& a, const Vector& b, Source source) {
  Lanes sources;
#pragma GCC unroll 8
  for (int lane = 0; lane < WIDTH; ++lane) sources[lane] = source(lane);
  return __builtin_shuffle(a, b, sources);
}

inline Vector doubled(Vector values) {
  return shuffled(values, values, [](int lane) { return lane / 2; });
}

inline Vector alternating(double even, double odd) {
  return shuffled(even - Vector{}, odd - Vector{}, [](int lane) { return lane + lane % 2 * WIDTH; });
}

// One complex number, in every pair of lanes.
inline Vector repeated(const double* pair) {
  Vector out;
  repeat_pair(pair, out);
  return out;
}

// The eight taps of a kernel at an offset from -1 to 1, from its [power][tap] terms.
inline void taps_at(const double (&terms)[TERMS][GROUP], double offset, double* out) {
  for (int tap = 0; tap < GROUP; tap += WIDTH) {
    Vector sum = lanes(terms[0], tap);
    for (int term = 1; term < TERMS; ++term) sum = sum * offset + lanes(terms[term], tap);
    lanes(out, tap) = sum;
  }
}

// The taps across u or v at WIDTH offsets, `apart` doubles from one tap to the next.
// The kernel is symmetric, so a tap and its mirror image share their even and odd powers.
template <int Support>
inline void taps_across(const Kernel& kernel, const Vector& offset, double* out, int apart) {
  const Vector square = offset * offset;
  for (int tap = 0; tap < Support / 2; ++tap) {
    Vector odd = kernel.across[0][tap] - Vector{}, even = kernel.across[1][tap] - Vector{};
    for (int term = 2; term < TERMS; term += 2)
      odd = odd * square + kernel.across[term][tap], even = even * square + kernel.across[term + 1][tap];
    lanes(out, tap * apart) = even + odd * offset;
    lanes(out, (Support - 1 - tap) * apart) = even - odd * offset;
  }
}

// Swaps the odd blocks of `Block` lanes in `a` with the even ones in `b`.
template <int Block>
inline void trade(Vector& a, Vector& b) {
  const Vector low = shuffled(a, b, [](int lane) { return lane & Block ? WIDTH + lane - Block : lane; });
  b = shuffled(a, b, [](int lane) { return lane & Block ? WIDTH + lane : lane + Block; });
  a = low;
}

// WIDTH complex numbers.
struct Part {
  Vector real, imaginary;

  Part operator+(const Part& b) const { return {real + b.real, imaginary + b.imaginary}; }
  Part operator-(const Part& b) const { return {real - b.real, imaginary - b.imaginary}; }
  Part operator*(const Part& b) const { return times(b.real, b.imaginary); }
  Part times_i() const { return {-imaginary, real}; }
  Part times(double factor) const { return {real * factor, imaginary * factor}; }
  template <typename Real>
  Part times(const Real& cosine, const Real& sine) const {
    return {real * cosine - imaginary * sine, real * sine + imaginary * cosine};
  }

  // From two vectors of (real, imaginary) pairs, or back. Pair k ends up in lane_of(k).
  Part zipped() const {
    Part out = *this;
    trade<1>(out.real, out.imaginary);
    return out;
  }
};

constexpr int lane_of(int pair) { return 2 * pair % WIDTH + 2 * pair / WIDTH; }

template <int Block = 1>
inline __attribute__((always_inline)) void transpose(Part (&rows)[WIDTH]) {
#pragma GCC unroll 8
  for (int r = 0; r < WIDTH; ++r)
    if (!(r & Block)) {
      trade<Block>(rows[r].real, rows[r + Block].real);
      trade<Block>(rows[r].imaginary, rows[r + Block].imaginary);
    }
  if constexpr (2 * Block < WIDTH) transpose<2 * Block>(rows);
}

// Adding a number this large pushes the fraction out of a double.
inline Vector nearest(const Vector& value) { return (value + 0x1.8p52) - 0x1.8p52; }

inline Vector below(const Vector& value) {
  const Vector near = nearest(value);
  return near > value ? near - 1 : near;
}

inline Vector lane_numbers() {
  Vector numbers;
  for (int lane = 0; lane < WIDTH; ++lane) numbers[lane] = lane;
  return numbers;
}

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
    const Part found = phasor(partly(turns + first, lanes) * scale);
    for (size_t i = 0; i < lanes; ++i) *out++ = found.real[i], *out++ = found.imaginary[i];
  }
}

inline Pair sum_pairs(const Vector& vector) {
  Pair sum = {vector[0], vector[1]};
  for (int lane = 2; lane < WIDTH; lane += 2) sum += Pair{vector[lane], vector[lane + 1]};
  return sum;
}

inline void clear(Part* parts, size_t count) {
  for (size_t i = 0; i < count; ++i) parts[i].real = parts[i].imaginary = Vector{};
}

// A copy that does not first read the old contents into the cache.
inline void stream(Part& to, const Part& from) {
  store_past_cache((double*)&to.real, from.real), store_past_cache((double*)&to.imaginary, from.imaginary);
}

inline void stream(const Part* from, const int* places, int count, Part* to, size_t stride) {
  for (int i = 0; i < count; ++i) stream(to[i * stride], from[places[i]]);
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

// Memory that will be read after a transform, and is fetched while that keeps the processor busy.
struct Ahead {
  const Part *next, *stop;

  void fetch() {
    if (next >= stop) return;
    for (size_t at = 0; at < sizeof(Part); at += 64) __builtin_prefetch((const char*)next + at, 0, 2);
    ++next;
  }
};

// Splits each transform of `span` points, among the first `count`, into `Radix` shorter ones.
template <int Radix>
void split(const Fft& fft, Part* line, int count, int span, Ahead& wanted) {
  Ahead ahead = wanted;
  const int apart = span / Radix, step = fft.size / span;
  const Fft::Root* const roots = fft.roots.data();
  Fft::Root unit[Radix];
  for (int r = 0; r < Radix; ++r) unit[r] = roots[r * (fft.size / Radix)];
  for (Part* first = line; first < line + count; first += span)
    for (int k = 0; k < apart; ++k) {
      Part x[Radix];
#pragma GCC unroll 7
      for (int r = 0; r < Radix; ++r) x[r] = first[k + r * apart];
      ahead.fetch();
      butterfly(x, unit);
      if (k)
        for (int r = 1; r < Radix; ++r)
          x[r] = x[r].times(roots[k * r * step].cosine, roots[k * r * step].sine);
#pragma GCC unroll 7
      for (int r = 0; r < Radix; ++r) first[k + r * apart] = x[r];
    }
  wanted = ahead;
}

// Room for one transform.
struct Line {
  explicit Line(int size) : parts((Part*)operator new(size * sizeof(Part), ALIGNMENT)) {}
  Line(const Line&) = delete;
  ~Line() { operator delete(parts, ALIGNMENT); }

  static constexpr std::align_val_t ALIGNMENT{64};
  Part* const parts;
};

// Scratch for vectors, of any contents.
class Vectors {
 public:
  Vectors() = default;
  Vectors(const Vectors&) = delete;
  ~Vectors() { operator delete(start, Line::ALIGNMENT); }

  Vector* at_least(size_t count) {
    if (count <= size) return start;
    operator delete(std::exchange(start, nullptr), Line::ALIGNMENT);
    return start = (Vector*)operator new((size = 2 * count) * sizeof(Vector), Line::ALIGNMENT);
  }

 private:
  Vector* start = nullptr;
  size_t size = 0;
};

// The last stage of a size with prime factors above 7, which only a few odd facets have.
void sum_directly(const Fft& fft, Part* line, int count, int span, Ahead&) {
  const Line given(span);
  for (Part* first = line; first < line + count; first += span) {
    std::copy_n(first, span, given.parts);
    clear(first, span);
    for (int k = 0; k < span; ++k)
      for (int j = 0; j < span; ++j) {
        const Fft::Root& root = fft.roots[j * k % span * (fft.size / span)];
        first[k] = first[k] + given.parts[j].times(root.cosine, root.sine);
      }
  }
}

// Once a block fits in the first-level cache, it goes through all its remaining stages.
void stages(const Fft& fft, Part* line, int count, size_t stage, Ahead& ahead) {
  constexpr decltype(&split<2>) SPLITS[] = {0, 0, split<2>, split<3>, split<4>, split<5>, 0, split<7>};
  for (int span = count; stage < fft.radices.size(); span /= fft.radices[stage++]) {
    if (span < count && count * sizeof(Part) > 24576) {
      for (int first = 0; first < count; first += span) stages(fft, line + first, span, stage, ahead);
      return;
    }
    const int radix = fft.radices[stage];
    (radix > 7 ? sum_directly : SPLITS[radix])(fft, line, count, span, ahead);
  }
}

// Afterwards line[fft.position(s)] = sum_j (the former line[j]) exp(2 pi i j s / size).
inline void transform(const Fft& fft, Part* line, Ahead ahead) { stages(fft, line, fft.size, 0, ahead); }
