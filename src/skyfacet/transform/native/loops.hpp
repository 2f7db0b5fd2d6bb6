// The hot loops, written once for any vector width. module.cpp compiles them for each
// instruction set and chooses one at run time.
#pragma once

#include <algorithm>
#include <cmath>
#include <complex>
#include <cstdint>
#include <cstring>
#include <stdexcept>

namespace skyfacet {

constexpr int SUPPORT = 8;  // taps of the kernel along each of u, v and w
constexpr int BEFORE = 3;   // taps before the cell that holds a sample
constexpr int TERMS = 8;    // of the polynomial that gives a tap's weight
constexpr int TILE_SHIFT = 4;
constexpr int TILE = 1 << TILE_SHIFT;
constexpr int SPAN = TILE + SUPPORT - 1;  // cells that a tile's samples can touch
constexpr int BATCH = 64;

using Complex = std::complex<double>;

// One row's samples. Sample k lies at rate * nodes[k], in cells of u and v and layers of w.
struct Track {
  double rate[3];
  const double* nodes;
  double* values;  // `stride` real parts, then as many imaginary parts
  uint16_t count, stride;
  float sign;  // -1 if the row was folded, so that its values are to be conjugated
};

// Neighbouring samples of one track that share a tile and a slab.
struct Run {
  uint32_t track;
  uint16_t first, count;
};

// A slab is the space between two layers. Slab s is centred on w = s, so that layer k lies at
// k - 1/2, and data with hardly any w fill one slab instead of straddling two.
inline int cell_at(double position) { return int(std::floor(position)); }
inline int slab_at(double position) { return int(std::rint(position)); }

struct Place {
  int tile_u, tile_v, slab;
  bool operator==(const Place& other) const {
    return ((tile_u ^ other.tile_u) | (tile_v ^ other.tile_v) | (slab ^ other.slab)) == 0;
  }
};

inline Place place_of(const Track& track, int k) {
  const double node = track.nodes[k];
  return {cell_at(track.rate[0] * node) >> TILE_SHIFT, cell_at(track.rate[1] * node) >> TILE_SHIFT,
          slab_at(track.rate[2] * node)};
}

// The live layers of a tower: layer k is at k modulo depth.
struct Layers {
  Complex* cells;  // [depth][rows][columns]
  int64_t depth, rows, columns;
  int tile_u, tile_v;  // the tile at the array's corner
};

struct Kernel {
  double terms[TERMS][2 * SUPPORT];  // highest power first; taps repeat, to be read rotated
  double turns[3];                   // a sample is turned by the product of these and its position
};

// exp(2 pi i turns), from the Taylor series of half the angle.
inline void phasor(double turns, double& real, double& imaginary) {
  const double half = M_PI * (turns - std::rint(turns)), square = half * half;
  double cosine = 1, sine = 1;
#pragma GCC unroll 10
  for (int n = 20; n > 0; n -= 2) {
    cosine = 1 - cosine * (square * (1.0 / (n * (n - 1))));
    sine = 1 - sine * (square * (1.0 / (n * (n + 1))));
  }
  sine *= half;
  real = cosine * cosine - sine * sine;
  imaginary = 2 * sine * cosine;
}

// Moves samples to (Grid) or from (!Grid) the layers, through a tile that stays in cache.
//
// A tile's cell holds eight layers side by side, layer k in lane k modulo 8, so every access of
// the inner loop is an aligned vector. Going up one slab swaps a single lane.
template <int Width, bool Grid>
class Sweep {
  typedef double Vector __attribute__((vector_size(8 * Width), may_alias));
  typedef double Unaligned __attribute__((vector_size(8 * Width), may_alias, aligned(8)));
  static constexpr int PARTS = SUPPORT / Width;

 public:
  Sweep(const Kernel& kernel, const Layers& layers) : kernel(kernel), layers(layers) {}

  void over(const Track* tracks, const Run* runs, size_t count) {
    for (size_t r = 0; r < count; ++r) {
      if (r + 16 < count) __builtin_prefetch(&tracks[runs[r + 16].track]);
      if (r + 8 < count) prefetch_values(tracks[runs[r + 8].track], runs[r + 8]);
      const Track& track = tracks[runs[r].track];
      for (int k = runs[r].first, stop = k + runs[r].count; k < stop; ++k) {
        for (int axis = 0; axis < 3; ++axis) at[axis][size] = track.rate[axis] * track.nodes[k];
        sign[size] = track.sign;
        real_at[size] = track.values + k;
        imaginary_at[size] = track.values + track.stride + k;
        if (++size == BATCH) finish_batch();
      }
    }
    finish_batch();
    if (Grid && open) swap_lanes(here.slab - BEFORE, SUPPORT);
  }

