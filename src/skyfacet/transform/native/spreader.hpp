// Gridding and degridding of one slab's samples in one strip of a subgrid.

// A column of tiles, as [SPAN cells of u][`length` cells of v], in two groups of eight layers.
struct Strip {
  Cell *lower, *upper;
  int length, tile_v;
};

// A slab's eight layers are the top lanes of the lower group and the bottom lanes of the upper.
// A sparse tile's samples visit both. A dense tile's visit one small buffer, in which the two
// parts lie side by side, and which is split or joined once.
//
// Degridding works on complex conjugates throughout, so that it needs only the same FFT.
template <bool Grid>
class Spreader {
  static constexpr int BATCH = 64, DENSE = 20;

 public:
  Spreader(const Kernel& kernel, const Track* tracks) : kernel(kernel), tracks(tracks) {}

  // Runs with equal keys share a tile. The slab's first layer is in lane `first_lane`.
  void over(const Strip& where, int first_lane, const Run* runs, const uint64_t* keys,
            size_t count) {
    strip = where, rotation = first_lane;
    for (int lane = 0; lane < LANES; ++lane)
      in_lower[lane] = lane >= first_lane, in_upper[lane] = lane < first_lane;
    for (size_t first = 0, stop = 0; first < count; first = stop) {
      size_t samples = 0;
      for (; stop < count && keys[stop] == keys[first]; ++stop) samples += runs[stop].count;
      if (samples < DENSE || first_lane == 0) {
        take<false>(runs, first, stop, count);
        continue;
      }
      finish_batch<false>();
      const int row = (place_of(tracks[runs[first].track], runs[first].first).tile_v -
                       strip.tile_v) * TILE;
      check(row >= 0 && row + SPAN <= strip.length);
      if (!Grid) trade_tile(row);
      take<true>(runs, first, stop, count);
      finish_batch<true>();
      if (Grid) trade_tile(row);
    }
    finish_batch<false>();
  }

 private:
  static void check(bool inside) {
    if (!inside) throw std::out_of_range("a sample lies outside its subgrid");
  }

  template <bool Dense>
  void take(const Run* runs, size_t first, size_t stop, size_t count) {
    for (size_t r = first; r < stop; ++r) {
      if (r + 16 < count) __builtin_prefetch(&tracks[runs[r + 16].track]);
      if (r + 8 < count) {
        const Track& later = tracks[runs[r + 8].track];
        __builtin_prefetch(later.values + runs[r + 8].first);
        __builtin_prefetch(later.values + later.stride + runs[r + 8].first);
      }
      const Track& track = tracks[runs[r].track];
      for (int k = runs[r].first, end = k + runs[r].count; k < end; ++k) {
        for (int axis = 0; axis < 3; ++axis) at[axis][size] = track.rate[axis] * track.nodes[k];
        sign[size] = track.sign;
        real_at[size] = track.values + k;
        imaginary_at[size] = track.values + track.stride + k;
        if (++size == BATCH) finish_batch<Dense>();
      }
    }
  }

  template <bool Dense>
  void finish_batch() {
    locate();
    for (int s = 0; s < size; ++s)
      for (int axis = 0; axis < 3; ++axis)
        weigh(taps[s][axis], at[axis][s], axis == 2 ? LANES - rotation : 0);
    for (int s = 0; s < size; ++s) {
      double real = 0, imaginary = 0;
      if constexpr (Grid) {
        real = *real_at[s], imaginary = *imaginary_at[s] * sign[s];
        turn(s, real, imaginary);
      }
      const int u = cell[0][s] & (TILE - 1), v = cell[1][s] - strip.tile_v * TILE;
      if constexpr (Dense) {
        visit(&tile[u][v & (TILE - 1)], SPAN, taps[s], nullptr, real, imaginary);
      } else {
        check(v >= 0 && v + SUPPORT <= strip.length);
        const int corner = u * strip.length + v;
        visit(strip.lower + corner, strip.length, taps[s], in_lower, real, imaginary);
        if (rotation) visit(strip.upper + corner, strip.length, taps[s], in_upper, real, imaginary);
      }
      if constexpr (!Grid) {
        turn(s, real, imaginary);
        *real_at[s] = real, *imaginary_at[s] = -imaginary * sign[s];
      }
    }
    size = 0;
  }

  void turn(int s, double& real, double& imaginary) const {
    const double turned = real * cosine[s] - imaginary * sine[s];
    imaginary = real * sine[s] + imaginary * cosine[s], real = turned;
  }

