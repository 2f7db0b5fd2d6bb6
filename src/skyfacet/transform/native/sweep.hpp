// One sweep along each row of a block: it applies the gains, subtracts the sky, weighs the outliers and
// makes a refinement's sums, all while the row is in the cache. gain_loops.cpp includes this once for
// each instruction set, in a namespace that defines WIDTH, `any` and `joined`.

typedef float Vector __attribute__((vector_size(4 * WIDTH), aligned(4)));
typedef int32_t Integers __attribute__((vector_size(4 * WIDTH)));
typedef double Doubles __attribute__((vector_size(4 * WIDTH), aligned(8)));
typedef float Half __attribute__((vector_size(2 * WIDTH), aligned(4)));

INLINE Vector& at(float* values, Index first) { return *(Vector*)(values + first); }
INLINE Vector at(const float* values, Index first) { return *(const Vector*)(values + first); }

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

// WIDTH complex numbers.
struct Complex {
  Vector real, imag;

  INLINE Complex operator+(const Complex& b) const { return {real + b.real, imag + b.imag}; }
  INLINE Complex operator-(const Complex& b) const { return {real - b.real, imag - b.imag}; }
  INLINE Complex operator*(const Complex& b) const { return {real * b.real - imag * b.imag, real * b.imag + imag * b.real}; }
  INLINE Complex operator*(Vector factor) const { return {real * factor, imag * factor}; }
  INLINE Complex operator*(float factor) const { return {real * factor, imag * factor}; }
};

// A complex number for each channel.
struct Line {
  float *real, *imag;

  INLINE Complex operator[](Index c) const { return {at(real, c), at(imag, c)}; }
  INLINE Complex repeated(Index c) const { return {real[c] - Vector{}, imag[c] - Vector{}}; }
  INLINE void set(Index c, const Complex& values) const { at(real, c) = values.real, at(imag, c) = values.imag; }
};

// Adding a number this large pushes the fraction out of a float, and leaves the whole part in its last bits.
constexpr float ROUNDING = 0x1.8p23f;

// size exp(2 pi i turns), to 2e-7, by the series of half the angle.
INLINE Complex phasor(Vector turns, Vector size = 1 - Vector{}) {
  const Vector x = (turns - ((turns + ROUNDING) - ROUNDING)) * 3.14159265358979f, y = x * x;
  const Vector sine =
      x + x * y * (-1.f / 6 + y * (1.f / 120 + y * (-1.f / 5040 + y * (1.f / 362880 - y * (1.f / 40560000)))));
  const Vector cosine =
      1 + y * (-.5f + y * (1.f / 24 + y * (-1.f / 720 + y * (1.f / 40320 + y * (-1.f / 3628800 + y * (1.f / 479001600))))));
  const Vector twice = (size + size) * sine;
  return {size - twice * sine, twice * cosine};
}

// exp(2 pi i path waves), whose whole turns are removed in double precision.
INLINE Complex fringe(double path, const double* waves) {
  const auto fractions = [=](int first) {
    const Doubles turns = path * *(const Doubles*)(waves + first);
    return __builtin_convertvector(turns - ((turns + 0x1.8p52) - 0x1.8p52), Half);
  };
  return phasor(joined(fractions(0), fractions(WIDTH / 2)));
}

// exp(logarithm), for a real part within 80 of 0.
INLINE Complex exponential(const Complex& logarithm) {
  Vector real = logarithm.real < -80 ? -80 - Vector{} : logarithm.real;
  real = real > 80 ? 80 - Vector{} : real;
  const Vector octaves = real * 1.44269504f + (ROUNDING + 127), x = real - (octaves - (ROUNDING + 127)) * 0.69314718f;
  const Vector rest =
      1 + x * (1 + x * (.5f + x * (1.f / 6 + x * (1.f / 24 + x * (1.f / 120 + x * (1.f / 720 + x * (1.f / 5040)))))));
  return phasor(logarithm.imag * 0.15915494309189535f, rest * (Vector)((Integers)octaves << 23));
}

// factor exp(x), for a small x.
INLINE Complex times_exponential(const Complex& factor, const Complex& x) {
  Complex series = x * Complex{.5f + x.real * (1.f / 6), x.imag * (1.f / 6)};
  series.real += 1;
  return factor + factor * x * series;
}

#define EACH_VECTOR _Pragma("GCC unroll 4") for (size_t v = 0, c = first; v < Count; ++v, c += WIDTH)

