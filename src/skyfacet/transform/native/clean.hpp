// The inner loop of Clark's CLEAN on joined sub-bands: take the highest peak, and subtract the
// middle of the PSF around it. science/deconvolution/clark.py does the rest.

class PeakFinder {
  static constexpr int SIDE = 32;  // of a tile, whose highest pixel is remembered

 public:
  explicit PeakFinder(const CleanTask& task)
      : task(task), across((task.width + SIDE - 1) / SIDE), highest(across * ((task.height + SIDE - 1) / SIDE)),
        of_rows(highest.size() * SIDE) {
    update(0, task.height, 0, task.width);
  }

  // Measures the heights again in a region that has changed.
  void update(int top, int bottom, int left, int right) {
    for (int row = top / SIDE; row * SIDE < bottom; ++row)
      for (int column = left / SIDE; column * SIDE < right; ++column) {
        const int tile = row * across + column;
        float* const own = &of_rows[tile * SIDE];
        for (int y = std::max(top, row * SIDE); y < std::min(bottom, (row + 1) * SIDE); ++y) {
          float values[SIDE];
          heights(y, column * SIDE, values);
          own[y % SIDE] = greatest(values);
        }
        const float found = greatest(own);
        if (found != highest[tile] && found > task.level * task.level) queue.emplace(found, tile);
        highest[tile] = found;
      }
  }

  // Finds the highest pixel, unless none is above the level, or the peaks have doubled.
  bool next(int& y, int& x) {
    while (!queue.empty() && queue.top().first != highest[queue.top().second]) queue.pop();
    if (queue.empty()) return false;
    const auto [found, tile] = queue.top();
    if (found > 4 * (lowest = std::min(lowest, found))) return false;
    const float* const own = &of_rows[tile * SIDE];
    y = tile / across * SIDE + (std::max_element(own, own + SIDE) - own), x = tile % across * SIDE;
    float values[SIDE];
    heights(y, x, values);
    x += std::max_element(values, values + SIDE) - values;
    return true;
  }

 private:
  // The squared heights of a tile's pixels in one row: 0 where nothing may be cleaned.
  void heights(int y, int x, float* __restrict out) const {
    if (x + SIDE <= task.width) return heights(y, x, SIDE, out);  // which is then unrolled
    heights(y, x, task.width - x, out);
  }

  __attribute__((always_inline)) void heights(int y, int x, int count, float* __restrict out) const {
    const size_t plane = size_t(task.height) * task.width, at = size_t(y) * task.width + x;
    const float* const mean = task.residual + at;
    const uint8_t* const allowed = task.allowed + at;
    for (int k = 0; k < count; ++k) out[k] = mean[k] * mean[k];
    for (int term = 1; term < task.terms; ++term)
      for (int k = 0; k < count; ++k) out[k] += task.slope_weight * mean[term * plane + k] * mean[term * plane + k];
    const float least = task.negative ? -INFINITY : 0;
    for (int k = 0; k < count; ++k) out[k] = (allowed[k] != 0) & (mean[k] > least) & (out[k] > 0) ? out[k] : 0;
    std::fill(out + count, out + SIDE, 0.0f);
  }

  static float greatest(const float* values) {
    float found = 0;
#pragma omp simd reduction(max : found)
    for (int k = 0; k < SIDE; ++k) found = values[k] > found ? values[k] : found;
    return found;
  }

  const CleanTask& task;
  const int across;
  float lowest = INFINITY;  // of the squared peaks so far
  std::vector<float> highest, of_rows;  // [tile], and [tile][row]
  std::priority_queue<std::pair<float, int>> queue;  // with entries that are out of date
};

constexpr int TERMS_AT_ONCE = 3;

// Takes the patches of several terms, each times its flux, from one plane, which is read only once.
template <int TERMS>
void subtract_patches(const CleanTask& task, float* __restrict out, const float* __restrict in, const float* fluxes,
                      int rows, int columns) {
  const size_t patch = size_t(task.side) * task.side, width = task.width, side = task.side;
  float flux[TERMS];
  std::copy_n(fluxes, TERMS, flux);
  const auto take = [&](int k) {
    float left = out[k];
    for (int term = 0; term < TERMS; ++term) left -= flux[term] * in[term * patch + k];
    out[k] = left;
  };
  for (int row = 0; row < rows; ++row, out += width, in += side) {
    int k = 0;
    for (; k + 16 <= columns; k += 16)
#pragma omp simd
      for (int lane = 0; lane < 16; ++lane) take(k + lane);
    for (; k < columns; ++k) take(k);
  }
}

int64_t clean_peaks(const CleanTask& task) {
  const size_t plane = size_t(task.height) * task.width, patch = size_t(task.side) * task.side;
  PeakFinder peaks(task);
  std::vector<float> taken(task.terms);
  int64_t done = 0;
  for (int y, x; done < task.iterations && peaks.next(y, x); ++done) {
    for (int term = 0; term < task.terms; ++term) {
      const size_t at = term * plane + size_t(y) * task.width + x;
      task.components[at] += taken[term] = task.gain * task.residual[at];
    }
    const int first_y = y - task.side / 2, first_x = x - task.side / 2;
    const int top = std::max(first_y, 0), bottom = std::min(first_y + task.side, task.height);
    const int left = std::max(first_x, 0), right = std::min(first_x + task.side, task.width);
    for (int term = 0; term < task.terms; ++term)
      for (int other = 0; other < task.terms; other += TERMS_AT_ONCE) {
        float* const out = task.residual + term * plane + size_t(top) * task.width + left;
        const float* const in = task.psf + (term * task.terms + other) * patch + (top - first_y) * task.side + left - first_x;
        const auto subtract = task.terms - other == 1   ? subtract_patches<1>
                              : task.terms - other == 2 ? subtract_patches<2>
                                                        : subtract_patches<TERMS_AT_ONCE>;
        subtract(task, out, in, &taken[other], bottom - top, right - left);
      }
    peaks.update(top, bottom, left, right);
  }
  return done;
}
