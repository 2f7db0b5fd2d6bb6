// From a row's channels to the steps of its ray, and back: gridding in one dimension.
//
//   channels  <-(a kernel of 8 taps)->  half steps  <-(a filter, and the ray's phase)->  steps
//
// Values are (real, imaginary) pairs. Even and odd half steps are kept in two arrays, so that four
// taps of a channel are adjacent in each, and the filter needs no shuffles.

constexpr int PAIRS = WIDTH / 2;  // complex numbers in a vector

// Adds sum_t taps[t] in[k + t] to the complex numbers k of `Count` vectors, which must be enough to
// hide the latency of an addition. Each input is loaded once for all the outputs that need it.
template <int Count>
__attribute__((always_inline)) inline void add_filtered(const double* in, const double* taps, Vector (&out)[Count]) {
  constexpr int SPAN = REGISTERS / 4;  // vectors of taps that are held in registers
#pragma GCC unroll 1
  for (int start = 0; start < PHASE_TAPS; start += SPAN * PAIRS)
#pragma GCC unroll 1
    for (int t = start; t < start + PAIRS; ++t) {
      Vector held[SPAN];
#pragma GCC unroll 8
      for (int i = 0; i < SPAN; ++i) held[i] = in_register(taps[t + i * PAIRS] - Vector{});
#pragma GCC unroll 16
      for (int i = 0; i < Count + SPAN - 1; ++i) {
        const Vector values = in_register(*(const Unaligned*)(in + 2 * t + i * WIDTH));
#pragma GCC unroll 8
        for (int k = 0; k < Count; ++k)
          if (k <= i && i - k < SPAN) out[k] += values * held[i - k];
      }
    }
}

// exp(2 pi i turns j) for one vector of steps j after another.
class Turning {
 public:
  Turning(const RowKernel& kernel, const Ray& ray, int first) {
    const double turns = kernel.turns[0] * TILE / ray.density + kernel.turns[1] * ray.across + kernel.turns[2] * ray.up;
    phase = phasor((doubled(lane_numbers()) + first) * turns), advance = phasor(PAIRS * turns - Vector{});
  }

  Vector next(const Vector& values) {
    const Vector turned = values * phase.real + swapped(values) * (phase.imaginary * alternating(-1, 1));
    phase = phase * advance;
    return turned;
  }

 private:
  Part phase, advance;
};

class RowGridder {
  static constexpr int PAD = 24;        // steps of scratch before a ray's first block
  static constexpr int CHANNELS = 512;  // that are located at a time, and stay in the first-level cache
  static constexpr int WAYS = 8;        // stretches of channels that are gridded in turn
  static constexpr int CROWDED = 12;    // channels for each step, above which they are gridded in runs
  static constexpr int COUNT = 8;       // vectors that are filtered at a time

 public:
  RowGridder(const RowKernel& kernel, const double* waves) : kernel(kernel), waves(waves) {
    for (int phase = 0; phase < 2; ++phase)
      std::reverse_copy(kernel.filter[phase], kernel.filter[phase] + PHASE_TAPS, reversed[phase]);
  }

  // The row that follows is fetched meanwhile.
  void grid(const Ray& ray, const std::vector<SubBand>& bands, int next_row, double* store) {
    begin(ray.first, ray.stop);
    for (size_t i = 0; i < 2 * length; i += WIDTH) lanes(halves, i) = Vector{};
    const SubBand* band = bands.data();
    for (int first = 0; first < ray.channels; first += CHANNELS) {
      const int count = std::min(CHANNELS, ray.channels - first);
      locate(ray, first, count);
      for (int done = 0, more; done < count; done += more) {
        const int from = first + done - band->first_channel;
        more = std::min<int>(count - done, band->visibilities.channels - from);
        weigh(*band, ray.row, next_row, from, more, values + 2 * done);
        band += from + more == band->visibilities.channels;
      }
      const double steps = std::abs(ray.steps_per_wave * (waves[first + count - 1] - waves[first]));
      steps * CROWDED < count ? spread_in_runs(count) : spread_in_turn(count);
    }

    Turning turning(kernel, ray, origin + PAD);
    const double scale = store[ray.scale_at] = scale_of_halves();
    const Vector conjugation = alternating(1, ray.sign) * (scale ? 1 / scale : 0);
    float* const out = (float*)(store + ray.offset);
    for (int at = 0; at < doubles; at += COUNT * WIDTH) {
      const double* const from = halves + at + 2 * PAD - PHASE_TAPS;
      Vector sums[COUNT] = {};
      for (int phase = 0; phase < 2; ++phase) add_filtered(from + phase * length, kernel.filter[phase], sums);
#pragma GCC unroll 8
      for (int k = 0; k < COUNT; ++k)
        if (at + k * WIDTH < doubles) *(Floats*)(out + at + k * WIDTH) = __builtin_convertvector(turning.next(sums[k] * conjugation), Floats);
    }
  }

