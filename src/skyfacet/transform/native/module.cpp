// Python's view of the hot loops: checks shapes, releases the GIL, picks the instruction set.
// _native.pyi documents each call.
#include <pybind11/complex.h>
#include <pybind11/numpy.h>
#include <pybind11/pybind11.h>
#include <pybind11/stl.h>

#include <array>
#include <climits>
#include <cstring>
#include <memory>
#include <string>
#include <vector>

#if defined(__x86_64__)
#include <immintrin.h>
#endif

#include "data.hpp"

namespace py = pybind11;

namespace {

namespace portable {
constexpr auto NAME = "portable";
constexpr int WIDTH = 2, REGISTERS = 16;
template <typename Vector>
void store_past_cache(double* to, const Vector& value) { std::memcpy(to, &value, sizeof value); }
inline void finish_streaming() {}
#include "loops.hpp"
}  // namespace portable

#if defined(__x86_64__) && !defined(__clang__)
#pragma GCC push_options
#pragma GCC target("avx2,fma")
namespace avx2 {
constexpr auto NAME = "avx2";
constexpr int WIDTH = 4, REGISTERS = 16;
inline void store_past_cache(double* to, __m256d value) { _mm256_stream_pd(to, value); }
inline void finish_streaming() { _mm_sfence(); }
#include "loops.hpp"
}  // namespace avx2
#pragma GCC target("avx512f,avx512dq,avx512vl")
namespace avx512 {
constexpr auto NAME = "avx512";
constexpr int WIDTH = 8, REGISTERS = 32;
inline void store_past_cache(double* to, __m512d value) { _mm512_stream_pd(to, value); }
inline void finish_streaming() { _mm_sfence(); }
#include "loops.hpp"
}  // namespace avx512
#pragma GCC pop_options

std::vector<const Loops*> usable() {
  if (!__builtin_cpu_supports("avx2") || !__builtin_cpu_supports("fma")) return {&portable::LOOPS};
  if (!__builtin_cpu_supports("avx512dq") || !__builtin_cpu_supports("avx512vl"))
    return {&portable::LOOPS, &avx2::LOOPS};
  return {&portable::LOOPS, &avx2::LOOPS, &avx512::LOOPS};
}
#else
std::vector<const Loops*> usable() { return {&portable::LOOPS}; }
#endif

const Loops* loops = nullptr;

template <typename T>
using Packed = py::array_t<T, py::array::c_style>;
template <typename T>
using Strided = py::array_t<T, 0>;

void require(bool condition, const char* what) {
  if (!condition) throw std::invalid_argument(what);
}

std::vector<std::string> instruction_sets() {
  std::vector<std::string> names;
  for (const Loops* option : usable()) names.push_back(option->name);
  return names;
}

void use_instruction_set(const std::string& name) {
  for (const Loops* option : usable())
    if (name == option->name) return void(loops = option);
  throw std::invalid_argument("this processor lacks that instruction set");
}

using Triple = std::array<double, 3>;
using Span = std::array<int, 3>;  // first tile, tiles, period

constexpr size_t ALIGNMENT = 64, BLOCK_BYTES = 16 << 20;

size_t scratch_bytes(Span along_u, Span along_v, int points_u, int points_v, int slabs) {
  const int cells_u = along_u[1] * TILE + WIDEST - 1, cells_v = along_v[1] * TILE + WIDEST - 1;
  const Room room{cells_u, cells_v, points_u, points_v, std::max(along_u[2], along_v[2]), slabs};
  return room.all() + ALIGNMENT;
}

class Tracks {
 public:
  Tracks(Packed<double> across, Packed<double> up, Triple scale, Triple turns) : scale(scale) {
    kernel.support = across.size() / TERMS;
    require(kernel.support == GROUP || kernel.support == WIDEST, "bad support");
    for (int term = 0; term < TERMS; ++term) {
      for (int tap = 0; tap < kernel.support; ++tap) kernel.across[term][tap] = across.at(term, tap);
      for (int tap = 0; tap < GROUP; ++tap) kernel.up[term][tap] = up.at(term, tap);
    }
    std::copy(turns.begin(), turns.end(), kernel.turns);
  }

