// What the loop works on. Nothing here depends on the instruction set.
#pragma once

#include "basics.hpp"

constexpr int TOGETHER = 8;  // components, of which a list has a whole multiple
constexpr int FEW_TAPS = 8, MANY_TAPS = 12;

// One axis of a fine grid. A component at pixel p has the phase turns * p, and lies at scale * p + shift.
struct Axis {
  const float* pixels;
  double turns, scale, shift;
  ptrdiff_t size;
};

struct Spreading {
  Axis y, x;
  const double *fluxes, *depths;
  ptrdiff_t count;
  double height;         // turns for each unit of depth
  const double* kernel;  // [power][tap], highest first, with taps + 1 powers
  int taps;
};

struct Loops {
  // Sets the grid, which is [y][x][real, imaginary]. Returns false if a component lies outside it.
  bool (*spread)(const Spreading&, double* grid);
};
