// From a row's coefficients to its taps, and back for a gradient. Lanes run across the frame.

// Values at the two frequencies of a piece, for each node or tap along a frame.
using Lines = Part[MOST_NODES][2];

// out[a] = sum_j matrix[a * apart[0] + j * apart[1]] in[j], which spoils `in`.
// Taps and nodes are symmetric about 0, so reversing either conjugates the matrix. Its real part thus
// acts on the sums of opposite inputs, and its imaginary part on their differences, for two outputs at once.
ALWAYS_INLINE void mix_along(Lines& in, int inputs, const Single* matrix, std::array<int, 2> apart, Lines& out, int outputs) {
  for (int j = 0; j < inputs / 2; ++j)
    for (int end = 0; end < 2; ++end) {
      Part &low = in[j][end], &high = in[inputs - 1 - j][end];
      const Part sum = low + high;
      high.set(low - high), low.set(sum);
    }
  for (int a = 0; a < (outputs + 1) / 2; ++a) {
    const Single* row = matrix + a * apart[0];
    Part evens[2] = {}, odds[2] = {};
    for (int j = 0; j < (inputs + 1) / 2; ++j)
      for (int end = 0; end < 2; ++end) evens[end].add(in[j][end], row[j * apart[1]].real());
    for (int j = 0; j < inputs / 2; ++j)
      for (int end = 0; end < 2; ++end) odds[end].add(in[inputs - 1 - j][end], row[j * apart[1]].imag());
    for (int end = 0; end < 2; ++end) {
      out[a][end].set(evens[end] + odds[end].times_i());
      out[outputs - 1 - a][end].set(evens[end] - odds[end].times_i());
    }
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
  RowTaps(const Job& job, const Frame& frame) : job(job), frame(frame), across(at(job.frames[0].places)), by_mode(job.modes + WIDTH) {
    for (int tap = 0; tap < TAPS; ++tap)
      for (int node = 0; node < NODES; ++node) {
        const Single fit = job.frames[0].fit[tap * NODES + node];
        to_taps[node].real[tap] = to_nodes[tap].real[node] = fit.real();
        to_taps[node].imaginary[tap] = to_nodes[tap].imaginary[node] = fit.imag();
      }
    for (int mode = 0; mode < job.modes; ++mode) modes_by_order[order_of(mode)].push_back(mode);
  }

  // Fits the row's E_p conj(E_q) - 1.
  void make(int row, Lines& taps) {
    Lines gains;
    find_gains(row, gains);
    for (int node = 0; node < frame.nodes; ++node)
      for (Part& each : gains[node]) each.real -= 1;
    mix_along(gains, frame.nodes, frame.fit, {frame.nodes, 1}, taps, frame.taps);
    mix_across(taps, frame.taps, to_taps);
  }

  // Adds the derivatives of Re sum(by_tap taps) to the gradients of the row's antennas. It spoils `by_tap`.
  void add_gradients(int row, Lines& by_tap) {
    Lines gains, by_node;
    find_gains(row, gains);
    Series sums = {};
    mix_across(by_tap, frame.taps, to_nodes);
    mix_along(by_tap, frame.taps, frame.fit, {1, frame.nodes}, by_node, frame.nodes);
    for (int node = 0; node < frame.nodes; ++node) {
      const Waves waves = waves_at(node);
      const Part low = by_node[node][0] * gains[node][0], high = by_node[node][1] * gains[node][1];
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
    for (int first = 0; first < job.modes; first += WIDTH) {
      const Register found = sum_over_pieces([&](int piece) INLINE_LAMBDA {
        const auto product = [&](int i) INLINE_LAMBDA -> Register {
          const int mode = std::min(first + i, job.modes - 1);
          const Part& sum = sums[order_of(mode)];
          return (sum.real * at(harmonics(mode)) + sum.imaginary * at(harmonics(mode) + NODES)).pieces[piece];
        };
        Register pairs[PAIRS];
#pragma GCC unroll 8
        for (int i = 0; i < PAIRS; ++i) pairs[i] = folded<1>(product(2 * i), product(2 * i + 1));
        return sums_of_pairs(pairs);
      });
      *(Unaligned*)&by_mode[first] = found;
    }
    const float* const found = by_mode.data();
    const int modes = job.modes, first_phase = job.first_phase;
#pragma omp simd
    for (int mode = 0; mode < modes; ++mode) p[mode] += found[mode];
#pragma omp simd
    for (int mode = 0; mode < modes; ++mode) q[mode] += mode < first_phase ? found[mode] : -found[mode];
  }

 private:
  using Series = std::array<Part, ORDERS>;       // the factors of cos(pi k l) and sin(pi k l), in amplitude and then in phase
  using Waves = std::array<Part, PHASE_ORDERS>;  // those functions

  int order_of(int mode) const { return job.orders[frame.axis * job.modes + mode]; }
  const float* harmonics(int mode) const { return job.harmonics + (frame.axis * job.modes + mode) * 2 * NODES; }

  ALWAYS_INLINE Series series_of(int row) const {
    Series series;
    const float* coefficients = job.rays[row].coefficients;
#pragma GCC unroll 16
    for (int order = 0; order < ORDERS; ++order) {
      Part sum = {};
      for (const int mode : modes_by_order[order]) sum.add({at(harmonics(mode)), at(harmonics(mode) + NODES)}, coefficients[mode]);
      series[order].set(sum);
    }
    return series;
  }

  // A long ray's steps see l + slope m + tilt (n - 1), so its nodes lie where that has their values.
  ALWAYS_INLINE Vector place_of(int row, int node) const {
    const Ray& ray = job.rays[row];
    Vector l = all(frame.density * frame.places[node]);
    if (ray.frame) {
      const float slope = ray.rates[1] / ray.rates[0], tilt = ray.rates[2] / ray.rates[0];
      const Vector flat = l = l - slope * across;
      for (int round = 0; round < 2; ++round) l = flat - tilt * (0.5f - 2 * (l * l + across * across));
    }
    return l;
  }

  ALWAYS_INLINE Waves waves_at(int node) const {
    Waves waves = {Part{all(1), {}}, first_waves[node]};
#pragma GCC unroll 8
    for (int k = 2; k < PHASE_ORDERS; ++k) waves[k] = waves[k / 2] * waves[k - k / 2];
    return waves;
  }

  // Finds the row's E_p conj(E_q) at the nodes, and its `first_waves`. Each stage is a long chain of
  // arithmetic with a loop of its own, so that the processor can work on several nodes at once.
  void find_gains(int row, Lines& gains) {
    Vector places[MOST_NODES], logarithms[MOST_NODES][2];
    for (int node = 0; node < frame.nodes; ++node) places[node] = place_of(row, node);
    for (int node = 0; node < frame.nodes; ++node) first_waves[node].set(phasor(0.5f * places[node]));
    const Series series = series_of(row);
    for (int node = 0; node < frame.nodes; ++node) {
      const Waves waves = waves_at(node);
      Vector sums[2] = {};
#pragma GCC unroll 16
      for (int k = 0; k < ORDERS; ++k) {
        const Part& wave = waves[k < AMPLITUDE_ORDERS ? k : k - AMPLITUDE_ORDERS];
        sums[k >= AMPLITUDE_ORDERS] += series[k].real * wave.real + series[k].imaginary * wave.imaginary;
      }
      logarithms[node][0] = sums[0], logarithms[node][1] = sums[1];
    }
    for (int node = 0; node < frame.nodes; ++node)
      for (int end = 0; end < 2; ++end) {
        const Vector size = exponential(job.factors[2 * end] * logarithms[node][0]);
        const Part turn = phasor(job.factors[2 * end + 1] * float(0.5 / M_PI) * logarithms[node][1]);
        gains[node][end].set({size * turn.real, size * turn.imaginary});
      }
  }

  const Job& job;
  const Frame& frame;
  const Vector across;
  Part to_taps[NODES] = {}, to_nodes[TAPS] = {};
  Part first_waves[MOST_NODES];  // exp(i pi l), of the last row
  std::vector<int> modes_by_order[ORDERS];
  std::vector<float> by_mode;
};
