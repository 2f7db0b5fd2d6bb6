// Filters of an image, and sums of its planes. filters.py defines them.

// The pixel that stands for one beyond an edge, where the image is mirrored.
inline int mirrored(int place, int size) {
  place = (place % (2 * size) + 2 * size) % (2 * size);
  return place < size ? place : 2 * size - 1 - place;
}

// Completes a row that has `reach` places to spare at each end.
inline void mirror_ends(float* row, int width, int reach) {
  for (int k = 1; k <= reach; ++k) row[-k] = row[mirrored(-k, width)], row[width - 1 + k] = row[mirrored(width - 1 + k, width)];
}

// Sums the rows that `shifted` gives for each offset, by symmetric weights, in double precision.
template <typename Shifted>
inline void weigh(Shifted shifted, const double* weights, int reach, int width, double* sums, float* out) {
  const float* const middle = shifted(0);
#pragma omp simd
  for (int x = 0; x < width; ++x) sums[x] = weights[0] * middle[x];
  for (int k = reach; k; --k) {
    const float *const before = shifted(-k), *const after = shifted(k);
    const double weight = weights[k];
#pragma omp simd
    for (int x = 0; x < width; ++x) sums[x] += weight * (double(before[x]) + after[x]);
  }
#pragma omp simd
  for (int x = 0; x < width; ++x) out[x] = sums[x];
}

void smooth(Samples pixels, const double* weights, int reach, Samples out) {
  const int height = pixels.rows, width = pixels.channels;
  std::vector<double> sums(width);
  std::vector<float> padded(width + 2 * reach);
  float* const row = &padded[reach];
  for (int y = 0; y < height; ++y) {
    weigh([&](int k) { return pixels[mirrored(y + k, height)]; }, weights, reach, width, sums.data(), row);
    mirror_ends(row, width, reach);
    weigh([&](int k) { return row + k; }, weights, reach, width, sums.data(), out[y]);
  }
}

// The exchanges of Batcher's odd-even merge sort on which the middle one of so many values depends.
inline std::vector<std::pair<int, int>> median_network(int count) {
  std::vector<std::pair<int, int>> all, needed;
  for (int run = 1; run < count; run *= 2)
    for (int apart = run; apart; apart /= 2)
      for (int first = apart % run; first + apart < count; first += 2 * apart)
        for (int low = first; low < std::min(first + apart, count - apart); ++low)
          if (low / (2 * run) == (low + apart) / (2 * run)) all.emplace_back(low, low + apart);
  std::vector<char> counts(count);
  counts[count / 2] = true;
  for (auto each = all.rbegin(); each != all.rend(); ++each)
    if (counts[each->first] || counts[each->second]) counts[each->first] = counts[each->second] = true, needed.push_back(*each);
  return {needed.rbegin(), needed.rend()};
}

// Neighbouring pixels are sorted side by side, in the lanes of several vectors.
void find_medians(Samples pixels, int reach, Samples out) {
  constexpr int VECTORS = 4, RUN = VECTORS * singles::COUNT;
  const int height = pixels.rows, width = pixels.channels, side = 2 * reach + 1, stride = width + 2 * reach + RUN;
  const auto network = median_network(side * side);
  std::vector<float> rows(side * stride);  // those about the one in hand, in any order
  Vectors scratch;
  const auto values = (singles::Vector(*)[VECTORS])scratch.at_least(VECTORS * side * side);
  for (int y = -2 * reach; y < height; ++y) {
    float* const newest = &rows[(y + 2 * reach) % side * stride + reach];
    std::copy_n(pixels[mirrored(y + reach, height)], width, newest), mirror_ends(newest, width, reach);
    for (int left = 0; y >= 0 && left < width; left += RUN) {
      for (int row = 0; row < side; ++row)
        for (int x = 0; x < side; ++x) {
          const singles::Unaligned* const own = (const singles::Unaligned*)&rows[row * stride + left + x];
          each_constant<VECTORS>([&](auto k) INLINE_LAMBDA { values[row * side + x][k] = own[k]; });
        }
      for (const auto& each : network) {
        singles::Vector *const low = values[each.first], *const high = values[each.second];
        each_constant<VECTORS>([&](auto k) INLINE_LAMBDA {
          const singles::Vector a = low[k], b = high[k];
          low[k] = a < b ? a : b, high[k] = a > b ? a : b;
        });
      }
      std::memcpy(out[y] + left, values[side * side / 2], std::min(RUN, width - left) * sizeof(float));
    }
  }
}

