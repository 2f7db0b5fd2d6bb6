// Python's view of the hot loops: checks shapes, releases the GIL, picks the instruction set.
// _native.pyi documents each call.
#include <pybind11/complex.h>
#include <pybind11/numpy.h>
#include <pybind11/pybind11.h>
#include <pybind11/stl.h>

#include <array>
#include <climits>
#include <cstdlib>
#include <string>
#include <type_traits>
#include <vector>

#include "loops.hpp"

namespace py = pybind11;
using namespace skyfacet;

namespace {

template <typename T>
using Packed = py::array_t<T, py::array::c_style>;
template <typename T>
using Strided = py::array_t<T, 0>;
template <int N>
using Width = std::integral_constant<int, N>;

void require(bool condition, const char* what) {
  if (!condition) throw std::invalid_argument(what);
}

// `flatten` inlines the whole loop, so that all of it is compiled for the wrapper's target.
template <typename Loop>
__attribute__((flatten)) void with_portable(Loop& loop) { loop(Width<2>()); }
#if defined(__x86_64__)
template <typename Loop>
__attribute__((flatten, target("avx2,fma"))) void with_avx2(Loop& loop) { loop(Width<4>()); }
template <typename Loop>
__attribute__((flatten, target("avx512f,avx512dq,avx512vl,fma"))) void with_avx512(Loop& loop) {
  loop(Width<8>());
}
#endif

std::vector<std::string> instruction_sets() {
  std::vector<std::string> names{"portable"};
#if defined(__x86_64__)
  if (!__builtin_cpu_supports("avx2") || !__builtin_cpu_supports("fma")) return names;
  names.push_back("avx2");
  if (__builtin_cpu_supports("avx512dq") && __builtin_cpu_supports("avx512vl"))
    names.push_back("avx512");
#endif
  return names;
}

size_t chosen = 0;  // an index into instruction_sets()

void use_instruction_set(const std::string& name) {
  const auto names = instruction_sets();
  const auto found = std::find(names.begin(), names.end(), name);
  require(found != names.end(), "this processor lacks that instruction set");
  chosen = found - names.begin();
}

template <typename Loop>
void run(Loop loop) {
  py::gil_scoped_release release;
#if defined(__x86_64__)
  if (chosen == 2) return with_avx512(loop);
  if (chosen == 1) return with_avx2(loop);
#endif
  with_portable(loop);
}

class Tracks {
 public:
  Tracks(Packed<double> terms, std::array<double, 3> turns) {
    require(terms.ndim() == 2 && terms.shape(0) == TERMS && terms.shape(1) == SUPPORT, "terms");
    for (int term = 0; term < TERMS; ++term)
      for (int tap = 0; tap < 2 * SUPPORT; ++tap)
        kernel.terms[term][tap] = terms.at(term, tap % SUPPORT);
    std::copy(turns.begin(), turns.end(), kernel.turns);
  }

  void add(Packed<double> rates, Packed<double> signs, Packed<int64_t> counts,
           Packed<double> nodes, Packed<double> values) {
    const py::ssize_t rows = signs.size(), stride = nodes.size();
    require(rates.size() == 3 * rows && counts.size() == rows, "one rate and count for each row");
    require(values.size() == 2 * rows * stride && stride <= UINT16_MAX, "values are [row, 2, node]");
    require(std::is_sorted(nodes.data(), nodes.data() + stride), "nodes must ascend");
    require(tracks.size() + rows <= UINT32_MAX, "too many rows");
    owners.push_back(nodes), owners.push_back(values);
    double* first_value = values.mutable_data();
    run([&](auto) {
      for (py::ssize_t row = 0; row < rows; ++row) {
        const double* rate = rates.data() + 3 * row;
        const int64_t count = counts.data()[row];
        require(0 < count && count <= stride, "a count is out of range");
        const Track track{{rate[0], rate[1], rate[2]}, nodes.data(), first_value + 2 * row * stride,
                          uint16_t(count), uint16_t(stride), float(signs.data()[row])};
        include(track, 0), include(track, count - 1);
        tracks.push_back(track);
        samples += count;
      }
    });
  }

  py::tuple cut(Packed<uint64_t> by_u, Packed<uint64_t> by_v, Packed<uint64_t> by_slab) const {
    require(by_u.size() > high[0] - low[0] && by_v.size() > high[1] - low[1] &&
                by_slab.size() > high[2] - low[2], "the tables must cover the bounds");
    static_assert(sizeof(Run) == sizeof(uint64_t));
    Packed<uint64_t> keys(samples), runs(samples);  // pages that stay untouched cost nothing
    uint64_t* key = keys.mutable_data();
    Run* out = reinterpret_cast<Run*>(runs.mutable_data());
    const uint64_t *u = by_u.data(), *v = by_v.data(), *w = by_slab.data();
    py::ssize_t count = 0;
    run([&](auto) {
      for_each_run(tracks.data(), tracks.size(), [&](const Run& found, const Place& place) {
        key[count] = u[place.tile_u - low[0]] + v[place.tile_v - low[1]] + w[place.slab - low[2]] +
                     uint64_t(count);
        out[count++] = found;
      });
    });
    return py::make_tuple(keys[py::slice(0, count, 1)], runs[py::slice(0, count, 1)]);
  }

