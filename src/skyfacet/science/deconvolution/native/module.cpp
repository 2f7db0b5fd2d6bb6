// Python's view of the loops of cleaning. _native.pyi documents each call.
#include "arrays.hpp"
#include "choice.hpp"
#include "data.hpp"

namespace {

#include "profiles.hpp"

using Complex = std::complex<float>;

CleanTask search_of(const Packed<float>& residual, const Packed<bool>& allowed, bool negative, float slope_weight) {
  require(residual.ndim() == 3 && residual.shape(0) > 0 && allowed.ndim() == 2 &&
              std::equal(allowed.shape(), allowed.shape() + 2, residual.shape() + 1),
          "bad shapes");
  CleanTask task{const_cast<float*>(residual.data())};
  task.terms = residual.shape(0), task.height = residual.shape(1), task.width = residual.shape(2);
  task.allowed = (const uint8_t*)allowed.data(), task.negative = negative, task.slope_weight = slope_weight;
  return task;
}

float highest_peak(Packed<float> residual, Packed<bool> allowed, bool negative, float slope_weight) {
  const CleanTask task = search_of(residual, allowed, negative, slope_weight);
  py::gil_scoped_release release;
  return loops->highest_peak(task);
}

int64_t clean_peaks(Packed<float> residual, Packed<float> psf, Packed<bool> allowed, float level, float gain,
                    int64_t iterations, bool negative, float slope_weight, Packed<float> components) {
  CleanTask task = search_of(residual, allowed, negative, slope_weight);
  require(psf.ndim() == 4 && psf.shape(0) == task.terms && psf.shape(1) == task.terms && psf.shape(2) > 0 &&
              psf.shape(3) == psf.shape(2) && components.ndim() == 3 &&
              std::equal(residual.shape(), residual.shape() + 3, components.shape()),
          "bad shapes");
  task.residual = residual.mutable_data(), task.components = components.mutable_data();
  task.psf = psf.data(), task.side = psf.shape(2);
  task.level = level, task.gain = gain, task.iterations = iterations;
  py::gil_scoped_release release;
  return loops->clean_peaks(task);
}

int64_t clean_listed(Packed<float> values, Packed<int> places, Packed<float> psf, float level, float ceiling, float gain,
                     bool negative, int64_t iterations, Packed<float> fluxes) {
  const int count = values.size();
  require(places.size() == 2 * count && fluxes.size() == count && psf.ndim() == 2 && psf.size() && psf.shape(0) == psf.shape(1),
          "bad shapes");
  const ListTask task{values.mutable_data(), fluxes.mutable_data(), places.data(), places.data() + count, psf.data(),
                      count, int(psf.shape(0)), level, ceiling, gain, negative, iterations};
  py::gil_scoped_release release;
  const int64_t done = loops->clean_listed(task);
#ifdef __x86_64__
  asm volatile("emms");  // GCC 12's portable loop uses an MMX register, after which every long double is NaN
#endif
  return done;
}

std::pair<double, double> subtract_dirty(Packed<Complex> residual, Packed<Complex> components, Packed<float> psfs,
                                         Cast<float> to_bands, Cast<float> from_bands, float scale) {
  require(residual.ndim() == 3 && components.ndim() == 3 && psfs.ndim() == 3 && to_bands.ndim() == 2 && from_bands.ndim() == 2,
          "bad shapes");
  const int planes = components.shape(0), bands = psfs.shape(0), terms = residual.shape(0), rows = psfs.shape(1), columns = psfs.shape(2);
  require(planes && bands && 0 < terms && terms <= MOST_TERMS && components.shape(1) == rows && components.shape(2) == columns &&
              rows <= residual.shape(1) && columns <= residual.shape(2) && to_bands.shape(0) == bands &&
              to_bands.shape(1) == planes && from_bands.shape(0) == terms && from_bands.shape(1) == bands,
          "bad shapes");
  const PsfTask task{(const float*)components.data(), psfs.data(), to_bands.data(), from_bands.data(), (float*)residual.mutable_data(),
                     planes, bands, terms, rows, columns, int(residual.shape(1)), int(residual.shape(2)), scale};
  py::gil_scoped_release release;
  return loops->subtract_dirty(task);
}

// The interpreter's lock guards these. There are few sizes, since all are products of small primes.
const Fft& fft_of(int size) {
  static std::map<int, Fft> known;
  return known.try_emplace(size, size).first->second;
}

FourierTask fourier_task(const Strided<float>& pixels, const Packed<Complex>& spectrum) {
  const Samples rows = Rows<float>(pixels).plain();
  require(spectrum.ndim() == 2 && spectrum.shape(0) > 1 && spectrum.shape(1) > 1, "bad shapes");
  const int height = 2 * (spectrum.shape(1) - 1), width = spectrum.shape(0);
  require(rows.rows <= height && rows.channels <= width, "the image is larger than the grid");
  return {rows, (float*)spectrum.data(), fft_of(height), fft_of(width)};
}

void to_spectrum(Strided<float> pixels, Packed<Complex> spectrum) {
  const FourierTask task = fourier_task(pixels, spectrum);
  py::gil_scoped_release release;
  loops->to_spectrum(task);
}

void to_pixels(Packed<Complex> spectrum, float factor, Strided<float> pixels) {
  const FourierTask task = fourier_task(pixels, spectrum);
  py::gil_scoped_release release;
  loops->to_pixels(task, factor);
}

void solve_gaussians(Cast<float> responses, Packed<bool> outline, Cast<double> ridge, int iterations, double tolerance,
                     Packed<double> values) {
  require(responses.ndim() == 4 && outline.ndim() == 2 && values.ndim() == 2, "bad shapes");
  std::vector<int> places;
  for (int place = 0; place < outline.size(); ++place)
    if (outline.data()[place]) places.push_back(place);
  const int terms = values.shape(0), count = places.size(), height = 2 * (responses.shape(3) - 1), width = responses.shape(2);
  require(responses.shape(0) == terms && responses.shape(1) == terms && values.shape(1) == count && ridge.size() == values.size() &&
              height > 1 && width > 1 && outline.shape(0) <= height && outline.shape(1) <= width,
          "bad shapes");
  const SolveTask task{responses.data(), places.data(), ridge.data(), values.mutable_data(), terms, count,
                       int(outline.shape(0)), int(outline.shape(1)), fft_of(height), fft_of(width), iterations, tolerance};
  py::gil_scoped_release release;
  loops->solve_gaussians(task);
}

std::pair<Samples, Samples> alike(const Strided<float>& one, const Strided<float>& other) {
  const Samples from = Rows<float>(one).plain(), to = Rows<float>(other).plain();
  require(from.rows > 0 && from.channels > 0 && to.rows == from.rows && to.channels == from.channels, "bad shapes");
  return {from, to};
}

void smooth(Strided<float> pixels, Cast<double> weights, Strided<float> out) {
  const auto [from, to] = alike(pixels, out);
  require(weights.size(), "bad shapes");
  py::gil_scoped_release release;
  loops->smooth(from, weights.data(), weights.size() - 1, to);
}

void find_medians(Strided<float> pixels, int reach, Strided<float> out) {
  const auto [from, to] = alike(pixels, out);
  require(reach >= 0, "a negative reach");
  py::gil_scoped_release release;
  loops->find_medians(from, reach, to);
}

void mix_planes(Cast<double> factors, std::vector<Strided<float>> planes, Packed<float> out) {
  require(factors.ndim() == 2 && planes.size() && size_t(factors.shape(1)) == planes.size(), "bad shapes");
  MixTask task{{}, factors.data(), out.mutable_data(), int(factors.shape(0))};
  for (const auto& plane : planes) task.planes.push_back(alike(plane, planes[0]).first);
  require(out.size() == task.count * planes[0].size(), "bad shapes");
  py::gil_scoped_release release;
  loops->mix_planes(task);
}

Packed<double> convolve_listed(Packed<float> kernels, Cast<int> places, Cast<float> fluxes, Cast<int> targets) {
  require(kernels.ndim() == 4 && kernels.shape(2) == kernels.shape(3), "bad shapes");
  const int planes = kernels.shape(0), terms = kernels.shape(1), side = kernels.shape(2), count = places.size() / 2;
  require(fluxes.size() == terms * count, "bad shapes");
  for (const auto& each : {places, targets})
    require(std::all_of(each.data(), each.data() + each.size(), [&](int at) { return 0 <= at && at < side; }), "a place is off the grid");
  Packed<double> out({py::ssize_t(planes), targets.size() / 2});
  const ListedTask task{kernels.data(), fluxes.data(), places.data(), targets.data(), out.mutable_data(),
                        planes, terms, side, count, int(out.shape(1))};
  py::gil_scoped_release release;
  loops->convolve_listed(task);
  return out;
}

void add_stamps(Strided<float> image, Strided<float> model, Packed<double> kernel) {
  const Samples to = Rows<float>(image).plain(), from = Rows<float>(model).plain();
  require(to.rows == from.rows && to.channels == from.channels && kernel.ndim() == 2 && kernel.shape(0) % 2 &&
              kernel.shape(1) == kernel.shape(0),
          "bad shapes");
  py::gil_scoped_release release;
  loops->add_stamps(to, from, kernel.data(), kernel.shape(0));
}

void add_wings(Packed<double> sums, Cast<int> places, Cast<float> fluxes, std::array<double, 3> form, double limit, int margin) {
  require(sums.ndim() == 2 && fluxes.size() && places.size() == 2 * fluxes.size() && form[2] > 0, "bad shapes");
  const WingTask task{sums.mutable_data(), places.data(), fluxes.data(), int(sums.shape(0)), int(sums.shape(1)), int(fluxes.size()), margin, form, limit};
  py::gil_scoped_release release;
  loops->add_wings(task);
}

bool fit_gaussian(Cast<double> places, Cast<double> values, int trials, Packed<double> fit, Packed<double> slopes) {
  const int count = values.size();
  require(places.size() == 2 * count && fit.size() == 6 && slopes.size() == 6 * count, "bad shapes");
  const GaussianTask task{places.data(), values.data(), fit.mutable_data(), slopes.mutable_data(), count, trials};
  py::gil_scoped_release release;
  return loops->fit_gaussian(task);
}

using Waves = std::pair<Cast<std::complex<double>>, Cast<std::complex<double>>>;

Interpolator interpolator_of(const Waves& given) {
  const auto& [rates, kernels] = given;
  require(kernels.ndim() == 2 && kernels.shape(1) == rates.size(), "bad shapes");
  return {rates.data(), kernels.data(), int(kernels.shape(0)), int(rates.size())};
}

void fit_points(Cast<double> response, Cast<double> values, Waves down, Waves across, int trials, Packed<double> fits) {
  PointTask task{response.data(), values.data(), interpolator_of(down), interpolator_of(across), fits.mutable_data(), trials};
  const py::ssize_t count = task.down.pixels * task.across.pixels, points = fits.size() / 3;
  require(values.size() == points * count && response.size() == count * count, "bad shapes");
  py::gil_scoped_release release;
  for (py::ssize_t point = 0; point < points; ++point, task.values += count, task.fit += 3) loops->fit_point(task);
}

}  // namespace

