// A request's parameters. A handler takes the parameters that it knows, and then asks whether
// anything was wrong or is left over, so that a typo can't drop a condition.
#pragma once

#include <boost/container/small_vector.hpp>
#include <chrono>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "metalog/types.h"

namespace metalog::http {

inline constexpr uint32_t kMaxSeconds = 3600;

// A request's target, in its two parts. Neither is decoded.
struct Target {
  static Target of(std::string_view target);

  std::string_view path;
  std::string_view query;
};

// A malformed one stays as it is.
std::string decoded_path(std::string_view path);
// As `take_mark` reads it.
std::string text_of(client::Mark mark);

class QueryString {
 public:
  // The text must outlive it. Only the values that are taken are decoded.
  explicit QueryString(std::string_view query);

  size_t count(std::string_view name) const;

  // None of these may be empty, and only the first may be repeated.
  std::vector<std::string> take_all(std::string_view name);
  std::optional<std::string> take(std::string_view name);
  std::string take_needed(std::string_view name);
  std::optional<uint64_t> take_number(std::string_view name);
  std::optional<std::chrono::milliseconds> take_seconds(std::string_view name, uint32_t most = kMaxSeconds);
  std::optional<client::Mark> take_mark(std::string_view name);
  bool take_flag(std::string_view name);

  // A missing parameter is often a misspelt one, so `finish` names that first.
  void require(bool given, std::string_view name);
  void fail(std::string message);
  bool has_mistake() const { return mistake_.has_value(); }
  // The first mistake, if any.
  std::optional<std::string> finish();

 private:
  struct Parameter {
    bool offers(std::string_view wanted) const {
      return !is_taken && (has_escapes ? has_escaped_name(wanted) : name == wanted);
    }
    bool has_escaped_name(std::string_view wanted) const;
    std::string text() const;

    std::string_view name;
    std::string_view value;
    bool has_escapes = false;
    bool is_taken = false;
  };

  // Calls `visit` with each parameter of that name.
  void take_each(std::string_view name, const auto& visit);
  const Parameter* take_one(std::string_view name);

  boost::container::small_vector<Parameter, 8> parameters_;
  std::optional<std::string> mistake_;
  std::string_view missing_;
};

}  // namespace metalog::http
