// Rounding doubles to multiples of a step, in as few bits as each block needs. _native.pyi documents it.
//
//   step | the width of each block, in a byte | each block's integers, lowest bit first | 8 spare bytes
//
// A block whose width is over WIDEST drops its lowest bits, which its largest double does not have.
#include <pybind11/numpy.h>
#include <pybind11/pybind11.h>

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <cstring>
#include <optional>
#include <vector>

namespace py = pybind11;
using namespace pybind11::literals;

namespace {

using Doubles = py::array_t<double, py::array::c_style>;
using Bytes = py::array_t<std::uint8_t, py::array::c_style>;
using std::size_t, std::uint8_t, std::uint64_t;

constexpr size_t BLOCK = 32;
constexpr unsigned WIDEST = 56;  // so that an integer lies within the 8 bytes from its first
constexpr double FINEST = 0x1p-100;  // so that a width fits in its byte
constexpr size_t LONG = 1 << 15;  // for fewer values, queueing for the GIL again would take longer than the work

size_t blocks_of(size_t count) { return (count + BLOCK - 1) / BLOCK; }
size_t bytes_of(size_t count, unsigned width) { return (count * width + 7) / 8; }

// Returns the step, and leaves each block's largest magnitude in `tops`.
double survey(const double* values, size_t count, double fineness, std::vector<double>& tops) {
  double squares = 0;
  for (size_t first = 0; first < count; first += BLOCK) {
    const size_t stop = std::min(first + BLOCK, count);
    double top = 0, own = 0;
#pragma omp simd reduction(max : top) reduction(+ : own)
    for (size_t at = first; at < stop; ++at) {
      const double magnitude = std::fabs(values[at]);
      top = magnitude > top ? magnitude : top;
      own += magnitude * magnitude;
    }
    tops[first / BLOCK] = top;
    squares += own;
  }
  if (!std::isfinite(squares)) return NAN;
  return std::max(std::max(fineness, FINEST) * std::sqrt(squares / count), 1e-300);
}

size_t pack_into(const double* values, size_t count, double fineness, uint8_t* const start) {
  std::vector<double> tops(blocks_of(count));
  const double step = survey(values, count, fineness, tops), per_step = 1 / step;
  std::memcpy(start, &step, 8);
  uint8_t *widths = start + 8, *out = widths + tops.size();
  for (size_t first = 0; first < count; first += BLOCK) {
    const double top = std::isnan(step) ? 0 : tops[first / BLOCK] * per_step;
    const unsigned whole = *widths++ = top > 0.5 ? std::ilogb(top + 0.5) + 2 : 0, width = std::min(whole, WIDEST);
    const double scale = whole > WIDEST ? std::ldexp(per_step, int(WIDEST) - int(whole)) : per_step;
    const uint64_t mask = (uint64_t(1) << width) - 1;
    const size_t stop = width ? std::min(first + BLOCK, count) : first;
    uint64_t held = 0;
    unsigned filled = 0;
    for (size_t at = first; at < stop; ++at) {
      held |= (uint64_t(std::llrint(values[at] * scale)) & mask) << filled;
      std::memcpy(out, &held, 8);
      filled += width;
      out += filled / 8;
      held >>= filled & ~7u;
      filled &= 7;
    }
    out += filled > 0;
  }
  std::memset(out, 0, 8);
  return out + 8 - start;
}

Bytes pack(Doubles values, double fineness) {
  const size_t count = values.size();
  Bytes packed(16 + blocks_of(count) + bytes_of(count, WIDEST));
  const double* in = values.data();
  uint8_t* out = packed.mutable_data();
  size_t size;
  {
    std::optional<py::gil_scoped_release> release;
    if (count > LONG) release.emplace();
    size = pack_into(in, count, fineness, out);
  }
  packed.resize({size}, false);
  return packed;
}

void unpack(Bytes packed, Doubles values) {
  const size_t count = values.size(), size = packed.size();
  const uint8_t* const start = packed.data();
  double* const out = values.mutable_data();
  std::optional<py::gil_scoped_release> release;
  if (count > LONG) release.emplace();
  size_t used = 8 + blocks_of(count);
  if (used + 8 > size) throw py::value_error("the packed bytes are too few");
  double step;
  std::memcpy(&step, start, 8);
  for (size_t first = 0; first < count; first += BLOCK) {
    const unsigned whole = start[8 + first / BLOCK], width = std::min(whole, WIDEST);
    const double scale = whole > WIDEST ? std::ldexp(step, whole - WIDEST) : step;
    const size_t own = std::min(BLOCK, count - first);
    const uint8_t* const in = start + used;
    used += bytes_of(own, width);
    if (used + 8 > size) throw py::value_error("the packed bytes are too few");
    if (!width) {
      std::fill_n(out + first, own, 0 * step);
      continue;
    }
    for (size_t at = 0, bit = 0; at < own; ++at, bit += width) {
      uint64_t held;
      std::memcpy(&held, in + bit / 8, 8);
      out[first + at] = scale * double(std::int64_t(held << (64 - width - bit % 8)) >> (64 - width));
    }
  }
}

}  // namespace

PYBIND11_MODULE(_native, module) {
  module.def("pack", pack, "values"_a, "fineness"_a);
  module.def("unpack", unpack, "packed"_a, "values"_a.noconvert());
}
