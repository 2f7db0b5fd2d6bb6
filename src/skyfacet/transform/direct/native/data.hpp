// What the loops work on. Nothing here depends on the instruction set.
#pragma once

#include "basics.hpp"

// The fringes of some places on some baselines and channels.
struct Fringes {
  const double *uvw, *waves, *places;  // [row][3] in metres, [channel] in turns a metre, and [place][l, m, n - 1]
  ptrdiff_t rows, channels, count;
  bool is_even;  // whether the channels are evenly spaced, to the last digit
};

// A Gaussian's two rates and the two curvatures of its phase, each as three factors of a baseline.
using Shape = double[4][3];

// The entrances to one instruction set's loops. Complex values are [row][channel][real, imaginary].
struct Loops {
  void (*add_sources)(const Fringes&, const double* fluxes, const Shape* shapes, ptrdiff_t gaussians, double* values);
  void (*add_at_places)(const Fringes&, const double* values, double* sums);
};