  py::object add(Packed<double> uvw, Packed<double> signs, Packed<int64_t> counts, Packed<double> nodes) {
    const py::ssize_t rows = signs.size(), stride = nodes.size();
    require(uvw.size() == 3 * rows && counts.size() == rows, "one uvw and count for each row");
    require(stride <= Run::MOST_NODES, "too many nodes");
    require(std::is_sorted(nodes.data(), nodes.data() + stride), "nodes must ascend");
    require(size + rows <= UINT32_MAX, "too many rows");
    reserve(size + rows);
    keep(nodes);
    Packed<double> values = allot(rows, stride);
    lay(uvw.data(), signs.data(), counts.data(), nodes.data(), values.mutable_data(), rows, stride);
    return values;
  }

  py::object cut(Packed<uint64_t> by_u, Packed<uint64_t> by_v, Packed<uint64_t> by_slab) {
    require(by_u.size() > high[0] - low[0] && by_v.size() > high[1] - low[1] &&
                by_slab.size() > high[2] - low[2], "the tables must cover the bounds");
    static_assert(sizeof(Run) == sizeof(uint64_t));
    Packed<uint64_t> runs(samples);  // pages that stay untouched cost nothing
    const uint64_t* tables[3] = {by_u.data(), by_v.data(), by_slab.data()};
    py::ssize_t count;
    {
      py::gil_scoped_release release;
      count = loops->cut(tracks(), size, tables, low.data(), (Run*)runs.mutable_data());
    }
    return runs[py::slice(0, count, 1)];
  }

  template <bool Grid>
  void tower(Packed<uint64_t> runs, uint64_t keys_per_slab,
              Packed<int64_t> edges, Span along_u, Span along_v,
              Packed<double> z, double height, Packed<Complex> image,
              Packed<uint8_t> scratch) {
    require(image.ndim() == 2 && z.size() == image.size(), "z and image are [y, x]");
    const Axis u(along_u[0], along_u[1], along_u[2], image.shape(1), kernel.support);
    const Axis v(along_v[0], along_v[1], along_v[2], image.shape(0), kernel.support);
    const int64_t *edge = edges.data(), *end = edge + edges.size();
    require(edges.ndim() == 2 && edges.shape(0) == u.tiles && edge < end, "edges are [strip, slab]");
    require(std::is_sorted(edge, end) && edge[0] >= 0 && end[-1] <= runs.size(),
            "edges must ascend within the runs");
    const Tower tower{u, v, int(edges.shape(1) - 1), edge,
                        reinterpret_cast<const Run*>(runs.data()), runs.size(),
                        key_shift(), keys_per_slab, z.data(), height,
                        Grid ? image.mutable_data() : const_cast<Complex*>(image.data())};
    void* cells = scratch.mutable_data();
    size_t bytes = scratch.size();
    require(std::align(ALIGNMENT, tower.room().all(), cells, bytes),
            "the scratch array is too small");
    py::gil_scoped_release release;
    (Grid ? loops->grid : loops->degrid)(kernel, tracks(), tower, (char*)cells);
  }

  int key_shift() const { return Run::SAMPLE_BITS + 64 - __builtin_clzll(size | 1); }

  std::array<int, 3> low{INT_MAX, INT_MAX, INT_MAX}, high{INT_MIN, INT_MIN, INT_MIN};
  py::ssize_t samples = 0;

 private:
  Track* tracks() const { return (Track*)storage.data(); }

  // NumPy asks for huge pages, which makes it several times faster to fill than a std::vector.
  void reserve(size_t count) {
    if (count * sizeof(Track) <= size_t(storage.nbytes())) return;
    Packed<uint8_t> larger(4 * count * sizeof(Track));
    std::copy_n(tracks(), size, (Track*)larger.mutable_data());
    storage = larger;
  }

