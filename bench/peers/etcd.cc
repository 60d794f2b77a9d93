// etcd, by gRPC over nghttp2. An append is a transaction: unless r/ID exists, put it and s/TAG. A tag's
// history is its key's revisions.
#include <arpa/inet.h>
#include <nghttp2/nghttp2.h>

#include <array>
#include <stdexcept>

#include "driver.h"

namespace metalog::peers {
namespace {

uint8_t* octets(Bytes bytes) { return reinterpret_cast<uint8_t*>(const_cast<char*>(bytes.data())); }
Bytes bytes_of(const uint8_t* data, size_t size) { return {reinterpret_cast<const char*>(data), size}; }
nghttp2_nv header(Bytes name, Bytes value) {
  return {octets(name), octets(value), name.size(), value.size()};
}

// A length-delimited protobuf field.
std::string field(int number, const std::string& value) {
  std::string encoded(1, static_cast<char>(number << 3 | 2));
  size_t size = value.size();
  for (; size >= 128; size >>= 7) encoded += static_cast<char>(size | 128);
  return encoded + static_cast<char>(size) + value;
}

Operation& operation_of(nghttp2_session* session, int32_t stream) {
  return *static_cast<Operation*>(nghttp2_session_get_stream_user_data(session, stream));
}

ssize_t give_body(nghttp2_session* session, int32_t stream, uint8_t* out, size_t room, uint32_t* flags,
                  nghttp2_data_source* /*source*/, void* /*driver*/) {
  Operation& operation = operation_of(session, stream);
  const size_t copied = operation.buffer.copy(reinterpret_cast<char*>(out), room, operation.sent_bytes);
  operation.sent_bytes += copied;
  if (operation.sent_bytes == operation.buffer.size()) {
    *flags |= NGHTTP2_DATA_FLAG_EOF;
    operation.buffer.clear();  // It now collects the reply.
  }
  return static_cast<ssize_t>(copied);
}

int on_header(nghttp2_session* session, const nghttp2_frame* frame, const uint8_t* name, size_t name_size,
              const uint8_t* value, size_t value_size, uint8_t /*flags*/, void* /*driver*/) {
  if (bytes_of(name, name_size) == "grpc-status") {
    operation_of(session, frame->hd.stream_id).succeeded = bytes_of(value, value_size) == "0";
  }
  return 0;
}

int on_data(nghttp2_session* session, uint8_t /*flags*/, int32_t stream, const uint8_t* data, size_t size,
            void* /*driver*/) {
  operation_of(session, stream).buffer += bytes_of(data, size);
  return 0;
}

int on_close(nghttp2_session* session, int32_t stream, uint32_t error, void* driver) {
  Operation& operation = operation_of(session, stream);
  static_cast<Driver*>(driver)->on_done(operation, operation.succeeded && error == 0, operation.buffer);
  return 0;
}

class EtcdDriver final : public Driver {
 public:
  explicit EtcdDriver(uint16_t port) {
    constexpr int32_t kWindowBytes = 1 << 30;
    while (connections_.size() < sessions_.size()) connections_.emplace_back(port);
    nghttp2_session_callbacks* callbacks = nullptr;
    nghttp2_session_callbacks_new(&callbacks);
    nghttp2_session_callbacks_set_on_header_callback(callbacks, on_header);
    nghttp2_session_callbacks_set_on_data_chunk_recv_callback(callbacks, on_data);
    nghttp2_session_callbacks_set_on_stream_close_callback(callbacks, on_close);
    for (nghttp2_session*& session : sessions_) {
      nghttp2_session_client_new(&session, callbacks, static_cast<Driver*>(this));
      nghttp2_submit_settings(session, 0, nullptr, 0);
      nghttp2_session_set_local_window_size(session, 0, 0, kWindowBytes);
    }
    nghttp2_session_callbacks_del(callbacks);
  }

  ~EtcdDriver() override {
    for (nghttp2_session* session : sessions_) nghttp2_session_del(session);
  }

  void submit(Operation& operation) override {
    const std::string key = field(1, "s/" + std::to_string(operation.tag));
    if (!operation.appends) return call(operation, "/etcdserverpb.KV/Range", key);
    const std::string request = "r/" + std::to_string(operation.request_id);
    const std::string never_created = "\x10\x01" + field(3, request) + std::string("\x28\x00", 2);
    const auto put = [](const std::string& arguments) { return field(2, field(2, arguments)); };
    call(operation, "/etcdserverpb.KV/Txn",
         field(1, never_created) + put(field(1, request)) +
             put(key + field(2, make_record(operation.request_id))));
  }

 private:
  void call(Operation& operation, Bytes method, const std::string& message) {
    const std::array headers{header(":method", "POST"),         header(":scheme", "http"),
                             header(":authority", "localhost"), header(":path", method),
                             header("te", "trailers"),          header("content-type", "application/grpc")};
    const uint32_t size = htonl(message.size());
    operation.buffer = '\0' + std::string(reinterpret_cast<const char*>(&size), sizeof size) + message;
    const nghttp2_data_provider body{{}, give_body};
    nghttp2_session* session = sessions_[calls_++ % sessions_.size()];
    if (nghttp2_submit_request(session, nullptr, headers.data(), headers.size(), &body, &operation) < 0) {
      throw std::runtime_error("can't submit an HTTP/2 request");
    }
  }

  void flush() override {
    for (size_t i = 0; i < sessions_.size(); ++i) {
      const uint8_t* data = nullptr;
      for (ssize_t size = 0; (size = nghttp2_session_mem_send(sessions_[i], &data)) > 0;) {
        connections_[i].output += bytes_of(data, size);
      }
    }
  }

  void parse(size_t connection) override {
    std::string& input = connections_[connection].input;
    if (nghttp2_session_mem_recv(sessions_[connection], octets(input), input.size()) < 0) {
      throw std::runtime_error("the server broke HTTP/2");
    }
    input.clear();
  }

  std::array<nghttp2_session*, 2> sessions_{};
  size_t calls_ = 0;
};

}  // namespace

std::unique_ptr<Driver> make_etcd_driver(uint16_t port) { return std::make_unique<EtcdDriver>(port); }

}  // namespace metalog::peers