  // The adjoint of `grid`, for one sub-band. Degridding works on complex conjugates, until here.
  // With `Apart`, a model's terms are filtered one by one, and summed under each channel's taps.
  // Otherwise they are summed at each step, as if it were a channel, and filtered once.
  template <bool Apart>
  void degrid(const Ray& ray, const SubBand& band, const Ray& next, double* store, const Terms& terms) {
    const int channels = channels_in(band, ray);
    if (channels <= 0) return;
    const auto [first_step, stop_step] = steps_under(band, ray);
    const int term_count = Apart ? terms.count : 1;
    begin(first_step, stop_step, term_count);
    const Step* const in = ray.steps(store) + (first_step & -BLOCK);
    const Step* const later = channels_in(band, next) > 0 ? next.steps(store) + (steps_under(band, next)[0] & -BLOCK) : in;
    const Turning turning(kernel, ray, origin + PAD);
    for (int term = 0; term < term_count; ++term)
      to_halves(ray, turning, in + term * terms.stride, later + term * terms.stride, Apart ? Terms{1} : terms, first_step, stop_step,
                halves + 2 * length * term, halves + 2 * length * term_count);

    for (int first = 0; first < channels; first += CHANNELS) {
      const int count = std::min(CHANNELS, channels - first);
      locate(ray, band.first_channel + first, count);
      float* const out = band.visibilities[ray.row] + 2 * first;
      const double *const own = waves + band.first_channel + first, scale = Apart ? 1 / terms.reference : 0;
      const auto value = [&](int k) __attribute__((always_inline)) {
        return Apart ? gather(k, term_count, own[k] * scale - 1) : gather(k);
      };
      int k = 0;
      for (; k + PAIRS <= count; k += PAIRS) {
        __builtin_prefetch(out + 2 * k + 256, 1);
        Vector sums[PAIRS];
#pragma GCC unroll 4
        for (int i = 0; i < PAIRS; ++i) sums[i] = value(k + i);
        *(Floats*)(out + 2 * k) = __builtin_convertvector(sum_pairs_of_each(sums), Floats);
      }
      for (; k < count; ++k) {
        const Pair sum = sum_pairs(value(k));
        out[2 * k] = sum[0], out[2 * k + 1] = sum[1];
      }
    }
  }

 private:
  // A power of two near the largest half step, since weighted samples may be beyond single precision.
  double scale_of_halves() const {
    Lanes bits = {};
    for (size_t i = 0; i < 2 * length; i += WIDTH) {
      const Lanes own = (Lanes)lanes(halves, i) & 0x7FF0000000000000;
      bits = own > bits ? own : bits;
    }
    double most = 0;
    for (int lane = 0; lane < WIDTH; ++lane) most = std::max(most, ((Vector)bits)[lane]);
    return most;
  }

  // Filters a ray's steps into its half steps, `out`, by way of the scratch `steps`.
  __attribute__((always_inline)) void to_halves(const Ray& ray, Turning turning, const Step* in, const Step* later,
                                                const Terms terms, int first_step, int stop_step, double* out, double* steps) const {
    const Vector conjugation = alternating(1, -ray.sign);
    const double scale = terms.count > 1 ? 1 / (ray.steps_per_wave * terms.reference) : 0;
    const size_t last = (terms.count - 1) * terms.stride;
    Vector numbers = doubled(lane_numbers()) + double(origin + PAD);
    for (int at = 0; at < doubles; at += WIDTH, numbers += PAIRS) {
      Vector value = widened((const float*)(in + last) + at);
      __builtin_prefetch(later + last + at / 2, 0, 2);
      for (size_t term = last; term;) {
        term -= terms.stride;
        value = value * (numbers * scale - 1) + widened((const float*)(in + term) + at);
        __builtin_prefetch(later + term + at / 2, 0, 2);
      }
      lanes(steps, 2 * PAD + at) = turning.next(value) * conjugation;
    }
    // The ends of a ray's first and last blocks were never set.
    std::fill(steps, steps + 2 * (first_step - origin), 0.0);
    std::fill(steps + 2 * (stop_step - origin), steps + length, 0.0);
    // Only the half steps that channels reach, which stop a filter's reach short of either end.
    const int start = 2 * (first_step - origin + PHASE_TAPS / 2 - 2) / WIDTH * WIDTH;
    for (int at = start; at < 2 * (stop_step - origin - PHASE_TAPS / 2 + 2); at += COUNT * WIDTH) {
      const double* const from = steps + at - (PHASE_TAPS - 2);
      for (int phase = 0; phase < 2; ++phase) {
        Vector sums[COUNT] = {};
        add_filtered(from, reversed[phase], sums);
#pragma GCC unroll 8
        for (int k = 0; k < COUNT; ++k) lanes(out + phase * length, at + k * WIDTH) = sums[k];
      }
    }
  }

