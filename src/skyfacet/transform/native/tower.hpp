// A w-tower: from its samples to the subgrid's image, or back.
//
//   samples  <->  sheets[u][v]  <-(FFT along v)->  half[y][u]  <-(FFT along u, Horner)->  image[y][x]
//
// Gridding descends the tower a group of eight layers at a time, and crosses each group a strip at
// a time. Degridding takes the same steps backwards. Layers are transformed WIDTH at a time, as one
// part, and only where samples reach: most of a tower is empty. The cells that lattices reach come
// in a volume of their own, and join the sheets at the FFT along v.

constexpr int GROUP_PARTS = GROUP / WIDTH;

// One end of a transform: parts in `half`, `stride` apart. `index` is -1 where there is none.
struct HalfLine {
  Part* parts;
  const int* index;
  size_t stride;

  HalfLine moved(ptrdiff_t places) const { return {parts, opaque(index + places), stride}; }
  Part load() const { return *index < 0 ? Part{} : parts[*index]; }
  void store(const Part& value) const {
    if (*index >= 0) stream(parts[*index * stride], value);
  }
};

// The other: a column of two sheets, in which only the blocks of cells that have a bit exist.
struct SheetColumn {
  Vector *lower, *upper;
  const int* cell;
  uint64_t bits;
  int shift;

  SheetColumn moved(ptrdiff_t places) const { return {lower, upper, opaque(cell + places), bits, shift}; }
  bool exists() const { return bits >> (*cell >> shift & 63) & 1; }  // -1 gives bit 63, which is never set
  Part load() const { return exists() ? Part{lower[*cell], upper[*cell]}.zipped() : Part{}; }
  void store(const Part& value) const {
    const Part both = value.zipped();
    if (const int at = *cell; exists()) lower[at] = both.real, upper[at] = both.imaginary;
  }
};

// Which blocks of cells the samples reach: a bit for each block along v, for each part and column.
class Occupancy {
 public:
  Occupancy(const Track* tracks, const Segments& segments, const Tower& tower, int support)
      : tower(tower), marks(size_t(tower.groups()) * GROUP_PARTS * tower.u.cells) {
    while (tower.v.cells >> shift >= 63) ++shift;
    for (int strip = 0; strip < tower.u.tiles; ++strip)
      for (int slab = 0; slab < tower.slabs; ++slab) {
        uint64_t blocks[SPAN] = {};
        const Run *run = tower.runs + tower.edge(strip, slab), *stop = tower.runs + tower.edge(strip, slab + 1);
        if (run == stop) continue;
        while (run < stop) run = mark_tile(tracks, run, stop, support, blocks);
        for (int part = slab / WIDTH; part <= (slab + tower.above) / WIDTH; ++part)
          for (int c = 0; c < TILE + support - 1; ++c) marks[index(part, strip * TILE + c)] |= blocks[c];
      }
    mark_rays(segments, support);
  }

  bool any(int part, int column) const { return marks[index(part, column)]; }

  // A sheets' column, as one end of a transform.
  SheetColumn column(int part, int column, Vector* lower, Vector* upper, const int* cells) const {
    return {lower, upper, cells, marks[index(part, column)], shift};
  }

  // Calls `reached` with the first and the stop of each stretch of a column that samples reach.
  template <typename Reached>
  void stretches(int part, int column, Reached reached) const {
    uint64_t bits = marks[index(part, column)];
    for (int first = 0, stop; first < tower.v.cells; first = stop) {
      const int blocks = __builtin_ctzll((bits & 1 ? ~bits : bits) | uint64_t(1) << 63);
      stop = std::min(tower.v.cells, first + (blocks << shift));
      if (bits & 1) reached(first, stop);
      bits >>= blocks;
    }
  }

 private:
  static constexpr int CROWD = 4;  // so many runs are taken to fill their tile

  size_t index(int part, int column) const { return size_t(part) * tower.u.cells + column; }

