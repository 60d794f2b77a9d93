#include "bench/load/function.h"

#include "common/wire/record.h"

namespace metalog::bench {
namespace {

// It follows from the seed, so that a record which is sent again is the same.
size_t record_bytes_of(const Settings& settings, uint64_t seed) {
  Random random(seed ^ settings.record_bytes << 32);
  const double bytes = static_cast<double>(settings.record_bytes) * draw(settings.sizes, random);
  return std::clamp(static_cast<size_t>(bytes), kLeastDataBytes, kMaxDataBytes);
}

}  // namespace

void Function::enlist(size_t number) {
  number_ = number;
  outlet_ = generator_.outlet_for(number_);
  on_enlisted();
}

bool Function::start(Time due) {
  outlet_ = generator_.outlet_for(number_);
  step_ = {.began = due};
  return begin_step(due);
}

void Function::complete_step(Time now) {
  step_.ended = now;
  generator_.meter().note_step(step_);
}

void Function::complete_cold_resume(Time now) {
  generator_.meter().note_cold_resume({step_.began, now, step_.in_focus});
}

Function::Call Function::send(Channel& channel, client::Read&& read, Time began,
                              client::Callback<client::Page>&& done) {
  const Call call{began, plan_.in_focus(read.tag), Work::kRead, generator_.known_tail()};
  step_.in_focus |= call.in_focus;
  read.timeout = generator_.patience(began);
  channel.read(read, std::move(done));
  return call;
}

Function::Call Function::send(Channel& channel, client::Append&& append, uint64_t seed, Time began,
                              client::Callback<client::Appended>&& done) {
  Call call{began, plan_.in_focus(append.tag), Work::kAppend, generator_.known_tail()};
  for (const Bytes tag : append.also) {
    call.in_focus |= plan_.in_focus(tag);
    if (plan_.shard_of(tag) != plan_.shard_of(append.tag)) call.work = Work::kSpanningAppend;
  }
  step_.in_focus |= call.in_focus;
  append.data = make_data(generator_.scratch(), seed, record_bytes_of(plan_.settings, seed));
  append.timeout = generator_.patience(began);
  channel.append(append, std::move(done));
  return call;
}

Flaw Function::receive(const Call& call, const AppendReply& reply, Time now) {
  generator_.meter().note_operation(call.work, {call.began, now, call.in_focus});
  if (!reply) return receive(reply.error(), now);
  if (reply->seq <= call.known_tail) return "a new record is numbered below an earlier answer";
  // A retry by the client or the engine explains it, so it is only counted.
  if (reply->duplicate) ++totals().duplicates_on_first_send;
  generator_.note_ordered(reply->seq);
  return nullptr;
}

Flaw Function::receive(const client::Error& error, Time now) {
  using enum client::ErrorCode;
  if (error.code == kConflict || error.code == kIdReused || error.code == kTrimmed ||
      error.code == kBeyondTail) {
    return "this error can't be right";
  }
  generator_.meter().note_error(error, now);
  return nullptr;
}

template <class T>
void Function::note_wrong(Flaw flaw, Bytes tag, const client::Reply<T>& reply, const std::string& answer) {
  generator_.meter().results().note_wrong_answer(
      text(tag.empty() ? "the log" : tag, " at Unix ms ", plan_.unix_ms(clock_now()), ": ", flaw, " (",
           reply ? answer : text(describe(reply.error()), ", seq ", reply.error().seq), ")"));
}

void Function::note_wrong(Flaw flaw, Bytes tag, const PageReply& reply) {
  std::string answer;
  if (reply) answer = text(reply->size(), " records, upto ", reply->upto, ", next ", reply->next);
  if (reply && !reply->empty()) answer += text(", the first has seq ", reply->begin()->seq);
  note_wrong(flaw, tag, reply, answer);
}

void Function::note_wrong(Flaw flaw, Bytes tag, const AppendReply& reply) {
  note_wrong(flaw, tag, reply, reply ? text("seq ", reply->seq, reply->duplicate ? ", duplicate" : "") : "");
}

}  // namespace metalog::bench
