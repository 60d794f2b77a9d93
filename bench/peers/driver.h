// How the load generator speaks to another system on loopback. A driver belongs to one thread.
#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <string>

#include "common/base/buffer.h"
#include "common/base/types.h"

namespace metalog::peers {

struct Step;

// An append, or a read of a tag's latest record.
struct Operation {
  Step* step = nullptr;
  bool appends = false;
  uint32_t tag = 0;
  uint64_t request_id = 0;
  // The driver's own.
  std::string buffer;
  size_t sent_bytes = 0;
  bool succeeded = false;
};

// The number that `digits` begins with, or 0.
uint64_t leading_number(Bytes digits);
// 256 bytes that name the request.
std::string make_record(uint64_t request_id);
// The request that the record in a reply names, or 0 if there is none.
uint64_t request_of(Bytes reply);

// These throw if the server is gone.
class Connection {
 public:
  explicit Connection(uint16_t port);
  Connection(const Connection&) = delete;
  Connection& operator=(const Connection&) = delete;
  ~Connection();

  int fd() const { return fd_; }
  void write();
  void read();

  std::string input;
  std::string output;

 private:
  int fd_;
};

class Driver {
 public:
  virtual ~Driver() = default;

  // The operation must stay where it is until it is done.
  virtual void submit(Operation& operation) = 0;
  // Sends what is queued, waits a little for replies, and handles them.
  void pump();

  std::function<void(Operation&, bool succeeded, Bytes reply)> on_done;

 protected:
  // Moves queued work into the connections' output.
  virtual void flush() {}
  // Consumes the whole replies in a connection's input.
  virtual void parse(size_t connection) = 0;

  std::deque<Connection> connections_;
};

// Each takes the leader's port.
std::unique_ptr<Driver> make_redis_driver(uint16_t port);
std::unique_ptr<Driver> make_nats_driver(uint16_t port);
std::unique_ptr<Driver> make_etcd_driver(uint16_t port);

}  // namespace metalog::peers
