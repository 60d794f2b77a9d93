// A simulated function: it takes one step at a time. Each job says what a step is.
#pragma once

#include "bench/load/contents.h"
#include "bench/load/generator.h"
#include "common/base/text.h"

namespace metalog::bench {

using client::clock_now;
using AppendReply = client::Reply<client::Appended>;
using PageReply = client::Reply<client::Page>;

// What is wrong with an answer, or null.
using Flaw = const char*;

class Function {
 public:
  explicit Function(Generator& generator) : generator_(generator), plan_(generator.plan()) {}
  virtual ~Function() = default;

  void enlist(size_t number);
  // False if the job has no more work. Latency counts from `due`.
  bool start(Time due);

 protected:
  // An operation on its way.
  struct Call {
    Time began;
    bool in_focus = false;
    Work work = Work::kRead;
    uint64_t known_tail = 0;  // When it was sent.
  };

  virtual void on_enlisted() {}
  // Sends the step's first operations. It must not end the step.
  virtual bool begin_step(Time due) = 0;

  Call send(Channel& channel, client::Read&& read, Time began, client::Callback<client::Page>&& done);
  // Makes the data from `seed`, which is `seed_of` the tag and the ID.
  Call send(Channel& channel, client::Append&& append, uint64_t seed, Time began,
            client::Callback<client::Appended>&& done);
  Call send(Channel& channel, const client::Append& append, Time began,
            client::Callback<client::Appended>&& done) {
    return send(channel, client::Append(append), seed_of(append.tag, append.id), began, std::move(done));
  }
  // These note the latency, and check what holds for any answer. An error that no fault explains is a flaw.
  // `check` gives a job's own flaw in each record, which comes with its seed.
  Flaw receive(const Call& call, const PageReply& reply, Time now, bool strong,
               std::invocable<const client::Record&, uint64_t> auto check);
  Flaw receive(const Call& call, const PageReply& reply, Time now, bool strong = true) {
    return receive(call, reply, now, strong, [](const client::Record&, uint64_t) { return nullptr; });
  }
  Flaw receive(const Call& call, const AppendReply& reply, Time now);
  Flaw receive(const client::Error& error, Time now);

  void note_wrong(Flaw flaw, Bytes tag, const PageReply& reply);
  void note_wrong(Flaw flaw, Bytes tag, const AppendReply& reply);
  // Counts the step as done.
  void complete_step(Time now);
  // The step began with the replay of a cold shipment, which has now ended.
  void complete_cold_resume(Time now);
  // Frees the function, whether or not the step was completed.
  void rest(Time now) { generator_.on_idle(*this, now); }

  Random& random() { return generator_.random(); }
  Totals& totals() { return generator_.meter().results().totals; }

  Generator& generator_;
  const Plan& plan_;
  Outlet outlet_;

 private:
  template <class T>
  void note_wrong(Flaw flaw, Bytes tag, const client::Reply<T>& reply, const std::string& answer);

  size_t number_ = 0;
  Timing step_;
};

Flaw Function::receive(const Call& call, const PageReply& reply, Time now, bool strong,
                       std::invocable<const client::Record&, uint64_t> auto check) {
  generator_.meter().note_operation(call.work, {call.began, now, call.in_focus});
  if (!reply) return receive(reply.error(), now);
  const client::Page& page = *reply;
  generator_.meter().note_records(page.size(), now);
  if (strong && page.upto < call.known_tail) return "the snapshot is older than an earlier answer";
  uint64_t previous = 0;
  for (const client::Record& record : page) {
    if (record.seq <= std::exchange(previous, record.seq)) return "records are out of order";
    if (record.seq > page.upto) return "a record lies beyond the snapshot";
    const uint64_t seed = seed_of(record.tag, record.id);
    if (record.tag.starts_with(kTagPrefix) && !is_data_of(seed, record.data, generator_.scratch()))
      return "a record has the wrong data";
    if (const Flaw flaw = check(record, seed)) return flaw;
  }
  generator_.note_ordered(page.upto);
  return nullptr;
}

}  // namespace metalog::bench
