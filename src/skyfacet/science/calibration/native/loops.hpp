// One sweep along each row of a block: it applies the gains, subtracts the sky, weighs the outliers and
// makes a refinement's sums, all while the row is in the cache.
//
// Gains and the directions' sky are worked out and applied in double precision. Their errors would be
// alike in all of a baseline's samples, and not average down as the one rounding of each result does.

#define INLINE inline __attribute__((always_inline))

constexpr int WIDTH = VECTOR_BYTES / 4;
typedef float Vector __attribute__((vector_size(4 * WIDTH), aligned(4)));
typedef int32_t Integers __attribute__((vector_size(4 * WIDTH)));
typedef double Doubles __attribute__((vector_size(4 * WIDTH), aligned(8)));
typedef float Half __attribute__((vector_size(2 * WIDTH), aligned(4)));
typedef int64_t Longs __attribute__((vector_size(4 * WIDTH)));
constexpr int HALF = WIDTH / 2;

INLINE Vector& at(float* values, Index first) { return *(Vector*)(values + first); }
INLINE Vector at(const float* values, Index first) { return *(const Vector*)(values + first); }
INLINE Doubles& at(double* values, Index first) { return *(Doubles*)(values + first); }
INLINE Doubles at(const double* values, Index first) { return *(const Doubles*)(values + first); }

INLINE bool any(Integers mask) {
#if VECTOR_BYTES == 64
  return _mm512_movepi32_mask((__m512i)mask);
#elif VECTOR_BYTES == 32
  return _mm256_movemask_ps((__m256)mask);
#else
  return mask[0] | mask[1] | mask[2] | mask[3];
#endif
}

INLINE float total(Vector values) {
  typedef float Four __attribute__((vector_size(16)));
  Four parts[WIDTH / 4];
  std::memcpy(parts, &values, sizeof values);
  for (int i = 1; i < WIDTH / 4; ++i) parts[0] += parts[i];
  return (parts[0][0] + parts[0][2]) + (parts[0][1] + parts[0][3]);
}

INLINE Vector lane_numbers() {
  Vector numbers;
  for (int lane = 0; lane < WIDTH; ++lane) numbers[lane] = lane;
  return numbers;
}

// One vector of complex numbers: WIDTH in single precision, or HALF in double.
template <typename Real>
struct ComplexOf {
  typedef Real Reals __attribute__((vector_size(4 * WIDTH), aligned(sizeof(Real))));
  Reals real, imag;

  INLINE ComplexOf operator+(const ComplexOf& b) const { return {real + b.real, imag + b.imag}; }
  INLINE ComplexOf operator-(const ComplexOf& b) const { return {real - b.real, imag - b.imag}; }
  INLINE ComplexOf operator*(const ComplexOf& b) const { return {real * b.real - imag * b.imag, real * b.imag + imag * b.real}; }
  INLINE ComplexOf times_plus(const ComplexOf& b, const ComplexOf& c) const {
    return {real * b.real + (c.real - imag * b.imag), real * b.imag + (c.imag + imag * b.real)};
  }
  template <typename Factor>
  INLINE ComplexOf operator*(Factor factor) const { return {real * factor, imag * factor}; }
};
using Complex = ComplexOf<float>;
using Wide = ComplexOf<double>;

// A complex number for each channel.
struct Line {
  float *real, *imag;

  INLINE Complex operator[](Index c) const { return {at(real, c), at(imag, c)}; }
  INLINE void set(Index c, const Complex& values) const { at(real, c) = values.real, at(imag, c) = values.imag; }
  INLINE Wide widened(Index c) const {
    return {__builtin_convertvector(*(Half*)(real + c), Doubles), __builtin_convertvector(*(Half*)(imag + c), Doubles)};
  }
  INLINE void set_rounded(Index c, const Wide& values) const {
    *(Half*)(real + c) = __builtin_convertvector(values.real, Half);
    *(Half*)(imag + c) = __builtin_convertvector(values.imag, Half);
  }
};

struct WideLine {
  double *real, *imag;

  INLINE Wide operator[](Index c) const { return {at(real, c), at(imag, c)}; }
  INLINE Wide repeated(Index c) const { return {real[c] - Doubles{}, imag[c] - Doubles{}}; }
  INLINE void set(Index c, const Wide& values) const { at(real, c) = values.real, at(imag, c) = values.imag; }
};

