// Pruned FFTs along the lines of an array, for facets and contributions. Each lane takes one line.

template <int Index>
inline __attribute__((always_inline)) void store_pair(double* to, const Vector& pairs) {
  typedef double Number __attribute__((vector_size(16), aligned(8)));
  *(Number*)to = Number{pairs[2 * Index], pairs[2 * Index + 1]};
}

// WIDTH lines of an array. Past the array's end its last line repeats, which does no harm.
class Sheaf {
 public:
  Sheaf(const Lines& lines, int first) : step(lines.point_stride) {
    for (int lane = 0; lane < WIDTH; ++lane)
      starts[lane] = lines.start + std::min(first + lane, lines.count - 1) * lines.line_stride;
  }

  Vector real(int point) const { return gather(point, std::make_index_sequence<WIDTH>()); }

  // Each number is moved whole. Those of the even lanes make one vector, and the odd ones another.
  __attribute__((always_inline)) Part load(int point) const {
    Vector pairs[2] = {repeated(at(point, 0)), repeated(at(point, 1))};
    each_constant<WIDTH, 2>([&](auto lane) INLINE_LAMBDA {
      pairs[lane % 2] = shuffled(pairs[lane % 2], repeated(at(point, lane)), [=](int i) { return i + (i / 2 == lane / 2) * WIDTH; });
    });
    return Part{pairs[0], pairs[1]}.zipped();
  }

  __attribute__((always_inline)) void store(int point, const Part& part) const {
    const Part pairs = part.zipped();
    each_constant<WIDTH>([&](auto lane) INLINE_LAMBDA { store_pair<lane / 2>(at(point, lane), lane % 2 ? pairs.imaginary : pairs.real); });
  }

  void store(int point, const Vector& real) const {
#pragma GCC unroll 8
    for (int lane = 0; lane < WIDTH; ++lane) *at(point, lane) = real[lane];
  }

  // The points of a column are too far apart for the processor to foresee.
  void fetch_ahead(int point) const {
    if (step > 16)
      for (int lane : {0, WIDTH / 2, WIDTH - 1}) __builtin_prefetch(at(point + 12, lane), 0, 2);
  }

 private:
  double* at(int point, int lane) const { return (double*)(starts[lane] + point * step); }

  template <size_t... Lane>
  Vector gather(int point, std::index_sequence<Lane...>) const {
    return Vector{*at(point, Lane)...};
  }

  char* starts[WIDTH];
  const ptrdiff_t step;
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

// With a screen, the image is real, its lines are the screen's columns, and `add` is implied.
void to_image(const Pruned& plan, const Lines grid, const Lines image, bool add,
              const Screen* screen) {
  Vectors scratch;
  Part* const line = (Part*)scratch.at_least(2 * plan.fft.size);
  const int* const places = plan.fft.positions.data() + plan.first_point;
  const Complex* const factors = plan.factors.data();
  for (int first = 0; first < grid.count; first += WIDTH) {
    const Sheaf from(grid, first), to(image, first);
    for (int j = 0; j < grid.points; ++j)
      from.fetch_ahead(j), line[j] = from.load(j);
    clear(line + grid.points, plan.fft.size - grid.points);
    transform(plan.fft, line);
    for (int s = 0; s < image.points; ++s) {
      to.fetch_ahead(s);
      const Part part = line[places[s]].times(factors[s].real(), factors[s].imag());
      if (screen) to.store(s, to.real(s) + (part * phasor(screen_at(*screen, s, first))).real);
      else to.store(s, add ? part + to.load(s) : part);
    }
  }
}

// The adjoint is the same FFT between two conjugations.
void to_grid(const Pruned& plan, const Lines image, const Lines grid, const Screen* screen) {
  Vectors scratch;
  Part* const line = (Part*)scratch.at_least(2 * plan.fft.size);
  Part* const given = line + plan.first_point;
  const int* const places = plan.fft.positions.data();
  const Complex* const factors = plan.factors.data();
  for (int first = 0; first < image.count; first += WIDTH) {
    const Sheaf from(image, first), to(grid, first);
    clear(line, plan.first_point);
    for (int s = 0; s < image.points; ++s) {
      from.fetch_ahead(s);
      Part part = screen ? phasor(screen_at(*screen, s, first)) : from.load(s);
      part = screen ? Part{part.real * from.real(s), part.imaginary * from.real(s)} : Part{part.real, -part.imaginary};
      given[s] = part.times(factors[s].real(), factors[s].imag());
    }
    clear(given + image.points, plan.fft.size - plan.first_point - image.points);
    transform(plan.fft, line);
    for (int j = 0; j < grid.points; ++j) {
      const Part& part = line[places[j]];
      to.fetch_ahead(j), to.store(j, Part{part.real, -part.imaginary});
    }
  }
}

// One row of a polynomial in z, whose highest power comes first, times a factor and one for each column.
void evaluate(const Screen& screen, int y, const std::vector<double>& terms, double factor, const double* factors, double* out) {
  constexpr int TOGETHER = 4;  // vectors, whose long chains of arithmetic then overlap
  for (int x = 0; x < screen.columns; x += TOGETHER * WIDTH) {
    Vector z[TOGETHER], sums[TOGETHER] = {};
    for (int i = 0; i < TOGETHER; ++i) z[i] = screen_at(screen, y, x + i * WIDTH);
    for (double term : terms)
      for (int i = 0; i < TOGETHER; ++i) sums[i] = sums[i] * z[i] + term;
    for (int i = 0; i < TOGETHER; ++i) {
      const int first = x + i * WIDTH;
      const Vector values = sums[i] * factor * *(const Unaligned*)(factors + first);
      if (first + WIDTH <= screen.columns) *(Unaligned*)(out + first) = values;
      else for (int k = first; k < screen.columns; ++k) out[k] = values[k - first];
    }
  }
}
