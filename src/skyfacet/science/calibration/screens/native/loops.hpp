// The loops that apply a screen, and that find its gradient.

typedef float Vector __attribute__((vector_size(4 * LANES), aligned(4)));
typedef float Four __attribute__((vector_size(16), aligned(4)));

#define ALWAYS_INLINE inline __attribute__((always_inline))

ALWAYS_INLINE Vector& at(float* values) { return *(Vector*)values; }
ALWAYS_INLINE const Vector& at(const float* values) { return *(const Vector*)values; }
ALWAYS_INLINE Vector all(float value) { return value - Vector{}; }

struct Complex {
  Vector real, imaginary;

  ALWAYS_INLINE void add(const Complex& a, float factor) { real += a.real * factor, imaginary += a.imaginary * factor; }
  template <typename Real>
  ALWAYS_INLINE void add(const Complex& a, const Real& b_real, const Real& b_imaginary) {
    real += a.real * b_real, imaginary += a.imaginary * b_real;
    real -= a.imaginary * b_imaginary, imaginary += a.real * b_imaginary;
  }
};

// Adding a number this large pushes the fraction out of a float.
ALWAYS_INLINE Vector nearest(const Vector& value) { return (value + 0x1.8p23f) - 0x1.8p23f; }

// exp(2 pi i turns), from the Taylor series of half the angle.
ALWAYS_INLINE Complex phasor(const Vector& turns) {
  const Vector half = float(M_PI) * (turns - nearest(turns)), square = half * half;
  double term = 1.0 / 479001600.0;  // 1 / 12!
  Vector cosine = all(term), sine = {};
#pragma GCC unroll 6
  for (int n = 12; n > 0; n -= 2) {
    term *= -n, sine = sine * square + float(term);
    term *= n - 1, cosine = cosine * square + float(term);
  }
  sine *= half;
  return {cosine * cosine - sine * sine, 2 * sine * cosine};
}

// exp(x), for x within about 4 of 0.
ALWAYS_INLINE Vector exponential(const Vector& x) {
  const Vector quarter = x * 0.25f;
  Vector sum = all(1);
#pragma GCC unroll 7
  for (int n = 7; n > 0; --n) sum = sum * (quarter * (1.0f / n)) + 1;
  sum *= sum;
  return sum * sum;
}

ALWAYS_INLINE Vector polynomials(const float* terms, const Vector& x) {
  Vector sum = at(terms);
#pragma GCC unroll 8
  for (int power = 1; power < POWERS; ++power) sum = sum * x + at(terms + power * LANES);
  return sum;
}

// Returns the sums of the even lanes and of the odd ones.
ALWAYS_INLINE Single sum_pairs(const Vector& values) {
  const Four* parts = (const Four*)&values;
  const Four sum = (parts[0] + parts[1]) + (parts[2] + parts[3]);
  return {sum[0] + sum[2], sum[1] + sum[3]};
}

ALWAYS_INLINE float sum_lanes(const Vector& values) {
  const Single pair = sum_pairs(values);
  return pair.real() + pair.imag();
}

// The matrix [Outputs, Inputs] that takes nodes to taps, or taps to nodes, along one axis.
template <int Outputs, int Inputs>
struct Mixing {
  Complex columns[Inputs] = {};

  // out = M in M^T, whose second index is the lane.
  ALWAYS_INLINE void on_both_axes(const Complex* in, Complex* out) const {
    Complex half[Outputs] = {}, sums[Outputs] = {};
    for (int j = 0; j < Inputs; ++j)
#pragma GCC unroll 16
      for (int a = 0; a < Outputs; ++a) half[a].add(in[j], columns[j].real[a], columns[j].imaginary[a]);
    const float* values = (const float*)half;
    for (int k = 0; k < Inputs; ++k)
#pragma GCC unroll 16
      for (int a = 0; a < Outputs; ++a) sums[a].add(columns[k], values[2 * LANES * a + k], values[2 * LANES * a + LANES + k]);
    for (int a = 0; a < Outputs; ++a) out[a] = sums[a];
  }
};

