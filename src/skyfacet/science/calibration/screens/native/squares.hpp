// Making squares of cells: the points are spread over a small image, which is then transformed.
//
// Several squares of one frame are made together, with a lane of a register for each of their two
// terms. They differ only in the points' phases, so they share the weights and the pixels' addresses.
// The image is never whole: each of its rows is transformed as soon as the points have passed it.

namespace squares {

using Vector = Register;
using Part = Complex<Register>;

#include "fft.hpp"

constexpr int TOGETHER = PAIRS;

typedef double Doubles __attribute__((vector_size(VECTOR_BYTES)));
typedef uint32_t Angles __attribute__((vector_size(VECTOR_BYTES)));  // a turn is 2^32, so they wrap by themselves

// The cosine and the sine of 2 pi turns, as a pair in the place of each double.
ALWAYS_INLINE Register cosines_and_sines(const Doubles& turns) {
  // After this sum, the lower half of each double is its angle.
  const Angles bits = (Angles)(fraction(turns) + 0x1.8p20);
  static constexpr uint32_t LAGS[2] = {0, 1 << 30};  // a sine is the cosine of a quarter turn less
  const Angles angles = shuffled(bits, bits, [](int lane) { return lane & ~1; }) - (Angles)repeated(LAGS);
  const Register signed_angles = __builtin_convertvector((Integers)angles, Register);
  const Register x = float(M_PI / 2) - float(M_PI / 0x1p31) * (Register)((Integers)signed_angles & INT_MAX), square = x * x;
  double term = -1.0 / 39916800.0;  // of the sine's series, from the eleventh power down
  Register sum = float(term) - Register{};
#pragma GCC unroll 5
  for (int n = 11; n > 1; n -= 2) term *= -n * (n - 1), sum = sum * square + float(term);
  return sum * x;
}

// Adds some points to SUPPORT rows of the image, with the phases of the squares' middles.
// Stores are what limits this, so the points that share their pixels are summed in registers.
void spread(const SkyPoint* points, const SkyPoint* end, const Doubles (&middles)[3], std::array<Part*, SUPPORT> rows) {
  constexpr int RUN = 32;  // points whose values are found first, so that those long chains overlap
  for (; points < end; points += RUN) {
    const int count = std::min<Index>(RUN, end - points);
    Part values[RUN];
    for (int i = 0; i < count; ++i) {
      __builtin_prefetch(points + i + 2 * RUN), __builtin_prefetch((const char*)(points + i + 2 * RUN) + 64);
      const double* rates = points[i].rates;
      const Register phasors = cosines_and_sines(middles[0] * rates[0] + middles[1] * rates[1] + middles[2] * rates[2]);
      const Register fluxes = repeated(points[i].fluxes);
      values[i].real = fluxes * shuffled(phasors, phasors, [](int lane) { return lane & ~1; });
      values[i].imaginary = fluxes * shuffled(phasors, phasors, [](int lane) { return lane | 1; });
    }
    constexpr int ROWS = VECTOR_BYTES == 64 ? 2 : 1;  // whose pixels the registers hold
    for (int first = 0, stop; first < count; first = stop) {
      stop = std::min(count, first + points[first].alike);
#pragma GCC unroll 4
      for (int row = 0; row < SUPPORT; row += ROWS) {
        Part sums[ROWS][SUPPORT];
        const auto each_pixel = [&](auto visit) INLINE_LAMBDA {
          each_constant<ROWS * SUPPORT>([&](auto i) INLINE_LAMBDA { visit(i / SUPPORT, i % SUPPORT); });
        };
        Part* const pixels[2] = {rows[row] + points[first].column, rows[row + ROWS - 1] + points[first].column};
        each_pixel([&](int a, int b) INLINE_LAMBDA { sums[a][b].set(pixels[a][b]); });
        int i = first;
        do {
          const auto& weights = points[i].weights;
          each_pixel([&](int a, int b) INLINE_LAMBDA { sums[a][b].add(values[i].times(weights[0][row + a]), weights[1][b]); });
        } while (++i < stop);
        each_pixel([&](int a, int b) INLINE_LAMBDA { pixels[a][b].set(sums[a][b]); });
      }
    }
  }
}

bool has_column(uint32_t strips, int column) { return strips >> column / LANES & 1; }

// Transforms one row of the image across. Each square keeps its own lanes of that in a row of its cells.
void transform_across(const FrameSky& sky, int row, Part* line, const Square* squares, int count) {
  const FrameSky::Axis& axis = sky.axes[1];
  const int columns = axis.factors.size();
  transform(*axis.fft, line);
  uint32_t strips = 0;
  for (int i = 0; i < count; ++i) strips |= squares[i].strips;
  for (int first = 0; first < columns; first += WIDTH) {
    if (!has_column(strips, first)) continue;
    Part blocks[WIDTH];
    for (Register Part::* const part : {&Part::real, &Part::imaginary}) {
      Register block[WIDTH];
#pragma GCC unroll 16
      for (int i = 0; i < WIDTH; ++i) block[i] = line[axis.positions[first + i]].*part * axis.factors[first + i];
      transpose(block);
#pragma GCC unroll 16
      for (int i = 0; i < WIDTH; ++i) blocks[i].*part = block[i];
    }
    for (int lane = 0; lane < 2 * count; ++lane)
      if (has_column(squares[lane / 2].strips, first)) {
        Part& to = *(Part*)(squares[lane / 2].cells + (2 * row + lane % 2) * columns + first);
        store_past_cache(to.real, blocks[lane].real), store_past_cache(to.imaginary, blocks[lane].imaginary);
      }
  }
}

// Transforms WIDTH columns of one term along, in place, and leaves them as (real, imaginary) pairs.
void transform_along(const FrameSky& sky, Part* column, Part* line) {
  const FrameSky::Axis& axis = sky.axes[0];
  const int stride = 2 * sky.axes[1].factors.size() / WIDTH, rows = sky.rows();
  std::fill(line, line + sky.first_row, Part{});
  for (int row = 0; row < rows; ++row) line[sky.first_row + row].set(column[row * stride]);
  std::fill(line + sky.first_row + rows, line + axis.fft->size, Part{});
  transform(*axis.fft, line);
  for (size_t row = 0; row < axis.factors.size(); ++row) {
    const Part values = line[axis.positions[row]].times(axis.factors[row]);
    column[row * stride].set({values.pairs<0>(), values.pairs<1>()});
    // The next column has left the caches.
    __builtin_prefetch(&column[row * stride + 1].real, 1, 2), __builtin_prefetch(&column[row * stride + 1].imaginary, 1, 2);
  }
}

void make_together(const FrameSky& sky, const Square* squares, int count) {
  const int width = sky.axes[1].fft->size, columns = sky.axes[1].factors.size();
  Vectors scratch;
  Part* const start = (Part*)scratch.at_least(2 * std::max(SUPPORT * width, sky.axes[0].fft->size));
  std::fill_n(start, SUPPORT * width, Part{});
  std::array<Part*, SUPPORT> rows;
  for (int row = 0; row < SUPPORT; ++row) rows[row] = start + row * width;
  Doubles middles[3] = {};
  for (int i = 0; i < count; ++i)
    for (int axis = 0; axis < 3; ++axis) middles[axis][i] = squares[i].middle[axis];

  for (int row = 0; row < sky.rows(); ++row) {
    spread(sky.points.get() + sky.starts[row], sky.points.get() + sky.starts[row + 1], middles, rows);
    transform_across(sky, row, rows[0], squares, count);
    std::fill_n(rows[0], width, Part{});
    std::rotate(rows.begin(), rows.begin() + 1, rows.end());
  }
  finish_streaming();
  for (const Square* square = squares; square < squares + count; ++square)
    for (int first = 0; first < 2 * columns; first += WIDTH)
      if (has_column(square->strips, first % columns)) transform_along(sky, (Part*)(square->cells + first), start);
}

void make(const FrameSky& sky, const Square* squares, int count) {
  for (int first = 0; first < count; first += TOGETHER) make_together(sky, squares + first, std::min(TOGETHER, count - first));
}

}  // namespace squares
