// Gridding and degridding of the rays' steps in one strip of a tower and one group of slabs.
//
// The same step of every ray lies in one plane of constant u. So a step is spread only along v and
// w, onto its plane, and whole planes are then spread along u, once for all the rays that met them.

// The least and greatest cell of v and slab of some steps, counted from the tower's first.
struct Reach {
  int cells[2], slabs[2];
};

// The steps of a ray that lie in one tower and one group of its slabs.
struct Segment {
  double across, up;
  double* values;  // of block 0, if it had that
  int64_t stride;
  int first, stop, density;

  // Of those of its steps that lie from `from` to `to`.
  Reach reach(const Tower& tower, int from, int to) const {
    const int ends[2] = {std::max(first, from), std::min(stop, to) - 1};
    Reach out;
    for (int i = 0; i < 2; ++i) {
      out.cells[i] = cell_at(ends[i ^ (across < 0)] * across) - tower.v.first_tile * TILE;
      out.slabs[i] = slab_at(ends[i ^ (up < 0)] * up) - tower.first_slab;
    }
    return out;
  }
};

// Those of one group, in the order of the rays.
struct GroupSegments {
  std::vector<Segment> segments;
  std::vector<std::array<int16_t, 2>> strips;  // the first and last of each, apart so as to be scanned quickly
};

using Segments = std::vector<GroupSegments>;

Segments segments_in(const Tower& tower) {
  Segments groups(tower.groups());
  for (const Ray* ray = tower.rays; ray < tower.rays + tower.ray_count; ++ray) {
    const int steps = ray->density;
    int first = std::max(ray->first, tower.u.first_tile * steps);
    int stop = std::min(ray->stop, (tower.u.first_tile + tower.u.tiles) * steps);
    // Keeps the steps at which `index`, which rises or falls steadily, is from 0 to `count`.
    const auto keep = [&](bool rising, int count, auto index) {
      first = end_of(first, std::max(first, stop), [&](int j) { return rising ? index(j) < 0 : index(j) >= count; });
      stop = end_of(first, std::max(first, stop), [&](int j) { return rising ? index(j) < count : index(j) >= 0; });
    };
    const auto slab = [&](int j) { return slab_at(j * ray->up) - tower.first_slab; };
    keep(ray->across >= 0, tower.v.tiles * TILE, [&](int j) { return cell_at(j * ray->across) - tower.v.first_tile * TILE; });
    keep(ray->up >= 0, tower.slabs, slab);
    for (int end; first < stop; first = end) {
      const int group = slab(first) / GROUP;
      end = end_of(first, stop, [&](int j) { return slab(j) / GROUP == group; });
      const auto strip = [&](int step) { return int16_t(ray->tile_at(step) - tower.u.first_tile); };
      groups[group].strips.push_back({strip(first), strip(end - 1)});
      groups[group].segments.push_back({ray->across, ray->up, ray->block(tower.store, 0), ray->stride, first, end, ray->density});
    }
  }
  return groups;
}

template <bool Grid, int Support>
class StepSpreader {
  static constexpr int SHEETS = 2 * GROUP_SHEETS;
  static constexpr int RING = 32;  // cells of v that the planes hold, as the rays sweep along v
  static constexpr int BAND_SEGMENTS = 256, BAND_CELLS = 128;

 public:
  StepSpreader(const Kernel& kernel, const Tower& tower) : kernel(kernel), tower(tower) {}

  void over(const Strip& where, int strip_index, int group, const GroupSegments& all) {
    strip = where, first_slab = group * GROUP;
    present.resize(std::max(present.size(), all.strips.size()));
    size_t found = 0;
    for (size_t i = 0; i < all.strips.size(); ++i)
      present[found] = &all.segments[i], found += (all.strips[i][0] <= strip_index) & (strip_index <= all.strips[i][1]);
    // Segments are in order of their slope, which is their order along v, or its reverse.
    const int tile = tower.u.first_tile + strip_index;
    if (tile < 0) std::reverse(present.begin(), present.begin() + found);
    for (size_t first = 0, stop; first < found; first = stop) {
      const int density = present[first]->density;
      // A band of neighbours goes through all the strip's blocks while its values and cells are in cache.
      const double steps = std::abs((tile + 0.5) * density), across = present[first]->across;
      stop = end_of(first + 1, std::min(found, first + BAND_SEGMENTS), [&](int i) {
        return present[i]->density == density && std::abs(present[i]->across - across) * steps < BAND_CELLS;
      });
      // A block may lie partly in the strip before or after, which then takes those steps.
      const int start = tile * density, blocks[2] = {block_at(start), block_at(start + density - 1)};
      for (int block = blocks[0]; block <= blocks[1]; ++block) {
        columns = &column_taps(density, block * BLOCK - start);
        first_step = std::max(start, block * BLOCK), stop_step = std::min(start + density, (block + 1) * BLOCK);
        sweep(&present[first], stop - first, found - first, blocks);
      }
    }
  }

