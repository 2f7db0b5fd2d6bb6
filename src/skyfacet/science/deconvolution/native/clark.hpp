// The inner loop of Clark's CLEAN on joined sub-bands: take the highest peak, and subtract the
// middle of the PSF around it. science/deconvolution/clark.py does the rest.
//
// Peaks that are further apart than that middle reaches do not touch, so their order is free. The
// loop goes down in stages, and crosses the image once in each, which keeps its work in the cache.

class PeakFinder {
  static constexpr int SIDE = 32;  // of a tile, whose highest pixel is remembered
  static constexpr int STRIP = 8, STRIPS = SIDE / STRIP;  // rows of a tile that are measured together
  static constexpr float STAGE = 0.8f * 0.8f;  // of the highest squared peak

 public:
  explicit PeakFinder(const CleanTask& task)
      : task(task), across((task.width + SIDE - 1) / SIDE), highest(across * ((task.height + SIDE - 1) / SIDE)),
        of_strips(highest.size() * STRIPS), gate(task.allowed, task.allowed + size_t(task.height) * task.width) {
    update(0, task.height, 0, task.width);
  }

  // Measures the heights again in a region that has changed.
  void update(int top, int bottom, int left, int right) {
    for (int row = top / SIDE; row * SIDE < bottom; ++row)
      for (int column = left / SIDE; column * SIDE < right; ++column) {
        const int tile = row * across + column;
        float* const own = &of_strips[tile * STRIPS];
        for (int strip = std::max(top / STRIP, row * STRIPS); strip < (row + 1) * STRIPS && strip * STRIP < bottom; ++strip)
          own[strip % STRIPS] = column * SIDE + SIDE <= task.width ? greatest(strip * STRIP, column * SIDE, SIDE)  // unrolled
                                                                   : greatest(strip * STRIP, column * SIDE, task.width % SIDE);
        highest[tile] = *std::max_element(own, own + STRIPS);
      }
  }

  // Finds a pixel that is the highest around it, unless none is above the level, or peaks have doubled.
  bool next(int& y, int& x) {
    const int tiles = highest.size();
    for (; unvisited && !(highest[visited] > stage); --unvisited) visited = visited + 1 < tiles ? visited + 1 : 0;
    if (!unvisited) {
      visited = std::max_element(highest.begin(), highest.end()) - highest.begin(), unvisited = tiles;
      lowest = std::min(lowest, highest[visited]);
      stage = std::max(STAGE * highest[visited], task.level * task.level);
      if (!(highest[visited] > stage)) return false;
    }
    const int tile = summit(visited);
    if (highest[tile] > 4 * lowest) return false;
    const float* const own = &of_strips[tile * STRIPS];
    const int top = tile / across * SIDE + STRIP * (std::max_element(own, own + STRIPS) - own), left = tile % across * SIDE;
    const int count = std::min(SIDE, task.width - left);
    float values[SIDE], found = 0;
    y = top, x = left;
    for (int row = top; row < std::min(top + STRIP, task.height); ++row) {
      heights(row, left, count, values);
      for (int k = 0; k < count; ++k)
        if (values[k] > found) found = values[k], y = row, x = left + k;
    }
    return true;
  }

 private:
  // Climbs from a tile to one that has no higher one within the PSF's reach.
  int summit(int tile) const {
    const int reach = (task.side / 2 + SIDE - 1) / SIDE, down = highest.size() / across;
    for (int from = -1; from != tile;) {
      from = tile;
      for (int row = std::max(from / across - reach, 0); row < std::min(from / across + reach + 1, down); ++row)
        for (int column = std::max(from % across - reach, 0); column < std::min(from % across + reach + 1, across); ++column)
          if (highest[row * across + column] > highest[tile]) tile = row * across + column;
    }
    return tile;
  }

  // The squared heights of some pixels in one row: 0 where nothing may be cleaned.
  __attribute__((always_inline)) void heights(int y, int x, int count, float* __restrict out) const {
    const size_t plane = size_t(task.height) * task.width, at = size_t(y) * task.width + x;
    const float *const mean = task.residual + at, *const open = gate.data() + at;
    const float least = task.negative ? -INFINITY : 0, weight = task.slope_weight;
#pragma omp simd
    for (int k = 0; k < count; ++k) out[k] = mean[k] * mean[k];
    for (int term = 1; term < task.terms; ++term)
#pragma omp simd
      for (int k = 0; k < count; ++k) out[k] += weight * mean[term * plane + k] * mean[term * plane + k];
#pragma omp simd
    for (int k = 0; k < count; ++k) out[k] *= (mean[k] > least ? 1.0f : 0.0f) * open[k];
  }

  // The greatest of them in a strip.
  __attribute__((always_inline)) float greatest(int top, int left, int count) const {
    float values[SIDE], of_columns[SIDE] = {}, found = 0;
    for (int y = top; y < std::min(top + STRIP, task.height); ++y) {
      heights(y, left, count, values);
#pragma omp simd
      for (int k = 0; k < count; ++k) of_columns[k] = values[k] > of_columns[k] ? values[k] : of_columns[k];
    }
#pragma omp simd reduction(max : found)
    for (int k = 0; k < SIDE; ++k) found = of_columns[k] > found ? of_columns[k] : found;
    return found;
  }

  const CleanTask& task;
  const int across;
  float lowest = INFINITY;  // of the squared peaks so far
  std::vector<float> highest, of_strips;  // [tile], and [tile][strip]
  std::vector<float> gate;  // `allowed`, as wide as the heights, so that both fill the same vectors
  float stage = 0;                      // the squared height down to which this crossing cleans
  int visited = 0, unvisited = 0;       // the tile that it has come to, and how many it has left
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

float highest_peak(const CleanTask& task) {
  const size_t plane = size_t(task.height) * task.width;
  const float least = task.negative ? -INFINITY : 0;
  std::vector<float> row(task.width);
  float *const squares = row.data(), found = 0;
  for (size_t at = 0; at < plane; at += task.width) {
    const float* const mean = task.residual + at;
    const uint8_t* const open = task.allowed + at;
#pragma omp simd
    for (int x = 0; x < task.width; ++x) squares[x] = mean[x] * mean[x];
    for (int term = 1; term < task.terms; ++term)
#pragma omp simd
      for (int x = 0; x < task.width; ++x) squares[x] += task.slope_weight * mean[term * plane + x] * mean[term * plane + x];
#pragma omp simd reduction(max : found)
    for (int x = 0; x < task.width; ++x) {
      const float square = squares[x] * (mean[x] > least ? 1.0f : 0.0f) * open[x];
      found = square > found ? square : found;
    }
  }
  return std::sqrt(found);
}
