// The way of a conflict that may be a repeat. A further tag's hold can keep a record after its home tag has
// dropped the ID, and only an append whose condition holds sends that tag a link. So the others ask.
#include "server/engine/appends.h"

namespace metalog::engine {
namespace {

// A conflict needs no other shard, so one that is down may only delay it.
constexpr Duration kLongestAsking = 1s;

// The further tag with this index, and its record. Neighbours in a batch often have the same tags, and the
// last stands for them all, since a hold keeps a tag's newest records.
bool find_further_tag(Bytes records, size_t index, RecordView& record, Bytes& tag) {
  size_t count = 0;
  while (count <= index && take_record(records, record)) {
    RecordView next;
    if (Bytes rest = records; take_record(rest, next) && next.also == record.also) continue;
    record.for_each_also([&](Bytes also) { tag = count++ == index ? also : tag; });
  }
  return count > index;
}

}  // namespace

// The condition says nothing about that, since a repeat may have another than the first call had.
bool Appends::may_repeat_a_trimmed_record(const Append& append, const Check& check) const {
  return append.further_tags > 0 && append.ask_until == Time() && check.kept_from > SeqNum(1) &&
         context_.state().version() >= kThirdClusterVersion;
}

// Its credit is its home's, and appends with links to other shards need that.
void Appends::begin_asking(Append& append) {
  const Time now = context_.env.now;
  credits_for(append).cancel(append.loan);
  append.stage = Stage::kAsking;
  append.ask_until = now + std::min(kLongestAsking, (append.caller.deadline - now) / 2);
  append.timeouts = 0;
  slots_.rename(append);
  ask(append);
}

void Appends::ask(Append& append) {
  const State& state = context_.state();
  RecordView record;
  Bytes tag;
  bool is_left = false;
  // The home's primary has looked under the tags of its own shard.
  while ((is_left = find_further_tag(append.records.view(), append.asked, record, tag)) &&
         state.home_of(context_.hasher()(tag)) == append.shard)
    ++append.asked;
  if (!is_left || context_.env.now >= append.ask_until) {
    append.may_be_repeat = is_left;
    append.stage = Stage::kChecking;
    slots_.rename(append);
    set_timer(append, kNever);
    return start_check(append);
  }

  Buffer question;
  append_record(question, tag, record.id, {}, record.tag);
  const TagKey key = context_.hasher()(tag);
  const ShardState& shard = state.shard(state.home_of(key));
  wire::ShardAppend request{.primary = shard.primary,
                            .shard = state.home_of(key),
                            .epoch = shard.epoch,
                            .since = state.trims().before,
                            .forgotten_before = state.trims().forgotten_before(),
                            .records = question.view(),
                            .incarnation = state.incarnations().current_in_short(),
                            .hold = wire::HoldChange::kAsk,
                            .tenant = append.caller.tenant,
                            .tag = key};
  context_.router.fill(request.route, shard.primary, append.token);
  if (shard.epoch != Epoch())
    context_.env.send(context_.router.path_to(shard.primary, append.timeouts), request);
  set_timer(append,
            std::min(append.ask_until, context_.env.now + context_.router.timeout(append.timeouts++)));
}

// After any other answer, its timer asks again.
void Appends::on_answer_to_question(Append& append, const wire::ShardAppendReply& reply) {
  if (reply.status == wire::AppendStatus::kTrimmed)
    return refuse_as_trimmed(append, reply.seq, reply.trimmed_before);
  if (reply.status != wire::AppendStatus::kConflict) return;
  ++append.asked;
  append.timeouts = 0;
  slots_.rename(append);
  ask(append);
}

}  // namespace metalog::engine
