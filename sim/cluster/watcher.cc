#include "sim/cluster/watcher.h"

#include <algorithm>

#include "server/storage/replica/messages.h"
#include "sim/cluster/describe.h"
#include "sim/cluster/node.h"

namespace metalog::sim {

Watcher::Watcher(World& world, Evidence& evidence) : world_(world), evidence_(evidence) {
  world.network().add_filter([this](const Host& from, const Host& to, const Message& message) {
    if (role_of(from.address()) != Role::kClient && role_of(to.address()) != Role::kClient)
      see(from, message);
    return Treatment::kDeliver;
  });
}

bool Watcher::registered(Host& host) const {
  if (!host.up()) return false;
  if (role_of(host.address()) == Role::kSequencer && host.metric("sequencer_voter") == 0) return false;
  return state_.boot_of(host.address()) == host.env().boot;
}

const wire::ShardReport* Watcher::report(Host& host, ShardId shard) const {
  const auto reports = reports_.find(host.address());
  if (!host.up() || reports == reports_.end() || reports->second.boot != host.env().boot) return nullptr;
  const auto found = reports->second.shards.find(shard);
  return found == reports->second.shards.end() ? nullptr : &found->second;
}

bool Watcher::holds(Host& host, ShardId shard, Offset length) const {
  const wire::ShardReport* newest = report(host, shard);
  if (newest == nullptr || newest->damaged) return false;
  return std::min(newest->durable.length, state_.shard(shard).end_of(newest->epoch)) >= length;
}

bool Watcher::reported_since(Host& host, ShardId shard, Time time) const {
  return report(host, shard) != nullptr && reports_.at(host.address()).sent_at.at(shard) > time;
}

void Watcher::see(const Host& from, const Message& message) {
  if (std::ranges::find(types_seen_, message.type) == types_seen_.end()) types_seen_.push_back(message.type);
  if (const auto update = message.as<wire::Update>()) return see(from, *update);
  if (const auto piece = message.as<wire::SnapshotPiece>()) return see(*piece);
  if (const auto append = message.as<raft::AppendEntries>()) return note_proposals(*append);
  if (role_of(from.address()) != Role::kStorage) return;
  if (const auto report = message.as<wire::Report>()) return see(from, *report);
  if (const auto replicate = message.as<storage::Replicate>()) return see(from, replicate->batch);
  if (const auto pulled = message.as<storage::Pulled>()) {
    for (const Batch& batch : pulled->batches) see(from, batch);
  }
}

std::vector<Watcher::EntryHashes> Watcher::hash_entries(Bytes entries) {
  std::vector<EntryHashes> hashes;
  for (storage::Entry entry; !entries.empty();) {
    const Bytes rest = entries;
    if (!take_entry(entries, entry)) return {{hash64(rest), hash64(rest)}};
    std::string bytes(rest.substr(0, rest.size() - entries.size()));
    const std::optional<uint64_t> whole = entry.erased ? std::nullopt : std::optional(hash64(bytes));
    if (entry.is_record() || entry.kind == storage::EntryKind::kLink) storage::erase_entry(bytes);
    hashes.push_back({hash64(bytes), whole});
  }
  return hashes;
}

void Watcher::see(const Host& from, const Batch& batch) {
  if (batch.count == 0) return;
  const std::vector<EntryHashes> hashes = hash_entries(batch.entries);
  std::vector<EntryHashes>& known =
      batch_hashes_.try_emplace({batch.shard, batch.epoch, batch.first}, hashes).first->second;
  const auto agree = [](const EntryHashes& one, const EntryHashes& other) {
    return one.erased == other.erased && (!one.whole || !other.whole || one.whole == other.whole);
  };
  if (!std::ranges::equal(known, hashes, agree)) {
    evidence_.problem(from.name(), " sent a second batch for shard ", batch.shard, ", epoch ", batch.epoch,
                      ", offset ", batch.first);
  }
}

void Watcher::see(const Host& from, const wire::Update& update) {
  MetaIndex index = update.first;
  Bytes entry;
  for (Bytes rest = update.entries; take(rest, entry); ++index) {
    const uint64_t hash = header_of(entry).hash;
    if (hashes_.try_emplace(index, hash).first->second != hash) {
      return evidence_.problem(from.name(), " published a second metalog entry ", index);
    }
    if (index <= state_.index()) continue;
    if (!is_abridged(entry)) {
      unapplied_.try_emplace(index, entry);
    } else if (const auto whole = proposals_.find({index, hash}); whole != proposals_.end()) {
      unapplied_.try_emplace(index, whole->second.second);
    }
  }
  apply_in_order();
}

void Watcher::apply_in_order() {
  while (!unapplied_.empty() && unapplied_.begin()->first <= state_.index() + 1) {
    const auto next = unapplied_.extract(unapplied_.begin());
    if (next.key() > state_.index()) apply(next.mapped());
  }
  proposals_.erase(proposals_.begin(), proposals_.lower_bound({state_.index() + 1, 0}));
}

void Watcher::apply(Bytes entry) {
  const Result<Change> change = state_.apply(entry);
  if (!change) return evidence_.problem("a published entry doesn't apply: ", change.failure().message);
  if (world_.tracing != Tracing::kOff) {
    world_.trace("metalog", state_.index(), " tail=", state_.tail(), " ", describe_entry(world_, entry));
  }
  if (is_cut(entry)) last_cut_ = state_.index();
  for (const entry::Advance& advance : change->advances) check_cut_was_durable(advance.shard);
  if (!change->only_cut) check_domains();
  record_new_trims();
  id_points_.try_emplace(state_.trims().forgotten_before(), state_.ids_before());
  if (state_.trims().index != state_.index()) return;
  past_trims_[state_.tail()] = state_.trims();
  for (ShardId shard = 0; shard < state_.shard_count(); ++shard)
    trim_points_[{shard, state_.shard(shard).ordered.length}] = state_.trims().before;
}

void Watcher::note_proposals(const raft::AppendEntries& append) {
  MetaIndex index = append.previous;
  uint64_t previous_hash = append.previous_hash;
  for (const Bytes entry : append.entries) {
    const std::optional<EntryHeader> header = verify_entry(entry, previous_hash);
    if (!header) return;
    if (++index > state_.index()) proposals_.try_emplace({index, header->hash}, previous_hash, entry);
    previous_hash = header->hash;
  }
}

// A published state is committed, and so is every entry of the hash chain that leads to it.
void Watcher::apply_proposals_behind(const State& published) {
  uint64_t hash = published.hash();
  for (MetaIndex index = published.index(); index > state_.index(); index = index - 1) {
    const auto found = proposals_.find({index, hash});
    if (found == proposals_.end()) break;
    unapplied_.try_emplace(index, found->second.second);
    hash = found->second.first;
  }
  apply_in_order();
}

bool Watcher::is_forgotten(Trims trims, SeqNum released_at, SeqNum marker, SeqNum next) const {
  std::erase_if(trims.forgettings, [&](const Forgetting& event) {
    return id_points_.lower_bound(event.before)->second <= released_at;
  });
  return trims.forgotten(marker, next);
}

void Watcher::record_new_trims() {
  const Trims& trims = state_.trims();
  if (!recorded_trims_ || recorded_trims_->index == trims.index) return;
  const auto record = [&](SeqNum before, bool forget) {
    const history::Call call{evidence_.tick(), evidence_.tick()};
    evidence_.history.add(call, wire::Trim{.before = before, .forget = forget}, history::kNoAnswer);
  };
  record(trims.before, false);
  for (const Forgetting& event : trims.forgettings) {
    if (std::ranges::count(recorded_trims_->forgettings, event) == 0) record(event.before, true);
  }
  recorded_trims_ = trims;
}

void Watcher::check_cut_was_durable(ShardId id) {
  const ShardState& shard = state_.shard(id);
  const size_t copies = std::ranges::count_if(shard.replicas, [&](Address replica) {
    return shard.counts_on(replica) &&
           durable_[{id, shard.epoch, state_.boot_of(replica)}] >= shard.ordered.length;
  });
  if (copies <= state_.f()) {
    evidence_.problem("entry ", state_.index(), " orders what only ", copies, " replicas of shard ", id,
                      " synced");
  }
}

// Once a shard has its replicas with at most f in each domain, it stays so while the members allow that.
void Watcher::check_domains() {
  const auto can_spread = [&](const std::vector<Address>& loops) {
    std::map<std::string, size_t> in_domain;
    size_t count = 0;
    for (const Address loop : loops) {
      if (++in_domain[state_.member_at(loop)->domain] <= std::max<size_t>(state_.f(), 1)) ++count;
    }
    return count >= full_replica_count(state_.f());
  };
  std::vector<Address> nodes;
  for (const Member& member : state_.members()) {
    if (member.role == Role::kStorage && !state_.is_draining(member.address()))
      nodes.push_back(member.address());
  }
  const bool must_stay =
      can_spread(nodes) && state_.policy().pins.empty() && state_.members_index() != state_.index();
  for (ShardId id = 0; id < state_.shard_count(); ++id) {
    if (can_spread(state_.shard(id).replicas)) {
      spread_.insert(id);
    } else if (spread_.erase(id) > 0 && must_stay) {
      evidence_.problem("entry ", state_.index(), " crowds shard ", id, " into too few failure domains");
    }
  }
}

void Watcher::see(const wire::SnapshotPiece& piece) {
  if (piece.index <= state_.index()) return;
  std::string& bytes = snapshots_[piece.index];
  if (piece.offset_bytes == bytes.size()) bytes += piece.piece;
  if (bytes.size() != piece.total_bytes) return;
  Result<State> state = State::from_snapshot(bytes, next_release());
  if (!state) return evidence_.problem("a published snapshot doesn't load: ", state.failure().message);
  if (hashes_.try_emplace(state->index(), state->hash()).first->second != state->hash()) {
    return evidence_.problem("the snapshot at ", state->index(), " is of another metalog");
  }
  apply_proposals_behind(*state);
  if (state_.index() >= state->index()) return;
  state_ = std::move(*state);
  spread_.clear();
  record_new_trims();
  apply_in_order();
}

void Watcher::see(const Host& from, const wire::Report& report) {
  Reports& reports = reports_[from.address()];
  if (reports.boot != report.boot) reports = {report.boot, {}, {}};
  for (const wire::ShardReport& shard : report.shards) {
    reports.shards[shard.shard] = shard;
    reports.sent_at[shard.shard] = world_.now();
    Offset& longest = durable_[{shard.shard, shard.epoch, report.boot}];
    longest = std::max(longest, shard.durable.length);
  }
}

}  // namespace metalog::sim
