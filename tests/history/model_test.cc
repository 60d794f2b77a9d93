// A naive log answers random calls, one at a time. The checker must accept whatever it says, however much the
// calls' times are blurred and however many answers are lost.
#include <gtest/gtest.h>

#include <algorithm>
#include <map>

#include "checker/history/checker.h"
#include "checker/history/recorder.h"
#include "common/base/random.h"
#include "common/base/text.h"

namespace metalog::history {
namespace {

using wire::ErrorCode;

class NaiveLog {
 public:
  std::variant<wire::Appended, wire::Error> append(const wire::Append& request) {
    std::vector<RecordView> batch;
    RecordView view;
    for (Bytes rest = request.records; take_record(rest, view);) batch.push_back(view);
    for (const RecordView& record : batch) {
      for (uint64_t seq = before_; seq <= tail(); ++seq) {
        if (at(seq).tag != record.tag || at(seq).id != record.id) continue;
        if (holds(seq, batch)) return wire::Appended{.seq = SeqNum(seq), .duplicate = true};
        const auto place = static_cast<uint64_t>(&record - batch.data());
        if (seq > place && holds(seq - place, batch))
          return wire::Error{.code = ErrorCode::kTrimmed, .seq = SeqNum(before_)};
        return wire::Error{.code = ErrorCode::kIdReused, .seq = SeqNum(seq)};
      }
    }
    const SeqNum last(this->last(batch[0].tag));
    if (request.if_last.value_or(last) != last) return wire::Error{.code = ErrorCode::kConflict, .seq = last};
    for (const RecordView& record : batch) {
      records_.emplace_back(record.bytes);
      tags_[std::string(record.tag)].push_back(tail());
      record.for_each_also([&](Bytes tag) { tags_[std::string(tag)].push_back(tail()); });
    }
    return wire::Appended{.seq = SeqNum(tail() - batch.size() + 1)};
  }

  std::variant<wire::Page, wire::Error> read(const wire::Read& request) {
    const uint64_t upto = request.upto.value_or(SeqNum(tail())).value;
    if (std::max(upto, request.after.value) > tail()) {
      return wire::Error{.code = ErrorCode::kBeyondTail, .seq = SeqNum(tail())};
    }
    std::vector<uint64_t> seqs = matches(request, upto);
    if (request.backward) std::ranges::reverse(seqs);
    wire::Page page{.upto = SeqNum(upto), .next = request.backward ? request.after : SeqNum(upto)};
    const bool is_behind = is_behind_forgetting(request, upto) && (request.id.empty() || seqs.empty());
    page.more = seqs.size() > request.limit ||
                (is_behind && request.backward && !seqs.empty() && seqs.size() == request.limit);
    seqs.resize(std::min<size_t>(seqs.size(), request.limit));
    items_.clear();
    for (const uint64_t seq : seqs) {
      if (seq < before_) return wire::Error{.code = ErrorCode::kTrimmed, .seq = SeqNum(before_)};
      append_item(items_, SeqNum(seq), seq / 3, records_[seq - 1]);
      if (page.more) page.next = SeqNum(request.backward ? seq - 1 : seq);
    }
    if (is_behind && !(request.backward && page.more))
      return wire::Error{.code = ErrorCode::kTrimmed, .seq = SeqNum(before_)};
    page.items = {items_.data(), items_.size()};
    return page;
  }

  std::variant<wire::Done, wire::Error> trim(const wire::Trim& request) {
    if (request.before.value > tail() + 1)
      return wire::Error{.code = ErrorCode::kBeyondTail, .seq = SeqNum(tail())};
    before_ = std::max(before_, request.before.value);
    if (request.forget) {
      forgotten_before_ = std::max(forgotten_before_, request.before.value);
      std::erase_if(tags_, [&](const auto& tag) { return last(tag.first) < request.before.value; });
    }
    return wire::Done{};
  }

  uint64_t tail() const { return records_.size(); }
  uint64_t last(Bytes tag) const {
    const auto found = tags_.find(tag);
    return found == tags_.end() ? 0 : found->second.back();
  }

 private:
  RecordView at(uint64_t seq) const {
    RecordView record;
    Bytes bytes = records_[seq - 1];
    CHECK(take_record(bytes, record));
    return record;
  }

  bool is_behind_forgetting(const wire::Read& request, uint64_t upto) const {
    const uint64_t after = request.after.value;
    const auto tag = tags_.find(Bytes(request.tag));
    return !request.tag.empty() && 0 < after && after < upto && after + 1 < forgotten_before_ &&
           (tag == tags_.end() || tag->second.front() > after);
  }

  bool holds(uint64_t seq, const std::vector<RecordView>& batch) const {
    return std::ranges::all_of(batch, [&](const RecordView& record) {
      return seq <= tail() && records_[seq++ - 1] == record.bytes;
    });
  }

  std::vector<uint64_t> matches(const wire::Read& request, uint64_t upto) const {
    std::vector<uint64_t> seqs;
    const auto tag = tags_.find(Bytes(request.tag));
    for (uint64_t seq = request.after.value + 1; seq <= upto; ++seq) {
      if (!request.tag.empty() && (tag == tags_.end() || !std::ranges::binary_search(tag->second, seq)))
        continue;
      if (!request.id.empty() && (at(seq).tag != request.tag || at(seq).id != request.id)) continue;
      if (!request.id.empty()) seqs.clear();
      seqs.push_back(seq);
    }
    return seqs;
  }

