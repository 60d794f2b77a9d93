// The hosts of a restore don't talk to each other, and each finds other erasures and fences in its old
// folders. So each new folder carries its host's findings until the metalog has them, where they add up.
// docs/protocol/backup.md has the rules.
#pragma once

#include <functional>

#include "common/actor/folder_owner.h"
#include "common/wire/carried.h"
#include "server/ordering/state.h"

namespace metalog {

// Blocking. An earlier release would ignore the file, so the folder's label keeps those out meanwhile.
Status save_carried(Env& env, const std::string& node_name, const wire::Carried& carried);
// Blocking. A missing or damaged file carries nothing.
Result<wire::Carried> load_carried(Env& env);

class Carrier {
 public:
  // Toward the leader. The message may be lost.
  using Send = std::function<void(const wire::Carried&)>;

  Carrier(Env& env, wire::Carried carried, Send send)
      : env_(env),
        send_(std::move(send)),
        left_(std::move(carried)),
        has_file_(left_.restore != IncarnationId{}) {}

  // Nothing is passed on to another history.
  bool is_under_way(const State& state) const {
    return !left_.is_empty() && state.incarnations().last_restore() == left_.restore;
  }
  // Call it every turn, with the committed State. Until a restored log is in use, it also says when nothing
  // is left. Returns when to call it again.
  Time poll(const State& state, FolderOwner& owner);

 private:
  bool drop_what_is_in_force(const State& state);
  wire::Carried next_part() const;
  void remove_file(const State& state, FolderOwner& owner);

  Env& env_;
  const Send send_;
  wire::Carried left_;
  bool has_file_;
  bool is_removing_ = false;
  Time due_at_{};
  Time insists_until_ = kNever;  // On the reach of its stumps.
};

}  // namespace metalog
