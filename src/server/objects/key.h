// Combines the operations that wait for one key. The engine has no reducer, so it gives one of their callers
// a turn: that caller runs all that are meant for the same reducer, and one append commits the result.
#pragma once

#include <list>

#include "server/objects/object.h"
#include "server/objects/state.h"

namespace metalog::objects {

// An older request may be a stray attempt, of a call that ended so long ago that its ID is free again. So
// only its own caller may run it.
inline constexpr Duration kOldestToShare = 10s;

struct Apply {
  Operation operation;
  uint64_t version = 0;
  std::optional<uint64_t> after{};  // As in `search`.
  Time arrived_after{};
  // Callers that give the same one run the same code. If it is empty, nobody else is known to.
  std::string reducer{};
};

class Key final : public Object {
 public:
  Key(World& world, std::string key) : Object(world), cell_(world, kStateKind, std::move(key)) {}

  void apply(Apply apply, CallPtr call);
  bool awaits(const KeyTurn& turn) const { return turn_ == turn; }
  // Each is for a turn that it awaits. After `abandon_turn`, every caller runs only its own operation.
  void commit(Commit commit, CallPtr call);
  void abandon_turn();

  Task<Done> run() override;

 private:
  struct Waiter : Apply {
    CallPtr call;
    std::optional<uint64_t> absent_upto{};  // No record up to here has its ID.
    bool runs_only_itself = false;          // Nobody else is given its operation.
    bool is_in_turn = false;
    bool is_split_off = false;  // Nobody waits for its turn.
  };
  using Waiters = std::vector<Waiter*>;

  Task<Done> serve_round();
  // Answers the repeats, and leaves the others with an `absent_upto` or an error.
  Task<Done> look_for_repeats(const Waiters& waiters);
  // False if nobody is left to take it.
  bool give_turn(const KeyState& key, const Waiters& waiters);
  Task<Done> await_commit(uint64_t last);
  Task<Done> watch_for_others(uint64_t last);
  Task<Done> append(const KeyState& key, const Waiters& waiters, Time began);
  void split(const KeyState& key, const Waiters& waiters);
  void drop_ended();

  Cell cell_;
  std::list<Waiter> waiters_;
  uint64_t floor_ = 0;
  // This object has written every record from `others_last_`, exclusive, to `own_last_`, and has held their
  // IDs against its waiters. So a search that reached the former needn't be repeated.
  uint64_t others_last_ = 0;
  uint64_t own_last_ = 0;
  unsigned losses_ = 0;          // In a row.
  std::optional<KeyTurn> turn_;  // Until it is committed or abandoned.
  bool is_overtaken_ = false;
  Commit commit_;
  CallPtr committer_;
};

}  // namespace metalog::objects
