// What the loops work on. Nothing here depends on the instruction set.
#pragma once

#include "basics.hpp"

// The entrances to one instruction set's loops.
struct Loops {
  uint32_t (*add_rows)(const char* start, ptrdiff_t stride, ptrdiff_t rows, ptrdiff_t channels, const int64_t* counts,
                       double* sums);
  double (*sum_of_squares)(const float* values, ptrdiff_t count);
};