class Sweep {
 public:
  Sweep(const Job& job) : job(job), n(job.channels), spans(n / SPAN + 1) {
    const Gains& gains = job.gains;
    for (Line* each : {&residuals, &model, &added, &patches, &scratch, &weighted, &cross}) *each = line(n);
    weights = blank(n), kept = blank(n), power = blank(n);
    if (!gains.logarithms) return;
    basis = {copy(gains.basis + n), copy(gains.basis + 2 * n)}, offsets = copy(gains.offsets);
    if (!gains.directions) return;
    for (Index d = 0; d < gains.directions; ++d) directions.push_back({line(n), line(n), line(spans)});
    for (Index p = 0; p < gains.points; ++p) points.push_back({copy(gains.spectra + p * n), line(SPAN), line(spans)});
    waves.assign(gains.waves, gains.waves + n), waves.resize(n + SPAN, waves.back());
    for (Index c = 0; c < SPAN; ++c) within_span.push_back(waves[c] - waves[0]);
    for (Index c = 0; c < n; c += SPAN) firsts.push_back(waves[c]);
    firsts.resize(spans + WIDTH);
    middles = line(spans), from_middle = line(n);
    for (Index c = 0; c < n; ++c) {
      unevenness = std::max(unevenness, std::abs(waves[c] - firsts[c / SPAN] - within_span[c % SPAN]));
      const Index middle = std::min(c / SPAN * SPAN + SPAN / 2, n - 1);
      from_middle.real[c] = basis.real[c] - (middles.real[c / SPAN] = basis.real[middle]);
      from_middle.imag[c] = basis.imag[c] - (middles.imag[c / SPAN] = basis.imag[middle]);
      most_x = std::max(most_x, std::abs(from_middle.real[c])), most_y = std::max(most_y, std::abs(from_middle.imag[c]));
    }
  }

