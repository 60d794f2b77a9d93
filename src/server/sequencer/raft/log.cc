#include "server/sequencer/raft/log.h"

#include <algorithm>
#include <cerrno>

#include "common/wire/panel.h"

namespace metalog::raft {
namespace {

// A follower that lags by more committed entries than this gets a snapshot.
constexpr size_t kMaxKeptBytes = 8 * kMiB;

// What one write says.
struct Body {
  Term term;
  Bytes snapshot;  // Only in a checkpoint.
  MetaIndex commit;
  MetaIndex first;
  std::vector<Bytes> entries;  // These replace the log from `first` on. A snapshot may cover some.
};

// Then the salvage refuses any log that lacks an entry of the earlier chunks.
bool show_all_before_as_committed(std::span<const std::string> row) {
  const std::optional<Body> first = decode<Body>(row.front());
  const std::optional<Body> last = decode<Body>(row.back());
  return first && last && last->commit + 1 >= first->first;
}

}  // namespace

Log::Log(Env& env, LogOptions options)
    : release_(env.release), options_(options), file_(env, options.file_bytes, [this] {
        CHECK(!in_flight_.empty() && in_flight_.front().term >= durable_.term);
        durable_ = in_flight_.front();
        in_flight_.pop_front();
        ++finished_writes_;
      }) {}

Status Log::recover() {
  const Result<LogFile::Bodies> bodies = file_.recover(show_all_before_as_committed);
  if (!bodies) return bodies.failure();
  Status replayed;
  for (const std::string& body : bodies->in_sequence) {
    if (replayed) replayed = replay(body);
    if (!replayed) add_to_salvage(body);
  }
  if (!replayed && replayed.failure().error_number == EPROTO) return replayed;
  for (const std::string& body : bodies->others) add_to_salvage(body);
  durable_ = written_ = {term_, last()};
  written_commits_term_ = committed_.term();
  owes_commit_ = false;
  return {};
}

void Log::add_to_salvage(Bytes bytes) {
  const std::optional<Body> body = decode<Body>(bytes);
  if (!body) return;
  term_ = std::max(term_, body->term);
  salvage_.note_commit(body->commit);
  for (size_t i = 0; i < body->entries.size(); ++i) {
    const Bytes entry = body->entries[i];
    if (entry.size() <= kEntryHeaderBytes) continue;
    if (body->first + i > last() || header_of(entry).term > last_term()) salvage_.add(body->first + i, entry);
  }
}

std::vector<Bytes> Log::newest_entries(MetaIndex after) const {
  std::vector<Bytes> newest = salvage_.newest(after);
  size_t size_bytes = 0;
  for (MetaIndex index = last(); index > std::max(after, base_) && size_bytes < kEnoughSalvageBytes;
       index = index - 1)
    size_bytes += newest.emplace_back(at(index)).size();
  return newest;
}

std::vector<Bytes> Log::entries_after(MetaIndex index) const {
  std::vector<Bytes> entries;
  index = std::max(index, base_);
  for (size_t size_bytes = 0; index < last() && size_bytes < kEnoughSalvageBytes;)
    size_bytes += entries.emplace_back(at(++index)).size();
  return entries;
}

Status Log::replay(Bytes bytes) {
  const Failure unfit{"a chunk doesn't continue the metalog"};
  const std::optional<Body> body = decode<Body>(bytes);
  if (!body) return unfit;
  term_ = body->term;
  if (!body->snapshot.empty()) {
    Result<State> state = State::from_snapshot(body->snapshot, release_);
    if (!state) return state.failure();
    install(std::move(*state));
    put_earlier(body->first, body->entries);
  } else if (body->first <= commit()) {
    return unfit;
  }
  if (body->first > last() + 1) return unfit;
  MetaIndex index = body->first;
  for (const Bytes entry : body->entries) {
    if (index > commit() && !put(index, entry)) return unfit;
    ++index;
  }
  while (commit() < std::min(body->commit, last())) {
    if (Status status = commit_next(); !status) return status;
  }
  return {};
}

Status Log::apply_next(State& state) const {
  if (const Result<Change> change = state.apply(at(state.index() + 1)); !change) return change.failure();
  return release_.check_supports(state.version());
}

std::optional<Entry> Log::change_at(MetaIndex index) const {
  return is_cut(at(index)) ? std::nullopt : decode_entry(at(index));
}

Result<State> Log::tip() const {
  State tip = committed_;
  while (tip.index() < last()) {
    if (const Status status = apply_next(tip); !status) return status.failure();
  }
  return tip;
}

std::vector<Member> Log::members() const {
  for (MetaIndex index = last(); index > commit(); index = index - 1) {
    const std::optional<Entry> entry = change_at(index);
    if (!entry) continue;
    if (const auto* membership = std::get_if<entry::Membership>(&*entry)) return membership->members;
    if (const auto* founding = std::get_if<entry::Founding>(&*entry)) return founding->members;
  }
  return committed_.members();
}

bool Log::admits(const entry::Boot& voter, MetaIndex its_commit) const {
  BootId named = committed_.boot_of(voter.address);
  for (MetaIndex index = commit() + 1; index <= last(); ++index) {
    const std::optional<Entry> entry = change_at(index);
    if (!entry) continue;
    std::span<const entry::Boot> boots;
    if (const auto* start = std::get_if<entry::TermStart>(&*entry)) boots = start->admitted;
    if (const auto* registration = std::get_if<entry::Registration>(&*entry))
      boots = {&registration->boot, 1};
    const auto found = std::ranges::find(boots, voter.address, &entry::Boot::address);
    if (found == boots.end() || found->id == named) continue;
    if (index > its_commit) return false;
    named = found->id;
  }
  return named == voter.id;
}

bool Log::put(MetaIndex index, Bytes entry) {
  CHECK(index > commit() && index <= last() + 1);
  if (!verify_entry(entry, hash_at(index - 1)) || is_abridged(entry)) return false;
  if (index <= last()) {
    if (at(index) == entry) return true;
    truncate(index - 1);
  }
  entries_.emplace_back(entry);
  entry_bytes_ += entry.size();
  return true;
}

void Log::truncate(MetaIndex index) {
  for (; last() > std::max(index, commit()); entries_.pop_back()) entry_bytes_ -= entries_.back().size();
  forget_writes_after(last());
}

Status Log::commit_next() {
  // An election by all waits for the witnesses of the panel before, until it knows this one to be committed.
  owes_commit_ |= names_witnesses(at(commit() + 1));
  return apply_next(committed_);
}

void Log::install(State state) {
  forget_writes_after(commit());
  committed_ = std::move(state);
  base_ = committed_.index();
  base_hash_ = committed_.hash();
  entries_.clear();
  entry_bytes_ = 0;
}

void Log::put_earlier(MetaIndex first, std::span<const Bytes> entries) {
  for (; base_ > first && base_ - first < entries.size(); base_ = base_ - 1) {
    const Bytes entry = entries[base_ - first];
    const Bytes before = entries[base_ - first - 1];
    if (before.size() <= kEntryHeaderBytes) return;
    const std::optional<EntryHeader> header = verify_entry(entry, header_of(before).hash);
    if (!header || header->hash != base_hash_ || is_abridged(entry)) return;
    entries_.emplace_front(entry);
    entry_bytes_ += entry.size();
    base_hash_ = header_of(before).hash;
  }
}

MetaIndex Log::reach_back(MetaIndex index) const {
  for (size_t size_bytes = 0; index > base_ && size_bytes < wire::kWitnessedBytes; index = index - 1)
    size_bytes += at(index).size();
  return index;
}

void Log::forget_writes_after(MetaIndex index) {
  written_.last = std::min(written_.last, index);
  durable_.last = std::min(durable_.last, index);
  for (Point& point : in_flight_) point.last = std::min(point.last, index);
}

void Log::drop_old_entries() {
  while (base_ < commit() &&
         (entry_bytes_ > kMaxKeptBytes || commit() - base_ > options_.snapshot_every_entries)) {
    base_hash_ = hash_at(base_ + 1);
    entry_bytes_ -= entries_.front().size();
    entries_.pop_front();
    ++base_;
  }
}

void Log::flush() {
  drop_old_entries();
  CHECK(base_ <= commit() && commit() <= last());
  CHECK(durable_.last <= written_.last && written_.last <= last());
  // No entry may follow a term's first, and then each start would leave a longer tail that seems uncommitted.
  owes_commit_ |= written_commits_term_ != committed_.term();
  if (written_.term == term_ && written_.last == last() && !owes_commit_) return;
  const bool checkpoint = file_.needs_checkpoint() || written_.last < base_ ||
                          commit() - checkpoint_ >= options_.snapshot_every_entries;
  if (!file_.can_write(checkpoint)) return;

  const std::string snapshot = checkpoint ? committed_.snapshot() : "";
  if (checkpoint) checkpoint_ = commit();
  Body body{term_, snapshot, commit(), (checkpoint ? commit() : written_.last) + 1};
  if (checkpoint && committed_.version() >= kThirdClusterVersion) body.first = reach_back(commit()) + 1;
  for (MetaIndex index = body.first; index <= last(); ++index) body.entries.push_back(at(index));
  written_ = {term_, last()};
  written_commits_term_ = committed_.term();
  owes_commit_ = false;
  in_flight_.push_back(written_);
  file_.write(encoded(body), checkpoint);
}

}  // namespace metalog::raft
