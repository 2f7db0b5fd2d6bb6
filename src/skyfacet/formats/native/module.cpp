// The hot loops of reading and writing a Measurement Set. _native.pyi documents each call.
#include <unistd.h>

#include <array>
#include <cerrno>
#include <vector>

#include "arrays.hpp"

namespace {

// Returns 0, or an errno, or -1 if the file ends too soon.
int read_exactly(int file, uint8_t* to, int64_t size, int64_t offset) {
  for (int64_t done = 0; done < size;) {
    const ssize_t more = pread(file, to + done, size - done, offset + done);
    if (more == 0) return -1;
    if (more < 0 && errno != EINTR) return errno;
    done += std::max<ssize_t>(more, 0);
  }
  return 0;
}

// Reads `count` bits from the file's bit number `first` on, as a byte for each.
int read_bits(int file, uint8_t* to, int64_t count, int64_t first, std::vector<uint8_t>& scratch) {
  static const auto unpacked = [] {
    std::array<std::array<uint8_t, 8>, 256> table;
    for (int byte = 0; byte < 256; ++byte)
      for (int bit = 0; bit < 8; ++bit) table[byte][bit] = byte >> bit & 1;
    return table;
  }();
  const int64_t bytes = (first % 8 + count + 7) / 8;
  scratch.resize(9 * bytes);
  uint8_t *packed = scratch.data(), *bits = packed + bytes;
  if (const int error = read_exactly(file, packed, bytes, first / 8)) return error;
  for (int64_t at = 0; at < bytes; ++at) std::memcpy(bits + 8 * at, unpacked[packed[at]].data(), 8);
  std::memcpy(to, bits + first % 8, count);
  return 0;
}

// A row of a tile has `width` units, which are bytes, or else bits that become bytes.
int read_tiles(int file, Packed<int64_t> rows, int64_t first, int64_t width, int64_t tile_rows, int64_t tile_bytes,
               int64_t layer_bytes, bool are_bits, Packed<uint8_t> out) {
  require(out.ndim() == 2 && rows.size() == out.shape(0), "one row of `out` for each row");
  require(first >= 0 && width > 0 && tile_rows > 0, "tiles are not empty");
  const int64_t count = rows.size(), stop = first + out.shape(1), *row = rows.data();
  uint8_t* to = out.mutable_data();
  py::gil_scoped_release release;
  std::vector<uint8_t> scratch;
  for (int64_t i = 0; i < count; ++i)
    for (int64_t at = first, size; at < stop; at += size, to += size) {
      const int64_t tile = row[i] / tile_rows * layer_bytes + at / width * tile_bytes;
      const int64_t within = row[i] % tile_rows * width + at % width;
      size = std::min(stop - at, width - at % width);
      const int error = are_bits ? read_bits(file, to, size, 8 * tile + within, scratch)
                                 : read_exactly(file, to, size, tile + within);
      if (error) return error;
    }
  return 0;
}

// Copies `sizes[i]` bytes from `starts[i]` in `source` to `places[i]` in `target`, for every i.
void copy_stretches(Packed<uint8_t> source, Packed<int64_t> starts, Packed<int64_t> sizes, Packed<uint8_t> target,
                    Packed<int64_t> places) {
  const ptrdiff_t count = sizes.size(), given = source.size(), room = target.size();
  require(starts.size() == count && places.size() == count, "one start and one place for each stretch");
  const int64_t *start = starts.data(), *size = sizes.data(), *place = places.data();
  for (ptrdiff_t i = 0; i < count; ++i)
    require(std::min({start[i], size[i], place[i]}) >= 0 && start[i] <= given - size[i] && place[i] <= room - size[i],
            "a stretch lies outside its array");
  const uint8_t* from = source.data();
  uint8_t* to = target.mutable_data();
  py::gil_scoped_release release;
  for (ptrdiff_t i = 0; i < count; ++i) std::memcpy(to + place[i], from + start[i], size[i]);
}

typedef float Four __attribute__((vector_size(16)));
typedef int32_t Mask __attribute__((vector_size(16)));
typedef double Pair __attribute__((vector_size(16)));

// Two complex numbers, as one vector.
inline Four joined(const float* one, const float* other) {
  double halves[2];
  std::memcpy(halves, one, 8), std::memcpy(halves + 1, other, 8);
  return Four(Pair{halves[0], halves[1]});
}

// (first + sign * second) / 2, divided by i if `turned`, with the lesser of the two weights.
void form_stokes(Packed<std::complex<float>> data, Packed<float> weights, Packed<bool> flags, Packed<bool> excluded,
                 int first, int second, float sign, bool turned, Packed<std::complex<float>> stokes, Packed<float> weight) {
  require(data.ndim() == 3 && weights.ndim() == 3 && flags.ndim() == 3, "cells are [row, channel, correlation]");
  const ptrdiff_t rows = data.shape(0), channels = data.shape(1), hands = data.shape(2), columns = weights.shape(1);
  require(std::equal(data.shape(), data.shape() + 3, flags.shape()) && excluded.size() == rows && weights.shape(0) == rows &&
              (columns == 1 || columns == channels) && weights.shape(2) == hands &&
              stokes.size() == rows * channels && weight.size() == rows * channels,
          "the shapes do not agree");
  require(0 <= std::min(first, second) && std::max(first, second) < hands, "there is no such correlation");
  const float *values = (const float*)data.data(), *given = weights.data();
  const uint8_t *flagged = (const uint8_t*)flags.data(), *unwanted = (const uint8_t*)excluded.data();
  float *out = (float*)stokes.mutable_data(), *out_weight = weight.mutable_data();
  const ptrdiff_t weight_step = columns == 1 ? 0 : hands;
  py::gil_scoped_release release;
  // Four channels at a time, with no branch on a flag, since those come at random. Only exact or
  // correctly rounded steps may be used, or a resumed ingest would send other bytes.
  const auto form = [=](ptrdiff_t row, ptrdiff_t channel, int count) __attribute__((always_inline)) {
    const ptrdiff_t start = row * channels + channel;
    const float* own = given + row * columns * hands + channel * weight_step;
    const float* cell[4];
    Four one, other;
    Mask bad;
    for (int i = 0; i < 4; ++i) {
      const ptrdiff_t step = std::min(i, count - 1), at = (start + step) * hands;
      cell[i] = values + 2 * at;
      one[i] = own[step * weight_step + first], other[i] = own[step * weight_step + second];
      bad[i] = flagged[at + first] | flagged[at + second] | unwanted[row];
    }
    Four sums[2];
    for (int i = 0; i < 2; ++i) {
      const float *a = cell[2 * i], *b = cell[2 * i + 1];
      sums[i] = (joined(a + 2 * first, b + 2 * first) + sign * joined(a + 2 * second, b + 2 * second)) * 0.5f;
    }
    const Four real = __builtin_shuffle(sums[0], sums[1], Mask{0, 2, 4, 6});
    const Four imaginary = __builtin_shuffle(sums[0], sums[1], Mask{1, 3, 5, 7});
    const Four least = other < one ? other : one, zero_if_finite = real * 0 + imaginary * 0 + one * 0 + other * 0;
    const Mask usable = (least + zero_if_finite > 0) & (bad == 0), kept = Mask(least) & usable;
    const Mask x = Mask(turned ? imaginary : real) & usable, y = Mask(turned ? -real : imaginary) & usable;
    const Mask result[2] = {__builtin_shuffle(x, y, Mask{0, 4, 1, 5}), __builtin_shuffle(x, y, Mask{2, 6, 3, 7})};
    std::memcpy(out + 2 * start, result, 8 * count), std::memcpy(out_weight + start, &kept, 4 * count);
  };
  for (ptrdiff_t row = 0; row < rows; ++row) {
    for (ptrdiff_t channel = 0; channel + 4 <= channels; channel += 4) form(row, channel, 4);
    if (channels % 4) form(row, channels - channels % 4, channels % 4);
  }
}

}  // namespace

PYBIND11_MODULE(_native, module) {
  module.def("read_tiles", read_tiles, "file"_a, "rows"_a, "first"_a, "width"_a, "tile_rows"_a, "tile_bytes"_a,
             "layer_bytes"_a, "are_bits"_a, "out"_a.noconvert());
  module.def("copy_stretches", copy_stretches, "source"_a, "starts"_a, "sizes"_a, "target"_a.noconvert(), "places"_a);
  module.def("form_stokes", form_stokes, "data"_a, "weights"_a, "flags"_a, "excluded"_a, "first"_a, "second"_a,
             "sign"_a, "turned"_a, "stokes"_a.noconvert(), "weight"_a.noconvert());
}
