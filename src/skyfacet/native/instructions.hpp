// The operations on vectors of WIDTH doubles that each instruction set spells in its own way.

constexpr int WIDTH = VECTOR_BYTES / 8, REGISTERS = VECTOR_BYTES == 64 ? 32 : 16;

#if VECTOR_BYTES == 64

inline void store_past_cache(double* to, __m512d value) { _mm512_stream_pd(to, value); }
inline void repeat_pair(const double* pair, __m512d& out) { out = _mm512_broadcast_f64x2(_mm_loadu_pd(pair)); }
inline void widen_floats(const float* from, __m512d& out) { out = _mm512_cvtps_pd(_mm256_loadu_ps(from)); }
inline __m512d below(__m512d value) { return _mm512_floor_pd(value); }
inline __m512d in_register(__m512d value) { asm("" : "+v"(value)); return value; }
inline void finish_streaming() { _mm_sfence(); }

#elif VECTOR_BYTES == 32

inline void store_past_cache(double* to, __m256d value) { _mm256_stream_pd(to, value); }
inline void repeat_pair(const double* pair, __m256d& out) { out = _mm256_broadcast_pd((const __m128d*)pair); }
inline void widen_floats(const float* from, __m256d& out) { out = _mm256_cvtps_pd(_mm_loadu_ps(from)); }
inline __m256d below(__m256d value) { return _mm256_floor_pd(value); }
inline __m256d in_register(__m256d value) { asm("" : "+x"(value)); return value; }
inline void finish_streaming() { _mm_sfence(); }

#else

template <typename Vector>
void store_past_cache(double* to, const Vector& value) { std::memcpy(to, &value, sizeof value); }
inline void finish_streaming() {}
template <typename Vector>
void repeat_pair(const double* pair, Vector& out) { std::memcpy(&out, pair, sizeof out); }
template <typename Vector>
void widen_floats(const float* from, Vector& out) { out = Vector{from[0], from[1]}; }
template <typename Vector>
Vector in_register(Vector value) {
#if defined(__aarch64__)
  asm("" : "+w"(value));
#elif defined(__x86_64__)
  asm("" : "+x"(value));
#else
  value = rounded(value);
#endif
  return value;
}
template <typename Vector>
Vector below(Vector value) {
  const Vector near = (value + 0x1.8p52) - 0x1.8p52;
  return near > value ? near - 1 : near;
}

#endif
