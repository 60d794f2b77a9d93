// One thread that drives one actor after another: it boots one, gives it turns, and boots the next if that
// one asks for it.
#pragma once

#include <atomic>
#include <future>
#include <thread>
#include <variant>

#include "common/actor/actor.h"
#include "common/actor/env.h"
#include "server/runtime/acceptor.h"
#include "server/runtime/dialer.h"
#include "server/runtime/passed_call.h"
#include "server/runtime/real_disk.h"

namespace metalog {

using ActorFactory = std::function<std::unique_ptr<Actor>(Env&)>;

struct LoopOptions {
  ClusterId cluster{};
  Member node;
  uint8_t index = 0;
  ActorFactory make_actor;
  // Runs on the loop's thread, as its last act. A failure means that the actor halted.
  std::function<void(Status)> on_end;
  const Security* security = nullptr;
  Seeds* seeds = nullptr;  // One loop of a node keeps them up to date.
  CallHandler on_call{};
};

// Any thread may call it.
class Loop {
 public:
  // `disk` may be null.
  Loop(LoopOptions options, std::unique_ptr<RealDisk> disk, Dialer& dialer);
  ~Loop();

  // A loop that is stuck takes only so many, and the rest are closed.
  void admit(PeerArrival arrival) { offer(std::move(arrival)); }
  void admit(ClientArrival arrival) { offer(std::move(arrival)); }
  // Closes the tenant's connection that has been quiet for longest.
  void close_one_of(TenantId tenant) { offer(Crowded{tenant}); }
  size_t client_load() const { return clients_ + mailbox_.size(); }
  std::future<Health> ask_health();
  // The actor gets this long to hand its duties over.
  void stop(Duration grace) { mailbox_.post(Stop{monotonic_now() + grace}); }

 private:
  class Boot;
  struct DialOutcome {
    wire::PeerHello hello;
    Result<Dialed> dialed;
  };
  struct Stop {
    Time deadline;
  };
  struct Crowded {
    TenantId tenant{};
  };
  struct CallOutcome {
    BootId boot{};
    Buffer messages;
  };
  using Letter =
      std::variant<PeerArrival, ClientArrival, Crowded, DialOutcome, CallOutcome, std::promise<Health>, Stop>;

  void offer(Letter letter);
  void run();
  // Returns false if it is told to stop meanwhile.
  bool rest(Duration duration);

  const LoopOptions options_;
  const std::string name_;
  const std::unique_ptr<RealDisk> disk_;
  Dialer& dialer_;
  Workspace space_;
  Mailbox<Letter> mailbox_;
  const Asker::TakeAnswers take_answers_ = [this](BootId boot, Buffer messages) {
    mailbox_.post(CallOutcome{boot, std::move(messages)});
  };
  std::atomic<bool> booted_ = false;
  std::atomic<size_t> clients_ = 0;
  uint64_t boots_ = 0;
  Time damage_is_recent_until_{};
  std::thread thread_;
};

}  // namespace metalog
