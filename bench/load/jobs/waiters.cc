// Every function waits on a tag of its own. A step appends to that tag through another engine, and its read
// latency is the time from sending the append to the waiter's waking.
#include "bench/load/function.h"
#include "bench/load/jobs/jobs.h"

namespace metalog::bench {
namespace {

constexpr client::Milliseconds kWait = 10s;

struct WaiterTags {
  explicit WaiterTags(const Plan& plan) : prefix(text(kTagPrefix, "waiter/", plan.run_name, '/')) {}

  std::string prefix;
};

class Waiter final : public Function {
 public:
  Waiter(Generator& generator, const WaiterTags& tags) : Function(generator), tags_(tags) {}

 private:
  void on_enlisted() override {
    home_ = outlet_;
    wait_on_new_tag();
  }

  void wait_on_new_tag() {
    tag_ = Name(tags_.prefix, random().next());
    cursor_ = 0;
    wait();
  }

  void wait() {
    waits_ = true;
    acknowledged_before_wait_ = appended_seq_;
    const client::Read read{.tag = tag_.view(), .after = cursor_, .wait = kWait};
    wait_call_ = send(*home_.channel, client::Read(read), clock_now(),
                      [this](const PageReply& reply) { on_page(reply); });
  }

  bool begin_step(Time due) override {
    if (!waits_) wait_on_new_tag();
    stepping_ = appending_ = true;
    id_ = Name("event-", events_++);
    append_call_ = send(generator_.detour(home_), client::Append{.tag = tag_.view(), .id = id_.view()}, due,
                        [this](const AppendReply& reply) { on_appended(reply); });
    return true;
  }

  void on_appended(const AppendReply& reply) {
    const Time now = clock_now();
    appending_ = false;
    const Flaw flaw = receive(append_call_, reply, now);
    if (flaw != nullptr) note_wrong(flaw, tag_.view(), reply);
    reply ? void(appended_seq_ = reply->seq) : void(failed_ = true);
    settle(now);
  }

  Flaw check(const client::Page& page) const {
    if (page.empty()) return "a waiter missed an acknowledged record";
    const bool expected = stepping_ && page.size() == 1 && page.begin()->id == id_.view();
    return expected && page.begin()->tag == tag_.view() ? nullptr : "a waiter got the wrong records";
  }

  void on_page(const PageReply& reply) {
    const Time now = clock_now();
    if (reply && reply->empty() && acknowledged_before_wait_ == 0 && !failed_) return wait();
    waits_ = false;
    // What came of an append that was given up says nothing.
    if (!failed_) {
      wait_call_.began = stepping_ ? append_call_.began : now;
      Flaw flaw = receive(wait_call_, reply, now);
      if (reply && flaw == nullptr) flaw = check(*reply);
      if (flaw != nullptr) note_wrong(flaw, tag_.view(), reply);
      failed_ = !reply || flaw != nullptr;
    }
    if (!failed_) {
      woken_seq_ = reply->begin()->seq;
      cursor_ = reply->next;
    }
    stepping_ ? settle(now) : void(failed_ = false);
  }

  void settle(Time now) {
    if (appending_ || waits_) return;
    if (!failed_ && woken_seq_ != appended_seq_) {
      note_wrong("the waiter got another number than the append", tag_.view(),
                 client::Appended{appended_seq_});
      failed_ = true;
    }
    stepping_ = false;
    appended_seq_ = 0;
    if (!std::exchange(failed_, false)) {
      complete_step(now);
      wait();
    }
    rest(now);
  }

  const WaiterTags& tags_;
  Outlet home_;
  Name tag_;
  Name id_;
  uint64_t events_ = 0;
  uint64_t cursor_ = 0;
  Call wait_call_;
  Call append_call_;
  uint64_t appended_seq_ = 0;
  uint64_t acknowledged_before_wait_ = 0;
  uint64_t woken_seq_ = 0;
  bool waits_ = false;
  bool stepping_ = false;
  bool appending_ = false;
  bool failed_ = false;
};

}  // namespace

std::unique_ptr<Job> make_waiters_job(const Plan& plan) {
  return std::make_unique<JobOf<Waiter, WaiterTags>>(plan);
}

}  // namespace metalog::bench
