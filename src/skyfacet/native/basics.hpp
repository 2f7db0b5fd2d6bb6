// What the loops of several modules use. Nothing here depends on the instruction set.
#pragma once

#include <algorithm>
#include <array>
#include <climits>
#include <cmath>
#include <complex>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <limits>
#include <map>
#include <memory>
#include <numeric>
#include <stdexcept>
#include <utility>
#include <vector>

// A [row, channel] array whose channels are adjacent in memory. The stride is in bytes.
struct Samples {
  char* start;
  ptrdiff_t stride, rows, channels;
  float* operator[](int row) const { return reinterpret_cast<float*>(start + row * stride); }
};

// The first number from `first` to `stop` for which `holds` is false. It must stay false from there.
template <typename Condition>
int end_of(int first, int stop, Condition holds) {
  if (first == stop || holds(stop - 1)) return stop;
  if (!holds(first)) return first;
  for (--stop; stop - first > 1;) {
    const int middle = first + (stop - first) / 2;
    (holds(middle) ? first : stop) = middle;
  }
  return stop;
}

// A product that is rounded before it is added to, on every processor alike.
template <typename T>
inline T rounded(T product) {
  asm("" : "+m"(product));
  return product;
}
