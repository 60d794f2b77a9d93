#include "server/workflows/limits/limited_calls.h"

#include <deque>

#include "common/base/json_view.h"
#include "server/workflows/history/notes.h"

namespace metalog::dispatcher {
namespace {

constexpr uint32_t kFirstPageRecords = 64;
constexpr uint32_t kPageRecords = 1024;
// The limits are shut meanwhile.
constexpr size_t kMostPages = 32;

class Reading : public std::enable_shared_from_this<Reading> {
 public:
  Reading(Context& context, std::string id, Duration timeout, Callback<LimitedCalls> done)
      : context_(context), id_(std::move(id)), timeout_ms_(timeout / 1ms), done_(std::move(done)) {}

  void read() {
    context_.log.read({.tag = id_, .upto = upto_, .limit = limit_, .backward = true},
                      [self = shared_from_this()](const Reply<client::Page>& page) {
                        page ? self->on_page(*page) : self->on_error(page.error());
                      });
  }

 private:
  struct Kept {
    uint64_t seq = 0;
    uint64_t time_ms = 0;
    std::string id;
    std::string data;
  };

  // Places come with a suspension, and any number of signals may follow that. A shared claim may be far
  // older, but its step has been waiting at the limit ever since.
  void on_page(const client::Page& page) {
    bool is_enough = !page.more || ++pages_ == kMostPages;
    for (const client::Record& record : page) {
      calls_.last = std::max(calls_.last, record.seq);
      oldest_ = record.seq;
      calls_.oldest_ms = record.time_ms;
      if (record.tag != id_ || record.id.starts_with(wire::kSignalPrefix)) continue;
      const Bytes name = without_round(record.id);
      const bool is_suspension = record.id.starts_with(kSuspendPrefix);
      has_old_suspension_ |= is_suspension && record.time_ms + timeout_ms_ < context_.log_time_ms();
      is_enough |= has_old_suspension_ && (is_suspension ? Suspension::parse(record.data).limit.empty()
                                                         : name.starts_with(kStepPrefix));
      const bool needs_data = is_suspension || name.starts_with(kClaimPrefix);
      records_.push_front(
          {record.seq, record.time_ms, std::string(record.id), std::string(needs_data ? record.data : "")});
    }
    if (calls_.last == 0) calls_.lost_before = oldest_;
    if (is_enough) return finish();
    upto_ = page.next;
    if (limit_ == kFirstPageRecords && !has_met_trim_) limit_ = kPageRecords;
    read();
  }

  // A page that reaches what a checkpoint has released fails whole.
  void on_error(const client::Error& error) {
    if (error.code != ErrorCode::kTrimmed) return done_(error);
    has_met_trim_ = true;
    limit_ /= 2;
    if (limit_ > 0) return read();
    calls_.lost_before = oldest_;
    finish();
  }

  void finish() {
    // Only a run that follows a suspension with a limit can have places.
    RunTrace trace{.has_ended = true};
    std::map<uint64_t, Suspension> suspensions;
    uint64_t left_limit_ms = 0;
    for (const Kept& record : records_) {
      const bool was_at_limit = !trace.has_ended;
      trace.take({.seq = record.seq, .time_ms = record.time_ms, .id = record.id, .data = record.data});
      calls_.has_result |= record.id == wire::kResultId;
      if (without_round(record.id).starts_with(kClaimPrefix)) calls_.last_claim = record.seq;
      if (record.id.starts_with(kSuspendPrefix) && !calls_.has_result) {
        trace.has_ended = (suspensions[record.seq] = Suspension::parse(record.data)).limit.empty();
        calls_.ended_runs.insert(json::View::of(record.data)["call"].count());
      }
      if (was_at_limit && trace.has_ended) left_limit_ms = record.time_ms;
      // A failure is noted only once its call's places are free.
      if (record.id.starts_with(kFailurePrefix))
        std::erase_if(trace.claims, [](const auto& it) { return it.place == 0 && !it.is_shared(); });
    }
    calls_.awaits_place = !trace.has_ended;
    const uint64_t now_ms = context_.log_time_ms();
    for (const RunTrace::Claim& claim : trace.claims) {
      const uint64_t called_ms = !claim.is_shared()    ? claim.time_ms
                                 : calls_.awaits_place ? now_ms
                                                       : left_limit_ms;
      if (called_ms + timeout_ms_ <= now_ms) continue;
      const auto& [seq, suspension] = *std::prev(suspensions.upper_bound(claim.seq));
      LimitedCalls::Admission& admission = calls_.admissions[seq];
      admission.limit = suspension.limit;
      admission.places = suspension.places;
      admission.claims.push_back(claim);
      admission.until_ms = std::max(admission.until_ms, called_ms + timeout_ms_);
    }
    done_(calls_);
  }

  Context& context_;
  const std::string id_;
  const uint64_t timeout_ms_;
  const Callback<LimitedCalls> done_;
  std::optional<uint64_t> upto_;
  uint32_t limit_ = kFirstPageRecords;
  size_t pages_ = 0;
  uint64_t oldest_ = UINT64_MAX;
  bool has_met_trim_ = false;
  bool has_old_suspension_ = false;
  std::deque<Kept> records_;  // Oldest first.
  LimitedCalls calls_;
};

}  // namespace

void read_limited_calls(Context& context, const std::string& id, Duration timeout,
                        Callback<LimitedCalls> done) {
  std::make_shared<Reading>(context, id, timeout, std::move(done))->read();
}

}  // namespace metalog::dispatcher
