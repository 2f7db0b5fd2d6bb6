// From a row's channels to the steps of its ray, and back: gridding in one dimension.
//
//   channels  <-(a kernel of 8 taps)->  half steps  <-(a filter, and the ray's phase)->  steps
//
// The arithmetic is in `Real`, which is float unless the plan is too fine for that. Positions and
// phases are always worked out in double precision.
//
// Nothing is scattered. Gridding has half steps in the lanes, and each picks its channels by a
// permutation. Degridding has channels in the lanes, and each picks its half steps. For the kernel,
// real and imaginary parts are apart. For the filter they are in pairs, and even half steps are
// apart from odd ones.

#define ALWAYS_INLINE inline __attribute__((always_inline))
#define UNROLLED _Pragma("GCC unroll 32")

// exp(2 pi i turns j) for WIDTH steps j after another, in the lanes that `zipped` gives them.
class Turning {
 public:
  Turning(const RowKernel& kernel, const Ray& ray, int first) {
    const double turns = kernel.turns[0] * TILE / ray.density + kernel.turns[1] * ray.across + kernel.turns[2] * ray.up;
    for (int k = 0; k < WIDTH; ++k) steps[lane_of(k)] = first + k;
    phase = phasor(steps * turns), advance = phasor(WIDTH * turns - Vector{});
  }

  Part next(const Part& values) { return steps += WIDTH, values * std::exchange(phase, phase * advance); }

  Vector steps = {};
  Part phase, advance;
};

// Writes WIDTH steps, given as pairs, past the cache.
inline void stream_steps(Step* to, const Part& pairs) {
  typedef double Both __attribute__((vector_size(sizeof(Part)), aligned(sizeof(Vector))));
  typedef float Rounded __attribute__((vector_size(sizeof(Vector))));
  store_past_cache((double*)to, Vector(__builtin_convertvector(*(const Both*)&pairs, Rounded)));
}

template <typename Real>
class RowGridder {
  static constexpr int L = sizeof(Vector) / sizeof(Real);  // lanes
  static constexpr int PAD = 24;                           // steps of scratch before a ray's first block
  static constexpr int CHANNELS = 1024;                    // that are located at a time
  static constexpr int COUNT = 8;                          // vectors that are filtered at a time
  static constexpr int PICKED = 64;                        // vectors of channels that wait for their taps
  static constexpr bool TWO_SOURCES = WIDTH == 8;          // whether a permutation of two vectors is one instruction
  static constexpr int WINDOW = TWO_SOURCES ? 2 * L + 1 - GROUP : L;  // of the first taps of channels that are gathered together

  using Whole = std::conditional_t<sizeof(Real) == 4, int32_t, int64_t>;
  typedef Real Reals __attribute__((vector_size(sizeof(Vector)), aligned(sizeof(Real))));
  typedef Whole Wholes __attribute__((vector_size(sizeof(Vector)), aligned(sizeof(Real))));
  typedef float Singles __attribute__((vector_size(4 * L), aligned(4)));
  typedef Real Narrowed __attribute__((vector_size(WIDTH * sizeof(Real)), aligned(sizeof(Real))));

 public:
  RowGridder(const RowKernel& kernel, const double* waves) : kernel(kernel), waves(waves) {
    std::copy_n(kernel.terms[0], ROW_TERMS * GROUP, terms[0]);
    for (int phase = 0; phase < 2; ++phase) {
      std::copy_n(kernel.filter[phase], PHASE_TAPS, filter[phase]);
      std::reverse_copy(filter[phase], filter[phase] + PHASE_TAPS, reversed[phase]);
    }
  }

