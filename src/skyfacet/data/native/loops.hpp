// Sums over a chunk's weights and values, which do not depend on the instruction set.

#include "lanes.hpp"

// Returns the bits, less one, of the least weight that is not 0. Each channel's rows are added in order.
uint32_t add_rows(const char* start, ptrdiff_t stride, ptrdiff_t rows, ptrdiff_t channels, const int64_t* counts,
                  double* __restrict sums) {
  uint32_t least = UINT32_MAX;
  for (ptrdiff_t row = 0; row < rows; ++row) {
    const float* __restrict const weights = (const float*)(start + row * stride);
    const ptrdiff_t count = counts ? std::clamp<ptrdiff_t>(counts[row], 0, channels) : channels;
    for (ptrdiff_t k = 0; k < count; ++k) sums[k] += weights[k], least = std::min(least, ((const uint32_t*)weights)[k] - 1);
  }
  return least;
}

double sum_of_squares(const float* values, ptrdiff_t count) {
  constexpr int SUMS = 32;  // on every processor, so that the order of the additions is the same
  Vector sums[SUMS / WIDTH] = {};
  double total = 0;
  ptrdiff_t first = 0;
  for (; first + SUMS <= count; first += SUMS)
    for (int i = 0; i < SUMS / WIDTH; ++i) sums[i] += widened(values + first + i * WIDTH) * widened(values + first + i * WIDTH);
  for (; first < count; ++first) total += double(values[first]) * values[first];
  for (int i = 0; i < SUMS; ++i) total += sums[i / WIDTH][i % WIDTH];
  return total;
}

constexpr Loops LOOPS{add_rows, sum_of_squares};