  // Splits each position into a cell and an offset in [-1, 1], and finds the sample's phase.
  void locate() {
    for (int first = 0; first < size; first += LANES)
#pragma omp simd
      for (int s = first; s < first + LANES; ++s) {
        const double u = at[0][s], v = at[1][s], w = at[2][s];
        phasor(u * kernel.turns[0] + v * kernel.turns[1] + w * kernel.turns[2], cosine[s], sine[s]);
        cell[0][s] = cell_at(u), cell[1][s] = cell_at(v);
        at[0][s] = 2 * (u - cell[0][s]) - 1;
        at[1][s] = 2 * (v - cell[1][s]) - 1;
        at[2][s] = 2 * (w - slab_at(w));
      }
  }

  void weigh(double* out, double offset, int first_tap) const {
    for (int lane = 0; lane < LANES; lane += WIDTH) {
      Vector sum = *(const Unaligned*)&kernel.terms[0][first_tap + lane];
      for (int term = 1; term < TERMS; ++term)
        sum = sum * offset + *(const Unaligned*)&kernel.terms[term][first_tap + lane];
      *(Vector*)(out + lane) = sum;
    }
  }

  // Adds a value to 8 x 8 cells, or adds those cells to the value.
  static void visit(Cell* corner, size_t stride, const double (&taps)[3][SUPPORT],
                    const double* mask, double& real, double& imaginary) {
    Part total{};
    for (int lane = 0; lane < LANES; lane += WIDTH) {
      Vector along_w = *(const Vector*)(taps[2] + lane);
      if (mask) along_w *= *(const Vector*)(mask + lane);
      if constexpr (Grid) {
        spread(corner->real + lane, stride, taps, along_w * real);
        spread(corner->imaginary + lane, stride, taps, along_w * imaginary);
      } else {
        total.real += gather(corner->real + lane, stride, taps) * along_w;
        total.imaginary += gather(corner->imaginary + lane, stride, taps) * along_w;
      }
    }
    if (!Grid) real += sum_lanes(total.real), imaginary += sum_lanes(total.imaginary);
  }

  static void spread(double* row, size_t stride, const double (&taps)[3][SUPPORT],
                     const Vector& along_w) {
    Vector along_v[SUPPORT];
    for (int v = 0; v < SUPPORT; ++v) along_v[v] = along_w * taps[1][v];
    for (int u = 0; u < SUPPORT; ++u, row += stride * 2 * LANES) {
      const double weight = taps[0][u];
      for (int v = 0; v < SUPPORT; ++v) *(Vector*)(row + v * 2 * LANES) += along_v[v] * weight;
    }
  }

  static Vector gather(const double* row, size_t stride, const double (&taps)[3][SUPPORT]) {
    Vector along_v[SUPPORT] = {}, even = {}, odd = {};
    for (int u = 0; u < SUPPORT; ++u, row += stride * 2 * LANES)
      for (int v = 0; v < SUPPORT; ++v)
        along_v[v] += *(const Vector*)(row + v * 2 * LANES) * taps[0][u];
    for (int v = 0; v < SUPPORT; v += 2)
      even += along_v[v] * taps[1][v], odd += along_v[v + 1] * taps[1][v + 1];
    return even + odd;
  }

  // Gridding empties the dense tile into the strip; degridding fills it from there.
  void trade_tile(int row) {
    const size_t length = strip.length;
    for (int u = 0; u < SPAN; ++u) {
      Cell *lower = strip.lower + u * length + row, *upper = strip.upper + u * length + row;
      for (int lane = 0; lane < LANES; lane += WIDTH) {
        const Vector below = *(Vector*)(in_lower + lane), above = *(Vector*)(in_upper + lane);
        for (int v = 0; v < SPAN; ++v) {
          const Part low = Part::load(lower[v], lane), high = Part::load(upper[v], lane);
          if constexpr (Grid) {
            const Part both = Part::load(tile[u][v], lane);
            (low + both.times(below)).store(lower[v], lane);
            (high + both.times(above)).store(upper[v], lane);
            Part{}.store(tile[u][v], lane);
          } else {
            (low.times(below) + high.times(above)).store(tile[u][v], lane);
          }
        }
      }
    }
  }

  const Kernel kernel;
  const Track* const tracks;
  Strip strip{};
  int rotation = 0;
  alignas(64) double in_lower[LANES], in_upper[LANES];
  Cell tile[SPAN][SPAN] = {};

  int size = 0;
  alignas(64) double at[3][BATCH] = {};
  alignas(64) double taps[BATCH][3][SUPPORT];
  alignas(64) double cosine[BATCH], sine[BATCH], sign[BATCH];
  alignas(64) int cell[2][BATCH];
  double *real_at[BATCH], *imaginary_at[BATCH];
};