// Adding a number this large pushes the fraction out of a double, and leaves the whole part in its last bits.
constexpr double ROUNDING = 0x1.8p52;

constexpr double inverse_factorial(int k) { return k ? inverse_factorial(k - 1) / k : 1; }

// The sum of x^j / (First + Step j)!, up to the term with Last!.
template <int First, int Last, int Step>
INLINE Doubles series(Doubles x) {
  constexpr double term = inverse_factorial(First);
  if constexpr (First == Last) return term - Doubles{};
  else return term + x * series<First + Step, Last, Step>(x);
}

// size exp(2 pi i turns), to 2e-10, by the series of half the angle.
INLINE Wide phasor(Doubles turns, Doubles size = 1 - Doubles{}) {
  const Doubles x = (turns - ((turns + ROUNDING) - ROUNDING)) * M_PI, y = -x * x;
  const Doubles sine = x * series<1, 15, 2>(y), twice = (size + size) * sine;
  return {size - twice * sine, twice * series<0, 14, 2>(y)};
}

// exp(2 pi i path waves).
INLINE Wide fringe(double path, const double* waves) { return phasor(path * at(waves, 0)); }

// exp(logarithm), for a real part within 80 of 0.
INLINE Wide exponential(const Wide& logarithm) {
  Doubles real = logarithm.real < -80 ? -80 - Doubles{} : logarithm.real;
  real = real > 80 ? 80 - Doubles{} : real;
  const Doubles octaves = real * M_LOG2E + (ROUNDING + 1023), x = real - (octaves - (ROUNDING + 1023)) * M_LN2;
  return phasor(logarithm.imag * (0.5 * M_1_PI), series<0, 9, 1>(x) * (Doubles)((Longs)octaves << 52));
}

// factor exp(x), for a small x.
INLINE Wide times_exponential(const Wide& factor, const Wide& x) {
  Wide sum = x * Wide{1. / 6 + x.real * (1. / 24), x.imag * (1. / 24)};
  sum.real += .5, sum = x * sum, sum.real += 1;
  return factor + factor * x * sum;
}

void total_weights(Plane weights, Index rows, Index channels, double* totals, double* counts) {
  for (Index row = 0; row < rows; ++row) {
    const float* own = weights.start + row * weights.row_step;
    Doubles sums[2] = {};
    Vector nonzero = {};
    Index c = 0;
    for (; weights.step == 1 && c + WIDTH <= channels; c += WIDTH) {
      for (int half = 0; half < 2; ++half) sums[half] += __builtin_convertvector(*(const Half*)(own + c + half * WIDTH / 2), Doubles);
      nonzero += at(own, c) != 0 ? 1 - Vector{} : 0;
    }
    double sum = 0, count = total(nonzero);
    for (int lane = 0; lane < WIDTH / 2; ++lane) sum += sums[0][lane] + sums[1][lane];
    if (weights.step == 0) sum = double(*own) * channels, count = (*own != 0) * channels, c = channels;
    for (; c < channels; ++c) sum += own[weights.step * c], count += own[weights.step * c] != 0;
    totals[row] = sum, counts[row] = count;
  }
}

#define EACH_VECTOR _Pragma("GCC unroll 4") for (size_t v = 0, c = first; v < Count; ++v, c += HALF)

