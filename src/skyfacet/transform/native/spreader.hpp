// Gridding and degridding of the samples in one strip of a subgrid and one group of slabs.

// A sheet is a grid of vectors, [u][v], each holding (real, imaginary) of WIDTH / 2 layers. A slab's
// layers lie in a few neighbouring sheets, and the lanes that are left over get no weight.
constexpr int SHEET_LAYERS = WIDTH / 2, GROUP_SHEETS = GROUP / SHEET_LAYERS;

inline int first_sheet(unsigned slab) { return slab / SHEET_LAYERS; }
inline int last_sheet(unsigned slab, const Tower& tower) { return (slab + tower.above) / SHEET_LAYERS; }

// The sheets of the two groups of layers that one group of slabs reaches, from one strip's start.
struct Strip {
  Vector* sheets[2 * GROUP_SHEETS];
  int length, first_cell, cells;  // along v: of a column, and those that samples may start at
};

// Degridding works on complex conjugates throughout, so that it needs only the same FFT.
template <bool Grid, int Support>
class Spreader {
  static constexpr int MOST_WAITING = 1024, FEWEST_TO_SORT = 32, BATCH = 32, LEAD = 96;
  static constexpr int CROWD = 32;  // runs in one tile and slab that are worth a crowd's sheets
  static constexpr int APART = 2;  // the most cells between two samples that are gridded together

 public:
  Spreader(const Kernel& kernel, const Track* tracks, const Tower& tower)
      : kernel(kernel), tracks(tracks), tower(tower) {}

  // All the group's slabs advance together, tile by tile, while the tile's cells are in cache.
  void over(const Strip& where, int strip_index, int group) {
    strip = where;
    int64_t next[GROUP], stops[GROUP];
    for (int slab = 0; slab < GROUP; ++slab) {
      next[slab] = tower.edge(strip_index, group * GROUP + slab);
      stops[slab] = tower.edge(strip_index, group * GROUP + slab + 1);
    }
    const auto tile_at = [&](int64_t run, int slab) { return key_of(run) + (GROUP - slab) * tower.keys_per_slab; };
    const auto tile_of = [&](int slab) { return next[slab] < stops[slab] ? tile_at(next[slab], slab) : UINT64_MAX; };
    while (true) {
      uint64_t tile = UINT64_MAX;
      for (int slab = 0; slab < GROUP; ++slab) tile = std::min(tile, tile_of(slab));
      if (tile == UINT64_MAX) break;
      for (int slab = 0; slab < GROUP; ++slab) {
        const int64_t far = next[slab] + CROWD;
        if (tower.above < GROUP && slab % SHEET_LAYERS && far < stops[slab] && tile_at(far, slab) == tile)
          next[slab] = visit_crowd(next[slab], stops[slab], slab);
        while (tile_of(slab) == tile) take(next[slab]++, slab);
        if (slab % SHEET_LAYERS == 0 || (slab + 1) % SHEET_LAYERS == 0) flush();  // other sheets
      }
    }
  }

 private:
  struct Sample {
    uint32_t track;
    uint8_t node, slab;
  };

  uint64_t key_of(int64_t run) const { return tower.runs[run].key(tower.key_shift); }

  // Many samples in one tile and slab get sheets of their own, which eight layers fill exactly.
  // Returns the first run of another tile.
  __attribute__((noinline)) int64_t visit_crowd(int64_t first, int64_t stop, int slab) {
    flush();
    const Strip whole = strip;
    const Run run = tower.runs[first];
    strip = {{}, CROWD_LENGTH, place_of(tracks[run.track(tower.key_shift)], run.first()).tile_v * TILE, TILE};
    for (int sheet = 0; sheet < GROUP_SHEETS; ++sheet) strip.sheets[sheet] = crowd[0][sheet];
    if (!Grid) trade_crowd(whole, slab);
    for (const uint64_t key = key_of(first); first < stop && key_of(first) == key;) take(first++, 0);
    flush();
    if (Grid) trade_crowd(whole, slab);
    strip = whole;
    return first;
  }

