// The loops over samples that a chain of gains needs. science/calibration/_loops.pyi documents each call.
#include <pybind11/complex.h>
#include <pybind11/numpy.h>
#include <pybind11/pybind11.h>

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <initializer_list>
#include <vector>

namespace py = pybind11;

#if defined(__x86_64__) && defined(__linux__)
#define FOR_EACH_INSTRUCTION_SET __attribute__((target_clones("avx512f", "avx2", "default")))
#else
#define FOR_EACH_INSTRUCTION_SET
#endif
#define INLINE inline __attribute__((always_inline))

namespace {

template <typename T>
using Input = py::array_t<T, py::array::c_style | py::array::forcecast>;
template <typename T>
using Output = py::array_t<T, py::array::c_style>;
using Single = std::complex<float>;

constexpr float TURNS_PER_RADIAN = 0.15915494309189535f;
constexpr int TERMS = 3, COLUMNS = 12;

void require_shape(const py::array& array, std::initializer_list<py::ssize_t> shape) {
  if (size_t(array.ndim()) != shape.size() || !std::equal(shape.begin(), shape.end(), array.shape()))
    throw py::value_error("an array has the wrong shape");
}

void require_below(const Input<int32_t>& indices, py::ssize_t stop) {
  const auto wrong = [stop](int32_t index) { return index < 0 || index >= stop; };
  if (std::any_of(indices.data(), indices.data() + indices.size(), wrong))
    throw py::value_error("an index is out of range");
}

const float* floats(const Input<Single>& array) { return reinterpret_cast<const float*>(array.data()); }
float* floats(Output<Single>& array) { return reinterpret_cast<float*>(array.mutable_data()); }

// Adding and subtracting a large number rounds, and unlike rint() every instruction set has it.
INLINE float nearest(float value) { return (value + 12582912.f) - 12582912.f; }
INLINE double nearest(double value) { return (value + 6755399441055744.) - 6755399441055744.; }

struct Pair {
  float real, imag;
};
INLINE Pair operator*(Pair a, Pair b) {
  return {a.real * b.real - a.imag * b.imag, a.real * b.imag + a.imag * b.real};
}

// exp(2 pi i turns), to 2e-7, by the series of half the angle.
INLINE Pair phasor(float turns) {
  const float x = (turns - nearest(turns)) * 3.14159265358979f, y = x * x;
  const float sine =
      x + x * y * (-1.f / 6 + y * (1.f / 120 + y * (-1.f / 5040 + y * (1.f / 362880 - y * (1.f / 40560000)))));
  const float cosine =
      1 + y * (-.5f + y * (1.f / 24 + y * (-1.f / 720 + y * (1.f / 40320 + y * (-1.f / 3628800 + y * (1.f / 479001600))))));
  return {1 - 2 * sine * sine, 2 * sine * cosine};
}

// exp(real + i imag), for a real part within 80 of 0.
INLINE Pair exponential(float real, float imag) {
  real = real < -80 ? -80 : real > 80 ? 80 : real;
  const float octaves = nearest(real * 1.44269504f), x = real - octaves * 0.69314718f;
  const int32_t bits = (int32_t(octaves) + 127) << 23;
  float size;
  std::memcpy(&size, &bits, sizeof size);
  size *= 1 + x * (1 + x * (.5f + x * (1.f / 6 + x * (1.f / 24 + x * (1.f / 120 + x * (1.f / 720 + x * (1.f / 5040)))))));
  const Pair turned = phasor(imag * TURNS_PER_RADIAN);
  return {size * turned.real, size * turned.imag};
}

struct Block {
  py::ssize_t rows, channels;
  const float *slope, *curve;  // the second and third functions of the fast basis

