// Floats as whole multiples of a step, each block of them in as few bits as its largest needs.
// packing.py has the format.

inline uint64_t raw(double value) {
  uint64_t out;
  std::memcpy(&out, &value, sizeof out);
  return out;
}

// Lays a block's codes end to end. With a constant width, every shift is a constant and there is no branch.
template <int Width>
void join_codes(const uint64_t* __restrict codes, uint64_t* __restrict words) {
  uint64_t word = 0;
#pragma GCC unroll 64
  for (int i = 0; i < BITS_BLOCK; ++i) {
    const int filled = i * Width % 64;
    word |= codes[i] << filled;
    if (filled + Width >= 64) *words++ = word, word = codes[i] >> (64 - filled) % 64;
  }
}

template <size_t... Width>
constexpr auto joiners(std::index_sequence<Width...>) {
  return std::array{join_codes<Width>...};
}

// Returns how many words were written, or -1 if a number is too large or they need more than `room`.
ptrdiff_t encode_bits(const float* values, ptrdiff_t count, double step, uint8_t* widths, uint64_t* words, ptrdiff_t room) {
  static constexpr auto JOINERS = joiners(std::make_index_sequence<MAX_BITS + 1>());
  const double inverse = 1 / step;
  ptrdiff_t used = 0;
  for (ptrdiff_t first = 0; first < count; first += BITS_BLOCK) {
    float last[BITS_BLOCK];
    const float* own = values + first;
    if (count - first < BITS_BLOCK) std::fill(std::copy(own, values + count, last), std::end(last), 0.0f), own = last;
    uint64_t codes[BITS_BLOCK], magnitudes = 0, any = 0;
    for (int i = 0; i < BITS_BLOCK; ++i) {
      const uint64_t whole = raw(own[i] * inverse + ROUNDER) - raw(ROUNDER), sign = -(whole >> 63);
      codes[i] = whole << 1 ^ sign, magnitudes |= whole ^ sign, any |= codes[i];
    }
    const int width = any ? 64 - __builtin_clzll(any) : 0;
    if (magnitudes >> (MAX_BITS - 1) || used + width > room) return -1;
    JOINERS[width](codes, words + used);
    *widths++ = uint8_t(width), used += width;
  }
  return used;
}

// The widths must be at most MAX_BITS, and add up to the number of words.
void decode_bits(const uint8_t* widths, const uint64_t* words, double step, float* values, ptrdiff_t count) {
  for (ptrdiff_t first = 0; first < count; first += BITS_BLOCK) {
    const int width = *widths++;
    uint64_t block[MAX_BITS + 1];
    std::memcpy(block, words, 8 * width), block[width] = 0, words += width;
    const uint64_t mask = (uint64_t(1) << width) - 1;
    for (int i = 0, end = int(std::min<ptrdiff_t>(BITS_BLOCK, count - first)); i < end; ++i) {
      uint64_t code;
      std::memcpy(&code, (const char*)block + i * width / 8, sizeof code);
      code = code >> i * width % 8 & mask;
      values[first + i] = float(double(int64_t(code >> 1 ^ -(code & 1))) * step);
    }
  }
}
