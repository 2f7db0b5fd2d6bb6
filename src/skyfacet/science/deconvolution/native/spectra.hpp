// What cleaning does with transforms of images: taking dirty images from a residual, and solving for Gaussians.

namespace singles {

inline float sum_of(const Vector& values) {
  float sum = 0;
  for (int lane = 0; lane < COUNT; ++lane) sum += values[lane];
  return sum;
}

// A vector of consecutive values. Unless it is `Whole`, only the first `count` exist.
template <bool Whole>
inline __attribute__((always_inline)) Vector some_of(const float* values, int count) {
  if constexpr (Whole) return *(const Unaligned*)values;
  Vector some{};
  std::memcpy(&some, values, count * sizeof(float));
  return some;
}

// Takes a vector of components to the sub-bands, through each one's PSF, and on to the polynomials, in registers.
// `at` and `to` count floats, within a plane of the components and of the residual. `OfTerms` says that
// there are as many planes as terms.
template <int TERMS, bool OfTerms, bool Whole>
inline __attribute__((always_inline)) void subtract_cells(const PsfTask& task, ptrdiff_t at, ptrdiff_t to, int count,
                                                          const Vector& shares, Vector& wanted, Vector& made) {
  const ptrdiff_t cells = ptrdiff_t(task.rows) * task.columns, plane = 2 * ptrdiff_t(task.residual_rows) * task.residual_columns;
  const auto own = [&](int k) INLINE_LAMBDA { return some_of<Whole>(task.components + 2 * k * cells + at, count); };
  Vector dirty[TERMS] = {}, held[TERMS];
  if constexpr (OfTerms) each_constant<TERMS>([&](auto k) INLINE_LAMBDA { held[k] = own(k); });
  for (int band = 0; band < task.bands; ++band) {
    Vector seen{};
    if constexpr (OfTerms) each_constant<TERMS>([&](auto k) INLINE_LAMBDA { seen += task.to_bands[band * TERMS + k] * held[k]; });
    else for (int k = 0; k < task.planes; ++k) seen += task.to_bands[band * task.planes + k] * own(k);
    const Vector psf = some_of<Whole>(task.psfs + band * cells + at / 2, count / 2);
    seen *= shuffled(psf, psf, [](int lane) { return lane / 2; });
    each_constant<TERMS>([&](auto term) INLINE_LAMBDA { dirty[term] += task.from_bands[term * task.bands + band] * seen; });
  }
  each_constant<TERMS>([&](auto term) INLINE_LAMBDA {
    float* const residual = task.residual + term * plane + to;
    const Vector before = some_of<Whole>(residual, count), after = before - dirty[term];
    if constexpr (OfTerms) {
      const Vector weight = held[term] * shares;
      wanted += weight * (before * task.scale), made += weight * (dirty[term] * task.scale);
    }
    if constexpr (Whole) *(Unaligned*)residual = after;
    else std::memcpy(residual, &after, count * sizeof(float));
  });
}

template <int TERMS, bool OfTerms>
std::pair<double, double> subtract_terms(const PsfTask& given) {
  const PsfTask task = given;  // which no store can then change
  const int width = 2 * task.columns;
  const Vector inner = Vector{} + 2 * task.scale;  // a cell stands for its mirror image too, unless it is a row's first
  Vector outer = inner;
  outer[0] = outer[1] = task.scale;
  std::pair<double, double> sums;
  for (int row = 0; row < task.rows; ++row) {
    const ptrdiff_t at = ptrdiff_t(row) * width, end = ptrdiff_t(task.rows) * width;
    const ptrdiff_t to = 2 * ptrdiff_t(2 * row < task.rows ? row : row + task.residual_rows - task.rows) * task.residual_columns;
    Vector wanted{}, made{};
    for (int x = 0; x < width; x += COUNT)
      if (x + COUNT <= width && at + x + 2 * COUNT <= end)  // since a whole vector of the PSFs is loaded too
        subtract_cells<TERMS, OfTerms, true>(task, at + x, to + x, COUNT, x ? inner : outer, wanted, made);
      else
        subtract_cells<TERMS, OfTerms, false>(task, at + x, to + x, std::min(COUNT, width - x), x ? inner : outer, wanted, made);
    sums.first += sum_of(wanted), sums.second += sum_of(made);
  }
  return sums;
}

std::pair<double, double> subtract_dirty(const PsfTask& task) {
  std::pair<double, double> sums;
  each_constant<MOST_TERMS + 1, 1>([&](auto terms) {
    if (task.terms == terms) sums = task.planes == terms ? subtract_terms<terms, true>(task) : subtract_terms<terms, false>(task);
  });
  return sums;
}

// The matrix of `solve_gaussians`: a convolution by FFTs, which is read only at the given places, and a ridge.
class Convolution {
 public:
  explicit Convolution(const SolveTask& task)
      : task(task), cells(size_t(task.along_x.size) * (task.along_y.size / 2 + 1)), given(size_t(task.height) * task.width),
        found(given.size()), spectra(2 * task.terms * cells), dirty(2 * cells) {}

  void apply(const double* fluxes, double* out) {
    const int count = task.count;
    for (int term = 0; term < task.terms; ++term) {
      for (int k = 0; k < count; ++k) given[task.places[k]] = fluxes[term * count + k];
      to_spectrum(pair_of(given, &spectra[2 * term * cells]));
    }
    for (int term = 0; term < task.terms; ++term, fluxes += count, out += count) {
      std::fill(dirty.begin(), dirty.end(), 0.0f);
      for (int other = 0; other < task.terms; ++other) {
        const float *const response = task.responses + (term * task.terms + other) * cells, *const own = &spectra[2 * other * cells];
        float* const sums = dirty.data();
#pragma omp simd
        for (size_t k = 0; k < cells; ++k) sums[2 * k] += response[k] * own[2 * k], sums[2 * k + 1] += response[k] * own[2 * k + 1];
      }
      to_pixels(pair_of(found, dirty.data()), 1.0 / (task.along_x.size * task.along_y.size));
      for (int k = 0; k < count; ++k) out[k] = found[task.places[k]] + task.ridge[term * count + k] * fluxes[k];
    }
  }

 private:
  FourierTask pair_of(std::vector<float>& pixels, float* spectrum) const {
    const Samples rows{(char*)pixels.data(), ptrdiff_t(sizeof(float)) * task.width, task.height, task.width};
    return {rows, spectrum, task.along_y, task.along_x};
  }

  const SolveTask& task;
  const size_t cells;
  std::vector<float> given, found, spectra, dirty;
};

inline double dot(const std::vector<double>& one, const std::vector<double>& other) {
  double sum = 0;
#pragma omp simd reduction(+ : sum)
  for (size_t k = 0; k < one.size(); ++k) sum += one[k] * other[k];
  return sum;
}

// Conjugate gradients, from 0.
void solve_gaussians(const SolveTask& task) {
  const int size = task.terms * task.count;
  Convolution matrix(task);
  std::vector<double> left(task.values, task.values + size), direction = left, seen(size);
  std::fill_n(task.values, size, 0.0);
  double squares = dot(left, left);
  const double enough = task.tolerance * task.tolerance * squares;
  for (int done = 0; done < task.iterations && squares > enough; ++done) {
    matrix.apply(direction.data(), seen.data());
    const double before = squares, step = squares / dot(direction, seen);
    add_multiple(task.values, direction.data(), step, size), add_multiple(left.data(), seen.data(), -step, size);
    squares = dot(left, left);
    const double kept = squares / before;
    for (int k = 0; k < size; ++k) direction[k] = left[k] + kept * direction[k];
  }
}

}  // namespace singles
