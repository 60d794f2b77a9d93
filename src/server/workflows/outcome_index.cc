#include "server/workflows/outcome_index.h"

#include <set>

#include "client/json/answers.h"
#include "common/base/json_view.h"

namespace metalog::dispatcher {
namespace {

// Labels may be unique, and each tag costs memory.
constexpr uint32_t kLabelTags = 1024;
constexpr size_t kAppendsAtOnce = 256;
constexpr size_t kMostPending = 250'000;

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

void OutcomeIndex::add(const Table& table, const client::Record& result) {
  if (result.data == kLostResult || wire::is_dispatchers(result.tag)) return;
  const auto handle = table.labelled().empty() ? std::nullopt : table.find(result.tag);
  const LabelHashes labels = handle ? table.labels(*handle) : LabelHashes();
  const Outcome outcome = outcome_of(result.data);
  std::set<std::string> tags;
  if (outcome != Outcome::kCompleted) tags.insert(index_tag_for(outcome, 0));
  for (const uint32_t label : labels) {
    if (label != 0) tags.insert(index_tag_for(outcome, label));
  }
  // Workflows must go on while a shard of the index is down.
  if (!tags.empty() && pending_.size() >= kMostPending)
    return context_.note_error(
        {.message = "lists of ended workflows will lack some, since their index is too far behind"});
  for (const std::string& tag : tags)
    pending_.push_back({tag, {std::string(result.tag), result.seq, labels}});
  go_on();
}

void OutcomeIndex::after_writing(std::function<void()> action) {
  awaited_ = written_ + pending_.size();
  action_ = std::move(action);
  go_on();
}

void OutcomeIndex::go_on() {
  for (; !pending_.empty() && pending_.front().is_written; ++written_) pending_.pop_front();
  while (sent_ < written_ + std::min(pending_.size(), kAppendsAtOnce)) write(sent_++);
  if (action_ && written_ >= awaited_) std::exchange(action_, nullptr)();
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
