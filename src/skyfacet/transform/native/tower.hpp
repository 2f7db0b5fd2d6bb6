// One storey of a w-tower: from its samples to its share of the subgrid's image, or back.
//
//   samples  <->  a strip, eight layers at a time  <-(FFT along v)->  half[group][u][y]
//            <-(FFT along u, w-screens)->  image[y][x]
//
// The subgrid's cells never exist all at once: a strip is transformed while it is in cache.

template <bool Grid>
class Builder {
 public:
  Builder(const Kernel& kernel, const Track* tracks, const Storey& storey, Cell* scratch)
      : spreader(kernel, tracks, storey), storey(storey), span(kernel.span()),
        u(storey.u), v(storey.v), sums(scratch),
        line(sums + u.points), lower(line + std::max(u.fft.size, v.fft.size)),
        upper(lower + span * v.cells), half(upper + span * v.cells), columns(storey.groups()) {
    clear(lower, 2 * span * v.cells);
    for (int group = 0; group < storey.groups(); ++group)
      for (int strip = 0; strip < u.tiles; ++strip)
        for (int c = strip * TILE; filled(strip, group) && c < strip * TILE + span; ++c)
          if (columns[group].empty() || columns[group].back() < c) columns[group].push_back(c);
  }

  void run() {
    for (int y = 0; !Grid && y < v.points; ++y) row_from_image(y);
    for (int strip = 0; strip < u.tiles; ++strip) {
      if (!Grid) strip_from_half(strip, 0, lower);
      for (int group = 0; group < storey.groups(); ++group) {
        if (!Grid) strip_from_half(strip, group + 1, upper);
        visit_samples(strip, group);
        if (Grid) strip_to_half(strip, group);
        std::swap(lower, upper);
      }
    }
    for (int y = 0; Grid && y < v.points; ++y) row_to_image(y);
  }

 private:
  int64_t edge(int strip, int slab) const {
    return storey.edges[strip * (storey.slabs + 1) + std::clamp(slab, 0, storey.slabs)];
  }

  bool filled(int strip, int group) const {
    return strip >= 0 && edge(strip, group * LANES - (LANES - 1)) < edge(strip, (group + 1) * LANES);
  }

  Cell* half_column(int group, int column) const {
    return half + (size_t(group) * u.cells + column) * storey.column_cells();
  }

  void visit_samples(int strip, int group) {
    int64_t edges[LANES + 1];
    for (int slab = 0; slab <= LANES; ++slab) edges[slab] = edge(strip, group * LANES + slab);
    spreader.over({lower, upper, v.cells, v.first_tile}, edges);
  }

  __attribute__((noinline)) void strip_to_half(int strip, int group) {
    if (!filled(strip, group)) return;
    for (int c = 0; c < span; ++c) {
      Cell *cells = lower + c * v.cells, *out = half_column(group, strip * TILE + c);
      pad(v.fft, v.cell_in);
      for (int r = 0; r < v.cells; ++r) assign(line[v.cell_in[r]], cells[r], false), clear(cells + r, 1);
      transform(v.fft, line, v.fft.size);
      const bool overlaps = c < span - TILE && filled(strip - 1, group);
      for (int y = 0; y < v.points; ++y) assign(out[y], line[v.point_out[y]], overlaps);
    }
  }

  __attribute__((noinline)) void strip_from_half(int strip, int group, Cell* cells) {
    if (!filled(strip, group)) return;
    for (int c = 0; c < span; ++c, cells += v.cells) {
      const Cell* in = half_column(group, strip * TILE + c);
      pad(v.fft, v.point_in);
      for (int y = 0; y < v.points; ++y) assign(line[v.point_in[y]], in[y], false);
      transform(v.fft, line, v.fft.size);
      for (int r = 0; r < v.cells; ++r) assign(cells[r], line[v.cell_out[r]], false);
    }
  }

  __attribute__((noinline)) void row_to_image(int y) {
    clear(sums, u.points);
    for (int group = 0; group < storey.groups(); ++group) {
      if (columns[group].empty()) continue;
      clear(line, u.fft.size);
      for (int c : columns[group]) assign(line[u.cell_in[c]], half_column(group, c)[y], false);
      transform(u.fft, line, u.fft.size);
      for (int x = 0; x < u.points; ++x) {
        fetch_ahead(y + 1, x, group);
        for (int lane = 0; lane < LANES; lane += WIDTH) {
          const Part phase = screen(y, x, group, lane), value = Part::load(line[u.point_out[x]], lane);
          (Part::load(sums[x], lane) + value.times(phase.real, phase.imaginary)).store(sums[x], lane);
        }
      }
    }
    for (int x = 0; x < u.points; ++x) {
      Part total{};
      for (int lane = 0; lane < LANES; lane += WIDTH) total = total + Part::load(sums[x], lane);
      storey.image[size_t(y) * u.points + x] +=
          Complex(sum_lanes(total.real), sum_lanes(total.imaginary));
    }
  }

  __attribute__((noinline)) void row_from_image(int y) {
    for (int group = 0; group < storey.groups(); ++group) {
      if (columns[group].empty()) continue;
      pad(u.fft, u.point_in);
      for (int x = 0; x < u.points; ++x) {
        fetch_ahead(y, x, group);
        const Complex value = storey.image[size_t(y) * u.points + x];
        for (int lane = 0; lane < LANES; lane += WIDTH)
          screen(y, x, group, lane)
              .times(value.real(), -value.imag())
              .store(line[u.point_in[x]], lane);
      }
      transform(u.fft, line, u.fft.size);
      for (int c : columns[group]) assign(half_column(group, c)[y], line[u.cell_out[c]], false);
    }
  }

  // Clears the places in the line that are not among these consecutive ones.
  void pad(const Fft& fft, const std::vector<int>& places) {
    const int first = places.front(), stop = places.back() + 1;
    if (first < stop) clear(line, first), clear(line + stop, fft.size - stop);
    else clear(line + stop, first - stop);
  }

  // A row of `half` is scattered through memory. Ask for the next while the screen is computed.
  void fetch_ahead(int y, int x, int group) const {
    const std::vector<int>& wanted = columns[group];
    for (size_t c = x; c < wanted.size(); c += u.points) {
      const Cell* cell = half_column(group, wanted[c]) + y;
      __builtin_prefetch(cell->real, 0, 2), __builtin_prefetch(cell->imaginary, 0, 2);
    }
  }

  Part screen(int y, int x, int group, int lane) const {
    alignas(64) static constexpr double RUNGS[LANES] = {0, 1, 2, 3, 4, 5, 6, 7};
    const Vector heights = *(const Vector*)(RUNGS + lane) + (storey.height + group * LANES);
    return phasor(heights * storey.z[size_t(y) * u.points + x]);
  }

  Spreader<Grid> spreader;
  const Storey storey;
  const int span;
  const Axis &u, &v;
  Cell *const sums, *const line, *lower, *upper, *const half;
  std::vector<std::vector<int>> columns;  // that hold samples, in each group
};