  // Marks the box around a run, or around its tile. Returns the first run that is not inside.
  const Run* mark_tile(const Track* tracks, const Run* run, const Run* stop, int support, uint64_t* blocks) {
    const Track& track = tracks[run->track(tower.key_shift)];
    const double ends[2] = {track.nodes[run->first()], track.nodes[run->first() + run->count() - 1]};
    int u[2], v[2];
    for (int end = 0; end < 2; ++end) {
      u[end] = cell_at(track.rate[0] * ends[end]) & (TILE - 1);
      v[end] = cell_at(track.rate[1] * ends[end]) - tower.v.first_tile * TILE;
    }
    std::sort(u, u + 2), std::sort(v, v + 2);
    if (v[0] < 0 || v[1] >= tower.v.tiles * TILE) throw std::out_of_range(OUTSIDE);
    const auto in_tile = [&](const Run& other) { return other.key(tower.key_shift) == run->key(tower.key_shift); };
    const Run* next = run + 1;
    if (stop - run >= CROWD && in_tile(run[CROWD - 1])) {
      next = std::partition_point(run, stop, in_tile);
      u[0] = 0, u[1] = TILE - 1, v[0] &= -TILE, v[1] = v[0] + TILE - 1;
    }
    for (int c = u[0]; c < u[1] + support; ++c) blocks[c] |= bits(v[0], v[1] + support - 1);
    return next;
  }

  // A ray is taken to reach every column of each strip that it enters.
  void mark_rays(const Segments& segments, int support) {
    const int parts = tower.groups() * GROUP_PARTS;
    std::vector<uint64_t> by_strip(size_t(parts) * tower.u.tiles);
    for (const GroupSegments& group : segments)
      for (size_t i = 0; i < group.strips.size(); ++i)
        for (int strip = group.strips[i][0]; strip <= group.strips[i][1]; ++strip) {
          const Segment& segment = group.segments[i];
          const int steps = segment.density, first = (tower.u.first_tile + strip) * steps;
          const Reach reach = segment.reach(tower, first, first + steps);
          for (int part = reach.slabs[0] / WIDTH; part <= (reach.slabs[1] + tower.above) / WIDTH; ++part)
            by_strip[part * tower.u.tiles + strip] |= bits(reach.cells[0], reach.cells[1] + support - 1);
        }
    for (int part = 0; part < parts; ++part)
      for (int strip = 0; strip < tower.u.tiles; ++strip)
        for (int c = 0; c < TILE + support - 1; ++c)
          marks[index(part, strip * TILE + c)] |= by_strip[part * tower.u.tiles + strip];
  }

  uint64_t bits(int first, int last) const {
    return (uint64_t(2) << (last >> shift)) - (uint64_t(1) << (first >> shift));
  }

  const Tower& tower;
  std::vector<uint64_t> marks;
  int shift = 2;  // a block has 2^shift cells
};

template <bool Grid, int Support>
class Builder {
 public:
  Builder(const Kernel& kernel, const Track* tracks, const Tower& tower, const Segments& segments, const Volume& volume, char* scratch)
      : spreader(kernel, tracks, tower), segments(segments), volume(volume), steps_spreader(kernel, tower),
        occupancy(tracks, segments, tower, Support), tower(tower), u(tower.u),
        v(tower.v), room(tower.room()), sheets((Vector*)scratch), half((Part*)(scratch + room.sheets())),
        sums(half + room.half() / sizeof(Part)), steps(sums + room.image() / sizeof(Part)),
        line(steps + room.image() / sizeof(Part)), row_parts(padded(u.points) / WIDTH),
        wishes(2 * std::max(u.fft.size, v.fft.size) + 8 * volume.panels * PANEL + 64), places(volume.panels * PANEL) {
    for (int cell = 0; cell < int(places.size()); ++cell)
      places[cell] = Grid ? v.fft.wrap(volume.first_cell + cell) : v.fft.position(volume.first_cell + cell);
  }

  // Gridding adds to the image, unless this is the first of the tower's volumes.
  void run(bool is_first) {
    begin_image();
    const int groups = tower.groups();
    for (int step = 0; step <= groups; ++step) {
      const int upper = Grid ? groups - step : step, lower = upper - 1;  // either may not exist
      if (!Grid && upper < groups) cross_rows(upper);
      for (int count = 0; count < u.tiles; ++count) {
        const int strip = Grid ? count : u.tiles - 1 - count;
        if (!Grid && upper < groups) cross_columns(upper, strip);
        if (Grid && lower >= 0) clear_ahead(lower, strip);
        if (lower >= 0) visit_samples(lower, strip);
        if (Grid && upper < groups) cross_columns(upper, strip);
      }
      finish_streaming();
      if (Grid && upper < groups) cross_rows(upper);
    }
    if (Grid) end_image(is_first);
  }

 private:
  // A group lies one strip's span before the group above it, in the same memory. So a column takes
  // the place of one that has just been transformed, which is still in cache.
  Vector* column_at(int sheet, int column) const {
    const size_t group = sheet / GROUP_SHEETS, within = sheet % GROUP_SHEETS;
    return sheets + (within * room.columns() + group * SPAN + column) * room.length();
  }

