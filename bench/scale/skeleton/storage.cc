// A storage node answers any fetch, is the primary of one shard, and reports the copies of its group's
// others.
#include <algorithm>
#include <deque>
#include <map>

#include "roles.h"

namespace metalog::skeleton {
namespace {

constexpr double kLongestClaimHold = 4;

class Storage {
 public:
  Storage(const Options& options, Network& network)
      : options_(options),
        network_(network),
        first_member_(network.self() - (network.self() - options.first_storage()) % kGroupSize),
        reports_(options.reporters == kGroupSize || network.self() == first_member_ + kGroupSize - 1) {
    for (int member = first_member_; member < first_member_ + kGroupSize; ++member) {
      network.peer(member).gap = options.peer_tick;
    }
    network.peer(kLeader).gap = options.report_tick;
  }

  void run(double end) {
    for (double due = 0; now() < end;) {
      network_.receive(due, [&](int from, Item item) { handle(from, item); });
      pass_claims();
      report();
      due = std::min(network_.flush(), syncs_.empty() ? kNever : syncs_.front().done_at);
    }
  }

 private:
  void handle(int from, Item item) {
    if (item.kind == Kind::kFetch) {
      network_.put(from, {.kind = Kind::kFetched, .id = item.id}, options_.answer_bytes);
    } else if (item.kind == Kind::kClaim) {
      claims_[item.relay].push_back(item);
    } else if (item.kind == Kind::kCopy && reports_) {
      syncs_.push_back(
          {now() + options_.sync, {.kind = Kind::kReport, .shard = item.shard, .length = item.length}});
    } else if (item.kind == Kind::kAppend) {
      append(from, item);
    }
  }

  void append(int from, Item item) {
    const int primary = options_.first_storage() + item.shard;
    if (primary != network_.self()) return network_.put(primary, item, kRecordBytes);
    item.length = ++length_;
    item.kind = Kind::kCopy;
    for (int member = first_member_; member < first_member_ + kGroupSize; ++member) {
      if (member != network_.self()) network_.put(member, item, kRecordBytes);
    }
    item.kind = Kind::kClaim;
    network_.put(from, item, kClaimBytes);
  }

  // A gateway lets the other primaries' claims ride with its next answers.
  void pass_claims() {
    for (auto& [relay, held] : claims_) {
      const Peer& peer = network_.peer(relay);
      if (peer.items.empty() && now() <= peer.next_frame_at + kLongestClaimHold) continue;
      for (; !held.empty(); held.pop_back()) network_.put(relay, held.back(), kClaimBytes);
    }
  }

  // A frame needs only each shard's newest report.
  void report() {
    for (; !syncs_.empty() && syncs_.front().done_at <= now(); syncs_.pop_front()) {
      const Item& newest = syncs_.front().then;
      std::erase_if(network_.peer(kLeader).items,
                    [&](const Item& older) { return older.shard == newest.shard; });
      network_.put(kLeader, newest);
    }
  }

  const Options& options_;
  Network& network_;
  const int first_member_;
  const bool reports_;
  std::deque<Sync> syncs_;
  std::map<int, std::vector<Item>> claims_;  // By relay.
  uint32_t length_ = 0;
};

}  // namespace

void run_storage(const Options& options, Network& network, double end) { Storage(options, network).run(end); }

}  // namespace metalog::skeleton
