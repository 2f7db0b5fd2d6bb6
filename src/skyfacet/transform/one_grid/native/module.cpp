// Python's view of the transform on one grid. _native.pyi documents each call.
#include "arrays.hpp"
#include "choice.hpp"
#include "data.hpp"

namespace {

using Doubles = Packed<double>;
using Chunk = std::tuple<Doubles, Doubles, Packed<std::complex<float>>, std::optional<Packed<float>>>;
using Pieces = std::vector<std::pair<int, Packed<float>>>;

void run(bool predicts, std::vector<Chunk> chunks, Pieces pieces, double piece_width, double middle_drop, double pixel, int cells,
         Doubles correction, Doubles pixels, Packed<uint8_t> scratch) {
  require(pixels.ndim() == 2 && pixels.shape(0) % 2 == 0 && cells % (2 * WIDEST) == 0 && cells >= 8 * MARGIN &&
              cells >= 2 * pixels.shape(0) && !pieces.empty(),
          "bad sizes");
  const Fft fft(cells);
  Task task{{}, {}, piece_width, middle_drop, pixel, int(pixels.shape(0)), fft, correction.data(), pixels.mutable_data()};
  size_t count = 0;
  for (auto& [uvw, waves, values, weights] : chunks) {
    require(values.ndim() == 2 && uvw.size() == 3 * values.shape(0) && waves.size() == values.shape(1) && waves.size() &&
                predicts != weights.has_value(),
            "bad shapes");
    const ptrdiff_t rows = values.shape(0), columns = weights && weights->size() == values.size() ? waves.size() : 1;
    require(predicts || weights->size() == rows * columns, "bad weights");
    task.blocks.push_back({uvw.data(), waves.data(), const_cast<std::complex<float>*>(values.data()),
                           weights ? weights->data() : nullptr, rows, waves.size(), columns});
    count += values.size();
  }
  for (auto& [support, terms] : pieces) {
    const int floats = (2 * support + PADDING - 1) / PADDING * PADDING;
    require(0 < support && support <= 2 * MARGIN && terms.size() == FRACTIONS * TERMS * floats, "bad kernels");
    task.pieces.push_back({terms.data(), support, floats});
  }
  require(pixels.shape(1) == task.stride() && correction.size() == task.stride() && count < UINT32_MAX, "bad shapes");
  require(size_t(scratch.size()) >= task.halfway_bytes() + count * sizeof(Sample) && uintptr_t(scratch.data()) % 64 == 0, "bad scratch");
  task.halfway = (double*)scratch.mutable_data(), task.samples = (Sample*)(scratch.mutable_data() + task.halfway_bytes());
  py::gil_scoped_release release;
  (predicts ? loops->predict : loops->invert)(task);
}

}  // namespace

PYBIND11_MODULE(_native, module) {
  choose_loops(module);
  module.attr("MARGIN") = MARGIN, module.attr("FRACTIONS") = FRACTIONS, module.attr("PADDING") = PADDING;
  module.attr("WIDEST") = WIDEST, module.attr("SAMPLE_BYTES") = sizeof(Sample);
  module.def("run", run, "predicts"_a, "chunks"_a.noconvert(), "pieces"_a, "piece_width"_a, "middle_drop"_a, "pixel"_a, "cells"_a,
             "correction"_a, "pixels"_a.noconvert(), "scratch"_a.noconvert());
}
