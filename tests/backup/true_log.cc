#include "backup/true_log.h"

#include <gtest/gtest.h>

#include <set>

#include "storage/replica/messages.h"

namespace metalog::sim {
namespace {

using Records = std::map<SeqNum, TrueLog::Record>;
using wire::ErrorCode;

TrueLog::Record copy_of(const RecordView& view) {
  TrueLog::Record record{std::string(view.tag), {std::string(view.id), std::string(view.data)}};
  view.for_each_also([&](Bytes also) { record.content.also.emplace_back(also); });
  return record;
}

void expect_records(const Answer& answer, const std::vector<SeqNum>& seqs, const Records& records) {
  ASSERT_TRUE(answer.ok()) << answer;
  ASSERT_EQ(answer.seqs(), seqs);
  for (const ReadRecord& read : answer.records) {
    EXPECT_EQ(read.tag, records.at(read.seq).tag);
    EXPECT_EQ(read.id, records.at(read.seq).content.id);
  }
}

// `seqs` are all the records that have ever carried the tag. Returns its last number, as a condition sees it.
SeqNum expect_tag(Client& client, const std::string& tag, const std::vector<SeqNum>& seqs, const Trims& trims,
                  const Records& records) {
  const std::vector<SeqNum> kept(std::ranges::lower_bound(seqs, trims.before), seqs.end());
  SeqNum marker = kept.size() < seqs.size() ? seqs[seqs.size() - kept.size() - 1] : SeqNum();
  if (trims.forgotten(marker, kept.empty() ? SeqNum::max() : kept.front())) marker = {};
  if (marker != SeqNum()) {
    EXPECT_EQ(client.read(tag, marker - 1).error, ErrorCode::kTrimmed);
  }
  expect_records(client.read(tag, marker), kept, records);
  return kept.empty() ? marker : kept.back();
}

}  // namespace

TrueLog::TrueLog(SimCluster& cluster) : cluster_(cluster) {
  cluster.network().add_filter([this](const Host&, const Host&, const Message& message) {
    std::vector<Batch> batches;
    if (const auto replicate = message.as<storage::Replicate>()) batches = {replicate->batch};
    if (const auto pulled = message.as<storage::Pulled>()) batches = pulled->batches;
    for (const Batch& batch : batches) {
      if (batch.count > 0) batches_.try_emplace({batch.shard, batch.epoch, batch.first}, batch.entries);
    }
    return Treatment::kDeliver;
  });
}

Records TrueLog::records() const {
  Records numbered;
  for (ShardId id = 0; id < cluster_.state().shard_count(); ++id) {
    const ShardState& shard = cluster_.state().shard(id);
    std::vector<Record> records;
    std::deque<Streak> streaks;
    for (Offset next; next < shard.ordered.length;) {
      Bytes rest = batches_.at({id, shard.epoch_at(next), next});
      for (storage::Entry entry; storage::take_entry(rest, entry); ++next) {
        if (entry.is_record()) records.push_back(copy_of(entry.record));
        if (entry.kind == storage::EntryKind::kNumbering) CHECK(unpack_streaks(entry.numbering, streaks));
      }
    }
    streaks.insert(streaks.end(), shard.streaks.begin(), shard.streaks.end());
    for (const Streak& streak : streaks) {
      for (uint64_t i = 0; i < streak.count; ++i)
        numbered[streak.first_seq + i] = records.at(streak.first.value + i);
    }
  }
  CHECK(numbered.size() == cluster_.state().tail().value);
  return numbered;
}

void expect_log_up_to(const State& cut, const TrueLog& truth, SimCluster& cluster) {
  const Records records = truth.records();
  std::vector<SeqNum> kept;
  // A tag whose records all lie past the cut is here too, and must be new.
  std::map<std::string, std::vector<SeqNum>> tags;
  for (const auto& [seq, record] : records) {
    if (seq >= cut.trims().before && seq <= cut.tail()) kept.push_back(seq);
    std::set<std::string> carried(record.content.also.begin(), record.content.also.end());
    carried.insert(record.tag);
    for (const std::string& tag : carried) {
      std::vector<SeqNum>& seqs = tags[tag];
      if (seq <= cut.tail()) seqs.push_back(seq);
    }
  }

  Client& client = cluster.engine(0);
  ASSERT_EQ(client.tail(), cut.tail());
  EXPECT_EQ(cluster.state().trims(), cut.trims());
  expect_records(client.read("", cut.trims().before - 1), kept, records);
  std::map<std::string, SeqNum> lasts;
  for (const auto& [tag, seqs] : tags) {
    SCOPED_TRACE(tag);
    lasts[tag] = expect_tag(client, tag, seqs, cut.trims(), records);
  }
  // Other data or further tags would make it `id_reused`.
  for (const SeqNum seq : kept) {
    const Answer again = client.insist(Append{records.at(seq).tag, {records.at(seq).content}});
    ASSERT_TRUE(again.ok() && again.duplicate && again.seq == seq) << seq << ": " << again;
  }
  SeqNum next = cut.tail() + 1;
  for (const auto& [tag, last] : lasts) {
    const Answer appended = client.insist(append_of(tag, text("restored ", cut.tail()), {.if_last = last}));
    ASSERT_TRUE(appended.ok() && appended.seq == next) << tag << " after " << last << ": " << appended;
    ++next;
  }
}

}  // namespace metalog::sim
