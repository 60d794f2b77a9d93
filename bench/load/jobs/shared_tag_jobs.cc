// Two jobs whose steps are a few operations on shared tags, sent together: the simple step, and the hot tag.
#include "bench/load/jobs/data_set.h"
#include "bench/load/jobs/jobs.h"
#include "bench/load/shared_tags.h"

namespace metalog::bench {
namespace {

class SharedTagFunction : public Function {
 public:
  SharedTagFunction(Generator& generator, SharedTags& tags) : Function(generator), tags_(tags) {}

 protected:
  void append(Channel& channel, Time due) {
    Pending& pending = add_pending();
    const Name tag = tags_.name(pending.tag);
    const Name id(plan_.run_name, random().next());
    pending.call = send(channel, client::Append{.tag = tag.view(), .id = id.view()}, due,
                        [this, &pending](const AppendReply& reply) {
                          const Time now = clock_now();
                          const Flaw flaw = receive(pending.call, reply, now);
                          if (reply) tags_.note(pending.tag, {reply->seq, plan_.unix_ms(pending.call.began)});
                          settle(pending, flaw, reply, now);
                        });
  }

  void read_latest(Time due) {
    Pending& pending = add_pending();
    const Name tag = tags_.name(pending.tag);
    pending.known = tags_.newest(pending.tag);
    pending.call = send(*outlet_.channel, client::Read::latest(tag.view()), due,
                        [this, &pending](const PageReply& reply) { on_latest(pending, reply); });
  }

 private:
  struct Pending {
    size_t tag = 0;
    SharedTags::Newest known;
    Call call;
  };

  Pending& add_pending() {
    Pending& pending = pending_.at(unanswered_++);
    pending.tag = tags_.draw(random());
    return pending;
  }

  void on_latest(const Pending& pending, const PageReply& reply) {
    const Time now = clock_now();
    Flaw flaw = receive(pending.call, reply, now);
    if (tags_.explains(pending.known, reply)) return settle(pending, nullptr, PageReply(client::Page()), now);
    if (reply && flaw == nullptr) flaw = tags_.check_latest(pending.tag, pending.known, *reply, now);
    settle(pending, flaw, reply, now);
  }

  template <class T>
  void settle(const Pending& pending, Flaw flaw, const client::Reply<T>& reply, Time now) {
    if (flaw != nullptr) note_wrong(flaw, tags_.name(pending.tag).view(), reply);
    failed_ |= flaw != nullptr || !reply;
    if (--unanswered_ > 0) return;
    if (!std::exchange(failed_, false)) complete_step(now);
    rest(now);
  }

  SharedTags& tags_;
  std::array<Pending, 4> pending_;
  size_t unanswered_ = 0;
  bool failed_ = false;
};

struct MillionTags : SharedTags {
  explicit MillionTags(const Plan& plan)
      : SharedTags(plan, text(kTagPrefix, "key/", plan.run_name, '/'), 1'000'000) {}
};

class SimpleFunction final : public SharedTagFunction {
 public:
  using SharedTagFunction::SharedTagFunction;

 private:
  bool begin_step(Time due) override {
    append(*outlet_.channel, due);
    for (int reads = random().chance(0.5) ? 2 : 3; reads > 0; --reads) read_latest(due);
    return true;
  }
};

// The first tag of the data set, so that `fill` can give it a long history.
struct HotTag : SharedTags {
  explicit HotTag(const Plan& plan) : SharedTags(plan, DataSet(plan.settings).prefix(), 1) {}
};

class HotTagFunction final : public SharedTagFunction {
 public:
  using SharedTagFunction::SharedTagFunction;

 private:
  bool begin_step(Time due) override {
    // An engine would know of an append that went through itself, however far it lagged.
    if (random().chance(plan_.settings.write_fraction)) append(generator_.detour(outlet_), due);
    read_latest(due);
    return true;
  }
};

}  // namespace

std::unique_ptr<Job> make_simple_job(const Plan& plan) {
  return std::make_unique<JobOf<SimpleFunction, MillionTags>>(plan);
}

std::unique_ptr<Job> make_hot_tag_job(const Plan& plan) {
  return std::make_unique<JobOf<HotTagFunction, HotTag>>(plan);
}

}  // namespace metalog::bench
