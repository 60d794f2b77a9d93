// Answers as JSON, for HTTP and the command line alike.
#pragma once

#include <string>

#include "metalog/types.h"

namespace metalog::json {

// A quoted string. Bytes that aren't UTF-8 become U+FFFD.
void append_string(std::string& out, std::string_view text);
inline std::string quoted(std::string_view text) {
  std::string out;
  append_string(out, text);
  return out;
}
// {"seq", "tag", "also", "id", "time", "data"}, with the data in base64.
void append_record(std::string& out, const client::Record& record);

// {"records", "upto", "next", "more"}
// The page ends early, with `more`, after the record that takes it past `enough_bytes`.
std::string of(const client::Page& page, size_t enough_bytes = SIZE_MAX);
// {"seq", "duplicate"}
std::string of(const client::Appended& appended);
// Of its oldest record. Zero if it has none.
uint64_t age_ms(const client::HeldTag& held, uint64_t now_ms);
// {"tag", "first", "time", "age_ms", "records", "bytes"}
std::string of(const client::HeldTag& held, uint64_t now_ms);
// {"error", "message", "outcome", "retry"}, and "last", "seq", "trimmed_before" or "tail" if the error has
// one.
std::string of(const client::Error& error);
// The same, with its records as "missing".
std::string with_missing(const client::Error& error);

}  // namespace metalog::json