// It leaves the pages of the result untouched where all the planes are empty.
void mix_planes(const MixTask& task) {
  constexpr int VECTORS = 8, RUN = VECTORS * WIDTH;
  const int count = task.planes.size(), height = task.planes[0].rows, width = task.planes[0].channels;
  std::vector<const float*> given(count);
  std::vector<float> ends(count * RUN);  // of the rows, with zeros after them
  for (int y = 0; y < height; ++y)
    for (int left = 0; left < width; left += RUN) {
      const int length = std::min(RUN, width - left);
      int any = 0;
      for (int plane = 0; plane < count; ++plane) {
        const float* own = task.planes[plane][y] + left;
        if (length < RUN) std::copy_n(own, length, &ends[plane * RUN]), own = &ends[plane * RUN];
        given[plane] = own;
        if (any) continue;
#pragma omp simd reduction(| : any)
        for (int x = 0; x < RUN; ++x) any |= own[x] != 0;
      }
      for (int made = 0; any && made < task.count; ++made) {
        Vector sums[VECTORS] = {};
        for (int plane = 0; plane < count; ++plane) {
          const double factor = task.factors[made * count + plane];
          each_constant<VECTORS>([&](auto k) INLINE_LAMBDA { sums[k] += factor * widened(given[plane] + k * WIDTH); });
        }
        float *const out = task.out + (size_t(made) * height + y) * width + left, end[RUN];
        Floats* const to = (Floats*)(length < RUN ? end : out);
        each_constant<VECTORS>([&](auto k) INLINE_LAMBDA { to[k] = __builtin_convertvector(sums[k], Floats); });
        if (length < RUN) std::copy_n(end, length, out);
      }
    }
}

// Targets that are side by side in a row share a vector, whose values of a kernel are then side by side too.
void convolve_listed(const ListedTask& task) {
  constexpr int COUNT = singles::COUNT, CHAINS = 4;  // of sums, so that none waits for the last
  const int side = task.side, count = task.count, targets = task.target_count;
  const int *const rows = task.places, *const columns = rows + count, *const y = task.targets, *const x = y + targets;
  std::vector<std::pair<int, int>> lags(count);
  for (int first = 0, length; first < targets; first += length) {
    for (length = 1; length < COUNT && first + length < targets; ++length)
      if (y[first + length] != y[first] || x[first + length] != x[first] + length) break;
    for (int k = 0; k < count; ++k) {
      const int down = y[first] - rows[k], across = x[first] - columns[k];
      lags[k] = {(down < 0 ? down + side : down) * side, across < 0 ? across + side : across};
    }
    for (int plane = 0; plane < task.planes; ++plane) {
      singles::Vector sums[CHAINS] = {};
      for (int term = 0; term < task.terms; ++term) {
        const float *const kernel = task.kernels + size_t(plane * task.terms + term) * side * side, *const fluxes = task.fluxes + term * count;
        for (int k = 0; k < count; k += CHAINS)
          each_constant<CHAINS>([&](auto chain) INLINE_LAMBDA {
            if (k + chain >= count) return;
            const auto [row, column] = lags[k + chain];
            const float* values = kernel + row + column;
            float wrapped[COUNT];
            if (column + COUNT > side) {
              for (int lane = 0, at = column; lane < COUNT; ++lane, at = at + 1 < side ? at + 1 : 0) wrapped[lane] = kernel[row + at];
              values = wrapped;
            }
            sums[chain] += fluxes[k + chain] * *(const singles::Unaligned*)values;
          });
      }
      const singles::Vector total = sums[0] + sums[1] + sums[2] + sums[3];
      for (int lane = 0; lane < length; ++lane) task.out[plane * targets + first + lane] = total[lane];
    }
  }
}
