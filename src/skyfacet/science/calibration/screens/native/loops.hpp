// The loops that apply a screen, and that find its gradient.

#include "vectors.hpp"
// These need the vectors.
#include "squares.hpp"
#include "taps.hpp"
// This needs the squares.
#include "single_squares.hpp"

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
        return two_products(kernel[0], rows[i - 3][h], kernel[1], rows[i - 2][h]) + kernel[2] * rows[i - 1][h] + kernel[3] * rows[i][h];
      };
      lines[i - 3] = at_taps(half(0), half(1), [&](int k) INLINE_LAMBDA { return kernel[SUPPORT + k]; });
    }
  }
};

// The same for every step of a segment of a long ray. Its taps along the ray are the steps about it.
class ShiftedSteps {
 public:
  ShiftedSteps(const Job& job, const Segment& segment, Part* lines)
      : job(job), ray(job.rays[segment.row]), first(segment.first), lines(lines),
        start(ray.first + first - job.frames[ray.frame].taps / 2), stop(start + segment.stop - first + job.frames[ray.frame].taps - 1) {}

  // Finds the lines of those that it has among LANES steps.
  void gather(const Tower& tower, int step) const {
    const int low = std::max(start - step, 0), high = std::min(stop - step, LANES);
    if (low >= high) return;
    const Interpolation across(job.kernels, [&](int lane) INLINE_LAMBDA { return ray.drift * (step + lane); });
    const Interpolation up(job.kernels, [&](int lane) INLINE_LAMBDA { return ray.rise * (step + lane); });
    alignas(64) float x[LANES];
#pragma omp simd
    for (int lane = 0; lane < LANES; ++lane) x[lane] = (step + lane) * ray.step - job.centre;
    const Index stride = tower.stride, origin = (step - tower.first[0]) * 2 * stride - BEFORE - tower.first[1];
    const Single* const* const bottom = tower.planes.data() - 1 - tower.first[2];
    Part* const to = lines + step - start;
    for (int lane = low; lane < high; ++lane) {
      const Index corner = origin + 2 * lane * stride + across.below[lane];
      const auto row = gathered(bottom + up.below[lane], corner, stride, [&](int k) INLINE_LAMBDA { return up.weight(k, lane); }, x[lane]);
      to[lane].set(at_taps(row[0], row[1], [&](int k) INLINE_LAMBDA { return across.weight(k, lane); }));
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
    return two_products(pairs, turns.real, swapped, turns.imaginary);
  }

 private:
  const Job& job;
  const Ray& ray;
  const int first;
  Part* const lines;
  const int start, stop;  // the steps that its taps reach
};

// Calls `visit` with each segment of a slanted frame, and its steps. Neighbouring rays read much the
// same cells, but one reads more than a cache holds. So several go through the tower abreast.
template <typename Visit>
ALWAYS_INLINE void with_steps(const Job& job, const Tower& tower, const Segment* segments, Index count, Visit visit) {
  constexpr int ABREAST = 16;
  const int length = job.frames[segments->tower[0]].cells[0];
  Vectors scratch;
  Part* const lines = (Part*)scratch.at_least(2 * ABREAST * length);
  for (const Segment *first = segments, *end = segments + count; first < end; first += ABREAST) {
    const int some = std::min<Index>(ABREAST, end - first);
    for (int step = tower.first[0]; step < tower.first[0] + length; step += LANES)
      for (int i = 0; i < some; ++i) ShiftedSteps(job, first[i], lines + i * length).gather(tower, step);
    for (int i = 0; i < some; ++i) visit(first[i], ShiftedSteps(job, first[i], lines + i * length));
  }
}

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
    Vector found;
#pragma GCC unroll 1
    for (int some = 0; some < PIECES; ++some, lines += PAIRS)  // as many steps as there are registers for their sums
      found.pieces[some] = sum_over_pieces([&](int piece) INLINE_LAMBDA {
        Complex<Register> sums[PAIRS] = {};
        for (int a = 0; a < count; ++a) {
          Complex<Register> tap = piece_of(taps[a][0], piece);
          tap.add(piece_of(taps[a][1], piece), share);
          const Part* own = squares::opaque(lines + a);
#pragma GCC unroll 8
          for (int i = 0; i < PAIRS; ++i) sums[i].add(piece_of(own[i], piece), tap.real, tap.imaginary);
        }
        Register pairs[PAIRS];
#pragma GCC unroll 8
        for (int i = 0; i < PAIRS; ++i) pairs[i] = folded<1>(sums[i].real, sums[i].imaginary);
        return sums_of_pairs(pairs);
      });
    at(ray.values + point) = sky.turned(point, found);
  }
}