  // `half` is too large for any cache. It is laid out to be read in order, and written past it.
  Part& in_half(int part, int column, int y) const {
    const size_t first = size_t(part % GROUP_PARTS) * u.cells * v.points;
    return half[first + (Grid ? size_t(y) * u.cells + column : size_t(column) * v.points + y)];
  }

  void visit_samples(int group, int index) {
    Strip strip{{}, int(room.length()), v.first_tile * TILE, v.tiles * TILE};
    for (int sheet = 0; sheet < 2 * GROUP_SHEETS; ++sheet)
      strip.sheets[sheet] = column_at(group * GROUP_SHEETS + sheet, index * TILE);
    spreader.over(strip, index, group);
    steps_spreader.over(strip, index, group, segments[group]);
  }

  // The columns that this strip is the first to reach.
  __attribute__((noinline)) void clear_ahead(int group, int strip) {
    for (int part = group * GROUP_PARTS; part < (group + 1) * GROUP_PARTS; ++part)
      for (int c = strip ? strip * TILE + Support - 1 : 0; c < (strip + 1) * TILE + Support - 1; ++c) {
        Vector *a = column_at(2 * part, c), *b = column_at(2 * part + 1, c);
        const auto zero = [=](int first, int stop) {
          for (int r = first; r < stop; ++r) a[r] = b[r] = Vector{};
        };
        occupancy.stretches(part, c, zero);
      }
  }

  // The transform along v, of the columns that no later strip reaches.
  __attribute__((noinline)) void cross_columns(int group, int strip) {
    std::array<int, 2> reached[GROUP_PARTS * SPAN];
    int count = 0;
    for (int part = group * GROUP_PARTS; part < (group + 1) * GROUP_PARTS; ++part)
      for (int c = strip * TILE; c < (strip + 1 < u.tiles ? (strip + 1) * TILE : u.cells); ++c)
        if (is_reached(part, c)) reached[count++] = {part, c};
    for (int i = 0; i < count; ++i) {
      const auto [part, c] = reached[i];
      if (!Grid) wish_for_sheets(part, c);
      if (i + 1 < count) {
        const auto [next_part, next] = reached[i + 1];
        Grid ? wish_for_sheets(next_part, next) : wish_for(&in_half(next_part, next, 0), 2 * v.points);
      }
      Part* const own = &in_half(part, c, 0);
      if (in_volume(part, c)) cross_with_volume(part, c, own);
      else if constexpr (Grid) transform(v.fft, line, in_sheets(part, c, v.cell_in), HalfLine{own, v.point_out.data(), size_t(u.cells)}, wished(v.fft));
      else transform(v.fft, line, HalfLine{own, v.point_in.data(), 1}, in_sheets(part, c, v.cell_out), wished(v.fft));
    }
  }

  bool in_volume(int part, int c) const { return part * WIDTH < tower.slabs + tower.above && volume.reaches(part / GROUP_PARTS, c); }
  bool is_reached(int part, int c) const { return occupancy.any(part, c) || in_volume(part, c); }

  // Calls `visit` with each panel that the volume has of one column, and its layers of one part.
  template <typename Visit>
  void each_brick(int part, int c, Visit visit) const {
    for (int panel = 0; panel < volume.panels; ++panel)
      if (double* const brick = volume.brick(part / GROUP_PARTS, c, panel)) visit(panel, (Vector*)brick + part % GROUP_PARTS * WIDTH * PANEL_VECTORS);
  }

