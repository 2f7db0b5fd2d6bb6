// The transform's hot loops.

#include "lanes.hpp"
#include "taps.hpp"
#include "fft.hpp"
#include "patches.hpp"
#include "lattice.hpp"
#include "lines.hpp"
#include "rows.hpp"
#include "spreader.hpp"
#include "steps.hpp"
#include "tower.hpp"

// Returns how many steps went through lattices.
template <bool Grid>
int64_t build(const Kernel& kernel, const Track* tracks, Tower tower, char* scratch) {
  std::vector<Leg> legs = legs_in(tower);
  std::vector<Patch> patches = patches_of(tower.lattice, legs);
  const std::vector<Volume> volumes = volumes_for(kernel, tower, patches);
  std::vector<bool> is_merged(legs.size());
  int64_t merged = 0;
  for (const Volume& volume : volumes)
    for (const Patch* patch : volume.patches) {
      merged += patch->steps;
      for (const Leg* leg : patch->legs) is_merged[leg - legs.data()] = true;
    }

  Segments segments = segments_of(tower, legs, is_merged);
  for (const Volume& volume : volumes) {
    const bool is_first = &volume == volumes.data();  // which takes the other samples with it
    if (Grid) sweep_patches<Grid>(kernel, tower, volume);
    each_constant<WIDEST / 2 + 1, GROUP / 2>([&](auto half) {
      if (kernel.support == 2 * half) Builder<Grid, 2 * half>(kernel, tracks, tower, segments, volume, scratch).run(is_first);
    });
    if (!Grid) sweep_patches<Grid>(kernel, tower, volume);
    segments = Segments(tower.groups()), tower.edge_slabs = 0;
  }
  return merged;
}

// It has no branch that depends on the samples, since runs may be of any length.
size_t cut(const Track* tracks, size_t count, const uint64_t* const keys[3], const int low[3],
           Run* runs) {
  const uint64_t *by_u = keys[0], *by_v = keys[1], *by_slab = keys[2];
  const Place origin{low[0], low[1], low[2]};
  size_t made = 0;
  for (uint64_t t = 0; t < count; ++t) {
    const Track track = tracks[t];
    uint64_t word = 0, last_key = UINT64_MAX;
    for (uint64_t k = 0; k < track.count; ++k) {
      const Place place = place_of(track, k);
      const uint64_t key = by_u[place.tile_u - origin.tile_u] + by_v[place.tile_v - origin.tile_v] +
                           by_slab[place.slab - origin.slab];
      const uint64_t starts = (key != last_key) | (k % Run::LONGEST == 0);
      const uint64_t fresh = key | t << Run::SAMPLE_BITS | k << Run::COUNT_BITS;
      word = (fresh & -starts) | ((word + 1) & (starts - 1));
      made += starts, last_key = key;
      runs[made - 1].word = word;
    }
  }
  return made;
}

// A sample without weight becomes 0 whatever it held, since flagged samples need not be finite.
void widen(const float* __restrict samples, const float* __restrict weights, bool one_weight,
           int count, double* __restrict out) {
  const auto weigh = [=](int c, double weight) {
    const double real = samples[2 * c] * weight, imaginary = samples[2 * c + 1] * weight;
    out[c] = weight > 0 ? real : 0, out[count + c] = weight > 0 ? imaginary : 0;
  };
  if (one_weight)
    for (int c = 0; c < count; ++c) weigh(c, weights[0]);
  else
    for (int c = 0; c < count; ++c) weigh(c, weights[c]);
}

void narrow(const double* __restrict values, int count, float* __restrict out) {
  for (int c = 0; c < count; ++c)
    out[2 * c] = float(values[c]), out[2 * c + 1] = float(values[count + c]);
}

bool all_finite(const float* values, size_t count) {
  uint32_t greatest = 0;  // of the exponents, whose bits are all set only in infinities and NaNs
  for (size_t i = 0; i < count; ++i) greatest = std::max(greatest, ((const uint32_t*)values)[i] << 1);
  return greatest < 0xFF000000;
}

void phasors(const double* __restrict turns, double scale, size_t count, double* __restrict out) {
  for (size_t first = 0; first < count; first += WIDTH) {
    const size_t lanes = std::min<size_t>(WIDTH, count - first);
    const Part found = phasor(partly(turns + first, lanes) * scale);
    for (size_t i = 0; i < lanes; ++i) *out++ = found.real[i], *out++ = found.imaginary[i];
  }
}

constexpr Loops LOOPS{build<true>, build<false>, cut, widen, narrow, to_rays, from_rays, all_finite,
                      phasors, to_image, to_grid, evaluate};
