#include "server/backup/continuous/copier.h"

#include <set>

#include "server/sequencer/admin/member_check.h"
#include "server/sequencer/lifetime/timekeeper.h"

namespace metalog::backup {
namespace {

constexpr uint64_t kMaxPageErasures = 16'384;

struct Listed {
  uint64_t last = 0;
  bool is_own_history = false;
};

// Every copier writes the pages that it needs, and the first to do so decides where one ends.
Result<Listed> add_page(Bucket& bucket, const Life& life, const ErasurePage& page) {
  const Status put = put_page(bucket, life, page);
  if (put) return Listed{page.last(), true};
  if (put.failure().error_number != EEXIST) return put.failure();
  const Result<ErasurePage> other = read_page(bucket, life, page.first);
  if (!other) return is_missing_or_damaged(other.failure()) ? Result<Listed>(Listed()) : other.failure();
  return Listed{other->last(), other->incarnations.current() == page.incarnations.current()};
}

// The next owner reads the pages after its claim. So a page counts only if that is still to come.
Result<Listed> add_page_as_owner(Bucket& bucket, const Life& life, const Steps& known,
                                 const ErasurePage& page) {
  Result<Listed> listed = add_page(bucket, life, page);
  if (!listed) return listed;
  const Result<Steps> steps = read_steps(bucket, known);
  if (!steps) return steps.failure();
  return steps->is_owned_by(page.incarnations.current()) ? listed
                                                         : Failure{"the backup's place has changed hands"};
}

Result<bool> is_newest(Bucket& bucket, const Life& life) {
  const Result<Life> own = read_life(bucket, life.number);
  const Result<Life> next = own ? read_life(bucket, life.number + 1) : own;
  if (!next && next.failure().error_number != ENOENT) return next.failure();
  return own && own->id == life.id && !next;
}

}  // namespace

// A point's served time is that of the last tick before it.
std::optional<uint64_t> Context::served_before(Duration age) const {
  const uint64_t age_ms = (age + tick_gap(state().policy().retention)) / 1ms;
  return served_ms() >= age_ms ? std::optional(served_ms() - age_ms) : std::nullopt;
}

std::vector<Address> owners_of_streams(const State& state, uint32_t streams) {
  std::set<Address> leading;
  for (ShardId id = 0; id < state.shard_count(); ++id) leading.insert(with_loop(state.shard(id).primary, 0));
  std::vector<Address> usual;
  for (uint8_t loop = 0; loop < kMaxLoops; ++loop) {
    for (const Member& member : state.members()) {
      if (member.role == Role::kStorage && loop < member.loops) usual.push_back(member.address());
    }
  }
  std::vector<Address> owners;
  for (uint32_t stream = 0; stream < streams; ++stream) {
    const Address node = usual[stream % usual.size()];
    owners.push_back(leading.contains(node) ? node : with_loop(state.shard(stream).primary, 0));
  }
  return owners;
}

void Copier::describe(wire::BackupReport& report) const {
  report.life = context_.life.number;
  report.life_id = context_.life.id;
  report.streams = context_.life.streams;
  report.listed_erasures = context_.listed_erasures;
  const auto note = [&](const std::string& problem) {
    if (report.problem.empty()) report.problem = problem;
  };
  note(listing_.problem());
  for (const auto& [number, owned] : streams_) {
    std::optional<Time> complete_at = owned.stream->complete_at();
    if (number == 0) complete_at = std::min(complete_at, points_.complete_at());
    report.lags.push_back(
        {number, context_.env.now - complete_at.value_or(owned.since), complete_at.has_value()});
    report.unswept_erasures = std::max(report.unswept_erasures, owned.stream->unswept_erasures());
    note(owned.stream->problem());
  }
  note(points_.problem());
  if (streams_.contains(0))
    report.unswept_erasures = std::max(report.unswept_erasures, points_.erasures_in_older_lives());
  note(checking_.problem());
}

void Copier::receive(Address from, const Message& message) {
  const std::optional<ShardId> shard = ShardCopy::shard_of(from, message);
  if (const auto owned = shard ? streams_.find(*shard % context_.life.streams) : streams_.end();
      owned != streams_.end())
    owned->second.stream->receive(*shard, from, message);
}

void Copier::tick() {
  const std::vector<Address> owners = owners_of_streams(context_.state(), context_.life.streams);
  for (uint32_t number = 0; number < owners.size(); ++number) {
    if (!context_.options.node.empty() && owners[number] != context_.shared.own_node) {
      streams_.erase(number);
      continue;
    }
    std::unique_ptr<Stream>& stream =
        streams_.try_emplace(number, Owned{nullptr, context_.env.now}).first->second.stream;
    if (!stream || stream->has_lost()) stream = std::make_unique<Stream>(context_, number, stream != nullptr);
    stream->tick();
  }
}

Time Copier::poll() {
  list_erasures();
  if (checking_.is_ready() && context_.env.now >= check_at_) check_life();
  Time next = kNever;
  for (const auto& [number, owned] : streams_) next = std::min(next, owned.stream->poll());
  points_.poll(streams_.contains(0));
  return next;
}

void Copier::list_erasures() {
  const State& state = context_.state();
  Erasures& followed = context_.shared.erasures;
  const uint64_t listed = context_.listed_erasures;
  if (followed.outdates(listed)) return void(is_outdated_ = true);
  followed.compact(std::min(listed, state.erasures().compacted()));
  if (listed >= followed.count() || !listing_.is_ready() || context_.env.now < list_at_) return;
  ErasurePage page{listed + 1, state.incarnations(), state.index()};
  const uint64_t last = std::min(followed.count(), listed + kMaxPageErasures);
  for (uint64_t number = page.first; number <= last; ++number) page.erasures.push_back(followed.at(number));
  listing_.start([&bucket = context_.bucket, life = context_.life, steps = context_.steps,
                  page = std::move(page)] { return add_page_as_owner(bucket, life, steps, page); },
                 [this, wanted = followed.count()](const Listed& found) {
                   if (!found.is_own_history) return void(is_outdated_ = true);
                   context_.listed_erasures = found.last;
                   if (found.last >= wanted) list_at_ = context_.env.now + context_.options.interval / 2;
                 });
}

void Copier::check_life() {
  checking_.start([&bucket = context_.bucket, life = context_.life] { return is_newest(bucket, life); },
                  [this](bool is_newest) {
                    is_outdated_ |= !is_newest;
                    check_at_ = context_.env.now + context_.periods.recheck;
                  });
}

}  // namespace metalog::backup
