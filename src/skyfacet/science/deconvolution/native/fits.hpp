// The small fits of which a crowded image needs thousands: a Gaussian to each source, and a place
// between pixels to each bright point. gaussian_fits.py and subpixel.py define them.

// The sums over a fit's samples, for the misfits r and their slopes J: r r, J r and J J.
template <int N>
struct NormalEquations {
  double cost = 0, gradient[N] = {}, curvature[N][N] = {};

  void add(double misfit, const double (&slopes)[N]) {
    cost += misfit * misfit;
    for (int i = 0; i < N; ++i) {
      gradient[i] += slopes[i] * misfit;
      for (int j = 0; j < N; ++j) curvature[i][j] += slopes[i] * slopes[j];
    }
  }

  // Takes a damped step from `fit`. Returns by how much that would lower the cost of a linear fit.
  double step(double damping, double* fit) const {
    double rows[N][N + 1], gain = 0;
    for (int i = 0; i < N; ++i) {
      std::copy_n(curvature[i], N, rows[i]);
      rows[i][i] = rows[i][i] * (1 + damping) + 1e-300, rows[i][N] = gradient[i];
    }
    for (int pivot = 0; pivot < N; ++pivot)
      for (int i = 0; i < N; ++i) {
        const double factor = i == pivot ? 0 : rows[i][pivot] / rows[pivot][pivot];
        for (int j = 0; j <= N; ++j) rows[i][j] -= factor * rows[pivot][j];
      }
    for (int i = 0; i < N; ++i) {
      const double change = rows[i][N] / rows[i][i];
      fit[i] -= change, gain += change * (gradient[i] + damping * curvature[i][i] * change);
    }
    return gain;
  }
};

// Levenberg and Marquardt's method. Returns whether the cost has settled, to a share of itself.
template <int N, typename Evaluate>
bool least_squares(double* fit, int trials, double share, Evaluate evaluate) {
  NormalEquations<N> best = evaluate(fit);
  const double negligible = 1e-24 * best.cost;  // where a perfect fit is left to rounding
  for (double damping = 1e-4; --trials > 0;) {
    double trial[N];
    std::copy_n(fit, N, trial);
    const double hoped = best.step(damping, trial), enough = share * best.cost + negligible;
    const NormalEquations<N> found = evaluate(trial);
    const double gained = best.cost - found.cost;
    if (gained > 0) best = found, std::copy_n(trial, N, fit);
    if (hoped <= enough && std::abs(gained) <= enough) return true;
    damping = gained > 0.75 * hoped ? damping / 5 : gained > 0.25 * hoped ? damping : std::max(damping * (gained > 0 ? 3 : 10), 0.01);
  }
  return false;
}

bool fit_gaussian(const GaussianTask& task) {
  const auto evaluate = [&](const double* fit) {
    NormalEquations<6> sums;
    const double a = fit[3], b = fit[4], c = fit[5];
    for (int i = 0; i < task.count; ++i) {
      const double y = task.places[i] - fit[1], x = task.places[task.count + i] - fit[2];
      const double shape = std::exp(-4 * M_LN2 * std::clamp(a * y * y + 2 * b * y * x + c * x * x, -1.0, 50.0));
      const double rate = 4 * M_LN2 * fit[0] * shape;
      const double slopes[] = {shape, 2 * rate * (a * y + b * x), 2 * rate * (b * y + c * x), -rate * y * y, -2 * rate * y * x, -rate * x * x};
      for (int k = 0; k < 6; ++k) task.slopes[k * task.count + i] = slopes[k];
      sums.add(fit[0] * shape - task.values[i], slopes);
    }
    return sums;
  };
  const bool has_settled = least_squares<6>(task.fit, task.trials, 1e-6, evaluate);
  evaluate(task.fit);  // for the slopes there
  return has_settled;
}

// The kernel for an offset along one axis, followed by its derivative.
std::vector<double> interpolate(const Interpolator& axis, double offset) {
  std::vector<double> taps(2 * axis.pixels);
  for (int k = 0; k < axis.waves; ++k) {
    const std::complex<double> wave = std::exp(axis.rates[k] * offset), slope = axis.rates[k] * wave;
    for (int i = 0; i < axis.pixels; ++i) {
      const std::complex<double> factor = axis.kernels[i * axis.waves + k];
      taps[i] += factor.real() * wave.real() - factor.imag() * wave.imag();
      taps[axis.pixels + i] += factor.real() * slope.real() - factor.imag() * slope.imag();
    }
  }
  return taps;
}

void fit_point(const PointTask& task) {
  const int height = task.down.pixels, width = task.across.pixels, count = height * width;
  std::vector<double> drawn(3 * count);  // a point, and its derivatives along y and x
  double *const point = drawn.data(), *const by_y = point + count, *const by_x = by_y + count;
  least_squares<3>(task.fit, task.trials, 1e-9, [&](const double* fit) {
    const std::vector<double> down = interpolate(task.down, fit[1]), across = interpolate(task.across, fit[2]);
    for (int y = 0, at = 0; y < height; ++y)
      for (int x = 0; x < width; ++x, ++at)
        point[at] = down[y] * across[x], by_y[at] = down[height + y] * across[x], by_x[at] = down[y] * across[width + x];
    NormalEquations<3> sums;
    for (int i = 0; i < count; ++i) {
      const double* const response = task.response + size_t(i) * count;
      double seen = 0, along_y = 0, along_x = 0;
#pragma omp simd reduction(+ : seen, along_y, along_x)
      for (int j = 0; j < count; ++j) seen += response[j] * point[j], along_y += response[j] * by_y[j], along_x += response[j] * by_x[j];
      sums.add(fit[0] * seen - task.values[i], {seen, fit[0] * along_y, fit[0] * along_x});
    }
    return sums;
  });
}
