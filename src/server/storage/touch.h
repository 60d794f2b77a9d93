// Brings memory into the processor's cache. The processor may drop a prefetch, and drops many of a long
// burst. A load it can't drop, and loads that don't depend on each other overlap as well, if they stand in a
// tight loop.
#pragma once

namespace metalog {

inline void touch_memory(const void* byte) { static_cast<void>(*static_cast<const volatile char*>(byte)); }

}  // namespace metalog
