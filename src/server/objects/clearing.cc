#include "server/objects/clearing.h"

#include "server/objects/state.h"

namespace metalog::objects {
namespace {

constexpr const char* kClearing = R"("$clear")";

// `seq` is the number of the empty state, which follows the operation's record.
Answer cleared_at(uint64_t seq) { return {200, R"({"upto":)" + std::to_string(seq) + "}"}; }

Task<Reply<Answer>> write_empty(Cell& cell, const Snapshot& snapshot, const std::string& id, Call& call) {
  Reply<KeyState> key = state_in(cell, snapshot);
  if (!key) key = KeyState{cell.tag(), snapshot.last};  // A malformed state must be erasable too.
  if (key->is_lost || key->open_offer) {
    const std::string seen = value_of(key->state);
    key = co_await settle(cell, false);
    if (key && value_of(key->state) != seen) co_return conflict("the key has changed");
  }
  if (!key) co_return key.error();
  if (call.has_ended()) co_return conflict("its caller has been told that it wasn't applied");
  const std::vector<Operation> clearing{{id, kClearing, "null"}};
  const WriteOptions dated{.since = call.date.since};
  const bool was_in_doubt = std::exchange(call.in_doubt, true);
  const Reply<uint64_t> written = co_await cell.write(key->last, "", records_of(clearing), dated);
  if (written) co_return cleared_at(*written);
  call.in_doubt = was_in_doubt || leaves_doubt(written.error());
  if (has_lost_race(written.error(), key->last)) co_return conflict("the key has changed");
  co_return written.error();
}

// A conflict that allows no retry is a race that was lost.
Task<Reply<Answer>> try_to_clear(Cell& cell, const std::string& id, Call& call) {
  uint64_t floor = 0;
  const Reply<Search> found = co_await search(cell, id, std::nullopt, floor);
  if (!found) co_return found.error();
  if (const std::optional<Operation>& applied = found->applied) {
    const Reply<Answer> repeated = answer_to_repeat(kClearing, *applied);
    if (!repeated) co_return repeated;
    co_return cleared_at(found->upto + 1);
  }
  const Reply<Snapshot> snapshot = co_await cell.look();
  if (!snapshot) co_return snapshot.error();
  const bool is_outdated = call.date.precedes(snapshot->changed);
  if (is_outdated && snapshot->is_lost) co_return dispatcher::needs_new_date(snapshot->last);
  if (!is_outdated) {
    const Reply<Answer> cleared = co_await write_empty(cell, *snapshot, id, call);
    if (!failed_with(cleared, ErrorCode::kConflict) || call.has_ended()) co_return cleared;
  }
  // A busy key would otherwise change before each further attempt.
  const Reply<client::Appended> reserved = co_await cell.reserve();
  if (!reserved) co_return reserved.error();
  if (is_outdated) co_return dispatcher::needs_new_date(reserved->seq);
  co_return conflict("the key has changed");
}

}  // namespace

Task<Done> clear_key(World& world, std::string key, std::string id, CallPtr call) {
  Cell cell(world, kStateKind, std::move(key));
  while (!call->has_ended()) {
    const Reply<Answer> answer = co_await try_to_clear(cell, id, *call);
    if (answer) {
      call->answer(answer);
    } else if (!failed_with(answer, ErrorCode::kConflict) || answer.error().retry) {
      call->fail(answer.error());
    }
  }
  co_await cell.tidy();
  co_return Done();
}

}  // namespace metalog::objects
