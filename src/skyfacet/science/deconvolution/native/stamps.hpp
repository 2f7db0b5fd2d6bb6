// The convolution of a model that is mostly empty: a copy of the kernel is added at each component.

// Each row of the image is summed in double precision, and so rounded only once.
void add_stamps(Samples image, Samples model, const double* kernel, int side) {
  const int height = image.rows, width = image.channels, reach = side / 2;
  std::vector<std::vector<int>> columns(side);  // of the components, in the last `side` rows of the model
  std::vector<double> sums(width + 2 * reach);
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
      const double* const row = kernel + size_t(y - from + reach) * side;
      for (int x : own) add_multiple<double>(&sums[x], row, model[from][x], side);
      if (!own.empty()) left = std::min(left, own.front()), right = std::max(right, own.back());
    }
    if (left > right || left == width) continue;
    float* const pixels = image[y];
    for (int x = std::max(left - reach, 0); x < std::min(right + reach + 1, width); ++x) pixels[x] += sums[x + reach];
    std::fill(sums.begin() + left, sums.begin() + right + side, 0.0);
  }
}