class Sweep {
 public:
  Sweep(const Job& job) : job(job), n(job.channels), spans(n / SPAN + 1) {
    const Gains& gains = job.gains;
    for (Line* each : {&residuals, &model, &added, &patches, &scratch, &weighted, &cross}) *each = line(n);
    weights = blank<float>(n), kept = blank<float>(n), power = blank<float>(n);
    if (!gains.logarithms) return;
    basis = {copy(gains.basis + n), copy(gains.basis + 2 * n)}, offsets = copy(gains.offsets);
    of_bandpass = wide_line(n), wide_added = wide_line(n), rounded_basis = line(n);
    for (Index c = 0; c < n; c += HALF) rounded_basis.set_rounded(c, basis[c]);
    if (!gains.directions) return;
    for (Index d = 0; d < gains.directions; ++d) directions.push_back({line(n), line(n), wide_line(spans)});
    for (Index p = 0; p < gains.points; ++p) points.push_back({copy(gains.spectra + p * n), wide_line(SPAN), wide_line(spans)});
    waves.assign(gains.waves, gains.waves + n), waves.resize(n + SPAN, waves.back());
    for (Index c = 0; c < SPAN; ++c) within_span.push_back(waves[c] - waves[0]);
    for (Index c = 0; c < n; c += SPAN) firsts.push_back(waves[c]);
    firsts.resize(spans + WIDTH);
    middles = wide_line(spans), from_middle = wide_line(n);
    for (Index c = 0; c < n; ++c) {
      unevenness = std::max(unevenness, std::abs(waves[c] - firsts[c / SPAN] - within_span[c % SPAN]));
      const Index middle = std::min(c / SPAN * SPAN + SPAN / 2, n - 1);
      from_middle.real[c] = basis.real[c] - (middles.real[c / SPAN] = basis.real[middle]);
      from_middle.imag[c] = basis.imag[c] - (middles.imag[c / SPAN] = basis.imag[middle]);
      most_x = std::max(most_x, std::abs(from_middle.real[c])), most_y = std::max(most_y, std::abs(from_middle.imag[c]));
    }
    if (n >= 8 * LONG) prepare_nodes();
  }

  void run() {
    for (row = 0; row < job.rows; ++row) {
      if (job.limits.peaks && has_no_outliers()) continue;
      load(job.data, residuals), load(job.weights, weights);
      if (job.limits.peaks) {
        weigh_outliers();
        continue;
      }
      load(job.model, model);
      if (job.gains.directions) predict_directions();
      if (job.gains.logarithms) correct();
      subtract();
      if (job.digest.peaks) digest();
      if (job.sums.parts) load(job.sums.weights, kept), job.sums.totals[2 * row + 1] = sum(kept);
      if (job.limits.scales) weigh_outliers();
      if (job.sums.parts) make_sums();
    }
    for (Index d = 0; job.sums.parts && d < job.gains.directions; ++d) {
      std::copy_n(directions[d].over_rows.real, n, job.sums.by_channel + 2 * d * n);
      std::copy_n(directions[d].over_rows.imag, n, job.sums.by_channel + (2 * d + 1) * n);
    }
  }

 private:
  // Channels are taken in spans. Where they are even, a point's fringe is that of its span's first times
  // one from a table. Where a direction's gain changes slowly, it is that of the middle times a quartic.
  static constexpr Index SPAN = 16;
  static constexpr double NEGLIGIBLE_TURNS = 1e-10;
  static constexpr double SMALL_CHANGE = 0.03;  // in the logarithm, for which the quartic errs by 2e-10

  // Where channels are close, a direction is one fringe, its carrier, times a smooth envelope that holds
  // its points' spectra, their offsets and its gain. That is worked out only at nodes, LONG channels apart,
  // and is a cubic between them. Node 1 is at the first channel.
  static constexpr Index LONG = 32;
  static constexpr double RESOLVED = 0.1;  // its greatest change from node to node, so that the nodes show its shape
  static constexpr double SMOOTH = 1e-7;   // their fourth differences over its flux, for which a cubic errs by 2e-9

  // The logarithm of a row's G, or of one direction's E: three complex coefficients.
  struct FastTerm {
    double k[2 * TERMS];

    INLINE Wide change(const Wide& xy) const { return {k[2] * xy.real + k[4] * xy.imag, k[3] * xy.real + k[5] * xy.imag}; }
    INLINE Wide operator()(const Wide& xy) const { return change(xy) + Wide{k[0] - Doubles{}, k[1] - Doubles{}}; }
  };

  struct Point {
    const double* fluxes;
    WideLine table, of_spans;
    double path = 0;
    bool is_even = false;
    const double* at_nodes = nullptr;
    double peak = 0;  // of its fluxes
  };

  struct Direction {
    Line seen, over_rows;
    WideLine of_spans;
    FastTerm fast = {};
    bool is_slow = false, is_smooth = false;
    WideLine carrier = {}, added_terms = {}, seen_terms = {};  // within a long span, and [power][long span]
  };