 private:
  // One block of one segment.
  struct Taps {
    alignas(64) double across[Support][BLOCK];
    alignas(64) double up[BLOCK][WIDTH + GROUP + WIDTH];  // between zeros
    alignas(32) int cells[BLOCK], slabs[BLOCK];
    double* values;
    int first, stop;  // of its steps
    Reach reach;
  };

  // The taps along u, from the planes of one block of a strip to the columns that they reach.
  struct Columns {
    double taps[BLOCK + Support - 1][BLOCK];
    int first, count;
  };

  // The block's first step is `offset` steps after the strip's.
  const Columns& column_taps(int density, int offset) {
    Columns& out = all_columns[{density, offset}];
    if (out.count) return out;
    alignas(64) double taps[Support][BLOCK], whole[BLOCK];
    for (int step = 0; step < BLOCK; step += WIDTH) {
      const Vector position = within(lane_numbers() + (offset + step), 0, density - 1) * TILE / density;
      lanes(whole, step) = below(position);
      taps_across<Support>(kernel, 2 * (position - lanes(whole, step)) - 1, &taps[0][step], BLOCK);
    }
    out.first = whole[0], out.count = int(whole[BLOCK - 1]) - out.first + Support;
    for (int step = 0; step < BLOCK; ++step)
      for (int tap = 0; tap < Support; ++tap) out.taps[int(whole[step]) - out.first + tap][step] = taps[tap][step];
    return out;
  }

  // Taps are found a segment ahead of their use, so that reading them back does not wait.
  __attribute__((noinline)) void sweep(const Segment* const* segments, size_t count, size_t left, const int (&blocks)[2]) {
    const int block = block_at(first_step);
    const bool is_last = block == blocks[1];
    int ready = 0;
    for (size_t i = 0; i < count; ++i) {
      // Fetch this segment's next block, or after the last, the first of a segment of the next band.
      const Segment& later = *segments[is_last ? std::min(i + count, left - 1) : i];
      const double* const values = later.values + (is_last ? blocks[0] : block + 1) * later.stride;
      __builtin_prefetch(values, 0, 2), __builtin_prefetch(values + BLOCK, 0, 2);
      if (block == blocks[0]) __builtin_prefetch(segments[std::min(i + count, left - 1)], 0, 2);
      if (segments[i]->first >= stop_step || segments[i]->stop <= first_step) continue;
      weigh(*segments[i], block, pending[ready & 1]);
      if (ready++) visit(pending[ready & 1]);
    }
    if (ready) visit(pending[~ready & 1]);
    retire_below(INT_MAX / 2);
  }

  __attribute__((always_inline)) void weigh(const Segment& segment, int block, Taps& taps) const {
    const int start = block * BLOCK;
    taps.values = segment.values + block * segment.stride;
    __builtin_prefetch(taps.values, !Grid), __builtin_prefetch(taps.values + BLOCK, !Grid);
    taps.first = std::max(segment.first, first_step) - start, taps.stop = std::min(segment.stop, stop_step) - start;
    Reach& reach = taps.reach = segment.reach(tower, first_step, stop_step);
    // Rounding may differ between a scalar and a vector, so steps are held within their reach.
    alignas(64) double offsets[BLOCK];
    for (int step = 0; step < BLOCK; step += WIDTH) {
      const Vector j = lane_numbers() + (start + step);
      const Vector v = j * segment.across - strip.first_cell, w = j * segment.up - tower.first_slab;
      const Vector cell = within(below(v), reach.cells[0], reach.cells[1]);
      const Vector slab = within(nearest(w), reach.slabs[0], reach.slabs[1]);
      *(Integers*)(taps.cells + step) = __builtin_convertvector(cell, Integers) & (RING - 1);
      *(Integers*)(taps.slabs + step) = __builtin_convertvector(slab, Integers) - first_slab;
      taps_across<Support>(kernel, 2 * (v - cell) - 1, &taps.across[0][step], BLOCK);
      lanes(offsets, step) = 2 * (w - slab);
    }
#pragma GCC unroll 8
    for (int step = 0; step < BLOCK; ++step) taps_at(kernel.up, offsets[step], taps.up[step] + WIDTH);
  }

