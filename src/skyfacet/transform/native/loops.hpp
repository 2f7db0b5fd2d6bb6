// The hot loops. module.cpp includes this once for each instruction set, in a namespace that
// defines NAME, WIDTH, REGISTERS, store_past_cache and finish_streaming.

#include "lanes.hpp"
#include "bits.hpp"
#include "clean.hpp"
#include "fft.hpp"
#include "patches.hpp"
#include "lattice.hpp"
#include "lines.hpp"
#include "packing.hpp"
#include "rows.hpp"
#include "spreader.hpp"
#include "steps.hpp"
#include "tower.hpp"

// Returns how many steps went through lattices.
template <bool Grid>
int64_t build(const Kernel& kernel, const Track* tracks, const Tower& given, char* scratch) {
  std::vector<Leg> legs = legs_in(given);
  std::vector<Patch> patches = patches_of(given.lattice, legs);
  Tower tower = deepened(given, patches);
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
    if (kernel.support == WIDEST) Builder<Grid, WIDEST>(kernel, tracks, tower, segments, volume, scratch).run(is_first);
    else Builder<Grid, GROUP>(kernel, tracks, tower, segments, volume, scratch).run(is_first);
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

// The cell of each of a row's samples, within their page of the weight grid.
void places(const PageLine& given, const double* scales, int count, int* out) {
  typedef int Places __attribute__((vector_size(4 * WIDTH), aligned(4)));
  const PageLine line = given;
  int k = 0;
  for (; k + WIDTH <= count; k += WIDTH) {
    const Vector own = *(const Unaligned*)(scales + k), x = in_register(line.u * own) + line.middle;
    *(Places*)(out + k) = __builtin_convertvector(line.v * own, Integers) * line.side +
                          __builtin_convertvector(x, Integers) - line.corner;
  }
  for (; k < count; ++k)
    out[k] = int(line.v * scales[k]) * line.side + int(rounded(line.u * scales[k]) + line.middle) - line.corner;
}

// out = each sample's weight times its cell of the page.
void scale(const PageLine& line, const double* scales, int count, const float* __restrict page,
           const float* __restrict weights, bool by_channel, float* __restrict out) {
  constexpr int CHANNELS = 512;
  int cells[CHANNELS];
  for (int first = 0; first < count; first += CHANNELS) {
    const int some = std::min(CHANNELS, count - first);
    places(line, scales + first, some, cells);
    const float* const own = weights + first * by_channel;
    for (int k = 0; by_channel && k < some; k += 16) __builtin_prefetch(own + k + CHANNELS, 0, 2);
    float* const products = out + first;
    if (by_channel)
      for (int k = 0; k < some; ++k) products[k] = own[k] * page[cells[k]];
    else
      for (int k = 0; k < some; ++k) products[k] = own[0] * page[cells[k]];
  }
}

// Adds each sample's weight to its cell, from sample `first` on. Returns where it stopped, which is
// early if the patches may have no more room. `scales` is padded to whole vectors.
int64_t add_weights(Patches& given, const double* uvw, const double* scales, int channels, Samples weights, int64_t first) {
  constexpr int SIDE = Patches::SIDE, SHIFT = Patches::SHIFT, SAMPLES = 512, WAYS = 8;
  typedef int Some __attribute__((vector_size(4 * WIDTH), aligned(4)));
  const Patches patches = given;
  const double middle = patches.cells / 2;
  alignas(64) int numbers[SAMPLES + WIDTH], cells[SAMPLES + WIDTH];
  alignas(64) double values[SAMPLES];
  for (int64_t row = first / channels, from = first % channels; row < weights.rows;) {
    if (given.used + SAMPLES > patches.room) return row * channels + from;
    int filled = 0;
    while (filled < SAMPLES && row < weights.rows) {
      const int count = std::min<int>(SAMPLES - filled, channels - from);
      const double sign = uvw[3 * row + 1] < 0 ? -1 : 1, u = sign * uvw[3 * row], v = sign * uvw[3 * row + 1];
      for (int k = 0; k < count; k += WIDTH) {
        const Vector own = *(const Unaligned*)(scales + from + k), along = in_register(u * own) + middle, up = v * own;
        const auto is_inside = (along >= 0) & (along < 2 * middle) & (up < middle);
        const Integers x = __builtin_convertvector(is_inside ? along : -SIDE - Vector{}, Integers);
        const Integers y = __builtin_convertvector(is_inside ? up : Vector{}, Integers);
        *(Some*)(numbers + filled + k) = 1 + (y >> SHIFT) * patches.across + (x >> SHIFT);
        *(Some*)(cells + filled + k) = (y & (SIDE - 1)) * SIDE + (x & (SIDE - 1));
      }
      if (weights.channels > 1) std::copy_n(weights[row] + from, count, values + filled);
      else std::fill_n(values + filled, count, weights[row][0]);
      filled += count, from += count;
      if (from == channels) ++row, from = 0;
    }
    for (; filled < SAMPLES; ++filled) numbers[filled] = cells[filled] = values[filled] = 0;

    int least = INT_MAX;
    alignas(64) int slots[SAMPLES];
    for (int k = 0; k < SAMPLES; ++k) least = std::min(least, slots[k] = patches.slots[numbers[k]]);
    for (int k = 0; !least && k < SAMPLES; ++k) {
      int32_t& slot = patches.slots[numbers[k]];
      if (!slot && numbers[k] && values[k] > 0) patches.numbers[slot = given.used++] = numbers[k];
      slots[k] = slot;
    }
    alignas(64) double* sums[SAMPLES];
    for (int k = 0; k < SAMPLES; ++k) sums[k] = patches.sums + (size_t(slots[k]) * SIDE * SIDE + cells[k]);
    // Taken in order, each channel would wait for the sum of the one before, in the same cell.
    for (int k = 0; k < SAMPLES / WAYS; ++k)
#pragma GCC unroll 8
      for (int way = k; way < k + SAMPLES; way += SAMPLES / WAYS) *sums[way] += values[way];
  }
  return weights.rows * channels;
}

bool all_finite(const float* values, size_t count) {
  uint32_t greatest = 0;  // of the exponents, whose bits are all set only in infinities and NaNs
  for (size_t i = 0; i < count; ++i) greatest = std::max(greatest, ((const uint32_t*)values)[i] << 1);
  return greatest < 0xFF000000;
}

const Loops LOOPS{NAME,    build<true>, build<false>, cut,          widen,          narrow,
                  to_rays, from_rays,   clean_peaks,  places,
                  scale,   add_weights, all_finite,   phasors,      to_image,       to_grid,
                  evaluate, pack,       unpack,       sum_of_squares, encode_bits,  decode_bits};
