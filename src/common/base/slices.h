#pragma once
#include "common/base/knob.h"
#include "common/base/types.h"
namespace metalog {
enum { kPollS = 1, kLate = 2, kWFirst = 4, kKeepB = 8, kWit2 = 16, kNoWit = 32, kPollF = 64 };
inline bool sliced(Time now, int bit) {
  static const long fixed = knob("BITS", 0);
  static constexpr int kTable[] = {0, 1, 2, 4, 8, 16, 7, 7 + 64, 7 + 8, 31, 32};
  return ((fixed < 0 ? kTable[now.time_since_epoch() / 200ms % 11] : fixed) & bit) != 0;
}
}
