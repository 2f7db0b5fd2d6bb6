// Python's view of the loops over samples that a chain of gains needs. _native.pyi documents each call.
#include "arrays.hpp"
#include "choice.hpp"
#include "data.hpp"

namespace {

constexpr Index ANY = -1;

void require_shape(const py::array& array, std::initializer_list<Index> shape) {
  const auto fits = [](Index wanted, Index found) { return wanted == ANY || wanted == found; };
  if (size_t(array.ndim()) != shape.size() || !std::equal(shape.begin(), shape.end(), array.shape(), fits))
    throw py::value_error("an array has the wrong shape");
}

// Reads the arrays of a record, and keeps any converted copies alive.
class Fields {
 public:
  explicit Fields(py::object record) : record(record) {}

  template <typename T, int Flags = py::array::c_style>
  const T* array(const char* name, std::initializer_list<Index> shape) {
    const py::array_t<T, Flags | py::array::forcecast> found(record.attr(name));
    require_shape(held.emplace_back(found), shape);
    return found.data();
  }

  Index last_size(int axis) const { return held.back().shape(axis); }

  template <typename T>
  Plane samples(const char* name, Index rows, Index channels) {
    const T* start = array<T, py::detail::npy_api::NPY_ARRAY_ALIGNED_>(name, {rows, channels});
    return {(const float*)start, held.back().strides(0) / 4, held.back().strides(1) / 4};
  }

  const int32_t* indices(const char* name, std::initializer_list<Index> shape, Index stop) {
    const int32_t* found = array<int32_t>(name, shape);
    if (std::any_of(found, found + held.back().size(), [=](int32_t index) { return index < 0 || index >= stop; }))
      throw py::value_error("an index is out of range");
    return found;
  }

  Runs runs(const char* name, Index stop) {
    const int32_t* edges = indices(name, {ANY}, stop + 1);
    if (!last_size(0) || !std::is_sorted(edges, edges + last_size(0))) throw py::value_error("edges must ascend");
    return {edges, last_size(0) - 1};
  }

  const py::object record;