// Gives g_p conj(g_q) of one row at the nodes, at one of the band's two frequencies.
ALWAYS_INLINE void gains_at_nodes(const Job& job, int row, int end, Complex* gains) {
  const bool is_turned = job.rays[row].is_turned;
  const float* p = job.logarithms + Index(job.screens[2 * row + is_turned]) * 2 * NODES * NODES;
  const float* q = job.logarithms + Index(job.screens[2 * row + !is_turned]) * 2 * NODES * NODES;
  const float for_amplitude = job.factors[2 * end], for_phase = job.factors[2 * end + 1] * float(0.5 / M_PI);
  for (int j = 0; j < NODES; ++j, p += NODES, q += NODES) {
    const Vector size = exponential(for_amplitude * (at(p) + at(q)));
    const Complex turn = phasor(for_phase * (at(p + NODES * NODES) - at(q + NODES * NODES)));
    gains[j] = {size * turn.real, size * turn.imaginary};
  }
}

// The sky's visibility at one point, shifted by every tap. All of it is yet to be multiplied by `turn`.
struct Shifted {
  alignas(64) float rows[TAPS][2][2 * LANES] = {};  // interpolated along u and w
  float along_v[SUPPORT];
  Single turn;

  ALWAYS_INLINE void gather(const Job& job, const Tower& tower, const Ray& ray, double x) {
    int cell[3];
    Vector offsets;
    for (int axis = 0; axis < 3; ++axis) {
      const double place = ray.rates[axis] * (job.centre + x), below = std::floor(place);
      cell[axis] = below, ((Four*)&offsets)[axis] = float(2 * (place - below) - 1) - Four{};
    }
    ((Four*)&offsets)[3] = ((Four*)&offsets)[2];
    const Vector kernel = polynomials(job.kernels, offsets);
    // The planes are of n - 1 about its middle, which turns the phase by a third for each.
    static constexpr float THIRDS[3][2] = {{1, 0}, {-0.5f, -0.8660254f}, {-0.5f, 0.8660254f}};
    const float* third = THIRDS[(cell[2] % 3 + 3) % 3];
    turn = {third[0] * kernel[12] - third[1] * kernel[13], third[0] * kernel[13] + third[1] * kernel[12]};
    for (int i = 0; i < SUPPORT; ++i) along_v[i] = kernel[SUPPORT + i];

    const Index stride = tower.stride;
    const Index corner = (cell[0] - BEFORE - tower.first[0]) * 4 * stride + cell[1] - BEFORE - tower.first[1];
    const float* const* planes = tower.planes.data() + cell[2] - 1 - tower.first[2];
    Vector weights[SUPPORT], sloped[SUPPORT], along_u[SUPPORT];
    for (int k = 0; k < SUPPORT; ++k)
      weights[k] = all(kernel[2 * SUPPORT + k]), sloped[k] = weights[k] * float(x), along_u[k] = all(kernel[k]);
    for (int part = 0; part < 2; ++part) {
      Vector lines[LANES];
#pragma GCC unroll 16
      for (int i = 0; i < LANES; ++i) {
        Vector flat = {}, slope = {};
#pragma GCC unroll 4
        for (int k = 0; k < SUPPORT; ++k) {
          const float* from = planes[k] + corner + (4 * i + part) * stride;
          flat += weights[k] * at(from), slope += sloped[k] * at(from + 2 * stride);
        }
        lines[i] = flat + slope;
        if (i >= SUPPORT - 1)
          at(rows[i - 3][part]) = along_u[0] * lines[i - 3] + along_u[1] * lines[i - 2] + along_u[2] * lines[i - 1] + along_u[3] * lines[i];
      }
    }
  }

  ALWAYS_INLINE Complex of_taps(int a) const {
    Complex sum = {};
#pragma GCC unroll 4
    for (int i = 0; i < SUPPORT; ++i) sum.add({at(rows[a][0] + i), at(rows[a][1] + i)}, along_v[i]);
    return sum;
  }
};

