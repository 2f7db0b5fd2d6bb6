// Making one square of cells: the points are spread over a small image, which is then transformed.

#include "fft.hpp"

// Adds the points to an image [across, along, term], with the phases of the square's middle.
void spread(const Square& square, Single* image) {
  const Frame& frame = square.frame;
  const Index count = square.count, stride = 2 * square.pixels[0];
  const double shrinking = 1 / frame.density, slope = frame.slope;
  for (Index first = 0; first < count; first += LANES) {
    const double *l = square.places + frame.axis * count + first, *m = square.places + !frame.axis * count + first;
    const double* height = square.places + 2 * count + first;
    const auto along_of = [=](int lane) INLINE_LAMBDA { return (l[lane] + slope * m[lane]) * shrinking; };
    const auto pixel = [&](int axis, double rate) INLINE_LAMBDA {
      const double half = square.pixels[axis] / 2, most = half - SUPPORT / 2 - 1, place = rate * square.ffts[axis]->size;
      return half + (place < -most ? -most : place > most ? most : place);
    };
    const Interpolation along(square.kernels, [&](int lane) INLINE_LAMBDA { return pixel(0, along_of(lane)); });
    const Interpolation across(square.kernels, [&](int lane) INLINE_LAMBDA { return pixel(1, m[lane]); });
    alignas(64) float turns[LANES];
#pragma omp simd
    for (int lane = 0; lane < LANES; ++lane)
      turns[lane] = fraction(square.middle[0] * along_of(lane) + square.middle[1] * m[lane] + square.middle[2] * height[lane]);
    const Part phasors = phasor(at(turns));
    const Part fluxes = Part::of_pairs(at(square.fluxes + 2 * first), at(square.fluxes + 2 * first + LANES));
    Vector lines[LANES];
#pragma GCC unroll 4
    for (int i = 0; i < SUPPORT; ++i) {
      const Vector mean = along.weights[i] * fluxes.real, tilt = along.weights[i] * fluxes.imaginary;
      lines[4 * i] = mean * phasors.real, lines[4 * i + 1] = mean * phasors.imaginary;
      lines[4 * i + 2] = tilt * phasors.real, lines[4 * i + 3] = tilt * phasors.imaginary;
    }
    transpose(lines);
#pragma GCC unroll 16
    for (int lane = 0; lane < LANES; ++lane) {
      Single* corner = image + (across.below[lane] - 1) * stride + 2 * (along.below[lane] - 1);
#pragma GCC unroll 4
      for (int i = 0; i < SUPPORT; ++i) at(corner + i * stride) += across.weight(i, lane) * lines[lane];
    }
  }
}

// Transforms the pixels along one axis, which `pixel_of` gives, and returns the cell of each number.
template <typename Pixel>
ALWAYS_INLINE auto transformed(const Square& square, int axis, Part* line, Pixel pixel_of) {
  const Fft& fft = *square.ffts[axis];
  const int half = square.pixels[axis] / 2, middle = square.frame.cells[axis] / 2;
  for (int i = 0; i < half; ++i) line[i] = pixel_of(half + i), line[fft.size - half + i] = pixel_of(i);
  for (int i = half; i < fft.size - half; ++i) line[i] = Part{};
  transform(fft, line);
  return [=, &fft, factors = square.factors[axis]](int cell) INLINE_LAMBDA {
    return line[fft.positions[cell - middle + (cell < middle) * fft.size]].times(factors[cell]);
  };
}

void make_square(const Square& square) {
  const auto [length, width] = square.pixels;
  const auto [rows, columns] = square.frame.cells;
  const Index image_parts = Index(length) * width / (LANES / 2), half_parts = Index(length) * 2 * columns / LANES;
  thread_local Vectors scratch;
  Part* const image = (Part*)scratch.at_least(2 * (image_parts + half_parts + square.ffts[0]->size + square.ffts[1]->size));
  Part *const half = image + image_parts, *const line = half + half_parts;  // the first is [strip, term, pixel along]
  std::memset((void*)image, 0, image_parts * sizeof(Part));
  spread(square, (Single*)image);

  for (int first = 0; first < length; first += LANES / 2) {
    const auto cell = transformed(square, 1, line, [&](int across) INLINE_LAMBDA {
      const Part& pairs = image[(Index(across) * length + first) / (LANES / 2)];
      return Part::of_pairs(pairs.real, pairs.imaginary);
    });
    for (int strip = 0; strip < columns / LANES; ++strip)
      for (Vector Part::* const part : {&Part::real, &Part::imaginary}) {
        Vector block[LANES];
#pragma GCC unroll 16
        for (int i = 0; i < LANES; ++i) block[i] = cell(strip * LANES + i).*part;
        transpose(block);
#pragma GCC unroll 16
        for (int i = 0; i < LANES; ++i) half[(2 * strip + i % 2) * length + first + i / 2].*part = block[i];
      }
  }
  for (int strip = 0; strip < columns / LANES; ++strip)
    for (int term = 0; term < 2; ++term) {
      const auto cell = transformed(square, 0, line, [&](int along) INLINE_LAMBDA { return half[(2 * strip + term) * length + along]; });
      for (int row = 0; row < rows; ++row) {
        Single* const to = square.cells + (2 * row + term) * columns + strip * LANES;
        const Part values = cell(row);
        at(to) = values.pairs<0>(), at(to + LANES / 2) = values.pairs<1>();
      }
    }
}
