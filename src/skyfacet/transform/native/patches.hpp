// Which steps of a tower's rays go through a lattice, and the cells that those lattices reach.
//
// Planes of constant u are cut into shells. Each shell has a lattice of evenly spaced slopes, as fine
// as its outermost plane needs, and that is cut into patches whose nodes fit in the cache.

constexpr int SWEEP = 16;   // planes that go through a patch together
constexpr int SHELL = 512;  // the most planes in a shell
constexpr int NODES_BEFORE = GROUP / 2 - 1;  // that a ray reaches, before the one just below it

inline int sweep_at(int step) { return step >> 4; }

// The steps of a ray that lie in one tower, or in one shell of it.
struct Leg {
  const Ray* ray;
  int first, stop;
};

// The least and greatest node, across and up, that some rays lie just above.
struct NodeBox {
  int low[2] = {INT_MAX, INT_MAX}, high[2] = {INT_MIN, INT_MIN};

  bool is_empty() const { return low[0] > high[0]; }
  int nodes(int axis) const { return high[axis] - low[axis] + GROUP; }
  void include(const std::array<int, 2>& node) {
    for (int axis = 0; axis < 2; ++axis) low[axis] = std::min(low[axis], node[axis]), high[axis] = std::max(high[axis], node[axis]);
  }
};

struct Patch {
  int density, inner;  // the latter is the least step of its shell
  double spacing[2];   // of the slopes from node to node. Its sign is that of the steps, so cells rise with nodes
  std::vector<Leg*> legs;
  int first = INT_MAX, stop = INT_MIN;  // of their steps
  int64_t steps = 0;
  NodeBox whole, boxes[SHELL / SWEEP];  // the latter for each sweep
  double saving = 0;                    // over spreading those steps one by one, in nanoseconds

  double position(const Ray& ray, int axis) const { return (axis ? ray.up : ray.across) / spacing[axis]; }
  std::array<int, 2> node_of(const Ray& ray) const { return {cell_at(position(ray, 0)), cell_at(position(ray, 1))}; }

  void add(Leg* leg, const std::array<int, 2>& node) {
    legs.push_back(leg), whole.include(node);
    first = std::min(first, leg->first), stop = std::max(stop, leg->stop), steps += leg->stop - leg->first;
    for (int sweep = sweep_at(leg->first - inner); sweep <= sweep_at(leg->stop - 1 - inner); ++sweep) boxes[sweep].include(node);
  }

  // Calls `visit` with the first and the stop of the steps of each sweep that has rays, and its box.
  template <typename Visit>
  void each_sweep(Visit visit) const {
    for (int start = SWEEP * sweep_at(first); start < stop; start += SWEEP)
      if (const NodeBox& box = boxes[sweep_at(start - inner)]; !box.is_empty()) visit(std::max(first, start), std::min(stop, start + SWEEP), box);
  }

  // The least and greatest cell of v, or w in slabs, that a box reaches in some planes.
  std::array<double, 2> reach(const LatticeKernel& kernel, const NodeBox& box, int axis, int from, int to) const {
    const double a = from * spacing[axis], b = (to - 1) * spacing[axis], low = box.low[axis], high = box.high[axis] + 1;
    return {std::min(a * low, b * low) - kernel.axes[axis].reach, std::max(a * high, b * high) + kernel.axes[axis].reach};
  }
};

// The cells of a tower that some patches reach, in all its layers. Only tiles that are reached exist.
// A tile is [column][layer][cell], of TILE columns, one group of layers and one panel of cells.
class Volume {
 public:
  static constexpr size_t BRICK = 2 * GROUP * PANEL, TILE_DOUBLES = TILE * BRICK;  // a brick is one column's

  // The ranges of columns, cells and layers that some planes of a patch reach.
  struct Ranges {
    int first[3], stop[3];
  };

  Volume(const Kernel& kernel, const Tower& tower)
      : first_cell(tower.v.first_tile * TILE - MARGIN), first_layer(tower.first_slab - tower.above / 2.0),
        panels((tower.v.tiles * TILE + 2 * MARGIN) / PANEL + 1), strips(tower.u.tiles + 1), support(kernel.support), tower(tower),
        tiles(size_t(tower.groups()) * strips * panels, -1), reached(size_t(tower.groups()) * strips) {}

