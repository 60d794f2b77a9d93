#include "server/objects/dead_letters.h"

#include "client/json/answers.h"
#include "server/objects/queue.h"

namespace metalog::objects {
namespace {

using client::Appended;
using client::Page;

constexpr Bytes kPutBackKind = "$back/";  // The letter's request ID follows.

std::string id_of_put_back(uint64_t item) { return text(kPutBackKind, id_of_letter(item)); }

// The number of the record, or zero. It fails as `trimmed` if the tag has lost any after `after`.
Task<Reply<uint64_t>> find_by_id(const World& world, const std::string& tag, std::string (*id_of)(uint64_t),
                                 uint64_t after) {
  const std::string id = id_of(after);
  client::Read read = client::Read::by_id(tag, id);
  read.after = after;
  const Reply<Page> page = co_await world.read(read);
  if (!page) co_return page.error();
  co_return page->empty() ? 0 : page->begin()->seq;
}

// The number of the item's letter, or zero. It fails with `id_reused` if the letter is gone, and the log
// still has its ID.
Task<Reply<uint64_t>> find_letter(const World& world, const std::string& dead_items, uint64_t item) {
  const Reply<uint64_t> letter = co_await find_by_id(world, dead_items, id_of_letter, item);
  if (!failed_with(letter, ErrorCode::kTrimmed)) co_return letter;
  const std::string id = id_of_letter(item);
  const Reply<Appended> probed = co_await world.probe_id(dead_items, id);
  if (failed_with(probed, ErrorCode::kConflict)) co_return 0;
  // The letter may have been written since the search.
  if (failed_with(probed, ErrorCode::kIdReused)) co_return probed.error().seq;
  co_return is_repeat(probed) ? Error{.code = ErrorCode::kIdReused} : probed.error();
}

// Follows the job through each of its deaths. It fails if the last letter is gone.
Task<Reply<Done>> confirm_duplicate(World& world, const RepeatedPut& put, const LaneValue& letters) {
  const std::string items = items_of(put.queue);
  const std::string dead_items = items_of(dead_letters_of(put.queue));
  for (uint64_t item = put.verdict->seq;;) {
    const Reply<uint64_t> back = co_await find_by_id(world, items, id_of_put_back, item);
    if (!back) co_return back.error();
    if (*back != 0) {
      item = *back;
      continue;
    }
    const Reply<uint64_t> letter = co_await find_letter(world, dead_items, item);
    if (letter && (*letter == 0 || !letters.has_finished(*letter))) co_return Done();
    if (!letter && !failed_with(letter, ErrorCode::kIdReused)) co_return letter.error();
    co_return Error{.code = ErrorCode::kIdReused, .seq = put.verdict->seq};
  }
}

// Gives the letter's request ID. Empty if the log's verdict stands.
Task<Reply<std::string>> find_letter_to_put_back(World& world, const RepeatedPut& put,
                                                 const LetterSearch& search) {
  const Reply<TakenLetters::Found> found = co_await search;
  if (!found) co_return found.error();
  uint64_t item = 0;  // That has the ID. An earlier letter is another job's.
  if (!failed_with(put.verdict, ErrorCode::kTrimmed))
    item = put.verdict ? put.verdict->seq : put.verdict.error().seq;
  if (found->taken > item) {
    const std::string tag = items_of(dead_letters_of(put.queue));
    const Reply<std::optional<client::Record>> read = co_await read_item(world, tag, found->taken);
    if (!read) co_return read.error();
    if (const std::optional<client::Record>& letter = *read) co_return std::string(letter->id);
  }
  if (put.verdict) {
    const Reply<Done> confirmed = co_await confirm_duplicate(world, put, *found->letters);
    if (!confirmed) co_return confirmed.error();
  }
  co_return std::string();
}

// Nothing is known of an item that may have been trimmed or erased. Going forward, a read of the log's first
// record would have no position, and so wouldn't be told of a forgetting.
Task<Reply<bool>> never_had(const World& world, const std::string& items, uint64_t item) {
  const client::Read read{.tag = items, .after = item - 1, .upto = item, .limit = 1, .backward = true};
  const Reply<Page> page = co_await world.read(read);
  if (!page && page.error().retry) co_return page.error();
  co_return page ? page->empty() : failed_with(page, ErrorCode::kBeyondTail);
}

// For a job that is no longer open. It fails if that was never the queue's.
Task<Reply<bool>> is_dead(World& world, std::string queue, Receipt receipt) {
  const uint64_t item = receipt.seq;
  const std::string items = items_of(queue);
  const Task<Reply<bool>> checking = never_had(world, items, item);
  const std::string dead_items = items_of(dead_letters_of(queue));
  const std::array searches{find_letter(world, dead_items, item), find_by_id(world, items, id_of_dying, item),
                            find_by_id(world, items, id_of_put_back, item)};
  for (const Task<Reply<uint64_t>>& search : searches) {
    const Reply<uint64_t> found = co_await search;
    if (!found && found.error().retry) co_return found.error();
    if (found ? *found != 0 : failed_with(found, ErrorCode::kIdReused)) co_return true;
  }
  const Reply<bool> is_anothers = co_await checking;
  if (is_anothers && *is_anothers)
    co_return invalid(text("the receipt ", receipt.text(), " isn't of the queue '", queue, "'"));
  co_return is_anothers;
}

}  // namespace

Answer answer_to_put(const Appended& appended) {
  return {appended.duplicate ? 200U : 201U, json::of(appended)};
}

Task<Done> put_back(World& world, RepeatedPut put, LetterSearch search, CallPtr call) {
  call->in_doubt = true;
  const bool may_be_put = may_have_had_effect(put.verdict);
  // A producer needs no right to read.
  World engines = world.as_engine();
  const Reply<std::string> letter = co_await find_letter_to_put_back(engines, put, search);
  // After any other lasting error, no consumer can have taken a letter either.
  if (!letter && letter.error().retry) call->fail(letter.error());
  if (!letter && is_repeat(letter.error())) {
    Error refusal = letter.error();
    if (refusal.code == ErrorCode::kIdReused)
      refusal.message =
          "this ID's job became a dead letter, which has been acknowledged or erased. To run it again, put "
          "it under a new ID";
    put.verdict = refusal;
  }
  if (letter && !letter->empty()) {
    const std::string item = item_for(put.body, put.delay, put.id);
    const std::string id = text(kPutBackKind, *letter);
    const client::Batch::Entry entry{item, id};
    const std::string tag = items_of(put.queue);
    client::Batch batch{.tag = tag, .entries = {&entry, 1}, .hold = client::Hold::kHold};
    if (call->date.since) batch.passed = client::Passed{world.timers.now(), call->date.since};
    put.verdict = co_await world.append(batch);
  }
  call->in_doubt = may_be_put || may_have_had_effect(put.verdict);
  put.verdict ? call->answer(answer_to_put(*put.verdict)) : call->fail(put.verdict.error());
  co_return Done();
}

Task<Done> confirm_done(World& world, std::string queue, Receipt receipt, CallPtr call) {
  const Reply<bool> dead = co_await is_dead(world, queue, receipt);
  if (!dead || *dead) call->fail(dead ? has_died() : dead.error());
  call->answer(Answer{200, "{}"});
  co_return Done();
}

Task<Done> confirm_all_done(World& world, std::string queue, Unacknowledged left, CallPtr call) {
  call->in_doubt = true;  // Its other jobs are done.
  std::vector<Task<Reply<bool>>> searches;
  searches.reserve(left.gone.size());
  for (const Receipt& receipt : left.gone) searches.push_back(is_dead(world, queue, receipt));
  for (size_t index = 0; index < searches.size(); ++index) {
    const Reply<bool> dead = co_await searches[index];
    if (!dead) call->fail(dead.error());
    if (dead && *dead) left.dead.push_back(left.gone[index]);
  }
  std::string body = R"({"dead":[)";
  for (const Receipt& receipt : left.dead)
    append_all(body, {body.ends_with('[') ? "\"" : ",\"", receipt.text(), "\""});
  call->answer(Answer{200, body + "]}"});
  co_return Done();
}

}  // namespace metalog::objects
