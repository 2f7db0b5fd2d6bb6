// What the loops work on. Nothing here depends on the instruction set.
#pragma once

#include "basics.hpp"

using Index = ptrdiff_t;
using Single = std::complex<float>;
using Double = std::complex<double>;
constexpr int TERMS = 3, COLUMNS = 12;

// A [row, channel] array, with its strides in floats.
struct Plane {
  const float* start;
  Index row_step, step;
};

// Consecutive ranges, of channels or of points.
struct Runs {
  const int32_t* edges;
  Index count;
};

// These four follow the records of sweep.py. Each is left out if its first pointer is null.
struct Gains {
  const double *logarithms, *basis, *offsets, *spectra, *paths, *waves;
  const float* bandpass;
  const int32_t *antennas, *bins;
  const bool* inside;
  Runs runs, points_of;
  Index bin_count, directions, points;
};
struct Limits {
  const float *scales, *caps, *factors;
  const bool* whole_rows;
  float kept, gone;
  const float* peaks;  // of a `Digest`, if the data are its residuals already, and only outliers are wanted
};
struct Digest {
  float *peaks, *weights;
  Single* residuals;
  double* totals;
  Index step;
};
struct Sums {
  float *parts, *totals, *by_bin, *by_delay, *by_channel;
  Plane weights;
  const float* used;
  Runs bins, delays;
  float scale;
  bool with_added;
};

struct Job {
  Index rows, channels;
  Plane data, model, weights;
  Gains gains;
  Limits limits;
  Sums sums;
  Digest digest;
  float* residuals;
  std::vector<int32_t>* places;
  std::vector<float>* shares;
};

// The entrances to one instruction set's loops.
struct Loops {
  void (*sweep)(const Job&);
  void (*total_weights)(Plane, Index, Index, double*, double*);
};
