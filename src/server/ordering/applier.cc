#include "server/ordering/applier.h"

#include <cerrno>

namespace metalog {
namespace {

constexpr unsigned kTriesForEachSource = 5;
constexpr size_t kMaxEarlyBytes = kMiB;
constexpr size_t kMaxSnapshotBytes = 1024 * kMiB;

}  // namespace

void Applier::on_update(Address from, const wire::Update& update, bool streaming) {
  if (!check_incarnation(update.newest, update.incarnation)) return;
  // A relay that has no leader may have outlived a restore, and know entries that are no longer true.
  if (role_of(from) == Role::kRelay && update.term == Term() && update.entries.empty()) return;
  const MetaIndex before = state_.index();
  Bytes entries = update.entries;
  MetaIndex index = update.first;
  for (Bytes entry; take(entries, entry); ++index) take_entry(index, entry);

  if (update.newest <= state_.index()) return;
  want(update.newest, from);
  const bool answered = state_.index() > before && from == source_;
  // A stream keeps its order, so what it has passed over is lost.
  if (answered || (streaming && unanswered_ == 0)) ask_now(from);
}

bool Applier::check_incarnation(MetaIndex index, IncarnationId incarnation) {
  if (index <= state_.index() && state_.incarnations().contradicts(incarnation, index))
    halt_on_other_history(text("they have another entry ", index));
  return !halted_;
}

void Applier::take_entry(MetaIndex index, Bytes entry) {
  if (keeps_seq_ranges_ && is_abridged(entry)) return;  // It was meant for an earlier user of this address.
  if (index == state_.index() + 1) {
    apply(entry);
    apply_early_entries();
  } else if (index > state_.index() && early_bytes_ + entry.size() < kMaxEarlyBytes && !entry.empty()) {
    if (early_.emplace(index, entry).second) early_bytes_ += entry.size();
  }
}

void Applier::apply(Bytes entry) {
  if (halted_) return;
  const Result<Change> change = state_.apply(entry);
  if (!change) return halt_on_other_history(change.failure().message);
  if (const Status known = env_.release.check_supports(state_.version()); !known)
    return halt(known.failure().message);
  if (!change->only_cut && outlives_a_restore(state_.index() - 1, state_)) return;
  CHECK(state_.tail() >= change->tail_before);
  tails_[state_.index().value % tails_.size()] = state_.tail();
  listener_.applied(entry, *change);
}

void Applier::apply_early_entries() {
  while (!early_.empty() && early_.begin()->first <= state_.index() + 1) {
    const auto entry = early_.extract(early_.begin());
    early_bytes_ -= entry.mapped().size();
    // It may have been sent before a restore. If the histories do differ, the entry that comes in its turn
    // shows it.
    if (entry.key() > state_.index() && verify_entry(entry.mapped(), state_.hash())) apply(entry.mapped());
  }
}

void Applier::on_piece(Address from, const wire::SnapshotPiece& piece) {
  if (piece.index <= state_.index() || from != source_ || piece.total_bytes > kMaxSnapshotBytes) return;
  const bool same = from == download_.from && piece.index == download_.index;
  if (!same && piece.offset_bytes == 0) {
    download_ = {from, piece.index};
  } else if (!same || piece.offset_bytes != download_.bytes.size()) {
    return;
  }
  download_.bytes += piece.piece;
  if (download_.bytes.size() >= piece.total_bytes) install(std::exchange(download_, {}).bytes);
  ask_now(from);
}

void Applier::install(Bytes snapshot) {
  Result<State> next = State::from_snapshot(snapshot, env_.release);
  if (!next && next.failure().error_number == EPROTO) return halt(next.failure().message);
  if (!next) return env_.log(Severity::kWarning, text("ignoring a snapshot: ", next.failure().message));
  if (next->index() <= state_.index() || halted_) return;
  if (state_.origin() != 0 &&
      (!next->incarnations().continues(state_.incarnations().current(), state_.index(), state_.tail()) ||
       next->tail() < state_.tail())) {
    return halt_on_other_history("a snapshot doesn't continue what this node has applied");
  }
  if (outlives_a_restore(state_.index(), *next)) return;
  state_ = std::move(*next);
  if (!keeps_seq_ranges_) state_.stop_keeping_seq_ranges();
  tails_.fill(state_.tail());
  listener_.jumped();
  apply_early_entries();
}

// What it has applied may all be in the backup. But its sockets may hold requests that name later numbers.
bool Applier::outlives_a_restore(MetaIndex applied, const State& next) {
  if (applied == MetaIndex() || !next.incarnations().restored_after(applied)) return false;
  halt("the cluster was restored from a backup while this node ran: start it again");
  return true;
}

void Applier::want(MetaIndex index, Address source) {
  if (index <= state_.index()) return;
  if (wanted_ <= state_.index()) {
    source_ = source;
    ask_at_ = env_.now + env_.frames.timeout(source);  // The entry is most likely on its way here.
    unanswered_ = 0;
    wanted_ = index;
  } else if (source == source_ || (unanswered_ > 1 && download_.bytes.empty())) {
    source_ = source;
    wanted_ = std::max(wanted_, index);
  }
}

void Applier::ask_now(Address source) {
  source_ = source;
  ask_at_ = env_.now;
  unanswered_ = 0;
}

void Applier::halt(const std::string& reason) {
  if (!std::exchange(halted_, true)) env_.halt(reason);
}

void Applier::halt_on_other_history(const std::string& evidence) {
  halt(text("the sequencers' metalog differs from the one that this node has applied up to entry ",
            state_.index(), ": ", evidence, ". If they were restored from a backup, start this node again"));
}

SeqNum Applier::tail_at(MetaIndex index) const {
  CHECK(index <= state_.index());
  return state_.index() - index < tails_.size() ? tails_[index.value % tails_.size()] : state_.tail();
}

Time Applier::poll() {
  if (wanted_ <= state_.index()) return kNever;
  if (env_.now < ask_at_) return ask_at_;
  // An answer can be large, and another would only queue behind it.
  const Time again = env_.now + env_.frames.timeout(source_, unanswered_ + 2);
  if (unanswered_ > 0 && env_.peers.is_in_transit(source_, env_.now)) return ask_at_ = again;
  if (unanswered_++ == kTriesForEachSource) {  // The next update from anyone starts over.
    wanted_ = MetaIndex();
    download_ = {};
    return kNever;
  }
  if (download_.from != source_) download_ = {};
  env_.send(source_,
            wire::CatchUp{state_.index(), download_.index, download_.bytes.size(), !keeps_seq_ranges_});
  return ask_at_ = again;
}

}  // namespace metalog
