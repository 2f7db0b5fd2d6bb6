// Pruned FFTs along the lines of an array, for facets and contributions. Each lane takes one line.

constexpr int TOGETHER = 4;  // points or vectors, whose long chains of arithmetic then overlap

#define EACH_OF_FOUR _Pragma("GCC unroll 4") for (int i = 0; i < TOGETHER; ++i)

// WIDTH lines of a complex or a real array. Past the array's end its last line repeats, which does no harm.
template <bool IsReal>
class Sheaf {
 public:
  using Four = Part[TOGETHER];

  Sheaf(const Lines& lines, int first)
      : step(lines.point_stride), points(lines.points), are_rows(!IsReal && step == BYTES),
        are_columns(lines.line_stride == BYTES && first + WIDTH <= lines.count) {
    for (int lane = 0; lane < WIDTH; ++lane)
      starts[lane] = lines.start + std::min(first + lane, lines.count - 1) * lines.line_stride;
  }

  // Calls `visit` with the first and the values of every four points. It may get some beyond the last.
  template <bool Loads, bool Stores, typename Visit>
  void each_four(Visit visit) const {
    for (int point = 0; point < points; point += TOGETHER) {
      Four values = {};
      if (point % BURST == 0) fetch(point + BURST);
      if (Loads) copy<false>(point, values);
      visit(point, values);
      if (Stores) copy<true>(point, values);
    }
  }

 private:
  static constexpr ptrdiff_t BYTES = IsReal ? 8 : 16;
  static constexpr int BURST = 32;  // points, whose pages the processor then looks up together

  double* at(int point, int lane) const { return (double*)(starts[lane] + point * step); }

  // The points of a column are too far apart for the processor to foresee.
  __attribute__((always_inline)) void fetch(int first) const {
    for (int lane : {0, WIDTH / 2, WIDTH - 1})
      for (int point = first; are_columns && point < first + BURST; ++point) __builtin_prefetch(at(point, lane), 0, 2);
  }

  template <bool Out>
  __attribute__((always_inline)) void copy(int point, Four& values) const {
    const auto move = [](double* theirs, Vector& ours) INLINE_LAMBDA {
      if (Out) *(Unaligned*)theirs = ours;
      else ours = *(const Unaligned*)theirs;
    };
    if (point + TOGETHER > points || !(are_rows || are_columns)) {
      alignas(64) double some[TOGETHER][2][WIDTH];
      EACH_OF_FOUR lanes(some[i][0], 0) = values[i].real, lanes(some[i][1], 0) = values[i].imaginary;
      copy_singly<Out>(point, some);
      EACH_OF_FOUR values[i] = {lanes(some[i][0], 0), lanes(some[i][1], 0)};
    } else if (IsReal) {
      EACH_OF_FOUR move(at(point + i, 0), values[i].real);
    } else if (are_columns) {
      EACH_OF_FOUR {
        Vector &a = values[i].real, &b = values[i].imaginary;
        const auto mix = [&](auto source) INLINE_LAMBDA {
          values[i] = {shuffled(a, b, source), shuffled(a, b, [=](int lane) { return source(lane + WIDTH); })};
        };
        if (Out) mix([](int k) { return k / 2 + k % 2 * WIDTH; });
        move(at(point + i, 0), a), move(at(point + i, WIDTH / 2), b);
        if (!Out) mix([](int k) { return k % WIDTH * 2 + k / WIDTH; });
      }
    } else {
#pragma GCC unroll 4
      for (int first = 0; first < TOGETHER; first += WIDTH / 2) {
        Vector* const square = &values[first].real;
        if (Out) transpose_units<1>(square);
#pragma GCC unroll 8
        for (int lane = 0; lane < WIDTH; ++lane) move(at(point + first, lane), square[lane]);
        if (!Out) transpose_units<1>(square);
      }
    }
  }

  template <bool Out>
  __attribute__((noinline)) void copy_singly(int point, double (&values)[TOGETHER][2][WIDTH]) const {
    for (int i = 0; i < std::min(TOGETHER, points - point); ++i)
      for (int part = 0; part < 2 - IsReal; ++part)
        for (int lane = 0; lane < WIDTH; ++lane)
          Out ? at(point + i, lane)[part] = values[i][part][lane] : values[i][part][lane] = at(point + i, lane)[part];
  }

  char* starts[WIDTH];
  const ptrdiff_t step;
  const int points;
  const bool are_rows, are_columns;
};

