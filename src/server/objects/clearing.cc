#include "server/objects/clearing.h"

#include "server/objects/state.h"

namespace metalog::objects {
namespace {

constexpr const char* kClearing = R"("$clear")";

// `seq` is the number of the empty state, which follows the operation's record.
Answer cleared_at(uint64_t seq) { return {200, R"({"upto":)" + std::to_string(seq) + "}"}; }

Task<Reply<Answer>> try_to_clear(Cell& cell, const std::string& id, bool asks_priority, Call& call) {
  const Reply<KeyState> key = co_await settle(cell, asks_priority);
  if (!key) co_return key.error();
  uint64_t floor = 0;
  const Reply<Search> found = co_await search(cell, id, std::nullopt, floor);
  if (!found) co_return found.error();
  if (const std::optional<Operation>& applied = found->applied) {
    const Reply<Answer> repeated = answer_to_repeat(kClearing, *applied);
    if (!repeated) co_return repeated;
    co_return cleared_at(found->upto + 1);
  }
  if (call.has_ended()) co_return conflict("its caller has been told that it wasn't applied");

  const std::vector<Operation> clearing{{id, kClearing, "null"}};
  call.in_doubt = true;
  const Reply<uint64_t> written = co_await cell.write(key->last, "", records_of(clearing));
  if (written) co_return cleared_at(*written);
  call.in_doubt = leaves_doubt(written.error());
  if (has_lost_race(written.error(), key->last)) co_return conflict("the key has changed");
  co_return written.error();
}

}  // namespace

Task<Done> clear_key(World& world, std::string key, std::string id, CallPtr call) {
  Cell cell(world, kStateKind, std::move(key));
  for (bool has_lost = false; !call->has_ended(); has_lost = true) {
    const Reply<Answer> answer = co_await try_to_clear(cell, id, has_lost, *call);
    if (answer) {
      call->answer(answer);
    } else if (!failed_with(answer, ErrorCode::kConflict)) {
      call->fail(answer.error());
    }
  }
  co_await cell.tidy();
  co_return Done();
}

}  // namespace metalog::objects
