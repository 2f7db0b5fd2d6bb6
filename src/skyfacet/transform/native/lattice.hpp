// Merging many rays into a lattice of a few, and the adjoint. A ray has the same 8 x 8 taps at all
// its steps, so this is a matrix product on whole blocks.

constexpr int BLOCK_VECTORS = 2 * BLOCK / WIDTH;

struct Member {
  alignas(64) double across[GROUP], up[GROUP];  // its taps
  double* values;                               // of the lattice's first block, if it had that
  int first_block, stop_block, node;            // the last is where its first tap goes
};

// One block of a ray, and its weights for the nodes [up][across] that it reaches.
struct Share {
  Vector* values;
  const double* weights;
};

// So many blocks of sums fill most of the registers. Each block that is loaded serves them all.
constexpr int HELD_BLOCKS = std::max(1, REGISTERS / 2 / BLOCK_VECTORS);

template <int Count>
__attribute__((always_inline)) inline void add_scaled(const Vector* block, const double* const (&weights)[Count], int at,
                                                      Vector (&sums)[Count][BLOCK_VECTORS]) {
#pragma GCC unroll 8
  for (int i = 0; i < BLOCK_VECTORS; ++i) {
    const Vector value = in_register(block[i]);
#pragma GCC unroll 8
    for (int k = 0; k < Count; ++k) sums[k][i] += value * weights[k][at];
  }
}

// Adds one block of each of these rays, which share their nodes, to the same block of the lattice.
inline void add_blocks(const Share* shares, int count, Vector* corner, size_t row) {
  for (int node = 0; node < GROUP * GROUP; node += HELD_BLOCKS) {
    Vector *const nodes = corner + node / GROUP * row + node % GROUP * BLOCK_VECTORS, sums[HELD_BLOCKS][BLOCK_VECTORS] = {};
    const Share* share = shares;
    do {
      const double* weights[HELD_BLOCKS];
      for (int k = 0; k < HELD_BLOCKS; ++k) weights[k] = share->weights + k;
      add_scaled(share->values, weights, node, sums);
    } while (++share < shares + count);
#pragma GCC unroll 16
    for (int i = 0; i < HELD_BLOCKS * BLOCK_VECTORS; ++i) nodes[i] += sums[i / BLOCK_VECTORS][i % BLOCK_VECTORS];
  }
}

// The adjoint.
template <int Count = std::min(4, 12 / BLOCK_VECTORS)>
inline void take_blocks(const Share* shares, int count, const Vector* corner, size_t row) {
  for (; count >= Count; count -= Count, shares += Count) {
    Vector sums[Count][BLOCK_VECTORS] = {};
    const double* weights[Count];
    for (int k = 0; k < Count; ++k) weights[k] = shares[k].weights;
#pragma GCC unroll 1
    for (int q = 0; q < GROUP; ++q)
#pragma GCC unroll 8
      for (int p = 0; p < GROUP; ++p) add_scaled(corner + q * row + p * BLOCK_VECTORS, weights, q * GROUP + p, sums);
#pragma GCC unroll 16
    for (int i = 0; i < Count * BLOCK_VECTORS; ++i)
      store_past_cache((double*)(shares[i / BLOCK_VECTORS].values + i % BLOCK_VECTORS), sums[i / BLOCK_VECTORS][i % BLOCK_VECTORS]);
  }
  if constexpr (Count > 1) take_blocks<Count - 1>(shares, count, corner, row);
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
      alignas(64) double weights[TOGETHER][GROUP * GROUP];
      for (size_t i = first; i < stop; ++i)
        for (int k = 0; k < GROUP * GROUP; k += WIDTH)
          lanes(weights[i - first], k) = lanes(present[i]->across, k % GROUP) * present[i]->up[k / GROUP];
      for (int block = start; block < end; ++block) {
        const size_t at = size_t(2 * BLOCK) * block;
        Vector* const corner = (Vector*)(lattice.values + block * lattice.block_doubles()) + node * BLOCK_VECTORS;
        for (int q = 0; q < GROUP; ++q)
          for (int line = 0; line < 2; ++line)
            __builtin_prefetch((double*)(corner + q * row + (GROUP + 2) * BLOCK_VECTORS) + 8 * line, Grid);
        Share reaching[TOGETHER];
        int reached = 0;
        for (size_t i = first; i < stop; ++i) {
          const Member* const later = present[std::min(found, i + std::max<size_t>(AHEAD / 2, stop - first))];
          if (Grid) __builtin_prefetch(later->values + at), __builtin_prefetch(later->values + at + 8);
          __builtin_prefetch((const char*)present[std::min(found, i + 2 * TOGETHER)] + 64 * std::min(2, block - start));
          reaching[reached] = {(Vector*)(present[i]->values + at), weights[i - first]};
          reached += (present[i]->first_block <= block) & (block < present[i]->stop_block);
        }
        if (reached) Grid ? add_blocks(reaching, reached, corner, row) : take_blocks(reaching, reached, corner, row);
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
