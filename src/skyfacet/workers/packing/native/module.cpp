// Rounding doubles to multiples of a step, in as few bits as each block needs. _native.pyi documents it.
//
//   two steps | each block's width, and which step it has, in a byte | each block's integers, lowest bit first | 8 spare bytes
#include <pybind11/numpy.h>
#include <pybind11/pybind11.h>
#include <pybind11/stl.h>

#include <algorithm>
#include <array>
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
using Box = std::array<size_t, 4>;

constexpr size_t BLOCK = 32;
constexpr unsigned WIDEST = 56;  // so that an integer lies within the 8 bytes from its first
constexpr unsigned ROUGH = 128;  // beside a width
constexpr size_t LONG = 1 << 15;  // for fewer values, queueing for the GIL again would take longer than the work

size_t blocks_of(size_t count) { return (count + BLOCK - 1) / BLOCK; }
size_t bytes_of(size_t count, unsigned width) { return (count * width + 7) / 8; }

// Returns the fine step and the rough one, and leaves each block's largest magnitude in `tops`.
std::array<double, 2> survey(const double* values, size_t count, double fineness, double roughness, std::vector<double>& tops) {
  double squares = 0, largest = 0;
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
    largest = std::max(largest, top);
    squares += own;
  }
  if (!std::isfinite(squares)) return {NAN, NAN};
  const double rms = std::sqrt(squares / count);
  const double fine = std::max({fineness * rms, std::ldexp(largest, 2 - int(WIDEST)), 1e-300});
  return {fine, std::max(fine, roughness * rms)};
}

bool meets(const Box& box, size_t columns, size_t first, size_t stop) {
  const auto [top, bottom, left, right] = box;
  for (size_t row = std::max(first / columns, top); row < bottom && row * columns < stop; ++row)
    if (first < row * columns + right && stop > row * columns + left) return true;
  return false;
}

size_t pack_into(const double* values, size_t count, size_t columns, const Box& box, double fineness, double roughness,
                 uint8_t* const start) {
  std::vector<double> tops(blocks_of(count));
  const std::array<double, 2> steps = survey(values, count, fineness, roughness, tops);
  const std::array<double, 2> per_steps{1 / steps[0], 1 / steps[1]};
  std::memcpy(start, steps.data(), 16);
  uint8_t *widths = start + 16, *out = widths + tops.size();
  for (size_t first = 0; first < count; first += BLOCK) {
    const bool is_rough = !meets(box, columns, first, first + BLOCK);
    const double per_step = per_steps[is_rough];
    const uint64_t top = std::isnan(per_step) ? 0 : std::llrint(tops[first / BLOCK] * per_step);
    const unsigned width = top ? 65 - __builtin_clzll(top) : 0;
    *widths++ = width + ROUGH * is_rough;
    const uint64_t mask = (uint64_t(1) << width) - 1;
    const size_t stop = width ? std::min(first + BLOCK, count) : first;
    uint64_t held = 0;
    unsigned filled = 0;
    for (size_t at = first; at < stop; ++at) {
      held |= (uint64_t(std::llrint(values[at] * per_step)) & mask) << filled;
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

Bytes pack(Doubles values, double fineness, std::optional<Box> box, double roughness) {
  const size_t count = values.size(), columns = std::max<size_t>(values.shape(values.ndim() - 1), 1);
  Bytes packed(24 + blocks_of(count) + bytes_of(count, WIDEST));
  const double* in = values.data();
  uint8_t* out = packed.mutable_data();
  size_t size;
  {
    std::optional<py::gil_scoped_release> release;
    if (count > LONG) release.emplace();
    size = pack_into(in, count, columns, box.value_or(Box{0, count, 0, columns}), fineness, roughness, out);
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
  size_t used = 16 + blocks_of(count);
  if (used + 8 > size) throw py::value_error("the packed bytes are too few");
  double steps[2];
  std::memcpy(steps, start, 16);
  for (size_t first = 0; first < count; first += BLOCK) {
    const unsigned code = start[16 + first / BLOCK], width = code % ROUGH;
    const double step = steps[code / ROUGH];
    const size_t own = std::min(BLOCK, count - first);
    const uint8_t* const in = start + used;
    used += bytes_of(own, width);
    if (width > WIDEST || used + 8 > size) throw py::value_error("the packed bytes are too few");
    if (!width) {
      std::fill_n(out + first, own, 0 * step);
      continue;
    }
    for (size_t at = 0, bit = 0; at < own; ++at, bit += width) {
      uint64_t held;
      std::memcpy(&held, in + bit / 8, 8);
      out[first + at] = step * double(std::int64_t(held << (64 - width - bit % 8)) >> (64 - width));
    }
  }
}

}  // namespace

PYBIND11_MODULE(_native, module) {
  module.def("pack", pack, "values"_a, "fineness"_a, "box"_a = py::none(), "roughness"_a = 0.0);
  module.def("unpack", unpack, "packed"_a, "values"_a.noconvert());
}
