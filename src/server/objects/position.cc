#include "server/objects/position.h"

namespace metalog::objects {
namespace {

constexpr uint32_t kMostLagCounted = 10'000;
constexpr size_t kMostLagPages = 16;

// A follower that took another's position would skip records.
std::optional<Error> refuse_other(const PositionValue& value, const Followed& followed) {
  if (value.seq == 0 || value.followed == followed) return std::nullopt;
  return invalid("the position was saved for another tag, prefix or share: give each follower its own name");
}

struct Lag {
  uint64_t records = 0;
  uint64_t ms = 0;
  bool is_trimmed = false;
};

Task<Reply<Lag>> lag_of(World& world, const PositionValue& value) {
  const Followed& followed = value.followed;
  client::Read read{.tag = followed.tag,
                    .after = value.seq,
                    .prefix = followed.prefix,
                    .share = {followed.share, followed.shares}};
  Lag lag;
  for (size_t pages = 0; pages < kMostLagPages && lag.records < kMostLagCounted; ++pages) {
    read.limit = kMostLagCounted - lag.records;
    const Reply<client::Page> page = co_await world.read(read);
    if (failed_with(page, ErrorCode::kTrimmed)) {
      lag.is_trimmed = true;
      read.after = page.error().seq - 1;
      continue;
    }
    if (!page) co_return page.error();
    const uint64_t unix_ms = world.timers.unix_ms();
    for (const client::Record& record : *page) {
      if (!record.id.starts_with(kPositionKind) && lag.records++ == 0)
        lag.ms = unix_ms - std::min(unix_ms, record.time_ms);
    }
    if (!page->more) break;
    read.after = page->next;
  }
  co_return lag;
}

Task<Reply<Answer>> describe(Cell& cell, const std::optional<Followed>& expected) {
  const Reply<Snapshot> snapshot = co_await cell.look();
  if (!snapshot) co_return snapshot.error();
  const Reply<PositionValue> value = value_in<PositionValue>(*snapshot);
  if (!value) co_return value.error();
  if (const std::optional<Error> refusal = refuse_other(*value, expected.value_or(value->followed)))
    co_return *refusal;
  if (expected || value->seq == 0) co_return Answer{200, text(R"({"seq":)", value->seq, '}')};
  const Reply<Lag> lag = co_await lag_of(cell.world(), *value);
  if (!lag) co_return lag.error();
  co_return Answer{200, text(R"({"seq":)", value->seq, R"(,"lag":)", lag->records, R"(,"lag_ms":)", lag->ms,
                             R"(,"trimmed":)", std::boolalpha, lag->is_trimmed, '}')};
}

}  // namespace

Task<Reply<Done>> Position::reduce(PositionValue& value, const Snapshot& snapshot, const Round& round) {
  for (Waiter* waiter : round) {
    const PositionValue& saved = waiter->request;
    if (waiter->call->has_ended()) continue;
    if (const std::optional<Error> refusal = refuse_other(value, saved.followed)) {
      waiter->decide(*refusal);
    } else if (saved.seq > snapshot.tail) {
      waiter->decide(Error{.code = ErrorCode::kBeyondTail,
                           .seq = snapshot.tail,
                           .message = text("`seq` is ", saved.seq, ", but the log ends at ", snapshot.tail)});
    } else {
      if (saved.seq > value.seq) value = saved;
      waiter->decide(Answer{200, text(R"({"seq":)", value.seq, '}')});
    }
  }
  co_return Done();
}

Task<Done> get_position(World& world, std::string name, std::optional<Followed> expected, CallPtr call) {
  Cell cell(world, kPositionKind, std::move(name));
  const Reply<Answer> answer = co_await describe(cell, expected);
  call->answer(answer);
  co_return Done();
}

}  // namespace metalog::objects
