#include "server/objects/limits.h"

#include <nlohmann/json.hpp>

#include "common/base/json_check.h"
#include "common/base/text.h"
#include "common/wire/record.h"

namespace metalog::objects {
namespace {

std::optional<Error> error_of(const std::optional<BrokenLimit>& broken) {
  if (!broken) return std::nullopt;
  return broken->too_large ? too_large(broken->message) : invalid(broken->message);
}

// The parser would round such numbers, or wrap them.
nlohmann::json with_long_numbers_as_text(Bytes value) {
  constexpr size_t kLongestExact = 18;
  std::string out;
  for (size_t at = 0, end = 0; at < value.size(); at = end) {
    end = std::min(value.find_first_not_of("-+.eE0123456789", at), value.size());
    const Bytes number = value.substr(at, end - at);
    if (number.empty() && value[end++] == '"') {
      while (value[end] != '"') end += value[end] == '\\' ? 2 : 1;
      ++end;
    }
    const bool is_long = number.size() > kLongestExact && number.find_first_of(".eE") == Bytes::npos;
    out += is_long ? text(R"("\u0000)", number, '"') : std::string(value.substr(at, end - at));
  }
  return nlohmann::json::parse(out);
}

}  // namespace

std::optional<Error> fault_in_name(Bytes name) {
  return error_of(broken_name_limit("a key or name", name, kMaxNameBytes));
}

std::optional<Error> fault_in_queue_name(Bytes name) {
  if (name.ends_with(kDeadLettersEnding)) name.remove_suffix(kDeadLettersEnding.size());
  return fault_in_name(name);
}

std::optional<Error> fault_in_id(Bytes id) {
  return error_of(broken_name_limit("the request ID", id, kMaxOperationIdBytes));
}

std::optional<Error> fault_in_value(const char* what, Bytes value) {
  if (value.size() > kMaxValueBytes)
    return too_large(text(what, " has ", value.size(), " bytes; the limit is ", kMaxValueBytes));
  const json::Flaw flaw = json::flaw_in(value, kMaxValueLevels);
  if (flaw == json::Flaw::kMalformed) return invalid(text(what, " isn't JSON with valid Unicode text"));
  if (flaw == json::Flaw::kTooDeep)
    return too_large(text(what, " has more than ", kMaxValueLevels, " levels"));
  return std::nullopt;
}

std::optional<Error> first_of(std::initializer_list<std::optional<Error>> faults) {
  for (const std::optional<Error>& fault : faults) {
    if (fault) return fault;
  }
  return std::nullopt;
}

bool is_same_value(Bytes first, Bytes second) {
  return first == second || with_long_numbers_as_text(first) == with_long_numbers_as_text(second);
}

}  // namespace metalog::objects
