// Arithmetic on LANES floats, whatever the instruction set.

#define ALWAYS_INLINE inline __attribute__((always_inline))

#define INLINE_LAMBDA __attribute__((always_inline))

// Calls `visit` with each of 0 to Count - 1, as a constant.
template <int Count, int First = 0, typename Visit>
ALWAYS_INLINE void each_constant(Visit visit) {
  if constexpr (First < Count) visit(std::integral_constant<int, First>()), each_constant<Count, First + 1>(visit);
}

constexpr int WIDTH = VECTOR_BYTES / 4, PIECES = LANES / WIDTH;

typedef float Register __attribute__((vector_size(VECTOR_BYTES)));
typedef float Unaligned __attribute__((vector_size(VECTOR_BYTES), aligned(4)));
typedef int Integers __attribute__((vector_size(VECTOR_BYTES)));
typedef float Four __attribute__((vector_size(16), aligned(4)));

// LANES floats, in as many registers as they need. GCC has such wide types of its own, but keeps them
// in memory and shuffles them lane by lane, which took over three times as long with AVX2.
struct Vector {
  Unaligned pieces[PIECES];

  template <typename Piece>
  static ALWAYS_INLINE Vector of(Piece piece_of) {
    Vector out;
    each_constant<PIECES>([&](auto i) INLINE_LAMBDA { out.pieces[i] = piece_of(i); });
    return out;
  }

  ALWAYS_INLINE float& operator[](int lane) { return ((float*)pieces)[lane]; }
  ALWAYS_INLINE float operator[](int lane) const { return ((const float*)pieces)[lane]; }
  ALWAYS_INLINE Vector operator-() const { return of([&](int i) INLINE_LAMBDA { return -pieces[i]; }); }
};

#define FOR_VECTORS(OP)                                                                      \
  ALWAYS_INLINE Vector operator OP(const Vector& a, const Vector& b) {                       \
    return Vector::of([&](int i) INLINE_LAMBDA { return a.pieces[i] OP b.pieces[i]; });      \
  }                                                                                          \
  ALWAYS_INLINE Vector operator OP(const Vector& a, float b) {                               \
    return Vector::of([&](int i) INLINE_LAMBDA { return a.pieces[i] OP b; });                \
  }                                                                                          \
  ALWAYS_INLINE Vector operator OP(float a, const Vector& b) {                               \
    return Vector::of([&](int i) INLINE_LAMBDA { return a OP b.pieces[i]; });                \
  }                                                                                          \
  template <typename Other>                                                                  \
  ALWAYS_INLINE void operator OP##=(Vector& a, const Other& b) {                             \
    const Vector out = a OP b;                                                               \
    each_constant<PIECES>([&](auto i) INLINE_LAMBDA { a.pieces[i] = out.pieces[i]; });       \
  }
FOR_VECTORS(+)
FOR_VECTORS(-)
FOR_VECTORS(*)
#undef FOR_VECTORS

template <typename Values>
constexpr int LANES_OF = sizeof(Values) / 4;

ALWAYS_INLINE Vector& at(void* values) { return *(Vector*)values; }
ALWAYS_INLINE const Vector& at(const void* values) { return *(const Vector*)values; }
ALWAYS_INLINE Vector all(float value) { return value - Vector{}; }

// A store to an aligned place that does not first read it into the cache. `finish_streaming` must follow.
ALWAYS_INLINE void store_past_cache(Register& to, const Register& values) {
#if VECTOR_BYTES == 64
  _mm512_stream_ps((float*)&to, values);
#elif VECTOR_BYTES == 32
  _mm256_stream_ps((float*)&to, values);
#else
  to = values;
#endif
}

ALWAYS_INLINE void finish_streaming() {
#if VECTOR_BYTES > 16
  _mm_sfence();
#endif
}

// Each lane takes the one that `source` names, among those of `a` followed by those of `b`.
template <typename Values, typename Source>
ALWAYS_INLINE Values shuffled(const Values& a, const Values& b, Source source) {
  decltype(a < b) sources;
#pragma GCC unroll 16
  for (int lane = 0; lane < LANES_OF<Values>; ++lane) sources[lane] = source(lane);
  return __builtin_shuffle(a, b, sources);
}

