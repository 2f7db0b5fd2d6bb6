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

constexpr int MOST_TERMS = 8;  // that are fitted

// Transforms of images, as [plane or term][row][column][real, imaginary], and of real PSFs, as [band][row][column].
// The residual's grid may be finer than that of the others.
struct PsfTask {
  const float *components, *psfs, *to_bands, *from_bands;  // the last two are [band][plane] and [term][band]
  float* residual;
  int planes, bands, terms, rows, columns, residual_rows, residual_columns;
  float scale;  // by which values are multiplied before their products are summed
};

// `places` count the pixels of a rectangle row by row. `responses` are real transforms, as [term][term][cell].
struct SolveTask {
  const float* responses;
  const int* places;
  const double* ridge;
  double* values;  // [term][place], like the ridge
  int terms, count, height, width;
  const Fft &along_y, &along_x;
  int iterations;
  double tolerance;
};

// Places are [(y, x)][place] on a periodic grid, `kernels` is [plane][term][y][x], and `out` is [plane][target].
struct ListedTask {
  const float *kernels, *fluxes;
  const int *places, *targets;
  double* out;
  int planes, terms, side, count, target_count;
};

// `factors` is [count][plane], and `out` is [count][y][x].
struct MixTask {
  std::vector<Samples> planes;
  const double* factors;
  float* out;
  int count;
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
  std::pair<double, double> (*subtract_dirty)(const PsfTask&);
  void (*to_spectrum)(const FourierTask&);
  void (*to_pixels)(const FourierTask&, float factor);
  void (*add_stamps)(Samples image, Samples model, const double* kernel, int side);
  bool (*fit_gaussian)(const GaussianTask&);
  void (*fit_point)(const PointTask&);
  int64_t (*clean_listed)(const ListTask&);
  void (*add_wings)(const WingTask&);
  void (*solve_gaussians)(const SolveTask&);
  void (*smooth)(Samples pixels, const double* weights, int reach, Samples out);
  void (*find_medians)(Samples pixels, int reach, Samples out);
  void (*mix_planes)(const MixTask&);
  void (*convolve_listed)(const ListedTask&);
};
