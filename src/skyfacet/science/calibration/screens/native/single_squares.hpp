// Making one square by itself, as formats up to 6 did. It is several times as slow as `squares::make`,
// and differs only in its rounding. But the taps magnify that, so the screens of those formats keep it:
// their runs' exported residuals must give their images. The order of every sum here must stay.

namespace squares {

// Adds the points to an image [across, along, term], with the phases of the square's middle.
void spread_in_turn(const SingleSquare& square, Single* image) {
  const Frame& frame = square.frame;
  const Index count = square.count, stride = 2 * square.pixels[0];
  const double shrinking = 1 / frame.density, slope = frame.slope;
  for (Index first = 0; first < count; first += LANES) {
    const double *l = square.places + frame.axis * count + first, *m = square.places + !frame.axis * count + first;
    const double* height = square.places + 2 * count + first;
    const auto along_of = [=](int lane) INLINE_LAMBDA { return (l[lane] + slope * m[lane]) * shrinking; };
    const auto pixel = [&](int axis, double rate) INLINE_LAMBDA {
      const double half = square.pixels[axis] / 2, most = half - SUPPORT / 2 - 1, place = rate * square.axes[axis].fft->size;
      return half + (place < -most ? -most : place > most ? most : place);
    };
    const Interpolation along(square.kernels, [&](int lane) INLINE_LAMBDA { return pixel(0, along_of(lane)); });
    const Interpolation across(square.kernels, [&](int lane) INLINE_LAMBDA { return pixel(1, m[lane]); });
    alignas(64) float turns[LANES];
#pragma omp simd
    for (int lane = 0; lane < LANES; ++lane)
      turns[lane] = fraction(square.middle[0] * along_of(lane) + square.middle[1] * m[lane] + square.middle[2] * height[lane]);
    const auto phasors = phasor(at(turns));
    const auto fluxes = decltype(phasors)::of_pairs(at(square.fluxes + 2 * first), at(square.fluxes + 2 * first + LANES));
    for (int points = 0; points < PIECES; ++points) {
      Register lines[PIECES][WIDTH];
      for (int piece = 0; piece < PIECES; ++piece) {
#pragma GCC unroll 16
        for (int i = 0; i < WIDTH; ++i) {
          const Register flux = along.weights[(piece * WIDTH + i) / 4].pieces[points] * (i & 2 ? fluxes.imaginary : fluxes.real).pieces[points];
          lines[piece][i] = flux * (i & 1 ? phasors.imaginary : phasors.real).pieces[points];
        }
        transpose(lines[piece]);
      }
      for (int i = 0, lane = points * WIDTH; i < WIDTH; ++i, ++lane) {
        Single* corner = image + (across.below[lane] - 1) * stride + 2 * (along.below[lane] - 1);
        for (int row = 0; row < SUPPORT; ++row)
          for (int piece = 0; piece < PIECES; ++piece) at(corner + row * stride).pieces[piece] += across.weight(row, lane) * lines[piece][i];
      }
    }
  }
}

// Transforms the pixels along one axis, which `pixel_of` gives, and returns the cell of each number.
template <typename Pixel>
ALWAYS_INLINE auto transformed(const SingleSquare& square, int side, Part* line, Pixel pixel_of) {
  const FrameSky::Axis& axis = square.axes[side];
  const int half = square.pixels[side] / 2, size = axis.fft->size;
  for (int i = 0; i < half; ++i) line[i] = pixel_of(half + i), line[size - half + i] = pixel_of(i);
  std::fill(line + half, line + size - half, Part{});
  transform(*axis.fft, line);
  // This image is about the FFT's origin, so its cells keep their signs.
  return [line, &axis](int cell) INLINE_LAMBDA { return line[axis.positions[cell]].times(std::abs(axis.factors[cell])); };
}

void make_single(const SingleSquare& square) {
  const auto [length, width] = square.pixels;
  const auto [rows, columns] = square.frame.cells;
  const Index image_parts = Index(length) * width / PAIRS, half_parts = Index(length) * 2 * columns / WIDTH;
  Vectors scratch;
  Part* const image = (Part*)scratch.at_least(2 * (image_parts + half_parts + square.axes[0].fft->size + square.axes[1].fft->size) / PIECES + 1);
  Part *const half = image + image_parts, *const line = half + half_parts;  // the first is [strip, term, pixel along]
  std::fill_n(image, image_parts, Part{});
  spread_in_turn(square, (Single*)image);

  for (int first = 0; first < length; first += PAIRS) {
    const auto cell = transformed(square, 1, line, [&](int across) INLINE_LAMBDA {
      const Part& pairs = image[(Index(across) * length + first) / PAIRS];
      return Part::of_pairs(pairs.real, pairs.imaginary);
    });
    for (int strip = 0; strip < columns / WIDTH; ++strip)
      for (Register Part::* const part : {&Part::real, &Part::imaginary}) {
        Register block[WIDTH];
        for (int i = 0; i < WIDTH; ++i) block[i] = cell(strip * WIDTH + i).*part;
        transpose(block);
        for (int i = 0; i < WIDTH; ++i) half[(2 * strip + i % 2) * length + first + i / 2].*part = block[i];
      }
  }
  for (int strip = 0; strip < columns / WIDTH; ++strip)
    for (int term = 0; term < 2; ++term) {
      const auto cell = transformed(square, 0, line, [&](int along) INLINE_LAMBDA { return half[(2 * strip + term) * length + along]; });
      for (int row = 0; row < rows; ++row) {
        Unaligned* const to = (Unaligned*)(square.cells + (2 * row + term) * columns + strip * WIDTH);
        const Part values = cell(row);
        to[0] = values.pairs<0>(), to[1] = values.pairs<1>();
      }
    }
}

}  // namespace squares
