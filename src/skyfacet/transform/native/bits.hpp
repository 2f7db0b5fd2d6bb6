// Floats as whole multiples of a step, each block of them in as few bits as its largest needs.
// state/packing.py has the format.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <cstring>

namespace bits {

constexpr int BLOCK = 64;       // numbers that share a width, and so fill whole words
constexpr int MAX_WIDTH = 48;   // so that a double holds each exactly
constexpr double ROUNDER = 0x1.8p52;  // adding it leaves the nearest whole number in a double's low bits

inline ptrdiff_t block_count(ptrdiff_t numbers) { return (numbers + BLOCK - 1) / BLOCK; }

inline uint64_t raw(double value) {
  uint64_t out;
  std::memcpy(&out, &value, sizeof out);
  return out;
}

inline double sum_of_squares(const float* values, ptrdiff_t count) {
  double sum = 0;
#pragma omp simd reduction(+ : sum)
  for (ptrdiff_t i = 0; i < count; ++i) sum += double(values[i]) * values[i];
  return sum;
}

// Returns how many words were written, or -1 if a number is too large or they need more than `room`.
inline ptrdiff_t encode(const float* values, ptrdiff_t count, double step, uint8_t* widths, uint64_t* words, ptrdiff_t room) {
  const double inverse = 1 / step;
  ptrdiff_t used = 0;
  for (ptrdiff_t first = 0; first < count; first += BLOCK) {
    uint64_t codes[BLOCK] = {}, any = 0;
    for (int i = 0, end = int(std::min<ptrdiff_t>(BLOCK, count - first)); i < end; ++i) {
      const uint64_t whole = raw(values[first + i] * inverse + ROUNDER) - raw(ROUNDER);
      const uint64_t sign = -(whole >> 63);
      codes[i] = whole << 1 ^ sign, any |= whole ^ sign;
    }
    if (any >> (MAX_WIDTH - 1)) return -1;
    for (uint64_t code : codes) any |= code;
    const int width = any ? 64 - __builtin_clzll(any) : 0;
    if (used + width > room) return -1;
    *widths++ = uint8_t(width);
    uint64_t word = 0;
    int filled = 0;
    for (uint64_t code : codes) {
      word |= code << filled, filled += width;
      if (filled >= 64) words[used++] = word, filled -= 64, word = code >> (width - filled);
    }
  }
  return used;
}

// The widths must be at most MAX_WIDTH, and add up to the number of words.
inline void decode(const uint8_t* widths, const uint64_t* words, double step, float* values, ptrdiff_t count) {
  for (ptrdiff_t first = 0; first < count; first += BLOCK) {
    const int width = *widths++;
    uint64_t block[MAX_WIDTH + 1];
    std::memcpy(block, words, 8 * width), block[width] = 0, words += width;
    const uint64_t mask = (uint64_t(1) << width) - 1;
    for (int i = 0, end = int(std::min<ptrdiff_t>(BLOCK, count - first)); i < end; ++i) {
      uint64_t code;
      std::memcpy(&code, (const char*)block + i * width / 8, sizeof code);
      code = code >> i * width % 8 & mask;
      values[first + i] = float(double(int64_t(code >> 1 ^ -(code & 1))) * step);
    }
  }
}

}  // namespace bits
