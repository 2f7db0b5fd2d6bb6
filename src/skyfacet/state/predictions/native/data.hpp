// What the loops work on. Nothing here depends on the instruction set.
#pragma once

#include "basics.hpp"

constexpr int MAX_WINDOW = 128;       // channels that are packed together
constexpr int BITS_BLOCK = 64;        // numbers that share a width in bits, and so fill whole words
constexpr int MAX_BITS = 48;          // of one number, so that a double holds it exactly
constexpr double ROUNDER = 0x1.8p52;  // adding it leaves the nearest whole number in a double's low bits

inline ptrdiff_t bit_block_count(ptrdiff_t numbers) { return (numbers + BITS_BLOCK - 1) / BITS_BLOCK; }

// A chunk's values, [row][channel], and their coefficients, [window][term][row], in a basis [length][term].
struct Packing {
  std::complex<float>*values, *coefficients;
  const float* basis;
  ptrdiff_t rows, channels;
  int length, terms;
  double step = 0;  // a power of two, to whose multiples the coefficients are rounded
};

// The sum and the greatest of the squared moduli of a chunk's values, and of what packing changes in them.
struct PackingErrors {
  double power, peak, missed_power, missed_peak;
};

// The entrances to one instruction set's loops.
struct Loops {
  PackingErrors (*pack)(const Packing&);
  void (*unpack)(const Packing&);
  ptrdiff_t (*encode_bits)(const float* values, ptrdiff_t count, double step, uint8_t* widths, uint64_t* words, ptrdiff_t room);
  void (*decode_bits)(const uint8_t* widths, const uint64_t* words, double step, float* values, ptrdiff_t count);
};
