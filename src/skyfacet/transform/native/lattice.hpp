// Merging many rays into a lattice of a few, and the adjoint. A ray has the same 8 x 8 taps at all
// its steps, so this is a matrix product on whole blocks.

constexpr int BLOCK_VECTORS = 2 * BLOCK / WIDTH;

struct Member {
  alignas(64) double across[GROUP], up[GROUP];  // its taps
  double* values;                               // of the lattice's first block, if it had that
  int first_block, stop_block, node;            // the last is where its first tap goes
};

// Adds one block of each of these rays, which share their nodes, to the same block of the lattice.
inline void add_block(const Member* const* members, int count, size_t at, Vector* corner, size_t row) {
  constexpr int HELD = REGISTERS / 16;  // vectors of each node
  for (int q = 0; q < GROUP; ++q)
    for (int first = 0; first < BLOCK_VECTORS; first += HELD) {
      Vector *const nodes = corner + q * row + first, sums[GROUP][HELD];
#pragma GCC unroll 16
      for (int i = 0; i < GROUP * HELD; ++i) sums[i / HELD][i % HELD] = nodes[i / HELD * BLOCK_VECTORS + i % HELD];
      int m = 0;
      do {
        const Member& member = *members[m];
        Vector values[HELD];
        for (int h = 0; h < HELD; ++h) values[h] = ((const Vector*)(member.values + at))[first + h] * member.up[q];
#pragma GCC unroll 16
        for (int i = 0; i < GROUP * HELD; ++i) sums[i / HELD][i % HELD] += values[i % HELD] * member.across[i / HELD];
      } while (++m < count);
#pragma GCC unroll 16
      for (int i = 0; i < GROUP * HELD; ++i) nodes[i / HELD * BLOCK_VECTORS + i % HELD] = sums[i / HELD][i % HELD];
    }
}

// The adjoint, for one ray.
inline void take_block(const Member& member, size_t at, const Vector* corner, size_t row) {
  constexpr int HELD = REGISTERS / 16;
  for (int first = 0; first < BLOCK_VECTORS; first += HELD) {
    Vector sums[GROUP][HELD] = {};
#pragma GCC unroll 8
    for (int q = 0; q < GROUP; ++q)
#pragma GCC unroll 16
      for (int i = 0; i < GROUP * HELD; ++i)
        sums[i / HELD][i % HELD] += corner[q * row + i / HELD * BLOCK_VECTORS + first + i % HELD] * member.up[q];
    for (int h = 0; h < HELD; ++h) {
      Vector total = sums[0][h] * member.across[0];
#pragma GCC unroll 8
      for (int p = 1; p < GROUP; ++p) total += sums[p][h] * member.across[p];
      store_past_cache(member.values + at + (first + h) * WIDTH, total);
    }
  }
}

// The rays' taps and nodes, in the order that nodes have in memory.
std::vector<Member> members_of(const RayLattice& lattice, const Ray* rays, size_t count, double* store) {
  const auto position = [&](const Ray& ray, int axis) {
    return ((axis ? ray.up : ray.across) - lattice.origin[axis]) / lattice.spacing[axis] - (GROUP / 2 - 1);
  };
  std::vector<uint64_t> order(count);
  for (size_t i = 0; i < count; ++i) {
    const double p = position(rays[i], 0), q = position(rays[i], 1);
    if (!(p >= 0 && p < lattice.nodes[0] - GROUP + 1 && q >= 0 && q < lattice.nodes[1] - GROUP + 1) ||
        block_at(rays[i].first) < lattice.first_block ||
        block_at(rays[i].stop - 1) >= lattice.first_block + lattice.blocks)
      throw std::out_of_range("a ray lies outside its lattice");
    order[i] = uint64_t(int(q) * lattice.nodes[0] + int(p)) << 32 | i;
  }
  std::sort(order.begin(), order.end());
  std::vector<Member> members(count);
  for (size_t i = 0; i < count; ++i) {
    const Ray& ray = rays[uint32_t(order[i])];
    Member& member = members[i];
    member.node = order[i] >> 32;
    taps_at(lattice.terms, 2 * (position(ray, 0) - member.node % lattice.nodes[0]) - 1, member.across);
    taps_at(lattice.terms, 2 * (position(ray, 1) - member.node / lattice.nodes[0]) - 1, member.up);
    member.values = ray.block(store, lattice.first_block);
    member.first_block = block_at(ray.first) - lattice.first_block;
    member.stop_block = block_at(ray.stop - 1) + 1 - lattice.first_block;
  }
  return members;
}