  // The transform of a column whose cells are in the volume, and perhaps in the sheets as well.
  __attribute__((noinline)) void cross_with_volume(int part, int c, Part* own) {
    Part* const line = this->line;
    if constexpr (Grid) clear(line, v.fft.size);
    else transform(v.fft, line, HalfLine{own, v.point_in.data(), 1}, InLine{line}, wished(v.fft));
    Vector *const lower = column_at(2 * part, c), *const upper = column_at(2 * part + 1, c);
    const int* const of_sheets = places.data() + Volume::MARGIN - (Support / 2 - 1);
    occupancy.stretches(part, c, [&](int first, int stop) {
      for (int r = first; r < stop; ++r) {
        const Part both = (Grid ? Part{lower[r], upper[r]} : line[of_sheets[r]]).zipped();
        if (Grid) line[of_sheets[r]] = both;
        else lower[r] = both.real, upper[r] = both.imaginary;
      }
    });
    each_brick(part, c, [&](int panel, Vector* layers) {
      const int* cells = places.data() + panel * PANEL;
      Vector own[WIDTH * PANEL_VECTORS];
      for (int k = 0; k < PANEL_VECTORS; ++k, cells += WIDTH / 2) {
        Vector square[WIDTH];
        const auto in_line = [&](int i) -> Vector& { return ((Vector*)(line + cells[i / 2]))[i % 2]; };
#pragma GCC unroll 8
        for (int i = 0; i < WIDTH; ++i) square[Grid ? lane_of(i) : i] = Grid ? layers[i * PANEL_VECTORS + k] : in_line(i);
        transpose_units<1>(square);
#pragma GCC unroll 8
        for (int i = 0; i < WIDTH; ++i)
          if (Grid) in_line(i) += square[i];
          else own[i * PANEL_VECTORS + k] = square[lane_of(i)];
      }
      for (int i = 0; !Grid && i < WIDTH * PANEL_VECTORS; ++i) store_past_cache((double*)(layers + i), own[i]);
    });
    if constexpr (Grid) transform(v.fft, line, InLine{line}, HalfLine{own, v.point_out.data(), size_t(u.cells)}, wished(v.fft));
  }

  // Asks the next transform to fetch these vectors into the cache.
  void wish_for(const void* start, int vectors) {
    const void** next = wishes.data() + wish_count;
    for (int at = 0; at < vectors; at += Ahead::PIECE) *next++ = (const Vector*)start + at;
    wish_count = next - wishes.data();
  }

  void wish_for_sheets(int part, int c) {
    const Vector *const lower = column_at(2 * part, c), *const upper = column_at(2 * part + 1, c);
    occupancy.stretches(part, c, [&](int first, int stop) { wish_for(lower + first, stop - first), wish_for(upper + first, stop - first); });
    if (Grid && in_volume(part, c)) each_brick(part, c, [&](int, const Vector* layers) { wish_for(layers, WIDTH * PANEL_VECTORS); });
  }

  Ahead wished(const Fft& fft) {
    const int count = std::exchange(wish_count, 0);
    return {wishes.data(), wishes.data() + count, 1 + count / fft.butterflies};
  }

  SheetColumn in_sheets(int part, int c, const std::vector<int>& cells) const {
    return occupancy.column(part, c, column_at(2 * part, c), column_at(2 * part + 1, c), cells.data());
  }

  // The columns that samples reach in one part: by their place in the line, and as stretches.
  struct Reached {
    std::vector<int> columns;
    std::vector<std::array<int, 2>> stretches;
  };

  // The transform along u, and one step of Horner's rule for each layer.
  __attribute__((noinline)) void cross_rows(int group) {
    Reached reached[GROUP_PARTS];
    for (int i = 0; i < GROUP_PARTS; ++i) {
      const int part = group * GROUP_PARTS + i;
      reached[i].columns = Grid ? u.cell_in : u.cell_out;
      for (int& c : reached[i].columns) c = c >= 0 && is_reached(part, c) ? c : -1;
      for (int c = 0; c < u.cells; ++c) {
        const int first = c;
        while (c < u.cells && is_reached(part, c)) ++c;
        if (c > first) reached[i].stretches.push_back({first, c});
      }
    }
    for (int y = 0; y < v.points; ++y)
      for (int count = 0; count < GROUP_PARTS; ++count) {
        const int i = Grid ? GROUP_PARTS - 1 - count : count, next = i ? i - 1 : GROUP_PARTS - 1;
        wish_count = 0;
        if (Grid)
          for (const auto [first, stop] : reached[next].stretches) wish_for(&in_half(next, first, y + !i), 2 * (stop - first));
        const int share = row_parts / GROUP_PARTS + 1;  // of the next row of the image
        for (const Part* image : {sums, steps}) wish_for(image + size_t(y + 1) * row_parts + count * share, 2 * share);
        if ((group * GROUP_PARTS + i) * WIDTH >= tower.slabs + tower.above) continue;
        Grid ? row_to_sums(i, reached[i], y) : row_from_sums(i, reached[i], y);
      }
  }

