#include "server/objects/state.h"

#include <charconv>

#include "client/json/answers.h"
#include "common/base/joined.h"
#include "common/base/json_view.h"
#include "common/base/text.h"
#include "common/wire/record.h"
#include "server/objects/aborting.h"
#include "server/objects/limits.h"

namespace metalog::objects {
namespace {

State state_of(const json::View& version, const json::View& state) {
  return {version.count(), std::string(state.spelling())};
}

std::string members_of(const State& state) {
  return joined(R"("version":)", state.version, R"(,"state":)", state.json);
}

std::optional<Error> fault_in(const Operation& operation) {
  if (auto fault = fault_in_id(operation.id)) return fault;
  if (auto fault = fault_in_value("the operation", operation.op)) return fault;
  return fault_in_value("the answer", operation.answer);
}

Operation operation_in(Bytes object) {
  const auto [id, op, answer] = json::members_of(object, "id", "op", "answer");
  return {id.text(), std::string(op.spelling()), std::string(answer.spelling())};
}

// Whether the key changes within the time that a live transaction needs for its commit. That takes two
// appends if its keys are in several shards, and a fence would overtake it. So on a slow log the courtesy
// alone would have every writer abort every transaction. A release of nothing takes as long as an append, and
// makes no record.
Task<Reply<bool>> await_commit(Cell& cell, const Snapshot& offered) {
  constexpr Duration kLongestWait = 15s;
  const Reply<bool> changed = co_await cell.await_change(offered.last, kCourtesy);
  if (!changed || *changed) co_return changed;
  const World& world = cell.world();
  const Time began = world.timers.now();
  const Reply<std::string> released = co_await world.give_up(cell.tag(), 1, offered.tail);
  const Duration wait = released ? std::min(3 * (world.timers.now() - began), kLongestWait) : 0s;
  co_return co_await cell.await_change(offered.last, std::chrono::ceil<Milliseconds>(wait));
}

}  // namespace

std::optional<KeyTurn> KeyTurn::parse(Bytes text) {
  KeyTurn turn;
  const char* at = text.begin();
  // Each number has just one spelling.
  const auto take = [&](uint64_t& number) {
    const char* start = at;
    const auto [end, error] = std::from_chars(start, text.end(), number);
    at = end;
    return error == std::errc() && (*start != '0' || end == start + 1);
  };
  const auto take_sign = [&](char sign) {
    const bool is_next = at != text.end() && *at == sign;
    at += is_next ? 1 : 0;
    return is_next;
  };
  bool is_sound = take(turn.reservation) && (!take_sign('.') || take(turn.since.emplace()));
  while (is_sound && turn.lasts.size() < kMaxKeys && take_sign('-'))
    is_sound = take(turn.lasts.emplace_back());
  return is_sound && at == text.end() ? std::optional(std::move(turn)) : std::nullopt;
}

std::string KeyTurn::text() const {
  std::string out = since ? joined(reservation, ".", *since) : joined(reservation);
  for (const uint64_t last : lasts) append_all(out, {"-", last});
  return out;
}

std::optional<Error> Commit::fill(Bytes body) {
  const auto [given_states, given_operations] = json::members_of(body, "states", "operations");
  // One more than the limit is enough to refuse it.
  const bool has_states = given_states.for_each_element([&](const json::View& state) {
    if (states.size() <= kMaxKeys) states.emplace_back(state.spelling());
  });
  const bool has_operations = given_operations.for_each_element([&](const json::View& object) {
    if (operations.size() <= kMaxTurnOperations) operations.push_back(operation_in(object.spelling()));
  });
  if (!has_states || !has_operations)
    return invalid(R"(the body must be JSON with the lists "states" and "operations")");
  if (turn.lasts.size() != keys.size()) return invalid("the turn is for another number of keys");
  if (states.size() != (operations.empty() ? 0 : keys.size()))
    return invalid("give one state for each key, or none if no operation has succeeded");
  if (operations.size() > kMaxTurnOperations)
    return too_large(text("a commit has at most ", kMaxTurnOperations, " operations"));
  for (const std::string& state : states) {
    if (auto fault = fault_in_value("the state", state)) return fault;
  }
  for (const Operation& operation : operations) {
    if (auto fault = fault_in(operation)) return fault;
  }
  return std::nullopt;
}

Reply<KeyState> state_in(const Cell& cell, const Snapshot& snapshot) {
  KeyState key{cell.tag(), snapshot.last};
  key.is_lost = snapshot.is_lost;
  if (snapshot.value.empty()) return key;
  const auto [version, state, offered] = json::members_of(snapshot.value, "version", "state", "offer");
  key.state = state_of(version, state);
  if (offered.exists()) {
    Offer offer{{offered["home"].text(), offered["mark"].text()},
                offered["home_last"].count(),
                state_of(offered["version"], offered["state"]),
                offered["stamp"].text()};
    // The key may have lost an earlier offer to a trim, and that one's mark may still come.
    const auto commits = [&](const CommitMark& mark) {
      return mark.home == offer.mark.home && (mark.id == offer.mark.id || mark.id == kErasedId);
    };
    if (std::ranges::any_of(snapshot.marks, commits)) {
      key.state = std::move(offer.state);
    } else {
      key.open_offer = std::move(offer);
    }
  }
  if (fault_in_value("", key.state.json)) return invalid(text("record ", snapshot.seq, " isn't a state"));
  return key;
}

std::string value_of(const State& state, const Offer* offer) {
  if (offer == nullptr) return joined(R"({"version":)", state.version, R"(,"state":)", state.json, "}");
  return text('{', members_of(state), R"(,"offer":{"home":)", json::quoted(offer->mark.home), R"(,"mark":)",
              json::quoted(offer->mark.id), R"(,"home_last":)", offer->home_last,
              offer->stamp.empty() ? "" : R"(,"stamp":)" + json::quoted(offer->stamp), ',',
              members_of(offer->state), "}}");
}

std::vector<Companion> records_of(const std::vector<Operation>& operations) {
  std::vector<Companion> records;
  records.reserve(operations.size() + 2);
  for (const Operation& done : operations)
    records.push_back(
        {joined(kOperationKind, done.id), joined(R"({"op":)", done.op, R"(,"answer":)", done.answer, "}")});
  return records;
}

Task<Reply<KeyState>> settle(Cell& cell, bool asks_priority) {
  for (;;) {
    const Reply<Snapshot> snapshot = co_await cell.open(std::exchange(asks_priority, false));
    if (!snapshot) co_return snapshot.error();
    Reply<KeyState> key = state_in(cell, *snapshot);
    if (!key || !key->open_offer) co_return key;
    const Reply<bool> changed = co_await await_commit(cell, *snapshot);
    if (!changed) co_return changed.error();
    if (*changed) continue;
    // If the commit gets in ahead of the fence, its mark breaks the condition of the write below.
    const Reply<Done> fenced = co_await rule_out_commit(cell.world(), key->open_offer.value(), snapshot->seq);
    if (!fenced) {
      Error error = fenced.error();
      error.message = "can't abort an unfinished transaction on this key: " + error.message;
      co_return error;
    }
    const Reply<uint64_t> restored = co_await cell.write(key->last, value_of(key->state));
    if (!restored && !failed_with(restored, ErrorCode::kConflict)) co_return restored.error();
  }
}

Task<Reply<Search>> search(Cell& cell, std::string id, std::optional<uint64_t> after, uint64_t& floor) {
  const std::string record_id = joined(kOperationKind, id);
  for (uint64_t from = after.value_or(floor);;) {
    client::Read read = client::Read::by_id(cell.tag(), record_id);
    read.after = from;
    const Reply<client::Page> page = co_await cell.world().read(read);
    if (failed_with(page, ErrorCode::kTrimmed) && page.error().seq > from + 1) {
      floor = from = page.error().seq - 1;
      continue;
    }
    if (!page) co_return page.error();
    if (!page->empty()) {
      Operation applied = operation_in(page->begin()->data);
      applied.id = std::move(id);
      if (fault_in(applied)) co_return invalid(text("record ", page->begin()->seq, " isn't an operation"));
      co_return Search{std::move(applied), page->begin()->seq};
    }
    if (from == after.value_or(from)) co_return Search{std::nullopt, page->upto};
    co_return Error{
        .code = ErrorCode::kTrimmed,
        .seq = from + 1,
        .message = "the key has lost records since `after`, and one of them may have had this ID"};
  }
}

// The log looks at the IDs before the condition.
bool has_lost_race(const Error& error, uint64_t last) {
  return error.code == ErrorCode::kConflict || (error.code == ErrorCode::kIdReused && error.seq > last);
}

bool leaves_doubt(const Error& error) {
  return error.outcome == client::Outcome::kUnknown || (error.code == ErrorCode::kTrimmed && !error.retry);
}

Error failure_of(const Commit& commit, const Error& error, uint64_t last) {
  using enum ErrorCode;
  if (has_lost_race(error, last)) return conflict("a key has changed since the turn began");
  const bool may_be_anothers =
      error.code == kIdReused || error.code == kTrimmed || error.code == kInvalid || error.code == kTooLarge;
  if ((commit.turn.reservation & KeyTurn::kShared) != 0 && may_be_anothers)
    return conflict("one of the turn's operations is refused: " + error.message);
  return error;
}

Reply<Answer> answer_to_repeat(Bytes op, const Operation& applied) {
  if (is_same_value(op, applied.op)) return Answer{200, joined(R"({"answer":)", applied.answer, "}")};
  return Error{.code = ErrorCode::kIdReused, .message = "the key has had another operation with this ID"};
}

std::optional<Error> refuse_older(uint64_t version, const KeyState& key) {
  if (version >= key.state.version) return std::nullopt;
  return invalid(text("the state of '", key.key, "' has version ", key.state.version,
                      ", and this caller knows only ", version));
}

void give_own_turn(Call& call, std::span<const KeyState> keys, const Operation& operation) {
  KeyTurn turn{.since = call.date.since};
  for (const KeyState& key : keys) turn.lasts.push_back(key.last);
  const Operation* own = &operation;
  if (!call.has_ended()) call.answer(answer_with_turn(turn, call.date, keys, {&own, 1}));
}

Answer answer_with_turn(const KeyTurn& turn, const CallDate& date, std::span<const KeyState> keys,
                        std::span<const Operation* const> operations) {
  size_t likely_bytes = 160;
  for (const KeyState& key : keys) likely_bytes += key.key.size() + key.state.json.size();
  for (const Operation* operation : operations) likely_bytes += operation->op.size();
  std::string body;
  body.reserve(likely_bytes);
  append_all(body, {R"({"turn":")", turn.text(), "\","});
  if (date.since) append_all(body, {R"("since":)", *date.since, ","});
  append_states(body, keys);
  body += R"(,"operations":[)";
  for (const Operation* operation : operations) {
    body += body.ends_with('[') ? R"({"id":)" : R"(,{"id":)";
    json::append_string(body, operation->id);
    body.append(R"(,"op":)").append(operation->op).append("}");
  }
  return {202, std::move(body += "]}")};
}

void append_states(std::string& out, std::span<const KeyState> keys) {
  out += R"("states":[)";
  for (const KeyState& key : keys) {
    out += out.ends_with('[') ? R"({"key":)" : R"(,{"key":)";
    json::append_string(out, key.key);
    append_all(out, {R"(,"version":)", key.state.version, R"(,"state":)", key.state.json, "}"});
  }
  out += ']';
}

}  // namespace metalog::objects
