// Direct sums in double precision: from sources to visibilities, and back. A vector's lanes are rows.

#include "lanes.hpp"

constexpr int RUN = 64;                           // channels, after which a recurrence begins again
constexpr int TOGETHER = REGISTERS > 16 ? 4 : 2;  // places, whose recurrences hide each other's latency

struct Baselines {
  Vector u = {}, v = {}, w = {};
  int count;

  Baselines(const Fringes& task, ptrdiff_t first) : count(std::min<ptrdiff_t>(WIDTH, task.rows - first)) {
    for (int lane = 0; lane < count; ++lane) {
      const double* const own = task.uvw + 3 * (first + lane);
      u[lane] = own[0], v[lane] = own[1], w[lane] = own[2];
    }
  }

  Vector along(const double* factors) const { return u * factors[0] + v * factors[1] + w * factors[2]; }
};

// Calls visit(k, fringes) for each of a run's channels, with exp(2 pi i path wave) of `Count` places.
// Even channels follow from z[k + 1] = 2 cos(step) z[k] - z[k - 1], which errs by under 1e-12.
template <int Count, typename Visit>
inline __attribute__((always_inline)) void each_channel(const Fringes& task, const Baselines& rows, ptrdiff_t place,
                                                        ptrdiff_t first, int channels, Visit visit) {
  const double* const waves = task.waves + first;
  Vector paths[Count], factors[Count];
  Part now[Count], before[Count];
  each_constant<Count>([&](auto j) INLINE_LAMBDA { paths[j] = rows.along(task.places + 3 * (place + j)); });
  if (!task.is_even || channels < 3) {
    for (int k = 0; k < channels; ++k) {
      each_constant<Count>([&](auto j) INLINE_LAMBDA { now[j] = phasor(paths[j] * waves[k]); });
      visit(k, now);
    }
    return;
  }
  const double gap = (task.waves[task.channels - 1] - task.waves[0]) / (task.channels - 1);
  each_constant<Count>([&](auto j) INLINE_LAMBDA {
    const Part step = phasor(paths[j] * gap);
    now[j] = phasor(paths[j] * waves[0]), before[j] = now[j].times(step.real, -step.imaginary), factors[j] = 2 * step.real;
  });
#pragma GCC unroll 2
  for (int k = 0; k < channels; ++k) {
    visit(k, now);
    each_constant<Count>([&](auto j) INLINE_LAMBDA {
      const Part next{factors[j] * now[j].real - before[j].real, factors[j] * now[j].imaginary - before[j].imaginary};
      before[j] = now[j], now[j] = next;
    });
  }
}

// Calls visit(count, place) for groups that cover the places from `first` to `stop`. The count is a constant.
template <typename Visit>
inline __attribute__((always_inline)) void each_group(ptrdiff_t first, ptrdiff_t stop, Visit visit) {
  for (; first + TOGETHER <= stop; first += TOGETHER) visit(std::integral_constant<int, TOGETHER>(), first);
  for (; first < stop; ++first) visit(std::integral_constant<int, 1>(), first);
}

inline Vector root(Vector values) {
#pragma omp simd
  for (int lane = 0; lane < WIDTH; ++lane) values[lane] = std::sqrt(values[lane]);
  return values;
}

// exp(-x), for x of 0 or more.
inline Vector falling(Vector x) {
  const Vector octaves = within(x * M_LOG2E, 0, 1000), whole = nearest(octaves), rest = (whole - octaves) * M_LN2;
  Vector sum = Vector{} + 1;
#pragma GCC unroll 13
  for (int n = 13; n > 0; --n) sum = sum * (rest * (1.0 / n)) + 1;
  return (Vector)((Lanes)sum - ((Lanes)(whole + 0x1p52) << 52));
}

// The product of exp(-q / a) / sqrt(a) along two axes, for q = (rate wave)^2 and a = 1 + i curvature wave.
inline Part envelope(const Vector (&shape)[4], double wave) {
  const Vector one = shape[2] * wave, other = shape[3] * wave, sizes[] = {1 + one * one, 1 + other * other};
  const Vector square = sizes[0] * sizes[1], inverse = 1 / square, size = root(square);
  const Vector first = shape[0] * shape[0] * (wave * wave) * sizes[1] * inverse;
  const Vector second = shape[1] * shape[1] * (wave * wave) * sizes[0] * inverse;
  const Vector real = root((size + 1 - one * other) / 2), height = falling(first + second) * size * inverse;
  return phasor((first * one + second * other) * (0.5 / M_PI)).times(real * height, (one + other) / (-2 * real) * height);
}