 private:
  static void prefetch_values(const Track& track, const Run& run) {
    __builtin_prefetch(track.values + run.first);
    __builtin_prefetch(track.values + track.stride + run.first);
  }

  void finish_batch() {
    locate();
    for (int s = 0; s < size; ++s) {
      weigh(weights[s][0], at[0][s], 0);
      weigh(weights[s][1], at[1][s], 0);
      weigh(weights[s][2], at[2][s], (BEFORE - cell[2][s]) & (SUPPORT - 1));
    }
    for (int s = 0; s < size; ++s) {
      const Place place{cell[0][s] >> TILE_SHIFT, cell[1][s] >> TILE_SHIFT, cell[2][s]};
      if (!(open && place == here)) move_to(place);
      double* corner = tile[cell[1][s] & (TILE - 1)][cell[0][s] & (TILE - 1)][0];
      if constexpr (Grid) {
        const double real = *real_at[s], imaginary = *imaginary_at[s] * sign[s];
        spread(corner, weights[s], real * cosine[s] - imaginary * sine[s]);
        spread(corner + SUPPORT, weights[s], real * sine[s] + imaginary * cosine[s]);
      } else {
        const double real = gather(corner, weights[s]);
        const double imaginary = gather(corner + SUPPORT, weights[s]);
        *real_at[s] = real * cosine[s] + imaginary * sine[s];
        *imaginary_at[s] = (imaginary * cosine[s] - real * sine[s]) * sign[s];
      }
    }
    size = 0;
  }

  // Splits each position into a cell and an offset in [-1, 1], and finds the sample's phase.
  void locate() {
    for (int s = 0; s < BATCH; ++s) {
      const double u = at[0][s], v = at[1][s], w = at[2][s];
      phasor(u * kernel.turns[0] + v * kernel.turns[1] + w * kernel.turns[2], cosine[s], sine[s]);
      cell[0][s] = cell_at(u), cell[1][s] = cell_at(v), cell[2][s] = slab_at(w);
      at[0][s] = 2 * (u - cell[0][s]) - 1;
      at[1][s] = 2 * (v - cell[1][s]) - 1;
      at[2][s] = 2 * (w - cell[2][s]);
    }
  }

  void weigh(double* taps, double offset, int rotation) const {
    for (int part = 0; part < PARTS; ++part) {
      const int first = rotation + part * Width;
      Vector sum = *(const Unaligned*)&kernel.terms[0][first];
      for (int term = 1; term < TERMS; ++term)
        sum = sum * offset + *(const Unaligned*)&kernel.terms[term][first];
      ((Vector*)taps)[part] = sum;
    }
  }

  static void spread(double* corner, const double (&taps)[3][SUPPORT], double value) {
    for (int part = 0; part < PARTS; ++part) {
      const Vector along_w = ((const Vector*)taps[2])[part] * value;
      Vector along_u[SUPPORT];
      for (int u = 0; u < SUPPORT; ++u) along_u[u] = along_w * taps[0][u];
#pragma GCC unroll 8
      for (int v = 0; v < SUPPORT; ++v) {
        Vector* row = (Vector*)corner + v * SPAN * 2 * PARTS + part;
        const double weight = taps[1][v];
        for (int u = 0; u < SUPPORT; ++u) row[u * 2 * PARTS] += along_u[u] * weight;
      }
    }
  }

  static double gather(const double* corner, const double (&taps)[3][SUPPORT]) {
    Vector total = {};
    for (int part = 0; part < PARTS; ++part) {
      Vector along_u[SUPPORT] = {};
#pragma GCC unroll 8
      for (int v = 0; v < SUPPORT; ++v) {
        const Vector* row = (const Vector*)corner + v * SPAN * 2 * PARTS + part;
        for (int u = 0; u < SUPPORT; ++u) along_u[u] += row[u * 2 * PARTS] * taps[1][v];
      }
      Vector even = {}, odd = {};
      for (int u = 0; u < SUPPORT; u += 2)
        even += along_u[u] * taps[0][u], odd += along_u[u + 1] * taps[0][u + 1];
      total += (even + odd) * ((const Vector*)taps[2])[part];
    }
    double lanes[Width];
    std::memcpy(lanes, &total, sizeof total);
    for (int half = Width / 2; half > 0; half /= 2)
      for (int lane = 0; lane < half; ++lane) lanes[lane] += lanes[lane + half];
    return lanes[0];
  }

