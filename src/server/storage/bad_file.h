// A file that the loop can't go on with: a read of it has failed, or it is damaged beyond repair. A read that
// fails proves nothing, and other replicas may have the same trouble. So the loop is silent, and starts again
// as soon as the file can be read. If the trouble lasts, it starts again without the file, but only once
// every shard has enough full copies elsewhere. Without the anchor, nothing says which history the other
// files are of, so they go with it.
#pragma once

#include "server/storage/status_asker.h"

namespace metalog::storage {

class BadFile {
 public:
  // `failure` names the file. One that is `recomputable` holds nothing that the loop's other files lack.
  BadFile(Env& env, const Feed& feed, Failure failure, bool recomputable);

  void on_reply(const wire::AdminReply& reply);
  // Returns when to call it again.
  Time poll();
  std::string problem() const;

 private:
  bool is_spare(const wire::ClusterStatus& status) const;
  void read_again();
  void remove();

  Env& env_;
  const Feed& feed_;
  const Failure failure_;
  const bool recomputable_;
  StatusAsker asker_{env_, feed_};
  int reads_left_;  // That must fail before the trouble counts as lasting.
  Time read_at_{};  // It is kNever during a read, and for damage.
  bool removing_ = false;
};

}  // namespace metalog::storage