  // Gridding empties the crowd's sheets into the strip's; degridding fills them from there.
  void trade_crowd(const Strip& whole, int slab) {
    const int offset = strip.first_cell - whole.first_cell, shift = 2 * (slab % SHEET_LAYERS);
    if (offset < 0 || offset >= whole.cells) throw std::out_of_range(OUTSIDE);
    Lanes sources;
    for (int lane = 0; lane < WIDTH; ++lane) sources[lane] = lane + (Grid ? WIDTH - shift : shift);
    for (int u = 0; u < TILE + Support - 1; ++u) {
      Vector* theirs[GROUP_SHEETS + 1];
      for (int k = 0; k <= GROUP_SHEETS; ++k)
        theirs[k] = whole.sheets[first_sheet(slab) + k] + size_t(u) * whole.length + offset;
      for (int v = 0; v < TILE + Support - 1; ++v) {
        Vector below = Grid ? Vector{} : theirs[0][v];
#pragma GCC unroll 8
        for (int k = 0; k < GROUP_SHEETS; ++k) {
          Vector& ours = crowd[u][k][v];
          const Vector above = Grid ? std::exchange(ours, Vector{}) : theirs[k + 1][v];
          if (Grid) theirs[k][v] += __builtin_shuffle(below, above, sources);
          else ours = __builtin_shuffle(below, above, sources);
          below = above;
        }
        if (Grid) theirs[GROUP_SHEETS][v] += __builtin_shuffle(below, Vector{}, sources);
      }
    }
  }

  void take(int64_t r, uint8_t slab) {
    if (waiting + Run::LONGEST > MOST_WAITING) flush();
    const Run run = tower.runs[r];
    const uint32_t track = run.track(tower.key_shift);
    for (int k = 0; k < Run::LONGEST; ++k) taken[waiting + k] = {track, uint8_t(run.first() + k), slab};
    waiting += run.count();
    fetch_ahead(r);
  }

  // Runs lie anywhere in memory, so their tracks are fetched long before their turn, and then their values.
  // Unless it is inlined, the compiler drops a call that does nothing but fetch.
  __attribute__((always_inline)) void fetch_ahead(int64_t r) const {
    if (r + 2 * LEAD >= tower.run_count) return;
    const Run run = tower.runs[r + LEAD];
    const Track &track = tracks[run.track(tower.key_shift)], &later = tracks[tower.runs[r + 2 * LEAD].track(tower.key_shift)];
    __builtin_prefetch(&later, 0, 2), __builtin_prefetch(&later.sign, 0, 2);
    for (const double* values : {track.values, track.values + track.stride})
      __builtin_prefetch(values + run.first(), 0, 2), __builtin_prefetch(values + run.first() + run.count() - 1, 0, 2);
  }

  // The waiting samples share a tile and their sheets.
  void flush() {
    if (!waiting) return;
    const Sample* samples = waiting < FEWEST_TO_SORT ? taken : sort();
    for (int first = 0; first < waiting; first += BATCH) {
      const int count = std::min(BATCH, waiting - first);
      load(samples + first, count);
      Grid ? grid(samples + first, count) : degrid(samples + first, count);
    }
    waiting = 0;
  }

  // Along a snake four cells wide, so that neighbours overlap and stay in the first-level cache.
  const Sample* sort() {
    uint8_t places[MOST_WAITING];
    uint16_t starts[TILE * TILE] = {}, total = 0;
    for (int s = 0; s < waiting; ++s) {
      const Track& track = tracks[taken[s].track];
      const double node = track.nodes[taken[s].node];
      const int u = cell_at(track.rate[0] * node) & (TILE - 1);
      const int v = cell_at(track.rate[1] * node) & (TILE - 1);
      const int along = v & 4 ? TILE - 1 - u : u, across = (u & 1 ? ~v : v) & 3;
      ++starts[places[s] = (v / 4 * TILE + along) * 4 + across];
    }
    for (uint16_t& start : starts) total += std::exchange(start, total);
    for (int s = 0; s < waiting; ++s) sorted[starts[places[s]]++] = taken[s];
    return sorted;
  }

