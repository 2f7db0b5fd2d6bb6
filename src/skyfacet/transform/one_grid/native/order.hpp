// Sorts the samples by w-plane, then into strips of WIDTH rows of the grid, and along each strip.

constexpr int TILES = 64;        // along a strip
constexpr int MOST_PLANES = 1024;

class Order {
 public:
  explicit Order(const Task& task)
      : spacing(2 * task.pieces.size() * task.piece_width), strips(task.rows() / WIDTH), task(task) {
    double highest = 0;
    for (const Block& block : task.blocks) {
      const double wave = *std::max_element(block.waves, block.waves + block.channels);
      for (ptrdiff_t row = 0; row < block.rows; ++row) highest = std::max(highest, std::abs(block.uvw[3 * row + 2]) * wave);
    }
    if (!(highest < MOST_PLANES / 2 * spacing)) throw std::invalid_argument("too many w-planes");
    middle = highest / spacing + 0.501, planes = 2 * middle + 1;
    ends.assign(size_t(planes) * strips * TILES + 2, 0);
    each_sample([&](size_t key, const Sample&) INLINE_LAMBDA { ++ends[key + 2]; });
    std::partial_sum(ends.begin(), ends.end(), ends.begin());
    each_sample([&](size_t key, const Sample& sample) INLINE_LAMBDA { task.samples[ends[key + 1]++] = sample; });
  }

  // The first sample of a strip. The next strip's is its end.
  const Sample* start(int plane, int strip) const { return task.samples + ends[(size_t(plane) * strips + strip) * TILES]; }

  // Whether any sample of a plane lies near enough to reach a strip.
  bool reaches(int plane, int strip) const {
    return start(plane, std::max(strip - MARGIN / WIDTH, 0)) < start(plane, std::min(strip + MARGIN / WIDTH + 1, strips));
  }

  double w_of(int plane) const { return (plane - middle) * spacing; }

  const double spacing;
  const int strips;
  int planes;

 private:
  // Leaves out those that are off the grid, or have no weight. Both calls must round alike, so no product is fused.
  template <typename Visit>
  void each_sample(Visit visit) const {
    const double cells = task.pixel * task.fft.size, per_tile = (TILES - 1.0) / task.fft.size, per_plane = 1 / spacing;
    for (const Block& block : task.blocks)
      for (ptrdiff_t row = 0; row < block.rows; ++row) {
        const double* const uvw = block.uvw + 3 * row;
        const double sign = std::copysign(1.0, -uvw[1]), reach = std::max(std::abs(uvw[0]), std::abs(uvw[1]));
        const double u = sign * uvw[0] * cells, v = std::abs(uvw[1]) * cells, w = sign * uvw[2];
        for (ptrdiff_t channel = 0; channel < block.channels; ++channel) {
          const double wave = block.waves[channel];
          std::complex<float>* const value = block.values + row * block.channels + channel;
          const float weight = block.weights ? block.weights[row * block.columns + (block.columns > 1) * channel] : 1;
          if (!(reach * wave * task.pixel < 0.5 && weight > 0)) continue;
          Sample sample{u * wave, v * wave, w * wave, {}};
          const int plane = rounded(sample.w * per_plane) + (middle + 0.5);
          const int strip = unsigned(int(sample.v) + MARGIN) / WIDTH, tile = rounded(sample.u * per_tile) + TILES / 2;
          sample.w -= w_of(plane);
          if (block.weights)
            sample.given = {value->real(), float(sign) * value->imag(), weight};
          else
            sample.wanted = {value, -float(sign)};
          visit((size_t(plane) * strips + strip) * TILES + tile, sample);
        }
      }
  }

  const Task& task;
  int middle;
  std::vector<uint32_t> ends;
};
