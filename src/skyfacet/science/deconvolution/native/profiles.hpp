// The profiles by which blended sources are told apart. science/deconvolution/blends.py defines
// them and fits them, and this gives it their heights and the normal equations of each step.
// Included by module.cpp.

template <class T>
using Cast = py::array_t<T, py::array::c_style | py::array::forcecast>;

constexpr int PARAMETERS = 8;
constexpr double FARTHEST_LOG = 3;   // of p and of c
constexpr double NEGLIGIBLE = 1e-4;  // of the misfit that is allowed: such a wing steers no step

class Profile {
 public:
  explicit Profile(const double* shape)
      : log_height(shape[0]), middle_y(shape[1]), middle_x(shape[2]), y_scale(std::exp(shape[3])),
        x_scale(std::exp(shape[4])), shear(shape[5]), power(bounded(shape[6])), core(bounded(shape[7])),
        power_is_free(std::abs(shape[6]) < FARTHEST_LOG), core_is_free(std::abs(shape[7]) < FARTHEST_LOG) {}

  // Returns the height at a place, and gives its logarithm's derivatives by the parameters.
  double at(double y, double x, double* slopes) const {
    const double first = y_scale * (y - middle_y), across = x_scale * (x - middle_x);
    const double second = across + shear * first, squares = first * first + second * second;
    const double base = 1 + core * squares, log_base = std::log(base), raised = std::exp(power * log_base);
    const double fall = (raised - 1) / (core * power), rate = raised / base;
    const double by_second = -2 * rate * second, by_first = -2 * rate * first + shear * by_second;
    slopes[0] = 1;
    slopes[1] = -by_first * y_scale;
    slopes[2] = -by_second * x_scale;
    slopes[3] = by_first * first;
    slopes[4] = by_second * across;
    slopes[5] = by_second * first;
    slopes[6] = power_is_free * (fall - raised * log_base / core);
    slopes[7] = core_is_free * (fall - rate * squares);
    return std::exp(log_height - fall);
  }

 private:
  static double bounded(double logarithm) { return std::exp(std::clamp(logarithm, -FARTHEST_LOG, FARTHEST_LOG)); }

  double log_height, middle_y, middle_x, y_scale, x_scale, shear, power, core;
  bool power_is_free, core_is_free;
};

Cast<double> draw(Cast<double> shape, int top, int bottom, int left, int right) {
  if (shape.size() != PARAMETERS || bottom < top || right < left) throw py::value_error("bad shapes");
  Cast<double> heights({bottom - top, right - left});
  const Profile profile(shape.data());
  double *out = heights.mutable_data(), unused[PARAMETERS];
  for (int y = top; y < bottom; ++y)
    for (int x = left; x < right; ++x) *out++ = profile.at(y, x, unused);
  return heights;
}

struct Slopes {
  int first;  // the place of its profile's parameters among all
  double values[PARAMETERS];
};

// Adds one sample to the gradient, and to the curvature's blocks on and above its diagonal.
void add_sample(const std::vector<Slopes>& seen, double misfit, int size, double* curvature, double* gradient) {
  for (auto one = seen.begin(); one != seen.end(); ++one)
    for (int row = 0; row < PARAMETERS; ++row) {
      const double slope = one->values[row];
      gradient[one->first + row] += slope * misfit;
      for (auto other = one; other != seen.end(); ++other) {
        double* __restrict const out = curvature + size_t(one->first + row) * size + other->first;
        for (int k = 0; k < PARAMETERS; ++k) out[k] += slope * other->values[k];
      }
    }
}

py::tuple normal_equations(Cast<double> shapes, Cast<double> signs, Cast<int64_t> windows, Cast<int64_t> places,
                           Cast<double> values, Cast<double> allowed) {
  const int count = signs.size(), size = count * PARAMETERS;
  const py::ssize_t samples = values.size();
  if (shapes.size() != size || windows.size() != 4 * count || places.size() != 2 * samples || allowed.size() != samples)
    throw py::value_error("bad shapes");
  Cast<double> curvature({size, size}), gradient(size);
  double *const matrix = curvature.mutable_data(), *const vector = gradient.mutable_data(), cost = 0;
  {
    py::gil_scoped_release release;
    std::fill_n(matrix, size_t(size) * size, 0.0);
    std::fill_n(vector, size, 0.0);
    std::vector<Profile> profiles;
    for (int each = 0; each < count; ++each) profiles.emplace_back(shapes.data() + each * PARAMETERS);
    std::vector<Slopes> seen;
    for (py::ssize_t sample = 0; sample < samples; ++sample) {
      const int64_t y = places.data()[sample], x = places.data()[samples + sample];
      const double weight = 1 / allowed.data()[sample];
      double misfit = -values.data()[sample] * weight;
      seen.clear();
      for (int each = 0; each < count; ++each) {
        const int64_t* const window = windows.data() + 4 * each;
        if (y < window[0] || y >= window[1] || x < window[2] || x >= window[3]) continue;
        Slopes slopes{each * PARAMETERS, {}};
        const double height = signs.data()[each] * weight * profiles[each].at(y, x, slopes.values);
        misfit += height;
        if (!(std::abs(height) > NEGLIGIBLE)) continue;
        for (double& slope : slopes.values) slope *= height;
        seen.push_back(slopes);
      }
      cost += misfit * misfit;
      add_sample(seen, misfit, size, matrix, vector);
    }
  }
  return py::make_tuple(cost, curvature, gradient);
}