  // Zeros, with room for a vector beyond their end.
  template <typename Real>
  Real* blank(Index count) {
    size_t room = 2 * sizeof(Vector);
    void* start = storage.emplace_back(new char[count * sizeof(Real) + room]()).get();
    return (Real*)std::align(sizeof(Vector), sizeof(Vector), start, room);
  }

  Line line(Index count) { return {blank<float>(count), blank<float>(count)}; }
  WideLine wide_line(Index count) { return {blank<double>(count), blank<double>(count)}; }

  double* copy(const double* values) { return std::copy_n(values, n, blank<double>(n)) - n; }

  void load(const Plane& samples, float* __restrict out) const {
    const float* __restrict from = samples.start + row * samples.row_step;
    const Index step = samples.step, count = n;
    if (step == 1) std::copy_n(from, count, out);
    else for (Index c = 0; c < count; ++c) out[c] = from[step * c];
  }

  void load(const Plane& samples, Line out) const {
    const float* __restrict from = samples.start + row * samples.row_step;
    const Index count = n;
    const auto with_step = [&](auto step) {
#pragma omp simd
      for (Index c = 0; c < count; ++c) out.real[c] = from[step * c], out.imag[c] = from[step * c + 1];
    };
    samples.step == 2 ? with_step(std::integral_constant<Index, 2>()) : with_step(samples.step);
  }

  float sum(const float* values) const {
    Vector sums = {};
    for (Index c = 0; c < n; c += WIDTH) sums += at(values, c);
    return total(sums);
  }

  // Has the next row's samples, and the place for this row's residuals, come from memory meanwhile.
  INLINE void fetch_ahead(Index c) const {
    const auto fetch = [=](const float* start, Index step) {
      for (Index k = 0; k < HALF; k += 8) __builtin_prefetch(start + (c + k) * step, 0, 2);
    };
    for (const Plane* each : {&job.data, &job.model, &job.weights})
      fetch(each->start + (row + 1) * each->row_step, each->step);
    fetch(job.residuals + 2 * n * row, 2);
  }

  FastTerm fast_term(Index term) const {
    FastTerm found;
    std::memcpy(found.k, job.gains.logarithms + 2 * TERMS * (term * job.rows + row), sizeof found.k);
    return found;
  }

  // Divides by the gains, and takes away what the directions add to the model.
  void correct() {
    const Gains& gains = job.gains;
    const Line values = residuals;
    const WideLine bandpass = of_bandpass, xy = basis, sky = wide_added;
    if (gains.bin_count) {
      const float* first = gains.bandpass + 4 * gains.bin_count * gains.antennas[2 * row];
      const float* second = gains.bandpass + 4 * gains.bin_count * gains.antennas[2 * row + 1];
      for (Index run = 0; run < gains.runs.count; ++run) {  // each one writes over the end of the last
        const float *p = first + 4 * gains.bins[run], *q = second + 4 * gains.bins[run];
        const double a = double(p[0]) + q[0], b = double(p[1]) - q[1], da = double(p[2]) + q[2], db = double(p[3]) - q[3];
        for (Index c = gains.runs.edges[run], stop = gains.runs.edges[run + 1]; c < stop; c += HALF)
          bandpass.set(c, {a + da * at(offsets, c), b + db * at(offsets, c)});
      }
    }
    const FastTerm fast = fast_term(0);
    const bool has_bandpass = gains.bin_count;
    for (Index c = 0, stop = n; c < stop; c += HALF) {
      if (!gains.directions) fetch_ahead(c);
      const Wide logarithm = has_bandpass ? fast(xy[c]) + bandpass[c] : fast(xy[c]);
      values.set_rounded(c, values.widened(c) * exponential(logarithm * -1.) - sky[c]);
    }
  }

