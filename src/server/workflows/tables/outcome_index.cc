#include "server/workflows/tables/outcome_index.h"

#include <set>

#include "client/json/answers.h"
#include "common/base/json_view.h"
#include "server/workflows/tables/note_reader.h"

namespace metalog::dispatcher {
namespace {

// Labels may be unique, and each tag costs memory.
constexpr uint32_t kLabelTags = 1024;
constexpr size_t kAppendsAtOnce = 256;

std::string data_of(const IndexEntry& entry) {
  std::string labels;
  for (const uint32_t label : entry.labels) {
    if (label != 0) labels += text(labels.empty() ? "" : ",", label);
  }
  return text(R"({"id":)", json::quoted(entry.id), R"(,"labels":[)", labels, "]}");
}

}  // namespace

std::string index_tag_for(Outcome outcome, uint32_t label) {
  return text(wire::kDispatchersPrefix, name_of(outcome), label == 0 ? "" : text('/', label % kLabelTags));
}

std::optional<IndexEntry> IndexEntry::parse(const client::Record& record) {
  const auto content = json::View::of(record.data);
  IndexEntry entry{content["id"].text(), json::View::of(record.id).count()};
  size_t count = 0;
  content["labels"].for_each_element([&](const json::View& label) {
    if (count < kMostLabels) entry.labels.at(count++) = label.count();
  });
  return broken_tag_limit(entry.id) ? std::nullopt : std::optional(entry);
}

OutcomeIndex::OutcomeIndex(Context& context, TagHasher hasher, std::string note_tag)
    : context_(context), hasher_(hasher), note_tag_(std::move(note_tag)) {}

OutcomeIndex::~OutcomeIndex() = default;

void OutcomeIndex::add(const Table& table, const client::Record& result) {
  const bool is_next = taken_ >= std::exchange(added_, result.seq) && result.seq > taken_;
  if (is_next && pending_.size() < context_.options.most_unwritten_entries) take(table, result);
}

// No table is saved past what has been written, so the saved one and the later notes have all the rest.
void OutcomeIndex::catch_up() {
  if (!own_reader_) {
    own_reader_ = std::make_unique<NoteReader>(context_.log, hasher_, note_tag_);
    own_reader_->watch_results([this](const client::Record& result) {
      has_overflowed_ |= pending_.size() >= context_.options.most_unwritten_entries;
      if (!has_overflowed_ && result.seq > taken_) take(own_reader_->table(), result);
    });
  }
  is_reading_ = true;
  own_reader_->load([this, wanted = added_](const Reply<bool>& loaded) {
    if (!loaded) context_.note_error(loaded.error());
    // An erasure may have taken the last results.
    if (loaded && !has_overflowed_) taken_ = std::max(taken_, wanted);
    if (std::exchange(has_overflowed_, false) || taken_ >= added_) own_reader_.reset();
    context_.after(loaded ? 0s : Context::kPause, lifetime_.guard([this] {
      is_reading_ = false;
      go_on();
    }));
  });
}

void OutcomeIndex::take(const Table& table, const client::Record& result) {
  taken_ = result.seq;
  if (result.data == kLostResult || wire::is_dispatchers(result.tag)) return;
  const auto handle = table.labelled().empty() ? std::nullopt : table.find(result.tag);
  const LabelHashes labels = handle ? table.labels(*handle) : LabelHashes();
  const Outcome outcome = outcome_of(result.data);
  std::set<std::string> tags;
  if (outcome != Outcome::kCompleted) tags.insert(index_tag_for(outcome, 0));
  for (const uint32_t label : labels) {
    if (label != 0) tags.insert(index_tag_for(outcome, label));
  }
  for (const std::string& tag : tags)
    pending_.push_back({tag, {std::string(result.tag), result.seq, labels}});
  go_on();
}

void OutcomeIndex::after_writing(std::function<void()> action) {
  awaited_ = added_;
  action_ = std::move(action);
  go_on();
}

void OutcomeIndex::go_on() {
  for (; !pending_.empty() && pending_.front().is_written; ++written_) pending_.pop_front();
  while (sent_ < written_ + std::min(pending_.size(), kAppendsAtOnce)) write(sent_++);
  if (taken_ < added_ && !is_reading_ && pending_.empty()) catch_up();
  const uint64_t complete_upto = pending_.empty() ? taken_ : pending_.front().entry.result_seq - 1;
  if (action_ && complete_upto >= awaited_) std::exchange(action_, nullptr)();
}

void OutcomeIndex::write(uint64_t number) {
  const auto on_reply = [this, number](const Reply<client::Appended>& reply) {
    if (may_yet_succeed(reply)) {
      context_.note_error(reply.error());
      return context_.after(context_.random.between(Context::kPause, 2 * Context::kPause),
                            lifetime_.guard([this, number] { write(number); }));
    }
    pending_.at(number - written_).is_written = true;
    go_on();
  };
  const auto& [tag, entry, is_written] = pending_.at(number - written_);
  context_.log.append_one({.tag = tag, .data = data_of(entry), .id = text(entry.result_seq)},
                          lifetime_.guard(on_reply));
}

}  // namespace metalog::dispatcher
