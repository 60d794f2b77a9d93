// Writes to one life: its list of erasures, and the streams that are this node's.
#pragma once

#include "server/backup/continuous/point_keeper.h"
#include "server/backup/continuous/stream.h"

namespace metalog::backup {

// A node without primaries is most likely down, so its streams go to the others with its shards.
std::vector<Address> owners_of_streams(const State& state, uint32_t streams);

class Copier {
 public:
  explicit Copier(Context context) : context_(std::move(context)) {}

  const Context& context() const { return context_; }
  // The bucket isn't as this copier knew it, so the life must be chosen again.
  bool is_outdated() const { return is_outdated_ || !context_.loss.empty(); }
  void describe(wire::BackupReport& report) const;

  void receive(Address from, const Message& message);
  void tick();
  Time poll();

 private:
  struct Owned {
    std::unique_ptr<Stream> stream;
    Time since;
  };

  void list_erasures();
  void check_life();

  Context context_;
  std::map<uint32_t, Owned> streams_;
  PointKeeper points_{context_};
  Task listing_{context_.env};
  Time list_at_{};
  Task checking_{context_.env};
  Time check_at_ = context_.env.now + context_.periods.recheck;
  bool is_outdated_ = false;
};

}  // namespace metalog::backup
