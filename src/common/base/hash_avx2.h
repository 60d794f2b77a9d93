// The same as hash64, for processors with AVX2, where a block takes half the time. It includes no header with
// inline functions, since the linker could choose its copies of those for every caller.
#pragma once

#include <cstddef>
#include <cstdint>

namespace metalog {

uint64_t hash64_with_avx2(const char* data, size_t size_bytes, uint64_t seed);

}  // namespace metalog
