// Jobs that end when their work is done: filling the log, replaying tags, and scanning the whole log.
#include <atomic>
#include <numeric>

#include "bench/load/function.h"
#include "bench/load/jobs/data_set.h"
#include "bench/load/jobs/jobs.h"
#include "common/base/hash.h"
#include "common/wire/client.h"
#include "metalog/cursor.h"

namespace metalog::bench {
namespace {

// Deals the numbers 0, 1, 2... to the functions of all processes.
struct Tasks {
  explicit Tasks(const Plan& plan)
      : data(plan.settings), stride(plan.processes()), next(plan.settings.index) {}

  std::optional<uint64_t> take(uint64_t count) {
    const uint64_t task = next.fetch_add(stride, std::memory_order_relaxed);
    return task < count && !failed ? std::optional(task) : std::nullopt;
  }

  const DataSet data;
  const uint64_t stride;
  std::atomic<uint64_t> next;
  std::atomic<bool> failed = false;  // An operation was given up, so the rest would be too.
};

class FillFunction final : public Function {
 public:
  FillFunction(Generator& generator, Tasks& tasks) : Function(generator), tasks_(tasks) {}

 private:
  bool begin_step(Time due) override {
    const auto record = tasks_.take(tasks_.data.records());
    if (!record) return false;
    const DataSet::Place place = tasks_.data.place_of(*record);
    tag_ = tasks_.data.tag_name(place.tag);
    const Name id = DataSet::id_of(place.index);
    const Bytes also = tasks_.data.common_tag();
    client::Append append{.tag = tag_.view(), .id = id.view(), .also = {&also, also.empty() ? 0U : 1U}};
    if (plan_.settings.hold && place.index == 0) append.hold = client::Hold::kHold;
    call_ = send(*outlet_.channel, append, due, [this](const AppendReply& reply) { on_appended(reply); });
    return true;
  }

  void on_appended(const AppendReply& reply) {
    const Time now = clock_now();
    // A fill may be run again, to finish it.
    if (reply && reply->duplicate) call_.known_tail = 0;
    if (const Flaw flaw = receive(call_, reply, now)) note_wrong(flaw, tag_.view(), reply);
    reply ? complete_step(now) : void(tasks_.failed = true);
    rest(now);
  }

  Tasks& tasks_;
  Name tag_;
  Call call_;
};

// A step pages through one snapshot.
class PagingFunction : public Function {
 public:
  PagingFunction(Generator& generator, Tasks& tasks) : Function(generator), tasks_(tasks) {}

 protected:
  void start_paging(client::Read range, Time due) {
    range.limit = wire::kMaxPageRecords;
    cursor_ = client::Cursor::snapshot(range);
    last_seq_ = range.after;
    read_page(due);
  }

  virtual Flaw check(const client::Record& record, uint64_t previous_seq) = 0;
  virtual Flaw check_end(const client::Page& last_page, uint64_t last_seq) = 0;

  Tasks& tasks_;

 private:
  void read_page(Time began) {
    call_ = send(*outlet_.channel, cursor_.read(), began, [this](const PageReply& reply) { on_page(reply); });
  }

  Flaw check_page(const client::Page& page) {
    for (const client::Record& record : page) {
      if (record.seq <= last_seq_) return "a record is repeated";
      if (const Flaw flaw = check(record, std::exchange(last_seq_, record.seq))) return flaw;
    }
    return cursor_.done() ? check_end(page, last_seq_) : nullptr;
  }

  // Asks for the next page, if there is one, so that the servers fetch it while this one is checked.
  bool read_ahead(const client::Page& page, Time now) {
    const uint64_t after = cursor_.read().after;
    cursor_.advance(page);
    if (cursor_.done() || page.next <= after) return false;
    read_page(now);
    outlet_.channel->session().flush();
    return true;
  }