  // Values come from a few large blocks, for the same reason, and because gridding visits them in
  // no order: with small pages most visits would miss the page table's cache.
  Packed<double> allot(py::ssize_t rows, py::ssize_t stride) {
    const py::ssize_t count = 2 * rows * stride;
    const py::ssize_t fresh = std::min<py::ssize_t>(2 * samples, BLOCK_BYTES / sizeof(double));
    const std::vector<py::ssize_t> shape{rows, 2, stride};
    if (count > fresh / 8) return keep(Packed<double>(shape));  // so that little of a block is wasted
    if (used + count > block.size()) block = keep(Packed<double>(fresh)), used = 0;
    used += count;
    return Packed<double>(shape, block.data() + used - count, block);
  }

  Packed<double> keep(Packed<double> array) { return owners.push_back(array), array; }

  void lay(const double* uvw, const double* signs, const int64_t* counts, const double* nodes,
           double* values, py::ssize_t rows, py::ssize_t stride) {
    py::gil_scoped_release release;
    for (py::ssize_t row = 0; row < rows; ++row) {
      const double *at = uvw + 3 * row, sign = signs[row];
      const int64_t count = counts[row];
      require(0 < count && count <= stride, "a count is out of range");
      const Track track{{sign * at[0] * scale[0], sign * at[1] * scale[1], sign * at[2] * scale[2]},
                        nodes, values + 2 * row * stride, uint16_t(count), uint16_t(stride), float(sign)};
      include(track, 0);
      if (count > 1) include(track, count - 1);
      tracks()[size++] = track;
      samples += count;
      for (double* part : {track.values, track.values + stride}) std::fill(part + count, part + stride, 0.0);
    }
  }

  void include(const Track& track, int k) {
    for (double rate : track.rate)
      require(std::abs(rate * track.nodes[k]) < 1e9, "a sample lies absurdly far out");
    const Place place = place_of(track, k);
    const int along[3] = {place.tile_u, place.tile_v, place.slab};
    for (int axis = 0; axis < 3; ++axis)
      low[axis] = std::min(low[axis], along[axis]), high[axis] = std::max(high[axis], along[axis]);
  }

