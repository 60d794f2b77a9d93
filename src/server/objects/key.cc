#include "server/objects/key.h"

#include <set>

#include "common/base/check.h"
#include "server/objects/limits.h"

namespace metalog::objects {
namespace {

// The others wait this long for a turn's commit. A later one still counts, if the key hasn't changed.
constexpr Milliseconds kTurnTime{500};
// By then, the commit has probably gone to another engine.
constexpr Duration kUsualTurnTime = 10ms;
constexpr size_t kTurnBytes = 256 * kKiB;

// During a deploy, an old reducer would answer a new operation without having understood it.
bool have_one_reducer(const Apply& first, const Apply& second) {
  return !first.reducer.empty() && first.reducer == second.reducer && first.version == second.version;
}

}  // namespace

void Key::apply(Apply apply, CallPtr call) {
  waiters_.push_back({std::move(apply), std::move(call)});
  wake();
}

void Key::commit(Commit commit, CallPtr call) {
  CHECK(awaits(commit.turn));
  commit_ = std::move(commit);
  committer_ = std::move(call);
  abandon_turn();
}

void Key::abandon_turn() {
  turn_.reset();
  wake();
}

Task<Done> Key::run() {
  for (bool is_idle = false; !is_idle; is_idle = waiters_.empty()) {
    co_await serve_round();
    drop_ended();
    cell_.tidy_meanwhile();
    // Most keys get one call now and then, and staying for the next would only fill the processor's cache.
    if (waiters_.empty() && losses_ == 0 && floor_ == 0 && cell_.is_tidy()) break;
    if (waiters_.empty()) co_await sleep_until(now() + kLinger);
    if (waiters_.empty()) co_await cell_.tidy();
  }
  co_return Done();
}

// A round is for those who came before its read, so the state that they get is current for each of them.
Task<Done> Key::serve_round() {
  const Time began = now();
  Waiters waiters;
  for (auto next = waiters_.begin(); next != waiters_.end() && waiters.size() < kMaxTurnOperations; ++next)
    waiters.push_back(&*next);
  Task<Reply<KeyState>> reading = settle(cell_, losses_ > 0 && losses_ % Cell::kLossesForPriority == 0);
  co_await look_for_repeats(waiters);
  const Reply<KeyState> key = co_await std::move(reading);
  if (!key) {
    for (Waiter* waiter : waiters) waiter->call->fail(key.error());
    co_return Done();
  }
  if (key->last != own_last_) others_last_ = own_last_ = key->last;
  co_await look_for_repeats(waiters);
  if (!give_turn(*key, waiters)) co_return Done();
  co_await await_commit(key->last);
  if (committer_) {
    co_await append(*key, waiters, began);
  } else if (!is_overtaken_) {
    split(*key, waiters);
  }
  co_return Done();
}

// A repeat must not reach the reducer, which might fail on the state that its first run has left.
Task<Done> Key::look_for_repeats(const Waiters& waiters) {
  std::vector<std::pair<Waiter*, Task<Reply<Search>>>> searches;
  for (Waiter* waiter : waiters) {
    if (!waiter->call->has_ended() && waiter->absent_upto < others_last_)
      searches.emplace_back(waiter, search(cell_, waiter->operation.id, waiter->after, floor_));
  }
  for (const auto& searching : searches) {
    Waiter& waiter = *searching.first;
    const Reply<Search> found = co_await searching.second;
    if (!found) {
      waiter.call->in_doubt |= failed_with(found, ErrorCode::kTrimmed);
      waiter.call->fail(found.error());
    } else if (const std::optional<Operation>& applied = found->applied) {
      waiter.call->answer(answer_to_repeat(waiter.operation.op, *applied));
    } else {
      waiter.absent_upto = found->upto;
    }
  }
  co_return Done();
}

bool Key::give_turn(const KeyState& key, const Waiters& waiters) {
  Waiter* holder = nullptr;
  std::vector<const Operation*> operations;
  std::set<Bytes> ids;
  size_t size_bytes = 0;
  std::optional<uint64_t> since;
  const Time oldest = now() - kOldestToShare;
  for (Waiter* waiter : waiters) {
    waiter->is_in_turn = false;
    if (const std::optional<Error> refusal = refuse_older(waiter->version, key)) waiter->call->fail(*refusal);
    if (waiter->is_split_off) give_own_turn(*waiter->call, {&key, 1}, waiter->operation);
    if (waiter->call->has_ended() || size_bytes > kTurnBytes) continue;
    if (holder == nullptr) holder = waiter;
    const bool is_shared =
        !waiter->runs_only_itself && have_one_reducer(*waiter, *holder) && waiter->arrived_after > oldest;
    if ((waiter != holder && !is_shared) || !ids.insert(waiter->operation.id).second) continue;
    waiter->is_in_turn = true;
    waiter->call->in_doubt = true;  // The holder may commit it at any time, through any engine.
    operations.push_back(&waiter->operation);
    since = older_of(since, waiter->call->date.since);
    size_bytes += waiter->operation.op.size();
  }
  if (holder == nullptr) return false;
  // With 16 digits, the SDKs would parse the whole answer again, in search of numbers that a double can't
  // hold.
  const uint64_t drawn = (world_.timers.random.next() >> 15 | 1) & ~KeyTurn::kShared;
  turn_ = KeyTurn{operations.size() > 1 ? drawn | KeyTurn::kShared : drawn, {key.last}, since};
  holder->call->answer(answer_with_turn(*turn_, holder->call->date, {&key, 1}, operations));
  return true;
}

Task<Done> Key::await_commit(uint64_t last) {
  const Time began = now();
  is_overtaken_ = false;
  while (turn_ && now() < began + kUsualTurnTime) co_await sleep_until(began + kUsualTurnTime);
  if (!turn_) co_return Done();
  const Task<Done> watching = watch_for_others(last);
  while (turn_ && now() < began + kTurnTime) co_await sleep_until(began + kTurnTime);
  turn_.reset();
  co_return Done();
}

Task<Done> Key::watch_for_others(uint64_t last) {
  const Reply<bool> changed = co_await cell_.await_change(last, kTurnTime);
  if (!changed || !*changed || !turn_) co_return Done();
  is_overtaken_ = true;
  ++losses_;
  world_.on_race(cell_.tag());
  abandon_turn();
  co_return Done();
}

Task<Done> Key::append(const KeyState& key, const Waiters& waiters, Time began) {
  Commit commit = std::exchange(commit_, {});
  const CallPtr committer = std::exchange(committer_, nullptr);
  std::map<Bytes, const Operation*> applied;
  for (const Operation& operation : commit.operations) applied[operation.id] = &operation;
  // The reducer has failed on these, or had no time left. Their own callers must see what it does.
  for (Waiter* waiter : waiters)
    waiter->runs_only_itself |= waiter->is_in_turn && !applied.contains(waiter->operation.id);
  if (const std::optional<Error> refusal = refuse_older(commit.version, key)) committer->fail(*refusal);
  if (applied.empty()) committer->answer(Answer{200, "{}"});
  if (committer->has_ended()) co_return Done();

  committer->in_doubt = true;
  const State state{commit.version, std::move(commit.states[0])};
  const WriteOptions dated{.since = commit.turn.since};
  const Reply<uint64_t> written =
      co_await cell_.write(key.last, value_of(state), records_of(commit.operations), dated);
  if (written) {
    losses_ = 0;
    own_last_ = *written;
    size_t answered = 1;
    committer->answer(Answer{200, "{}"});
    for (Waiter& waiter : waiters_) {
      const auto found = applied.find(waiter.operation.id);
      if (found == applied.end() || waiter.call->has_ended()) continue;
      // The turn's holder may spell the operation in its own way.
      waiter.call->answer(
          answer_to_repeat(waiter.is_in_turn ? found->second->op : waiter.operation.op, *found->second));
      ++answered;
    }
    // Those who are answered couldn't join another reducer's turn, so that needn't wait for them.
    const Apply& holder = **std::ranges::find_if(waiters, &Waiter::is_in_turn);
    const bool is_anothers_turn = std::ranges::any_of(
        waiters_, [&](const Waiter& it) { return !it.call->has_ended() && !have_one_reducer(it, holder); });
    drop_ended();
    if (!is_anothers_turn && (answered > 1 || !waiters_.empty()))
      co_await gather(waiters_, answered, now() - began);
    co_return Done();
  }
  committer->in_doubt = leaves_doubt(written.error());
  if (has_lost_race(written.error(), key.last)) {
    ++losses_;
    world_.on_race(cell_.tag());
  } else {
    split(key, waiters);
  }
  committer->fail(failure_of(commit, written.error(), key.last));
  co_return Done();
}

// One of the operations may crash its runner, or be what the log refuses. And if the turn's holder is frozen,
// so may be many of the others. None of them must get to hold up the key in its turn.
void Key::split(const KeyState& key, const Waiters& waiters) {
  for (Waiter& waiter : waiters_) waiter.is_split_off = true;
  for (const Waiter* waiter : waiters) give_own_turn(*waiter->call, {&key, 1}, waiter->operation);
}

void Key::drop_ended() {
  waiters_.remove_if([](const Waiter& waiter) { return waiter.call->has_ended(); });
}

}  // namespace metalog::objects
