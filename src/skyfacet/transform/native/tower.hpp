// One storey of a w-tower: from its samples to its share of the subgrid's image, or back.
//
//   samples  <->  a strip, eight layers at a time  <-(FFT along v)->  half[group][u and y]
//            <-(FFT along u, w-screens)->  image[y][x]
//
// The subgrid's cells never exist all at once: a strip is transformed while it is in cache.

template <bool Grid>
class Builder {
 public:
  Builder(const Kernel& kernel, const Track* tracks, const Storey& storey, Cell* scratch)
      : spreader(kernel, tracks, storey), storey(storey), u(storey.u), v(storey.v),
        groups(storey.groups()), span(kernel.span()), sums(scratch), line(sums + u.points),
        lower(line + std::max(u.fft.size, v.fft.size)), upper(lower + span * v.cells),
        overlaps(upper + span * v.cells), half(overlaps + size_t(groups) * (span - TILE) * v.cells),
        steps(u.points), columns(groups) {
    clear(lower, 2 * span * v.cells);
    for (int group = 0; group < groups; ++group)
      for (int strip = 0; strip < u.tiles; ++strip)
        for (int c = strip * TILE; filled(strip, group) && c < strip * TILE + span; ++c)
          if (columns[group].empty() || columns[group].back() < c) columns[group].push_back(c);
  }

  void run() {
    for (int y = 0; !Grid && y < v.points; ++y) row_from_image(y);
    for (int strip = 0; strip < u.tiles; ++strip) {
      if (!Grid) strip_from_half(strip, 0, lower);
      for (int group = 0; group < groups; ++group) {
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
    return strip >= 0 && strip < u.tiles &&
           edge(strip, (group - 1) * LANES + 1) < edge(strip, (group + 1) * LANES);
  }

  // `half` is too large for any cache. It is laid out to be read in order, and written past it.
  Cell& in_half(int group, int column, int y) const {
    const size_t first = size_t(group) * u.cells * v.points;
    return half[first + (Grid ? size_t(y) * u.cells + column : size_t(column) * v.points + y)];
  }

  // A strip's last columns are the next strip's first, and wait here to be transformed only once.
  Cell* overlap(int group, int column) const {
    return overlaps + (size_t(group) * (span - TILE) + column) * v.cells;
  }

  void visit_samples(int strip, int group) {
    int64_t edges[LANES + 1];
    for (int slab = 0; slab <= LANES; ++slab) edges[slab] = edge(strip, group * LANES + slab);
    spreader.over({lower, upper, v.cells, v.first_tile}, edges);
  }

  __attribute__((noinline)) void strip_to_half(int strip, int group) {
    if (!filled(strip, group)) return;
    const int inherited = filled(strip - 1, group) ? span - TILE : 0;
    const int finished = filled(strip + 1, group) ? TILE : span;
    for (int c = 0; c < finished; ++c) {
      Cell* cells = lower + c * v.cells;
      pad(v.fft, v.cell_in);
      for (int r = 0; r < v.cells; ++r) {
        move(line[v.cell_in[r]], cells[r]);
        if (c < inherited) add(line[v.cell_in[r]], overlap(group, c)[r]);
      }
      transform(v.fft, line, v.fft.size);
      for (int y = 0; y < v.points; ++y)
        stream(in_half(group, strip * TILE + c, y), line[v.point_out[y]]);
    }
    for (int at = 0; at < (span - finished) * v.cells; ++at)
      move(overlap(group, 0)[at], lower[TILE * v.cells + at]);
  }

  __attribute__((noinline)) void strip_from_half(int strip, int group, Cell* cells) {
    if (!filled(strip, group)) return;
    const int inherited = filled(strip - 1, group) ? span - TILE : 0;
    std::copy_n(overlap(group, 0), inherited * v.cells, cells);
    for (int c = inherited; c < span; ++c) {
      pad(v.fft, v.point_in);
      for (int y = 0; y < v.points; ++y) copy(line[v.point_in[y]], in_half(group, strip * TILE + c, y));
      transform(v.fft, line, v.fft.size);
      for (int r = 0; r < v.cells; ++r) copy(cells[c * v.cells + r], line[v.cell_out[r]]);
    }
    if (filled(strip + 1, group))
      std::copy_n(cells + TILE * v.cells, (span - TILE) * v.cells, overlap(group, 0));
  }

  // Horner's rule over the groups, from the top down, and then a sum over the lanes.
  __attribute__((noinline)) void row_to_image(int y) {
    find_steps(y);
    clear(sums, u.points);
    for (int group = groups - 1; group >= 0; --group) {
      clear(line, u.fft.size);
      for (int c : columns[group]) copy(line[u.cell_in[c]], in_half(group, c, y));
      if (!columns[group].empty()) transform(u.fft, line, u.fft.size);
      for (int x = 0; x < u.points; ++x)
        for (int lane = 0; lane < LANES; lane += WIDTH)
          (step_up(x, lane) + Part::load(line[u.point_out[x]], lane)).store(sums[x], lane);
    }
    for (int x = 0; x < u.points; ++x) {
      Part total{};
      for (int lane = 0; lane < LANES; lane += WIDTH) {
        const Part phase = screen(y, x, lane);
        total = total + Part::load(sums[x], lane).times(phase.real, phase.imaginary);
      }
      storey.image[size_t(y) * u.points + x] +=
          Complex(sum_lanes(total.real), sum_lanes(total.imaginary));
    }
  }

  __attribute__((noinline)) void row_from_image(int y) {
    find_steps(y);
    for (int x = 0; x < u.points; ++x) {
      const Complex value = storey.image[size_t(y) * u.points + x];
      for (int lane = 0; lane < LANES; lane += WIDTH)
        screen(y, x, lane).times(value.real(), -value.imag()).store(sums[x], lane);
    }
    for (int group = 0; group < groups; ++group) {
      pad(u.fft, u.point_in);
      for (int x = 0; x < u.points; ++x) {
        copy(line[u.point_in[x]], sums[x]);
        for (int lane = 0; lane < LANES; lane += WIDTH) step_up(x, lane).store(sums[x], lane);
      }
      if (!columns[group].empty()) transform(u.fft, line, u.fft.size);
      for (int c : columns[group]) stream(in_half(group, c, y), line[u.cell_out[c]]);
    }
  }

  // Clears the places in the line that are not among these consecutive ones.
  void pad(const Fft& fft, const std::vector<int>& places) {
    const int first = places.front(), stop = places.back() + 1;
    if (first < stop) clear(line, first), clear(line + stop, fft.size - stop);
    else clear(line + stop, first - stop);
  }

  // The w-screen of the lowest group's layers.
  Part screen(int y, int x, int lane) const {
    alignas(64) static constexpr double RUNGS[LANES] = {0, 1, 2, 3, 4, 5, 6, 7};
    const Vector heights = *(const Vector*)(RUNGS + lane) + storey.height;
    return phasor(heights * storey.z[size_t(y) * u.points + x]);
  }

  // What the screen is multiplied by from one group to the next, along a row.
  void find_steps(int y) {
    phasors(storey.z + size_t(y) * u.points, LANES, u.points, (double*)steps.data());
  }

  Part step_up(int x, int lane) const {
    return Part::load(sums[x], lane).times(steps[x].real(), steps[x].imag());
  }

  Spreader<Grid> spreader;
  const Storey storey;
  const Axis &u, &v;
  const int groups, span;
  Cell *const sums, *const line, *lower, *upper, *const overlaps, *const half;
  std::vector<Complex> steps;
  std::vector<std::vector<int>> columns;  // that hold samples, in each group
};
