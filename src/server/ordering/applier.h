// Keeps a State up to date: applies the entries that publishers send, in order, and asks for those that
// don't come. It halts the node on meeting another history, since going on could renumber records.
#pragma once

#include <array>
#include <map>
#include <string>

#include "common/actor/env.h"
#include "common/wire/feed.h"
#include "server/ordering/state.h"

namespace metalog {

class Applier {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void applied(Bytes entry, const Change& change) = 0;
    virtual void jumped() = 0;
  };

  Applier(Env& env, Listener& listener, bool keeps_seq_ranges)
      : env_(env), listener_(listener), keeps_seq_ranges_(keeps_seq_ranges) {
    if (!keeps_seq_ranges) state_.stop_keeping_seq_ranges();
  }

  // `streaming`: the sender is the publisher whose stream this node takes.
  void on_update(Address from, const wire::Update& update, bool streaming);
  void on_piece(Address from, const wire::SnapshotPiece& piece);
  // `source` has this entry. It is asked, unless the entry comes by itself in a round trip or two.
  void want(MetaIndex index, Address source);
  // Halts, and is false, if it has applied that entry in another incarnation. A later entry is checked when
  // it comes.
  [[nodiscard]] bool check_incarnation(MetaIndex index, IncarnationId incarnation);
  void halt(const std::string& reason);
  void halt_on_other_history(const std::string& evidence);
  Time poll();

  const State& state() const { return state_; }
  // The tail as of an applied entry or, if that was long ago, a later one.
  SeqNum tail_at(MetaIndex index) const;
  bool halted() const { return halted_; }

 private:
  struct Download {
    Address from{};
    MetaIndex index;
    std::string bytes;
  };

  void take_entry(MetaIndex index, Bytes entry);
  void apply(Bytes entry);
  void apply_early_entries();
  void install(Bytes snapshot);
  // Halts, and is true, if a restore lies between that entry and `next`.
  bool outlives_a_restore(MetaIndex applied, const State& next);
  void ask_now(Address source);

  Env& env_;
  Listener& listener_;
  const bool keeps_seq_ranges_;
  State state_;
  bool halted_ = false;
  std::array<SeqNum, 256> tails_{};  // By index, modulo its size.

  std::map<MetaIndex, std::string> early_;  // Entries that came before their turn.
  size_t early_bytes_ = 0;
  Download download_;

  MetaIndex wanted_;
  Address source_{};
  Time ask_at_ = kNever;
  unsigned unanswered_ = 0;
};

}  // namespace metalog