  void prepare_nodes() {
    within_long = blank<double>(LONG), positions = blank<double>(LONG);
    for (Index c = 0; c < LONG; ++c) within_long[c] = waves[c] - waves[0], positions[c] = double(c) / LONG;
    for (Index c = 0; c < n; ++c) long_unevenness = std::max(long_unevenness, std::abs(waves[c] - waves[c / LONG * LONG] - c % LONG * (waves[LONG] - waves[0]) / LONG));
    if (long_unevenness > 1e-8 * std::abs(waves[LONG] - waves[0])) return;
    long_spans = (n + LONG - 1) / LONG, stride = (long_spans + 4 + 2 * HALF) / HALF * HALF;
    const auto at_nodes = [&](const double* values) {  // those beyond the channels continue the last cubic
      double* const out = blank<double>(stride);
      for (Index s = 0; s < long_spans; ++s) out[s + 1] = values[s * LONG];
      const auto extend = [](double* next, int way) { *next = 4 * (next[-way] + next[-3 * way]) - 6 * next[-2 * way] - next[-4 * way]; };
      extend(out, -1), extend(out + long_spans + 1, 1), extend(out + long_spans + 2, 1);
      return out;
    };
    node_waves = at_nodes(waves.data()), node_basis = {at_nodes(basis.real), at_nodes(basis.imag)};
    for (Point& point : points) {
      point.at_nodes = at_nodes(point.fluxes);
      for (Index c = 0; c < n; ++c) point.peak = std::max(point.peak, std::abs(point.fluxes[c]));
    }
    node_added = wide_line(stride), node_seen = wide_line(stride);
    for (Direction& own : directions) own.carrier = wide_line(LONG), own.added_terms = wide_line(4 * stride), own.seen_terms = wide_line(4 * stride);
  }

  // Finds a direction's carrier and cubics, if it is smooth enough. Its gain has that change in half a short span.
  bool fit_envelope(Index d, double change) {
    const Direction& own = directions[d];
    const Index first = job.gains.points_of.edges[d], stop = job.gains.points_of.edges[d + 1];
    if (!long_spans || first == stop) return false;
    const double path = points[first].path, inside = job.gains.inside[d];
    double apart = 0, flux = 0;
    for (Index p = first; p < stop; ++p) apart = std::max(apart, std::abs(points[p].path - path)), flux += points[p].peak;
    change = change * (2 * LONG / SPAN) + 2 * M_PI * apart * std::abs(within_long[LONG - 1]);
    if (!(change < RESOLVED && std::abs(path) * long_unevenness < NEGLIGIBLE_TURNS)) return false;

    for (Index i = 0; i < long_spans + 3; i += HALF) {
      Wide sky{at(points[first].at_nodes, i), Doubles{}};
      for (Index p = first + 1; p < stop; ++p) sky = sky + phasor((points[p].path - path) * at(node_waves, i), at(points[p].at_nodes, i));
      const Wide seen = sky * exponential(own.fast(node_basis[i]));
      node_seen.set(i, seen), node_added.set(i, seen - sky * inside);
    }
    Longs is_rough = {};
    for (Index s = 0; s < long_spans; s += HALF) {
      const Wide turn = fringe(path, node_waves + s + 1);
      const Longs is_known = at(positions, 0) * LONG < double(long_spans - 1 - s);  // the lanes that have five nodes
      const auto fit = [&](const WideLine& nodes, const WideLine& terms) {
        const Wide a = nodes[s], b = nodes[s + 1], c = nodes[s + 2], e = nodes[s + 3];
        const Wide square = (a + c) * .5 - b, third = e - a + (b - c) * 3., cube = third * (1. / 6);
        const Wide fourth = nodes[s + 4] - b + (c - e) * 3. - third;
        is_rough |= is_known & (fourth.real * fourth.real + fourth.imag * fourth.imag > SMOOTH * SMOOTH * flux * flux);
        terms.set(s, b * turn), terms.set(stride + s, (c - b - square - cube) * turn);
        terms.set(2 * stride + s, square * turn), terms.set(3 * stride + s, cube * turn);
      };
      fit(node_added, own.added_terms);
      if (job.sums.parts) fit(node_seen, own.seen_terms);
    }
    for (Index c = 0; c < LONG; c += HALF) own.carrier.set(c, fringe(path, within_long + c));
    return !any(Integers(is_rough));
  }

  // An envelope at channel c, which lies in the long span s.
  INLINE Wide envelope(const WideLine& terms, size_t s, size_t c) const {
    Wide sum = terms.repeated(3 * stride + s);
#pragma GCC unroll 3
    for (int power = 2; power >= 0; --power) sum = sum * at(positions, c % LONG) + terms.repeated(power * stride + s);
    return sum;
  }

