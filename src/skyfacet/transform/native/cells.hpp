// Walks samples over the cells of the weight grid, of which only some pages are in memory.
// Included by module.cpp, after its array types.

class PagedGrid {
  struct Address {
    int32_t page, place;
  };

 public:
  PagedGrid(Packed<int64_t> by_y, Packed<int64_t> by_x, int page_cells) : page_cells(page_cells) {
    require(page_cells > 0, "a page has cells");
    const Address up = split(by_y, along_y), across = split(by_x, along_x);
    require(up.place + across.place < page_cells, "the terms carry into each other");
    seen.resize(size_t(up.page) + across.page + 1);
  }

  Packed<int64_t> pages(Packed<double> uvw, Packed<double> per_metre, Packed<float> weights) {
    std::vector<int64_t> found;
    walk(uvw, per_metre, weights, [&](py::ssize_t, Address cell, float) {
      if (!seen[cell.page]) seen[cell.page] = true, found.push_back(cell.page);
    });
    for (const int64_t page : found) seen[page] = false;
    return Packed<int64_t>(found.size(), found.data());
  }

  void add(Packed<double> uvw, Packed<double> per_metre, Packed<float> weights, Packed<int32_t> slots,
           Packed<double> pool) const {
    const auto find = finder(slots, pool.mutable_data(), pool.size());
    walk(uvw, per_metre, weights, [&](py::ssize_t, Address cell, float weight) {
      double* const sum = find(cell);
      require(sum, "a page has no slot");
      *sum += weight;
    });
  }

  void scale(Packed<double> uvw, Packed<double> per_metre, Packed<float> weights, Packed<int32_t> slots,
             Packed<float> pool, Packed<float> out) const {
    require(out.size() == uvw.size() / 3 * per_metre.size(), "out is [row, channel]");
    const auto find = finder(slots, pool.data(), pool.size());
    float* const scaled = out.mutable_data();
    walk(uvw, per_metre, weights, [&](py::ssize_t sample, Address cell, float weight) {
      if (const float* factor = find(cell)) scaled[sample] = weight * *factor;
    });
  }

 private:
  // Returns the greatest page and place.
  Address split(const Packed<int64_t>& terms, std::vector<Address>& out) const {
    Address most{0, 0};
    for (const int64_t* term = terms.data(); term < terms.data() + terms.size(); ++term) {
      require(*term >= 0 && *term / page_cells < INT32_MAX / 2, "a term is out of range");
      out.push_back({int32_t(*term / page_cells), int32_t(*term % page_cells)});
      most = {std::max(most.page, out.back().page), std::max(most.place, out.back().place)};
    }
    return most;
  }

  template <typename T>
  struct Finder {
    const int32_t* slots;
    T* pool;
    py::ssize_t count, page_cells;
    T* operator()(Address cell) const {
      const py::ssize_t slot = py::ssize_t(slots[cell.page]) - 1;
      return slot >= 0 && slot < count ? pool + slot * page_cells + cell.place : nullptr;
    }
  };

  template <typename T>
  Finder<T> finder(const Packed<int32_t>& slots, T* pool, py::ssize_t size) const {
    require(size_t(slots.size()) >= seen.size(), "every page needs an entry");
    return {slots.data(), pool, size / page_cells, page_cells};
  }

  template <typename Visit>
  void walk(const Packed<double>& uvw, const Packed<double>& per_metre, const Packed<float>& weights,
            Visit visit) const {
    const py::ssize_t rows = uvw.size() / 3, channels = per_metre.size();
    const py::ssize_t step = weights.size() != rows;  // from one channel's weight to the next
    require(weights.size() == rows * (step ? channels : 1), "weights do not match");
    const double *const baselines = uvw.data(), *const scales = per_metre.data();
    const float* own = weights.data();
    const double width = along_x.size(), height = along_y.size();
    py::gil_scoped_release release;
    for (py::ssize_t row = 0; row < rows; ++row, own += step ? channels : 1) {
      const double sign = baselines[3 * row + 1] < 0 ? -1 : 1;
      const double u = sign * baselines[3 * row], v = sign * baselines[3 * row + 1];
      for (py::ssize_t channel = 0; channel < channels; ++channel) {
        const double x = u * scales[channel] + width / 2, y = v * scales[channel];
        const float weight = own[channel * step];
        if (!(weight > 0 && x >= 0 && x < width && y >= 0 && y < height)) continue;
        const Address up = along_y[int(y)], across = along_x[int(x)];
        visit(row * channels + channel, Address{up.page + across.page, up.place + across.place}, weight);
      }
    }
  }

  const int page_cells;
  std::vector<Address> along_y, along_x;
  std::vector<bool> seen;  // by page; all false between calls
};
