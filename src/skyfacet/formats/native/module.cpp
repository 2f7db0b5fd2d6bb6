// The hot loops of reading and writing a Measurement Set. _native.pyi documents each call.
#include <unistd.h>

#include <cerrno>

#include "arrays.hpp"

namespace {

// Fills each row of `out` from the file, with its own number of bytes from its own offset.
// Returns 0, or an errno, or -1 if the file ends too soon.
int read_stretches(int file, Packed<int64_t> offsets, Packed<int64_t> sizes, Packed<uint8_t> out) {
  require(out.ndim() == 2 && offsets.size() == out.shape(0) && sizes.size() == out.shape(0), "one stretch for each row");
  const ptrdiff_t rows = out.shape(0), width = out.shape(1);
  const int64_t *offset = offsets.data(), *size = sizes.data();
  for (ptrdiff_t row = 0; row < rows; ++row) require(0 <= size[row] && size[row] <= width, "a stretch is too long");
  uint8_t* to = out.mutable_data();
  py::gil_scoped_release release;
  for (ptrdiff_t row = 0; row < rows; ++row)
    for (int64_t done = 0; done < size[row];) {
      const ssize_t more = pread(file, to + row * width + done, size[row] - done, offset[row] + done);
      if (more == 0) return -1;
      if (more < 0 && errno != EINTR) return errno;
      done += std::max<ssize_t>(more, 0);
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

// `value`, or 0 unless `keep`. Flags come at random, so a branch would often be mispredicted.
inline float kept_if(bool keep, float value) {
  uint32_t bits;
  std::memcpy(&bits, &value, sizeof bits);
  bits &= -uint32_t(keep);
  std::memcpy(&value, &bits, sizeof bits);
  return value;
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
  for (ptrdiff_t row = 0; row < rows; ++row) {
    const float* own = given + row * columns * hands;
    for (ptrdiff_t at = row * channels; at < (row + 1) * channels; ++at, own += weight_step) {
      const ptrdiff_t a = at * hands + first, b = at * hands + second;
      const float real = (values[2 * a] + sign * values[2 * b]) * 0.5f;
      const float imaginary = (values[2 * a + 1] + sign * values[2 * b + 1]) * 0.5f;
      const float least = std::min(own[first], own[second]);
      const float zero_if_finite = real * 0 + imaginary * 0 + own[first] * 0 + own[second] * 0;
      const bool usable = (least + zero_if_finite > 0) & !(flagged[a] | flagged[b] | unwanted[row]);
      out[2 * at] = kept_if(usable, turned ? imaginary : real);
      out[2 * at + 1] = kept_if(usable, turned ? -real : imaginary);
      out_weight[at] = kept_if(usable, least);
    }
  }
}

}  // namespace

PYBIND11_MODULE(_native, module) {
  module.def("read_stretches", read_stretches, "file"_a, "offsets"_a, "sizes"_a, "out"_a.noconvert());
  module.def("copy_stretches", copy_stretches, "source"_a, "starts"_a, "sizes"_a, "target"_a.noconvert(), "places"_a);
  module.def("form_stokes", form_stokes, "data"_a, "weights"_a, "flags"_a, "excluded"_a, "first"_a, "second"_a,
             "sign"_a, "turned"_a, "stokes"_a.noconvert(), "weight"_a.noconvert());
}