// The first `gaussians` of the places have shapes. `fluxes` is [place][channel].
void add_sources(const Fringes& task, const double* fluxes, const Shape* shapes, ptrdiff_t gaussians, double* values) {
  for (ptrdiff_t row = 0; row < task.rows; row += WIDTH)
    for (ptrdiff_t first = 0; first < task.channels; first += RUN) {
      const Baselines rows(task, row);
      const int channels = std::min<ptrdiff_t>(RUN, task.channels - first);
      Part sums[RUN];
      clear(sums, channels);
      for (ptrdiff_t place = 0; place < gaussians; ++place) {
        Vector shape[4];
        for (int j = 0; j < 4; ++j) shape[j] = rows.along(shapes[place][j]);
        each_channel<1>(task, rows, place, first, channels, [&](int k, const Part* fringes) INLINE_LAMBDA {
          const Part own = envelope(shape, task.waves[first + k]).times(fluxes[place * task.channels + first + k]);
          sums[k] = own.times_plus(fringes[0], sums[k]);
        });
      }
      each_group(gaussians, task.count, [&](auto count, ptrdiff_t place) INLINE_LAMBDA {
        const double* const own = fluxes + place * task.channels + first;
        each_channel<count>(task, rows, place, first, channels, [&](int k, const Part* fringes) INLINE_LAMBDA {
          Part sum = sums[k];
          each_constant<count>([&](auto j) INLINE_LAMBDA { sum = sum + fringes[j].times(own[j * task.channels + k]); });
          sums[k] = sum;
        });
      });
      for (int lane = 0; lane < rows.count; ++lane) {
        double* const out = values + 2 * ((row + lane) * task.channels + first);
        for (int k = 0; k < channels; ++k) out[2 * k] += sums[k].real[lane], out[2 * k + 1] += sums[k].imaginary[lane];
      }
    }
}

// The adjoint for points. `sums` is [place][channel].
void add_at_places(const Fringes& task, const double* values, double* sums) {
  constexpr int BLOCKS = 32;  // of rows, whose values stay in the cache for all the places
  Vectors scratch;
  const auto given = (Part(*)[RUN])scratch.at_least(2 * BLOCKS * RUN);
  for (ptrdiff_t row = 0; row < task.rows; row += BLOCKS * WIDTH)
    for (ptrdiff_t first = 0; first < task.channels; first += RUN) {
      const int channels = std::min<ptrdiff_t>(RUN, task.channels - first), count = std::min<ptrdiff_t>(BLOCKS * WIDTH, task.rows - row);
      clear(given[(count - 1) / WIDTH], channels);
      for (int r = 0; r < count; ++r) {
        const double* const in = values + 2 * ((row + r) * task.channels + first);
        for (int k = 0; k < channels; ++k) given[r / WIDTH][k].real[r % WIDTH] = in[2 * k], given[r / WIDTH][k].imaginary[r % WIDTH] = in[2 * k + 1];
      }
      each_group(0, task.count, [&](auto places, ptrdiff_t place) INLINE_LAMBDA {
        Vector totals[RUN][places] = {};
        for (int block = 0; block * WIDTH < count; ++block)
          each_channel<places>(task, Baselines(task, row + block * WIDTH), place, first, channels, [&](int k, const Part* fringes) INLINE_LAMBDA {
            const Part value = given[block][k];
            each_constant<places>([&](auto j) INLINE_LAMBDA {
              totals[k][j] = totals[k][j] + value.real * fringes[j].real + value.imaginary * fringes[j].imaginary;
            });
          });
        for (int j = 0; j < places; ++j)
          for (int k = 0; k < channels; ++k) {
            const Pair pair = sum_pairs(totals[k][j]);
            sums[(place + j) * task.channels + first + k] += pair[0] + pair[1];
          }
      });
    }
}

constexpr Loops LOOPS{add_sources, add_at_places};
