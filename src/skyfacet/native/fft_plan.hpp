// The stages of an FFT, for the loops in fft.hpp. Nothing here depends on the instruction set.
#pragma once

#include "basics.hpp"

// The plan of an in-place FFT, whose output is in digit-reversed order.
struct Fft {
  struct Root {
    double cosine, sine;
  };

  // It splits transforms of `span` points. Its twiddle factors are in the order of their use, but
  // those of the last stage, which needs none, are the roots of unity for a direct sum.
  struct Stage {
    int radix, span;
    std::vector<Root> twiddles;
  };

  explicit Fft(int size) : size(size), positions(size) {
    int rough = size;  // the part of it that no radix divides
    for (int radix : RADICES)
      while (rough % radix == 0) rough /= radix;
    std::vector<int> radices = fewest_radices(size / rough, RADICES[0]);
    if (rough != 1 || radices.empty()) radices.push_back(rough);
    int span = size;
    for (int radix : radices) {
      Stage& stage = stages.emplace_back(Stage{radix, span, {}});
      const auto add = [&](int j) {
        const double angle = 2 * M_PI * (2 * j < span ? j : j - span) / span;
        stage.twiddles.push_back({std::cos(angle), std::sin(angle)});
      };
      for (int j = 0; span == radix && j < span; ++j) add(j);
      for (int k = 0; span > radix && k < span / radix; ++k)
        for (int r = 1; r < radix; ++r) add(k * r);
      span /= radix, butterflies += size / radix;
    }
    for (int s = 0; s < size; ++s) {
      int digits = s;
      for (const Stage& stage : stages) positions[s] += digits % stage.radix * (stage.span / stage.radix), digits /= stage.radix;
    }
  }

  // In descending order, from `largest` down. Of equally short lists, the most even is taken.
  static std::vector<int> fewest_radices(int size, int largest) {
    if (size == 1) return {};
    std::vector<int> best(32);
    for (int radix : RADICES) {
      if (radix > largest || size % radix || std::pow(radix, best.size()) < size) continue;
      std::vector<int> own = fewest_radices(size / radix, radix);
      own.insert(own.begin(), radix);
      if (own.size() <= best.size()) best = own;
    }
    return best;
  }

  static constexpr int RADICES[] = {14, 12, 10, 9, 8, 7, 6, 5, 4, 3, 2};

  int wrap(int index) const { return (index % size + size) % size; }
  int position(int s) const { return positions[wrap(s)]; }

  const int size;
  int butterflies = 0;
  std::vector<Stage> stages;
  std::vector<int> positions;
};
