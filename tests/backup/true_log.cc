#include "backup/true_log.h"

#include <gtest/gtest.h>

#include <functional>
#include <set>

#include "server/storage/replica/messages.h"

namespace metalog::sim {
namespace {

using Records = std::map<SeqNum, TrueLog::Record>;
using wire::ErrorCode;

TrueLog::Record copy_of(const RecordView& view) {
  TrueLog::Record record{std::string(view.tag), {std::string(view.id), std::string(view.data)}};
  view.for_each_also([&](Bytes also) { record.content.also.emplace_back(also); });
  return record;
}

std::set<std::string> tags_of(const TrueLog::Record& record) {
  std::set<std::string> tags(record.content.also.begin(), record.content.also.end());
  tags.insert(record.tag);
  return tags;
}

void expect_records(const Answer& answer, const std::vector<SeqNum>& seqs, const Records& records) {
  ASSERT_TRUE(answer.ok()) << answer;
  ASSERT_EQ(answer.seqs(), seqs);
  for (const ReadRecord& read : answer.records) {
    EXPECT_EQ(read.tag, records.at(read.seq).tag);
    const TrueLog::Record& record = records.at(read.seq);
    EXPECT_EQ(read.id, record.erased ? kErasedId : record.content.id);
  }
}

// A release's logged date may be later than the true one, if the same forgettings spare its tag.
bool may_stand_for(const State& cut, SeqNum logged, SeqNum date) {
  return date <= logged && std::ranges::none_of(cut.id_window().at_forgettings, [&](SeqNum id_point) {
           return date < id_point && id_point <= logged;
         });
}

// A backup may fall between the request for a forgetting and its entry. The restored cluster then orders it.
struct OwedForgetting {
  SeqNum before;
  SeqNum id_point;
};

// `seqs` are all the records that have ever carried the tag. Returns its last number, as a condition sees it.
SeqNum expect_tag(Client& client, const std::string& tag, const std::vector<SeqNum>& seqs, const Trims& trims,
                  const storage::Hold& hold, const Records& records, const Watcher& watcher,
                  const OwedForgetting& owed) {
  const std::vector<SeqNum> kept(std::ranges::lower_bound(seqs, hold.kept_from(trims.before)), seqs.end());
  SeqNum marker = kept.size() < seqs.size() ? seqs[seqs.size() - kept.size() - 1] : SeqNum();
  const SeqNum first = kept.empty() ? SeqNum::max() : kept.front();
  if (hold.keeps_records() ? marker < hold.forgotten_before()
                           : watcher.is_forgotten(trims, hold.ended_at(), marker, first))
    marker = {};
  if (kept.empty() && !hold.keeps_records() && marker < owed.before && hold.ended_at() < owed.id_point)
    marker = {};
  if (marker != SeqNum()) {
    EXPECT_EQ(client.read(tag, marker - 1).error, ErrorCode::kTrimmed);
  }
  SeqNum after = marker;
  for (const SeqNum seq : kept) {
    const TrueLog::Record& record = records.at(seq);
    if (record.tag != tag || !record.erased) continue;
    after = seq;
    const Answer refused = client.read(tag, seq - 1);
    EXPECT_EQ(refused.error, ErrorCode::kTrimmed) << seq << ": " << refused;
  }
  expect_records(client.read(tag, after), {std::ranges::upper_bound(kept, after), kept.end()}, records);
  return kept.empty() ? marker : kept.back();
}

}  // namespace

TrueLog::TrueLog(SimCluster& cluster) : cluster_(cluster) {
  cluster.network().add_filter([this](const Host&, const Host&, const Message& message) {
    for (const Erasures& listed = cluster_.state().erasures(); erasures_.size() < listed.count();)
      erasures_.push_back(listed.at(erasures_.size() + 1));
    std::vector<Batch> batches;
    if (const auto replicate = message.as<storage::Replicate>()) batches = {replicate->batch};
    if (const auto pulled = message.as<storage::Pulled>()) batches = pulled->batches;
    for (const Batch& batch : batches) {
      if (batch.count > 0) batches_.try_emplace({batch.shard, batch.epoch, batch.first}, batch.entries);
    }
    return Treatment::kDeliver;
  });
}

std::vector<storage::Entry> TrueLog::entries(ShardId id) const {
  const ShardState& shard = cluster_.state().shard(id);
  std::vector<storage::Entry> all;
  while (Offset(all.size()) < shard.ordered.length) {
    const Offset next(all.size());
    for (Bytes rest = batches_.at({id, shard.epoch_at(next), next}); !rest.empty();)
      CHECK(storage::take_entry(rest, all.emplace_back()));
  }
  return all;
}

std::vector<SeqNum> TrueLog::numbers(ShardId id) const {
  const ShardState& shard = cluster_.state().shard(id);
  std::deque<SeqRange> seq_ranges;
  for (const storage::Entry& entry : entries(id)) {
    if (entry.kind == storage::EntryKind::kNumbering) CHECK(unpack_seq_ranges(entry.numbering, seq_ranges));
  }
  seq_ranges.insert(seq_ranges.end(), shard.seq_ranges.begin(), shard.seq_ranges.end());
  std::vector<SeqNum> seqs(shard.ordered.records.value);
  for (const SeqRange& seq_range : seq_ranges) {
    for (uint64_t i = 0; i < seq_range.count; ++i)
      seqs.at(seq_range.first.value + i) = seq_range.first_seq + i;
  }
  return seqs;
}

Records TrueLog::records(const State& cut) const {
  Records numbered;
  for (ShardId id = 0; id < cluster_.state().shard_count(); ++id) {
    const std::vector<SeqNum> seqs = numbers(id);
    auto seq = seqs.begin();
    for (const storage::Entry& entry : entries(id)) {
      if (entry.is_record()) numbered[*seq++] = copy_of(entry.record);
    }
  }
  CHECK(numbered.size() == cluster_.state().tail().value);
  std::map<TagKey, SeqNum> erased;
  for (const Erasure& erasure : std::span(erasures_).first(std::max(cut.erasures().count(), later_erasures)))
    erased[erasure.tag] = std::max(erased[erasure.tag], erasure.upto);
  for (auto& [seq, record] : numbered) record.erased = seq <= erased[cluster_.key_of(record.tag)];
  return numbered;
}

std::map<TagKey, storage::Hold> TrueLog::holds(const State& cut) const {
  std::map<TagKey, storage::Hold> holds;
  std::map<TagKey, std::set<SeqNum>> copying_forward;
  std::map<std::pair<TagKey, SeqNum>, std::vector<SeqNum>> true_dates;  // Of releases, by their last record.
  for (const auto& [seq, record] : records(cut)) {
    for (const std::string& tag : tags_of(record)) copying_forward[cluster_.key_of(tag)].insert(seq);
  }
  for (ShardId id = 0; id < cut.shard_count(); ++id) {
    const std::vector<SeqNum> seqs = numbers(id);
    Ordinal next;
    std::vector<storage::Entry> before_cut = entries(id);
    before_cut.resize(cut.shard(id).ordered.length.value);
    for (const storage::Entry& entry : before_cut) {
      if (entry.is_record()) ++next;
      if (entry.kind != storage::EntryKind::kHold) continue;
      const auto& [change, tag, last, point, known, holder, ended_at] = entry.hold;
      storage::Hold& hold = holds[tag];
      // This entry is no release: it gives an earlier one's date, which the watcher knows by itself.
      if (change == wire::HoldChange::kEnd && ended_at > point) {
        EXPECT_TRUE(std::ranges::any_of(true_dates[{tag, last}],
                                        std::bind_front(may_stand_for, std::cref(cut), ended_at)))
            << "no release has the date " << ended_at;
      } else if (change == wire::HoldChange::kEnd) {
        hold.on_release(last);
        const SeqNum then = cluster_.watcher().trim_point_at(id, Offset(&entry - before_cut.data()));
        if (last < then) hold.on_passed_end(then, last);
        true_dates[{tag, last}].push_back(then);
      }
      if (change == wire::HoldChange::kGiveUp) hold.on_give_up(SeqNum::max(), last);
      if (change == wire::HoldChange::kRelease) hold.on_release(seqs[next.value]);
      if (change != wire::HoldChange::kHold && change != wire::HoldChange::kHoldIfNew) continue;
      const Trims& then = cluster_.watcher().trims_at(seqs[next.value]);
      const std::set<SeqNum>& own = copying_forward.at(tag);
      const auto kept = own.lower_bound(then.before);
      const bool forgotten = kept != own.begin() &&
                             cluster_.watcher().is_forgotten(then, hold.ended_at(), *std::prev(kept), *kept);
      if (change == wire::HoldChange::kHoldIfNew) {
        hold.on_trim(then.before);
        if (!forgotten || *kept != seqs[next.value] || hold.keeps_records()) continue;
      }
      hold.on_hold(seqs[next.value], then.before, forgotten ? then.before : SeqNum(), holder);
    }
  }
  for (auto& [tag, hold] : holds) hold.on_trim(cut.trims().before);
  return holds;
}

void expect_log_of(const backup::Manifest& manifest, const TrueLog& truth, SimCluster& cluster) {
  const State& cut = manifest.state;
  const Records records = truth.records(cut);
  std::vector<SeqNum> kept;
  // A tag whose records all lie past the cut is here too, and must be new.
  std::map<std::string, std::vector<SeqNum>> tags;
  for (const auto& [seq, record] : records) {
    if (seq >= cut.trims().before && seq <= cut.tail()) kept.push_back(seq);
    for (const std::string& tag : tags_of(record)) {
      std::vector<SeqNum>& seqs = tags[tag];
      if (seq <= cut.tail()) seqs.push_back(seq);
    }
  }

  Client& client = cluster.engine(0);
  ASSERT_EQ(client.tail(), cut.tail());
  OwedForgetting owed;
  if (const Trims& trims = cluster.state().trims();
      cut.id_window().forget_wanted > std::max(cut.trims().forgotten_before(), SeqNum(1))) {
    owed.before = cut.id_window().forget_wanted;
    ASSERT_TRUE(cluster.run_until("the forgetting", [&] { return trims.forgotten_before() >= owed.before; }));
    EXPECT_EQ(trims.before, cut.trims().before);
    EXPECT_EQ(trims.forgettings.back(), (Forgetting{cut.tail(), owed.before}));
    owed.id_point = cluster.state().id_window().at_forgettings.back();
  } else {
    EXPECT_EQ(trims, cut.trims());
  }
  expect_records(client.read("", cut.trims().before - 1), kept, records);
  auto holds = truth.holds(cut);
  const auto hold_of = [&](const std::string& tag) { return holds[cluster.key_of(tag)]; };
  std::map<std::string, SeqNum> lasts;
  for (const auto& [tag, seqs] : tags) {
    SCOPED_TRACE(tag);
    lasts[tag] = expect_tag(client, tag, seqs, cut.trims(), hold_of(tag), records, truth.watcher(), owed);
  }
  // Other data or further tags would make it `id_reused`.
  for (const auto& [seq, record] : records) {
    if (seq < hold_of(record.tag).kept_from(cut.trims().before) || seq > cut.tail()) continue;
    const Answer again = client.insist(Append{record.tag, {record.content}});
    if (record.erased && again.error == ErrorCode::kTrimmed) continue;
    ASSERT_TRUE(!record.erased && again.ok() && again.duplicate && again.seq == seq) << seq << ": " << again;
  }
  SeqNum next = cut.tail() + 1;
  for (const auto& [tag, last] : lasts) {
    const Answer appended = client.insist(append_of(tag, text("restored ", cut.tail()), {.if_last = last}));
    ASSERT_TRUE(appended.ok() && appended.seq == next) << tag << " after " << last << ": " << appended;
    ++next;
  }
}

}  // namespace metalog::sim