  // The row that follows is fetched meanwhile.
  void grid(const Ray& ray, const std::vector<SubBand>& bands, int next_row, double* store) {
    begin(ray.first, ray.stop, 1);
    double peak = spread_row(ray, bands, next_row, 0), scale = 1;
    if (!(LEAST_PEAK < peak && peak < 1 / LEAST_PEAK) && (scale = power_of_two(sum_of_sizes(ray, bands))))
      peak = spread_row(ray, bands, next_row, 1 / scale);
    pair_halves(ray.steps_per_wave < 0);

    Turning turning(kernel, ray, origin + PAD);
    store[ray.scale_at] = scale * power_of_two(peak);
    turning.phase = turning.phase.times(peak ? 1 / power_of_two(peak) : 0);
    Step* const out = ray.steps(store) + origin + PAD;
    const Vector conjugation = alternating(1, ray.sign);
    for (int first = 0; first < steps; first += COUNT * L / 2) {
      Reals sums[COUNT] = {};
      const Real* const from = paired + 2 * (first + PAD) - PHASE_TAPS;
      for (int phase : {1, 0}) add_outer_taps(from + phase * length, filter[phase], sums);
      for (int phase : {1, 0}) add_middle_taps(from + phase * length, filter[phase], sums);
      UNROLLED for (int k = 0; k < COUNT; ++k) at(re + k * L) = sums[k];
      for (int j = 0; j < std::min(COUNT * L / 2, steps - first); j += WIDTH) {
        const Part pairs{as_doubles(re + 2 * j) * conjugation, as_doubles(re + 2 * j + WIDTH) * conjugation};
        stream_steps(out + first + j, turning.next(pairs.zipped()).zipped());
      }
    }
  }

  // The adjoint of `grid`, for one sub-band. Degridding works on complex conjugates, until here.
  // With `Apart`, a model's terms are filtered one by one, and summed under each channel's taps.
  // Otherwise they are summed at each step, as if it were a channel, and filtered once.
  template <bool Apart>
  void degrid(const Ray& ray, const SubBand& band, const Ray& next, double* store, const Terms& model) {
    const int channels = channels_in(band, ray), term_count = Apart ? model.count : 1;
    if (channels <= 0) return;
    const auto [first_step, stop_step] = steps_under(band, ray);
    begin(first_step, stop_step, term_count);
    const Step* const in = ray.steps(store) + (first_step & -BLOCK);
    const Step* const later = channels_in(band, next) > 0 ? next.steps(store) + (steps_under(band, next)[0] & -BLOCK) : in;
    const Turning turning(kernel, ray, origin + PAD);
    for (int term = 0; term < term_count; ++term) {
      turn_steps(ray, turning, in + term * model.stride, later + term * model.stride, Apart ? Terms{1} : model);
      to_halves(first_step - origin, stop_step - origin, halves + 2 * length * term);
    }
    for (int first = 0; first < channels; first += CHANNELS) {
      const int count = std::min(CHANNELS, channels - first);
      const double* const own = waves + band.first_channel + first;
      locate(own, count, 2 * ray.steps_per_wave, start());
      if (Apart)
        for (int k = 0; k < count; ++k) re[k] = own[k] * (1 / model.reference) - 1;
      gather<Apart>(count, term_count, band.visibilities[ray.row] + 2 * first);
    }
  }

 private:
  // A row whose greatest weighted value is within this factor of 1 can be spread as it is.
  static constexpr double LEAST_PEAK = 0x1p-60;

  static Reals& at(const Real* values) { return *(Reals*)values; }
  static Wholes& at(const Whole* values) { return *(Wholes*)values; }
  static Reals held(const Reals& values) { return Reals(in_register(Vector(values))); }

  static Reals reals(const float* values) {
    if constexpr (L == WIDTH) return widened(values);
    else return at(values);
  }

  template <typename Source>
  static ALWAYS_INLINE Wholes numbered(Source source) {
    Wholes numbers = {};
    UNROLLED for (int lane = 0; lane < L; ++lane) numbers[lane] = source(lane);
    return numbers;
  }

  // The lanes of `now` moved up, with the last of `before` coming in below them.
  template <int Places, typename Values>
  static ALWAYS_INLINE Values delayed(const Values& before, const Values& now) {
    return __builtin_shuffle(before, now, numbered([](int lane) { return L + lane - Places; }));
  }

  static Wholes larger(const Wholes& a, const Wholes& b) { return a > b ? a : b; }