// A few blocks at a time, so that the nodes that neighbouring rays share stay in cache.
template <bool Grid>
void merge(const RayLattice& lattice, const Ray* rays, size_t count, double* store) {
  constexpr int STRETCH = 4, TOGETHER = 24, AHEAD = 6;
  const std::vector<Member> members = members_of(lattice, rays, count, store);
  std::vector<std::array<int, 2>> spans;  // kept apart, to be scanned quickly
  for (const Member& member : members) spans.push_back({member.first_block, member.stop_block});
  std::vector<const Member*> present(count + AHEAD);
  const size_t row = size_t(lattice.nodes[0]) * BLOCK_VECTORS;

  for (int start = 0; start < lattice.blocks; start += STRETCH) {
    const int end = std::min(start + STRETCH, lattice.blocks);
    size_t found = 0;
    for (size_t i = 0; i < count; ++i) present[found] = &members[i], found += (spans[i][0] < end) & (spans[i][1] > start);
    std::fill_n(present.begin() + found, AHEAD, members.data());

    for (size_t first = 0, stop; first < found; first = stop) {
      const int node = present[first]->node;
      for (stop = first; stop < std::min(found, first + TOGETHER) && present[stop]->node == node;) ++stop;
      for (int block = start; block < end; ++block) {
        const size_t at = size_t(2 * BLOCK) * block;
        Vector* const corner = (Vector*)(lattice.values + block * lattice.block_doubles()) + node * BLOCK_VECTORS;
        for (int q = 0; q < GROUP; ++q)
          for (int line = 0; line < 2; ++line)
            __builtin_prefetch((double*)(corner + q * row + (GROUP + 2) * BLOCK_VECTORS) + 8 * line, Grid);
        const Member* reaching[TOGETHER];
        int reached = 0;
        for (size_t i = first; i < stop; ++i) {
          const Member* const later = present[std::min(found, i + std::max<size_t>(AHEAD / 2, stop - first))];
          if (Grid) __builtin_prefetch(later->values + at), __builtin_prefetch(later->values + at + 8);
          __builtin_prefetch((const char*)present[std::min(found, i + 2 * TOGETHER)] + 64 * std::min(2, block - start));
          reaching[reached] = present[i], reached += (present[i]->first_block <= block) & (block < present[i]->stop_block);
        }
        if (Grid && reached) add_block(reaching, reached, at, corner, row);
        for (int i = 0; !Grid && i < reached; ++i) take_block(*reaching[i], at, corner, row);
      }
    }
  }
  finish_streaming();
}

// Filters `count` vectors in place, which lie `stride` apart. `line` has zeros around their copy.
inline void filter_nodes(const double* filter, Vector* values, int count, size_t stride, Vector* line) {
  constexpr int HELD = 8;
  for (int i = 0; i < count; ++i) line[LATTICE_REACH + i] = values[i * stride];
  for (int first = 0; first < count; first += HELD) {
    Vector sums[HELD] = {};
#pragma GCC unroll 28
    for (int i = 0; i < HELD + 2 * LATTICE_REACH; ++i) {
      const Vector value = in_register(line[first + i]);
#pragma GCC unroll 8
      for (int k = 0; k < HELD; ++k)
        if (const int apart = std::abs(i - k - LATTICE_REACH); apart <= LATTICE_REACH) sums[k] += value * filter[apart];
    }
#pragma GCC unroll 8
    for (int k = 0; k < HELD; ++k)
      if (first + k < count) values[(first + k) * stride] = sums[k];
  }
}

// Undoes the taper of the kernel along both axes. It is its own adjoint.
void filter_lattice(const RayLattice& lattice) {
  const auto [across, up] = lattice.nodes;
  const size_t row = size_t(across) * BLOCK_VECTORS, pad = 2 * LATTICE_REACH + 8;
  Vectors scratch;
  Vector* const lines = scratch.at_least(across + up + 2 * pad);
  std::fill_n(lines, across + up + 2 * pad, Vector{});
  for (int block = 0; block < lattice.blocks; ++block) {
    Vector* const values = (Vector*)(lattice.values + block * lattice.block_doubles());
    for (int q = 0; q < up; ++q)
      for (int i = 0; i < BLOCK_VECTORS; ++i) filter_nodes(lattice.filter, values + q * row + i, across, BLOCK_VECTORS, lines);
    for (size_t i = 0; i < row; ++i) filter_nodes(lattice.filter, values + i, up, row, lines + across + pad);
  }
}
