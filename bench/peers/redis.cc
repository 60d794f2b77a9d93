// Redis, with a stream for each tag. Connection 0 pipelines the reads. Each of the others carries one batch
// of appends at a time, which one WAITAOF closes, so that they share a sync.
#include <array>

#include "driver.h"

namespace metalog::peers {
namespace {

// Where the reply that starts at `at` ends, or npos if it isn't whole.
size_t end_of_reply(Bytes input, size_t at) {
  const size_t line_end = input.find("\r\n", at);
  if (line_end == Bytes::npos) return line_end;
  size_t end = line_end + 2;
  size_t count = leading_number(input.substr(at + 1));
  if (input[at] == '$' && input[at + 1] != '-') {
    return end + count + 2 <= input.size() ? end + count + 2 : Bytes::npos;
  }
  for (; input[at] == '*' && count > 0 && end != Bytes::npos; --count) end = end_of_reply(input, end);
  return end;
}

std::string key_of(const Operation& operation) { return "s:" + std::to_string(operation.tag); }

class RedisDriver final : public Driver {
 public:
  explicit RedisDriver(uint16_t port) {
    while (connections_.size() < lanes_.size()) connections_.emplace_back(port);
  }

  void submit(Operation& operation) override {
    if (operation.appends) return queued_.push_back(&operation);
    command(0, {"XREVRANGE", key_of(operation), "+", "-", "COUNT", "1"});
    lanes_[0].operations.push_back(&operation);
  }

 private:
  struct Lane {
    std::deque<Operation*> operations;
    size_t replies = 0;
  };

  void flush() override {
    for (size_t i = 1; i < lanes_.size() && !queued_.empty(); ++i) {
      if (!lanes_[i].operations.empty()) continue;
      for (const Operation* operation : queued_) {
        // systems.py loads this function.
        command(i, {"FCALL", "append", "3", key_of(*operation), "r:" + std::to_string(operation->request_id),
                    "seq", make_record(operation->request_id)});
      }
      // With WAIT first, the replicas are asked again after they have synced, and not a second later.
      command(i, {"WAIT", "1", "0"});
      command(i, {"WAITAOF", "1", "1", "0"});
      lanes_[i].operations.swap(queued_);
    }
  }

  void parse(size_t connection) override {
    std::string& input = connections_[connection].input;
    size_t at = 0;
    for (size_t end = 0; (end = end_of_reply(input, at)) != Bytes::npos; at = end) {
      const Bytes reply = Bytes(input).substr(at, end - at);
      connection == 0 ? on_read(reply) : on_batch_reply(lanes_[connection], reply);
    }
    input.erase(0, at);
  }

  void on_read(Bytes reply) {
    Operation& operation = *lanes_[0].operations.front();
    lanes_[0].operations.pop_front();
    on_done(operation, reply[0] == '*', reply);
  }

  void on_batch_reply(Lane& lane, Bytes reply) {
    const size_t index = lane.replies++;
    if (index < lane.operations.size()) lane.operations[index]->succeeded = reply[0] != '-';
    if (index <= lane.operations.size()) return;
    const bool durable = reply == "*2\r\n:1\r\n:1\r\n" || reply == "*2\r\n:1\r\n:2\r\n";
    for (Operation* operation : lane.operations) on_done(*operation, operation->succeeded && durable, reply);
    lane = {};
  }

  void command(size_t connection, std::initializer_list<Bytes> words) {
    std::string& output = connections_[connection].output;
    output += '*' + std::to_string(words.size()) + "\r\n";
    for (const Bytes word : words) {
      output.append('$' + std::to_string(word.size()) + "\r\n").append(word).append("\r\n");
    }
  }

  std::array<Lane, 3> lanes_;
  std::deque<Operation*> queued_;
};

}  // namespace

std::unique_ptr<Driver> make_redis_driver(uint16_t port) { return std::make_unique<RedisDriver>(port); }

}  // namespace metalog::peers