  static int channels_in(const SubBand& band, const Ray& ray) {
    return std::min<int>(band.visibilities.channels, ray.channels - band.first_channel);
  }

  // The first and the stop of the steps that a sub-band's channels are made from.
  std::array<int, 2> steps_under(const SubBand& band, const Ray& ray) const {
    const double* const own = waves + band.first_channel;
    const int a = cell_at(ray.steps_per_wave * own[0]), b = cell_at(ray.steps_per_wave * own[channels_in(band, ray) - 1]);
    return {std::min(a, b) + 1 - END_STEPS, std::max(a, b) + 1 + END_STEPS};
  }

  void begin(int first_step, int stop_step, int terms = 1) {
    origin = BLOCK * block_at(first_step) - PAD;
    doubles = 2 * BLOCK * (block_at(stop_step - 1) - block_at(first_step) + 1);
    length = doubles + 4 * PAD + COUNT * WIDTH;
    halves = (double*)scratch.at_least((2 * terms + 1) * length / WIDTH);
  }

  // For each channel: the piece of the kernel, its place in that piece, and where its taps go.
  void locate(const Ray& ray, int first, int count) {
    const double rate = 2 * PIECES * ray.steps_per_wave, start = PIECES * (2.0 * origin + GROUP / 2 - 1);
    const double* __restrict const own = waves + first;
    const int odd = length;
#pragma omp simd simdlen(2 * WIDTH)
    for (int k = 0; k < count; ++k) {
      const double position = rate * own[k] - start;
      const int whole = int(position), half = whole / PIECES;
      fractions[k] = position - whole, pieces[k] = (whole & (PIECES - 1)) * 4 * GROUP;
      places[0][k] = half & 1 ? half - 1 + odd : half, places[1][k] = half & 1 ? half + 1 : half + odd;
    }
  }

  // Multiplies some of a row's visibilities by their weights and its factor, and fetches the same
  // of the next row. A sample without weight becomes 0, since flagged samples need not be finite.
  static void weigh(const SubBand& band, int row, int next_row, int first, int count, double* out) {
    const bool by_channel = band.weights.channels > 1, corrected = band.factors;
    const float *const samples = band.visibilities[row] + 2 * first, *const weights = band.weights[row] + first * by_channel;
    const ptrdiff_t later_samples = band.visibilities[next_row] - band.visibilities[row];
    const ptrdiff_t later_weights = band.weights[next_row] - band.weights[row];
    const Complex factor = corrected ? band.factors[row] : 1;
    const Vector sine = alternating(-factor.imag(), factor.imag());
    int k = 0;
    for (; k + WIDTH <= count; k += WIDTH) {
      __builtin_prefetch(samples + 2 * k + later_samples, 0, 2), __builtin_prefetch(weights + k * by_channel + later_weights, 0, 2);
      const Vector all = by_channel ? widened(weights + k) : double(weights[0]) - Vector{};
      const Vector twice[2] = {doubled(all), shuffled(all, all, [](int lane) { return PAIRS + lane / 2; })};
      for (int half = 0; half < 2; ++half) {
        Vector values = widened(samples + 2 * k + half * WIDTH);
        if (corrected) values = values * factor.real() + swapped(values) * sine;
        *(Unaligned*)(out + 2 * k + half * WIDTH) = twice[half] > 0 ? values * twice[half] : Vector{};
      }
    }
    for (; k < count; ++k) {
      const double weight = weights[k * by_channel], real = samples[2 * k], imaginary = samples[2 * k + 1];
      out[2 * k] = weight > 0 ? (real * factor.real() - imaginary * factor.imag()) * weight : 0;
      out[2 * k + 1] = weight > 0 ? (real * factor.imag() + imaginary * factor.real()) * weight : 0;
    }
  }

  // Taken in order, each channel would wait for the store of the one before, which it overlaps.
  void spread_in_turn(int count) const {
    const int each = count / WAYS;
    for (int k = 0; k < each; ++k)
#pragma GCC unroll 8
      for (int way = 0; way < WAYS; ++way) spread(way * each + k);
    for (int k = each * WAYS; k < count; ++k) spread(k);
  }

