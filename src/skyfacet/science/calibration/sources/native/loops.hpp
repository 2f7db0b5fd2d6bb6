// The loops over a sample of visibilities with which points are found and fitted.

#include "lanes.hpp"

// Calls `visit` with the start and the length of each run of up to WIDTH samples.
template <typename Visit>
inline __attribute__((always_inline)) void in_vectors(ptrdiff_t count, Visit visit) {
  ptrdiff_t first = 0;
  for (; first + WIDTH <= count; first += WIDTH) visit(first, WIDTH);
  if (first < count) visit(first, count - first);
}

inline __attribute__((always_inline)) void store(const Part& from, int count, Single* to) {
  const Floats real = __builtin_convertvector(from.real, Floats), imaginary = __builtin_convertvector(from.imaginary, Floats);
  for (int lane = 0; lane < count; ++lane) to[lane] = {real[lane], imaginary[lane]};
}

void phasors(const double* turns, ptrdiff_t count, Single* out) {
  in_vectors(count, [&](ptrdiff_t at, int some) INLINE_LAMBDA { store(phasor(partly(turns + at, some)), some, out + at); });
}

inline __attribute__((always_inline)) Part wave_at(const Baselines& baselines, ptrdiff_t at, int some) {
  Vector turns = {};
  for (int axis = 0; axis < 3; ++axis) turns += baselines.factors[axis] * partly(baselines.axes[axis] + at, some);
  return phasor(turns);
}

void wave(const Baselines& baselines, Single* out) {
  in_vectors(baselines.count, [&](ptrdiff_t at, int some) INLINE_LAMBDA { store(wave_at(baselines, at, some), some, out + at); });
}

void moments(const Baselines& baselines, const Single* values, const double* weights, double* out) {
  Vector sums[MOMENTS] = {};
  in_vectors(baselines.count, [&](ptrdiff_t at, int some) INLINE_LAMBDA {
    Part value{};
    for (int lane = 0; lane < some; ++lane) value.real[lane] = values[at + lane].real(), value.imaginary[lane] = values[at + lane].imag();
    const Part own = wave_at(baselines, at, some), turned = value.times(own.real, -own.imaginary);
    const Vector weight = partly(weights + at, some);
    sums[0] += weight, sums[1] += weight * turned.real;
    for (int i = 0; i < 3; ++i) {
      const Vector weighted = weight * partly(baselines.axes[i] + at, some);
      sums[2 + i] += weighted * turned.imaginary;
      for (int j = 0; j < 3; ++j) sums[5 + 3 * i + j] += weighted * partly(baselines.axes[j] + at, some);
    }
  });
  for (int n = 0; n < MOMENTS; ++n) {
    const Pair halves = sum_pairs(sums[n]);
    out[n] = halves[0] + halves[1];
  }
}

template <int TAPS>
void grid_with(const Baselines& baselines, const PlaneTask& task) {
  const int side = task.side, half = side / 2 + 1;
  const auto taps_about = [&](double place) {
    const double below = std::floor(place);
    return std::pair(int(below) + 1 - TAPS / 2, task.kernel + TAPS * int((place - below) * task.steps + 0.5));
  };
  for (ptrdiff_t at = 0; at < baselines.count; ++at) {
    const auto cells = [&](int axis) { return baselines.axes[axis][at] * baselines.factors[axis]; };
    if (!(std::abs(std::abs(cells(2)) - 0.5 - task.plane) < TAPS / 2)) continue;
    if (!(std::abs(cells(0)) < side / 2 - TAPS && std::abs(cells(1)) < side / 2 - TAPS)) continue;
    // A sample is the same as its mirror image. Plane k lies at w = k + 1/2, and plane -1 - k opposite it.
    const double sign = cells(1) < 0 ? -1 : 1;
    const auto [left, across] = taps_about(sign * cells(0));
    const auto [top, down] = taps_about(sign * cells(1));
    const auto [first, deep] = taps_about(sign * cells(2) - 0.5);
    const auto depth = [first = first, deep = deep](int plane) { return unsigned(plane - first) < TAPS ? deep[plane - first] / 2 : 0; };
    const float near = depth(task.plane), far = depth(-1 - task.plane), real = task.values[at].real(), imaginary = sign * task.values[at].imag();
    const Single parts[] = {{real * (near + far), imaginary * (near + far)}, {imaginary * (near - far), real * (far - near)}};
    for (int part = 0; part < 2; ++part) {
      Single* const spectrum = part ? task.odd : task.even;
      Single line[TAPS];
      for (int j = 0; j < TAPS; ++j) line[j] = parts[part] * down[j];
      for (int i = 0; i < TAPS; ++i) {
        const int x = left + i + (left + i < 0) * side;
        float* const own = (float*)(spectrum + ptrdiff_t(x) * half + top);
        if (top > 0)
#pragma omp simd
          for (int k = 0; k < 2 * TAPS; ++k) own[k] += across[i] * ((const float*)line)[k];
        else
          for (int j = 0, y = top; j < TAPS; ++j, ++y) {
            if (y >= 0) spectrum[ptrdiff_t(x) * half + y] += across[i] * line[j];
            if (y <= 0) spectrum[ptrdiff_t(x ? side - x : 0) * half - y] += across[i] * std::conj(line[j]);
          }
      }
    }
  }
}

void grid_plane(const Baselines& baselines, const PlaneTask& task) { (task.taps == 4 ? grid_with<4> : grid_with<8>)(baselines, task); }

constexpr Loops LOOPS{phasors, wave, moments, grid_plane};
