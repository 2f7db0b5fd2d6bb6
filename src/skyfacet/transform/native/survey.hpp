// Finds which towers some tracks and rays cross, and the smallest box around them in each.
// Included by module.cpp, after its array types.

class Survey {
  using Index = std::array<int, 3>;
  static constexpr double ONE = 1;

 public:
  // Towers are `size` tiles or slabs wide, from `origin` on. The outermost of `count` have no end.
  Survey(Index origin, Index size, Index count) : origin(origin), size(size), count(count) {
    for (int axis = 0; axis < 3; ++axis) require(size[axis] > 0 && count[axis] > 0, "a survey needs a tower");
  }

  void add_tracks(Packed<double> rates, Packed<int64_t> counts, Packed<double> nodes) {
    require(rates.size() == 3 * counts.size(), "one rate for each row and axis");
    py::gil_scoped_release release;
    const double *const rate = rates.data(), *const node = nodes.data();
    const int64_t *const count = counts.data(), rows = counts.size();
    // Often one tower holds them all, which is quicker to find out.
    Track corners[2] = {{{INFINITY, INFINITY, INFINITY}, &ONE}, {{-INFINITY, -INFINITY, -INFINITY}, &ONE}};
    double poison = 0;  // becomes NaN with any position, which min and max would pass over
    for (int64_t row = 0; row < rows; ++row) {
      require(0 <= count[row] && count[row] <= nodes.size(), "a count is out of range");
      for (int axis = 0; count[row] && axis < 3; ++axis) {
        const double a = rate[3 * row + axis] * node[0], b = rate[3 * row + axis] * node[count[row] - 1];
        double &low = corners[0].rate[axis], &high = corners[1].rate[axis];
        low = std::min(low, std::min(a, b)), high = std::max(high, std::max(a, b)), poison += a - b;
      }
    }
    if (corners[0].rate[0] == INFINITY && poison == 0) return;
    for (const Track& corner : corners)
      for (double position : corner.rate) require(std::abs(position) + 0 * poison < 1e9, "a sample lies absurdly far out");
    const Index low = index_of(place_of(corners[0], 0)), high = index_of(place_of(corners[1], 0));
    if (position_of(low) == position_of(high)) return box_around(low).include(low), box_around(high).include(high);
    for (int64_t row = 0; row < rows; ++row) {
      const Track track{{rate[3 * row], rate[3 * row + 1], rate[3 * row + 2]}, node};
      add(0, count[row], [&](int k) { return place_of(track, k); }, [](const Box&) { return -INFINITY; });
    }
  }

  void add_rays(const py::array& table) {
    const Rays rays(table);
    py::gil_scoped_release release;
    for (const Ray& ray : rays)
      add(ray.first, ray.stop, [&](int step) { return ray.place(step); }, [&](const Box& box) {
        const auto leaves = [&](int axis, double rate, double shift) { return rate ? ((rate > 0 ? box.stop : box.first)[axis] - shift) / rate : INFINITY; };
        return std::min({leaves(0, 1. / ray.density, 0), leaves(1, ray.across / TILE, 0), leaves(2, ray.up, 0.5)});
      });
  }

  // [tower, (its index, the box's least corner, the greatest), axis], in order of w, v and u.
  Packed<int64_t> boxes() const {
    Packed<int64_t> out({py::ssize_t(found.size()), py::ssize_t(3), py::ssize_t(3)});
    int64_t* next = out.mutable_data();
    for (const auto& [key, box] : found)
      for (const Index& triple : {Index{key[2], key[1], key[0]}, box.low, box.high})
        next = std::copy(triple.begin(), triple.end(), next);
    return out;
  }

 private:
  struct Box {
    Index low{INT_MAX, INT_MAX, INT_MAX}, high{INT_MIN, INT_MIN, INT_MIN};  // of its samples
    Index first, stop;  // of all that belongs to its tower

    bool owns(const Index& at) const {
      bool inside = true;
      for (int axis = 0; axis < 3; ++axis) inside &= (at[axis] >= first[axis]) & (at[axis] < stop[axis]);
      return inside;
    }
    void include(const Index& at) {
      for (int axis = 0; axis < 3; ++axis)
        low[axis] = std::min(low[axis], at[axis]), high[axis] = std::max(high[axis], at[axis]);
    }
  };

  // A straight line enters each tower once, so only the ends of its part in each matter.
  // `leaving` guesses where it leaves one, which shortens the search.
  template <typename PlaceOf, typename Leaving>
  void add(int first, int stop, PlaceOf place_of, Leaving leaving) {
    const auto at = [&](int k) { return index_of(place_of(k)); };
    while (first < stop) {
      const Index start = at(first);
      if (!last || !last->owns(start)) last = &box_around(start);
      last->include(start);
      if (++first == stop) return;
      const auto is_owned = [&](int k) { return last->owns(at(k)); };
      const int guess = std::clamp<double>(std::ceil(leaving(*last)), first, stop);
      const bool is_right = is_owned(guess - 1) && (guess == stop || !is_owned(guess));
      first = is_right ? guess : end_of(first, stop, is_owned);
      last->include(at(first - 1));
    }
  }

  static Index index_of(const Place& place) { return {place.tile_u, place.tile_v, place.slab}; }

  // Of the tower that owns a place.
  Index position_of(Index at) const {
    for (int axis = 0; axis < 3; ++axis) at[axis] = std::clamp((at[axis] - origin[axis]) / size[axis], 0, count[axis] - 1);
    return at;
  }

  Box& box_around(const Index& at) {
    const Index index = position_of(at);
    const auto [entry, is_new] = found.try_emplace({index[2], index[1], index[0]});
    for (int axis = 0; is_new && axis < 3; ++axis) {
      const int first = origin[axis] + index[axis] * size[axis];
      entry->second.first[axis] = index[axis] ? first : INT_MIN;
      entry->second.stop[axis] = index[axis] + 1 < count[axis] ? first + size[axis] : INT_MAX;
    }
    return entry->second;
  }

  const Index origin, size, count;
  std::map<Index, Box> found;
  Box* last = nullptr;
};
