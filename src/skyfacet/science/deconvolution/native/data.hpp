// What the loops work on. Nothing here depends on the instruction set.
#pragma once

#include "basics.hpp"
#include "fft_plan.hpp"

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

// Pixels that are cleaned by themselves, with a square PSF.
struct ListTask {
  float *values, *fluxes;
  const int *rows, *columns;
  const float* psf;
  int count, side;
  float level, ceiling, gain;
  bool negative;
  int64_t iterations;
};

// Transforms of images, as [plane or term][cell][real, imaginary], and of real PSFs, as [band][cell].
struct PsfTask {
  const float *components, *psfs, *to_bands, *from_bands;  // the last two are [band][plane] and [term][band]
  float* dirty;
  int planes, bands, terms;
  ptrdiff_t cells;
};

// An image in the corner of a larger grid, and that grid's transform, as [x][y up to half][real, imaginary].
struct FourierTask {
  Samples pixels;
  float* spectrum;
  const Fft &along_y, &along_x;
};

// `places` is [(y, x)][sample], and `slopes` gets the final ones as [parameter][sample].
struct GaussianTask {
  const double *places, *values;
  double *fit, *slopes;
  int count, trials;
};

// The kernel for an offset d along one axis is the real part of kernels[pixel][wave] exp(rates[wave] d).
struct Interpolator {
  const std::complex<double>*rates, *kernels;
  int pixels, waves;
};

// `response` is [pixel of the image][pixel of the model], and `fit` the flux and the offsets along y and x.
struct PointTask {
  const double *response, *values;
  Interpolator down, across;
  double* fit;
  int trials;
};

// Components at [(y, x)][component], in or beyond an image, and the beam exp(-(a dy^2 + 2 b dy dx + c dx^2)).
struct WingTask {
  double* sums;
  const int* places;
  const float* fluxes;
  int height, width, count, margin;
  std::array<double, 3> form;
  double limit;  // of the exponent
};

// The entrances to one instruction set's loops.
struct Loops {
  int64_t (*clean_peaks)(const CleanTask&);
  float (*highest_peak)(const CleanTask&);
  void (*apply_psfs)(const PsfTask&);
  void (*to_spectrum)(const FourierTask&);
  void (*to_pixels)(const FourierTask&, float factor);
  void (*add_stamps)(Samples image, Samples model, const double* kernel, int side);
  bool (*fit_gaussian)(const GaussianTask&);
  void (*fit_point)(const PointTask&);
  int64_t (*clean_listed)(const ListTask&);
  void (*add_wings)(const WingTask&);
};