  Block(const py::array& samples, const Input<float>& basis) {
    if (samples.ndim() != 2) throw py::value_error("samples must be [row, channel]");
    rows = samples.shape(0), channels = samples.shape(1);
    require_shape(basis, {TERMS, channels});
    slope = basis.data() + channels, curve = slope + channels;
  }
};

FOR_EACH_INSTRUCTION_SET
void divide_rows(Block block, const float* data, const float* logarithms, const int32_t* antennas,
                 const float* bandpass, py::ssize_t bin_count, const int32_t* bins, const float* offsets,
                 float* out) {
  const py::ssize_t n = block.channels;
  std::vector<float> buffer(4 * bin_count + 2 * n);
  float *of_bins = buffer.data(), *real = of_bins + 4 * bin_count, *imag = real + n;
  const auto [lowest, highest] = std::minmax_element(bins, bins + n);
  for (py::ssize_t row = 0; row < block.rows; ++row, data += 2 * n, out += 2 * n) {
    if (bin_count) {
      const float *p = bandpass + 4 * bin_count * antennas[2 * row];
      const float *q = bandpass + 4 * bin_count * antennas[2 * row + 1];
#pragma omp simd
      for (int i = 4 * *lowest; i < 4 * *highest + 4; ++i) of_bins[i] = p[i] + (i & 1 ? -q[i] : q[i]);
      for (py::ssize_t c = 0; c < n; ++c) {
        const float* own = of_bins + 4 * bins[c];
        real[c] = own[0] + own[2] * offsets[c], imag[c] = own[1] + own[3] * offsets[c];
      }
    }
    float k[2 * TERMS];
    std::copy_n(logarithms + 2 * TERMS * row, 2 * TERMS, k);
#pragma omp simd
    for (py::ssize_t c = 0; c < n; ++c) {
      const Pair value = Pair{data[2 * c], data[2 * c + 1]} *
                         exponential(-(real[c] + k[0] + k[2] * block.slope[c] + k[4] * block.curve[c]),
                                     -(imag[c] + k[1] + k[3] * block.slope[c] + k[5] * block.curve[c]));
      out[2 * c] = value.real, out[2 * c + 1] = value.imag;
    }
  }
}

Output<Single> divide_by_gains(Input<Single> data, Input<Single> logarithms, Input<float> basis,
                               Input<int32_t> antennas, Input<Single> bandpass, Input<int32_t> bins,
                               Input<float> offsets) {
  const Block block(data, basis);
  if (bandpass.ndim() != 3 || !block.channels) throw py::value_error("an array has the wrong shape");
  require_shape(logarithms, {block.rows, TERMS});
  require_shape(antennas, {block.rows, 2});
  require_shape(bandpass, {bandpass.shape(0), bandpass.shape(1), 2});
  require_shape(bins, {block.channels});
  require_shape(offsets, {block.channels});
  if (bandpass.shape(1)) require_below(antennas, bandpass.shape(0)), require_below(bins, bandpass.shape(1));
  Output<Single> out({block.rows, block.channels});
  float* values = floats(out);
  {
    py::gil_scoped_release released;
    divide_rows(block, floats(data), floats(logarithms), antennas.data(), floats(bandpass), bandpass.shape(1),
                bins.data(), offsets.data(), values);
  }
  return out;
}

FOR_EACH_INSTRUCTION_SET
void predict_rows(Block block, py::ssize_t points, const double* paths, const double* waves,
                  const float* spectra, const float* logarithms, float* seen, float* all_seen, float* all_plain) {
  const py::ssize_t n = block.channels;
  std::vector<float> buffer(2 * n);
  float *real = buffer.data(), *imag = real + n;
  for (py::ssize_t row = 0; row < block.rows; ++row, seen += 2 * n, all_seen += 2 * n) {
    std::fill(buffer.begin(), buffer.end(), 0.f);
    for (py::ssize_t point = 0; point < points; ++point) {
      const double path = paths[row * points + point];
      const float* fluxes = spectra + point * n;
#pragma omp simd
      for (py::ssize_t c = 0; c < n; ++c) {
        const double turns = path * waves[c];
        const Pair value = phasor(float(turns - nearest(turns)));
        real[c] += fluxes[c] * value.real, imag[c] += fluxes[c] * value.imag;
      }
    }
    if (all_plain) {
#pragma omp simd
      for (py::ssize_t c = 0; c < n; ++c) all_plain[2 * c] += real[c], all_plain[2 * c + 1] += imag[c];
      all_plain += 2 * n;
    }
    float k[2 * TERMS];
    std::copy_n(logarithms + 2 * TERMS * row, 2 * TERMS, k);
#pragma omp simd
    for (py::ssize_t c = 0; c < n; ++c) {
      const Pair value = Pair{real[c], imag[c]} * exponential(k[0] + k[2] * block.slope[c] + k[4] * block.curve[c],
                                                              k[1] + k[3] * block.slope[c] + k[5] * block.curve[c]);
      seen[2 * c] = value.real, seen[2 * c + 1] = value.imag;
      all_seen[2 * c] += value.real, all_seen[2 * c + 1] += value.imag;
    }
  }
}

Output<Single> predict_direction(Input<double> paths, Input<double> waves, Input<float> spectra,
                                 Input<Single> logarithms, Input<float> basis, Output<Single> totals, bool inside) {
  if (totals.ndim() != 3 || paths.ndim() != 2) throw py::value_error("an array has the wrong shape");
  Output<Single> seen({totals.shape(1), totals.shape(2)});
  const Block block(seen, basis);
  require_shape(totals, {2, block.rows, block.channels});
  require_shape(paths, {block.rows, paths.shape(1)});
  require_shape(waves, {block.channels});
  require_shape(spectra, {paths.shape(1), block.channels});
  require_shape(logarithms, {block.rows, TERMS});
  float *values = floats(seen), *all_seen = floats(totals);
  {
    py::gil_scoped_release released;
    predict_rows(block, paths.shape(1), paths.data(), waves.data(), spectra.data(), floats(logarithms), values,
                 all_seen, inside ? all_seen + 2 * block.rows * block.channels : nullptr);
  }
  return seen;
}

// W R conj(J) and W |J|^2 for one sample.
struct Products {
  float real, imag, power;

