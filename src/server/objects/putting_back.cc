#include "server/objects/putting_back.h"

#include "client/json/answers.h"
#include "server/objects/queue.h"

namespace metalog::objects {
namespace {

using client::Appended;
using client::Page;

constexpr size_t kMostReadsAtOnce = 64;

// The number of the newest such letter after the record that has the ID, or zero.
Task<Reply<uint64_t>> find_taken_letter(World& world, const RepeatedPut& put) {
  Cell cell(world, kQueueKind, dead_letters_of(put.queue));
  const Reply<Snapshot> snapshot = co_await cell.look();
  if (!snapshot) co_return snapshot.error();
  const Reply<QueueValue> value = value_in<QueueValue>(*snapshot);
  if (!value) co_return value.error();
  uint64_t first = 0;
  if (!failed_with(put.verdict, ErrorCode::kTrimmed))
    first = put.verdict ? put.verdict->seq : put.verdict.error().seq;
  std::vector<OpenJob> taken = value->prompt.open;
  std::erase_if(taken, [&](const OpenJob& letter) { return letter.deliveries == 0 || letter.seq <= first; });
  const std::string tag = items_of(cell.tag());
  while (!taken.empty()) {
    std::vector<std::pair<uint64_t, Task<Reply<Page>>>> reads;
    for (; !taken.empty() && reads.size() < kMostReadsAtOnce; taken.pop_back())
      reads.emplace_back(taken.back().seq,
                         world.read({.tag = tag, .after = taken.back().seq - 1, .limit = 1}));
    for (const auto& read : reads) {
      const Reply<Page> page = co_await read.second;
      if (!page && !failed_with(page, ErrorCode::kTrimmed)) co_return page.error();
      const std::optional<client::Record> letter = page ? page->first() : std::nullopt;
      if (letter && letter->seq == read.first && id_of_job(*letter) == put.id) co_return read.first;
    }
  }
  co_return 0;
}

}  // namespace

bool is_repeat(const Reply<Appended>& verdict) {
  if (verdict) return verdict->duplicate;
  return verdict.error().code == ErrorCode::kIdReused ||
         (verdict.error().code == ErrorCode::kTrimmed && !verdict.error().retry);
}

Answer answer_to_put(const Appended& appended) {
  return {appended.duplicate ? 200U : 201U, json::of(appended)};
}

Task<Done> put_back(World& world, RepeatedPut put, CallPtr call) {
  call->in_doubt = true;
  // A producer needs no right to read.
  World engines{world.notary ? world.notary->connect() : world.log, world.timers, world.lease_times};
  const Reply<uint64_t> letter = co_await find_taken_letter(engines, put);
  // After a lasting error, no consumer can have taken a letter either.
  if (!letter && letter.error().retry) call->fail(letter.error());
  if (letter && *letter != 0) {
    const std::string item = item_for(put.body, put.delay, put.id);
    const std::string id = text("$back/", *letter);
    const client::Batch::Entry entry{item, id};
    const std::string tag = items_of(put.queue);
    client::Batch batch{.tag = tag, .entries = {&entry, 1}, .hold = client::Hold::kHold};
    if (call->date.since) batch.passed = client::Passed{world.timers.now(), call->date.since};
    put.verdict = co_await world.append(batch);
  }
  call->answer(put.verdict ? Reply(answer_to_put(*put.verdict)) : put.verdict.error());
  co_return Done();
}

}  // namespace metalog::objects
