// The loops that apply a screen, and that find its gradient.

#include "vectors.hpp"
// These need the vectors.
#include "squares.hpp"
#include "taps.hpp"

struct Pairs {
  Vector halves[2];
  ALWAYS_INLINE const Vector& operator[](int half) const { return halves[half]; }
};

// LANES cells in a row, as pairs, interpolated between the planes and across the band.
template <typename Weight>
ALWAYS_INLINE Pairs gathered(const Single* const* planes, Index corner, Index stride, Weight weight_of, float x) {
  Vector sums[4] = {};
#pragma GCC unroll 4
  for (int k = 0; k < SUPPORT; ++k)
#pragma GCC unroll 4
    for (int i = 0; i < 4; ++i) sums[i] += weight_of(k) * at(planes[k] + corner + i / 2 * stride + i % 2 * (LANES / 2));
  return {sums[0] + x * sums[2], sums[1] + x * sums[3]};
}

// Interpolates such a row at the place of each tap. The lanes beyond the taps mean nothing.
template <typename Weight>
ALWAYS_INLINE Part at_taps(const Vector& low, const Vector& high, Weight weight_of) {
  Part sum = {};
  each_constant<SUPPORT>([&](auto i) INLINE_LAMBDA { sum.add(Part::of_pairs<i>(low, high), weight_of(i)); });
  return sum;
}

// The planes are of n - 1 about its middle, which turns the phase by a third for each.
constexpr double TURN_PER_PLANE = -1.0 / 3;

// The sky's visibility at one point of the upright frame, shifted by every tap.
struct Shifted {
  Part lines[TAPS];
  Single turn;  // by which all of it is yet to be multiplied

  ALWAYS_INLINE Shifted(const Job& job, const Tower& tower, const Ray& ray, double x) {
    int cell[3];
    Vector offsets;
    for (int axis = 0; axis < 3; ++axis) {
      const double place = ray.rates[axis] * (job.centre + x), below = std::floor(place);
      cell[axis] = below, ((Four*)&offsets)[axis] = float(2 * (place - below) - 1) - Four{};
    }
    ((Four*)&offsets)[3] = ((Four*)&offsets)[2];
    const Vector kernel = polynomials(job.kernels, offsets);
    static constexpr Single THIRDS[3] = {{1, 0}, {-0.5f, -0.8660254f}, {-0.5f, 0.8660254f}};
    turn = times(THIRDS[(cell[2] % 3 + 3) % 3], {kernel[12], kernel[13]});

    const Index stride = tower.stride;
    const Index corner = (cell[0] - BEFORE - tower.first[0]) * 2 * stride + cell[1] - BEFORE - tower.first[1];
    const Single* const* planes = tower.planes.data() + cell[2] - 1 - tower.first[2];
    Pairs rows[LANES];
#pragma GCC unroll 16
    for (int i = 0; i < LANES; ++i) {
      rows[i] = gathered(planes, corner + 2 * i * stride, stride, [&](int k) INLINE_LAMBDA { return kernel[2 * SUPPORT + k]; }, x);
      if (i < SUPPORT - 1) continue;
      const auto half = [&](int h) INLINE_LAMBDA {
        return kernel[0] * rows[i - 3][h] + kernel[1] * rows[i - 2][h] + kernel[2] * rows[i - 1][h] + kernel[3] * rows[i][h];
      };
      lines[i - 3] = at_taps(half(0), half(1), [&](int k) INLINE_LAMBDA { return kernel[SUPPORT + k]; });
    }
  }
};

// The same for every step of a segment of a long ray. Its taps along the ray are the steps about it.
class ShiftedSteps {
 public:
  ShiftedSteps(const Job& job, const Tower& tower, const Segment& segment, Vectors& scratch)
      : job(job), ray(job.rays[segment.row]), first(segment.first) {
    const Frame& frame = job.frames[ray.frame];
    const int count = segment.stop - first + frame.taps - 1, start = ray.first + first - frame.taps / 2;
    lines = (Part*)scratch.at_least(2 * (frame.cells[0] + LANES));
    for (int done = 0; done < count; done += LANES) {
      const int step = start + done;
      const Interpolation across(job.kernels, [&](int lane) INLINE_LAMBDA { return ray.drift * (step + lane); });
      const Interpolation up(job.kernels, [&](int lane) INLINE_LAMBDA { return ray.rise * (step + lane); });
      for (int lane = 0; lane < std::min(LANES, count - done); ++lane) {
        const Index corner = (step + lane - tower.first[0]) * 2 * tower.stride + across.below[lane] - BEFORE - tower.first[1];
        const Single* const* planes = tower.planes.data() + up.below[lane] - 1 - tower.first[2];
        const float x = (step + lane) * ray.step - job.centre;
        const auto row = gathered(planes, corner, tower.stride, [&](int k) INLINE_LAMBDA { return up.weight(k, lane); }, x);
        lines[done + lane] = at_taps(row[0], row[1], [&](int k) INLINE_LAMBDA { return across.weight(k, lane); });
      }
    }
  }

