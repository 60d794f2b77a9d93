// The part of Reads that waits for a record. A waiter has had its fence, so when it wakes it needs no other:
// it reads on from its last snapshot to whatever the engine has applied.
#include "server/engine/reads.h"

namespace metalog::engine {

void Reads::sleep(Read& read, Validity& validity, SeqNum snapshot) {
  release_riders(read);
  slots_.rename(read);
  recycle(read.early);
  read.query.after = snapshot;
  read.tries = {};
  read.waited = true;
  credits_.cancel(read.shard, read.loan);
  set_timer(read, read.query.wait_until);
  if (is_current(read, validity)) {
    read.stage = Stage::kSleeping;
    read.waiter_place = waiters_.add(read.shard, read.tag.fingerprint(), read.token);
    return;
  }
  read.stage = Stage::kWatching;
  (context_.state().tail() > snapshot ? woken_ : watching_).push_back(read.token);
  if (watching_.size() > 2 * slots_.size()) {
    std::erase_if(watching_, [&](Token token) { return slots_.find(token) == nullptr; });
  }
}

void Reads::stop_sleeping(const Read& read) {
  const Token moved = waiters_.remove(read.shard, read.tag.fingerprint(), read.waiter_place, read.token);
  if (moved != read.token) slots_.find(moved)->waiter_place = read.waiter_place;
}

void Reads::on_entry(const Change& change) {
  cache_.follow_erasures(context_.state().erasures().count());
  const size_t before = woken_.size();
  waiters_.on_entry(change, woken_);
  // They have seen that nothing came before this entry. Starting there, they can all share one answer.
  for (size_t i = before; i < woken_.size(); ++i) {
    Read& read = *slots_.find(woken_[i]);
    read.stage = Stage::kWatching;
    read.query.after = std::max(read.query.after, change.tail_before);
  }
  if (context_.state().tail() == change.tail_before) return;
  woken_.insert(woken_.end(), watching_.begin(), watching_.end());
  watching_.clear();
}

void Reads::on_snapshot() {
  cache_.follow_erasures(context_.state().erasures().count());
  waiters_.wake_all(woken_);
  woken_.insert(woken_.end(), watching_.begin(), watching_.end());
  watching_.clear();
  for (const Token token : woken_) {
    if (Read* read = slots_.find(token); read != nullptr && read->stage == Stage::kSleeping) {
      read->stage = Stage::kWatching;
    }
  }
}

void Reads::wake() {
  Token leader = 0;
  // Riders that are released meanwhile join the end.
  for (size_t i = 0; i < woken_.size(); ++i) {  // NOLINT(modernize-loop-convert)
    Read* read = slots_.find(woken_[i]);
    if (read == nullptr || (read->stage != Stage::kWatching && read->stage != Stage::kRiding)) continue;
    if (read->stage == Stage::kRiding) {
      resume(*read);
      continue;
    }
    read->query.least = std::max(read->query.after, context_.state().tail());
    Read* ahead = slots_.find(leader);
    if (ahead != nullptr && ahead->tag == read->tag && read->id.empty()) {
      read->stage = Stage::kRiding;
      ahead->riders.push_back(read->token);
      set_timer(*read, kNever);  // If the shard is slow, a fetch for each rider would make it slower.
    } else {
      leader = read->token;
      resume(*read);
    }
  }
  woken_.clear();
}

void Reads::resume(Read& read) {
  read.stage = Stage::kFetching;
  if (!answer_from_cache(read)) fetch(read);
}

void Reads::release_riders(Read& read) {
  woken_.insert(woken_.end(), read.riders.begin(), read.riders.end());
  read.riders = std::vector<Token>();  // A slot would otherwise keep room for its largest crowd.
}

void Reads::end_wait(Read& read) {
  SeqNum snapshot = read.query.after;
  if (read.stage == Stage::kSleeping) snapshot = std::max(snapshot, context_.state().tail());
  context_.clients.answer_page(read.caller, read.query.page(read.caller, snapshot, {}, {}, false));
  close(read);
}

}  // namespace metalog::engine