 private:
  std::vector<py::array> held;
};

Gains read_gains(Fields& from, Index rows, Index n) {
  Gains gains{};
  gains.inside = from.array<bool>("inside", {ANY}), gains.directions = from.last_size(0);
  gains.logarithms = (const double*)from.array<Double>("logarithms", {1 + gains.directions, rows, TERMS});
  gains.basis = from.array<double>("basis", {TERMS, n});
  gains.offsets = from.array<double>("offsets", {n});
  gains.bandpass = (const float*)from.array<Single>("bandpass", {ANY, ANY, 2});
  if (const Index antennas = from.last_size(0); (gains.bin_count = from.last_size(1))) {
    gains.antennas = from.indices("antennas", {rows, 2}, antennas);
    gains.runs = from.runs("bin_edges", n);
    gains.bins = from.indices("bins", {gains.runs.count}, gains.bin_count);
  }
  gains.spectra = from.array<double>("spectra", {ANY, n}), gains.points = from.last_size(0);
  gains.paths = from.array<double>("paths", {rows, gains.points});
  gains.waves = from.array<double>("waves", {n});
  gains.points_of = from.runs("point_edges", gains.points);
  if (gains.points_of.count != gains.directions) throw py::value_error("an array has the wrong shape");
  return gains;
}

Limits read_limits(Fields& from, Index rows) {
  const auto [kept, gone] = from.record.attr("ramp").cast<std::pair<float, float>>();
  return {from.array<float>("scales", {rows}), from.array<float>("caps", {rows}), from.array<float>("factors", {rows}),
          from.array<bool>("whole_rows", {rows}), kept, gone, nullptr};
}

// Adds a new array to a list, and returns its values.
template <typename T>
T* append(py::list& outputs, std::vector<Index> shape) {
  py::array_t<T> array(shape);
  return outputs.append(array), array.mutable_data();
}

Sums read_sums(Fields& from, const Job& job, py::list& outputs) {
  if (!job.gains.logarithms) throw py::value_error("sums need gains");
  const auto output = [&](std::vector<Index> shape) { return append<float>(outputs, shape); };
  const Index rows = job.rows, directions = job.gains.directions;
  Sums sums{};
  sums.weights = from.samples<float>("weights", rows, job.channels), sums.used = from.array<float>("used", {rows});
  sums.bins = from.runs("bin_edges", job.channels), sums.delays = from.runs("delay_edges", job.channels);
  sums.scale = from.record.attr("scale").cast<float>(), sums.with_added = from.record.attr("with_added").cast<bool>();
  sums.parts = output({directions ? directions + 2 : 1, rows, COLUMNS}), sums.totals = output({rows, 2});
  sums.by_bin = output({rows, sums.bins.count, 3}), sums.by_delay = output({rows, sums.delays.count, 3});
  sums.by_channel = output({directions, 2, job.channels});
  return sums;
}

Job read_rows(Fields& samples) {
  Job job{};
  job.data = samples.samples<Single>("visibilities", ANY, ANY);
  const Index rows = job.rows = samples.last_size(0), n = job.channels = samples.last_size(1);
  if (!n || rows * n > INT32_MAX) throw py::value_error("an array has the wrong shape");
  job.model = samples.samples<Single>("model", rows, n), job.weights = samples.samples<float>("weights", rows, n);
  return job;
}

// Does a job, and returns the places and the shares of its outliers.
std::pair<py::array, py::array> run(Job job) {
  std::vector<int32_t> places;
  std::vector<float> shares;
  job.places = &places, job.shares = &shares;
  {
    py::gil_scoped_release released;
    loops->sweep(job);
  }
  const Index count = places.size();
  return {py::array_t<int32_t>(count, places.data()), py::array_t<float>(count, shares.data())};
}

py::tuple sweep(py::object given_rows, py::object given_gains, py::object given_limits, py::object given_summing, Index step) {
  Fields samples(given_rows), gains(given_gains), limits(given_limits), summing(given_summing);
  Job job = read_rows(samples);
  const Index rows = job.rows, n = job.channels;
  py::list sums, digest;
  if (!given_gains.is_none()) job.gains = read_gains(gains, rows, n);
  if (!given_limits.is_none()) job.limits = read_limits(limits, rows);
  if (!given_summing.is_none()) job.sums = read_sums(summing, job, sums);
  if (const Index some = step > 0 ? (n + step - 1) / step : 0)
    job.digest = {append<float>(digest, {rows}), append<float>(digest, {rows, some}), append<Single>(digest, {rows, some}),
                  append<double>(digest, {2, rows}), step};
  py::array_t<Single> residuals({rows, n});
  job.residuals = (float*)residuals.mutable_data();
  const auto [places, shares] = run(job);
  return py::make_tuple(residuals, places, shares, sums, digest);
}

std::pair<py::array, py::array> find_outliers(py::object given_rows, py::object given_limits, py::object given_digest) {
  Fields samples(given_rows), limits(given_limits), digest(given_digest);
  Job job = read_rows(samples);
  job.limits = read_limits(limits, job.rows), job.limits.peaks = digest.array<float>("peaks", {job.rows});
  return run(job);
}

py::array_t<double> total_weights(py::array_t<float, py::array::forcecast | py::detail::npy_api::NPY_ARRAY_ALIGNED_> weights) {
  require_shape(weights, {ANY, ANY});
  const Index rows = weights.shape(0), n = weights.shape(1);
  const Plane samples{weights.data(), weights.strides(0) / 4, n ? weights.strides(1) / 4 : 1};
  py::array_t<double> out({Index(2), rows});
  loops->total_weights(samples, rows, n, out.mutable_data(), out.mutable_data() + rows);
  return out;
}

using Totals = py::array_t<double, py::array::c_style>;

py::tuple add_to_bandpass(py::object given, Totals cross, Totals power, Totals misfits) {
  Fields from(given);
  require_shape(power, {ANY, ANY});
  const Index bin_count = power.shape(1);
  require_shape(cross, {power.shape(0), 2 * bin_count}), require_shape(misfits, {2, bin_count});
  const float* sums = from.array<float>("sums", {ANY, ANY, 3});
  const Index rows = from.last_size(0), runs = from.last_size(1);
  const double* factors = from.array<double>("factors", {rows});
  const int32_t* antennas = from.indices("antennas", {rows, 2}, power.shape(0));
  const int32_t* bins = from.indices("bins", {runs}, bin_count);
  double *crosses = cross.mutable_data(), *powers = power.mutable_data(), *counts = misfits.mutable_data();
  double all_squares = 0, all_power = 0;
  for (Index row = 0; row < rows; ++row)
    for (Index run = 0; run < runs; ++run, sums += 3) {
      const double factor = factors[row], real = factor * sums[0], imag = factor * sums[1], own = factor * sums[2];
      if (!(own > 0)) continue;
      const Index p = antennas[2 * row] * bin_count + bins[run], q = antennas[2 * row + 1] * bin_count + bins[run];
      crosses[2 * p] += real, crosses[2 * p + 1] += imag, powers[p] += own;
      crosses[2 * q] += real, crosses[2 * q + 1] -= imag, powers[q] += own;
      const double square = real * real + imag * imag;
      counts[bins[run]] += factor, counts[bin_count + bins[run]] += square / own;
      all_squares += square, all_power += own;
    }
  return py::make_tuple(all_squares, all_power);
}

}  // namespace

PYBIND11_MODULE(_native, module) {
  choose_loops(module);
  module.def("sweep", sweep);
  module.def("find_outliers", find_outliers);
  module.def("total_weights", total_weights);
  module.def("add_to_bandpass", add_to_bandpass, "rows"_a, "cross"_a.noconvert(), "power"_a.noconvert(),
             "misfits"_a.noconvert());
}