  void predict_directions() {
    for (Index p = 0; p < job.gains.points; ++p) points[p].path = job.gains.paths[row * job.gains.points + p];
    for (Index d = 0; d < job.gains.directions; ++d) {
      Direction& own = directions[d];
      const double* k = (own.fast = fast_term(1 + d)).k;
      const double change = most_x * std::sqrt(k[2] * k[2] + k[3] * k[3]) + most_y * std::sqrt(k[4] * k[4] + k[5] * k[5]);
      if ((own.is_smooth = fit_envelope(d, change))) continue;
      for (Index p = job.gains.points_of.edges[d]; p < job.gains.points_of.edges[d + 1]; ++p) {
        Point& point = points[p];
        point.is_even = n > 2 * SPAN && std::abs(point.path) * unevenness < NEGLIGIBLE_TURNS;
        if (!point.is_even) continue;
        for (Index c = 0; c < SPAN; c += HALF) point.table.set(c, fringe(point.path, &within_span[c]));
        for (Index s = 0; s < spans; s += HALF) point.of_spans.set(s, fringe(point.path, &firsts[s]));
      }
      own.is_slow = n > 2 * SPAN && change < SMALL_CHANGE;
      for (Index s = 0; own.is_slow && s < spans; s += HALF) own.of_spans.set(s, exponential(own.fast(middles[s])));
    }
    job.sums.parts ? predict_row<true>() : predict_row<false>();
  }

  template <bool Summing>
  void predict_row() {
    Index c = 0;
    for (; c + 3 * HALF < n; c += 4 * HALF) predict_at<4, Summing>(c);
    if (c + HALF < n) predict_at<2, Summing>(c), c += 2 * HALF;
    if (c < n) predict_at<1, Summing>(c);
  }

  // Predicts all the directions in `Count` vectors of channels, whose totals stay in registers.
  template <int Count, bool Summing>
  INLINE void predict_at(const size_t first) {
    Wide all_added[Count] = {}, all_patches[Count] = {};
    EACH_VECTOR fetch_ahead(c);
    for (Index d = 0; d < job.gains.directions; ++d) {
      const Direction& own = directions[d];
      if (!own.is_smooth) continue;
      const size_t s = first / LONG;
      EACH_VECTOR all_added[v] = envelope(own.added_terms, s, c).times_plus(own.carrier[c % LONG], all_added[v]);
      if constexpr (Summing) {
        Wide seen[Count];
        EACH_VECTOR seen[v] = envelope(own.seen_terms, s, c) * own.carrier[c % LONG], all_patches[v] = all_patches[v] + seen[v];
        EACH_VECTOR own.seen.set_rounded(c, seen[v]);
      }
    }
    EACH_VECTOR all_patches[v] = all_patches[v] - all_added[v];  // which leaves the sky without its gains
    for (Index d = 0; d < job.gains.directions; ++d) {
      const Direction& own = directions[d];
      if (own.is_smooth) continue;
      Wide sky[Count] = {};
      for (Index p = job.gains.points_of.edges[d]; p < job.gains.points_of.edges[d + 1]; ++p) {
        const Point& point = points[p];
        if (point.is_even) {
          EACH_VECTOR sky[v] = sky[v] + point.of_spans.repeated(c / SPAN) * point.table[c % SPAN] * at(point.fluxes, c);
        } else {
          EACH_VECTOR sky[v] = sky[v] + fringe(point.path, &waves[c]) * at(point.fluxes, c);
        }
      }
      Wide seen[Count];
      if (own.is_slow) {
        EACH_VECTOR seen[v] = sky[v] * times_exponential(own.of_spans.repeated(c / SPAN), own.fast.change(from_middle[c]));
      } else {
        EACH_VECTOR seen[v] = sky[v] * exponential(own.fast(basis[c]));
      }
      const double inside = job.gains.inside[d];
      EACH_VECTOR {
        if (Summing) own.seen.set_rounded(c, seen[v]);
        all_added[v] = all_added[v] + (seen[v] - sky[v] * inside), all_patches[v] = all_patches[v] + sky[v] * inside;
      }
    }
    EACH_VECTOR wide_added.set(c, all_added[v]);
    if constexpr (Summing) {
      EACH_VECTOR added.set_rounded(c, all_added[v]), patches.set_rounded(c, all_patches[v]);
    }
  }

