// From a row's coefficients to its taps, and back for a gradient. Lanes run across the frame.

// Values at the two frequencies of a piece, for each node or tap along a frame.
using Lines = Part[MOST_NODES][2];

// out[a] = sum_j matrix[a * apart[0] + j * apart[1]] in[j]
ALWAYS_INLINE void mix_along(const Lines& in, int inputs, const Single* matrix, std::array<int, 2> apart, Lines& out, int outputs) {
  for (int first = 0; first < outputs; first += 2) {
    const Single* rows[2] = {matrix + first * apart[0], matrix + std::min(first + 1, outputs - 1) * apart[0]};
    Part sums[2][2] = {};
    for (int j = 0; j < inputs; ++j)
      for (int a = 0; a < 2; ++a)
        for (int end = 0; end < 2; ++end) sums[a][end].add(in[j][end], rows[a][j * apart[1]].real(), rows[a][j * apart[1]].imag());
    for (int a = 0; a < 2; ++a) out[first + a][0] = sums[a][0], out[first + a][1] = sums[a][1];
  }
}

// Replaces each line by the sum of its lanes times the `columns`.
template <int Inputs>
ALWAYS_INLINE void mix_across(Lines& lines, int count, const Part (&columns)[Inputs]) {
  constexpr int TOGETHER = PIECES == 1 ? 4 : 2;  // lines, counting both frequencies
  for (int first = 0; first < 2 * count; first += TOGETHER) {
    Part sums[TOGETHER] = {}, *const own = &lines[0][0] + first;
    for (int k = 0; k < Inputs; ++k)
#pragma GCC unroll 4
      for (int i = 0; i < TOGETHER; ++i) sums[i].add(columns[k], own[i].real[k], own[i].imaginary[k]);
#pragma GCC unroll 4
    for (int i = 0; i < TOGETHER; ++i) own[i].set(sums[i]);
  }
}

class RowTaps {
 public:
  RowTaps(const Job& job, const Frame& frame) : job(job), frame(frame), across(at(job.frames[0].places)) {
    for (int tap = 0; tap < TAPS; ++tap)
      for (int node = 0; node < NODES; ++node) {
        const Single fit = job.frames[0].fit[tap * NODES + node];
        to_taps[node].real[tap] = to_nodes[tap].real[node] = fit.real();
        to_taps[node].imaginary[tap] = to_nodes[tap].imaginary[node] = fit.imag();
      }
  }

  // Fits the row's E_p conj(E_q) - 1.
  void make(int row, Lines& taps) {
    const Series series = series_of(row);
    Lines gains;
    for (int node = 0; node < frame.nodes; ++node) {
      gains_at(series, waves_at(row, node), gains[node]);
      for (Part& each : gains[node]) each.real -= 1;
    }
    mix_along(gains, frame.nodes, frame.fit, {frame.nodes, 1}, taps, frame.taps);
    mix_across(taps, frame.taps, to_taps);
  }

  // Adds the derivatives of Re sum(by_tap taps) to the gradients of the row's antennas. It spoils `by_tap`.
  void add_gradients(int row, Lines& by_tap) {
    const Series series = series_of(row);
    Lines by_node;
    Series sums = {};
    mix_across(by_tap, frame.taps, to_nodes);
    mix_along(by_tap, frame.taps, frame.fit, {1, frame.nodes}, by_node, frame.nodes);
    for (int node = 0; node < frame.nodes; ++node) {
      const Waves waves = waves_at(row, node);
      Part gains[2];
      gains_at(series, waves, gains);
      const Part low = by_node[node][0] * gains[0], high = by_node[node][1] * gains[1];
      const Vector amplitude = job.factors[0] * low.real + job.factors[2] * high.real;
      const Vector phase = -job.factors[1] * low.imaginary - job.factors[3] * high.imaginary;
#pragma GCC unroll 16
      for (int k = 0; k < ORDERS; ++k) {
        const bool is_phase = k >= AMPLITUDE_ORDERS;
        const Part& wave = waves[k - is_phase * AMPLITUDE_ORDERS];
        sums[k].real += wave.real * (is_phase ? phase : amplitude), sums[k].imaginary += wave.imaginary * (is_phase ? phase : amplitude);
      }
    }
    const bool is_turned = job.rays[row].is_turned;
    float *p = job.gradients[job.slots[2 * row + is_turned]], *q = job.gradients[job.slots[2 * row + !is_turned]];
    for (int mode = 0; mode < job.modes; ++mode) {
      const Part& sum = sums[job.orders[frame.axis * job.modes + mode]];
      const float found = sum_lanes(sum.real * at(harmonics(mode)) + sum.imaginary * at(harmonics(mode) + NODES));
      p[mode] += found, q[mode] += mode < job.first_phase ? found : -found;
    }
  }

 private:
  using Series = std::array<Part, ORDERS>;       // the factors of cos(pi k l) and sin(pi k l), in amplitude and then in phase
  using Waves = std::array<Part, PHASE_ORDERS>;  // those functions

  const float* harmonics(int mode) const { return job.harmonics + (frame.axis * job.modes + mode) * 2 * NODES; }

  ALWAYS_INLINE Series series_of(int row) const {
    Series series = {};
    const float* coefficients = job.rays[row].coefficients;
    for (int mode = 0; mode < job.modes; ++mode)
      series[job.orders[frame.axis * job.modes + mode]].add({at(harmonics(mode)), at(harmonics(mode) + NODES)}, coefficients[mode]);
    return series;
  }

  // A long ray's steps see l + slope m + tilt (n - 1), so its nodes lie where that has their values.
  ALWAYS_INLINE Waves waves_at(int row, int node) const {
    const Ray& ray = job.rays[row];
    Vector l = all(frame.density * frame.places[node]);
    if (ray.frame) {
      const float slope = ray.rates[1] / ray.rates[0], tilt = ray.rates[2] / ray.rates[0];
      const Vector flat = l = l - slope * across;
      for (int round = 0; round < 2; ++round) l = flat - tilt * (0.5f - 2 * two_products(l, l, across, across));
    }
    Waves waves = {Part{all(1), {}}, phasor(0.5f * l)};
#pragma GCC unroll 8
    for (int k = 2; k < PHASE_ORDERS; ++k) waves[k] = waves[k / 2] * waves[k - k / 2];
    return waves;
  }

  ALWAYS_INLINE void gains_at(const Series& series, const Waves& waves, Part (&gains)[2]) const {
    Vector logarithms[2] = {};
#pragma GCC unroll 16
    for (int k = 0; k < ORDERS; ++k) {
      const Part& wave = waves[k < AMPLITUDE_ORDERS ? k : k - AMPLITUDE_ORDERS];
      logarithms[k >= AMPLITUDE_ORDERS] += two_products(series[k].real, wave.real, series[k].imaginary, wave.imaginary);
    }
    for (int end = 0; end < 2; ++end) {
      const Vector size = exponential(job.factors[2 * end] * logarithms[0]);
      const Part turn = phasor(job.factors[2 * end + 1] * float(0.5 / M_PI) * logarithms[1]);
      gains[end] = {size * turn.real, size * turn.imaginary};
    }
  }

  const Job& job;
  const Frame& frame;
  const Vector across;
  Part to_taps[NODES] = {}, to_nodes[TAPS] = {};
};