  void on_page(const PageReply& reply) {
    const Time now = clock_now();
    if (std::exchange(abandoned_, false)) return rest(now);
    const Call call = call_;
    const bool strong = !cursor_.read().upto;
    const bool goes_on = reply && read_ahead(*reply, now);
    Flaw flaw = receive(call, reply, now, strong);
    if (reply && flaw == nullptr)
      flaw = goes_on || cursor_.done() ? check_page(*reply) : "the cursor doesn't advance";
    if (flaw != nullptr) {
      note_wrong(flaw, cursor_.read().tag, reply);
      abandoned_ = goes_on;
    } else if (!reply) {
      tasks_.failed = true;
    } else if (!goes_on) {
      complete_step(clock_now());
    }
    if (!goes_on) rest(clock_now());
  }

  bool abandoned_ = false;  // The page on its way is of no use.
  client::Cursor cursor_ = client::Cursor::snapshot({});
  uint64_t last_seq_ = 0;
  Call call_;
};

class ReplayFunction final : public PagingFunction {
 public:
  ReplayFunction(Generator& generator, Tasks& tasks) : PagingFunction(generator, tasks) {}

 private:
  // A prime. Stepping by it visits every tag once, in an order that the disk can't foresee.
  static constexpr uint64_t kStride = (uint64_t{1} << 61) - 1;

  bool begin_step(Time due) override {
    const DataSet& data = tasks_.data;
    const auto task = tasks_.take(plan_.settings.replays > 0 ? plan_.settings.replays : data.tags());
    if (!task) return false;
    const __uint128_t position = __uint128_t{*task} * kStride + hash64({}, plan_.settings.seed);
    tag_ = data.tag_name(static_cast<uint64_t>(position % data.tags()));
    found_.assign(data.records_per_tag(), false);
    start_paging({.tag = tag_.view()}, due);
    return true;
  }

  // A tag's records were appended at once, so they may be in any order. The hot tag has others too.
  Flaw check(const client::Record& record, uint64_t /*previous_seq*/) override {
    if (record.tag != tag_.view()) return "a record has another tag";
    const auto index = DataSet::index_of(record.id);
    if (!index || *index >= found_.size()) return nullptr;
    if (found_[*index]) return "a request ID has two records";
    found_[*index] = true;
    return nullptr;
  }

  Flaw check_end(const client::Page& /*last_page*/, uint64_t /*last_seq*/) override {
    const bool whole = std::find(found_.begin(), found_.end(), false) == found_.end();
    return whole ? nullptr : "a record is missing, unless `bench fill` had other settings";
  }

  Name tag_;
  std::vector<bool> found_;
};

class ScanFunction final : public PagingFunction {
 public:
  ScanFunction(Generator& generator, Tasks& tasks) : PagingFunction(generator, tasks) {}

 private:
  bool begin_step(Time due) override {
    if (std::exchange(started_, true)) return false;
    const Settings& settings = plan_.settings;
    start_paging(
        {.after = settings.after, .upto = settings.upto, .prefix = settings.prefix, .share = settings.share},
        due);
    return true;
  }

  Flaw check(const client::Record& record, uint64_t previous_seq) override {
    return is_filtered() || record.seq == previous_seq + 1 ? nullptr : "the sequence numbers have a gap";
  }

  Flaw check_end(const client::Page& last_page, uint64_t last_seq) override {
    return (is_filtered() ? last_page.next : last_seq) == last_page.upto
               ? nullptr
               : "the scan ended before its snapshot did";
  }

  bool is_filtered() const { return !plan_.settings.prefix.empty() || plan_.settings.share.count > 1; }

  bool started_ = false;
};

}  // namespace

std::unique_ptr<Job> make_fill_job(const Plan& plan) {
  return std::make_unique<JobOf<FillFunction, Tasks>>(plan);
}

std::unique_ptr<Job> make_replay_job(const Plan& plan) {
  return std::make_unique<JobOf<ReplayFunction, Tasks>>(plan);
}

std::unique_ptr<Job> make_scan_job(const Plan& plan) {
  return std::make_unique<JobOf<ScanFunction, Tasks>>(plan);
}

}  // namespace metalog::bench