  // Finds each sample's cells, taps and phase, WIDTH samples at a time.
  __attribute__((noinline)) void load(const Sample* samples, int count) {
    for (int s = 0; s < count; ++s) {
      const Track& track = tracks[samples[s].track];
      const int k = samples[s].node;
      for (int axis = 0; axis < 3; ++axis) at[axis][s] = track.rate[axis] * track.nodes[k];
      if (Grid) real[s] = track.values[k], imaginary[s] = track.values[track.stride + k] * track.sign;
    }
    const double* const turns = kernel.turns;
    for (int s = 0; s < count; s += WIDTH) {
      const Vector u = lanes(at[0], s), v = lanes(at[1], s), w = lanes(at[2], s);
      Part phase = phasor(u * turns[0] + v * turns[1] + w * turns[2]);
      if (Grid) phase = phase.times(lanes(real, s), lanes(imaginary, s));
      lanes(real, s) = phase.real, lanes(imaginary, s) = phase.imaginary;
      weigh(u, s, cell[0], taps[0]), weigh(v, s, cell[1], taps[1]);
      taps_up(kernel, w - nearest(w), taps_w[s] + WIDTH, std::size(taps_w[0]));
    }
    for (int s = 0; s < count; ++s) {
      cell[0][s] &= TILE - 1, cell[1][s] -= strip.first_cell;
      if (unsigned(cell[1][s]) >= unsigned(strip.cells)) throw std::out_of_range(OUTSIDE);
    }
  }

  using Taps = double[APART + Support + APART][BATCH];  // [tap][sample], between rows of zeros

  void weigh(const Vector& position, int s, int* cells, Taps& out) const {
    const Vector whole = below(position);
    *(Integers*)(cells + s) = __builtin_convertvector(whole, Integers);
    taps_across<Support>(kernel, 2 * (position - whole) - 1, &out[APART][s], BATCH);
  }

  // A sample's weights for one sheet's layers, each twice.
  Vector along_w(int s, int slab, int sheet) const {
    return each_twice(&taps_w[s][WIDTH + sheet * SHEET_LAYERS - slab]);
  }

  // Stores are what limits gridding, so two samples that nearly coincide share them.
  __attribute__((noinline)) void grid(const Sample* samples, int count) {
    const int *const u = cell[0], *const v = cell[1];
    for (int s = 0; s < count; ++s) {
      const int apart = s + 1 < count && std::abs(u[s + 1] - u[s]) <= APART ? std::abs(v[s + 1] - v[s]) : -1;
      if (apart == 0) grid_together<2, Support>(samples, s++);
      else if (apart == 1) grid_together<2, Support + 1>(samples, s++);
      else if (apart == APART) grid_together<2, Support + APART>(samples, s++);
      else grid_together<1, Support>(samples, s);
    }
  }

  template <int Count>
  struct Stencil {
    const double *u[Count], *v[Count];  // each sample's taps, from the common corner on
    Vector w[Count];
    int rows;
  };

  template <int Count, int Columns>
  void grid_together(const Sample* samples, int first) {
    const int *const u = cell[0] + first, *const v = cell[1] + first;
    const int left = std::min(u[0], u[Count - 1]), bottom = std::min(v[0], v[Count - 1]);
    Stencil<Count> stencil;
    Vector values[Count];
    stencil.rows = Support + std::abs(u[0] - u[Count - 1]);
    for (int i = 0; i < Count; ++i) {
      stencil.u[i] = &taps[0][APART + left - u[i]][first + i];
      stencil.v[i] = &taps[1][APART + bottom - v[i]][first + i];
      values[i] = alternating(real[first + i], imaginary[first + i]);
    }
    const int slab = samples[first].slab;
    for (int sheet = first_sheet(slab); sheet <= last_sheet(slab, tower); ++sheet) {
      for (int i = 0; i < Count; ++i)
        stencil.w[i] = along_w(first + i, samples[first + i].slab, sheet) * values[i];
      spread<Count, 0, Columns>(strip.sheets[sheet] + size_t(left) * strip.length + bottom, stencil);
    }
  }

