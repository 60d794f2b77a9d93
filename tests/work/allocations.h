// A measure of work that, unlike time, is the same on any machine and under any load.
#pragma once

#include <cstdint>
#include <functional>

namespace metalog {

// How often `work` calls operator new.
uint64_t allocations_of(const std::function<void()>& work);

}  // namespace metalog
