// Gridding and degridding of the samples in one strip of a subgrid and one group of slabs.

// A column of tiles, as [cells of u][`length` cells of v], in two groups of eight layers.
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
  static constexpr int BATCH = 64, DENSE = 16;

 public:
  Spreader(const Kernel& kernel, const Track* tracks, const Storey& storey)
      : kernel(kernel), tracks(tracks), storey(storey), span(kernel.span()) {
    for (int slab = 0; slab < LANES; ++slab)
      for (int lane = 0; lane < LANES; ++lane)
        in_lower[slab][lane] = lane >= slab, in_upper[slab][lane] = lane < slab;
  }

  // Slab s has the runs from edges[s] to edges[s + 1]. All slabs advance together, tile by tile.
  void over(const Strip& where, const int64_t (&edges)[LANES + 1]) {
    strip = where;
    int64_t next[LANES];
    std::copy(edges, edges + LANES, next);
    const auto tile_of = [&](int slab) {
      if (next[slab] == edges[slab + 1]) return UINT64_MAX;
      return storey.runs[next[slab]].key(storey.key_shift) - slab * storey.keys_per_slab;
    };
    while (true) {
      uint64_t first = UINT64_MAX;
      for (int slab = 0; slab < LANES; ++slab) first = std::min(first, tile_of(slab));
      if (first == UINT64_MAX) break;
      for (int slab = 0; slab < LANES; ++slab) {
        const int64_t start = next[slab];
        int64_t samples = 0;
        while (tile_of(slab) == first) samples += storey.runs[next[slab]++].count();
        take(start, next[slab], slab, slab > 0 && samples >= DENSE);
      }
    }
    finish_batch();
    open(0, -1);
  }

 private:
  void take(int64_t first, int64_t stop, int slab, bool is_dense) {
    const Run* const runs = storey.runs;
    const int shift = storey.key_shift;
    for (int64_t r = first; r < stop; ++r) {
      if (r + 16 < storey.run_count) {
        const Track *distant = &tracks[runs[r + 16].track(shift)], &near = tracks[runs[r + 8].track(shift)];
        __builtin_prefetch(distant), __builtin_prefetch(&distant->sign);
        __builtin_prefetch(near.values + runs[r + 8].first());
        __builtin_prefetch(near.values + near.stride + runs[r + 8].first());
      }
      const Track track = tracks[runs[r].track(shift)];
      for (int k = runs[r].first(), end = k + runs[r].count(); k < end; ++k) {
        const double node = track.nodes[k];
        for (int axis = 0; axis < 3; ++axis) at[axis][size] = track.rate[axis] * node;
        samples[size] = {track.values + k, track.sign, track.stride, uint8_t(slab), is_dense};
        if (++size == BATCH) finish_batch();
      }
    }
  }

  void finish_batch() {
    locate();
    kernel.support == WIDEST ? visit_batch<WIDEST>() : visit_batch<LANES>();
    size = 0;
  }

  // Splits each position into a cell and an offset in [-1, 1], and finds the sample's phase.
  void locate() {
    const double* const turns = kernel.turns;
    for (int s = 0; s < size; s += WIDTH) {
      Vector &u = *(Vector*)&at[0][s], &v = *(Vector*)&at[1][s], &w = *(Vector*)&at[2][s];
      const Part phase = phasor(u * turns[0] + v * turns[1] + w * turns[2]);
      *(Vector*)&cosine[s] = phase.real, *(Vector*)&sine[s] = phase.imaginary;
      for (int axis = 0; axis < 2; ++axis) {
        Vector& position = axis ? v : u;
        const Vector near = nearest(position), below = near > position ? near - 1 : near;
        *(Vector*)&cell[axis][s] = below, position = 2 * (position - below) - 1;
      }
      w = 2 * (w - nearest(w));
    }
  }

  template <int Support>
  void visit_batch() {
    for (int s = 0; s < size; ++s) {
      weigh<Support>(taps[s].u, kernel.across, 0, at[0][s]);
      weigh<Support>(taps[s].v, kernel.across, 0, at[1][s]);
      weigh<LANES>(taps[s].w, kernel.up, LANES - samples[s].slab, at[2][s]);
    }
    for (int s = 0; s < size; ++s) {
      const Sample sample = samples[s];
      const int64_t u = int64_t(cell[0][s]) & (TILE - 1);
      const int64_t v = int64_t(cell[1][s]) - strip.tile_v * TILE;
      if (v < 0 || (v & -TILE) + span > strip.length)
        throw std::out_of_range("a sample lies outside its subgrid");
      double real = 0, imaginary = 0;
      if (Grid) {
        real = sample.value[0], imaginary = sample.value[sample.stride] * sample.sign;
        turn(s, real, imaginary);
      }
      Cell* corner = strip.lower + u * strip.length + v;
      const double* mask = in_lower[sample.slab];
      int stride = strip.length, visits = sample.slab ? 2 : 1;
      if (sample.dense) {
        open(sample.slab, v & -TILE);
        corner = tile + u * span + (v & (TILE - 1)), mask = in_lower[0], stride = span, visits = 1;
      }
      for (; visits--; corner = strip.upper + u * stride + v, mask = in_upper[sample.slab])
        visit<Support>(corner, stride, taps[s], mask, real, imaginary);
      if (!Grid) {
        turn(s, real, imaginary);
        sample.value[0] = real, sample.value[sample.stride] = -imaginary * sample.sign;
      }
    }
  }

  void turn(int s, double& real, double& imaginary) const {
    const double turned = real * cosine[s] - imaginary * sine[s];
    imaginary = real * sine[s] + imaginary * cosine[s], real = turned;
  }

  template <int Count>
  static void weigh(double* out, const Polynomials& terms, int first_tap, double offset) {
    for (int tap = 0; tap < Count; tap += WIDTH) {
      Vector sum = *(const Unaligned*)&terms[0][first_tap + tap];
      for (int term = 1; term < TERMS; ++term)
        sum = sum * offset + *(const Unaligned*)&terms[term][first_tap + tap];
      *(Vector*)(out + tap) = sum;
    }
  }

  struct alignas(64) Taps {
    double u[2 * LANES], v[2 * LANES], w[LANES];
  };

  // Adds a value to a square of cells, or adds those cells to the value.
  template <int Support>
  static void visit(Cell* corner, size_t stride, const Taps& taps, const double* mask, double& real,
                    double& imaginary) {
    Part total{};
#pragma GCC unroll 1
    for (int lane = 0; lane < LANES; lane += WIDTH) {
      const Vector along_w = *(const Vector*)(taps.w + lane) * *(const Vector*)(mask + lane);
      if constexpr (Grid) {
        spread<Support>(corner->real + lane, stride, taps, along_w * real);
        spread<Support>(corner->imaginary + lane, stride, taps, along_w * imaginary);
      } else {
        total.real += gather<Support>(corner->real + lane, stride, taps) * along_w;
        total.imaginary += gather<Support>(corner->imaginary + lane, stride, taps) * along_w;
      }
    }
    if (!Grid) real += sum_lanes(total.real), imaginary += sum_lanes(total.imaginary);
  }

  template <int Support>
  static void spread(double* row, size_t stride, const Taps& taps, const Vector& along_w) {
    Vector along_v[Support];
    for (int v = 0; v < Support; ++v) along_v[v] = along_w * taps.v[v];
#pragma GCC unroll 2
    for (int u = 0; u < Support; ++u, row += stride * 2 * LANES) {
      const double weight = taps.u[u];
      for (int v = 0; v < Support; ++v) *(Vector*)(row + v * 2 * LANES) += along_v[v] * weight;
    }
  }

  template <int Support>
  static Vector gather(const double* row, size_t stride, const Taps& taps) {
    Vector along_v[Support] = {}, even = {}, odd = {};
#pragma GCC unroll 2
    for (int u = 0; u < Support; ++u, row += stride * 2 * LANES)
      for (int v = 0; v < Support; ++v)
        along_v[v] += *(const Vector*)(row + v * 2 * LANES) * taps.u[u];
    for (int v = 0; v < Support; v += 2)
      even += along_v[v] * taps.v[v], odd += along_v[v + 1] * taps.v[v + 1];
    return even + odd;
  }

  // Makes the dense buffer stand for one slab of the tile at this row; -1 is no tile.
  void open(int slab, int row) {
    if (slab == open_slab && row == open_row) return;
    if (Grid && open_row >= 0) trade_tile();
    open_slab = slab, open_row = row;
    if (!Grid && open_row >= 0) trade_tile();
  }

  // Gridding empties the dense buffer into the strip; degridding fills it from there.
  __attribute__((noinline)) void trade_tile() {
    const int cells = span;
    for (int u = 0; u < cells; ++u) {
      const size_t corner = size_t(u) * strip.length + open_row;
      Cell *lower = strip.lower + corner, *upper = strip.upper + corner, *both = tile + u * cells;
      for (int lane = 0; lane < LANES; lane += WIDTH) {
        const Vector below = *(Vector*)(in_lower[open_slab] + lane), above = 1 - below;
        for (int v = 0; v < cells; ++v) {
          const Part low = Part::load(lower[v], lane), high = Part::load(upper[v], lane);
          if constexpr (Grid) {
            const Part part = Part::load(both[v], lane);
            (low + part.times(below)).store(lower[v], lane);
            (high + part.times(above)).store(upper[v], lane);
            Part{}.store(both[v], lane);
          } else {
            (low.times(below) + high.times(above)).store(both[v], lane);
          }
        }
      }
    }
  }

  const Kernel kernel;
  const Track* const tracks;
  const Storey storey;
  const int span;
  Strip strip{};
  alignas(64) double in_lower[LANES][LANES], in_upper[LANES][LANES];  // [slab][lane]: 1 or 0

  Cell tile[(TILE + WIDEST - 1) * (TILE + WIDEST - 1)] = {};
  int open_slab = 0, open_row = -1;

  struct Sample {
    double* value;
    float sign;
    uint16_t stride;
    uint8_t slab;
    bool dense;
  } samples[BATCH];
  int size = 0;
  alignas(64) double at[3][BATCH] = {}, cell[2][BATCH], cosine[BATCH], sine[BATCH];
  Taps taps[BATCH];
};
