// What the loops work on. Nothing here depends on the instruction set.
#pragma once

#include "basics.hpp"

// A row within one page of the weight grid. At a scale s its cell is
// floor(v s) * side + floor(u s + middle) - corner.
struct PageLine {
  double u, v, middle;
  int side, corner;
};

// The weights of some rows, and the patches of the weight grid in which they are being summed.
struct Patches {
  static constexpr int SHIFT = 4, SIDE = 1 << SHIFT;  // cells across one

  int cells, across;  // cells and patches along u
  int32_t* slots;     // by 1 + y * across + x: a patch's place in `sums`, or 0
  int32_t* numbers;   // the reverse
  double* sums;       // [slot][cell]. Slot 0 takes what is off the grid
  int used, room;     // slots
};

// The entrances to one instruction set's loops.
struct Loops {
  void (*scale)(const PageLine&, const double* scales, int count, const float* page, const float* weights,
                bool by_channel, float* out);
  int64_t (*add_weights)(Patches&, const double* uvw, const double* scales, int channels, Samples weights, int64_t first);
};
