// All that an actor may use of the world. One boot has one Env, which outlives the actor.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "common/actor/disk.h"
#include "common/actor/frames.h"
#include "common/actor/outbox.h"
#include "common/actor/peer_health.h"
#include "common/actor/queue_delay.h"
#include "common/actor/trace.h"
#include "common/base/random.h"
#include "common/base/release.h"
#include "common/base/text.h"
#include "common/wire/member.h"
#include "common/wire/tenant.h"

namespace metalog {

namespace wire {
struct Call;
}

class TenantShares;

enum class Severity { kDebug, kInfo, kWarning, kError };

class Env {
 public:
  Env(ClusterId cluster_id, Address address, BootId boot_id, uint64_t seed);
  virtual ~Env();

  template <class T>
  void send(Address to, const T& message) {
    outbox.send(to, message);
  }

  // Whether messages wait long for this loop, for whatever reason.
  bool is_congested() const { return queue_delay.get() > tuning.tolerable_queue; }
  // Drivers call it after each turn, as in QueueDelay. The turn has `used` so much of a core.
  void end_turn(Time began, Time ended, Duration used, bool drained, Time next_due) {
    queue_delay.end_turn(began, ended, drained, next_due);
    own_delay.end_turn(worked, worked + used, drained, kNever);
    worked += used;
  }

  // Says where a member listens. The first message to one of its loops then opens a connection.
  // Engines and clients are reached only over connections that they opened.
  virtual void introduce(const Member& member) = 0;
  // Says who the metalog's members are, for engines and backups that join through this node.
  virtual void advertise(const std::vector<Member>& /*members*/) {}
  // Closes the connection to a loop that this one no longer needs, if there is one. What is on its way may be
  // lost. A later message opens another. Call it only from `poll`.
  virtual void hang_up(Address /*peer*/) {}
  // Bytes sent to `peer` in earlier turns that it hasn't taken yet. Past a bound, the driver drops what is
  // sent to a node, and stops reading a client's requests.
  virtual size_t backlog_bytes(Address peer) const = 0;
  // It never changes while the client is connected.
  virtual TenantId tenant_of(Address /*client*/) const { return {}; }
  // Whether its token allows that. The driver checks requests, so this is only for what an answer holds.
  virtual bool may_read(Address /*client*/, Bytes /*tag*/) const { return true; }
  // Hands the call that is being delivered to the API's handlers, with its client's token. Their answer comes
  // as a message from this loop itself. The result gives the call up, and is empty if there are no handlers.
  virtual std::function<void()> pass_call(Address /*client*/, const wire::Call& /*call*/) { return {}; }
  // This loop's own folder. Only sequencers and storage nodes have one.
  virtual Disk& disk() = 0;
  // The clock of `now`, read afresh. A message of this turn may have been sent after `now`, but not after
  // this.
  virtual Time read_clock() const { return now; }
  // Unix milliseconds. It may jump either way.
  virtual uint64_t wall_clock_ms() const = 0;
  virtual void log(Severity severity, const std::string& line) = 0;
  // A file is damaged, or a read of it has failed. The driver remembers that past a reboot.
  virtual void note_damage() {}
  // The actor is polled no more. After this turn, whose messages are dropped, it is destroyed, and a new one
  // boots shortly.
  virtual void reboot(const std::string& reason) = 0;
  // The same, but nothing boots again: going on could give a wrong answer, and a person must look.
  virtual void halt(const std::string& reason) = 0;

  const ClusterId cluster;
  const Address self;
  const BootId boot;
  Time now{};  // When this turn began.
  // For the client's request that is being delivered: a time, by `read_clock`, at which it had not arrived
  // yet. It may have waited in its socket for long, as when the process was paused.
  Time arrived_after{};
  // The actor sets this while an answer is due from a peer that has no reason to wait. The driver may then
  // stay awake for it.
  bool awaits_answer = false;
  Random random;
  SoftwareRelease release = this_release();  // The simulator gives its nodes different ones.
  Tuning tuning;
  Outbox outbox;
  Frames frames{self, tuning};
  PeerHealth peers{now, tuning};
  QueueDelay queue_delay;
  // The loop's own clock, which runs only while it has a core and work.
  Time worked{};
  QueueDelay own_delay;  // By that clock.
  const std::unique_ptr<TenantShares> shares;
  Trace trace;
};

}  // namespace metalog
