// What the loops work on. Nothing here depends on the instruction set.
#pragma once

#include "basics.hpp"
#include "fft_plan.hpp"

constexpr int MARGIN = 16;     // cells that a kernel may reach to either side
constexpr int FRACTIONS = 16;  // pieces of a cell, each with its own polynomials
constexpr int TERMS = 16;      // of those: see kernels.py
constexpr int PADDING = 16;    // floats, of which each term has a multiple
constexpr int WIDEST = 8;      // doubles in any instruction set's vector

// One chunk. Values are [row][channel], and weights have `columns` for each row.
struct Block {
  const double *uvw, *waves;
  std::complex<float>* values;
  const float* weights;  // none in a predict
  ptrdiff_t rows, channels, columns;
};

// The kernels for one piece of |w|, as [fraction][term][tap][real, imaginary].
struct Piece {
  const float* terms;
  int support, floats;
};

// A sample, mirrored into the half of the grid that is kept. u and v are in cells.
struct Sample {
  double u, v, w;  // w is in wavelengths from its plane
  union {
    struct {
      float real, imaginary, weight;
    } given;
    struct {
      std::complex<float>* place;
      float imaginary_sign;
    } wanted;
  };
};

struct Task {
  std::vector<Block> blocks;
  std::vector<Piece> pieces;
  double piece_width, middle_drop, pixel;  // wavelengths; the n - 1 that the kernels leave out; radians
  int size;
  const Fft& fft;
  const double* correction;  // [stride]
  double* pixels;            // [size][stride]
  Sample* samples;
  double* halfway;  // see `halfway_bytes`

  int stride() const { return (size + WIDEST - 1) / WIDEST * WIDEST; }
  int rows() const { return fft.size / 2 + 2 * MARGIN + WIDEST; }
  size_t halfway_bytes() const { return 16 * size_t(stride()) * rows(); }
};

// The entrances to one instruction set's loops.
struct Loops {
  void (*invert)(const Task&);
  void (*predict)(const Task&);
};