  template <bool Grid>
  void sweep(Packed<uint64_t> runs, Packed<Complex> cells, int tile_u, int tile_v) {
    require(cells.ndim() == 3 && cells.shape(0) >= SUPPORT, "layers are [layer, v, u]");
    const Layers layers{cells.mutable_data(), cells.shape(0), cells.shape(1), cells.shape(2),
                        tile_u, tile_v};
    const Run* first = reinterpret_cast<const Run*>(runs.data());
    const size_t count = runs.size();
    run([&](auto width) {
      Sweep<decltype(width)::value, Grid>(kernel, layers).over(tracks.data(), first, count);
    });
  }

  std::array<int, 3> low{INT_MAX, INT_MAX, INT_MAX}, high{INT_MIN, INT_MIN, INT_MIN};
  py::ssize_t samples = 0;

 private:
  void include(const Track& track, int k) {
    for (double rate : track.rate)
      require(std::abs(rate * track.nodes[k]) < 1e9, "a sample lies absurdly far out");
    const Place place = place_of(track, k);
    const int along[3] = {place.tile_u, place.tile_v, place.slab};
    for (int axis = 0; axis < 3; ++axis)
      low[axis] = std::min(low[axis], along[axis]), high[axis] = std::max(high[axis], along[axis]);
  }

  Kernel kernel;
  std::vector<Track> tracks;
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
  double* values = out.mutable_data();
  run([&](auto) {
    for (py::ssize_t i = 0; i < count; ++i, values += 2 * channels) {
      const int64_t row = rows.data()[i];
      if (weight.channels == 1) widen_row<true>(samples[row], weight[row], channels, values);
      else widen_row<false>(samples[row], weight[row], channels, values);
    }
  });
}

void narrow(Packed<double> values, Packed<int64_t> rows, Strided<std::complex<float>> out) {
  const Rows samples(out);
  const py::ssize_t channels = samples.channels, count = rows.size();
  require(out.writeable() && values.size() == 2 * count * channels, "values are [row, 2, channel]");
  run([&](auto) {
    for (py::ssize_t i = 0; i < count; ++i)
      narrow_row(values.data() + 2 * i * channels, channels, samples[rows.data()[i]]);
  });
}

Packed<Complex> phasors(Packed<double> turns, double scale) {
  Packed<Complex> out(std::vector<py::ssize_t>(turns.shape(), turns.shape() + turns.ndim()));
  double* parts = reinterpret_cast<double*>(out.mutable_data());
  const double* in = turns.data();
  const py::ssize_t count = turns.size();
  run([=](auto) {
    const double factor = scale;
    for (py::ssize_t i = 0; i < count; ++i) phasor(in[i] * factor, parts[2 * i], parts[2 * i + 1]);
  });
  return out;
}

}  // namespace

PYBIND11_MODULE(_native, module) {
  using namespace pybind11::literals;
  chosen = instruction_sets().size() - 1;
  module.attr("SUPPORT") = SUPPORT;
  module.attr("BEFORE") = BEFORE;
  module.attr("TERMS") = TERMS;
  module.attr("TILE") = TILE;
  module.def("instruction_sets", instruction_sets);
  module.def("use_instruction_set", use_instruction_set);
  module.def("phasors", phasors, "turns"_a, "scale"_a = 1.0);
  // Arrays that are written must never be swapped for a converted copy.
  module.def("widen", widen, "visibilities"_a, "weights"_a, "rows"_a, "out"_a.noconvert());
  module.def("narrow", narrow, "values"_a, "rows"_a, "out"_a.noconvert());
  py::class_<Tracks>(module, "Tracks")
      .def(py::init<Packed<double>, std::array<double, 3>>())
      .def_readonly("low", &Tracks::low)
      .def_readonly("high", &Tracks::high)
      .def_readonly("samples", &Tracks::samples)
      .def("add", &Tracks::add, "rates"_a, "signs"_a, "counts"_a, "nodes"_a, "values"_a.noconvert())
      .def("cut", &Tracks::cut)
      .def("grid", &Tracks::sweep<true>, "runs"_a, "layers"_a.noconvert(), "tile_u"_a, "tile_v"_a)
      .def("degrid", &Tracks::sweep<false>, "runs"_a, "layers"_a, "tile_u"_a, "tile_v"_a);
}
