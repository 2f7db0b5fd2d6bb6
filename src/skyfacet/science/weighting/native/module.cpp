// Walks samples over the cells of the weight grid, of which only some square pages are in memory.
// _native.pyi documents each call.
//
// A row's channels lie on a line, so they come in runs that share a page, and only the ends of each
// run need to be looked up.
#include "arrays.hpp"
#include "choice.hpp"
#include "data.hpp"

namespace {

class PagedGrid {
 public:
  PagedGrid(Packed<int64_t> by_y, Packed<int64_t> by_x, int side, int cells)
      : along_y(by_y.data(), by_y.data() + by_y.size()), along_x(by_x.data(), by_x.data() + by_x.size()),
        side(side), cells(cells) {
    require(side > 0 && cells > 0 && int64_t(side + 1) * cells < INT32_MAX && by_y.size() * side >= cells / 2 &&
                by_x.size() * side >= cells, "the pages must cover the grid");
    const auto [least_y, most_y] = std::minmax_element(along_y.begin(), along_y.end());
    const auto [least_x, most_x] = std::minmax_element(along_x.begin(), along_x.end());
    require(*least_y >= 0 && *least_x >= 0 && *most_y + *most_x < INT32_MAX, "a page is out of range");
    seen.resize(*most_y + *most_x + 1);
  }

  Packed<int64_t> scale(Packed<double> uvw, Packed<double> per_metre, Packed<float> weights, Packed<int32_t> slots,
                        Packed<float> pool, Packed<float> out) {
    require(size_t(slots.size()) >= seen.size(), "every page needs an entry");
    require(out.size() == uvw.size() / 3 * per_metre.size(), "out is [row, channel]");
    float* const all = out.mutable_data();
    std::vector<int64_t> found;
    walk(uvw, per_metre, weights, [&](const Stretch& run) {
      note_page(run, found);
      if (const float* const page = find(run.page, slots, pool.data(), pool.size()))
        loops->scale(run.line, per_metre.data() + run.first, run.stop - run.first, page,
                     run.weights + run.first * run.by_channel, run.by_channel, all + run.row * per_metre.size() + run.first);
    });
    return noted_pages(found);
  }

 private:
  // Consecutive channels of one row, which lie in one page.
  struct Stretch {
    PageLine line;
    py::ssize_t row;
    const float* weights;
    bool by_channel;
    int first, stop;
    int64_t page;

    float weight(int channel) const { return weights[channel * by_channel]; }
  };

  void note_page(const Stretch& run, std::vector<int64_t>& found) {
    if (seen[run.page]) return;
    for (int k = run.first; k < run.stop; ++k)
      if (run.weight(k) > 0) return seen[run.page] = true, found.push_back(run.page);
  }

  Packed<int64_t> noted_pages(const std::vector<int64_t>& found) {
    for (const int64_t page : found) seen[page] = false;
    return Packed<int64_t>(found.size(), found.data());
  }

  template <typename T>
  T* find(int64_t page, const Packed<int32_t>& slots, T* pool, py::ssize_t size) const {
    const py::ssize_t slot = py::ssize_t(slots.data()[page]) - 1;
    return slot >= 0 && (slot + 1) * side * side <= size ? pool + slot * side * side : nullptr;
  }

  template <typename Visit>
  void walk(const Packed<double>& uvw, const Packed<double>& per_metre, const Packed<float>& weights,
            Visit visit) const {
    const py::ssize_t rows = uvw.size() / 3, channels = per_metre.size();
    const bool by_channel = weights.size() != rows;
    require(weights.size() == rows * (by_channel ? channels : 1), "weights do not match");
    const double *const baselines = uvw.data(), *const scales = per_metre.data();
    require(std::all_of(scales, scales + channels, [](double each) { return each > 0; }), "scales must be positive");
    py::gil_scoped_release release;
    std::vector<int> ends;  // of the spans of channels whose frequencies only rise, or only fall
    for (int first = 0; first < channels; ends.push_back(first))
      first = std::max(std::is_sorted_until(scales + first, scales + channels),
                       std::is_sorted_until(scales + first, scales + channels, std::greater())) - scales;

    for (py::ssize_t row = 0; row < rows; ++row) {
      const double sign = baselines[3 * row + 1] < 0 ? -1 : 1, middle = cells / 2;
      const double u = sign * baselines[3 * row], v = sign * baselines[3 * row + 1];
      const auto lies_in = [&](int k, double left, double bottom, double right, double top) {
        const double x = rounded(u * scales[k]) + middle, y = v * scales[k];
        return (x >= left) & (x < right) & (y >= bottom) & (y < top);
      };
      int first = 0;
      for (const int end : ends)
        while (first < end) {
          if (!lies_in(first, 0, 0, cells, middle)) {
            ++first;
            continue;
          }
          const int x = int(rounded(u * scales[first]) + middle) / side, y = int(v * scales[first]) / side;
          const int left = x * side, bottom = y * side, right = std::min(left + side, cells), top = std::min(bottom + side, cells / 2);
          const int stop = end_of(first + 1, end, [&](int k) { return lies_in(k, left, bottom, right, top); });
          const PageLine line{u, v, middle, side, bottom * side + left};
          visit(Stretch{line, row, weights.data() + row * (by_channel ? channels : 1), by_channel, first, stop, along_y[y] + along_x[x]});
          first = stop;
        }
    }
  }

  const std::vector<int64_t> along_y, along_x;
  const int side, cells;
  std::vector<bool> seen;  // by page; all false between calls
};

std::array<int64_t, 2> add_weights(Packed<double> uvw, Packed<double> per_metre, Strided<float> weights, int cells,
                                   Packed<int32_t> slots, Packed<int32_t> numbers, Packed<double> sums, int used, int64_t first) {
  const Samples rows = Rows(weights).plain();
  const int channels = per_metre.size(), across = (cells + Patches::SIDE - 1) / Patches::SIDE;
  require(channels && uvw.size() == 3 * rows.rows && (rows.channels == 1 || rows.channels == channels), "weights do not match");
  require(cells > 0 && cells % 2 == 0 && slots.size() < INT32_MAX &&
              slots.size() > int64_t(across) * ((cells / 2 + Patches::SIDE - 1) / Patches::SIDE), "every patch needs an entry");
  require(0 < used && 0 <= first && sums.size() == numbers.size() * Patches::SIDE * Patches::SIDE, "bad sums");
  std::vector<double> scales(per_metre.data(), per_metre.data() + channels);
  require(std::all_of(scales.begin(), scales.end(), [](double each) { return each > 0; }), "scales must be positive");
  scales.resize(channels + 8);
  Patches patches{cells, across, slots.mutable_data(), numbers.mutable_data(), sums.mutable_data(), used, int(numbers.size())};
  py::gil_scoped_release release;
  const int64_t stop = loops->add_weights(patches, uvw.data(), scales.data(), channels, rows, first);
  return {patches.used, stop};
}

}  // namespace

PYBIND11_MODULE(_native, module) {
  choose_loops(module);
  module.attr("PATCH") = Patches::SIDE;
  module.def("add_weights", add_weights, "uvw"_a, "per_metre"_a, "weights"_a, "cells"_a, "slots"_a.noconvert(),
             "numbers"_a.noconvert(), "sums"_a.noconvert(), "used"_a, "first"_a);
  py::class_<PagedGrid>(module, "PagedGrid")
      .def(py::init<Packed<int64_t>, Packed<int64_t>, int, int>())
      .def("scale", &PagedGrid::scale, "uvw"_a, "per_metre"_a, "weights"_a, "slots"_a, "pool"_a,
           "out"_a.noconvert());
}
