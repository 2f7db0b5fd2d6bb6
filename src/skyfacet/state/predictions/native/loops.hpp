// The loops that pack predicted visibilities.

#include "lanes.hpp"
#include "bits.hpp"
#include "packing.hpp"

constexpr Loops LOOPS{pack, unpack, encode_bits, decode_bits};
