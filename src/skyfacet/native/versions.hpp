// What version.cpp gives to choice.hpp.
#pragma once

#if defined(__x86_64__) && !defined(__clang__)
#define HAS_WIDE_VERSIONS 1
#else
#define HAS_WIDE_VERSIONS 0
#endif

struct Loops;

// A module's loops for vectors of so many bytes: 16 on any processor, 32 with AVX2 and 64 with AVX-512.
template <int Bytes>
const Loops& version();
template <> const Loops& version<16>();
template <> const Loops& version<32>();
template <> const Loops& version<64>();