  // A flagged sample need not be finite. What stays in `residuals` for it is 0.
  void subtract() {
    const Line values = residuals, stored = scratch;
    const Index count = n;
    for (Index c = 0; c < count; c += WIDTH) {
      const Complex left = values[c] - model[c];
      const Integers has_weight = at(weights, c) > 0;
      const Integers stays = has_weight | (left.real * 0 + left.imag * 0 == 0);
      values.set(c, {has_weight ? left.real : 0, has_weight ? left.imag : 0});
      stored.set(c, {stays ? left.real : 0, stays ? left.imag : 0});
    }
    float* __restrict out = job.residuals + 2 * n * row;
#pragma omp simd
    for (Index c = 0; c < count; ++c) out[2 * c] = stored.real[c], out[2 * c + 1] = stored.imag[c];
  }

  // Keeps what is needed to find a row's limit, and then to tell whether any sample can pass it.
  void digest() const {
    const Digest& out = job.digest;
    const Index count = (n + out.step - 1) / out.step;
    for (Index i = row * count, c = 0; c < n; ++i, c += out.step)
      out.residuals[i] = {residuals.real[c], residuals.imag[c]}, out.weights[i] = weights[c];
    total_weights({weights, 0, 1}, 1, n, out.totals + row, out.totals + job.rows + row);
    Integers peaks = {};  // sizes are in the order of their bits, and NaN is beyond them all
    for (Index c = 0; c < n; c += WIDTH) {
      const Complex left = residuals[c], heavy = left * at(weights, c);
      const Integers bits = Integers(left.real * heavy.real + left.imag * heavy.imag) & INT32_MAX;
      peaks = bits > peaks ? bits : peaks;
    }
    for (int lane = 1; lane < WIDTH; ++lane) peaks[0] = std::max(peaks[0], peaks[lane]);
    std::memcpy(out.peaks + row, &peaks, sizeof(float));
  }

  // A peak is trusted only if it is far from underflow, and then with a margin for its rounding.
  bool has_no_outliers() const {
    const Limits& limits = job.limits;
    const double peak = limits.peaks[row], excess = std::sqrt(peak) * limits.scales[row];
    return !limits.whole_rows[row] && peak > 1e-25 && excess < 0.999 * limits.kept;
  }

  // Lists the samples that lose anything, which are few, and lowers their weights in the sums.
  void weigh_outliers() {
    const Limits& limits = job.limits;
    const float scale = limits.scales[row], cap = limits.caps[row], factor = limits.factors[row];
    const float least = limits.whole_rows[row] ? -1 : limits.kept * limits.kept;
    for (Index c = 0; c < n; c += WIDTH) {
      // In this order nothing overflows, however large or small the weights are.
      const Complex left = residuals[c], scaled = left * scale, heavy = left * (at(weights, c) * scale);
      const Vector squares = scaled.real * heavy.real + scaled.imag * heavy.imag;
      if (!any(squares > least)) continue;
      for (Index lane = 0; lane < WIDTH; ++lane) {
        if (!(squares[lane] > least && weights[c + lane] > 0)) continue;
        const float ramp = (limits.gone - std::sqrt(squares[lane])) / (limits.gone - limits.kept);
        const float share = std::clamp(ramp, 0.f, cap) * factor;
        job.places->push_back(int32_t(row * n + c + lane)), job.shares->push_back(share);
        kept[c + lane] *= share;
      }
    }
  }

