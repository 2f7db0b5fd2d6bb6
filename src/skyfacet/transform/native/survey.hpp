// Finds which towers some tracks and rays cross, and the smallest box around them in each.
// Included by module.cpp, after its array types.

class Survey {
  using Index = std::array<int, 3>;

 public:
  // Towers are `size` tiles or slabs wide, from `origin` on. The outermost of `count` have no end.
  Survey(Index origin, Index size, Index count) : origin(origin), size(size), count(count) {
    for (int axis = 0; axis < 3; ++axis) require(size[axis] > 0 && count[axis] > 0, "a survey needs a tower");
  }

  void add_tracks(Packed<double> rates, Packed<int64_t> counts, Packed<double> nodes) {
    require(rates.size() == 3 * counts.size(), "one rate for each row and axis");
    py::gil_scoped_release release;
    for (py::ssize_t row = 0; row < counts.size(); ++row) {
      const Track track = checked_track(rates.data() + 3 * row, counts.data()[row], nodes);
      add(0, counts.data()[row], [&](int k) { return place_of(track, k); });
    }
  }

  void add_rays(const py::array& table) {
    const Rays rays(table);
    py::gil_scoped_release release;
    for (const Ray& ray : rays) add(ray.first, ray.stop, [&](int step) { return ray.place(step); });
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
  template <typename PlaceOf>
  void add(int first, int stop, PlaceOf place_of) {
    const auto at = [&](int k) {
      const Place place = place_of(k);
      return Index{place.tile_u, place.tile_v, place.slab};
    };
    while (first < stop) {
      const Index start = at(first);
      if (!last || !last->owns(start)) last = &box_around(start);
      last->include(start);
      if (++first == stop) return;
      first = end_of(first, stop, [&](int k) { return last->owns(at(k)); });
      last->include(at(first - 1));
    }
  }

  Box& box_around(const Index& at) {
    Index index;
    for (int axis = 0; axis < 3; ++axis)
      index[axis] = std::clamp((at[axis] - origin[axis]) / size[axis], 0, count[axis] - 1);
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
