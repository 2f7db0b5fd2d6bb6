// The hot loops. module.cpp includes this once for each instruction set, in a namespace that
// defines NAME and WIDTH.

#include "lanes.hpp"
#include "spreader.hpp"
#include "tower.hpp"

template <bool Grid>
void build(const Kernel& kernel, const Track* tracks, const Storey& storey, Cell* scratch) {
  Builder<Grid>(kernel, tracks, storey, scratch).run();
}

size_t cut(const std::vector<Track>& tracks, const uint64_t* const tables[3], const int low[3],
           uint64_t* keys, Run* runs) {
  size_t count = 0;
  for (uint32_t t = 0; t < tracks.size(); ++t) {
    const Track track = tracks[t];
    Place place = place_of(track, 0), next = place;
    for (uint16_t first = 0, stop; first < track.count; first = stop, place = next, ++count) {
      for (stop = first + 1; stop < track.count && (next = place_of(track, stop)) == place;) ++stop;
      keys[count] = tables[0][place.tile_u - low[0]] + tables[1][place.tile_v - low[1]] +
                    tables[2][place.slab - low[2]] + count;
      runs[count] = {t, first, uint16_t(stop - first)};
    }
  }
  return count;
}

// A sample without weight becomes 0 whatever it held, since flagged samples need not be finite.
void widen(const float* __restrict samples, const float* __restrict weights, bool one_weight,
           int count, double* __restrict out) {
  const auto weigh = [=](int c, double weight) {
    const double real = samples[2 * c] * weight, imaginary = samples[2 * c + 1] * weight;
    out[c] = weight > 0 ? real : 0, out[count + c] = weight > 0 ? imaginary : 0;
  };
  if (one_weight)
    for (int c = 0; c < count; ++c) weigh(c, weights[0]);
  else
    for (int c = 0; c < count; ++c) weigh(c, weights[c]);
}

void narrow(const double* __restrict values, int count, float* __restrict out) {
  for (int c = 0; c < count; ++c)
    out[2 * c] = float(values[c]), out[2 * c + 1] = float(values[count + c]);
}

void phasors(const double* __restrict turns, double scale, size_t count, double* __restrict out) {
  for (size_t first = 0; first < count; first += WIDTH) {
    const size_t lanes = std::min<size_t>(WIDTH, count - first);
    Vector some = {};
    if (lanes == WIDTH) some = *(const Unaligned*)(turns + first);
    else std::copy_n(turns + first, lanes, (double*)&some);
    const Part found = phasor(some * scale);
    for (size_t i = 0; i < lanes; ++i) *out++ = found.real[i], *out++ = found.imaginary[i];
  }
}

const Loops LOOPS{NAME, build<true>, build<false>, cut, widen, narrow, phasors};