  INLINE Products(const float* residuals, const float* weights, const float* sky, py::ssize_t c) {
    const Pair weighted{weights[c] * sky[2 * c], -weights[c] * sky[2 * c + 1]};
    const Pair cross = Pair{residuals[2 * c], residuals[2 * c + 1]} * weighted;
    real = cross.real, imag = cross.imag;
    power = weighted.real * sky[2 * c] - weighted.imag * sky[2 * c + 1];
  }
};

// A row's sums are kept apart for each of these lanes, so that every instruction set adds alike.
constexpr int LANES = 16;
using Lanes = float __attribute__((vector_size(4 * LANES)));

INLINE float total(const Lanes& lanes) {
  using Quarter = float __attribute__((vector_size(LANES)));
  Quarter parts[4];
  std::memcpy(parts, &lanes, sizeof lanes);
  const Quarter sum = (parts[0] + parts[1]) + (parts[2] + parts[3]);
  return (sum[0] + sum[2]) + (sum[1] + sum[3]);
}

FOR_EACH_INSTRUCTION_SET
void sum_rows(Block block, const float* residuals, const float* weights, const float* sky, float* out) {
  const py::ssize_t n = block.channels, padded = (n + LANES - 1) / LANES * LANES;
  std::vector<float> buffer(5 * padded);
  float *real = buffer.data(), *imag = real + padded, *power = imag + padded;
  std::copy_n(block.slope, n, power + padded), std::copy_n(block.curve, n, power + 2 * padded);
  for (py::ssize_t row = 0; row < block.rows; ++row, residuals += 2 * n, weights += n, sky += 2 * n) {
#pragma omp simd
    for (py::ssize_t c = 0; c < n; ++c) {
      const Products products(residuals, weights, sky, c);
      real[c] = products.real, imag[c] = products.imag, power[c] = products.power;
    }
    Lanes sums[COLUMNS] = {};
    for (py::ssize_t c = 0; c < padded; c += LANES) {
      Lanes loaded[5];
      for (int i = 0; i < 5; ++i) std::memcpy(loaded + i, real + i * padded + c, sizeof(Lanes));
      const Lanes &x = loaded[3], &y = loaded[4];
      for (int i = 0; i < 3; ++i)
        sums[3 * i] += loaded[i], sums[3 * i + 1] += loaded[i] * x, sums[3 * i + 2] += loaded[i] * y;
      sums[9] += loaded[2] * x * x, sums[10] += loaded[2] * x * y, sums[11] += loaded[2] * y * y;
    }
    for (int column = 0; column < COLUMNS; ++column) *out++ = total(sums[column]);
  }
}

Output<float> sum_along_rows(Input<Single> residuals, Input<float> weights, Input<Single> sky, Input<float> basis) {
  const Block block(residuals, basis);
  require_shape(weights, {block.rows, block.channels});
  require_shape(sky, {block.rows, block.channels});
  Output<float> out({block.rows, py::ssize_t(COLUMNS)});
  float* sums = out.mutable_data();
  {
    py::gil_scoped_release released;
    sum_rows(block, floats(residuals), weights.data(), floats(sky), sums);
  }
  return out;
}

FOR_EACH_INSTRUCTION_SET
void sum_bins(py::ssize_t rows, py::ssize_t n, const float* residuals, const float* weights, const float* sky,
              const int32_t* starts, py::ssize_t runs, float* out) {
  std::vector<float> buffer(3 * n);
  float *real = buffer.data(), *imag = real + n, *power = imag + n;
  for (py::ssize_t row = 0; row < rows; ++row, residuals += 2 * n, weights += n, sky += 2 * n, out += 3 * runs) {
    if (runs == n) real = out, imag = real + n, power = imag + n;
#pragma omp simd
    for (py::ssize_t c = 0; c < n; ++c) {
      const Products products(residuals, weights, sky, c);
      real[c] = products.real, imag[c] = products.imag, power[c] = products.power;
    }
    for (py::ssize_t run = 0; runs < n && run < runs; ++run) {
      const py::ssize_t stop = run + 1 < runs ? starts[run + 1] : n;
      float a = 0, b = 0, p = 0;
#pragma omp simd reduction(+ : a, b, p)
      for (py::ssize_t c = starts[run]; c < stop; ++c) a += real[c], b += imag[c], p += power[c];
      out[run] = a, out[runs + run] = b, out[2 * runs + run] = p;
    }
  }
}

Output<float> sum_in_bins(Input<Single> residuals, Input<float> weights, Input<Single> sky, Input<int32_t> starts) {
  if (residuals.ndim() != 2 || starts.size() > residuals.shape(1)) throw py::value_error("an array has the wrong shape");
  const py::ssize_t rows = residuals.shape(0), channels = residuals.shape(1);
  require_shape(weights, {rows, channels});
  require_shape(sky, {rows, channels});
  require_below(starts, channels);
  Output<float> out({rows, py::ssize_t(3), starts.size()});
  float* sums = out.mutable_data();
  {
    py::gil_scoped_release released;
    sum_bins(rows, channels, floats(residuals), weights.data(), floats(sky), starts.data(), starts.size(), sums);
  }
  return out;
}

}  // namespace

PYBIND11_MODULE(_loops, module) {
  using namespace py::literals;
  module.def("divide_by_gains", divide_by_gains);
  // The totals are written, so they must never be swapped for a converted copy.
  module.def("predict_direction", predict_direction, "paths"_a, "waves"_a, "spectra"_a, "logarithms"_a, "basis"_a,
             "totals"_a.noconvert(), "inside"_a);
  module.def("sum_along_rows", sum_along_rows);
  module.def("sum_in_bins", sum_in_bins);
}