  const Triple scale;
  Kernel kernel;
  Packed<uint8_t> storage;
  size_t size = 0;
  Packed<double> block;
  py::ssize_t used = 0;
  std::vector<py::object> owners;  // of the memory that tracks point into
};

// The rows of a [row, channel] array whose channels are adjacent in memory.
template <typename T>
struct Rows {
  explicit Rows(const Strided<T>& array) {
    require(array.ndim() == 2 && (array.shape(1) == 1 || array.strides(1) == sizeof(T)),
            "channels must be adjacent in memory");
    start = (char*)array.data(), stride = array.strides(0);
    count = array.shape(0), channels = array.shape(1);
  }
  float* operator[](int64_t row) const {
    require(0 <= row && row < count, "no such row");
    return reinterpret_cast<float*>(start + row * stride);
  }
  void fetch(int64_t row) const {
    for (size_t at = 0; at < channels * sizeof(T); at += 64) __builtin_prefetch((char*)(*this)[row] + at);
  }
  char* start;
  py::ssize_t stride, count, channels;
};

void widen(Strided<std::complex<float>> visibilities, Strided<float> weights, Packed<int64_t> rows,
           Packed<double> out) {
  const Rows samples(visibilities);
  const Rows weight(weights);
  const py::ssize_t channels = samples.channels, count = rows.size();
  require(weight.channels == 1 || weight.channels == channels, "weights do not match");
  require(out.size() == 2 * count * channels, "out is [row, 2, channel]");
  py::gil_scoped_release release;
  for (py::ssize_t i = 0; i < count; ++i) {
    if (i + 1 < count) samples.fetch(rows.data()[i + 1]), weight.fetch(rows.data()[i + 1]);
    loops->widen(samples[rows.data()[i]], weight[rows.data()[i]], weight.channels == 1, channels,
                 out.mutable_data() + 2 * i * channels);
  }
}

void narrow(Packed<double> values, Packed<int64_t> rows, Strided<std::complex<float>> out) {
  const Rows samples(out);
  const py::ssize_t channels = samples.channels, count = rows.size();
  require(out.writeable() && values.size() == 2 * count * channels, "values are [row, 2, channel]");
  py::gil_scoped_release release;
  for (py::ssize_t i = 0; i < count; ++i)
    loops->narrow(values.data() + 2 * i * channels, channels, samples[rows.data()[i]]);
}

// Bin j of a contribution is bin (first + j) % period of the spectrum, which may stop short of that.
template <bool Add>
void trade_bins(Strided<Complex> spectrum, int period, std::vector<Packed<Complex>> contributions,
                std::vector<std::array<int64_t, 2>> firsts) {
  const Rows whole(spectrum);
  require(firsts.size() == contributions.size() && period > 0, "one first bin for each contribution");
  for (const auto& each : contributions) require(each.ndim() == 2, "a contribution is [y, x]");
  const auto wrap = [=](int64_t bin) { return (bin % period + period) % period; };
  py::gil_scoped_release release;
  for (size_t i = 0; i < firsts.size(); ++i) {
    const int64_t height = contributions[i].shape(0), width = contributions[i].shape(1);
    for (int64_t y = 0; y < height; ++y) {
      Complex* const ours = const_cast<Complex*>(contributions[i].data()) + y * width;
      const int64_t row = wrap(firsts[i][0] + y);
      if (!Add) std::fill_n(ours, width, 0);
      if (row >= whole.count) continue;
      Complex* const theirs = (Complex*)whole[row];
      for (int64_t start = -wrap(firsts[i][1]); start < width; start += period)
        for (int64_t x = std::max<int64_t>(start, 0); x < std::min(start + whole.channels, width); ++x)
          Add ? theirs[x - start] += ours[x] : ours[x] = theirs[x - start];
    }
  }
}

#include "cells.hpp"

Packed<Complex> phasors(Packed<double> turns, double scale) {
  Packed<Complex> out(std::vector<py::ssize_t>(turns.shape(), turns.shape() + turns.ndim()));
  {
    py::gil_scoped_release release;
    loops->phasors(turns.data(), scale, turns.size(), (double*)out.mutable_data());
  }
  return out;
}

Screen make_screen(Packed<double> y_squared, Packed<double> x_squared, double scale, double offset) {
  const double *y = y_squared.data(), *x = x_squared.data();
  const int columns = x_squared.size();
  Screen screen{{y, y + y_squared.size()}, {x, x + columns}, columns, scale, offset};
  screen.x_squared.resize(padded(columns), x_squared.at(columns - 1));
  return screen;
}

Packed<double> evaluate(const Screen& screen, const std::vector<double>& terms) {
  const int rows = screen.y_squared.size();
  Packed<double> out({rows, screen.columns});
  {
    py::gil_scoped_release release;
    for (int y = 0; y < rows; ++y) loops->evaluate(screen, y, terms, out.mutable_data(y));
  }
  return out;
}

class PrunedTransform {
 public:
  PrunedTransform(int size, int first, Packed<Complex> factors)
      : plan{Fft(size), first, {factors.data(), factors.data() + factors.size()}} {
    require(0 <= first && first + factors.size() <= size, "the points must lie within the period");
  }

  void to_image(Strided<Complex> grid, Strided<Complex> image, bool add) const {
    forward(grid, image, add, nullptr);
  }
  void to_grid(Strided<Complex> image, Strided<Complex> grid) const { back(image, grid, nullptr); }
  void fold(Strided<Complex> grid, const Screen& screen, Strided<double> pixels) const {
    forward(grid, pixels, true, &screen);
  }
  void unfold(Strided<double> pixels, const Screen& screen, Strided<Complex> grid) const {
    back(pixels, grid, &screen);
  }

 private:
  void forward(const py::array& grid, const py::array& image, bool add, const Screen* screen) const {
    check(grid, image, screen, image);
    py::gil_scoped_release release;
    loops->to_image(plan, lines(grid), lines(image), add, screen);
  }

  void back(const py::array& image, const py::array& grid, const Screen* screen) const {
    check(grid, image, screen, grid);
    py::gil_scoped_release release;
    loops->to_grid(plan, lines(image), lines(grid), screen);
  }

