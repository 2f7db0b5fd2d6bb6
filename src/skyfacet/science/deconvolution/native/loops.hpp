// The loops of cleaning and restoring, which are compiled for each instruction set.

#include "lanes.hpp"

// Adds a multiple of some values to others.
template <typename Real>
inline void add_multiple(Real* __restrict to, const Real* __restrict from, Real factor, int count) {
#pragma omp simd
  for (int k = 0; k < count; ++k) to[k] += factor * from[k];
}

#include "clark.hpp"
#include "fits.hpp"
#include "fourier.hpp"
#include "filters.hpp"
#include "hogbom.hpp"
#include "spectra.hpp"
#include "stamps.hpp"

constexpr Loops LOOPS{clean_peaks, highest_peak, singles::subtract_dirty, singles::to_spectrum, singles::to_pixels, add_stamps,
                      fit_gaussian, fit_point, clean_listed, add_wings, singles::solve_gaussians, smooth, find_medians, mix_planes,
                      convolve_listed};
