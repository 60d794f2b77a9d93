// A simulated host's connection to an engine, as a dispatcher::Log. It makes one attempt at each request.
#pragma once

#include "client/request.h"
#include "server/workflows/base/log.h"
#include "sim/cluster/cluster.h"

namespace metalog::sim {

class WireLog final : public dispatcher::Log {
 public:
  // `socket` has no actor. Make another of these after each of its boots.
  WireLog(SimCluster& cluster, Host& socket, Host& engine);

  void append(const client::Batch& batch, client::Callback<client::Appended> done) override;
  void read(const client::Read& read, client::Callback<client::Page> done) override;
  void release(const client::Release& release, client::Callback<std::string> done) override;
  void held(const client::ListHeld& list, client::Callback<client::HeldPage> done) override;
  void erasures(uint64_t after, client::Callback<std::string> done) override;
  void partitions(client::Callback<std::string> done) override;
  void admin(Bytes command, client::Callback<std::string> done) override;
  void erase(const client::Erase& erase, client::Callback<std::string> done);
  void trim(const client::Trim& trim, client::Callback<std::string> done);

  // Call it in each of the host's turns. It gives up on requests that have had no answer for too long.
  Time poll();

 private:
  struct Waiting {
    Time deadline;
    std::function<void(const Message&)> on_answer;
  };

  template <class T>
  void send(const auto& operation, client::Callback<T> done);
  void fail(uint64_t number);

  SimCluster& cluster_;
  Host& socket_;
  Host& engine_;
  uint64_t requests_ = 0;
  std::map<uint64_t, Waiting> waiting_;
};

}  // namespace metalog::sim
