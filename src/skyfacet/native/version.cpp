// One version of a module's loops. setup.py compiles this for each module that has a loops.hpp, and
// for each value of VECTOR_BYTES. choice.hpp picks among the versions as the module is imported.
//
// The module's data.hpp declares `struct Loops`, a table of functions, and includes all of the standard
// library that they need. Its loops.hpp defines them, and the table `LOOPS`. Only that file is compiled
// for the wider instructions, and nothing in it is shared, so the linker cannot give them to a caller
// whose processor lacks them.
#include "versions.hpp"

#if VECTOR_BYTES == 16 || HAS_WIDE_VERSIONS

#include "data.hpp"

#if VECTOR_BYTES > 16
// GCC 12 warns of its own intrinsics, which leave values undefined on purpose.
#pragma GCC diagnostic push
#pragma GCC diagnostic ignored "-Wuninitialized"
#pragma GCC diagnostic ignored "-Wmaybe-uninitialized"
#include <immintrin.h>
#pragma GCC diagnostic pop
#pragma GCC push_options
#pragma GCC target("avx2,fma")
#endif
#if VECTOR_BYTES == 64
#pragma GCC target("avx512f,avx512dq,avx512vl")
#endif

namespace {
#include "loops.hpp"
}

#if VECTOR_BYTES > 16
#pragma GCC pop_options
#endif

template <>
const Loops& version<VECTOR_BYTES>() { return LOOPS; }

#endif
