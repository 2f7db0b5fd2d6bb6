// Invert and predict on one grid, which is never held whole. Each strip of WIDTH rows is transformed
// along u as soon as no more samples can reach it. Its columns wait `halfway`, WIDTH to a vector.

#include "lanes.hpp"
#include "fft.hpp"
#include "order.hpp"
#include "taps.hpp"

class Transform {
 public:
  explicit Transform(const Task& task)
      : task(task), order(task), window(task.fft.size), cells(task.fft.size), line((Part*)scratch.at_least(2 * cells)) {
    for (int pixel = 0; pixel < task.stride(); ++pixel) {
      const double offset = std::min(pixel, task.size) - task.size / 2;
      places.push_back(task.fft.wrap(pixel - task.size / 2)), squares.push_back(offset * offset * task.pixel * task.pixel);
    }
  }

  void invert() {
    each_plane([&](int plane) {
      for (int strip = 0; strip < order.strips + REACH; ++strip) {
        if (strip < order.strips) each_sample(plane, strip, [&](int lane, const Sample& sample) INLINE_LAMBDA { window.spread(kernels, lane, sample); });
        if (strip >= REACH && order.reaches(plane, strip - REACH)) strip_to_columns(strip - REACH);
      }
      finish_streaming();
      for (int x = 0; x < task.size; x += WIDTH) columns_to_pixels(plane, x);
    });
  }

  void predict() {
    each_plane([&](int plane) {
      for (int x = 0; x < task.size; x += WIDTH) pixels_to_columns(plane, x);
      finish_streaming();
      for (int strip = -REACH; strip < order.strips; ++strip) {
        if (strip + REACH < order.strips && order.reaches(plane, strip + REACH)) columns_to_strip(strip + REACH);
        if (strip >= 0) each_sample(plane, strip, [&](int lane, const Sample& sample) INLINE_LAMBDA { window.gather(kernels, lane, sample); });
      }
    });
  }

 private:
  static constexpr int REACH = MARGIN / WIDTH;  // strips

  template <typename Visit>
  void each_plane(Visit visit) {
    for (int plane = 0; plane < order.planes; ++plane)
      if (order.start(plane, 0) < order.start(plane + 1, 0)) visit(plane);
  }

  template <typename Visit>
  void each_sample(int plane, int strip, Visit visit) {
    for (const Sample *next = order.start(plane, strip), *const stop = order.start(plane, strip + 1); next < stop; next += WIDTH) {
      const int count = std::min<ptrdiff_t>(WIDTH, stop - next);
      kernels.make(task, next, count);
      for (int lane = 0; lane < count; ++lane) visit(lane, next[lane]);
    }
  }

  Part* column(int x) const { return (Part*)task.halfway + size_t(x / WIDTH) * task.rows(); }

  // A line begins at u = -cells / 2, which only turns every other column's sign. `each_pixel` turns it back.
  void strip_to_columns(int strip) {
    Part* const own = window.line(strip) + MARGIN;
    for (int k = -MARGIN; k < 0; ++k) own[k + cells] = own[k + cells] + own[k];
    for (int k = 0; k <= MARGIN; ++k) own[k] = own[k] + own[k + cells];
    transform(task.fft, own);
    for (int x = 0; x < task.size; x += WIDTH) {
      Part square[WIDTH];
      for (int k = 0; k < WIDTH; ++k) square[k] = own[task.fft.positions[places[x + k]]];
      transpose(square);
      for (int k = 0; k < WIDTH; ++k) stream(column(x)[strip * WIDTH + k], square[k]);
    }
    clear(own - MARGIN, window.length);
  }

  void columns_to_strip(int strip) {
    clear(line, cells);
    for (int x = 0; x < task.size; x += WIDTH) {
      Part square[WIDTH];
      std::copy_n(column(x) + strip * WIDTH, WIDTH, square);
      transpose(square);
      for (int k = 0; k < WIDTH; ++k) line[places[x + k]] = square[k];
    }
    transform(task.fft, line);
    Part* const own = window.line(strip) + MARGIN;
    for (int k = -MARGIN; k <= cells + MARGIN; ++k) own[k] = line[task.fft.positions[k < 0 ? k + cells : k < cells ? k : k - cells]];
  }

  void columns_to_pixels(int plane, int x) {
    clear(line, cells);
    each_row(plane, [&](int row, int cell) INLINE_LAMBDA { line[cell] = column(x)[row]; });
    transform(task.fft, line);
    each_pixel(plane, x, [&](int y, Unaligned& pixels, const Part& factor) INLINE_LAMBDA {
      pixels += (line[task.fft.positions[places[y]]] * factor).real;
    });
  }

  void pixels_to_columns(int plane, int x) {
    clear(line, cells);
    each_pixel(plane, x, [&](int y, Unaligned& pixels, const Part& factor) INLINE_LAMBDA {
      line[places[y]] = {factor.real * pixels, factor.imaginary * pixels};
    });
    transform(task.fft, line);
    each_row(plane, [&](int row, int cell) INLINE_LAMBDA { stream(column(x)[row], line[task.fft.positions[cell]]); });
  }

  template <typename Visit>
  __attribute__((always_inline)) void each_row(int plane, Visit visit) const {
    for (int strip = 0; strip < order.strips; ++strip)
      if (order.reaches(plane, strip))
        for (int row = strip * WIDTH; row < (strip + 1) * WIDTH; ++row) visit(row, row - MARGIN + (row < MARGIN) * cells);
  }

  // Visits WIDTH columns of the image, with the product of their corrections and the plane's w-screen.
  template <typename Visit>
  __attribute__((always_inline)) void each_pixel(int plane, int x, Visit visit) const {
    const double w = order.w_of(plane), sign = task.size / 2 % 2 ? -1 : 1;
    const Vector factors = as_doubles(task.correction + x) * alternating(sign, -sign), across = as_doubles(&squares[x]);
    for (int y = 0; y < task.size; ++y) {
      double* const pixels = task.pixels + size_t(y) * task.stride() + x;
      __builtin_prefetch(pixels + 16 * task.stride());
      Part screen{Vector{} + 1, {}};
      if (w) {
        Vector drops = across + squares[y];
#pragma omp simd
        for (int lane = 0; lane < WIDTH; ++lane) drops[lane] /= 1 + std::sqrt(1 - drops[lane]);
        screen = phasor(w * drops);
      }
      const Vector size = factors * task.correction[y];
      visit(y, *(Unaligned*)pixels, Part{screen.real * size, screen.imaginary * size});
    }
  }

  const Task& task;
  const Order order;
  const Window window;
  Kernels kernels;
  Vectors scratch;
  const int cells;
  Part* const line;
  std::vector<int> places;      // [pixel], in a line
  std::vector<double> squares;  // [pixel], of its direction cosine
};

void invert(const Task& task) { Transform(task).invert(); }
void predict(const Task& task) { Transform(task).predict(); }

constexpr Loops LOOPS{invert, predict};
