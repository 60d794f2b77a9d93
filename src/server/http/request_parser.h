// Parses one request. It keeps only the headers that are used, since a list of all could take many times the
// memory of their text.
#pragma once

#include "server/http/exchange.h"
#include "server/http/guarded_parser.h"

namespace metalog::http {

// Enough for 32 tags of the greatest size, every byte escaped, and a token.
inline constexpr uint32_t kMaxHeaderBytes = 32 * kKiB;

class RequestParser final : public GuardedParser<true> {
 public:
  RequestParser();

  const Request& request() const { return request_; }
  void set_arrived_after(Time time) { request_.arrived_after = time; }
  bool from_old_client() const { return from_old_client_; }
  bool awaits_continue() const { return awaits_continue_ && !from_old_client_; }

 private:
  void on_request_impl(boost::beast::http::verb verb, Text method, Text target, int version,
                       Error& error) override;
  void on_header_field(Field field, Text name, Text value, Error& error) override;
  void on_body(Text part) override { request_.body.append(part); }

  Request request_;
  bool has_authorization_ = false;
  bool from_old_client_ = false;
  bool awaits_continue_ = false;
};

}  // namespace metalog::http