  Ranges ranges(const Patch& patch, const NodeBox& box, int from, int to) const {
    const auto v = patch.reach(tower.lattice, box, 0, from, to), w = patch.reach(tower.lattice, box, 1, from, to);
    return {{cell_at(column_of(from, patch.density)), std::max(0, cell_at(v[0] - first_cell) + 1), std::max(0, cell_at(w[0] - first_layer) + 1)},
            {cell_at(column_of(to - 1, patch.density)) + support, std::min(panels * PANEL, cell_at(v[1] - first_cell) + 1),
             std::min(tower.slabs + tower.above, cell_at(w[1] - first_layer) + 1)}};
  }

  // Where a plane's first tap along u lies among the columns.
  double column_of(int step, int density) const { return double(step - tower.u.first_tile * density) * TILE / density; }

  // Calls `visit` with the index of each tile in these ranges.
  template <typename Visit>
  void each_tile(const Ranges& ranges, Visit visit) const {
    for (int group = ranges.first[2] / GROUP; group * GROUP < ranges.stop[2]; ++group)
      for (int strip = ranges.first[0] / TILE; strip * TILE < ranges.stop[0]; ++strip)
        for (int panel = ranges.first[1] / PANEL; panel * PANEL < ranges.stop[1]; ++panel) visit(index(group, strip, panel));
  }

  // Takes on a patch, unless its tiles would not fit.
  bool admit(const Patch& patch) {
    std::vector<size_t> fresh;
    patch.each_sweep([&](int from, int to, const NodeBox& box) {
      each_tile(ranges(patch, box, from, to), [&](size_t at) {
        if (tiles[at] < 0) tiles[at] = count + fresh.size(), fresh.push_back(at);
      });
    });
    const bool fits = (count + fresh.size()) * TILE_DOUBLES <= tower.volume_size;
    for (const size_t at : fresh) fits ? void(reached[at / panels] = true) : void(tiles[at] = -1);
    if (fits) count += fresh.size(), saving += patch.saving, patches.push_back(&patch);
    return fits;
  }

  bool reaches(int group, int column) const { return reached[size_t(group) * strips + column / TILE]; }
  double* brick(int group, int column, int panel) const {
    const int tile = tiles[index(group, column / TILE, panel)];
    return tile < 0 ? nullptr : tower.volume + tile * TILE_DOUBLES + column % TILE * BRICK;
  }
  size_t bricks() const { return count * TILE; }

  static constexpr int MARGIN = 16;  // cells beyond the tower's tiles along v, which no patch passes
  const int first_cell;
  const double first_layer;
  const int panels;
  std::vector<const Patch*> patches;
  double saving = 0;

 private:
  size_t index(int group, int strip, int panel) const { return (size_t(group) * strips + strip) * panels + panel; }

  const int strips, support;
  const Tower& tower;
  std::vector<int> tiles;
  std::vector<char> reached;
  size_t count = 0;
};

// The first step and the stop of the shell that holds a step.
inline std::array<int, 2> shell_around(int step) {
  const int length = std::clamp(1 << (31 - __builtin_clz((step < 0 ? ~step : step) | 1)) >> 1, 4 * SWEEP, SHELL);
  return {step & -length, (step & -length) + length};
}

// The rays' steps that lie in a tower, in the order of the rays, and cut at the edges of shells.
std::vector<Leg> legs_in(const Tower& tower) {
  std::vector<Leg> legs;
  for (const Ray* ray = tower.rays; ray < tower.rays + tower.ray_count; ++ray) {
    const int steps = ray->density;
    int first = std::max(ray->first, tower.u.first_tile * steps);
    int stop = std::min(ray->stop, (tower.u.first_tile + tower.u.tiles) * steps);
    // Keeps the steps at which `index`, which rises or falls steadily, is from 0 to `count`.
    const auto keep = [&](bool rising, int count, auto index) {
      first = end_of(first, std::max(first, stop), [&](int j) { return rising ? index(j) < 0 : index(j) >= count; });
      stop = end_of(first, std::max(first, stop), [&](int j) { return rising ? index(j) < count : index(j) >= 0; });
    };
    keep(ray->across >= 0, tower.v.tiles * TILE, [&](int j) { return cell_at(j * ray->across) - tower.v.first_tile * TILE; });
    keep(ray->up >= 0, tower.slabs, [&](int j) { return slab_at(j * ray->up) - tower.first_slab; });
    for (; first < stop; first = legs.back().stop) legs.push_back({ray, first, std::min(stop, shell_around(first)[1])});
  }
  return legs;
}

