#include "server/sequencer/lifetime/held_census.h"

#include "common/wire/workflow.h"

namespace metalog {
namespace {

constexpr Duration kPageTimeout = 200ms;
// A failover, or a new leader's ignorance, is over sooner.
constexpr size_t kTriesOfADeadShard = 5;
// A walk takes about a tenth of a storage loop's time, and a loop has several shards.
constexpr size_t kShardsForAWalk = 8;
constexpr size_t kMostWalks = 8;
// Engines report an append within this time.
constexpr Duration kReportingTime = 400ms;
// Has the bytes that may lie on any shard that is down.
constexpr ShardId kAnyMissed = std::numeric_limits<ShardId>::max();

uint64_t sum_of(const std::map<ShardId, uint64_t>& shares) {
  uint64_t sum = 0;
  for (const auto& [shard, bytes] : shares) sum += bytes;
  return sum;
}

}  // namespace

void HeldCensus::Memory::watch(Time now, const State& tip, const Progress& progress) {
  served.resize(tip.shard_count(), {now});
  for (ShardId shard = 0; shard < tip.shard_count(); ++shard) {
    if (progress.serves(shard)) served[shard].at = now;
    if (watched_at <= served[shard].at + kReportingTime) served[shard].tail = tip.tail();
  }
  watched_at = now;
}

HeldCensus::HeldCensus(Env& env, const State& state, const Progress& progress, Memory& memory)
    : env_(env),
      state_(state),
      progress_(progress),
      memory_(memory),
      quotas_version_(state.quotas().version),
      first_{.route = {.engine = env.self, .token = env.random.next()},
             .upto = state.trims().before - 1,
             .min_through = state.tail(),
             .follows = true,
             .lists_held = true,
             .tenant = kDispatcherTenant} {
  for (const QuotaAccount& account : state.quotas().accounts) {
    Count& count = counts_[account.tenant] = {account.quota.prefixes};
    for (const QuotaAccount::Bucket& bucket : account.buckets) {
      if (bucket.tail < before()) count.dropped_upto = bucket.tail;
    }
    for (const std::string& prefix : account.quota.prefixes) {
      tenants_.emplace(prefix, account.tenant);
      prefix_sizes_.insert(prefix.size());
    }
  }
  if (tenants_.empty() || first_.upto == SeqNum()) first_.shard = state.shard_count();
}

void HeldCensus::poll() {
  const size_t most_walks = std::clamp<size_t>(state_.shard_count() / kShardsForAWalk, 1, kMostWalks);
  for (size_t next = 0; next < walks_.size() || (next < most_walks && first_.shard < state_.shard_count());) {
    if (next == walks_.size()) {
      walks_.push_back({first_});
      walks_.back().fetch.route.token = ++first_.route.token;
      ++first_.shard;
    }
    Walk& walk = walks_[next];
    if (env_.now >= walk.ask_at && misses(walk)) {
      missed_.insert(walk.fetch.shard);
      walks_.erase(walks_.begin() + static_cast<ptrdiff_t>(next));
      continue;
    }
    if (env_.now >= walk.ask_at) ask(walk);
    ++next;
  }
}

bool HeldCensus::misses(const Walk& walk) const {
  return (walk.tries >= kTriesOfADeadShard || has_missed_a_shard()) && !progress_.serves(walk.fetch.shard);
}

void HeldCensus::ask(Walk& walk) {
  wire::Fetch& fetch = walk.fetch;
  walk.ask_at = env_.now + kPageTimeout;
  const ShardState& shard = state_.shard(fetch.shard);
  const bool asks_primary = walk.tries == 0 && shard.primary != Address();
  fetch.route.replica = asks_primary ? shard.primary : shard.replicas[walk.tries % shard.replicas.size()];
  fetch.route.sent = wire::Timestamp::of(env_.now);
  fetch.incarnation = state_.incarnations().current_in_short();
  env_.send(fetch.route.replica, fetch);
  ++walk.tries;
}

void HeldCensus::on_reply(const wire::FetchReply& reply) {
  const auto walk =
      std::ranges::find(walks_, reply.route.token, [](const Walk& each) { return each.fetch.route.token; });
  if (walk == walks_.end() || reply.status != wire::FetchStatus::kOk || reply.through < first_.min_through)
    return;
  // A replica that lacks a new prefix may have left its tags out.
  if (reply.id_seq != SeqNum() && reply.id_seq.value <= quotas_version_.value) return;
  const std::optional<wire::HeldPage> page = decode<wire::HeldPage>(reply.items);
  if (!page) return;
  for (const wire::HeldTag& held : page->tags) add(walk->fetch.shard, held);
  const std::optional<TagKey> next = decode<TagKey>(page->cursor);
  if (!next) return void(walks_.erase(walk));
  *walk = {walk->fetch};
  walk->fetch.tag = *next;
  walk->fetch.after = reply.cut_at.value_or(SeqNum());
  walk->fetch.route.token = ++first_.route.token;
}

void HeldCensus::add(ShardId shard, const wire::HeldTag& held) {
  if (held.bytes == 0 || wire::is_dispatchers(held.tag)) return;
  std::set<TenantId> owners;
  for (const size_t size : prefix_sizes_) {
    const auto [begin, end] = tenants_.equal_range(Bytes(held.tag).substr(0, size));
    for (auto next = begin; next != end; ++next) owners.insert(next->second);
  }
  for (const TenantId owner : owners) {
    Count& count = counts_[owner];
    count.bytes[shard] += held.bytes;
    if (count.dropped_upto != SeqNum() && held.first > count.dropped_upto) count.young_bytes += held.bytes;
  }
}

void HeldCensus::add_missed(const QuotaAccount& account, Count& count) const {
  for (const ShardId shard : missed_) count.bytes.erase(shard);
  const auto known = memory_.shares.find(account.tenant);
  if (known == memory_.shares.end()) {  // A new leader has only the sum.
    const uint64_t found = sum_of(count.bytes);
    count.bytes[kAnyMissed] = account.held_bytes - std::min(account.held_bytes, found);
  } else {
    for (const auto& [shard, bytes] : known->second) {
      if (shard == kAnyMissed || missed_.contains(shard)) count.bytes[shard] = bytes;
    }
  }
  // What was appended while those shards served may be held there. But no trim must raise the count.
  SeqNum served_upto;
  for (const ShardId shard : missed_) served_upto = std::max(served_upto, memory_.served.at(shard).tail);
  uint64_t most = account.held_bytes;
  uint64_t doubtful = 0;
  for (const QuotaAccount::Bucket& bucket : account.buckets) {
    if (bucket.tail >= before()) break;
    most += bucket.bytes;
    if (bucket.tail <= served_upto) doubtful += bucket.bytes;
  }
  const uint64_t room = most - std::min(most, sum_of(count.bytes));
  count.bytes[kAnyMissed] += std::min(doubtful, room);
}

std::optional<uint64_t> HeldCensus::settle(const QuotaAccount& account) {
  CHECK(done());
  const auto found = counts_.find(account.tenant);
  if (found == counts_.end() || found->second.prefixes != account.quota.prefixes) return std::nullopt;
  Count& count = found->second;
  if (has_missed_a_shard()) add_missed(account, count);
  memory_.shares[account.tenant] = count.bytes;
  const uint64_t bytes = sum_of(count.bytes);
  uint64_t earlier_bytes = account.held_bytes;
  for (const QuotaAccount::Bucket& bucket : account.buckets) {
    if (bucket.tail < before()) {
      earlier_bytes += bucket.bytes;
      continue;
    }
    // The trim point may lie inside this bucket, which stays whole. Held bytes that can't be older are in it.
    return std::max(std::min(earlier_bytes, bytes - std::min(bytes, count.young_bytes)),
                    bytes - std::min(bytes, bucket.bytes));
  }
  return bytes;
}

}  // namespace metalog
