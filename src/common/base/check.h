// Assertions that stay on in release builds. They state what only a bug in this program could break.
#pragma once

namespace metalog {

[[noreturn]] void check_failed(const char* condition, const char* file, int line);

}  // namespace metalog

#define CHECK(condition) \
  (__builtin_expect(!!(condition), 1) ? void() : ::metalog::check_failed(#condition, __FILE__, __LINE__))
