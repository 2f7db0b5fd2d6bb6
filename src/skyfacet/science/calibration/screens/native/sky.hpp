// Putting the points of the sky in the order in which one frame spreads them, and asking for its squares.
#pragma once

namespace {

constexpr Index ANY = -1;

void require_shape(const py::array& array, std::initializer_list<Index> shape) {
  const auto fits = [](Index wanted, Index found) { return wanted == ANY || wanted == found; };
  require(size_t(array.ndim()) == shape.size() && std::equal(shape.begin(), shape.end(), array.shape(), fits),
          "an array has the wrong shape");
}

// The image is centred in the FFT's period, which changes the sign of every other cell.
FrameSky::Axis axis_of(int period, const Packed<float>& factors) {
  static std::map<int, const Fft> plans;  // which the interpreter's lock guards
  const int cells = factors.size();
  require(period % 2 == 0 && 0 < cells && cells <= period && cells % LANES == 0, "the square has no such size");
  FrameSky::Axis axis{&plans.try_emplace(period, period).first->second, {}, {}};
  for (int cell = 0; cell < cells; ++cell) {
    axis.positions.push_back(axis.fft->position(cell - cells / 2));
    axis.factors.push_back((cell - cells / 2) % 2 ? -factors.data()[cell] : factors.data()[cell]);
  }
  return axis;
}

FrameSky sorted_sky(const py::object& frame, Packed<float> kernels, Packed<double> places, Packed<float> fluxes) {
  require_shape(kernels, {2, POWERS, LANES}), require_shape(fluxes, {ANY, 2}), require_shape(places, {3, fluxes.shape(0)});
  const auto periods = frame.attr("periods").cast<std::array<int, 2>>();
  const auto factors = frame.attr("factors").cast<std::array<Packed<float>, 2>>();
  const bool axis = frame.attr("axis").cast<bool>();
  const double slope = frame.attr("slope").cast<double>(), shrinking = 1 / frame.attr("density").cast<double>();
  FrameSky sky{{axis_of(periods[0], factors[0]), axis_of(periods[1], factors[1])}, 0, {}, {}};
  require(factors[1].size() <= 32 * LANES, "the square has too many strips");
  py::gil_scoped_release released;

  const Index count = fluxes.shape(0);
  const double *l = places.data() + axis * count, *m = places.data() + !axis * count, *heights = places.data() + 2 * count;
  const auto rates_of = [=](Index i) { return std::array{(l[i] + slope * m[i]) * shrinking, m[i]}; };
  const auto pixel_of = [=](double rate, int period) {
    const double most = period / 2 - SUPPORT / 2 - 1;
    return period / 2 + std::max(-most, std::min(most, rate * period));
  };

  // A counting sort, by the first of each point's pixels.
  std::vector<int> corners(count), starts(periods[0] * periods[1] + 1);
  for (Index i = 0; i < count; ++i) {
    const auto [along, across] = rates_of(i);
    corners[i] = (int(pixel_of(along, periods[0])) - 1) * periods[1] + int(pixel_of(across, periods[1])) - 1;
    ++starts[corners[i] + 1];
  }
  std::partial_sum(starts.begin(), starts.end(), starts.begin());
  const auto [first, last] = std::minmax_element(corners.begin(), corners.end());
  sky.first_row = count ? *first / periods[1] : 0;
  for (int row = sky.first_row; row <= (count ? *last / periods[1] + SUPPORT : 0); ++row) sky.starts.push_back(starts[row * periods[1]]);

  sky.points.reset(new SkyPoint[count]);
  for (Index i = 0; i < count; ++i) {
    const auto [along, across] = rates_of(i);
    SkyPoint point{{along, across, heights[i]}, {fluxes.data()[2 * i], fluxes.data()[2 * i + 1]}, {}, corners[i] % periods[1], 0};
    const int below[2] = {corners[i] / periods[1] + 1, point.column + 1};
    for (int side = 0; side < 2; ++side) {
      const float offset = 2 * (pixel_of(point.rates[side], periods[side]) - below[side]) - 1;
      for (int power = 0; power < POWERS; ++power)
#pragma omp simd
        for (int tap = 0; tap < SUPPORT; ++tap) point.weights[side][tap] = point.weights[side][tap] * offset + kernels.data()[power * LANES + tap];
    }
    sky.points[starts[corners[i]]++] = point;
  }
  for (int corner = 0, i = 0; i < count; ++corner)
    for (; i < starts[corner]; ++i) sky.points[i].alike = starts[corner] - i;
  return sky;
}

std::vector<Packed<Single>> make_squares(const FrameSky& sky, const std::vector<std::pair<std::array<int, 3>, int64_t>>& wanted) {
  constexpr Index ALIGNMENT = 64;
  const Index rows = sky.axes[0].factors.size(), columns = sky.axes[1].factors.size();
  std::vector<Packed<Single>> made;
  std::vector<Square> squares;
  for (const auto& [middle, strips] : wanted) {
    Packed<Single> room(std::max<Index>(rows, sky.rows()) * 2 * columns + ALIGNMENT / sizeof(Single));
    Single* const cells = (Single*)((uintptr_t(room.mutable_data()) + ALIGNMENT - 1) / ALIGNMENT * ALIGNMENT);
    made.push_back(Packed<Single>({rows, Index(2), columns}, cells, room));
    squares.push_back({{middle[0], middle[1], middle[2]}, uint32_t(strips), cells});
  }
  {
    py::gil_scoped_release released;
    loops->make_squares(sky, squares.data(), squares.size());
  }
  return made;
}

}  // namespace