  // Sums W R conj(J) and W |J|^2 for one part J of the sky, times the fast basis, and shows each to `also`.
  template <typename Sky, typename Also>
  INLINE void sum_part(Index part, Sky sky, Also also) const {
    const Line left = weighted;
    const float *w = kept, *xs = rounded_basis.real, *ys = rounded_basis.imag;
    Vector s[COLUMNS] = {};
    for (Index c = 0, stop = n; c < stop; c += WIDTH) {
      const Complex own = sky(c), product = left[c] * Complex{own.real, -own.imag}, heavy = own * at(w, c);
      const Vector x = at(xs, c), y = at(ys, c), p = heavy.real * own.real + heavy.imag * own.imag, px = p * x, py = p * y;
      s[0] += product.real, s[1] += product.real * x, s[2] += product.real * y;
      s[3] += product.imag, s[4] += product.imag * x, s[5] += product.imag * y;
      s[6] += p, s[7] += px, s[8] += py, s[9] += px * x, s[10] += px * y, s[11] += py * y;
      also(c, product, p);
    }
    float* out = job.sums.parts + (part * job.rows + row) * COLUMNS;
#pragma GCC unroll 12
    for (int column = 0; column < COLUMNS; ++column) out[column] = total(s[column]);
  }

  void sum_runs(const Runs& runs, float* out) const {
    out += 3 * runs.count * row;
    for (Index run = 0; run < runs.count; ++run, out += 3) {
      const Index first = runs.edges[run], stop = runs.edges[run + 1];
      if (stop - first <= 4) {
        float a = 0, b = 0, p = 0;
        for (Index c = first; c < stop; ++c) a += cross.real[c], b += cross.imag[c], p += power[c];
        out[0] = a, out[1] = b, out[2] = p;
        continue;
      }
      Vector a = {}, b = {}, p = {};
      for (Index c = first; c < stop; c += WIDTH) {
        const Integers in = lane_numbers() < float(stop - c);
        a += in ? at(cross.real, c) : 0, b += in ? at(cross.imag, c) : 0, p += in ? at(power, c) : 0;
      }
      out[0] = total(a), out[1] = total(b), out[2] = total(p);
    }
  }

  void make_sums() {
    const Sums& sums = job.sums;
    const Index count = job.gains.directions;
    const float scale = sums.scale, adds = sums.with_added, used = sums.used[row];
    for (Index c = 0; c < n; c += WIDTH) weighted.set(c, (residuals[c] + model[c] * (1 - scale)) * at(kept, c));
    sums.totals[2 * row] = sum(kept);

    const auto nothing = [](Index, const Complex&, Vector) {};
    if (count) sum_part(0, [=, m = model, p = patches](Index c) { return m[c] * scale - p[c]; }, nothing);
    for (Index d = 0; d < count; ++d) {
      const auto sky = [own = directions[d].seen](Index c) { return own[c]; };
      const auto over_rows = [used, out = directions[d].over_rows](Index c, const Complex& product, Vector p) {
        out.set(c, out[c] + Complex{product.real, p} * used);
      };
      job.gains.inside[d] ? sum_part(1 + d, sky, nothing) : sum_part(1 + d, sky, over_rows);
    }
    sum_part(
        count ? 1 + count : 0, [=, m = model, a = added](Index c) { return m[c] * scale + a[c] * adds; },
        [x = cross, y = power](Index c, const Complex& product, Vector p) { x.set(c, product), at(y, c) = p; });
    sum_runs(sums.bins, sums.by_bin), sum_runs(sums.delays, sums.by_delay);
  }

  const Job job;
  const Index n, spans;
  Index row = 0;
  std::vector<std::unique_ptr<char[]>> storage;

  // Of the channels. The four lines hold the second and third functions of the fast basis, x and y.
  WideLine basis, middles, from_middle;
  Line rounded_basis;
  double *offsets = nullptr, most_x = 0, most_y = 0;
  std::vector<double> waves, within_span, firsts;
  double unevenness = 0;

  // Of the nodes, of which there are none unless `long_spans` is set.
  Index long_spans = 0, stride = 0;
  double *node_waves = nullptr, *within_long = nullptr, *positions = nullptr, long_unevenness = 0;
  WideLine node_basis, node_added, node_seen;

  // Of the present row.
  std::vector<Point> points;
  std::vector<Direction> directions;
  Line residuals, model, added, patches, scratch, weighted, cross;
  WideLine of_bandpass, wide_added;
  float *weights, *kept, *power;
};

#undef EACH_VECTOR

void sweep(const Job& job) { Sweep(job).run(); }

constexpr Loops LOOPS{sweep, total_weights};
