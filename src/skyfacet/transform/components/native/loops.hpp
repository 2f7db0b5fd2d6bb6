// Spreading a model's components onto a fine grid.

#include "lanes.hpp"

// The kernel's taps as polynomials, with each tap in `Copies` neighbouring lanes.
template <int Taps, int Copies>
struct Polynomials {
  static constexpr int VECTORS = (Taps * Copies + WIDTH - 1) / WIDTH;
  Vector terms[Taps + 1][VECTORS] = {};

  explicit Polynomials(const double* kernel) {
    for (int power = 0; power <= Taps; ++power)
      for (int at = 0; at < Taps * Copies; ++at) terms[power][at / WIDTH][at % WIDTH] = kernel[power * Taps + at / Copies];
  }

  // Even and odd powers are summed apart, which halves the chain of dependent steps.
  Vector at(double offset, int vector) const {
    const double square = offset * offset;
    Vector even = terms[0][vector], odd = terms[1][vector];
    each_constant<Taps / 2, 1>([&](auto k) INLINE_LAMBDA {
      even = even * square + terms[2 * k][vector], odd = odd * square + terms[2 * k + 1][vector];
    });
    return even * square + terms[Taps][vector] + odd * offset;
  }
};

// Where some components fall along one axis: the first cell, and the offset from -1 to 1 in it.
struct Places {
  Vector firsts, offsets;

  Places(const Axis& axis, const Vector& pixels, int taps) {
    const Vector from_first = pixels * axis.scale + (axis.shift + 1 - taps / 2.0);
    firsts = below(from_first), offsets = 2 * (from_first - firsts) - 1;
  }
};

// Neighbours in one row of pixels mostly fall in the same cells, and are then spread along y only once.
template <int Taps>
bool spread_with(const Spreading& task, double* grid) {
  const Polynomials<Taps, 1> up(task.kernel);
  const Polynomials<Taps, 2> across(task.kernel);
  Vector line[across.VECTORS] = {};
  for (ptrdiff_t first = 0; first < task.count; first += WIDTH) {
    const Vector y = widened(task.y.pixels + first), x = widened(task.x.pixels + first);
    const Vector turns = y * task.y.turns + x * task.x.turns + as_doubles(task.depths + first) * task.height;
    const Part values = phasor(turns).times(as_doubles(task.fluxes + first), Vector{});
    const Places rows(task.y, y, Taps), columns(task.x, x, Taps);
    for (int lane = 0; lane < WIDTH; ++lane) {
      const Vector value = alternating(values.real[lane], values.imaginary[lane]);
      each_constant<across.VECTORS>([&](auto v) INLINE_LAMBDA { line[v] += value * across.at(columns.offsets[lane], v); });
      const double row = rows.firsts[lane], column = columns.firsts[lane];
      if (lane + 1 < WIDTH && y[lane + 1] == y[lane] && columns.firsts[lane + 1] == column) continue;
      if (!(0 <= row && row + Taps <= task.y.size && 0 <= column && column + Taps <= task.x.size)) return false;
      alignas(Vector) double weights[up.VECTORS * WIDTH];
      each_constant<up.VECTORS>([&](auto v) INLINE_LAMBDA { lanes(weights, v * WIDTH) = up.at(rows.offsets[lane], v); });
      double* out = grid + 2 * (ptrdiff_t(row) * task.x.size + ptrdiff_t(column));
      for (int tap = 0; tap < Taps; ++tap, out += 2 * task.x.size)
        each_constant<across.VECTORS>([&](auto v) INLINE_LAMBDA { *(Unaligned*)(out + v * WIDTH) += line[v] * weights[tap]; });
      each_constant<across.VECTORS>([&](auto v) INLINE_LAMBDA { line[v] = Vector{}; });
    }
  }
  return true;
}

bool spread(const Spreading& task, double* grid) {
  std::memset(grid, 0, 2 * sizeof(double) * task.y.size * task.x.size);
  return task.taps == FEW_TAPS ? spread_with<FEW_TAPS>(task, grid) : spread_with<MANY_TAPS>(task, grid);
}

constexpr Loops LOOPS{spread};