  void run() {
    for (row = 0; row < job.rows; ++row) {
      load(job.data, residuals), load(job.model, model), load(job.weights, weights);
      if (job.gains.logarithms) divide_by_gains();
      if (job.gains.directions) predict_directions();
      subtract();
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
  // one from a table. Where a direction's gain changes slowly, it is that of the middle times a cubic.
  static constexpr Index SPAN = 16;
  static constexpr double NEGLIGIBLE_TURNS = 1e-8;
  static constexpr float SMALL_CHANGE = 0.03f;  // in the logarithm, for which the cubic errs by 3e-8

  // The logarithm of a row's G, or of one direction's E: three complex coefficients.
  struct FastTerm {
    float k[2 * TERMS];

    INLINE Complex change(const Complex& xy) const { return {k[2] * xy.real + k[4] * xy.imag, k[3] * xy.real + k[5] * xy.imag}; }
    INLINE Complex operator()(const Complex& xy) const { return change(xy) + Complex{k[0] - Vector{}, k[1] - Vector{}}; }
  };

  struct Point {
    const float* fluxes;
    Line table, of_spans;
    double path = 0;
    bool is_even = false;
  };

  struct Direction {
    Line seen, over_rows, of_spans;
    FastTerm fast = {};
    bool is_slow = false;
  };

  // Zeros, with room for a vector beyond their end.
  float* blank(Index count) {
    void* start = storage.emplace_back(new float[count + 2 * WIDTH]()).get();
    size_t room = 2 * sizeof(Vector);
    return (float*)std::align(sizeof(Vector), sizeof(Vector), start, room);
  }

  Line line(Index count) { return {blank(count), blank(count)}; }

  float* copy(const float* values) { return std::copy_n(values, n, blank(n)) - n; }

  void load(const Samples& samples, float* __restrict out) const {
    const float* __restrict from = samples.start + row * samples.row_step;
    const Index step = samples.step, count = n;
    if (step == 1) std::copy_n(from, count, out);
    else for (Index c = 0; c < count; ++c) out[c] = from[step * c];
  }

  void load(const Samples& samples, Line out) const {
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
      for (Index k = 0; k < WIDTH; k += 8) __builtin_prefetch(start + (c + k) * step, 0, 2);
    };
    for (const Samples* each : {&job.data, &job.model, &job.weights})
      fetch(each->start + (row + 1) * each->row_step, each->step);
    fetch(job.residuals + 2 * n * row, 2);
  }

  FastTerm fast_term(Index term) const {
    FastTerm found;
    std::memcpy(found.k, job.gains.logarithms + 2 * TERMS * (term * job.rows + row), sizeof found.k);
    return found;
  }

  void divide_by_gains() {
    const Gains& gains = job.gains;
    const Line bandpass = scratch, values = residuals, xy = basis;
    if (gains.bin_count) {
      const float* first = gains.bandpass + 4 * gains.bin_count * gains.antennas[2 * row];
      const float* second = gains.bandpass + 4 * gains.bin_count * gains.antennas[2 * row + 1];
      for (Index run = 0; run < gains.runs.count; ++run) {  // each one writes over the end of the last
        const float *p = first + 4 * gains.bins[run], *q = second + 4 * gains.bins[run];
        const float a = p[0] + q[0], b = p[1] - q[1], da = p[2] + q[2], db = p[3] - q[3];
        for (Index c = gains.runs.edges[run], stop = gains.runs.edges[run + 1]; c < stop; c += WIDTH)
          bandpass.set(c, {a + da * at(offsets, c), b + db * at(offsets, c)});
      }
    }
    const FastTerm fast = fast_term(0);
    const bool has_bandpass = gains.bin_count;
    for (Index c = 0, stop = n; c < stop; c += WIDTH) {
      if (!gains.directions) fetch_ahead(c);
      values.set(c, values[c] * exponential((has_bandpass ? fast(xy[c]) + bandpass[c] : fast(xy[c])) * -1.f));
    }
  }

  void predict_directions() {
    for (Index p = 0; p < job.gains.points; ++p) {
      Point& point = points[p];
      point.path = job.gains.paths[row * job.gains.points + p];
      point.is_even = n > 2 * SPAN && std::abs(point.path) * unevenness < NEGLIGIBLE_TURNS;
      if (!point.is_even) continue;
      for (Index c = 0; c < SPAN; c += WIDTH) point.table.set(c, fringe(point.path, &within_span[c]));
      for (Index s = 0; s < spans; s += WIDTH) point.of_spans.set(s, fringe(point.path, &firsts[s]));
    }
    for (Index d = 0; d < job.gains.directions; ++d) {
      Direction& own = directions[d];
      const float* k = (own.fast = fast_term(1 + d)).k;
      const float change = most_x * std::sqrt(k[2] * k[2] + k[3] * k[3]) + most_y * std::sqrt(k[4] * k[4] + k[5] * k[5]);
      own.is_slow = n > 2 * SPAN && change < SMALL_CHANGE;
      for (Index s = 0; own.is_slow && s < spans; s += WIDTH) own.of_spans.set(s, exponential(own.fast(middles[s])));
    }
    Index c = 0;
    for (; c + 3 * WIDTH < n; c += 4 * WIDTH) predict_at<4>(c);
    if (c + WIDTH < n) predict_at<2>(c), c += 2 * WIDTH;
    if (c < n) predict_at<1>(c);
  }

  // Predicts all the directions in `Count` vectors of channels, whose totals stay in registers.
  template <int Count>
  INLINE void predict_at(const size_t first) {
    Complex all_added[Count] = {}, all_patches[Count] = {};
    EACH_VECTOR fetch_ahead(c);
    for (Index d = 0; d < job.gains.directions; ++d) {
      Complex sky[Count] = {};
      for (Index p = job.gains.points_of.edges[d]; p < job.gains.points_of.edges[d + 1]; ++p) {
        const Point& point = points[p];
        if (point.is_even) {
          EACH_VECTOR sky[v] = sky[v] + point.of_spans.repeated(c / SPAN) * point.table[c % SPAN] * at(point.fluxes, c);
        } else {
          EACH_VECTOR sky[v] = sky[v] + fringe(point.path, &waves[c]) * at(point.fluxes, c);
        }
      }
      const Direction& own = directions[d];
      Complex seen[Count];
      if (own.is_slow) {
        EACH_VECTOR seen[v] = sky[v] * times_exponential(own.of_spans.repeated(c / SPAN), own.fast.change(from_middle[c]));
      } else {
        EACH_VECTOR seen[v] = sky[v] * exponential(own.fast(basis[c]));
      }
      const float inside = job.gains.inside[d];
      EACH_VECTOR {
        own.seen.set(c, seen[v]);
        all_added[v] = all_added[v] + (seen[v] - sky[v] * inside), all_patches[v] = all_patches[v] + sky[v] * inside;
      }
    }
    EACH_VECTOR added.set(c, all_added[v]), patches.set(c, all_patches[v]);
  }

  // A flagged sample need not be finite. What stays in `residuals` for it is 0.
  void subtract() {
    const Line values = residuals, stored = scratch;
    const Index count = n;
    for (Index c = 0; c < count; c += WIDTH) {
      const Complex left = (values[c] - added[c]) - model[c];
      const Integers has_weight = at(weights, c) > 0;
      const Integers stays = has_weight | (left.real * 0 + left.imag * 0 == 0);
      values.set(c, {has_weight ? left.real : 0, has_weight ? left.imag : 0});
      stored.set(c, {stays ? left.real : 0, stays ? left.imag : 0});
    }
    float* __restrict out = job.residuals + 2 * n * row;
#pragma omp simd
    for (Index c = 0; c < count; ++c) out[2 * c] = stored.real[c], out[2 * c + 1] = stored.imag[c];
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
    const float *w = kept, *xs = basis.real, *ys = basis.imag;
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
  std::vector<std::unique_ptr<float[]>> storage;

  // Of the channels. The three lines hold the second and third functions of the fast basis, x and y.
  Line basis, middles, from_middle;
  float *offsets = nullptr, most_x = 0, most_y = 0;
  std::vector<double> waves, within_span, firsts;
  double unevenness = 0;

  // Of the present row.
  std::vector<Point> points;
  std::vector<Direction> directions;
  Line residuals, model, added, patches, scratch, weighted, cross;
  float *weights, *kept, *power;
};

#undef EACH_VECTOR

void sweep(const Job& job) { Sweep(job).run(); }

void total_weights(Samples weights, Index rows, Index channels, double* totals, double* counts) {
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
