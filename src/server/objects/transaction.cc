#include "server/objects/transaction.h"

#include <deque>

#include "client/json/answers.h"
#include "server/objects/aborting.h"

namespace metalog::objects {
namespace {

using Cells = std::deque<Cell>;
using KeyStates = std::vector<KeyState>;

Cells cells_of(World& world, const std::vector<std::string>& keys, const Call& call) {
  Cells cells;
  for (const std::string& key : keys)
    cells.emplace_back(world, kStateKind, key).stop_looking_at(call.wait_until + call.patience);
  return cells;
}

size_t home_among(const std::vector<std::string>& keys) {
  return std::ranges::min_element(keys) - keys.begin();
}

// A function can't be recorded, so a transaction's operation is the list of its keys.
std::string operation_for(const std::vector<std::string>& keys) {
  std::string out;
  for (const std::string& key : keys) json::append_string(out += out.empty() ? '[' : ',', key);
  return out + "]";
}

Answer answer_with(const KeyStates& keys) {
  std::string body = "{";
  append_states(body, keys);
  return {200, std::move(body += '}')};
}

Task<Reply<KeyState>> look_at(Cell& cell, std::optional<uint64_t> upto) {
  const Reply<Snapshot> snapshot = co_await cell.look(upto);
  if (!snapshot) co_return snapshot.error();
  co_return state_in(cell, *snapshot);
}

// The key's state, if it is still the one that a turn gave.
Task<Reply<KeyState>> confirm(Cell& cell, uint64_t last, uint64_t version) {
  const Reply<Snapshot> snapshot = co_await cell.look();
  if (!snapshot) co_return snapshot.error();
  const Reply<KeyState> key = state_in(cell, *snapshot);
  if (!key) co_return key;
  if (snapshot->is_lost || key->last != last || key->open_offer) co_return conflict("a key has changed");
  if (const std::optional<Error> refusal = refuse_older(version, *key)) co_return *refusal;
  co_return key;
}

Task<Reply<KeyState>> with_a_record(Cell& cell, KeyState key) {
  if (key.last != 0) co_return key;
  const Reply<uint64_t> written = co_await cell.write(0, "");
  if (!written) co_return written.error();
  key.last = *written;
  co_return key;
}

// Runs `get` for each index at once.
template <class Get>
Task<Reply<KeyStates>> for_all(size_t count, Get get) {
  std::vector<Task<Reply<KeyState>>> tasks;
  while (tasks.size() < count) tasks.push_back(get(tasks.size()));
  KeyStates keys;
  for (Task<Reply<KeyState>>& task : tasks) {
    Reply<KeyState> key = co_await std::move(task);
    if (!key) co_return key.error();
    keys.push_back(take_value(key));
  }
  co_return keys;
}

// An erased mark has no ID, so no other transaction's may follow an offer. A key may have lost such a one's
// offer to a trim, and its commit is still possible if the home has had no record since. New keys first get
// an empty value, since the condition 0 would hold again if they lost an offer after this check.
Task<Reply<Done>> rule_out_other_marks(Cells& cells, KeyStates& keys, size_t home) {
  const auto begin_if_new = [&](size_t i) { return with_a_record(cells[i], keys[i]); };
  const Reply<KeyStates> begun = co_await for_all(keys.size(), begin_if_new);
  if (!begun) co_return begun.error();
  keys = *begun;
  std::vector<Task<Reply<client::Page>>> reads;
  for (const KeyState& key : keys) {
    const client::Read read{.tag = key.key, .after = keys[home].last, .limit = 1};
    if (key.last > keys[home].last) reads.push_back(cells[home].world().read(read));
  }
  for (const Task<Reply<client::Page>>& read : reads) {
    const Reply<client::Page> page = co_await read;
    if (page) continue;
    if (!failed_with(page, ErrorCode::kTrimmed)) co_return page.error();
    const Reply<Done> fenced = co_await cells[home].fence(keys[home].last);
    if (!fenced) co_return fenced;
    co_return conflict("a key has lost records");
  }
  co_return Done();
}

// Makes the offers, and then commits at the home. `offers` gets the number of each one that has landed.
//
// It goes on if the call times out meanwhile. That may be only an attempt's timeout, and on a slow log the
// next attempt would find the keys changed by these offers, and begin a turn that fares no better.
Task<Reply<uint64_t>> write_all(Cells& cells, KeyStates keys, const Commit& commit, bool& may_have_landed,
                                std::map<size_t, uint64_t>& offers) {
  const size_t home = home_among(commit.keys);
  if (keys.size() > 1) {
    const Reply<Done> ruled_out = co_await rule_out_other_marks(cells, keys, home);
    if (!ruled_out) co_return ruled_out.error();
  }
  std::map<size_t, Task<Reply<uint64_t>>> offering;
  const bool has_right = keys.size() > 1 && may_append(cells[home]);
  Companion mark = has_right ? sealed_mark(cells[home], keys[home].last) : cells[home].new_mark();
  const World& world = cells[home].world();
  const std::string stamp = has_right ? stamp_for(world.object_terms(), keys[home].key, keys[home].last) : "";
  for (size_t i = 0; i < keys.size(); ++i) {
    if (i == home) continue;
    const Offer offer{{keys[home].key, mark.id}, keys[home].last, {commit.version, commit.states[i]}, stamp};
    offering[i] = cells[i].write(keys[i].last, value_of(keys[i].state, &offer));
    mark.also.emplace_back(keys[i].key);
  }
  std::optional<Error> failure;
  for (const auto& offer : offering) {
    const Reply<uint64_t> written = co_await offer.second;
    written ? void(offers[offer.first] = *written) : void(failure = written.error());
  }
  if (failure) co_return *failure;
  if (!offers.empty() && stamp.empty() && world.object_terms().is_set) {
    // Other writers ignore these offers. The fence gets the log's refusal, if the token lacks the right.
    const Reply<Done> fenced = co_await cells[home].fence(keys[home].last);
    co_return fenced ? conflict("the cluster's version has changed") : fenced.error();
  }
  std::vector<Companion> records = records_of(commit.operations);
  if (!mark.also.empty()) records.push_back(std::move(mark));
  const State state{commit.version, commit.states[home]};
  const WriteOptions dated{.since = commit.turn.since};
  const Reply<uint64_t> written =
      co_await cells[home].write(keys[home].last, value_of(state), std::move(records), dated);
  may_have_landed = written || leaves_doubt(written.error());
  co_return written;
}

}  // namespace

Task<Done> get_states(World& world, std::vector<std::string> keys, CallPtr call) {
  Cells cells = cells_of(world, keys, *call);
  std::set<std::string> lost;
  while (!call->has_ended()) {
    std::optional<uint64_t> upto;
    if (cells.size() > 1) {
      const Reply<client::Page> tail = co_await world.read(client::Read::tail());
      if (!tail) {
        call->fail(tail.error());
        break;
      }
      upto = tail->upto;
    }
    const auto read = [&](size_t i) { return look_at(cells[i], upto); };
    const Reply<KeyStates> states = co_await for_all(cells.size(), read);
    if (states) {
      // A trim has no number, so it is within the snapshot only if an earlier pass has seen its loss.
      const size_t known = lost.size();
      for (const KeyState& key : *states) {
        if (key.is_lost && upto) lost.insert(key.key);
      }
      if (lost.size() == known) call->answer(answer_with(*states));
    } else if (!failed_with(states, ErrorCode::kTrimmed)) {
      call->fail(states.error());
    }
  }
  co_return Done();
}

Task<Done> begin_transaction(World& world, Transact transact, CallPtr call) {
  Cells cells = cells_of(world, transact.keys, *call);
  const size_t home = home_among(transact.keys);
  const bool asks_priority = transact.losses > 0 && transact.losses % Cell::kLossesForPriority == 0;
  uint64_t floor = 0;
  const Task<Reply<KeyStates>> reading =
      for_all(cells.size(), [&](size_t i) { return settle(cells[i], asks_priority); });
  Reply<Search> found = co_await search(cells[home], transact.id, transact.after, floor);
  const Reply<KeyStates> keys = co_await reading;
  if (keys && found && !found->applied && found->upto < (*keys)[home].last)
    found = co_await search(cells[home], transact.id, transact.after, floor);
  const Operation operation{transact.id, operation_for(transact.keys)};
  if (!found) {
    call->in_doubt = failed_with(found, ErrorCode::kTrimmed);
    call->fail(found.error());
  } else if (const std::optional<Operation>& applied = found->applied) {
    call->answer(answer_to_repeat(operation.op, *applied));
  } else if (!keys) {
    call->fail(keys.error());
  } else {
    for (const KeyState& key : *keys) {
      if (const std::optional<Error> refusal = refuse_older(transact.version, key)) call->fail(*refusal);
    }
    give_own_turn(*call, *keys, operation);
  }
  co_return Done();
}

Task<Done> commit_transaction(World& world, Commit commit, CallPtr call) {
  Cells cells = cells_of(world, commit.keys, *call);
  const auto read = [&](size_t i) { return confirm(cells[i], commit.turn.lasts[i], commit.version); };
  const Reply<KeyStates> keys = co_await for_all(cells.size(), read);
  if (!keys) call->fail(keys.error());
  if (keys && commit.operations.empty()) {
    // The holder of a lapsed turn may have run the failed operation on a later state, and mustn't commit
    // that.
    const KeyState& key = keys->front();
    const Reply<uint64_t> rewritten = co_await cells[0].write(key.last, value_of(key.state));
    if (!rewritten) call->fail(failure_of(commit, rewritten.error(), key.last));
    call->answer(Answer{200, "{}"});
    co_await cells[0].tidy();
  }
  if (call->has_ended()) co_return Done();

  std::map<size_t, uint64_t> offers;
  bool may_have_landed = false;
  call->in_doubt = true;
  const Reply<uint64_t> written = co_await write_all(cells, *keys, commit, may_have_landed, offers);
  call->in_doubt = may_have_landed;
  if (written) {
    call->answer(Answer{200, "{}"});
  } else {
    call->fail(failure_of(commit, written.error(), commit.turn.lasts[home_among(commit.keys)]));
  }
  if (!written && !call->in_doubt) {
    // This only saves the next writers their wait: they would abort the offers themselves.
    std::vector<Task<Reply<uint64_t>>> restoring;
    restoring.reserve(offers.size());
    for (const auto& [i, seq] : offers) restoring.push_back(cells[i].write(seq, value_of((*keys)[i].state)));
    for (const Task<Reply<uint64_t>>& task : restoring) std::ignore = co_await task;
  }
  for (Cell& cell : cells) co_await cell.tidy();
  co_return Done();
}

Task<Done> confirm_unused_id(World& world, std::string home, CallPtr call) {
  const std::string id = std::string(kOperationKind) + call->id;
  const Reply<client::Appended> refused = co_await world.probe_id(home, id);
  call->in_doubt = true;
  if (failed_with(refused, ErrorCode::kConflict)) {
    call->answer(Answer{200, "{}"});
  } else {
    call->fail(refused || failed_with(refused, ErrorCode::kIdReused)
                   ? conflict("another attempt has applied it")
                   : refused.error());
  }
  co_return Done();
}

}  // namespace metalog::objects