  std::vector<std::string> records_;
  std::map<std::string, std::vector<uint64_t>, std::less<>> tags_;
  uint64_t before_ = 1;
  uint64_t forgotten_before_ = 0;
  Buffer items_;
};

class RandomCalls {
 public:
  explicit RandomCalls(uint64_t seed) : random_(seed) {}

  std::string_view history(int calls) {
    for (int i = 0; i < calls; ++i, ++now_) {
      if (random_.chance(trim_share_)) {
        trim();
      } else if (random_.chance(0.5)) {
        append();
      } else {
        read();
      }
    }
    return recorder_.text();
  }

 private:
  std::string tag() { return text("tag, ", random_.below(tag_count_)); }
  std::string id() { return text("id=", random_.below(12)); }
  SeqNum position() { return SeqNum(random_.below(log_.tail() + 3)); }

  void append() {
    const std::string home = tag();
    Buffer records;
    const std::string first_id = id();
    for (uint64_t n = 0, count = random_.chance(0.2) ? 3 : 1; n < count; ++n) {
      const std::string other = tag();
      const Bytes also[] = {other};
      append_record(records, home, first_id + std::string(n, '+'),
                    std::span(also).first(other != home && random_.chance(0.3) ? 1 : 0),
                    text(random_.below(2)));
    }
    wire::Append request{.records = {records.data(), records.size()}};
    if (random_.chance(0.5))
      request.if_last = SeqNum(random_.chance(0.6) ? log_.last(home) : position().value / 2);
    if (random_.chance(loss_)) return recorder_.add(call(), request, kNoAnswer);
    record(request, log_.append(request));
  }

  void read() {
    const std::string read_tag = random_.chance(0.8) ? tag() : "";
    const std::string read_id = !read_tag.empty() && random_.chance(0.2) ? id() : "";
    wire::Read request{.limit = static_cast<uint32_t>(random_.below(5)), .backward = random_.chance(0.4)};
    request.tag = Bytes(read_tag);
    request.id = Bytes(read_id);
    if (random_.chance(0.5)) request.after = position();
    if (random_.chance(0.3)) request.upto = std::max(request.after, position());
    record(request, log_.read(request));
  }

  void trim() {
    const wire::Trim request{.before = position(), .forget = random_.chance(0.5)};
    record(request, log_.trim(request));
  }

  Call call() { return {now_ - random_.below(blur_), now_ + random_.below(blur_)}; }

  template <class Request, class Answer>
  void record(const Request& request, const Answer& answer) {
    // A call whose answer is lost may take effect long after its caller gave up.
    if (random_.chance(loss_)) return recorder_.add({now_ - 50, now_ - 40}, request, kNoAnswer);
    std::visit([&](const auto& value) { recorder_.add(call(), request, value); }, answer);
  }

  Random random_;
  uint64_t tag_count_ = 1 + random_.below(20);
  uint64_t blur_ = 1 + random_.below(3) * random_.below(15);
  double loss_ = random_.chance(0.5) ? 0.15 : 0;
  double trim_share_ = random_.chance(0.7) ? 0.04 : 0;
  uint64_t now_ = 100;
  NaiveLog log_;
  Recorder recorder_;
};

TEST(Model, ACorrectLogIsNeverAccused) {
  for (uint64_t seed = 0; seed < 3000; ++seed) {
    RandomCalls calls(seed);
    const Result<CheckResult> verdict = check(calls.history(200));
    ASSERT_TRUE(verdict.ok()) << verdict.failure().message;
    ASSERT_TRUE(verdict->ok()) << "seed " << seed << "\n" << describe(*verdict);
    ASSERT_EQ(verdict->operations, 200);
  }
}

// Workflow steps of 2.5 reads and an append, with one stale read among them. Needs about 16 GB of memory.
TEST(Scale, DISABLED_OneStaleReadIn100MillionOperations) {
  constexpr uint64_t kSteps = 28'600'000;
  constexpr uint64_t kLiveTags = 40'000;
  Recorder recorder;
  std::vector<std::string> latest(kLiveTags);
  uint64_t now = 0;
  for (uint64_t seq = 1; seq <= kSteps; ++seq) {
    const uint64_t round = seq / kLiveTags;
    const std::string tag = "shipment/" + std::to_string(round / 20 * kLiveTags + seq % kLiveTags);
    std::string& item = latest[seq % kLiveTags];
    if (round % 20 == 0) item.clear();
    for (uint64_t n = 0; n < 2 + seq % 2; ++n, now += 2) {
      const SeqNum upto(seq == kSteps / 2 && n == 0 ? seq - 2 : seq - 1);
      recorder.add({now, now + 1}, wire::Read{.limit = 1, .backward = true, .tag = Bytes(tag)},
                   wire::Page{.upto = upto,
                              .next = SeqNum(item.empty() ? 0 : seq - kLiveTags - 1),
                              .more = !item.empty(),
                              .items = item});
    }
    Buffer record;
    append_record(record, tag, std::to_string(round), {}, tag);
    const Bytes bytes(record.data(), record.size());
    recorder.add({now, now + 1}, wire::Append{.records = bytes}, wire::Appended{.seq = SeqNum(seq)});
    now += 2;
    Buffer stored;
    append_item(stored, SeqNum(seq), seq, bytes);
    item.assign(stored.data(), stored.size());
  }
  const auto start = std::chrono::steady_clock::now();
  const CheckResult verdict = *check(recorder.text());
  std::cout << describe(verdict) << recorder.text().size() << " bytes, checked in "
            << (std::chrono::steady_clock::now() - start) / 1s << " s\n";
  EXPECT_GE(verdict.operations, 100'000'000);
  EXPECT_EQ(verdict.breach_count, 1);
}

}  // namespace
}  // namespace metalog::history
