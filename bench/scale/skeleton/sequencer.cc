// The leader proposes a cut of what is reported, and its answer to a barrier brings the newest committed one.
#include <algorithm>
#include <deque>

#include "roles.h"

namespace metalog::skeleton {
namespace {

class Sequencer {
 public:
  Sequencer(const Options& options, Network& network)
      : options_(options), network_(network), durable_(options.storage), ordered_(options.storage) {}

  void run(double end) {
    for (double due = 0; now() < end;) {
      network_.receive(due, [&](int from, Item item) { handle(from, item); });
      for (; !syncs_.empty() && syncs_.front().done_at <= now(); syncs_.pop_front()) {
        network_.put(kLeader, syncs_.front().then);
      }
      if (advanced_ && now() >= next_cut_at_) propose();
      due = std::min({network_.flush(), advanced_ ? next_cut_at_ : kNever,
                      syncs_.empty() ? kNever : syncs_.front().done_at});
    }
  }

 private:
  struct Cut {
    std::vector<uint32_t> lengths;
    int votes = 0;  // The followers'.
  };

  void handle(int from, Item item) {
    if (item.kind == Kind::kReport && item.length > durable_[item.shard]) {
      durable_[item.shard] = item.length;
      advanced_ = true;
    } else if (item.kind == Kind::kPropose) {
      syncs_.push_back({now() + options_.sync, {.kind = Kind::kAccept, .id = item.id}});
    } else if (item.kind == Kind::kAccept) {
      count_vote(item.id);
    } else if (item.kind == Kind::kBarrier) {
      answer_barrier(from, item.id);
    }
  }

  void propose() {
    for (int follower = kLeader + 1; follower < options_.sequencers; ++follower) {
      network_.put(follower, {.kind = Kind::kPropose, .id = static_cast<uint32_t>(cuts_.size())}, kCutBytes);
    }
    cuts_.push_back({durable_});
    advanced_ = false;
    next_cut_at_ = now() + options_.cut_tick;
  }

  void count_vote(uint32_t cut) {
    if (++cuts_[cut].votes != options_.sequencers / 2 || cut < committed_) return;
    committed_ = cut;
    ordered_ = cuts_[cut].lengths;
  }

  void answer_barrier(int relay, uint32_t round) {
    for (int shard = 0; shard < options_.storage && network_.self() == kLeader; ++shard) {
      network_.put(relay,
                   {.kind = Kind::kOrdered, .shard = static_cast<uint8_t>(shard), .length = ordered_[shard]});
    }
    network_.put(relay, {.kind = Kind::kPastBarrier, .id = round});
  }

  const Options& options_;
  Network& network_;
  std::vector<uint32_t> durable_;
  std::vector<uint32_t> ordered_;
  std::vector<Cut> cuts_;
  std::deque<Sync> syncs_;
  uint32_t committed_ = 0;
  bool advanced_ = false;  // Since the last cut.
  double next_cut_at_ = 0;
};

}  // namespace

void run_sequencer(const Options& options, Network& network, double end) {
  Sequencer(options, network).run(end);
}

}  // namespace metalog::skeleton