  // The lines that the first tap meets at a point, and at those after it.
  const Part* from(int point) const { return lines + point - first; }

  // The share of the taps of the higher frequency, in the block that begins at a point.
  float share(int point) const { return (1 + job.x_of(ray, point) + (BLOCK - 1) / 2.0 * ray.step) / 2; }

  // Turns the pairs of that block by the phase that the planes lack.
  ALWAYS_INLINE Vector turned(int point, const Vector& pairs) const {
    static constexpr float STEPS[LANES] = {0, 0, 1, 1, 2, 2, 3, 3, 4, 4, 5, 5, 6, 6, 7, 7};
    const double rate = TURN_PER_PLANE * ray.rise;
    const Part turns = phasor(float(fraction(rate * (ray.first + point))) + float(rate) * at(STEPS));
    const Vector swapped = shuffled(pairs, -pairs, [](int lane) { return lane % 2 ? lane - 1 : LANES + lane + 1; });
    return pairs * turns.real + swapped * turns.imaginary;
  }

 private:
  const Job& job;
  const Ray& ray;
  const int first;
  Part* lines;
};

constexpr float CONJUGATING[LANES] = {1, -1, 1, -1, 1, -1, 1, -1, 1, -1, 1, -1, 1, -1, 1, -1};

void predict_points(const Job& job, const Tower& tower, const Segment& segment, const Lines& taps) {
  const Ray& ray = job.rays[segment.row];
  for (int point = segment.first; point < segment.stop; ++point) {
    const double x = job.x_of(ray, point);
    const Shifted sky(job, tower, ray, x);
    Part sums[2] = {};
#pragma GCC unroll 16
    for (int a = 0; a < TAPS; ++a)
      for (int end = 0; end < 2; ++end) sums[end].add(sky.lines[a], taps[a][end].real, taps[a][end].imaginary);
    const Part total = sums[0].times((1 - x) / 2) + sums[1].times((1 + x) / 2);
    ray.values[point] = times(sky.turn, {sum_lanes(total.real), sum_lanes(total.imaginary)});
  }
}

void predict_steps(const Job& job, const ShiftedSteps& sky, const Segment& segment, Lines& taps) {
  const Ray& ray = job.rays[segment.row];
  const int count = job.frames[ray.frame].taps;
  for (int a = 0; a < count; ++a) taps[a][1] = taps[a][1] - taps[a][0];
  for (int point = segment.first; point < segment.stop; point += BLOCK) {
    const Part* lines = sky.from(point);
    const float share = sky.share(point);
    Part sums[BLOCK] = {};
    for (int a = 0; a < count; ++a) {
      Part tap = taps[a][0];
      tap.add(taps[a][1], share);
      const Part* own = squares::opaque(lines + a);
#pragma GCC unroll 8
      for (int i = 0; i < BLOCK; ++i) sums[i].add(own[i], tap.real, tap.imaginary);
    }
    Vector pairs[BLOCK];
#pragma GCC unroll 8
    for (int i = 0; i < BLOCK; ++i) pairs[i] = folded<1>(sums[i].real, sums[i].imaginary);
    at(ray.values + point) = sky.turned(point, sums_of_pairs(pairs));
  }
}

void predict(const Job& job, const Tower& tower, const Segment* segments, Index count) {
  RowTaps fitting(job, job.frames[segments->tower[0]]);
  Vectors scratch;
  for (const Segment* each = segments; each < segments + count; ++each) {
    Lines taps;
    fitting.make(each->row, taps);
    if (each->tower[0]) predict_steps(job, ShiftedSteps(job, tower, *each, scratch), *each, taps);
    else predict_points(job, tower, *each, taps);
  }
}

void correlate_points(const Job& job, const Tower& tower, const Segment& segment, Lines& by_tap) {
  const Ray& ray = job.rays[segment.row];
  for (int point = segment.first; point < segment.stop; ++point) {
    const double x = job.x_of(ray, point);
    const Shifted sky(job, tower, ray, x);
    const Single value = times(sky.turn, std::conj(ray.values[point]));
    const Single shares[2] = {value * (float(1 - x) / 2), value * (float(1 + x) / 2)};
#pragma GCC unroll 16
    for (int a = 0; a < TAPS; ++a)
      for (int end = 0; end < 2; ++end) by_tap[a][end].add(sky.lines[a], shares[end].real(), shares[end].imag());
  }
}

