#include "server/sequencer/raft/excuse.h"

#include <algorithm>

namespace metalog::raft {
namespace {

constexpr Duration kResendInterval = 500ms;

class Excuser final : public Actor {
 public:
  Excuser(Env& env, ExcuseOptions options) : env_(env), options_(std::move(options)) {
    CHECK(!unanswered_.empty());
    for (const Member& sequencer : unanswered_) env_.introduce(sequencer);
  }

  void receive(Address from, const Message& message) override {
    const auto reply = message.as<ExcuseReply>();
    const auto sender = std::ranges::find(unanswered_, from, [](const Member& one) { return one.address(); });
    if (!reply || sender == unanswered_.end()) return;
    if (!reply->refusal.empty()) return end(Failure{text(sender->name, ": ", reply->refusal)});
    unanswered_.erase(sender);
    was_needed_ |= !reply->has_leader;
    if (unanswered_.empty()) end(was_needed_);
  }

  Time poll() override {
    if (!unanswered_.empty() && env_.now >= give_up_at_)
      end(Failure{unanswered_.front().name + " doesn't answer, and the election needs every sequencer"});
    if (unanswered_.empty()) return kNever;
    if (env_.now < send_at_) return send_at_;
    for (const Member& sequencer : unanswered_) {
      if (options_.is_for_consent) {
        env_.send(sequencer.address(), Excuse{options_.name});
      } else {
        env_.send(sequencer.address(), ExcuseWitness{options_.name});
      }
    }
    return send_at_ = env_.now + kResendInterval;
  }

  void describe(Health& /*health*/) const override {}

 private:
  void end(Result<bool> outcome) {
    unanswered_.clear();
    options_.on_end(std::move(outcome));
  }

  Env& env_;
  const ExcuseOptions options_;
  const Time give_up_at_ = env_.now + options_.timeout;
  std::vector<Member> unanswered_ = options_.sequencers;
  Time send_at_{};
  bool was_needed_ = false;
};

}  // namespace

std::unique_ptr<Actor> make_excuser(Env& env, ExcuseOptions options) {
  return std::make_unique<Excuser>(env, std::move(options));
}

}  // namespace metalog::raft