// The same for vectors. Each piece begins as the one that has its first lane, and takes in the others in turn.
template <typename Source>
ALWAYS_INLINE Vector shuffled(const Vector& a, const Vector& b, Source source) {
  return Vector::of([&](auto piece) INLINE_LAMBDA {
    const auto own = [=](int lane) INLINE_LAMBDA { return source(piece * WIDTH + lane); };
    const auto given = [&](int i) INLINE_LAMBDA -> Register { return i < PIECES ? a.pieces[i] : b.pieces[i - PIECES]; };
    Register out = given(own(0) / WIDTH);
    bool is_begun = false;
    each_constant<2 * PIECES>([&](auto i) INLINE_LAMBDA {
      bool is_used = false;
#pragma GCC unroll 16
      for (int lane = 0; lane < WIDTH; ++lane) is_used |= own(lane) / WIDTH == i;
      if (!is_used || (i == own(0) / WIDTH)) return;
      out = shuffled(out, given(i), [&](int lane) INLINE_LAMBDA { return own(lane) / WIDTH == i ? WIDTH + own(lane) % WIDTH : is_begun ? lane : own(lane) % WIDTH; });
      is_begun = true;
    });
    return is_begun ? out : shuffled(out, out, [&](int lane) INLINE_LAMBDA { return own(lane) % WIDTH; });
  });
}

// a b + c d. Of two products the compiler fuses whichever it meets first with their sum, and the taps
// magnify the difference. This meets them in the order by which stored screens have been applied.
template <typename A, typename B, typename C, typename D>
ALWAYS_INLINE auto two_products(const A& a, const B& b, const C& c, const D& d) {
  const auto first = a * b;
  return first + c * d;
}

// A complex number for each lane.
template <typename Values>
struct alignas(VECTOR_BYTES) Complex {
  static constexpr int COUNT = LANES_OF<Values>;
  Values real, imaginary;

  ALWAYS_INLINE Complex operator+(const Complex& b) const { return {real + b.real, imaginary + b.imaginary}; }
  ALWAYS_INLINE Complex operator-(const Complex& b) const { return {real - b.real, imaginary - b.imaginary}; }
  ALWAYS_INLINE Complex operator*(const Complex& b) const {
    return {two_products(real, b.real, -imaginary, b.imaginary), two_products(real, b.imaginary, imaginary, b.real)};
  }
  ALWAYS_INLINE Complex times_i() const { return {-imaginary, real}; }
  ALWAYS_INLINE Complex times(float factor) const { return {real * factor, imaginary * factor}; }
  ALWAYS_INLINE Complex times(float cosine, float sine) const { return *this * Complex{cosine - Values{}, sine - Values{}}; }

  // GCC would copy the whole through memory, in parts of registers.
  ALWAYS_INLINE void set(const Complex& a) { real = a.real, imaginary = a.imaginary; }
  ALWAYS_INLINE void add(const Complex& a, float factor) { real += a.real * factor, imaginary += a.imaginary * factor; }
  template <typename Real>
  ALWAYS_INLINE void add(const Complex& a, const Real& b_real, const Real& b_imaginary) {
    real += a.real * b_real, imaginary += a.imaginary * b_real;
    real -= a.imaginary * b_imaginary, imaginary += a.real * b_imaginary;
  }

  // From two vectors of (real, imaginary) pairs, beginning with the pair `First` and going round.
  template <int First = 0>
  static ALWAYS_INLINE Complex of_pairs(const Values& low, const Values& high) {
    return {shuffled(low, high, [](int lane) { return 2 * ((lane + First) % COUNT); }),
            shuffled(low, high, [](int lane) { return 2 * ((lane + First) % COUNT) + 1; })};
  }

  // The first or the second half, as such pairs.
  template <int Half>
  ALWAYS_INLINE Values pairs() const {
    return shuffled(real, imaginary, [](int lane) { return Half * COUNT / 2 + lane / 2 + lane % 2 * COUNT; });
  }
};

using Part = Complex<Vector>;

ALWAYS_INLINE Complex<Register> piece_of(const Part& part, int piece) { return {part.real.pieces[piece], part.imaginary.pieces[piece]}; }

// Swaps the odd blocks of `Block` lanes in `a` with the even ones in `b`.
template <int Block, typename Values>
ALWAYS_INLINE void trade(Values& a, Values& b) {
  const Values low = shuffled(a, b, [](int lane) { return lane & Block ? LANES_OF<Values> + lane - Block : lane; });
  b = shuffled(a, b, [](int lane) { return lane & Block ? LANES_OF<Values> + lane : lane + Block; });
  a = low;
}

template <int Block = 1>
ALWAYS_INLINE void transpose(Register (&rows)[WIDTH]) {
#pragma GCC unroll 16
  for (int r = 0; r < WIDTH; ++r)
    if (!(r & Block)) trade<Block>(rows[r], rows[r + Block]);
  if constexpr (2 * Block < WIDTH) transpose<2 * Block>(rows);
}

template <int Block>
ALWAYS_INLINE Register folded(Register a, Register b) {
  trade<Block>(a, b);
  return a + b;
}

constexpr int PAIRS = WIDTH / 2;  // in a register