void correlate_steps(const Job& job, const ShiftedSteps& sky, const Segment& segment, Lines& by_tap) {
  const Ray& ray = job.rays[segment.row];
  const int count = job.frames[ray.frame].taps;
  for (int point = segment.first; point < segment.stop; point += BLOCK) {
    const Vector values = sky.turned(point, at(ray.values + point) * at(CONJUGATING));
    const float share = sky.share(point);
    for (int a = 0; a < count; ++a) {
      const Part* own = squares::opaque(sky.from(point) + a);
      Part sums[4] = {};
#pragma GCC unroll 8
      for (int i = 0; i < BLOCK; ++i) sums[i % 4].add(own[i], values[2 * i], values[2 * i + 1]);
      const Part sum = (sums[0] + sums[1]) + (sums[2] + sums[3]);
      by_tap[a][0].add(sum, 1 - share), by_tap[a][1].add(sum, share);
    }
  }
}

void add_gradients(const Job& job, const Tower& tower, const Segment* segments, Index count) {
  const Frame& frame = job.frames[segments->tower[0]];
  RowTaps fitting(job, frame);
  Vectors scratch;
  for (const Segment* each = segments; each < segments + count; ++each) {
    Lines by_tap;
    for (int a = 0; a <= frame.taps; ++a) by_tap[a][0] = by_tap[a][1] = Part{};
    if (each->tower[0]) correlate_steps(job, ShiftedSteps(job, tower, *each, scratch), *each, by_tap);
    else correlate_points(job, tower, *each, by_tap);
    fitting.add_gradients(each->row, by_tap);
  }
}

// For each channel of a ray, the first value that it reaches and its offset from the middle of those.
struct Between {
  std::vector<int> firsts;
  std::vector<float> offsets, signs;  // the last is 0 off the grid

  explicit Between(Index channels) : firsts(channels + BLOCK), offsets(firsts.size()), signs(2 * firsts.size()) {}

  ALWAYS_INLINE void find(const Job& job, const Ray& ray, const std::vector<double>& x) {
    const double density = 1 / ray.step, centre = job.centre, highest = ray.highest, *own = x.data();
    const int before = ALONG / 2 - 1 + ray.first;
    const float sign = ray.is_turned ? -1 : 1;
    int* const to_firsts = firsts.data();
    float *const to_offsets = offsets.data(), *const to_signs = signs.data();
#pragma omp simd
    for (size_t channel = 0; channel < x.size(); ++channel) {
      const double place = (centre + own[channel]) * density, below = std::floor(place), is_on = own[channel] < highest ? 1.0 : 0.0;
      to_firsts[channel] = is_on * (below - before), to_offsets[channel] = 2 * (place - below) - 1;
      to_signs[2 * channel] = is_on, to_signs[2 * channel + 1] = float(is_on) * sign;
    }
  }

  ALWAYS_INLINE Vector weights(const Job& job, Index channel) const {
    return polynomials(job.kernels + POWERS * LANES, all(offsets[channel]));
  }
};

void to_channels(const Job& job, const RowSet& part, Samples out) {
  const Index count = part.x.size();
  Between between(count);
  for (Index row = part.first; row < part.stop; ++row) {
    const Ray& ray = job.rays[row];
    const Single* values = ray.values;
    Single* channels = (Single*)out[row - part.first];
    if (!ray.step) {
      for (int channel = 0; channel < ray.count; ++channel) channels[channel] += ray.is_turned ? std::conj(values[channel]) : values[channel];
      continue;
    }
    between.find(job, ray, part.x);
    for (Index first = 0; first < count; first += BLOCK) {
      Vector products[BLOCK];
#pragma GCC unroll 8
      for (int i = 0; i < BLOCK; ++i) products[i] = between.weights(job, first + i) * at(values + between.firsts[first + i]);
      const Vector sums = sums_of_pairs(products) * at(&between.signs[2 * first]);
      if (first + BLOCK <= count) at(channels + first) += sums;
      else
        for (int i = 0; first + i < count; ++i) channels[first + i] += Single(sums[2 * i], sums[2 * i + 1]);
    }
  }
}

void from_channels(const Job& job, const RowSet& part, Samples in) {
  const Index count = part.x.size(), apart = (count + BLOCK - 1) / BLOCK;
  Between between(count);
  for (Index row = part.first; row < part.stop; ++row) {
    const Ray& ray = job.rays[row];
    Single* values = ray.values;
    const Single* channels = (const Single*)in[row - part.first];
    if (!ray.step) {
      for (int channel = 0; channel < ray.count; ++channel) values[channel] = ray.is_turned ? std::conj(channels[channel]) : channels[channel];
      continue;
    }
    between.find(job, ray, part.x);
    // Neighbouring channels add to the same steps, so they would wait for each other.
    for (Index first = 0; first < apart; ++first)
      for (Index channel = first; channel < count; channel += apart) {
        const float real = channels[channel].real() * between.signs[2 * channel];
        const float imaginary = channels[channel].imag() * between.signs[2 * channel + 1];
        at(values + between.firsts[channel]) += between.weights(job, channel) * Part{all(real), all(imaginary)}.pairs<0>();
      }
  }
}

constexpr Loops LOOPS{squares::make, predict, add_gradients, to_channels, from_channels};
