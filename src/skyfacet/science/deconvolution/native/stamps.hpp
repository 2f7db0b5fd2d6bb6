// The convolution of a model that is mostly empty: a copy of the kernel is added at each component.

// Each row of the image is summed in double precision, and so rounded only once.
void add_stamps(Samples image, Samples model, const double* kernel, int side) {
  const int height = image.rows, width = image.channels, reach = side / 2;
  std::vector<std::vector<int>> columns(side);  // of the components, in the last `side` rows of the model
  std::vector<double> sums(width + 2 * reach);
  std::vector<std::pair<int, int>> spans;  // of each of the kernel's rows, without the zeros at its ends
  for (const double* row = kernel; int(spans.size()) < side; row += side) {
    int first = 0, stop = side;
    while (first < stop && !row[first]) ++first;
    while (first < stop && !row[stop - 1]) --stop;
    spans.emplace_back(first, stop - first);
  }
  for (int ahead = 0; ahead < height + reach; ++ahead) {
    std::vector<int>& listed = columns[ahead % side];
    listed.clear();
    for (int first = 0; ahead < height && first < width; first += 32) {
      const float* const fluxes = model[ahead];
      const int stop = std::min(first + 32, width);
      int any = 0;
#pragma omp simd reduction(| : any)
      for (int x = first; x < stop; ++x) any |= fluxes[x] != 0;
      for (int x = first; any && x < stop; ++x)
        if (fluxes[x] != 0) listed.push_back(x);
    }
    const int y = ahead - reach;
    int left = width, right = 0;  // of the components that reach this row
    for (int from = std::max(y - reach, 0); y >= 0 && from <= std::min(ahead, height - 1); ++from) {
      const std::vector<int>& own = columns[from % side];
      const auto [first, count] = spans[y - from + reach];
      const double* const row = kernel + size_t(y - from + reach) * side + first;
      for (int x : own) add_multiple<double>(&sums[x + first], row, model[from][x], count);
      if (!own.empty()) left = std::min(left, own.front()), right = std::max(right, own.back());
    }
    if (left > right || left == width) continue;
    float* const pixels = image[y];
    for (int x = std::max(left - reach, 0); x < std::min(right + reach + 1, width); ++x) pixels[x] += sums[x + reach];
    std::fill(sums.begin() + left, sums.begin() + right + side, 0.0);
  }
}

// The same for a Gaussian that is too long to hold. Each of its rows is worked out once, and added for all the components.
void add_wings(const WingTask& task) {
  const int height = task.height, width = task.width;
  const int *const rows = task.places, *const columns = rows + task.count;
  const auto [top, bottom] = std::minmax_element(rows, columns);
  const auto [left, right] = std::minmax_element(columns, columns + task.count);
  const auto [a, b, c] = task.form;
  std::vector<double> heights;
  for (int down = -*bottom; down < height - *top; ++down) {
    const double middle = -b * down / c, half = std::sqrt((task.limit - (a - b * b / c) * down * down) / c);
    if (!(half >= 0)) continue;
    const int first = std::clamp<double>(std::ceil(middle - half), -*right, width - *left);
    const int stop = std::clamp<double>(std::floor(middle + half) + 1, first, width - *left);
    heights.clear();
    for (double across = first; across < stop; ++across) heights.push_back(std::exp(-(a * down * down + (2 * b * down + c * across) * across)));
    for (int k = 0; k < task.count; ++k) {
      const int y = rows[k] + down, x = columns[k];
      if (y < 0 || y >= height) continue;
      const auto add = [&](int from, int to) {
        from = std::max({from, first, -x}), to = std::min({to, stop, width - x});
        if (from < to) add_multiple<double>(task.sums + size_t(y) * width + x + from, &heights[from - first], task.fluxes[k], to - from);
      };
      const bool is_inside = 0 <= rows[k] && rows[k] < height && 0 <= x && x < width;
      if (is_inside && std::abs(down) <= task.margin) add(first, -task.margin), add(task.margin + 1, stop);
      else add(first, stop);
    }
  }
}
