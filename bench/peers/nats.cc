// NATS JetStream, with a subject of the stream LOG for each tag. Connection 0 appends, and 1 reads.
#include <array>
#include <random>
#include <stdexcept>
#include <unordered_map>

#include "driver.h"

namespace metalog::peers {
namespace {

// Enough of some base64 to show which request a record names.
std::string decode_start(Bytes base64) {
  constexpr Bytes kDigits = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/";
  std::string decoded;
  unsigned bits = 0;
  unsigned bit_count = 0;
  for (const char digit : base64.substr(0, 36)) {
    bits = bits << 6 | kDigits.find(digit);
    bit_count += 6;
    if (bit_count < 8) continue;
    bit_count -= 8;
    decoded += static_cast<char>(bits >> bit_count);
  }
  return decoded;
}

class NatsDriver final : public Driver {
 public:
  explicit NatsDriver(uint16_t port) {
    for (std::string& inbox : inboxes_) {
      inbox = "_I" + std::to_string(std::random_device()()) + '.';
      connections_.emplace_back(port).output =
          R"(CONNECT {"verbose":false,"headers":true,"no_responders":true})" +
          ("\r\nSUB " + inbox + "* 1\r\n");
    }
  }

  void submit(Operation& operation) override {
    const size_t connection = operation.appends ? 0 : 1;
    pending_[++last_token_] = &operation;
    const std::string subject = "s." + std::to_string(operation.tag);
    const std::string reply_to = ' ' + inboxes_[connection] + std::to_string(last_token_) + ' ';
    std::string& output = connections_[connection].output;
    std::string body;
    if (operation.appends) {
      body = "NATS/1.0\r\nNats-Msg-Id: " + std::to_string(operation.request_id) + "\r\n\r\n";
      output += "HPUB " + subject + reply_to + std::to_string(body.size()) + ' ';
      body += make_record(operation.request_id);
    } else {
      body = R"({"last_by_subj":")" + subject + "\"}";
      output += "PUB $JS.API.STREAM.MSG.GET.LOG" + reply_to;
    }
    output += std::to_string(body.size()) + "\r\n" + body + "\r\n";
  }

 private:
  void parse(size_t index) override {
    Connection& connection = connections_[index];
    const Bytes input = connection.input;
    size_t at = 0;
    for (size_t line_end = 0; (line_end = input.find("\r\n", at)) != Bytes::npos;) {
      const Bytes line = input.substr(at, line_end - at);
      size_t end = line_end + 2;
      if (line.starts_with("MSG") || line.starts_with("HMSG")) {
        const size_t size = leading_number(line.substr(line.rfind(' ') + 1));
        if (end + size + 2 > input.size()) break;
        on_message(leading_number(line.substr(line.find('.') + 1)), input.substr(end, size));
        end += size + 2;
      } else if (line == "PING") {
        connection.output += "PONG\r\n";
      } else if (line.starts_with("-ERR")) {
        throw std::runtime_error(std::string(line));
      }
      at = end;
    }
    connection.input.erase(0, at);
  }

  void on_message(uint64_t token, Bytes body) {
    constexpr Bytes kData = R"("data":")";
    const auto entry = pending_.extract(token);
    if (!entry) return;
    Operation& operation = *entry.mapped();
    const auto has = [&](Bytes part) { return body.find(part) != Bytes::npos; };
    if (operation.appends) return on_done(operation, has("\"seq\"") && !has("\"error\""), body);
    if (!has(kData)) return on_done(operation, has("no message found"), body);
    on_done(operation, true, decode_start(body.substr(body.find(kData) + kData.size())));
  }

  std::array<std::string, 2> inboxes_;
  uint64_t last_token_ = 0;
  std::unordered_map<uint64_t, Operation*> pending_;
};

}  // namespace

std::unique_ptr<Driver> make_nats_driver(uint16_t port) { return std::make_unique<NatsDriver>(port); }

}  // namespace metalog::peers