PYBIND11_MODULE(_native, module) {
  choose_loops(module);
  module.def("clean_peaks", clean_peaks, "residual"_a.noconvert(), "psf"_a, "allowed"_a, "level"_a, "gain"_a,
             "iterations"_a, "negative"_a, "slope_weight"_a, "components"_a.noconvert());
  module.def("highest_peak", highest_peak, "residual"_a, "allowed"_a, "negative"_a, "slope_weight"_a);
  module.def("clean_listed", clean_listed, "values"_a.noconvert(), "places"_a, "psf"_a, "level"_a, "ceiling"_a, "gain"_a,
             "negative"_a, "iterations"_a, "fluxes"_a.noconvert());
  module.def("subtract_dirty", subtract_dirty, "residual"_a.noconvert(), "components"_a, "psfs"_a, "to_bands"_a,
             "from_bands"_a, "scale"_a);
  module.def("solve_gaussians", solve_gaussians, "responses"_a, "outline"_a, "ridge"_a, "iterations"_a, "tolerance"_a,
             "values"_a.noconvert());
  module.def("convolve_listed", convolve_listed, "kernels"_a, "places"_a, "fluxes"_a, "targets"_a);
  module.def("smooth", smooth, "pixels"_a, "weights"_a, "out"_a.noconvert());
  module.def("find_medians", find_medians, "pixels"_a, "reach"_a, "out"_a.noconvert());
  module.def("mix_planes", mix_planes, "factors"_a, "planes"_a, "out"_a.noconvert());
  module.def("to_spectrum", to_spectrum, "pixels"_a, "spectrum"_a.noconvert());
  module.def("to_pixels", to_pixels, "spectrum"_a, "factor"_a, "pixels"_a.noconvert());
  module.def("add_stamps", add_stamps, "image"_a.noconvert(), "model"_a, "kernel"_a);
  module.def("add_wings", add_wings, "sums"_a.noconvert(), "places"_a, "fluxes"_a, "form"_a, "limit"_a, "margin"_a);
  module.def("fit_gaussian", fit_gaussian, "places"_a, "values"_a, "trials"_a, "fit"_a.noconvert(), "slopes"_a.noconvert());
  module.def("fit_points", fit_points, "response"_a, "values"_a, "down"_a, "across"_a, "trials"_a, "fits"_a.noconvert());
  module.def("draw", draw, "shape"_a, "top"_a, "bottom"_a, "left"_a, "right"_a);
  module.def("normal_equations", normal_equations, "shapes"_a, "signs"_a, "windows"_a, "places"_a, "values"_a,
             "allowed"_a);
}
