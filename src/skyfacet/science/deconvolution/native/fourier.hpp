// FFTs of real images in single precision. science/deconvolution/fourier.py gives their layout.
//
// The first pass runs down the columns, with neighbouring ones in a vector's lanes. It takes two
// vectors of real columns as one of complex ones, and parts their transforms by their symmetry.
// Those are transposed for the second pass, and stay so.

namespace singles {

constexpr int COUNT = 2 * WIDTH;  // of a vector's lanes
constexpr int AHEAD = 8;          // rows that are fetched early, which the processor would not foresee

typedef float Vector __attribute__((vector_size(4 * COUNT)));
typedef float Unaligned __attribute__((vector_size(4 * COUNT), aligned(4)));
typedef int Lanes __attribute__((vector_size(4 * COUNT)));

// COUNT complex numbers.
struct Part {
  Vector real, imaginary;

  Part operator+(const Part& b) const { return {real + b.real, imaginary + b.imaginary}; }
  Part operator-(const Part& b) const { return {real - b.real, imaginary - b.imaginary}; }
  Part conjugate() const { return {real, -imaginary}; }
  Part times_i() const { return {-imaginary, real}; }
  Part times(float factor) const { return {real * factor, imaginary * factor}; }
  Part times(float cosine, float sine) const { return {real * cosine - imaginary * sine, real * sine + imaginary * cosine}; }
};

#include "fft.hpp"

template <typename Source>
inline __attribute__((always_inline)) Vector shuffled(const Vector& a, const Vector& b, Source source) {
  Lanes sources;
#pragma GCC unroll 16
  for (int lane = 0; lane < COUNT; ++lane) sources[lane] = source(lane);
  return __builtin_shuffle(a, b, sources);
}

template <int Block = 1>
inline __attribute__((always_inline)) void transpose(Vector (&rows)[COUNT]) {
  each_constant<COUNT>([&](auto r) INLINE_LAMBDA {
    if constexpr (!(r & Block)) {
      const Vector a = rows[r], b = rows[r + Block];
      rows[r] = shuffled(a, b, [](int lane) { return lane & Block ? COUNT + lane - Block : lane; });
      rows[r + Block] = shuffled(a, b, [](int lane) { return lane & Block ? COUNT + lane : lane + Block; });
    }
  });
  if constexpr (2 * Block < COUNT) transpose<2 * Block>(rows);
}

inline void transpose(Part (&rows)[COUNT]) {
  for (Vector Part::* const half : {&Part::real, &Part::imaginary}) {
    Vector own[COUNT];
    each_constant<COUNT>([&](auto r) INLINE_LAMBDA { own[r] = rows[r].*half; });
    transpose(own);
    each_constant<COUNT>([&](auto r) INLINE_LAMBDA { rows[r].*half = own[r]; });
  }
}

// Two vectors of consecutive values, of which only the first `count` need exist.
inline Part load(const float* values, int count) {
  if (count >= 2 * COUNT) return {*(const Unaligned*)values, *(const Unaligned*)(values + COUNT)};
  Part some{};
  std::memcpy(&some, values, count * sizeof(float));
  return some;
}

inline void store(float* values, int count, const Part& from) {
  if (count >= 2 * COUNT) *(Unaligned*)values = from.real, *(Unaligned*)(values + COUNT) = from.imaginary;
  else std::memcpy(values, &from, count * sizeof(float));
}

inline void fetch(const float* values) {
  for (size_t at = 0; at <= sizeof(Part); at += 64) __builtin_prefetch((const char*)values + at);
}

// From consecutive (real, imaginary) pairs, and back.
inline Part unzipped(const Part& pairs) {
  return {shuffled(pairs.real, pairs.imaginary, [](int lane) { return 2 * lane; }),
          shuffled(pairs.real, pairs.imaginary, [](int lane) { return 2 * lane + 1; })};
}

inline Part zipped(const Part& values) {
  return {shuffled(values.real, values.imaginary, [](int lane) { return lane / 2 + lane % 2 * COUNT; }),
          shuffled(values.real, values.imaginary, [](int lane) { return (COUNT + lane) / 2 + lane % 2 * COUNT; })};
}

void to_spectrum(const FourierTask& task) {
  const Fft &along_y = task.along_y, &along_x = task.along_x;
  const int height = task.pixels.rows, width = task.pixels.channels, half = along_y.size / 2 + 1;
  const auto cell = [&](int x, int k) { return task.spectrum + 2 * (ptrdiff_t(x) * half + k); };
  Vectors scratch;
  Part* const line = (Part*)scratch.at_least(2 * std::max(along_y.size, along_x.size));
  std::vector<int> filled;  // the columns in blocks that are not empty, as most of a sweep's are
  for (int left = 0; left < width; left += 2 * COUNT) {
    Lanes any{};
    for (int y = 0; y < height; ++y) {
      fetch(task.pixels[y + AHEAD] + left);
      line[y] = load(task.pixels[y] + left, width - left);
      any |= (Lanes)line[y].real | (Lanes)line[y].imaginary;
    }
    if (const Lanes none{}; !std::memcmp(&any, &none, sizeof any)) continue;
    for (int x = left; x < std::min(left + 2 * COUNT, width); ++x) filled.push_back(x);
    std::fill(line + height, line + along_y.size, Part{});
    transform(along_y, line);
    for (int first = 0; first < half; first += COUNT) {
      Part blocks[2][COUNT];
      for (int j = 0; j < COUNT; ++j) {
        const int k = std::min(first + j, half - 1);
        const Part own = line[along_y.positions[k ? along_y.size - k : 0]], mirrored = line[along_y.positions[k]].conjugate();
        blocks[0][j] = (own + mirrored).times(0.5f), blocks[1][j] = (mirrored - own).times_i().times(0.5f);
      }
      transpose(blocks[0]), transpose(blocks[1]);
      for (int j = 0; j < std::min(2 * COUNT, width - left); ++j) {
        fetch(cell(left + j, first + COUNT));
        store(cell(left + j, first), 2 * (half - first), zipped(blocks[j / COUNT][j % COUNT]));
      }
    }
  }
  for (int first = 0; first < half; first += COUNT) {
    std::fill_n(line, along_x.size, Part{});
    for (int x : filled) {
      fetch(cell(x + AHEAD, first));
      line[x] = unzipped(load(cell(x, first), 2 * (half - first)));
    }
    transform(along_x, line);
    for (int k = 0; k < along_x.size; ++k) {
      fetch(cell(k + AHEAD, first));
      store(cell(k, first), 2 * (half - first), zipped(line[along_x.positions[k ? along_x.size - k : 0]]));
    }
  }
}

void to_pixels(const FourierTask& task, float factor) {
  const Fft &along_y = task.along_y, &along_x = task.along_x;
  const int height = task.pixels.rows, width = task.pixels.channels, half = along_y.size / 2 + 1;
  const int groups = (half + COUNT - 1) / COUNT, longest = std::max(along_y.size, along_x.size);
  const int blocks = (width + 2 * COUNT - 1) / (2 * COUNT);
  const auto cell = [&](int x, int k) { return task.spectrum + 2 * (ptrdiff_t(x) * half + k); };
  Vectors scratch;
  Part* const line = (Part*)scratch.at_least(2 * (longest + size_t(blocks) * groups * 2 * COUNT));
  const auto between = (Part(*)[2][COUNT])(line + longest);  // [block of columns][group of k]
  for (int group = 0; group < groups; ++group) {
    for (int k = 0; k < along_x.size; ++k) {
      fetch(cell(k + AHEAD, group * COUNT));
      line[k] = unzipped(load(cell(k, group * COUNT), 2 * (half - group * COUNT)));
    }
    transform(along_x, line);
    for (int x = 0; x < blocks * 2 * COUNT; ++x)
      between[x / (2 * COUNT) * groups + group][x / COUNT % 2][x % COUNT] = x < width ? line[along_x.positions[x]] : Part{};
  }
  for (int block = 0; block < blocks; ++block) {
    for (int group = 0; group < groups; ++group) {
      auto& [one, other] = between[block * groups + group];
      transpose(one), transpose(other);
      for (int j = 0, k = group * COUNT; j < COUNT && k < half; ++j, ++k) {
        if (k == 0 || k == half - 1) line[k] = {one[j].real, other[j].real};
        else line[k] = one[j] + other[j].times_i(), line[along_y.size - k] = (one[j] - other[j].times_i()).conjugate();
      }
    }
    transform(along_y, line);
    for (int y = 0, left = block * 2 * COUNT; y < height; ++y) {
      fetch(task.pixels[y + AHEAD] + left);
      store(task.pixels[y] + left, width - left, line[along_y.positions[y]].times(factor));
    }
  }
}

}  // namespace singles