  void row_to_sums(int part, const Reached& reached, int y) {
    Part* const line = this->line;
    if (reached.stretches.empty()) clear(line, u.fft.size);
    else transform(u.fft, line, HalfLine{&in_half(part, 0, y), reached.columns.data(), 1}, InLine{line}, wished(u.fft));
    const int* const out = u.place_out.data();
    Part *const sum = sums + size_t(y) * row_parts, *const step = steps + size_t(y) * row_parts;
    for (int x = 0, count = row_parts; x < count; ++x) {
      Part block[WIDTH], total = sum[x];
#pragma GCC unroll 8
      for (int i = 0; i < WIDTH; ++i) block[i] = line[out[x * WIDTH + i]];
      transpose(block);
#pragma GCC unroll 8
      for (int layer = WIDTH - 1; layer >= 0; --layer) total = total.times_plus(step[x], block[lane_of(layer)]);
      sum[x] = total;
    }
  }

  void row_from_sums(int part, const Reached& reached, int y) {
    Part* const line = this->line;
    const int* const in = u.place_in.data();
    pad(u.fft, in, u.points);
    Part *const sum = sums + size_t(y) * row_parts, *const step = steps + size_t(y) * row_parts;
    for (int x = 0, count = row_parts; x < count; ++x) {
      Part block[WIDTH], value = sum[x];
#pragma GCC unroll 8
      for (int layer = 0; layer < WIDTH; ++layer) block[lane_of(layer)] = value, value = value * step[x];
      sum[x] = value;
      transpose(block);
#pragma GCC unroll 8
      for (int i = 0; i < WIDTH; ++i) line[in[x * WIDTH + i]] = block[i];
    }
    const HalfLine to{&in_half(part, 0, y), reached.columns.data(), size_t(v.points)};
    if (!reached.stretches.empty()) transform(u.fft, line, InLine{line}, to, wished(u.fft));
  }

  // Clears the places in the line that are not among these consecutive ones.
  void pad(const Fft& fft, const int* places, int count) {
    const int first = places[0], stop = places[count - 1] + 1;
    if (first < stop) clear(line, first), clear(line + stop, fft.size - stop);
    else clear(line + stop, first - stop);
  }

  // Calls `visit` with each part of the image, its z, its first point and its number of points.
  template <typename Visit>
  void each_part(Visit visit) {
    for (int y = 0; y < v.points; ++y)
      for (int x = 0; x < row_parts; ++x) {
        const size_t point = size_t(y) * u.points + x * WIDTH;
        const int count = std::clamp(u.points - x * WIDTH, 0, WIDTH);
        visit(size_t(y) * row_parts + x, partly(tower.z + point, count), tower.image + point, count);
      }
  }

  // Some points of the image, and then zeros.
  __attribute__((always_inline)) static Part split(const Complex* points, int count) {
    const double* const pairs = (const double*)points;
    const Vector a = partly(pairs, std::min(2 * count, WIDTH)), b = partly(pairs + WIDTH, std::max(2 * count - WIDTH, 0));
    return {shuffled(a, b, [](int lane) { return 2 * lane; }), shuffled(a, b, [](int lane) { return 2 * lane + 1; })};
  }

  __attribute__((noinline)) void begin_image() {
    clear(line, std::max(u.fft.size, v.fft.size) + 1);
    each_part([&](size_t at, const Vector& z, const Complex* points, int count) {
      steps[at] = phasor(z), sums[at] = Part{};
      if (Grid) return;
      const Part value = split(points, count);
      sums[at] = Part{value.real, -value.imaginary} * phasor(z * tower.height);
    });
  }

  __attribute__((noinline)) void end_image(bool is_first) {
    each_part([&](size_t at, const Vector& z, Complex* points, int count) {
      const Part value = sums[at] * phasor(z * tower.height) + (is_first ? Part{} : split(points, count));
      if (count < WIDTH)
        for (int i = 0; i < count; ++i) points[i] = Complex{value.real[i], value.imaginary[i]};
      else
        for (int half = 0; half < 2; ++half)
          ((Unaligned*)points)[half] = shuffled(value.real, value.imaginary, [=](int lane) { return (half * WIDTH + lane) / 2 + lane % 2 * WIDTH; });
    });
  }

  Spreader<Grid, Support> spreader;
  const Segments& segments;
  const Volume& volume;
  StepSpreader<Grid, Support> steps_spreader;
  const Occupancy occupancy;
  const Tower& tower;
  const Axis &u, &v;
  const Room room;
  Vector* const sheets;
  Part *const half, *const sums, *const steps, *const line;  // a step is one layer's w-screen
  const int row_parts;
  std::vector<const void*> wishes;
  int wish_count = 0;
  std::vector<int> places;  // in the line, of each of the volume's cells along v
};
