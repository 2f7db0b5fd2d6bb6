// FFTs of WIDTH lines at once. With lines side by side in a vector's lanes, this is the scalar
// algorithm, with no shuffles. Stores are what limits it, so it takes few passes of large radices,
// and the first and last passes read and write the caller's arrays directly.

// x[k] becomes sum_j x[j] exp(2 pi i j k / Radix).
template <int Radix>
inline __attribute__((always_inline)) void butterfly(Part (&x)[Radix]) {
  const auto angle = [](int k) { return 2 * M_PI * (k % Radix) / Radix; };
  if constexpr (Radix == 2) {
    const Part sum = x[0] + x[1];
    x[1] = x[0] - x[1], x[0] = sum;
  } else if constexpr (Radix == 4) {
    const Part a = x[0] + x[2], b = x[0] - x[2], c = x[1] + x[3], d = (x[1] - x[3]).times_i();
    x[0] = a + c, x[1] = b + d, x[2] = a - c, x[3] = b - d;
  } else if constexpr (Radix == 3 || Radix == 5 || Radix == 7) {  // outputs k and -k share their sums
    constexpr int HALF = Radix / 2;
    const Part centre = x[0];
    Part sums[HALF], differences[HALF];
    each_constant<HALF>([&](auto j) INLINE_LAMBDA {
      sums[j] = x[j + 1] + x[Radix - 1 - j], differences[j] = x[j + 1] - x[Radix - 1 - j];
      x[0] = x[0] + sums[j];
    });
    each_constant<HALF>([&](auto k) INLINE_LAMBDA {
      Part even = centre, odd = differences[0].times(std::sin(angle(k + 1)));
      each_constant<HALF>([&](auto j) INLINE_LAMBDA {
        even = even + sums[j].times(std::cos(angle((j + 1) * (k + 1))));
        if (j) odd = odd + differences[j].times(std::sin(angle((j + 1) * (k + 1))));
      });
      x[k + 1] = even + odd.times_i(), x[Radix - 1 - k] = even - odd.times_i();
    });
  } else {  // two smaller transforms, which need no twiddle factors if their sizes are coprime
    constexpr int A = Radix % 4 == 0 ? 4 : Radix % 3 == 0 ? 3 : 2, B = Radix / A;
    constexpr bool COPRIME = std::gcd(A, B) == 1;
    Part between[A][B];
    each_constant<B>([&](auto b) INLINE_LAMBDA {
      Part column[A];
      each_constant<A>([&](auto a) INLINE_LAMBDA { column[a] = x[(B * a + (COPRIME ? A : 1) * b) % Radix]; });
      butterfly(column);
      each_constant<A>([&](auto a) INLINE_LAMBDA {
        between[a][b] = COPRIME || a * b == 0 ? column[a]
                        : 4 * a * b == Radix  ? column[a].times_i()
                                              : column[a].times(std::cos(angle(a * b)), std::sin(angle(a * b)));
      });
    });
    each_constant<A>([&](auto a) INLINE_LAMBDA { butterfly(between[a]); });
    each_constant<Radix>([&](auto k) INLINE_LAMBDA { x[k] = between[k % A][COPRIME ? k % B : k / A]; });
  }
}

// Memory that will be needed after a transform, and is fetched while that keeps the processor busy.
// It is a list of pieces, of which each butterfly fetches `pace`: a burst would stall the processor.
struct Ahead {
  static constexpr int PIECE = 8;  // vectors
  const void *const *next, *const *stop;
  int pace;

  __attribute__((always_inline)) void fetch() {
    for (int piece = 0; piece < pace && next < stop; ++piece, ++next)
      for (size_t at = 0; at < PIECE * sizeof(Vector); at += 64) __builtin_prefetch((const char*)*next + at, 0, 2);
  }
};

// Hides a pointer's value, or the compiler would keep every address of a butterfly on the stack.
template <typename T>
inline __attribute__((always_inline)) T* opaque(T* pointer) {
  asm volatile("" : "+r"(pointer));
  return pointer;
}

// A source of inputs or a sink of outputs, at some place in the line. This one is the line itself.
struct InLine {
  Part* part;