  // Channels that reach the same half steps are summed in registers.
  void spread_in_runs(int count) const {
    for (int k = 0; k < count;) {
      const int even = places[0][k], odd = places[1][k];
      Vector real[GROUP / WIDTH] = {}, imaginary[GROUP / WIDTH] = {};
      do {
        for (int i = 0; i < GROUP / WIDTH; ++i) {
          const Vector taps = taps_of(k, i * WIDTH);
          real[i] += taps * values[2 * k], imaginary[i] += taps * values[2 * k + 1];
        }
      } while (++k < count && places[0][k] == even);
      for (int i = 0; i < GROUP / WIDTH; ++i) {
        trade<1>(real[i], imaginary[i]);
        *(Unaligned*)(halves + even + i * WIDTH) += real[i], *(Unaligned*)(halves + odd + i * WIDTH) += imaginary[i];
      }
    }
  }

  // WIDTH of a channel's taps, from `first` on.
  __attribute__((always_inline)) Vector taps_of(int k, int first) const {
    return cubic_at(&kernel.cubics[0][0][first] + pieces[k], fractions[k]);
  }

  // Calls `visit` with each vector of half steps that the channel reaches, and its taps for them.
  template <typename Visit>
  __attribute__((always_inline)) void each_tap(int k, Visit visit) const {
    double *const even = halves + places[0][k], *const odd = halves + places[1][k];
#pragma GCC unroll 4
    for (int tap = 0; tap < GROUP; tap += WIDTH) {
      const Vector taps = taps_of(k, tap);
      visit((Unaligned*)(even + tap), shuffled(taps, taps, [](int lane) { return lane & ~1; }));
      visit((Unaligned*)(odd + tap), shuffled(taps, taps, [](int lane) { return lane | 1; }));
    }
  }

  __attribute__((always_inline)) void spread(int k) const {
    const Vector value = repeated(values + 2 * k);
    each_tap(k, [&](Unaligned* half_steps, const Vector& taps) { *half_steps += taps * value; });
  }

  __attribute__((always_inline)) Vector gather(int k) const {
    Vector sum = -Vector{};
    each_tap(k, [&](const Unaligned* half_steps, const Vector& taps) { sum += taps * *half_steps; });
    return sum;
  }

  // The same for a polynomial in `x`, whose terms' half steps lie one behind the other.
  __attribute__((always_inline)) Vector gather(int k, int terms, double x) const {
    Vector sum = -Vector{};
    each_tap(k, [&](const Unaligned* half_steps, const Vector& taps) {
      const double* term = (const double*)half_steps + 2 * length * (terms - 1);
      Vector value = *(const Unaligned*)term;
      for (int left = terms - 1; left; --left) value = value * x + *(const Unaligned*)(term -= 2 * length);
      sum += taps * value;
    });
    return sum;
  }

  // Pair i of the result is the sum of the pairs of vector i.
  template <int Block = 2>
  static Vector sum_pairs_of_each(Vector (&vectors)[PAIRS]) {
    if constexpr (Block == WIDTH) {
      return vectors[0];
    } else {
      for (int i = 0; i < PAIRS; i += Block) {
        trade<Block>(vectors[i], vectors[i + Block / 2]);
        vectors[i] += vectors[i + Block / 2];
      }
      return sum_pairs_of_each<2 * Block>(vectors);
    }
  }

  const RowKernel kernel;
  const double* const waves;
  double reversed[2][PHASE_TAPS];

  // Of the current ray.
  Vectors scratch;
  double* halves;  // [(even, odd)][length], from step `origin` on
  size_t length;
  int origin, doubles;  // the latter in its blocks

  alignas(64) double values[2 * CHANNELS], fractions[CHANNELS];
  alignas(64) int pieces[CHANNELS], places[2][CHANNELS];
};

void to_rays(const RowKernel& kernel, const Ray* rays, size_t count, const double* waves,
             const std::vector<SubBand>& bands, double* store) {
  RowGridder gridder(kernel, waves);
  for (size_t i = 0; i < count; ++i) gridder.grid(rays[i], bands, rays[std::min(i + 1, count - 1)].row, store);
  finish_streaming();
}

// The filter passes a polynomial times a ray's values only if the polynomial changes slowly. With so
// many steps for each power, from the reference to the farthest channel, that errs by 1.5e-7 at worst.
constexpr double STEPS_PER_POWER = 50;

void from_rays(const RowKernel& kernel, const Ray* rays, size_t count, const double* waves, double* store,
               const SubBand& band, const Terms& terms) {
  RowGridder gridder(kernel, waves);
  for (size_t i = 0; i < count; ++i) {
    const Ray &ray = rays[i], &next = rays[std::min(i + 1, count - 1)];
    if (std::abs(ray.steps_per_wave) * terms.reach >= STEPS_PER_POWER * (terms.count - 1)) gridder.degrid<false>(ray, band, next, store, terms);
    else gridder.degrid<true>(ray, band, next, store, terms);
  }
}
