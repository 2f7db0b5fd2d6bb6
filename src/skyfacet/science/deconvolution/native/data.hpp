// What the loops work on. Nothing here depends on the instruction set.
#pragma once

#include "basics.hpp"

// One call of the inner loop of CLEAN. Images are [term][y][x], and the PSF [term][term][y][x].
struct CleanTask {
  float *residual, *components;
  const float* psf;
  const uint8_t* allowed;
  int terms, height, width, side;
  float level, gain, slope_weight;
  int64_t iterations;
  bool negative;
};

// The entrances to one instruction set's loops.
struct Loops {
  int64_t (*clean_peaks)(const CleanTask&);
};
