#include "server/storage/custody/unopened.h"

#include <cerrno>

#include "server/storage/keeper.h"

namespace metalog::storage {
namespace {

// For a failure that says nothing against any file.
class Ended final : public Actor {
 public:
  Ended(Env& env, const Failure& failure) : problem_(failure.message) {
    failure.error_number == EPROTO ? env.halt(problem_) : env.reboot(problem_);
  }

  void receive(Address /*from*/, const Message& /*message*/) override {}
  Time poll() override { return kNever; }
  void describe(Health& health) const override { health.problem = problem_; }

 private:
  const std::string problem_;
};

class AwaitingFile final : public Actor, private Feed::Listener {
 public:
  AwaitingFile(Env& env, const StorageOptions& options, const Failure& failure, std::optional<Anchor> anchor,
               AtStake at_stake, std::vector<ShardId> found)
      : env_(env),
        anchor_(std::move(anchor)),
        feed_(env, {.seeds = options.seeds, .anchored = anchor_ ? anchor_->seen() : wire::SeenEntry()},
              *this),
        standstill_(env, feed_, failure, at_stake, std::move(found)) {}

  void receive(Address from, const Message& message) override {
    if (keeper_.receive(from, message)) return;
    if (anchor_ && tell_what_it_has_seen(env_, feed_.state(), anchor_->seen(), from, message)) return;
    // The replicas of another history are no copies of this disk's.
    if (!anchor_ || !anchor_->objection(feed_.state(), true)) standstill_.receive(from, message);
    feed_.receive(from, message);
  }
  void lost(Address peer) override { feed_.lost(peer); }
  Time poll() override {
    const Time next = standstill_.poll();
    return std::min({next, feed_.poll(), keeper_.poll()});
  }
  Tenure tenure(Address loop) const override { return feed_.state().tenure(loop); }
  void describe(Health& health) const override { health.problem = standstill_.problem(); }

 private:
  void on_entry(const Change& /*change*/) override {}
  void on_snapshot() override {}

  Env& env_;
  const std::optional<Anchor> anchor_;
  Keeper keeper_{env_};  // Its refill needs a leader, which may need this witness.
  Feed feed_;
  Standstill standstill_;
};

}  // namespace

std::unique_ptr<Actor> make_unopened(Env& env, const StorageOptions& options, const Failure& failure,
                                     const Result<Anchor>& anchor, AtStake at_stake,
                                     std::vector<ShardId> found) {
  if (!Standstill::is_cause(failure)) return std::make_unique<Ended>(env, failure);
  std::optional<Anchor> known;
  if (anchor) known.emplace(*anchor);
  // A damaged disk is one of the f that may fail, and consents as an empty one would.
  if (!anchor && anchor.failure().error_number == EBADMSG) known.emplace(env);
  return std::make_unique<AwaitingFile>(env, options, failure, std::move(known), at_stake, std::move(found));
}

}  // namespace metalog::storage
