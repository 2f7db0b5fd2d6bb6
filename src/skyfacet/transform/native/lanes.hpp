// Arithmetic on vectors of WIDTH doubles.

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

inline Vector as_doubles(const float* values) { return widened(values); }
inline Vector as_doubles(const double* values) { return *(const Unaligned*)values; }

// Adding a number this large pushes the fraction out of a double.
inline Vector nearest(const Vector& value) { return (value + 0x1.8p52) - 0x1.8p52; }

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

// Exchanges the real and imaginary parts of each pair.
inline Vector swapped(Vector pairs) {
  return shuffled(pairs, pairs, [](int lane) { return lane ^ 1; });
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

// WIDTH / 2 numbers, each twice.
inline Vector each_twice(const double* values) {
  if constexpr (WIDTH != 4) return doubled(*(const Unaligned*)values);
  const Vector both = repeated(values);  // so that nothing crosses between the halves of the vector
  return shuffled(both, both, [](int lane) { return lane < 2 ? 0 : WIDTH - 1; });
}

// WIDTH of a kernel's taps within one piece, from their [power][tap] terms.
inline Vector cubic_at(const double* terms, double fraction) {
  Vector taps = lanes(terms, 0);
  for (int power = 1; power < 4; ++power) taps = taps * fraction + lanes(terms, power * GROUP);
  return taps;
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
#pragma GCC unroll 5
  for (int tap = 0; tap < Support / 2; ++tap) {
    Vector odd = kernel.across[0][tap] - Vector{}, even = kernel.across[1][tap] - Vector{};
    for (int term = 2; term < TERMS; term += 2)
      odd = odd * square + kernel.across[term][tap], even = even * square + kernel.across[term + 1][tap];
    odd = in_register(odd * offset);
    lanes(out, tap * apart) = even + odd, lanes(out, (Support - 1 - tap) * apart) = even - odd;
  }
}

// The taps along w for each of WIDTH offsets from -1/2 to 1/2, `apart` doubles from one
// offset's to the next's. A cubic on a short piece takes a third of one polynomial's multiplications.
inline void taps_up(const Kernel& kernel, const Vector& offsets, double* out, int apart) {
  const Vector position = offsets * (PIECES * (1 - 0x1p-50)) + PIECES / 2, piece = below(position);
  alignas(64) double fractions[WIDTH];
  alignas(64) int firsts[WIDTH];
  lanes(fractions, 0) = position - piece, *(Integers*)firsts = __builtin_convertvector(piece, Integers) * (4 * GROUP);
  asm("" : "+m"(fractions), "+m"(firsts));  // loads are cheaper than taking lanes out of registers
#pragma GCC unroll 8
  for (int i = 0; i < WIDTH; ++i)
    for (int tap = 0; tap < GROUP; tap += WIDTH)
      lanes(out, i * apart + tap) = cubic_at(kernel.up[0][0] + firsts[i] + tap, fractions[i]);
  if (kernel.layers == GROUP) return;
  Vector ninth = kernel.ninth_up[0] - Vector{};
#pragma GCC unroll 10
  for (int term = 1; term < TERMS; ++term) ninth = ninth * (offsets + offsets) + kernel.ninth_up[term];
#pragma GCC unroll 8
  for (int i = 0; i < WIDTH; ++i) out[i * apart + GROUP] = ninth[i];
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
  Part times_plus(const Part& b, const Part& c) const {
    return {real * b.real + (c.real - imaginary * b.imaginary), real * b.imaginary + (c.imaginary + imaginary * b.real)};
  }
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

inline Vector within(Vector value, double low, double high) {
  value = value < low ? low - Vector{} : value;
  return value > high ? high - Vector{} : value;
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

// Scratch for vectors, of any contents.
class Vectors {
 public:
  Vectors() = default;
  Vectors(const Vectors&) = delete;
  ~Vectors() { operator delete(start, ALIGNMENT); }

  Vector* at_least(size_t count) {
    if (count <= size) return start;
    operator delete(std::exchange(start, nullptr), ALIGNMENT);
    return start = (Vector*)operator new((size = count + count / 8) * sizeof(Vector), ALIGNMENT);
  }

 private:
  static constexpr std::align_val_t ALIGNMENT{64};
  Vector* start = nullptr;
  size_t size = 0;
};
