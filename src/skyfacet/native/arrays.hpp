// NumPy's arrays, as a module's bindings take them.
#pragma once

#include <pybind11/complex.h>
#include <pybind11/numpy.h>
#include <pybind11/pybind11.h>
#include <pybind11/stl.h>

#include "basics.hpp"

namespace py = pybind11;
using namespace py::literals;

// An argument that is written needs `noconvert`, or it might be swapped for a converted copy.
template <typename T>
using Packed = py::array_t<T, py::array::c_style>;
template <typename T>
using Strided = py::array_t<T, 0>;

inline void require(bool condition, const char* what) {
  if (!condition) throw std::invalid_argument(what);
}

// The rows of a [row, channel] array whose channels are adjacent in memory.
template <typename T>
struct Rows {
  explicit Rows(const Strided<T>& array) {
    require(array.ndim() == 2 && (array.shape(1) == 1 || array.strides(1) == sizeof(T)),
            "channels must be adjacent in memory");
    start = (char*)array.data(), stride = array.strides(0);
    count = array.shape(0), channels = array.shape(1);
  }
  float* operator[](int64_t row) const {
    require(0 <= row && row < count, "no such row");
    return reinterpret_cast<float*>(start + row * stride);
  }
  Samples plain() const { return {start, stride, count, channels}; }
  void fetch(int64_t row) const {
    for (size_t at = 0; at < channels * sizeof(T); at += 64) __builtin_prefetch((char*)(*this)[row] + at);
  }
  char* start;
  py::ssize_t stride, count, channels;
};
