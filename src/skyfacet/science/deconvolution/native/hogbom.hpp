// Hogbom's CLEAN on a list of pixels, with the whole PSF. science/deconvolution/hogbom.py makes the list.

int64_t clean_listed(const ListTask& task) {
  const int count = task.count, side = task.side, half = side / 2;
  float* const values = task.values;
  const float* const psf = task.psf;
  const int *const rows = task.rows, *const columns = task.columns;
  const float least = task.negative ? -1 : 0;  // times a value, which its height is no lower than
  const auto height = [=](float value) { return value > 0 ? value : least * value; };
  float highest = 0;
  for (int k = 0; k < count; ++k) highest = std::max(highest, height(values[k]));
  int64_t done = 0;
  for (; done < task.iterations && task.level < highest && highest <= task.ceiling; ++done) {
    int peak = 0;
    for (int any = 0; !any && peak + 64 < count; peak += 64 * !any)
#pragma omp simd reduction(| : any)
      for (int k = peak; k < peak + 64; ++k) any |= height(values[k]) == highest;
    while (peak + 1 < count && height(values[peak]) != highest) ++peak;
    const float flux = task.gain * values[peak];
    const int top = rows[peak] - half, left = columns[peak] - half;
    task.fluxes[peak] += flux, highest = 0;
#pragma omp simd reduction(max : highest)
    for (int k = 0; k < count; ++k) {
      const int y = rows[k] - top, x = columns[k] - left;
      const int is_within = (unsigned(y) < unsigned(side)) & (unsigned(x) < unsigned(side));
      const float value = values[k] - flux * is_within * psf[(y * side + x) * is_within], own = height(value);
      values[k] = value, highest = own > highest ? own : highest;
    }
  }
  return done;
}