  __attribute__((always_inline)) void visit(const Taps& taps) {
    admit(taps.reach);
    for (int step = taps.first; step < taps.stop; ++step) {
      const unsigned slab = taps.slabs[step], first = slab / SHEET_LAYERS;
      const double* const up = taps.up[step] + WIDTH - slab % SHEET_LAYERS;
      Vector* const corner = planes[step][first] + taps.cells[step];
      Vector across[Support], total = {};
#pragma GCC unroll 10
      for (int tap = 0; tap < Support; ++tap) across[tap] = taps.across[tap][step] - Vector{};
      const Vector value = Grid ? repeated(taps.values + 2 * step) : Vector{};
      const auto visit_sheet = [&](int sheet) __attribute__((always_inline)) {
        const Vector layers = doubled(*(const Unaligned*)(up + sheet * SHEET_LAYERS)), weighted = layers * value;
        Vector *const cells = corner + sheet * (RING + Support - 1), sums[2] = {-Vector{}, -Vector{}};
#pragma GCC unroll 10
        for (int tap = 0; tap < Support; ++tap)
          if (Grid) cells[tap] = in_register(cells[tap]) + weighted * across[tap];
          else sums[tap % 2] += cells[tap] * across[tap];
        total += (sums[0] + sums[1]) * layers;
      };
#pragma GCC unroll 4
      for (int sheet = 0; sheet < GROUP_SHEETS; ++sheet) visit_sheet(sheet);
      if (slab % SHEET_LAYERS) visit_sheet(GROUP_SHEETS);
      if (!Grid) *(Pair*)(taps.values + 2 * step) = sum_pairs(total);
    }
  }

  // Makes room in the ring for these cells, and in degridding fills those that it lacks.
  __attribute__((always_inline)) void admit(const Reach& reach) {
    const int low = reach.cells[0], high = reach.cells[1] + Support;
    // Blocks that are cut short can come a little out of order.
    if (low < base) retire_below(INT_MAX / 2);
    if (low < base || high > base + RING) retire_below(std::max(low - BLOCK, high - RING));
    const uint32_t wanted = uint32_t((uint64_t(1) << (high - low)) - 1) << (low - base);
    const unsigned first = unsigned(reach.slabs[0] - first_slab) / SHEET_LAYERS;
    const unsigned more = unsigned(reach.slabs[1] - first_slab + GROUP - 1) / SHEET_LAYERS - first;
    uint32_t missing[SHEETS], any = 0;
    for (unsigned sheet = 0; sheet < SHEETS; ++sheet) {  // all of them, since a branch would be unpredictable
      missing[sheet] = wanted & -uint32_t(sheet - first <= more) & ~held[sheet];
      held[sheet] |= missing[sheet], any |= missing[sheet];
    }
    for (int sheet = 0; !Grid && any && sheet < SHEETS; ++sheet) cross_planes(sheet, missing[sheet]);
  }

  void retire_below(int cell) {
    const int count = std::clamp(cell - base, 0, RING);
    for (int sheet = 0; sheet < SHEETS; ++sheet) {
      const uint32_t leaving = held[sheet] & ((uint64_t(1) << count) - 1);
      if (Grid && leaving) cross_planes(sheet, leaving);
      held[sheet] = uint64_t(held[sheet]) >> count;
    }
    base = cell;
  }

  // Along u, between the planes and the strip's columns, at the cells from `base` on that are set.
  // Taps that pass the end of the ring go to a second copy of its first few places.
  __attribute__((noinline)) void cross_planes(int sheet, uint32_t cells) {
    const size_t length = strip.length;
    const int count = columns->count;
    const auto& along_u = columns->taps;
    for (; cells; cells &= cells - 1) {
      const int cell = base + __builtin_ctz(cells), place = cell & (RING - 1);
      Vector *column = strip.sheets[sheet] + columns->first * length + cell, values[BLOCK];
#pragma GCC unroll 8
      for (int step = 0; step < BLOCK; ++step) values[step] = Grid ? std::exchange(planes[step][sheet][place], Vector{}) : Vector{};
      if (Grid && place < Support - 1)
#pragma GCC unroll 8
        for (int step = 0; step < BLOCK; ++step) values[step] += std::exchange(planes[step][sheet][place + RING], Vector{});
      for (int c = 0; c < count; ++c, column += length) {
        __builtin_prefetch(column + 4, Grid);
        Vector sum = *column;
#pragma GCC unroll 8
        for (int step = 0; step < BLOCK; ++step)
          if (Grid) sum += values[step] * along_u[c][step];
          else values[step] += sum * along_u[c][step];
        if (Grid) *column = sum;
      }
      if (Grid) continue;
#pragma GCC unroll 8
      for (int step = 0; step < BLOCK; ++step)
        planes[step][sheet][place] = planes[step][sheet][place + (place < Support - 1) * RING] = values[step];
    }
  }

  const Kernel kernel;
  const Tower tower;
  Strip strip{};
  int first_slab = 0;
  std::vector<const Segment*> present;

  int base = INT_MAX / 2;     // the first cell of v that the ring has room for
  uint32_t held[SHEETS] = {};  // a bit for each cell from there on that is in the planes
  int first_step = 0, stop_step = 0;  // of the block that is being swept, within the strip
  std::map<std::array<int, 2>, Columns> all_columns;  // by density and offset, found when first needed
  const Columns* columns = nullptr;
  Taps pending[2] = {};
  Vector planes[BLOCK][SHEETS][RING + Support - 1] = {};
};