  void check(const py::array& grid, const py::array& image, const Screen* screen,
             const py::array& out) const {
    const size_t points = plan.factors.size();
    require(grid.ndim() == 2 && image.ndim() == 2 && grid.shape(0) == image.shape(0) &&
                grid.shape(1) <= plan.fft.size && size_t(image.shape(1)) == points,
            "the grid is [line, bin] and the image [line, point]");
    require(!screen || (screen->y_squared.size() == points && screen->columns == grid.shape(0)),
            "the screen is [point, line]");
    require(out.writeable(), "the output is read-only");
  }

  static Lines lines(const py::array& array) {
    return {(char*)array.data(), int(array.shape(0)), int(array.shape(1)), array.strides(0),
            array.strides(1)};
  }

  const Pruned plan;
};

}  // namespace

PYBIND11_MODULE(_native, module) {
  using namespace pybind11::literals;
  loops = usable().back();
  module.attr("GROUP") = GROUP;
  module.attr("WIDEST") = WIDEST;
  module.attr("TERMS") = TERMS;
  module.attr("BLOCK_BYTES") = BLOCK_BYTES;
  module.attr("TILE") = TILE;
  module.def("instruction_sets", instruction_sets);
  module.def("use_instruction_set", use_instruction_set);
  module.def("scratch_bytes", scratch_bytes);
  module.def("phasors", phasors, "turns"_a, "scale"_a = 1.0);
  // Arrays that are written must never be swapped for a converted copy.
  module.def("widen", widen, "visibilities"_a, "weights"_a, "rows"_a, "out"_a.noconvert());
  module.def("narrow", narrow, "values"_a, "rows"_a, "out"_a.noconvert());
  py::class_<PagedGrid>(module, "PagedGrid")
      .def(py::init<Packed<int64_t>, Packed<int64_t>, int>())
      .def("pages", &PagedGrid::pages)
      .def("add", &PagedGrid::add, "uvw"_a, "per_metre"_a, "weights"_a, "slots"_a, "pool"_a.noconvert())
      .def("scale", &PagedGrid::scale, "uvw"_a, "per_metre"_a, "weights"_a, "slots"_a, "pool"_a,
           "out"_a.noconvert());
  py::class_<Screen>(module, "Screen").def(py::init(&make_screen)).def("evaluate", evaluate);
  py::class_<PrunedTransform>(module, "PrunedTransform")
      .def(py::init<int, int, Packed<Complex>>())
      .def("to_image", &PrunedTransform::to_image, "grid"_a, "image"_a.noconvert(), "add"_a = false)
      .def("to_grid", &PrunedTransform::to_grid, "image"_a, "grid"_a.noconvert())
      .def("fold", &PrunedTransform::fold, "grid"_a, "screen"_a, "pixels"_a.noconvert())
      .def("unfold", &PrunedTransform::unfold, "pixels"_a, "screen"_a, "grid"_a.noconvert());
  module.def("add_bins", trade_bins<true>, "spectrum"_a.noconvert(), "period"_a, "contributions"_a, "firsts"_a);
  module.def("copy_bins", trade_bins<false>, "spectrum"_a, "period"_a, "contributions"_a.noconvert(), "firsts"_a);
  py::class_<Tracks>(module, "Tracks")
      .def(py::init<Packed<double>, Packed<double>, Triple, Triple>())
      .def_readonly("low", &Tracks::low)
      .def_readonly("high", &Tracks::high)
      .def_readonly("samples", &Tracks::samples)
      .def_property_readonly("key_shift", &Tracks::key_shift)
      .def("add", &Tracks::add, "uvw"_a, "signs"_a, "counts"_a, "nodes"_a)
      .def("cut", &Tracks::cut)
      .def("grid", &Tracks::tower<true>, "runs"_a, "keys_per_slab"_a, "edges"_a,
           "along_u"_a, "along_v"_a, "z"_a, "height"_a, "image"_a.noconvert(), "scratch"_a)
      .def("degrid", &Tracks::tower<false>);
}
