// Arithmetic on vectors of WIDTH doubles, for a module's loops.hpp.

#include "instructions.hpp"

// Calls `visit` with each of 0 to Count - 1, as a constant.
template <int Count, int First = 0, typename Visit>
inline __attribute__((always_inline)) void each_constant(Visit visit) {
  if constexpr (First < Count) visit(std::integral_constant<int, First>()), each_constant<Count, First + 1>(visit);
}

#define INLINE_LAMBDA __attribute__((always_inline))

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