// z at a few neighbouring pixels of a row.
inline __attribute__((always_inline)) Vector screen_at(const Screen& screen, int y, int x) {
  const Vector squares = *(const Unaligned*)&screen.x_squared[x] + screen.y_squared[y];
  Vector n = {};
  if (screen.is_narrow) {  // the series of 1 - n is several times as quick as a root and a quotient
#pragma GCC unroll 9
    for (const double term : {715. / 65536, 429. / 32768, 33. / 2048, 21. / 1024, 7. / 256, 5. / 128, 1. / 16, 1. / 8, 1. / 2}) n = n * squares + term;
    return n * squares * screen.scale - screen.offset;
  }
#pragma omp simd
  for (int i = 0; i < WIDTH; ++i) n[i] = std::sqrt(1 - squares[i]);
  return squares / (1 + n) * screen.scale - screen.offset;
}

// Multiplies four points of some lines by their factors, and by the screen if there is one.
inline __attribute__((always_inline)) void turn(const Pruned& plan, const Screen* screen, int line, int point, Part (&values)[TOGETHER]) {
  EACH_OF_FOUR {
    const int s = std::min<int>(point + i, plan.factors.size() - 1);
    values[i] = values[i].times(plan.factors[s].real(), plan.factors[s].imag());
    if (screen) values[i] = values[i] * phasor(screen_at(*screen, s, line));
  }
}

// With a screen, the image is real, its lines are the screen's columns, and `add` is implied.
void to_image(const Pruned& plan, const Lines grid, const Lines image, bool add,
              const Screen* screen) {
  Vectors scratch;
  Part* const line = (Part*)scratch.at_least(2 * (plan.fft.size + TOGETHER));
  const int* const places = plan.fft.positions.data() + plan.first_point;
  for (int first = 0; first < grid.count; first += WIDTH) {
    Sheaf<false>(grid, first).each_four<true, false>([=](int j, auto& values) INLINE_LAMBDA { EACH_OF_FOUR line[j + i] = values[i]; });
    clear(line + grid.points, plan.fft.size - grid.points);
    transform(plan.fft, line);
    const auto adding = [&](const Screen* screen) INLINE_LAMBDA {
      return [&, screen](int s, auto& values) INLINE_LAMBDA {
        Part found[TOGETHER];
        EACH_OF_FOUR found[i] = line[places[std::min(s + i, image.points - 1)]];
        turn(plan, screen, first, s, found);
        EACH_OF_FOUR values[i] = values[i] + found[i];
      };
    };
    if (screen) Sheaf<true>(image, first).each_four<true, true>(adding(screen));
    else if (add) Sheaf<false>(image, first).each_four<true, true>(adding(nullptr));
    else Sheaf<false>(image, first).each_four<false, true>(adding(nullptr));
  }
}

// The adjoint is the same FFT between two conjugations.
void to_grid(const Pruned& plan, const Lines image, const Lines grid, const Screen* screen) {
  Vectors scratch;
  Part* const line = (Part*)scratch.at_least(2 * (plan.fft.size + TOGETHER));
  Part* const given = line + plan.first_point;
  const int* const places = plan.fft.positions.data();
  for (int first = 0; first < image.count; first += WIDTH) {
    const auto taking = [&](const Screen* screen) INLINE_LAMBDA {
      return [&, screen](int s, auto& values) INLINE_LAMBDA {
        EACH_OF_FOUR values[i].imaginary = -values[i].imaginary;
        turn(plan, screen, first, s, values);
        EACH_OF_FOUR given[s + i] = values[i];
      };
    };
    clear(line, plan.first_point);
    if (screen) Sheaf<true>(image, first).each_four<true, false>(taking(screen));
    else Sheaf<false>(image, first).each_four<true, false>(taking(nullptr));
    clear(given + image.points, plan.fft.size - plan.first_point - image.points);
    transform(plan.fft, line);
    Sheaf<false>(grid, first).each_four<false, true>([&](int j, auto& values) INLINE_LAMBDA {
      EACH_OF_FOUR values[i] = line[places[std::min(j + i, grid.points - 1)]], values[i].imaginary = -values[i].imaginary;
    });
  }
}

// One row of a polynomial in z, whose highest power comes first, times a factor and one for each column.
void evaluate(const Screen& screen, int y, const std::vector<double>& terms, double factor, const double* factors, double* out) {
  for (int x = 0; x < screen.columns; x += TOGETHER * WIDTH) {
    Vector z[TOGETHER], sums[TOGETHER] = {};
    EACH_OF_FOUR z[i] = screen_at(screen, y, x + i * WIDTH);
    for (double term : terms) EACH_OF_FOUR sums[i] = sums[i] * z[i] + term;
    EACH_OF_FOUR {
      const int first = x + i * WIDTH;
      const Vector values = sums[i] * factor * *(const Unaligned*)(factors + first);
      if (first + WIDTH <= screen.columns) *(Unaligned*)(out + first) = values;
      else for (int k = first; k < screen.columns; ++k) out[k] = values[k - first];
    }
  }
}
