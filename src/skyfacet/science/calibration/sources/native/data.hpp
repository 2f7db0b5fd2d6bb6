// What the loops work on. Nothing here depends on the instruction set.
#pragma once

#include "basics.hpp"

using Single = std::complex<float>;

// The u, v and w of some samples, and the factor of each: a place in the sky, or cells a wavelength.
struct Baselines {
  const double* axes[3];
  std::array<double, 3> factors;
  ptrdiff_t count;
};

// One plane of a coarse image, as the two spectra that its screen's cosine and sine multiply.
struct PlaneTask {
  const Single* values;
  const float* kernel;  // [steps + 1, taps], with 4 or 8 taps
  Single *even, *odd;   // [side, side / 2 + 1]
  int steps, taps, side, plane;
};

constexpr int MOMENTS = 14;

// The entrances to one instruction set's loops.
struct Loops {
  void (*phasors)(const double* turns, ptrdiff_t count, Single* out);
  void (*wave)(const Baselines&, Single* out);
  void (*moments)(const Baselines&, const Single* values, const double* weights, double* out);
  void (*grid_plane)(const Baselines&, const PlaneTask&);
};
