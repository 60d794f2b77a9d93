// Parses a function's answer to one call. It keeps only what the dispatcher uses.
#pragma once

#include "server/http/guarded_parser.h"
#include "server/workflows/base/context.h"

namespace metalog::http {

class AnswerParser final : public GuardedParser<false> {
 public:
  AnswerParser();

  // These need the headers to be done.
  unsigned status() const { return status_; }
  // Whether no more of the body is needed.
  bool has_enough() const;
  dispatcher::Answer answer(uint64_t call, uint64_t now_ms) const;

 private:
  void on_response_impl(int status, Text reason, int version, Error& error) override;
  void on_header_field(Field field, Text name, Text value, Error& error) override;
  void on_body(Text part) override;
  size_t most_body_bytes() const;
  // It may be that of a handler of 0.5.0, which marks only some of its errors, by headers.
  dispatcher::Answer error(uint64_t now_ms) const;

  unsigned status_ = 0;
  bool says_gone_ = false;
  bool says_suspect_ = false;
  bool has_spare_attempts_ = false;
  std::string step_;
  std::vector<std::string> claims_;
  std::string location_;
  std::string retry_after_;
  std::string http_date_;
  std::string body_;
};

}  // namespace metalog::http