// The sums of the (real, imaginary) pairs in each of some registers, as the pairs of one.
template <int Count = PAIRS>
ALWAYS_INLINE Register sums_of_pairs(const Register* values) {
  if constexpr (Count == 1) return *values;
  else return folded<Count>(sums_of_pairs<Count / 2>(values), sums_of_pairs<Count / 2>(values + Count / 2));
}

// Adds such sums, one for each piece of some vectors. The order is that within the widest register,
// so that processors with different registers round alike.
template <int Count = PIECES, typename Piece>
ALWAYS_INLINE Register sum_over_pieces(Piece sums_of, int first = 0) {
  if constexpr (Count == 1) return sums_of(first);
  else return sum_over_pieces<Count / 2>(sums_of, first) + sum_over_pieces<Count / 2>(sums_of, first + Count / 2);
}

// One pair, in every place of a register.
ALWAYS_INLINE Register repeated(const void* pair) {
  typedef int64_t Longs __attribute__((vector_size(VECTOR_BYTES)));
  return (Register)(Longs{} + *(const int64_t*)pair);
}

ALWAYS_INLINE float sum_lanes(const Vector& values) {
  const Four* parts = (const Four*)&values;
  const Four sum = (parts[0] + parts[1]) + (parts[2] + parts[3]);
  return (sum[0] + sum[2]) + (sum[1] + sum[3]);
}

ALWAYS_INLINE Single times(Single a, Single b) {
  return {a.real() * b.real() - a.imag() * b.imag(), a.real() * b.imag() + a.imag() * b.real()};
}

// Adding a number this large pushes the fraction out of a float, or of a double.
ALWAYS_INLINE Vector nearest(const Vector& value) { return (value + 0x1.8p23f) - 0x1.8p23f; }
template <typename Doubles>
ALWAYS_INLINE Doubles fraction(const Doubles& turns) { return turns - ((turns + 0x1.8p52) - 0x1.8p52); }

// exp(2 pi i turns), from the Taylor series of half the angle.
ALWAYS_INLINE Part phasor(const Vector& turns) {
  const Vector half = float(M_PI) * (turns - nearest(turns)), square = half * half;
  double term = 1.0 / 479001600.0;  // 1 / 12!
  Vector cosine = all(term), sine = {};
#pragma GCC unroll 6
  for (int n = 12; n > 0; n -= 2) {
    term *= -n, sine = sine * square + float(term);
    term *= n - 1, cosine = cosine * square + float(term);
  }
  sine *= half;
  return {two_products(cosine, cosine, -sine, sine), 2 * sine * cosine};
}

// exp(x), for x within about 4 of 0.
ALWAYS_INLINE Vector exponential(const Vector& x) {
  const Vector quarter = x * 0.25f;
  Vector sum = all(1);
#pragma GCC unroll 7
  for (int n = 7; n > 0; --n) sum = sum * (quarter * (1.0f / n)) + 1;
  sum *= sum;
  return sum * sum;
}

// Evaluates the polynomial that each lane of the [POWERS, LANES] `terms` has.
ALWAYS_INLINE Vector polynomials(const float* terms, const Vector& x) {
  Vector sum = at(terms);
#pragma GCC unroll 8
  for (int power = 1; power < POWERS; ++power) sum = sum * x + at(terms + power * LANES);
  return sum;
}

// The cells below LANES places along one axis, and the kernel's weights about those.
struct Interpolation {
  alignas(64) int below[LANES];
  Vector weights[SUPPORT];

  template <typename Place>
  ALWAYS_INLINE Interpolation(const float* kernels, Place place_of) {
    alignas(64) float offsets[LANES];
#pragma omp simd
    for (int lane = 0; lane < LANES; ++lane) {
      const double place = place_of(lane), cell = std::floor(place);
      below[lane] = cell, offsets[lane] = 2 * (place - cell) - 1;
    }
    for (int i = 0; i < SUPPORT; ++i) {
      weights[i] = all(kernels[i]);
#pragma GCC unroll 8
      for (int power = 1; power < POWERS; ++power) weights[i] = weights[i] * at(offsets) + kernels[power * LANES + i];
    }
  }

  ALWAYS_INLINE float weight(int i, int lane) const { return ((const float*)weights)[i * LANES + lane]; }
};

// Scratch of any contents, which keeps the largest size that it has had.
class Vectors {
 public:
  Vectors() = default;
  Vectors(const Vectors&) = delete;
  ~Vectors() { operator delete(start, ALIGNMENT); }

  Vector* at_least(size_t count) {
    if (count <= size) return start;
    operator delete(std::exchange(start, nullptr), ALIGNMENT);
    return start = (Vector*)operator new((size = count) * sizeof(Vector), ALIGNMENT);
  }

 private:
  static constexpr std::align_val_t ALIGNMENT{64};
  Vector* start = nullptr;
  size_t size = 0;
};