ALWAYS_INLINE Single times(Single a, Single b) {
  return {a.real() * b.real() - a.imag() * b.imag(), a.real() * b.imag() + a.imag() * b.real()};
}

template <int Outputs, int Inputs>
ALWAYS_INLINE Mixing<Outputs, Inputs> mixing(const float* fit) {
  Mixing<Outputs, Inputs> out;
  for (int tap = 0; tap < TAPS; ++tap)
    for (int node = 0; node < NODES; ++node) {
      Complex& column = out.columns[Inputs == NODES ? node : tap];
      const int lane = Inputs == NODES ? tap : node;
      column.real[lane] = fit[tap * NODES + node], column.imaginary[lane] = fit[(TAPS + tap) * NODES + node];
    }
  return out;
}

void predict(Job& job, const Tower& tower, const Segment* segments, Index count) {
  const auto to_taps = mixing<TAPS, NODES>(job.fit);
  Shifted shifted;
  for (const Segment* each = segments; each < segments + count; ++each) {
    Complex gains[NODES], taps[2][TAPS];
    for (int end = 0; end < 2; ++end) {
      gains_at_nodes(job, each->row, end, gains);
      for (Complex& line : gains) line.real -= 1;
      to_taps.on_both_axes(gains, taps[end]);
    }
    const Ray& ray = job.rays[each->row];
    for (int point = each->first; point < each->stop; ++point) {
      const double x = job.x_of(ray, point);
      shifted.gather(job, tower, ray, x);
      Complex sums[2] = {};
#pragma GCC unroll 16
      for (int a = 0; a < TAPS; ++a) {
        const Complex sky = shifted.of_taps(a);
        for (int end = 0; end < 2; ++end) sums[end].add(sky, taps[end][a].real, taps[end][a].imaginary);
      }
      Complex total = {};
      total.add(sums[0], float(1 - x) / 2), total.add(sums[1], float(1 + x) / 2);
      job.values[ray.offset + point] = times(shifted.turn, {sum_lanes(total.real), sum_lanes(total.imaginary)});
    }
  }
}

void add_gradients(const Job& job, const Tower& tower, const Segment* segments, Index count) {
  const auto to_nodes = mixing<NODES, TAPS>(job.fit);
  Shifted shifted;
  for (const Segment* each = segments; each < segments + count; ++each) {
    const Ray& ray = job.rays[each->row];
    Complex by_tap[2][TAPS] = {};
    for (int point = each->first; point < each->stop; ++point) {
      const double x = job.x_of(ray, point);
      shifted.gather(job, tower, ray, x);
      const Single value = times(shifted.turn, std::conj(job.values[ray.offset + point]));
      const Single shares[2] = {value * (float(1 - x) / 2), value * (float(1 + x) / 2)};
#pragma GCC unroll 16
      for (int a = 0; a < TAPS; ++a) {
        const Complex sky = shifted.of_taps(a);
        for (int end = 0; end < 2; ++end) by_tap[end][a].add(sky, shares[end].real(), shares[end].imag());
      }
    }
    float* p = job.gradients + Index(job.slots[2 * each->row + ray.is_turned]) * 2 * NODES * NODES;
    float* q = job.gradients + Index(job.slots[2 * each->row + !ray.is_turned]) * 2 * NODES * NODES;
    for (int end = 0; end < 2; ++end) {
      Complex gains[NODES], by_node[NODES];
      gains_at_nodes(job, each->row, end, gains);
      to_nodes.on_both_axes(by_tap[end], by_node);
      for (int j = 0; j < NODES; ++j) {
        Complex z = {};
        z.add(by_node[j], gains[j].real, gains[j].imaginary);
        const Vector amplitude = job.factors[2 * end] * z.real, phase = job.factors[2 * end + 1] * z.imaginary;
        at(p + j * NODES) += amplitude, at(p + (NODES + j) * NODES) -= phase;
        at(q + j * NODES) += amplitude, at(q + (NODES + j) * NODES) += phase;
      }
    }
  }
}