  InLine moved(ptrdiff_t places) const { return {opaque(part + places)}; }
  Part load() const { return *part; }
  void store(const Part& value) const { *part = value; }
};

// One stage, which splits each transform from `first` to `stop` into `Radix` shorter ones.
template <int Radix, bool Last, typename Source, typename Sink>
__attribute__((noinline)) void pass(const Fft::Stage& stage, ptrdiff_t first, ptrdiff_t stop, Source source, Sink sink,
                                    Ahead& wanted) {
  Ahead ahead = wanted;
  const ptrdiff_t apart = Last ? 1 : stage.span / Radix;
  for (; first < stop; first += Radix * apart) {
    const Fft::Root* twiddles = stage.twiddles.data();
    for (ptrdiff_t at = first; at < first + apart; ++at, twiddles += Radix - 1) {
      Part x[Radix];
      Source from = source.moved(at);
      each_constant<Radix>([&](auto r) INLINE_LAMBDA { x[r] = from.load(), from = from.moved(apart); });
      butterfly(x);
      Sink to = sink.moved(at);
      each_constant<Radix>([&](auto r) INLINE_LAMBDA {
        to.store(Last || !r ? x[r] : x[r].times(twiddles[r - 1].cosine, twiddles[r - 1].sine));
        to = to.moved(apart);
      });
      ahead.fetch();
    }
  }
  wanted = ahead;
}

template <bool Last, typename Source, typename Sink>
void any_pass(const Fft::Stage& stage, int first, int stop, Source source, Sink sink, Ahead& ahead) {
  each_constant<std::size(Fft::RADICES)>([&](auto i) {
    if (stage.radix == Fft::RADICES[i]) pass<Fft::RADICES[i], Last>(stage, first, stop, source, sink, ahead);
  });
}

// The last pass of a size with prime factors above 7, which only a few odd facets have.
template <typename Sink>
void sum_directly(const Fft::Stage& stage, const Part* line, int first, int stop, Sink sink) {
  const int span = stage.span;
  Vectors scratch;
  Part* const given = (Part*)scratch.at_least(2 * span);
  for (; first < stop; first += span) {
    std::copy_n(line + first, span, given);
    for (int k = 0; k < span; ++k) {
      Part sum{};
      for (int j = 0; j < span; ++j) {
        const Fft::Root& root = stage.twiddles[int64_t(j) * k % span];
        sum = sum + given[j].times(root.cosine, root.sine);
      }
      sink.moved(first + k).store(sum);
    }
  }
}

// The stages from `index` on, for the transforms from `first` to `stop`. Once some fit in the
// first-level cache, they go through all their remaining stages.
template <typename Sink>
void finish(const Fft& fft, Part* line, int first, int stop, size_t index, Sink sink, Ahead& ahead) {
  const Fft::Stage& stage = fft.stages[index];
  if (index + 1 == fft.stages.size()) {
    if (!std::count(std::begin(Fft::RADICES), std::end(Fft::RADICES), stage.radix))
      return sum_directly(stage, line, first, stop, sink);
    return any_pass<true>(stage, first, stop, InLine{line}, sink, ahead);
  }
  for (const int together = stage.span * std::max<int>(1, 12288 / sizeof(Part) / stage.span); first < stop; first += together) {
    const int end = std::min(first + together, stop);
    any_pass<false>(stage, first, end, InLine{line}, InLine{line}, ahead);
    finish(fft, line, first, end, index + 1, sink, ahead);
  }
}

// Gives the sink, at fft.position(s), the sum over j of source[j] exp(2 pi i j s / size).
// `line` is scratch for the whole size, which must not be a prime.
template <typename Source, typename Sink>
void transform(const Fft& fft, Part* line, Source source, Sink sink, Ahead ahead) {
  any_pass<false>(fft.stages[0], 0, fft.size, source, InLine{line}, ahead);
  finish(fft, line, 0, fft.size, 1, sink, ahead);
}

// The same in place, for any size.
inline void transform(const Fft& fft, Part* line) {
  Ahead nothing{};
  finish(fft, line, 0, fft.size, 0, InLine{line}, nothing);
}
