#include "server/objects/lock.h"

#include "client/json/answers.h"
#include "server/objects/line.h"

namespace metalog::objects {
namespace {

using enum LockValue::Phase;

constexpr Milliseconds kPromiseTime{1000};
// By then, the clients of an engine that has failed are waiting through another.
constexpr unsigned kLapsesForARollCall = 3;

void set_free(LockValue& value) { value = {.line = std::move(value.line)}; }
LeaseId lease_of(const LockValue& value) { return {value.lease_id, 0, 0}; }

}  // namespace

uint64_t Lock::rank_of(const LockRequest& request) const {
  const auto* acquire = std::get_if<Acquire>(&request);
  if (acquire == nullptr) return 0;
  const auto ticket = tickets_.find(acquire->id);
  return ticket == tickets_.end() ? UINT64_MAX : ticket->second;
}

Time Lock::observe(const LockValue& value) {
  if (std::exchange(seen_lease_, value.lease_id) != value.lease_id)
    promises_ = value.phase == kPromised && !value.holder.empty() ? promises_ + 1 : 0;
  std::erase_if(*expiries_, [&](const auto& timed) { return timed.first != lease_of(value); });
  if (value.phase == kFree) return kNever;
  return expiries_->try_emplace(lease_of(value), now() + Milliseconds(value.lease_ms)).first->second;
}

Task<Reply<Done>> Lock::reduce(LockValue& value, const Snapshot& snapshot, const Round& round) {
  // Whoever may append to the tag can have written the value, and each waiter's work grows with the line.
  if (value.line.size() > Line::kMostPlaces) value.line.resize(Line::kMostPlaces);
  const auto acquires = [](const Waiter* waiter) { return std::holds_alternative<Acquire>(waiter->request); };
  if (std::ranges::any_of(round, acquires)) {
    // A replica may be ahead of this engine, which must know the terms of the last grant.
    const client::Read catching_up{.after = snapshot.last, .upto = snapshot.last, .limit = 0};
    const World engines = world_.as_engine();
    const Reply<client::Page> reached = co_await engines.read(catching_up);
    if (!reached) co_return reached.error();
  }
  const LockValue stored = value;
  if (value.phase == kHeld && value.fence == 0) value.fence = snapshot.seq;
  const std::string before = encoded(value);
  granted_ = 0;
  Round acquirers;
  for (Waiter* waiter : round) {
    if (waiter->call->has_ended()) continue;
    std::holds_alternative<Acquire>(waiter->request) ? acquirers.push_back(waiter)
                                                     : serve_holder(value, *waiter);
  }
  give_tickets(value, acquirers);
  for (const Waiter* waiter : round) {
    const auto* acquire = std::get_if<Acquire>(&waiter->request);
    if (acquire != nullptr && waiter->call->has_ended()) Line(value.line).leave(acquire->id);
  }
  end_expired_lease(value);
  // The tail has reached the record of the last grant, which came after that grant's own tail.
  const uint64_t offset = world_.object_terms().fence_offset;
  serve_line(value, acquirers, offset == 0 ? 0 : offset + snapshot.tail + 1);
  if (encoded(value) == before) value = stored;
  co_return Done();
}

// Another attempt of the call renews the lease before it is told the fence, so this frees no lock that is in
// use.
void Lock::take_back(const Answer& /*answer*/) {
  undelivered_ = granted_;
  note_news();
}

// The wall clock orders only the waiters of different engines that find the line full.
void Lock::give_tickets(LockValue& value, const Round& acquirers) {
  std::map<std::string, uint64_t> before = std::exchange(tickets_, {});
  last_ticket_ = std::max(last_ticket_, world_.timers.unix_ms() * 1000);
  for (const Waiter* waiter : acquirers) {
    const std::string& id = std::get<Acquire>(waiter->request).id;
    tickets_.insert(before.extract(id));
    if (!tickets_.contains(id)) tickets_[id] = Line(value.line).ticket_for(id, last_ticket_);
    last_ticket_ = std::max(last_ticket_, tickets_[id]);
  }
}

void Lock::end_expired_lease(LockValue& value) {
  const auto expiry = expiries_->find(lease_of(value));
  if (expiry == expiries_->end() || (now() < expiry->second && value.lease_id != undelivered_)) return;
  set_free(value);
  if (promises_ < kLapsesForARollCall || value.line.empty()) return;
  // Many more may have died with their engine. Those who are alive take their places again, within a promise
  // to nobody.
  value.line.clear();
  value.phase = kPromised;
  begin_lease(value, kPromiseTime);
}

void Lock::serve_holder(LockValue& value, Waiter& waiter) {
  const bool is_held = value.phase == kHeld;
  waiter.decide(Answer{200, "{}"});
  if (const auto* unlock = std::get_if<Unlock>(&waiter.request)) {
    if (is_held && value.fence == unlock->fence) set_free(value);
  } else if (const auto* renew = std::get_if<Renew>(&waiter.request)) {
    is_held&& value.fence == renew->fence
        ? renew_lease(value, renew->lease)
        : waiter.decide(conflict("the lease has ended, and another may have the lock"));
  } else {
    waiter.decide(Answer{
        200, text(R"({"fence":)", is_held ? text(value.fence) : "null", R"(,"holder":)",
                  is_held ? json::quoted(value.holder) : "null", R"(,"waiting":)", value.line.size(), '}')});
  }
}

void Lock::serve_line(LockValue& value, const Round& acquirers, uint64_t next_fence) {
  for (const Waiter* waiter : acquirers) {
    const std::string& id = std::get<Acquire>(waiter->request).id;
    if (id != Line::id_in(value.holder)) Line(value.line).join(id, tickets_.at(id));
  }
  if (value.phase == kFree && !value.line.empty()) {
    value.phase = kPromised;
    value.holder = Line::id_in(value.line.front());
    value.line.erase(value.line.begin());
    begin_lease(value, kPromiseTime);
  }
  for (Waiter* waiter : acquirers) {
    const Acquire& acquire = std::get<Acquire>(waiter->request);
    if (acquire.id == Line::id_in(value.holder)) {
      value.holder = acquire.id;
      waiter->gets_lease = std::exchange(value.phase, kHeld) != kHeld;
      waiter->gets_lease ? begin_lease(value, acquire.lease) : renew_lease(value, acquire.lease);
      if (waiter->gets_lease) {
        granted_ = value.lease_id;
        value.fence = next_fence;
      }
      waiter->decide_by([fence = value.fence](uint64_t seq) {
        return Answer{200, joined(R"({"fence":)", fence == 0 ? seq : fence, "}")};
      });
    } else if (now() >= waiter->call->wait_until) {
      Line(value.line).leave(acquire.id);
      waiter->decide(Answer{200, R"({"fence":null})"});
    }
  }
}

void Lock::renew_lease(LockValue& value, Milliseconds lease) {
  begin_lease(value, Milliseconds(renewed_ms(*expiries_, lease_of(value), value.lease_ms, now(), lease)));
}

void Lock::begin_lease(LockValue& value, Milliseconds lease) {
  value.lease_ms = static_cast<uint32_t>(lease.count());
  value.lease_id = world_.timers.random.next() | 1;
}

}  // namespace metalog::objects