// Calls `visit(channel, its first step, their weights)` for each channel of a ray that is on the grid.
template <typename Visit>
ALWAYS_INLINE void along(const Job& job, const Ray& ray, Visit visit) {
  const double density = 1 / ray.step;
  for (Index channel = 0; channel < job.channels; ++channel) {
    if (!(job.x[channel] < ray.highest)) continue;
    const double place = job.x[channel] * density, below = std::floor(place);
    const Vector weights = polynomials(job.kernels + POWERS * LANES, all(2 * (place - below) - 1));
    visit(channel, ray.offset + int(below) - (ALONG / 2 - 1) - ray.first, weights);
  }
}

void to_channels(const Job& job, Samples out) {
  for (Index row = 0; row < job.rows; ++row) {
    const Ray& ray = job.rays[row];
    Single* channels = (Single*)out[row];
    const auto add = [&](Index channel, Single value) { channels[channel] += ray.is_turned ? std::conj(value) : value; };
    if (!ray.step)
      for (int channel = 0; channel < ray.count; ++channel) add(channel, job.values[ray.offset + channel]);
    else
      along(job, ray, [&](Index channel, Index first, const Vector& weights) {
        add(channel, sum_pairs(weights * at((const float*)&job.values[first])));
      });
  }
}

void from_channels(Job& job, Samples in) {
  for (Index row = 0; row < job.rows; ++row) {
    const Ray& ray = job.rays[row];
    const Single* channels = (const Single*)in[row];
    const auto value = [&](Index channel) { return ray.is_turned ? std::conj(channels[channel]) : channels[channel]; };
    if (!ray.step)
      for (int channel = 0; channel < ray.count; ++channel) job.values[ray.offset + channel] = value(channel);
    else
      along(job, ray, [&](Index channel, Index first, const Vector& weights) {
        const float a = value(channel).real(), b = value(channel).imag();
        at((float*)&job.values[first]) += weights * Vector{a, b, a, b, a, b, a, b, a, b, a, b, a, b, a, b};
      });
  }
}

void spread(const Spreading& sky) {
  for (Index first = 0; first < sky.count; first += LANES) {
    const int count = std::min<Index>(LANES, sky.count - first);
    Vector turns = {};
#pragma omp simd
    for (int lane = 0; lane < count; ++lane) {
      const double* place = sky.places + first + lane;
      const double all_turns = sky.cell[0] * place[0] + sky.cell[1] * place[sky.count] + sky.cell[2] * place[2 * sky.count];
      ((float*)&turns)[lane] = all_turns - ((all_turns + 0x1.8p52) - 0x1.8p52);
    }
    const Complex phasors = phasor(turns);
    for (int lane = 0; lane < count; ++lane) {
      const float *weights = sky.weights + 2 * SUPPORT * (first + lane), *flux = sky.fluxes + 2 * (first + lane);
      const float real = phasors.real[lane], imaginary = phasors.imaginary[lane];
      const Four value = Four{real, imaginary, real, imaginary} * Four{flux[0], flux[0], flux[1], flux[1]};
      const float* across = weights + SUPPORT;
      const Vector line = Vector{value[0], value[1], value[2], value[3], value[0], value[1], value[2], value[3],
                                 value[0], value[1], value[2], value[3], value[0], value[1], value[2], value[3]} *
                          Vector{across[0], across[0], across[0], across[0], across[1], across[1], across[1], across[1],
                                 across[2], across[2], across[2], across[2], across[3], across[3], across[3], across[3]};
      for (int i = 0; i < SUPPORT; ++i) at(sky.image + 4 * (sky.corners[first + lane] + i * sky.side)) += weights[i] * line;
    }
  }
}

constexpr Loops LOOPS{spread, predict, add_gradients, to_channels, from_channels};