  // As many columns at a time as there are registers for.
  template <int Count, int First, int Columns>
  __attribute__((always_inline)) void spread(Vector* row, const Stencil<Count>& stencil) const {
    if constexpr (Count * Columns > REGISTERS - 4) {
      spread<Count, First, Columns / 2>(row, stencil);
      spread<Count, First + Columns / 2, Columns - Columns / 2>(row, stencil);
    } else {
      const size_t length = strip.length;
      Vector along_v[Count][Columns];
      for (int i = 0; i < Count; ++i)
        for (int v = 0; v < Columns; ++v) along_v[i][v] = stencil.w[i] * stencil.v[i][(First + v) * BATCH];
#pragma GCC unroll 1
      for (int u = 0; u < stencil.rows * BATCH; u += BATCH, row += length) {
        const double one = stencil.u[0][u], other = stencil.u[Count - 1][u];
#pragma GCC unroll 14
        for (int v = 0; v < Columns; ++v) {
          const Vector sum = row[First + v] + along_v[0][v] * one;
          row[First + v] = Count == 1 ? sum : sum + along_v[Count - 1][v] * other;
        }
      }
    }
  }

  __attribute__((noinline)) void degrid(const Sample* samples, int count) {
    const size_t length = strip.length;
    for (int s = 0; s < count; ++s) {
      const Sample sample = samples[s];
      Vector total = {};
      for (int sheet = first_sheet(sample.slab); sheet <= last_sheet(sample.slab, tower); ++sheet)
        total += gather(strip.sheets[sheet] + cell[0][s] * length + cell[1][s], length, s) *
                 along_w(s, sample.slab, sheet);
      const Pair sum = sum_pairs(total);
      const Track& track = tracks[sample.track];
      track.values[sample.node] = sum[0] * real[s] - sum[1] * imaginary[s];
      track.values[track.stride + sample.node] = -(sum[0] * imaginary[s] + sum[1] * real[s]) * track.sign;
    }
  }

  __attribute__((always_inline)) Vector gather(const Vector* row, size_t length, int s) const {
    Vector along_v[Support];
    for (int v = 0; v < Support; ++v) along_v[v] = row[v] * taps[0][APART][s];
#pragma GCC unroll 11
    for (int u = 1; u < Support; ++u) {
      row += length;
      for (int v = 0; v < Support; ++v) along_v[v] += row[v] * taps[0][APART + u][s];
    }
    Vector even = along_v[0] * taps[1][APART][s], odd = along_v[1] * taps[1][APART + 1][s];
    for (int v = 2; v < Support; v += 2)
      even += along_v[v] * taps[1][APART + v][s], odd += along_v[v + 1] * taps[1][APART + v + 1][s];
    return even + odd;
  }

  const Kernel kernel;
  const Track* const tracks;
  const Tower tower;
  Strip strip{};

  Sample taken[MOST_WAITING], sorted[MOST_WAITING];
  int waiting = 0;

  static constexpr int CROWD_LENGTH = GROUP_SHEETS * (SPAN + 1);
  Vector crowd[SPAN][GROUP_SHEETS][SPAN + 1] = {};

  // Of one batch. `real` and `imaginary` are the phases, in gridding times the values.
  alignas(64) double at[3][BATCH] = {}, real[BATCH] = {}, imaginary[BATCH] = {};
  alignas(64) int cell[2][BATCH];
  alignas(64) Taps taps[2] = {};
  alignas(64) double taps_w[BATCH][WIDTH + GROUP + WIDTH] = {};  // between zeros
};
