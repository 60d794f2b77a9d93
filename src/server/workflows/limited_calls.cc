#include "server/workflows/limited_calls.h"

#include <deque>

#include "server/workflows/notes.h"
#include "server/workflows/run_trace.h"

namespace metalog::dispatcher {
namespace {

constexpr uint32_t kFirstPageRecords = 64;
constexpr uint32_t kPageRecords = 1024;
// The limits are shut meanwhile.
constexpr size_t kMostPages = 32;

// The calls under a step's eighth claim leave no record, and nor do most of their failures.
bool is_shared(const RunTrace::Claim& claim) { return claim.name.ends_with("/8"); }

class Reading : public std::enable_shared_from_this<Reading> {
 public:
  Reading(Context& context, std::string id, Duration timeout, std::function<void(const LimitedCalls&)> done)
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

  // Places come with a suspension, and any number of signals may follow that.
  void on_page(const client::Page& page) {
    bool is_enough = !page.more || ++pages_ == kMostPages;
    for (const client::Record& record : page) {
      calls_.last = std::max(calls_.last, record.seq);
      if (record.tag != id_ || record.id.starts_with(wire::kSignalPrefix)) continue;
      const bool is_suspension = record.id.starts_with(kSuspendPrefix);
      is_enough |= is_suspension && record.time_ms + timeout_ms_ < context_.log_time_ms();
      const bool needs_data = is_suspension || without_round(record.id).starts_with(kClaimPrefix);
      records_.push_front(
          {record.seq, record.time_ms, std::string(record.id), std::string(needs_data ? record.data : "")});
    }
    if (is_enough) return finish();
    upto_ = page.next;
    if (limit_ == kFirstPageRecords && !has_met_trim_) limit_ = kPageRecords;
    read();
  }

  // A page that reaches what a checkpoint has released fails whole.
  void on_error(const client::Error& error) {
    has_met_trim_ = true;
    limit_ /= 2;
    error.code == ErrorCode::kTrimmed&& limit_ > 0 ? read() : finish();
  }

  void finish() {
    // Only a run that follows a suspension with a limit can have places.
    RunTrace trace{.has_ended = true};
    std::map<uint64_t, Suspension> suspensions;
    for (const Kept& record : records_) {
      trace.take({.seq = record.seq, .time_ms = record.time_ms, .id = record.id, .data = record.data});
      if (record.id.starts_with(kSuspendPrefix))
        trace.has_ended = (suspensions[record.seq] = Suspension::parse(record.data)).limit.empty();
      if (record.id.starts_with(kFailurePrefix))
        std::erase_if(trace.claims, [](const auto& it) { return !is_shared(it.second); });
    }
    calls_.awaits_place = !trace.has_ended;
    const uint64_t now_ms = context_.log_time_ms();
    for (const auto& [step, claim] : trace.claims) {
      const uint64_t called_ms = is_shared(claim) && calls_.awaits_place ? now_ms : claim.time_ms;
      if (called_ms + timeout_ms_ <= now_ms) continue;
      const Suspension& admitted = std::prev(suspensions.upper_bound(claim.seq))->second;
      LimitedCalls::Under& under = calls_.by_limit[admitted.limit];
      if (under.places < admitted.places) ++under.places;
      under.after = std::min(under.after, claim.seq - 1);
      under.until_ms = std::max(under.until_ms, called_ms + timeout_ms_);
    }
    done_(calls_);
  }

  Context& context_;
  const std::string id_;
  const uint64_t timeout_ms_;
  const std::function<void(const LimitedCalls&)> done_;
  std::optional<uint64_t> upto_;
  uint32_t limit_ = kFirstPageRecords;
  size_t pages_ = 0;
  bool has_met_trim_ = false;
  std::deque<Kept> records_;  // Oldest first.
  LimitedCalls calls_;
};

}  // namespace

void read_limited_calls(Context& context, const std::string& id, Duration timeout,
                        std::function<void(const LimitedCalls&)> done) {
  std::make_shared<Reading>(context, id, timeout, std::move(done))->read();
}

}  // namespace metalog::dispatcher