// Cuts the lattice of one shell's legs into patches, and keeps those that would save time.
void add_patches(const LatticeKernel& kernel, const std::vector<Leg*>& legs, std::vector<Patch>& patches) {
  constexpr int MOST_UP = 72, NODES = 3200, MOST_LEGS = 1 << 16;  // of a patch. Each leg takes up to 600 bytes
  constexpr double NODE = 2.2, CELL = 2.5, PLANE = 600;  // nanoseconds
  const int inner = shell_around(legs[0]->first)[0];
  int farthest = 1;
  int64_t steps = 0;
  for (const Leg* leg : legs) farthest = std::max({farthest, -leg->first, leg->stop}), steps += leg->stop - leg->first;
  if (steps * kernel.step_saving < SWEEP * 4 * PLANE) return;
  const double sign = inner < 0 ? -1 : 1;
  const Patch blank{legs[0]->ray->density, inner, {sign * kernel.axes[0].spacing / farthest, sign * kernel.axes[1].spacing / farthest}};

  NodeBox all;
  std::vector<std::array<int, 2>> nodes(legs.size());
  for (size_t i = 0; i < legs.size(); ++i) all.include(nodes[i] = blank.node_of(*legs[i]->ray));
  const auto parts = [](int size, int most) { return (size + most - 1) / most; };
  const int wide = all.high[0] - all.low[0] + 1, tall = all.high[1] - all.low[1] + 1;
  const int rows = parts(tall, MOST_UP), height = parts(tall, rows);
  const int columns = parts(wide, std::max(80, NODES / (height + GROUP))), width = parts(wide, columns);
  std::vector<Patch> found(size_t(rows) * columns, blank);
  for (size_t i = 0; i < legs.size(); ++i) {
    const int place = (nodes[i][0] - all.low[0]) / width * rows + (nodes[i][1] - all.low[1]) / height;
    if (found[place].legs.size() == MOST_LEGS) found.push_back(std::exchange(found[place], blank));
    found[place].add(legs[i], nodes[i]);
  }

  for (Patch& patch : found) {
    if (patch.legs.empty()) continue;
    patch.saving = patch.steps * kernel.step_saving;
    patch.each_sweep([&](int from, int to, const NodeBox& box) {
      const auto v = patch.reach(kernel, box, 0, from, to), w = patch.reach(kernel, box, 1, from, to);
      const double cells = (v[1] - v[0] + PANEL) * (w[1] - w[0] + GROUP / 2);
      patch.saving -= (to - from) * (NODE * box.nodes(0) * (box.nodes(1) + PANEL / 2) + CELL * cells + PLANE);
    });
    if (patch.saving > 0) patches.push_back(std::move(patch));
  }
}

// The patches that would save time, in their order along u.
std::vector<Patch> patches_of(const LatticeKernel& kernel, std::vector<Leg>& legs) {
  struct Shell {
    int inner, density;
    std::vector<Leg*> legs;
  };
  std::vector<Shell> shells;
  for (Leg& leg : legs) {
    const int inner = shell_around(leg.first)[0], density = leg.ray->density;
    const auto own = std::find_if(shells.rbegin(), shells.rend(), [&](const Shell& e) { return e.inner == inner && e.density == density; });
    (own == shells.rend() ? shells.emplace_back(Shell{inner, density, {}}) : *own).legs.push_back(&leg);
  }
  std::stable_sort(shells.begin(), shells.end(), [](const Shell& a, const Shell& b) { return a.inner * b.density < b.inner * a.density; });
  std::vector<Patch> patches;
  for (const Shell& shell : shells) add_patches(kernel, shell.legs, patches);
  return patches;
}

// Shares patches among volumes that each fit in memory. Every volume but the first costs one more
// transform of the tower, so it is dropped unless it saves more than that.
std::vector<Volume> volumes_for(const Kernel& kernel, const Tower& tower, const std::vector<Patch>& patches) {
  const double price = 3.0 * tower.u.points * tower.v.points * (tower.slabs + 2 * GROUP);  // nanoseconds
  std::vector<Volume> volumes;
  const auto close = [&] {
    if (volumes.size() > 1 && volumes.back().saving < price) volumes.pop_back();
  };
  volumes.emplace_back(kernel, tower);
  for (const Patch& patch : patches) {
    if (volumes.back().admit(patch) || volumes.back().patches.empty()) continue;
    if (Volume next(kernel, tower); next.admit(patch)) close(), volumes.push_back(std::move(next));
  }
  close();
  return volumes;
}
