// The outcome of work that can fail for reasons outside the program: a file, a socket, a user's input.
#pragma once

#include <optional>
#include <string>
#include <utility>
#include <variant>

#include "common/base/check.h"

namespace metalog {

struct Failure {
  std::string message;   // Names the cause, for a person.
  int error_number = 0;  // The errno, if there was one.
  // The name of a file whose bytes couldn't be had: a read of it failed, or it is damaged beyond repair.
  std::string file;
};

template <class T>
class [[nodiscard]] Result {
 public:
  Result() = default;
  Result(T value) : state_(std::move(value)) {}
  Result(Failure failure) : state_(std::move(failure)) {}

  bool ok() const { return state_.index() == 0; }
  explicit operator bool() const { return ok(); }
  T& operator*() {
    CHECK(ok());
    return *std::get_if<0>(&state_);
  }
  const T& operator*() const {
    CHECK(ok());
    return *std::get_if<0>(&state_);
  }
  T* operator->() { return &**this; }
  const T* operator->() const { return &**this; }
  const Failure& failure() const {
    CHECK(!ok());
    return *std::get_if<1>(&state_);
  }

 private:
  std::variant<T, Failure> state_;
};

// `return {};` is success.
using Status = Result<std::monostate>;

}  // namespace metalog