void predict(const Job& job, const Tower& tower, const Segment* segments, Index count) {
  RowTaps fitting(job, job.frames[segments->tower[0]]);
  Lines taps;
  if (segments->tower[0])
    return with_steps(job, tower, segments, count, [&](const Segment& segment, const ShiftedSteps& sky) INLINE_LAMBDA {
      fitting.make(segment.row, taps), predict_steps(job, sky, segment, taps);
    });
  for (const Segment* each = segments; each < segments + count; ++each) fitting.make(each->row, taps), predict_points(job, tower, *each, taps);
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
      Part sums[2] = {};
#pragma GCC unroll 8
      for (int i = 0; i < BLOCK; ++i) sums[i % 2].add(own[i], values[2 * i], values[2 * i + 1]);
      const Part sum = sums[0] + sums[1];
      by_tap[a][0].add(sum, 1 - share), by_tap[a][1].add(sum, share);
    }
  }
}

void add_gradients(const Job& job, const Tower& tower, const Segment* segments, Index count) {
  const Frame& frame = job.frames[segments->tower[0]];
  RowTaps fitting(job, frame);
  Lines by_tap;
  const auto add = [&](const Segment& segment, auto correlate) INLINE_LAMBDA {
    for (int a = 0; a <= frame.taps; ++a) by_tap[a][0] = by_tap[a][1] = Part{};
    correlate(), fitting.add_gradients(segment.row, by_tap);
  };
  if (segments->tower[0])
    return with_steps(job, tower, segments, count, [&](const Segment& segment, const ShiftedSteps& sky) INLINE_LAMBDA {
      add(segment, [&]() INLINE_LAMBDA { correlate_steps(job, sky, segment, by_tap); });
    });
  for (const Segment* each = segments; each < segments + count; ++each)
    add(*each, [&]() INLINE_LAMBDA { correlate_points(job, tower, *each, by_tap); });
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
      const Vector sums = at(&between.signs[2 * first]) * Vector::of([&](int some) INLINE_LAMBDA {
        return sum_over_pieces([&](int piece) INLINE_LAMBDA {
          Register products[PAIRS];
#pragma GCC unroll 8
          for (int i = 0; i < PAIRS; ++i) {
            const Index channel = first + some * PAIRS + i;
            products[i] = (between.weights(job, channel) * at(values + between.firsts[channel])).pieces[piece];
          }
          return sums_of_pairs(products);
        });
      });
      if (first + BLOCK <= count) at(channels + first) += sums;
      else
        for (int i = 0; first + i < count; ++i) channels[first + i] += Single(sums[2 * i], sums[2 * i + 1]);
    }
  }
}

void from_channels(const Job& job, const RowSet& part, Samples in) {
  const Index count = part.x.size();
  Between between(count);
  std::vector<float> signed_values(2 * count);
  for (Index row = part.first; row < part.stop; ++row) {
    const Ray& ray = job.rays[row];
    Single* values = ray.values;
    const Single* channels = (const Single*)in[row - part.first];
    if (!ray.step) {
      for (int channel = 0; channel < ray.count; ++channel) values[channel] = ray.is_turned ? std::conj(channels[channel]) : channels[channel];
      continue;
    }
    between.find(job, ray, part.x);
#pragma omp simd
    for (Index i = 0; i < 2 * count; ++i) signed_values[i] = ((const float*)channels)[i] * between.signs[i];
    // Neighbouring channels add to the same steps, so they would wait for each other.
    const Index apart = count / std::clamp(ray.count / (2 * ALONG), 1, 32) + 1;
    for (Index first = 0; first < apart; ++first)
      for (Index channel = first; channel < count; channel += apart) {
        const Register value = repeated(&signed_values[2 * channel]);
        at(values + between.firsts[channel]) += between.weights(job, channel) * Vector::of([&](int) INLINE_LAMBDA { return value; });
      }
  }
}

constexpr Loops LOOPS{squares::make, squares::make_single, predict, add_gradients, to_channels, from_channels};
