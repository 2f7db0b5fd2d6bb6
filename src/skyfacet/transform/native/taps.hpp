// The gridding kernels' taps, from their polynomials.

// WIDTH of a kernel's taps within one piece, from their [power][tap] terms.
inline Vector cubic_at(const double* terms, double fraction) {
  Vector taps = lanes(terms, 0);
  for (int power = 1; power < 4; ++power) taps = taps * fraction + lanes(terms, power * GROUP);
  return taps;
}

// The eight taps of a kernel at an offset from -1 to 1, from its [power][tap] terms.
inline void taps_at(const double (&terms)[TERMS][GROUP], double offset, double* out) {
  for (int tap = 0; tap < GROUP; tap += WIDTH) {
    Vector sum = lanes(terms[0], tap);
    for (int term = 1; term < TERMS; ++term) sum = sum * offset + lanes(terms[term], tap);
    lanes(out, tap) = sum;
  }
}

// The taps across u or v at WIDTH offsets, `apart` doubles from one tap to the next.
// The kernel is symmetric, so a tap and its mirror image share their even and odd powers.
template <int Support>
inline void taps_across(const Kernel& kernel, const Vector& offset, double* out, int apart) {
  const Vector square = offset * offset;
#pragma GCC unroll 6
  for (int tap = 0; tap < Support / 2; ++tap) {
    Vector odd = kernel.across[0][tap] - Vector{}, even = kernel.across[1][tap] - Vector{};
    for (int term = 2; term < TERMS; term += 2)
      odd = odd * square + kernel.across[term][tap], even = even * square + kernel.across[term + 1][tap];
    odd = in_register(odd * offset);
    lanes(out, tap * apart) = even + odd, lanes(out, (Support - 1 - tap) * apart) = even - odd;
  }
}

// The taps along w for each of WIDTH offsets from -1/2 to 1/2, `apart` doubles from one
// offset's to the next's. A cubic on a short piece takes a third of one polynomial's multiplications.
inline void taps_up(const Kernel& kernel, const Vector& offsets, double* out, int apart) {
  const Vector position = offsets * (PIECES * (1 - 0x1p-50)) + PIECES / 2, piece = below(position);
  alignas(64) double fractions[WIDTH];
  alignas(64) int firsts[WIDTH];
  lanes(fractions, 0) = position - piece, *(Integers*)firsts = __builtin_convertvector(piece, Integers) * (4 * GROUP);
  asm("" : "+m"(fractions), "+m"(firsts));  // loads are cheaper than taking lanes out of registers
#pragma GCC unroll 8
  for (int i = 0; i < WIDTH; ++i)
    for (int tap = 0; tap < GROUP; tap += WIDTH)
      lanes(out, i * apart + tap) = cubic_at(kernel.up[0][0] + firsts[i] + tap, fractions[i]);
  if (kernel.layers == GROUP) return;
  Vector ninth = kernel.ninth_up[0] - Vector{};
#pragma GCC unroll 10
  for (int term = 1; term < TERMS; ++term) ninth = ninth * (offsets + offsets) + kernel.ninth_up[term];
#pragma GCC unroll 8
  for (int i = 0; i < WIDTH; ++i) out[i * apart + GROUP] = ninth[i];
}
