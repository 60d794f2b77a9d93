// Beast's parser, for bytes from outside. Beast alone aborts or gathers without end on some of them, so all
// HTTP is parsed through this.
#pragma once

#include <boost/beast/http/basic_parser.hpp>

#include "common/base/buffer.h"

namespace metalog::http {

template <bool kIsRequest>
class GuardedParser : public boost::beast::http::basic_parser<kIsRequest> {
 public:
  using Error = boost::beast::error_code;

  // Takes what it can from the front of `input`, and stops once when the headers are done. What it leaves
  // must be given again, with the bytes that follow.
  Error parse(Bytes& input) {
    using Cause = boost::beast::http::error;
    const bool in_header = !this->is_header_done();
    Error error;
    while (!error && !this->is_done() && in_header != this->is_header_done() &&
           input.size() >= least_input_bytes()) {
      const size_t taken_bytes = this->put(boost::asio::buffer(input), error);
      input.remove_prefix(taken_bytes);
      header_bytes_ += in_header ? taken_bytes : 0;
    }
    // Beast's own limit starts afresh with each piece that arrives.
    if (header_bytes_ > max_header_bytes_) return Cause::header_limit;
    if (error != Cause::need_more) return error;
    // It has none for a chunk's header or a trailer.
    return input.size() > 4 * size_t{max_header_bytes_} ? Cause::buffer_overflow : Error();
  }
  size_t header_bytes() const { return header_bytes_; }

 protected:
  using Field = boost::beast::http::field;
  using Text = boost::beast::string_view;

  GuardedParser(uint32_t max_header_bytes, uint64_t max_body_bytes) : max_header_bytes_(max_header_bytes) {
    this->header_limit(max_header_bytes);
    this->body_limit(max_body_bytes);
  }

  // A trailer's fields are left out.
  virtual void on_header_field(Field field, Text name, Text value, Error& error) = 0;
  virtual void on_body(Text part) = 0;

  void on_request_impl(boost::beast::http::verb /*verb*/, Text /*method*/, Text /*target*/, int /*version*/,
                       Error& /*error*/) override {}
  void on_response_impl(int /*status*/, Text /*reason*/, int /*version*/, Error& /*error*/) override {}

 private:
  // Beast asserts that it has the whole of the shortest last chunk once it has seen that chunk's size. No
  // body can end in fewer bytes, so waiting for them holds nothing up.
  size_t least_input_bytes() const {
    const bool between_chunks = this->is_header_done() && this->chunked() && chunk_left_bytes_ == 0;
    return between_chunks ? Bytes("0\r\n\r\n").size() : 1;
  }

  void on_field_impl(Field field, Text name, Text value, Error& error) final {
    if (!in_trailer_) on_header_field(field, name, value, error);
  }
  void on_header_impl(Error& /*error*/) final { in_trailer_ = true; }
  void on_body_init_impl(const boost::optional<uint64_t>& /*size*/, Error& /*error*/) final {}
  size_t on_body_impl(Text part, Error& /*error*/) final {
    on_body(part);
    return part.size();
  }
  void on_chunk_header_impl(uint64_t size_bytes, Text /*extensions*/, Error& /*error*/) final {
    chunk_left_bytes_ = size_bytes;
  }
  size_t on_chunk_body_impl(uint64_t left_bytes, Text part, Error& error) final {
    chunk_left_bytes_ = left_bytes - part.size();
    return on_body_impl(part, error);
  }
  void on_finish_impl(Error& /*error*/) final {}

  const uint32_t max_header_bytes_;
  size_t header_bytes_ = 0;
  uint64_t chunk_left_bytes_ = 0;
  bool in_trailer_ = false;
};

}  // namespace metalog::http
