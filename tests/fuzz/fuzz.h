// What each *_fuzzer.cc defines. libFuzzer drives it in `make fuzz`, and replay.cc in the ordinary tests.
#pragma once

#include <string>
#include <vector>

#include "common/base/check.h"
#include "common/wire/message.h"

namespace metalog::fuzz {

// Aborts if the input shows a bug.
void run(Bytes input);
// Sound inputs for the search to start from.
std::vector<std::string> seeds();

template <class... Messages>
std::string stream_of(const Messages&... messages) {
  Buffer stream;
  (append_message(stream, messages), ...);
  return std::string(stream.view());
}

// Takes a u32 size and so many bytes off the front, or else all that is left.
inline Bytes take_piece(Bytes& input) {
  Bytes rest = input;
  Bytes piece;
  if (!take(rest, piece)) return std::exchange(input, {});
  input = rest;
  return piece;
}

}  // namespace metalog::fuzz
