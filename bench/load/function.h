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

  Call send(Channel& channel, client::Read read, Time began, client::Callback<client::Page> done);
  // Makes the data, which follows from the tag and the ID.
  Call send(Channel& channel, client::Append append, Time began, client::Callback<client::Appended> done);
  // These note the latency, and check what holds for any answer. An error that no fault explains is a flaw.
  Flaw receive(const Call& call, const PageReply& reply, Time now, bool strong = true);
  Flaw receive(const Call& call, const AppendReply& reply, Time now);
  Flaw receive(const client::Error& error, Time now);

  void note_wrong(Flaw flaw, Bytes tag, const PageReply& reply);
  void note_wrong(Flaw flaw, Bytes tag, const AppendReply& reply);
  // Counts the step as done.
  void complete_step(Time now);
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

}  // namespace metalog::bench
