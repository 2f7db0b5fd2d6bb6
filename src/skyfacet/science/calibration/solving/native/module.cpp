// Stacks of tiny linear systems. _native.pyi documents each call.
#include "arrays.hpp"

namespace {

using Cast = py::array_t<double, py::array::c_style | py::array::forcecast>;

// Gaussian elimination with partial pivoting. It leaves the solutions in `values`, as [N, columns].
template <int N>
bool eliminate(const double* matrix, double* values, int columns) {
  double rows[N][N];
  std::memcpy(rows, matrix, sizeof rows);
  const auto own = [&](int row) { return values + row * columns; };
  for (int k = 0; k < N; ++k) {
    int pivot = k;
    for (int i = k + 1; i < N; ++i) pivot = std::abs(rows[i][k]) > std::abs(rows[pivot][k]) ? i : pivot;
    if (rows[pivot][k] == 0) return false;
    if (pivot != k) std::swap(rows[k], rows[pivot]), std::swap_ranges(own(k), own(k + 1), own(pivot));
    for (int i = k + 1; i < N; ++i) {
      const double factor = rows[i][k] / rows[k][k];
      for (int j = k; j < N; ++j) rows[i][j] -= factor * rows[k][j];
      for (int j = 0; j < columns; ++j) own(i)[j] -= factor * own(k)[j];
    }
  }
  for (int k = N - 1; k >= 0; --k)
    for (int j = 0; j < columns; ++j) {
      for (int i = k + 1; i < N; ++i) own(k)[j] -= rows[k][i] * own(i)[j];
      own(k)[j] /= rows[k][k];
    }
  return true;
}

bool solve_each(Cast matrices, Packed<double> values) {
  require(matrices.ndim() == 3 && values.ndim() == 3 && std::equal(values.shape(), values.shape() + 2, matrices.shape()), "bad shapes");
  const py::ssize_t count = values.shape(0), side = values.shape(1), columns = values.shape(2);
  require(matrices.shape(2) == side && 0 < side && side <= 3, "bad shapes");
  const auto solve = side == 1 ? eliminate<1> : side == 2 ? eliminate<2> : eliminate<3>;
  double* const solutions = values.mutable_data();
  py::gil_scoped_release released;
  for (py::ssize_t n = 0; n < count; ++n)
    if (!solve(matrices.data() + n * side * side, solutions + n * side * columns, columns)) return false;
  return true;
}

}  // namespace

PYBIND11_MODULE(_native, module) { module.def("solve_each", solve_each, "matrices"_a, "values"_a.noconvert()); }
