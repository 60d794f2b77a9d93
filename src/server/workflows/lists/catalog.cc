#include "server/workflows/lists/catalog.h"

#include "common/base/json_view.h"
#include "server/workflows/base/fan_out.h"
#include "server/workflows/base/log_time.h"
#include "server/workflows/history/standing.h"
#include "server/workflows/roster/routing.h"

namespace metalog::dispatcher {
namespace {

using Candidate = Candidates::Candidate;

constexpr size_t kMostSearchesOfATenant = 32;
constexpr size_t kMostPlainTags = 50'000;
// Before a slice's beginning. It follows all IDs, so an engine of 0.5.0 takes it for the listing's end.
constexpr Bytes kSliceCursor = "\U0010FFFF$workflows/held/";

std::optional<uint64_t> slice_of(Bytes cursor) {
  if (!cursor.starts_with(kSliceCursor)) return std::nullopt;
  return json::View::of(cursor.substr(kSliceCursor.size())).count();
}

// Any tag may use the ID `input`. The SDKs have named their format ever since they have held histories.
bool begins_sdks_round(const client::Record& record) {
  return begins_round(record) &&
         (record.id != kInputId || json::View::of(record.data)["workflow_format"].exists());
}

}  // namespace

void Catalog::search(uint32_t tenant, Query query, Callback<Candidates> done,
                     std::function<bool()> is_abandoned) {
  if (searches_[tenant] == kMostSearchesOfATenant) {
    return done(client::Error{.code = ErrorCode::kOverloaded,
                              .retry = true,
                              .message = "this tenant has too many listings under way"});
  }
  ++searches_[tenant];
  waiting_.push(tenant, {tenant, std::move(query), std::move(done), std::move(is_abandoned)});
  begin_next();
}

void Catalog::begin_next() {
  for (;;) {
    if (current_ || waiting_.size() == 0) return;
    current_ = waiting_.take();
    if (!current_->is_abandoned()) break;
    answer(client::Error{.message = "nobody waits for this listing"});
  }
  if (!readers_.empty()) return begin();
  log_.partitions([this](const Reply<std::string>& reply) {
    if (!reply) return finish(reply.error());
    layout_ = decode<wire::Partitions>(*reply).value_or(wire::Partitions());
    for (const std::string& tag : layout_.note_tags) {
      if (!tag.empty()) readers_.emplace_back(log_, layout_.hasher, tag);
    }
    readers_.empty() ? finish(client::Error{.retry = true, .message = "the engine knows no partitions yet"})
                     : begin();
  });
}

// A bulk call's idle times count up to its date, since it began before the first record that follows that.
void Catalog::begin() {
  const Query& query = current_->query;
  if (!query.idle_for_ms) return find_candidates();
  const auto date = query.upto == UINT64_MAX ? std::nullopt : std::optional(query.upto);
  read_time_after(log_, date, [this, idle_for_ms = *query.idle_for_ms](const Reply<uint64_t>& now_ms) {
    if (!now_ms) return finish(now_ms.error());
    current_->query.idle_since_ms = *now_ms - std::min(*now_ms, idle_for_ms);
    find_candidates();
  });
}

void Catalog::find_candidates() {
  const Query& query = current_->query;
  if (!query.wants_ended()) return scan_tables();
  search_ended(log_, layout_, query, [this](const Reply<Candidates>& reply) { finish(reply); });
}

void Catalog::scan_tables() {
  lowest_.clear();
  page_ = {.routing = current_->query.routing, .idle_since_ms = current_->query.idle_since_ms};
  slice_.reset();
  const std::optional<uint64_t> slice = slice_of(current_->query.cursor);
  const auto load = [this, slice](size_t index, const FanOut::Finish& loaded) {
    readers_[index].load([this, slice, index, loaded](const Reply<bool>& reply) {
      if (!reply) return loaded(reply.error());
      // After a gap, it knows no workflow's state.
      if (!slice && !readers_[index].has_met_gap()) scan(readers_[index]);
      loaded({});
    });
  };
  FanOut::run(readers_.size(), load, [this, slice](const std::optional<client::Error>& error) {
    if (error) return finish(*error);
    slice ? walk_slice(*slice) : walk_held_tags();
  });
}

void Catalog::scan(const NoteReader& reader) {
  const Query& query = current_->query;
  const Table& table = reader.table();
  // A saved table may be a census's, which takes checkpoints for starts.
  const uint64_t last_start = std::max(query.upto, reader.saved_position());
  std::array<bool, kPhases> phases{};
  for (size_t phase = 0; phase < kPhases; ++phase) phases.at(phase) = query.wants(static_cast<Phase>(phase));
  const unsigned least_failures = query.wants_halted() ? 1 : 0;
  const auto consider = [&](Table::Handle handle) {
    const Workflow& workflow = table.at(handle);
    if (!phases.at(static_cast<size_t>(workflow.phase)) || workflow.failures < least_failures ||
        workflow.active_s > query.idle_since_ms / 1000 || workflow.started > last_start)
      return;
    if (may_be_on_page(workflow.id())) put_on_page(workflow.id(), workflow.started, table.version(handle));
  };
  if (query.labels.empty()) return table.for_each(consider);
  const LabelHashes wanted = hashes_of(query.labels, layout_.hasher);
  for (const auto& [handle, labels] : table.labelled()) {
    if (has_all(labels, wanted)) consider(handle);
  }
}

// Without a function nobody holds the notes, so a trim may have taken a workflow's start.
void Catalog::walk_held_tags() {
  walk_.reset();
  if (std::ranges::all_of(readers_, &NoteReader::is_whole)) return finish_page({});
  walk_.emplace(log_, layout_.note_tags.size(), current_->query.prefix,
                HeldWalk::Visitor{std::bind_front(&Catalog::check_held, this),
                                  std::bind_front(&Catalog::finish_page, this)});
}

// Only a start gives labels, and a start is a note.
void Catalog::go_on_to_unnoted() {
  const Query& query = current_->query;
  const bool may_want = query.wants(Phase::kSelfRun) && query.labels.empty() && !query.wants_schedules &&
                        query.wants_version("");
  may_want && !walk_ && page_.cursor.empty() ? walk_slice(0) : finish(page_);
}

void Catalog::walk_slice(uint64_t from) {
  slice_ = from;
  unnoted_.clear();
  const auto on_end = [this](const std::optional<client::Error>& error) {
    error ? finish(*error) : finish_slice();
  };
  walk_.emplace(log_, layout_.note_tags.size(), current_->query.prefix,
                HeldWalk::Visitor{std::bind_front(&Catalog::check_held, this), on_end}, from);
}

void Catalog::finish_slice() {
  std::optional<uint64_t> rest = walk_->rest();
  for (const auto& [high, candidate] : unnoted_) {
    if (rest && high >= *rest) break;
    if (std::ranges::count(page_.found, candidate.id, &Candidate::id) > 0) continue;
    page_.found.size() < current_->query.limit ? page_.found.push_back(candidate) : void(rest = high);
  }
  std::ranges::sort(page_.found, {}, &Candidate::id);
  if (rest) page_.cursor = text(kSliceCursor, *rest);
  finish(page_);
}

void Catalog::check_held(const client::HeldTag& held) {
  const std::string& tag = held.tag;
  if (!may_be_on_page(tag)) return;
  const NoteReader& reader =
      *std::ranges::find(readers_, layout_.note_tags.at(layout_.home_of(tag)), &NoteReader::note_tag);
  if (!reader.has_met_gap() && reader.table().find(tag)) return;
  if (reader.is_whole()) return check_unnoted(held);
  is_schedule(tag) ? put_on_page(tag, 0, "") : check_standing(tag);
}

// Most are keys, queues and the like, which may be long. A workflow has its input, or else has given up all
// before its checkpoint or its untaken signals.
void Catalog::check_unnoted(const client::HeldTag& held) {
  const uint64_t hash = hash64(text(held.first, '/', held.tag), held.records);
  if (held.records == 0 || plain_tags_.contains(hash)) return;
  if (plain_tags_.size() >= kMostPlainTags) plain_tags_.clear();
  walk_->add([this, held, hash](const HeldWalk::Finish& checked) {
    const auto on_first = [=, this](const Reply<client::Page>& page) {
      if (!page && page.error().code != ErrorCode::kTrimmed) return checked(page.error());
      const std::optional<client::Record> first = page ? page->first() : std::nullopt;
      // If that record is gone too, a checkpoint may just have come.
      const bool may_be_workflow =
          !page || (first && (begins_sdks_round(*first) || wire::is_note(first->id)));
      may_be_workflow ? check_standing(held.tag) : void(plain_tags_.insert(hash));
      checked({});
    };
    log_.read(client::Read::by_id(held.tag, kInputId), [=, this](const Reply<client::Page>& input) {
      if (input || input.error().code != ErrorCode::kTrimmed) return on_first(input);
      log_.read({.tag = held.tag, .after = held.first - 1, .limit = 1}, on_first);
    });
  });
}

void Catalog::check_standing(const std::string& tag) {
  walk_->add([this, tag](const HeldWalk::Finish& checked) {
    read_standing_of_any_tag(log_, tag, [=, this](const Reply<Standing>& standing) {
      if (!standing) return checked(standing.error());
      const Query& query = current_->query;
      if (standing->state == Standing::State::kLive && (standing->dispatched || standing->is_self_run()) &&
          query.wants(standing->dispatched ? standing->phase.value_or(Phase::kRunning) : Phase::kSelfRun) &&
          std::ranges::includes(standing->traits.labels, query.labels) && may_be_on_page(tag))
        put_on_page(tag, standing->round, standing->traits.version);
      checked({});
    });
  });
}

// It keeps one more than the limit, which shows whether there is a further page.
bool Catalog::may_be_on_page(Bytes id) const {
  const Query& query = current_->query;
  if (slice_) return query.wants_id(id);
  return (lowest_.size() <= query.limit || id < lowest_.front().id) && id > query.cursor &&
         query.wants_id(id);
}

void Catalog::put_on_page(Bytes id, uint64_t begun_by, Bytes version) {
  const Query& query = current_->query;
  if (!query.wants_version(version)) return;
  if (query.wants_counts) {
    const Function* function = query.routing->function_for(id, version);
    if (function == nullptr && version.empty()) return;
    return void(++page_.counts[{function != nullptr ? function->prefix : query.prefix,
                                std::string(or_none(version))}]);
  }
  const Candidate candidate{
      .id = std::string(id), .may_be_later = begun_by > query.upto, .version = std::string(version)};
  if (slice_) return void(unnoted_.emplace(layout_.hasher(id).high, candidate));
  lowest_.size() > current_->query.limit ? void(std::ranges::pop_heap(lowest_, {}, &Candidate::id))
                                         : void(lowest_.emplace_back());
  lowest_.back() = candidate;
  std::ranges::push_heap(lowest_, {}, &Candidate::id);
}

void Catalog::finish_page(const std::optional<client::Error>& error) {
  if (error) return finish(*error);
  std::ranges::sort_heap(lowest_, {}, &Candidate::id);
  if (lowest_.size() > current_->query.limit) {
    lowest_.pop_back();
    page_.cursor = lowest_.back().id;
  }
  page_.found = std::exchange(lowest_, {});
  if (current_->query.action == BulkAction::kNone) return go_on_to_unnoted();
  recent_.read(layout_.note_tags, current_->query.upto, [this](const auto& failure) {
    if (failure) return finish(*failure);
    recent_.add_to(page_, current_->query);
    go_on_to_unnoted();
  });
}

void Catalog::finish(const Reply<Candidates>& reply) {
  answer(reply);
  begin_next();
}

void Catalog::answer(const Reply<Candidates>& reply) {
  const Search search = *std::exchange(current_, std::nullopt);
  if (--searches_.at(search.tenant) == 0) searches_.erase(search.tenant);
  search.done(reply);
}

}  // namespace metalog::dispatcher
