// The loops over samples that read the weight grid, and that add to it.

#include "lanes.hpp"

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

constexpr Loops LOOPS{scale, add_weights};
