// The part of Reads that waits for a record. A waiter has had its barrier, so when it wakes it needs no
// other: it reads on from its last snapshot to whatever the engine has applied.
#include "server/engine/reads.h"

namespace metalog::engine {

void Reads::sleep(Read& read, const Validity& validity, SeqNum snapshot) {
  forget_fetches(read);
  read.query.after = snapshot;
  read.waited = true;
  slots_.set_timer(read, read.query.wait_until);
  waiters_.expect(read.shard);
  const Offset length = context_.state().shard(read.shard).ordered.length;
  if (!validity.open_links &&
      !context_.feed.hints().may_have_tag(read.shard, validity.clear, length, read.tag.fingerprint())) {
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
  waiters_.wake_all(woken_);
  woken_.insert(woken_.end(), watching_.begin(), watching_.end());
  watching_.clear();
  for (const Token token : woken_) {
    if (Read* read = slots_.find(token); read != nullptr && read->stage == Stage::kSleeping) {
      read->stage = Stage::kWatching;
    }
  }
}

// Those of one tag ask the same, so their fetches merge.
void Reads::wake() {
  for (const Token token : woken_) {
    Read* read = slots_.find(token);
    if (read == nullptr || read->stage != Stage::kWatching) continue;
    read->query.least = std::max(read->query.after, context_.state().tail());
    read->stage = Stage::kFetching;
    read->query.renew_deadline(read->caller, context_.env.now);
    fetch(*read);
  }
  woken_.clear();
}

void Reads::refuse_sleepers() {
  const Refusal refusal = vigil_.refusal();
  slots_.for_each([&](Read& read) {
    if (read.stage == Stage::kSleeping || read.stage == Stage::kWatching) refuse(read, refusal);
  });
}

void Reads::end_wait(Read& read) {
  SeqNum snapshot = read.query.after;
  if (read.stage == Stage::kSleeping) snapshot = std::max(snapshot, context_.state().tail());
  context_.clients.answer_page(read.caller, read.query.page(read.caller, snapshot, {}, {}, false));
  close(read);
}

}  // namespace metalog::engine
