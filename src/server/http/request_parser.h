// Parses one request. It keeps only the headers that are used, since a list of all could take many times the
// memory of their text.
#pragma once

#include <boost/beast/http/basic_parser.hpp>

#include "server/http/exchange.h"

namespace metalog::http {

// Enough for 32 tags of the greatest size, every byte escaped, and a token.
inline constexpr uint32_t kMaxHeaderBytes = 32 * kKiB;

class RequestParser final : public boost::beast::http::basic_parser<true> {
 public:
  using Error = boost::beast::error_code;

  RequestParser();

  // Takes what it can from the front of `input`, and stops once when the headers are done.
  Error parse(Bytes& input);
  const Request& request() const { return request_; }
  void set_arrived_after(Time time) { request_.arrived_after = time; }
  bool from_old_client() const { return from_old_client_; }
  bool awaits_continue() const { return awaits_continue_ && !from_old_client_; }
  size_t header_bytes() const { return header_bytes_; }

 private:
  using Text = boost::beast::string_view;

  void on_request_impl(boost::beast::http::verb verb, Text method, Text target, int version,
                       Error& error) override;
  void on_field_impl(boost::beast::http::field field, Text name, Text value, Error& error) override;
  void on_header_impl(Error& error) override;
  size_t on_body_impl(Text body, Error& error) override;
  size_t on_chunk_body_impl(uint64_t /*left*/, Text body, Error& error) override {
    return on_body_impl(body, error);
  }
  void on_response_impl(int /*status*/, Text /*reason*/, int /*version*/, Error& /*error*/) override {}
  void on_body_init_impl(const boost::optional<uint64_t>& /*size*/, Error& /*error*/) override {}
  void on_chunk_header_impl(uint64_t /*size*/, Text /*extensions*/, Error& /*error*/) override {}
  void on_finish_impl(Error& /*error*/) override {}

  Request request_;
  size_t header_bytes_ = 0;
  bool has_authorization_ = false;
  bool in_trailer_ = false;
  bool from_old_client_ = false;
  bool awaits_continue_ = false;
};

}  // namespace metalog::http
