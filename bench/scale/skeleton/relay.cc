// A relay stands for a rack. It runs a closed loop of functions, whose step is two or three reads and an
// append.
#include <algorithm>
#include <cstdio>
#include <deque>
#include <map>
#include <numeric>
#include <random>

#include "roles.h"

namespace metalog::skeleton {
namespace {

// The functions' first steps are spread over this time.
constexpr double kRampUp = 30;
constexpr double kLeastSleep = 0.05;

class Relay {
 public:
  Relay(const Options& options, Network& network, double end)
      : options_(options),
        network_(network),
        measured_from_(end - 1e3 * options.seconds),
        end_(end),
        functions_(options.functions / (network.size() - options.first_relay())),
        claimed_(options.storage),
        random_(network.self()) {
    for (int node = options.first_storage(); node < options.first_relay(); ++node) {
      network.peer(node).gap = options.tick;
    }
    const auto count = static_cast<uint32_t>(functions_.size());
    for (uint32_t id = 0; id < count; ++id) thinking_.push_back({now() + kRampUp * id / count, id});
  }

  void run() {
    for (double due = 0; now() < end_;) {
      network_.receive(due, [&](int from, Item item) { handle(from, item); });
      for (const double time = now(); !thinking_.empty() && thinking_.front().until <= time;
           thinking_.pop_front()) {
        begin_operation(thinking_.front().function, time);
      }
      if (now() >= next_round_at_) begin_round();
      due = std::min({network_.flush(), next_round_at_,
                      thinking_.empty() ? kNever : std::max(thinking_.front().until, now() + kLeastSleep)});
    }
  }

  bool print() {
    if (steps_.empty()) return false;
    std::ranges::sort(reads_);
    std::ranges::sort(appends_);
    const auto percentile = [](const std::vector<float>& times, size_t percent) {
      return times.empty() ? 0 : times[times.size() * percent / 100];
    };
    const auto steps = static_cast<double>(steps_.size());
    std::printf("%.0f steps/s, step %.1f, read %.1f/%.1f, append %.1f/%.1f ms\n", steps / options_.seconds,
                std::accumulate(steps_.begin(), steps_.end(), 0.0) / steps, percentile(reads_, 50),
                percentile(reads_, 99), percentile(appends_, 50), percentile(appends_, 99));
    return true;
  }

 private:
  struct Function {
    bool appends() const { return reads_left < 0; }

    int reads_left = -1;  // After the one that is under way.
    int awaited = 0;      // Answers to that.
    double began = 0;
    double step_began = 0;
  };

  struct Thought {
    double until = 0;
    uint32_t function = 0;
  };

  struct Round {
    std::vector<uint32_t> readers;
    int votes = 0;
    bool has_leaders_vote = false;
  };

  void handle(int from, Item item) {
    if (item.kind == Kind::kFetched) {
      on_answer(item.id);
    } else if (item.kind == Kind::kClaim) {
      claimed_[item.shard].emplace(item.length, item.id);
    } else if (item.kind == Kind::kOrdered) {
      auto& claims = claimed_[item.shard];
      for (; !claims.empty() && claims.begin()->first <= item.length; claims.erase(claims.begin())) {
        on_answer(claims.begin()->second);
      }
    } else if (item.kind == Kind::kPastBarrier) {
      count_vote(from, item.id);
    }
  }

  // A round that passes also serves the readers of all earlier ones.
  void count_vote(int sequencer, uint32_t number) {
    Round& round = rounds_[number];
    ++round.votes;
    round.has_leaders_vote |= sequencer == kLeader;
    if (!round.has_leaders_vote || round.votes <= options_.sequencers / 2) return;
    for (; passed_rounds_ <= number; ++passed_rounds_) {
      for (const uint32_t id : rounds_[passed_rounds_].readers) on_answer(id);
    }
  }

  void on_answer(uint32_t id) {
    Function& function = functions_[id];
    if (--function.awaited > 0) return;
    const double time = now() + options_.think;
    if (time > measured_from_) {
      (function.appends() ? appends_ : reads_).push_back(static_cast<float>(time - function.began));
      if (function.appends()) steps_.push_back(static_cast<float>(time - function.step_began));
    }
    thinking_.push_back({time, id});
  }

  int draw_below(int bound) { return static_cast<int>(random_() % bound); }

  void begin_operation(uint32_t id, double time) {
    Function& function = functions_[id];
    if (function.appends()) {
      function.reads_left = 2 + draw_below(2);
      function.step_began = time;
    }
    --function.reads_left;
    function.began = time;
    const bool needs_barrier = !function.appends() && options_.barriers;
    function.awaited = needs_barrier ? 2 : 1;
    if (needs_barrier) rounds_.back().readers.push_back(id);

    const int first_member = draw_below(options_.storage / kGroupSize) * kGroupSize;
    const int shard =
        first_member + draw_below(options_.reporters == kGroupSize ? kGroupSize : kGroupSize - 1);
    const int gateway = first_member + network_.self() % kGroupSize;
    const int to = options_.first_storage() + (options_.gateways ? gateway : shard);
    if (function.appends()) {
      network_.put(to,
                   {Kind::kAppend, static_cast<uint8_t>(shard), static_cast<uint16_t>(network_.self()), id},
                   kRecordBytes);
    } else {
      network_.put(to, {.kind = Kind::kFetch, .id = id}, kFetchBytes);
    }
  }

  // The leader is asked even without barriers, since its answer brings the cut.
  void begin_round() {
    const Item barrier{.kind = Kind::kBarrier, .id = static_cast<uint32_t>(rounds_.size() - 1)};
    network_.put(kLeader, barrier);
    for (int i = 0; i < options_.sequencers / 2 && options_.barriers; ++i) {
      network_.put(kLeader + 1 + (network_.self() + i) % (options_.sequencers - 1), barrier);
    }
    rounds_.emplace_back();
    next_round_at_ = now() + options_.barrier_tick;
  }

  const Options& options_;
  Network& network_;
  const double measured_from_;
  const double end_;
  std::vector<Function> functions_;
  std::deque<Thought> thinking_;
  std::vector<Round> rounds_{1};  // The last hasn't begun.
  size_t passed_rounds_ = 0;
  double next_round_at_ = 0;
  std::vector<std::multimap<uint32_t, uint32_t>> claimed_;  // For each shard, the functions by length.
  std::mt19937 random_;
  std::vector<float> reads_;
  std::vector<float> appends_;
  std::vector<float> steps_;
};

}  // namespace

bool run_relay(const Options& options, Network& network, double end) {
  Relay relay(options, network, end);
  relay.run();
  return relay.print();
}

}  // namespace metalog::skeleton