  void move_to(const Place& place) {
    const int64_t column = int64_t(place.tile_u - layers.tile_u) * TILE;
    const int64_t row = int64_t(place.tile_v - layers.tile_v) * TILE;
    if (column < 0 || row < 0 || column + SPAN > layers.columns || row + SPAN > layers.rows)
      throw std::out_of_range("a sample lies outside its subgrid");
    const bool above = open && place.tile_u == here.tile_u && place.tile_v == here.tile_v &&
                       place.slab > here.slab;
    const int changed = above ? std::min(place.slab - here.slab, SUPPORT) : SUPPORT;
    if (Grid && open) swap_lanes(here.slab - BEFORE, changed);
    here = place, open = true, origin = layers.cells + row * layers.columns + column;
    if (!Grid) swap_lanes(here.slab - BEFORE + SUPPORT - changed, changed);
  }

  // Gridding empties lanes into their layers; degridding fills them from there.
  void swap_lanes(int first_layer, int count) {
    for (int layer = first_layer; layer < first_layer + count; ++layer) {
      const int lane = layer & (SUPPORT - 1);
      const int64_t slot = (layer % layers.depth + layers.depth) % layers.depth;
      Complex* row = origin + slot * layers.rows * layers.columns;
      for (int v = 0; v < SPAN; ++v, row += layers.columns) {
        // The next tile along u usually comes next.
        for (int u = SPAN + 1; u < SPAN + TILE; u += 4) __builtin_prefetch(row + u, 0, 2);
        for (int u = 0; u < SPAN; ++u) {
          double &real = tile[v][u][0][lane], &imaginary = tile[v][u][1][lane];
          if constexpr (Grid) {
            row[u] += Complex(real, imaginary);
            real = imaginary = 0;
          } else {
            real = row[u].real(), imaginary = row[u].imag();
          }
        }
      }
    }
  }

  const Kernel kernel;
  const Layers layers;

  alignas(64) double tile[SPAN][SPAN][2][SUPPORT] = {};
  Place here{};
  bool open = false;
  Complex* origin = nullptr;

  int size = 0;
  alignas(64) double at[3][BATCH] = {};
  alignas(64) double weights[BATCH][3][SUPPORT];
  alignas(64) double cosine[BATCH], sine[BATCH], sign[BATCH];
  alignas(64) int cell[3][BATCH];
  double *real_at[BATCH], *imaginary_at[BATCH];
};

// Calls visit(run, place) for every run of every track.
template <typename Visit>
void for_each_run(const Track* tracks, size_t count, Visit visit) {
  for (uint32_t t = 0; t < count; ++t) {
    const Track& track = tracks[t];
    Place place = place_of(track, 0);
    uint16_t first = 0;
    for (uint16_t k = 1; k < track.count; ++k) {
      const Place next = place_of(track, k);
      if (next == place) continue;
      visit(Run{t, first, uint16_t(k - first)}, place);
      first = k, place = next;
    }
    visit(Run{t, first, uint16_t(track.count - first)}, place);
  }
}

// One row of weighted visibilities in double precision, real parts first. A sample without
// weight becomes 0 whatever it held, since flagged samples need not be finite.
template <bool OneWeight>
void widen_row(const float* __restrict samples, const float* __restrict weights, int channels,
               double* __restrict out) {
  for (int c = 0; c < channels; ++c) {
    const double weight = weights[OneWeight ? 0 : c];
    const double real = samples[2 * c] * weight, imaginary = samples[2 * c + 1] * weight;
    out[c] = weight > 0 ? real : 0;
    out[channels + c] = weight > 0 ? imaginary : 0;
  }
}

inline void narrow_row(const double* __restrict values, int channels, float* __restrict out) {
  for (int c = 0; c < channels; ++c)
    out[2 * c] = float(values[c]), out[2 * c + 1] = float(values[channels + c]);
}

}  // namespace skyfacet