  static Whole largest(const Wholes& values) {
    Whole most = values[0];
    for (int lane = 1; lane < L; ++lane) most = std::max<Whole>(most, values[lane]);
    return most;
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

  void begin(int first_step, int stop_step, int term_count) {
    origin = BLOCK * block_at(first_step) - PAD;
    steps = BLOCK * (block_at(stop_step - 1) - block_at(first_step) + 1);
    length = 2 * (steps + 2 * PAD) + COUNT * L;
    halves = (Real*)scratch.at_least((2 * term_count + 2) * length / L + 1);
    paired = halves + 2 * term_count * length;
  }

  // A channel at half step p of the ray has its first tap at floor(p + start()) of the scratch.
  double start() const { return -2.0 * origin - (GROUP / 2 - 1); }

  // Finds each channel's first tap, and its offset from -1 to 1 within that half step.
  void locate(const double* own, int count, double rate, double shift) {
    typedef int32_t Words __attribute__((vector_size(sizeof(Vector))));
    typedef float Fractions __attribute__((vector_size(sizeof(Vector))));
    typedef Whole Firsts __attribute__((vector_size(2 * WIDTH * sizeof(Whole)), aligned(sizeof(Whole))));
    typedef Real Offsets __attribute__((vector_size(2 * WIDTH * sizeof(Real)), aligned(sizeof(Real))));
    Words lows = {};
    UNROLLED for (int lane = 0; lane < 2 * WIDTH; ++lane) lows[lane] = 2 * lane;
    // Adding 2^24 leaves 28 bits of fraction, so the shift puts the whole number in the high word.
    const auto bits = [=](const double* some) { return Words(Lanes(*(const Unaligned*)some * rate + (shift + 0x1p24)) << 4); };
    const auto put = [&](const double* some, int k) INLINE_LAMBDA {
      const Words a = bits(some), b = bits(some + WIDTH), fractions = __builtin_shuffle(a, b, lows) ^ INT32_MIN;
      *(Firsts*)(firsts + k) = __builtin_convertvector(__builtin_shuffle(a, b, lows + 1) & 0xFFFFFF, Firsts);
      *(Offsets*)(offsets + k) = __builtin_convertvector(__builtin_convertvector(fractions, Fractions) * 0x1p-31f, Offsets);
    };
    if (count < 2 * WIDTH) {
      double few[2 * WIDTH] = {};
      return std::copy_n(own, count, few), put(few, 0);
    }
    for (int k = 0; k < count - 2 * WIDTH; k += 2 * WIDTH) put(own + k, k);
    put(own + count - 2 * WIDTH, count - 2 * WIDTH);
  }

  // A tap and its mirror image, which share their even and odd powers.
  ALWAYS_INLINE void taps_at(int tap, const Reals& offset, const Reals& square, Reals& own, Reals& mirrored) const {
    Reals odd = terms[0][tap] - Reals{}, even = terms[1][tap] - Reals{};
    UNROLLED for (int term = 2; term < ROW_TERMS; term += 2)
      odd = odd * square + terms[term][tap], even = even * square + terms[term + 1][tap];
    odd = held(odd * offset), own = even + odd, mirrored = even - odd;
  }

  // These two add sum_t taps[t] in[k + t] to the complex numbers k of COUNT vectors. Each input is
  // loaded once for all the outputs that need it. The largest taps come last, so that few sums
  // are rounded at their full size.
  static ALWAYS_INLINE void add_outer_taps(const Real* in, const Real* taps, Reals (&out)[COUNT]) {
    constexpr int APART = L / 2, SPAN = std::min(REGISTERS / 4, PHASE_TAPS / APART);  // taps in registers
    each_constant<PHASE_TAPS / SPAN>([&](auto turn) INLINE_LAMBDA {
      constexpr int first = turn / APART * APART * SPAN + (turn + APART / 2) % APART;
      const auto is_outer = [=](int i) { return std::abs(2 * (first + i * APART) + 1 - PHASE_TAPS) > 3; };
      const Real* const own = opaque(in);
      Reals kept[SPAN];
      UNROLLED for (int i = 0; i < SPAN; ++i) kept[i] = held(taps[first + i * APART] - Reals{});
      UNROLLED for (int i = 0; i < COUNT + SPAN - 1; ++i) {
        const Reals values = held(at(own + 2 * first + i * L));
        UNROLLED for (int k = 0; k < COUNT; ++k)
          if (k <= i && i - k < SPAN && is_outer(i - k)) out[k] += values * kept[i - k];
      }
    });
  }

  static ALWAYS_INLINE void add_middle_taps(const Real* in, const Real* taps, Reals (&out)[COUNT]) {
    UNROLLED for (const int tap : {PHASE_TAPS / 2 - 2, PHASE_TAPS / 2 + 1, PHASE_TAPS / 2, PHASE_TAPS / 2 - 1}) {
      const Real* const own = opaque(in);
      UNROLLED for (int k = 0; k < COUNT; ++k) out[k] += at(own + 2 * tap + k * L) * taps[tap];
    }
  }

  // Calls `visit` with each sub-band that has some of these channels, the first of them within it,
  // their number, and how many came before.
  template <typename Visit>
  static void each_band(const std::vector<SubBand>& bands, int first, int count, Visit visit) {
    for (const SubBand& band : bands) {
      const int from = std::max(first, band.first_channel);
      const int stop = std::min<int>(first + count, band.first_channel + band.visibilities.channels);
      if (from < stop) visit(band, from - band.first_channel, stop - from, from - first);
    }
  }

  // A visibility times its weight and its row's factor. Flagged samples need not be finite.
  static Complex weighted(const SubBand& band, int row, int channel) {
    const float* const sample = band.visibilities[row] + 2 * channel;
    const double weight = band.weights[row][channel * (band.weights.channels > 1)];
    const Complex factor = weight * Complex(band.factors ? band.factors[row] : 1);
    if (!(weight > 0)) return 0;
    return {sample[0] * factor.real() - sample[1] * factor.imag(), sample[0] * factor.imag() + sample[1] * factor.real()};
  }

  static double power_of_two(double size) { return !size ? 0 : std::isfinite(size) ? std::ldexp(1, std::ilogb(size)) : 1; }

  static double sum_of_sizes(const Ray& ray, const std::vector<SubBand>& bands) {
    double sum = 0;
    each_band(bands, 0, ray.channels, [&](const SubBand& band, int first, int count, int) {
      for (int k = first; k < first + count; ++k) {
        const Complex value = weighted(band, ray.row, k);
        sum += std::abs(value.real()) + std::abs(value.imag());
      }
    });
    return sum;
  }

  // Makes `weighted` values in `Real`, raises `peaks` to their sizes' bits, and notes the same of the next row.
  void weigh(const SubBand& band, int row, int next_row, int first, int count, int done, Wholes& peaks) {
    const bool by_channel = band.weights.channels > 1, corrected = band.factors;
    const float *const samples = band.visibilities[row] + 2 * first, *const weights = band.weights[row] + first * by_channel;
    const ptrdiff_t later_samples = band.visibilities[next_row] - band.visibilities[row];
    const ptrdiff_t later_weights = band.weights[next_row] - band.weights[row];
    const std::complex<Real> factor = corrected ? band.factors[row] : 1;
    const Wholes evens = numbered([](int lane) { return 2 * lane; });
    constexpr Whole SIZE = std::numeric_limits<Whole>::max();
    for (int next = 0; next < count; next += L) {
      const int k = std::min(next, count - L);
      ahead[(done + next) / L] = {samples + 2 * k + later_samples, weights + k * by_channel + later_weights};
      const Reals weight = by_channel ? reals(weights + k) : Real(weights[0]) - Reals{};
      const Reals a = reals(samples + 2 * k), b = reals(samples + 2 * k + L);
      Reals real = __builtin_shuffle(a, b, evens), imaginary = __builtin_shuffle(a, b, evens + 1);
      if (corrected) {
        const Reals turned = real * factor.real() - imaginary * factor.imag();
        imaginary = real * factor.imag() + imaginary * factor.real(), real = turned;
      }
      at(re + done + k) = real = weight > 0 ? real * weight : Reals{};
      at(im + done + k) = imaginary = weight > 0 ? imaginary * weight : Reals{};
      peaks = larger(peaks, (Wholes(real) & SIZE));
      peaks = larger(peaks, (Wholes(imaginary) & SIZE));
    }
  }

  // Fetches one of three shares of what was noted for a vector of channels. A burst would stall the processor.
  ALWAYS_INLINE void fetch(unsigned vector, int share) const {
    const auto [samples, weights] = ahead[std::min<unsigned>(vector, CHANNELS / L)];
    if (share < 2 || L > 8) __builtin_prefetch(share ? samples + (share - 1) * L : weights, 0, 2);
  }

  // Spreads a row over `halves`, from their far end if its ray runs backwards, and returns about the
  // greatest of its weighted values. They are multiplied by `factor`, which is slow, unless that is 0.
  double spread_row(const Ray& ray, const std::vector<SubBand>& bands, int next_row, double factor) {
    for (size_t i = 0; i < 2 * length; i += L) at(halves + i) = Reals{};
    crowded.clear();
    Wholes peaks = {};
    double others = 0;
    for (int first = 0; first < ray.channels; first += CHANNELS) {
      const int count = std::min(CHANNELS, ray.channels - first);
      each_band(bands, first, count, [&](const SubBand& band, int from, int more, int done) {
        if (more >= L && !factor) return weigh(band, ray.row, next_row, from, more, done, peaks);
        for (int k = 0; k < more; ++k) {
          const Complex value = weighted(band, ray.row, from + k) * (factor ? factor : 1);
          re[done + k] = value.real(), im[done + k] = value.imag();
          others += std::abs(value.real()) + std::abs(value.imag());
        }
      });
      const double shift = ray.steps_per_wave < 0 ? length - (GROUP - 1) - start() : start();
      locate(waves + first, count, 2 * std::abs(ray.steps_per_wave), shift);
      spread(count);
    }
    if (!crowded.empty())
      for (size_t i = 0; i < 2 * length; ++i) halves[i] += crowded[i];
    return others + Reals(largest(peaks) - Wholes{})[0];
  }

  // Spreads the channels that have been weighed and located, whose first taps ascend.
  void spread(int count) {
    const int low = firsts[0] & -L, cells = firsts[count - 1] + GROUP - low;
    // Half step low + c is the first tap of the channels from edges[c] to edges[c + 1].
    Whole* const edges = (Whole*)paired + L - 1;
    for (int c = -L; c < cells; c += L) at(edges + 1 + c) = Wholes{};
    _Pragma("GCC unroll 8") for (int k = 0; k < count; ++k) edges[firsts[k] - low + 1] = k + 1;
    Wholes before = {}, most = {}, widest = {};
    for (int c = 0; c < cells; c += L) {
      Wholes stops = at(edges + 1 + c);
      each_constant<4>([&](auto i) INLINE_LAMBDA {
        if constexpr (1 << i < L) stops = larger(stops, delayed<1 << i>(Wholes{}, stops));
      });
      const Wholes base = __builtin_shuffle(before, L - 1 - Wholes{});
      at(edges + 1 + c) = stops = larger(stops, base);
      const Wholes starts = delayed<1>(before, stops);
      most = larger(most, stops - starts), widest = larger(widest, stops > starts ? starts - base : Wholes{}), before = stops;
    }
    const int rounds = largest(most), sources = largest(widest) / L + 1;
    if (rounds > std::max(L * 3 / 4, 4)) return spread_crowded(edges, low, cells);
    Reals carried[GROUP / 2][4 * REACH] = {};
    for (int first = 0, piece = L * (PICKED / rounds); first < cells; first += piece) {
      const int vectors = (std::min(piece, cells - first) + L - 1) / L;
      (this->*(sources == 1 ? &RowGridder::pick<1> : sources == 2 ? &RowGridder::pick<2> : &RowGridder::pick<0>))(edges + first, vectors, rounds, sources);
      each_constant<GROUP / 2>([&](auto tap) { add_tap<tap>(halves + low + first, vectors, rounds, carried[tap], first / L * rounds); });
    }
  }

  // In round k, each half step takes its channel number k, if it has one, from among `sources` vectors.
  template <int Sources>
  void pick(const Whole* edges, int vectors, int rounds, int sources) {
    auto* out = picked;
    for (; vectors--; edges += L) {
      const Wholes index = at(edges) - edges[0], own = at(edges + 1) - at(edges);
      for (int k = 0; k < rounds; ++k, ++out)
        UNROLLED for (int part = 0; part < 3; ++part) {
          const Real* const in = (part == 0 ? re : part == 1 ? im : offsets) + edges[0] + k;
          Reals found = Sources == 1 ? __builtin_shuffle(at(in), index) : __builtin_shuffle(at(in), at(in + L), index);
          for (int s = 2; !Sources && s < sources; ++s) found = index >= s * L ? __builtin_shuffle(at(in + s * L), index) : found;
          (*out)[part] = own > k ? found : Reals{};
        }
    }
  }

  static constexpr int REACH = (GROUP - 2) / L + 1;  // vectors by which a tap may be delayed

  // Adds one tap of the picked channels, and its mirror image, to their half steps.
  template <int Tap>
  __attribute__((noinline)) void add_tap(Real* out, int vectors, int rounds, Reals (&carried)[4 * REACH], int fetched) const {
    Reals before[4][REACH + 1];
    UNROLLED for (int i = 0; i < 4 * REACH; ++i) before[i % 4][i / 4 + 1] = carried[i];
    const auto* in = picked;
    for (const size_t apart = length; vectors--; out += L) {
      const auto round = [&](bool is_first) INLINE_LAMBDA {
        Reals taps[2];
        taps_at(Tap, (*in)[2], (*in)[2] * (*in)[2], taps[0], taps[1]);
        UNROLLED for (int i = 0; i < 4; ++i) before[i][0] = (is_first ? -Reals{} : before[i][0]) + (*in)[i / 2] * taps[i % 2];
        ++in;
        if (Tap < 3) fetch(fetched++, Tap);
      };
      round(true);
      for (int k = 1; k < rounds; ++k) round(false);
      constexpr int MIRRORED = GROUP - 1 - Tap;
      UNROLLED for (int part = 0; part < 2; ++part) {
        const Reals *const own = before[2 * part] + Tap / L, *const other = before[2 * part + 1] + MIRRORED / L;
        at(out + part * apart) += delayed<Tap % L>(own[1], own[0]) + delayed<MIRRORED % L>(other[1], other[0]);
      }
      UNROLLED for (int i = 4 * REACH - 1; i >= 0; --i) before[i % 4][i / 4 + 1] = before[i % 4][i / 4];
    }
    UNROLLED for (int i = 0; i < 4 * REACH; ++i) carried[i] = before[i % 4][i / 4 + 1];
  }

  // Where a half step has many channels, they are in the lanes, and their moments in the offset are
  // summed first. Short runs are added up in double precision, or the rounding of like values would grow.
  __attribute__((noinline)) void spread_crowded(const Whole* edges, int low, int cells) {
    typedef Real Taps __attribute__((vector_size(GROUP * sizeof(Real)), aligned(sizeof(Real))));
    typedef double Totals __attribute__((vector_size(GROUP * sizeof(double)), aligned(sizeof(double))));
    crowded.resize(2 * length);
    for (int c = 0; c < cells; ++c)
      for (int k = edges[c]; k < edges[c + 1];) {
        const int stop = std::min<int>(edges[c + 1], k + 8 * L);
        Reals moments[2 * ROW_TERMS];  // [(real, imaginary)][power, highest first]
        const auto add = [&](bool is_first) INLINE_LAMBDA {
          const auto is_own = numbered([](int lane) { return lane; }) < stop - k;
          const Reals offset = at(offsets + k), values[2] = {is_own ? at(re + k) : Reals{}, is_own ? at(im + k) : Reals{}};
          Reals power = 1 - Reals{};
          UNROLLED for (int i = ROW_TERMS - 1; i >= 0; --i, power *= offset)
            UNROLLED for (int part = 0; part < 2; ++part)
              moments[part * ROW_TERMS + i] = (is_first ? -Reals{} : moments[part * ROW_TERMS + i]) + values[part] * power;
          for (int share = 0; share < 3; ++share) fetch(k / L, share);
          k = std::min(k + L, stop);
        };
        for (add(true); k < stop;) add(false);
        Real sums[2 * ROW_TERMS];
        UNROLLED for (int i = 0; i < 2 * ROW_TERMS; i += L) at(sums + i) = sum_of_each(moments + i);
        asm("" : "+m"(sums));  // loads are cheaper than taking lanes out of registers
        UNROLLED for (int part = 0; part < 2; ++part) {
          Taps sum = {};
          UNROLLED for (int i = 0; i < ROW_TERMS; ++i) sum += sums[part * ROW_TERMS + i] * *(const Taps*)terms[i];
          *(Totals*)(crowded.data() + part * length + low + c) += __builtin_convertvector(sum, Totals);
        }
      }
  }

  // Lane i of the result is the sum of the lanes of values[i].
  template <int Block = 1>
  static ALWAYS_INLINE Reals sum_of_each(Reals* values) {
    const Wholes lower = numbered([](int lane) { return lane & Block ? L + lane - Block : lane; });
    UNROLLED for (int i = 0; i < L; i += 2 * Block)
      values[i] = __builtin_shuffle(values[i], values[i + Block], lower) + __builtin_shuffle(values[i], values[i + Block], lower + Block);
    if constexpr (2 * Block < L) return sum_of_each<2 * Block>(values);
    else return values[0];
  }

  // From `halves` to `paired`, which is [(even, odd)][step][(real, imaginary)].
  void pair_halves(bool backwards) {
    const Wholes evens = numbered([](int lane) { return (lane & ~1) + lane % 2 * L; });
    const Wholes order[2] = {backwards ? evens ^ (L - 1) : evens, backwards ? (evens + 1) ^ (L - 1) : evens + 1};
    for (size_t i = 0; i < length; i += L) {
      const Real* const in = halves + (backwards ? length - L - i : i);
      const Reals real = at(in), imaginary = at(in + length);
      for (int phase = 0; phase < 2; ++phase) at(paired + phase * length + i) = __builtin_shuffle(real, imaginary, order[phase]);
    }
  }

  // Takes a ray's steps from the store to `paired`, and fetches those of a later ray.
  ALWAYS_INLINE void turn_steps(const Ray& ray, Turning turning, const Step* in, const Step* later, const Terms model) {
    const Vector conjugation = alternating(1, -ray.sign);
    const double scale = model.count > 1 ? 1 / (ray.steps_per_wave * model.reference) : 0;
    Real* const out = paired + 2 * PAD;
    for (int j = 0, stop = steps; j < stop; j += WIDTH) {
      const auto load = [&](int term) INLINE_LAMBDA {
        const float* const own = (const float*)(in + term * model.stride + j);
        __builtin_prefetch(later + term * model.stride + j, 0, 2);
        return Part{widened(own), widened(own + WIDTH)}.zipped();
      };
      Part value = load(model.count - 1);
      for (int term = model.count - 2; term >= 0; --term) {
        const Vector x = turning.steps * scale - 1;
        value = Part{value.real * x, value.imaginary * x} + load(term);
      }
      const Part pairs = turning.next(value).zipped();
      *(Narrowed*)(out + 2 * j) = __builtin_convertvector(pairs.real * conjugation, Narrowed);
      *(Narrowed*)(out + 2 * j + WIDTH) = __builtin_convertvector(pairs.imaginary * conjugation, Narrowed);
    }
  }

  // Filters those steps, from `first` to `stop`, into the real and the imaginary parts of half steps.
  void to_halves(int first, int stop, Real* out) {
    // The ends of a ray's first and last blocks were never set.
    for (int i = 2 * first - L; i > -L; i -= L) at(paired + std::max(i, 0)) = Reals{};
    for (size_t i = 2 * stop; i < length; i += L) at(paired + i) = Reals{};
    // Only the half steps that channels reach, which stop a filter's reach short of either end.
    for (int i = 2 * (first + PHASE_TAPS / 2 - 2) & -L; i < 2 * (stop - PHASE_TAPS / 2 + 2); i += COUNT * L) {
      _Pragma("GCC unroll 1") for (int phase = 0; phase < 2; ++phase) {
        Reals sums[COUNT] = {};
        add_outer_taps(paired + i - (PHASE_TAPS - 2), reversed[phase], sums);
        add_middle_taps(paired + i - (PHASE_TAPS - 2), reversed[phase], sums);
        UNROLLED for (int k = 0; k < COUNT; ++k) {
          Real* const own = out + i + k * L;
          const Wholes evens = numbered([](int lane) { return (lane & ~1) + lane % 2 * L; });
          if (phase) at(own + length) = __builtin_shuffle(at(own), sums[k], evens + 1);
          at(own) = phase ? __builtin_shuffle(at(own), sums[k], evens) : sums[k];
        }
      }
    }
  }

  // Makes the located channels from their half steps, as many at a time as lie within a window.
  // With `Apart`, `re` holds the number whose powers multiply the terms.
  template <bool Apart>
  void gather(int count, int term_count, float* out) const {
    const int span = std::abs(firsts[count - 1] - firsts[0]) + 1;
    const int usual = std::clamp<int>((WINDOW - 1.0) * (count - 1) / span + 1, 1, L);
    const Wholes lows = numbered([](int lane) { return lane / 2 + lane % 2 * L; });
    const size_t apart = length;
    for (int k = 0, together; k < count; k += together) {
      together = std::min(usual, count - k);
      while (__builtin_expect(std::abs(firsts[k + together - 1] - firsts[k]) >= WINDOW, 0)) --together;
      const Whole base = std::min(firsts[k], firsts[k + together - 1]);
      const Wholes index = at(firsts + k) - base;
      const Reals offset = at(offsets + k), square = offset * offset;
      Reals taps[GROUP], totals[2] = {};
      UNROLLED for (int tap = 0; tap < GROUP / 2; ++tap) taps_at(tap, offset, square, taps[tap], taps[GROUP - 1 - tap]);
      for (int term = Apart ? term_count - 1 : 0; term >= 0; --term)
        UNROLLED for (int part = 0; part < 2; ++part) {
          const Real* const in = halves + (2 * term + part) * apart + base;
          Reals sum = Apart ? totals[part] * at(re + k) : -Reals{};
          UNROLLED for (const int tap : {0, 7, 1, 6, 2, 5, 3, 4})
            sum += taps[tap] * (TWO_SOURCES ? __builtin_shuffle(at(in), at(in + L), index + tap) : __builtin_shuffle(at(in + tap), index));
          totals[part] = sum;
        }
      float spare[2 * L], *const to = k + L <= count ? out + 2 * k : spare;
      __builtin_prefetch(out + 2 * k + 256, 1), __builtin_prefetch(out + 2 * k + 256 + L, 1);
      *(Singles*)to = __builtin_convertvector(__builtin_shuffle(totals[0], totals[1], lows), Singles);
      *(Singles*)(to + L) = __builtin_convertvector(__builtin_shuffle(totals[0], totals[1], lows + L / 2), Singles);
      if (to == spare) std::memcpy(out + 2 * k, spare, 2 * together * sizeof(float));
    }
  }

  const RowKernel kernel;
  const double* const waves;
  Real terms[ROW_TERMS][GROUP], filter[2][PHASE_TAPS], reversed[2][PHASE_TAPS];

  // Of the current ray.
  Vectors scratch;
  Real* halves;                 // [term][(real, imaginary)][length], from step `origin` on
  Real* paired;                 // room for twice `length`
  std::vector<double> crowded;  // more to add to `halves`, or empty
  size_t length;
  int origin, steps;  // the latter in its blocks

  // Of the current channels. A vector may be loaded from as far as L * L beyond the last.
  alignas(64) Real re[CHANNELS + (L + 2) * L] = {}, im[CHANNELS + (L + 2) * L] = {}, offsets[CHANNELS + (L + 2) * L] = {};
  alignas(64) Whole firsts[CHANNELS + 2 * WIDTH] = {};
  alignas(64) Reals picked[PICKED][3];
  std::array<const float*, 2> ahead[CHANNELS / L + 1] = {};  // the next row's visibilities and weights
};

void to_rays(const RowKernel& kernel, const Ray* rays, size_t count, const double* waves,
             const std::vector<SubBand>& bands, double* store) {
  const auto grid_with = [&](auto&& gridder) {
    for (size_t i = 0; i < count; ++i) gridder.grid(rays[i], bands, rays[std::min(i + 1, count - 1)].row, store);
  };
  kernel.is_single ? grid_with(RowGridder<float>(kernel, waves)) : grid_with(RowGridder<double>(kernel, waves));
  finish_streaming();
}

// In an exact pass, terms that are filtered apart stay in double precision, since their sum may cancel.
void from_rays(const RowKernel& kernel, const Ray* rays, size_t count, const double* waves, double* store,
               const SubBand& band, const Terms& terms) {
  RowGridder<float> in_single(kernel, waves);
  RowGridder<double> in_double(kernel, waves);
  for (size_t i = 0; i < count; ++i) {
    const Ray &ray = rays[i], &next = rays[std::min(i + 1, count - 1)];
    const bool is_apart = std::abs(ray.steps_per_wave) * terms.reach < STEPS_PER_POWER * (terms.count - 1);
    if (is_apart && kernel.is_coarse) in_single.degrid<true>(ray, band, next, store, terms);
    else if (is_apart) in_double.degrid<true>(ray, band, next, store, terms);
    else if (kernel.is_single) in_single.degrid<false>(ray, band, next, store, terms);
    else in_double.degrid<false>(ray, band, next, store, terms);
  }
}
