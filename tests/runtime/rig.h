// Real servers on loopback, whose actors do what a test tells them.
#pragma once

#include <deque>

#include "server/runtime/server.h"
#include "server/runtime/socket.h"

namespace metalog {

inline constexpr ClusterId kCluster{42};

// Between nodes.
struct Note {
  static constexpr uint8_t kType = 200;
  std::string words;
};

// Polls until the condition holds. The limit only keeps a broken test from hanging.
[[nodiscard]] bool eventually(const std::function<bool()>& condition);

// Its actors log notes and losses, answer "ping" with "pong", and answer a client's Read with a Page whose
// items are `limit` bytes.
class TestNode {
 public:
  struct Options {
    std::string name;
    Role role = Role::kRelay;
    uint8_t loops = 1;
    ClusterId cluster = kCluster;
    const Security* security = nullptr;
    std::string dir;
    bool unix_twin = false;
    uint64_t max_clients = UINT32_MAX;
  };

  explicit TestNode(Options options);

  void start();
  void kill() { server_.reset(); }
  Server& server() { return *server_; }
  const Member& member() const { return member_; }

  // Runs `action` in a turn of loop 0, and waits for that.
  void run(const std::function<void(Env&)>& action);
  void send(const Member& to, const std::string& words, uint8_t loop = 0);
  // "LOOP: WORDS", "LOOP: lost", "LOOP: revoked", "LOOP: boot", "end" or "halt: WHY".
  size_t count(const std::string& event) const;
  [[nodiscard]] bool sees(const std::string& event, size_t times = 1) const;
  std::vector<double> metric(Bytes name);

  std::atomic<bool> handed_over = true;
  std::atomic<const Member*> keeps_greeting = nullptr;  // It is sent "hello" in every turn.

 private:
  class Puppet;
  void note(const std::string& event);

  const Options options_;
  Member member_;
  mutable std::mutex mutex_;
  std::map<std::string, size_t> events_;
  std::atomic<const std::function<void(Env&)>*> action_ = nullptr;
  std::unique_ptr<Server> server_;
};

// Speaks to a node's port, byte by byte if need be.
class RawClient {
 public:
  explicit RawClient(const Member& node);

  void send_bytes(Bytes bytes);
  template <class T>
  void send(const T& message) {
    Buffer stream;
    append_message(stream, message);
    send_bytes(stream.view());
  }
  // Empty if the next message is another, or the connection closes. It is valid until the next call.
  template <class T>
  std::optional<T> next() {
    return take_next() ? Message{current_.first, current_.second}.as<T>() : std::nullopt;
  }
  // Whether the node closes the connection with nothing more to say.
  bool closed() { return !take_next() && closed_; }

 private:
  bool take_next();

  Workspace space_;
  std::optional<Connection> connection_;
  std::deque<std::pair<uint8_t, std::string>> received_;
  std::pair<uint8_t, std::string> current_;
  bool closed_ = false;
};

}  // namespace metalog
