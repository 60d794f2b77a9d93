// Carries out the commands of common/wire/admin.h. Each call takes the next step that is possible, and says
// what it is waiting for.
#pragma once

#include "common/wire/admin.h"
#include "server/sequencer/admin/status_queue.h"
#include "server/sequencer/health/sightings.h"
#include "server/sequencer/lifetime/carried_intake.h"
#include "server/sequencer/lifetime/eraser.h"
#include "server/sequencer/lifetime/quota_keeper.h"
#include "server/sequencer/lifetime/window_keeper.h"
#include "server/sequencer/placement/mover.h"
#include "server/sequencer/raft/raft.h"

namespace metalog {

class Admin {
 public:
  Admin(Env& env, const AwakeClock& clock, raft::Raft& raft, const Progress& progress,
        WindowKeeper& window_keeper, QuotaKeeper& quota_keeper, const SequencerOptions& options,
        const Sightings& sightings);

  void on_request(Address from, const wire::AdminRequest& request);
  void on_boundary(Address from, wire::TellBoundary told) { eraser_.on_boundary(from, std::move(told)); }
  CarriedIntake& carried() { return carried_; }
  std::optional<BackupWatch>& backup() { return backup_; }
  const std::optional<BackupWatch>& backup() const { return backup_; }
  void pause_erasures(Duration duration) { eraser_.pause(duration); }
  // Gives a member this endpoint and domain, unless another change is under way.
  void update(const Member& member) { run(wire::AddCommand{member}); }
  // Raises it to the second, if it may. An operator decides on any later one.
  void leave_first_version();
  // Sends the answers whose entries have been committed, and witnessed if they confirm a command.
  void poll();

 private:
  struct Answer {
    std::optional<wire::ErrorCode> error;
    SeqNum seq;
    std::string result;
  };
  struct Waiting {
    Address to{};
    uint64_t token = 0;
    MetaIndex index;
    Answer answer;
    bool needs_witnesses = false;
  };

  static Answer refusal(std::string why) {
    return {.error = wire::ErrorCode::kInvalid, .result = std::move(why)};
  }
  static Answer waiting_for(std::string what);
  static Answer done() { return waiting_for(""); }

  void serve(const wire::Commander& commander, const wire::EraseCommand& command);
  void serve(const wire::Commander& commander, const wire::UseReport& report);
  void serve(const wire::Commander& commander, const wire::StatusCommand& command);
  void answer_reports();
  // If the forgetting needn't wait for the window, the answer waits for the forgetting.
  void serve(const wire::Commander& commander, const wire::TrimCommand& command);
  template <class Command>
  void serve(const wire::Commander& commander, const Command& command);
  Answer run(const wire::TrimCommand& command);
  std::string encode_status(uint8_t version);
  Answer run(const wire::AddCommand& command);
  Answer run(const wire::DrainCommand& command);
  Answer run(const wire::RemoveCommand& command);
  Answer run(const wire::ReplaceCommand& command);
  Answer run(const wire::DatedChange& command);
  Answer run(const wire::QuotaCommand& command);
  Answer run(const wire::FinalizeCommand& command);
  std::optional<std::string> obstacle_to(const Member& newcomer) const;
  // Refuses the change if it would cost a shard one of its replicas.
  std::optional<Answer> refuse_shrinking(const entry::Membership& next, const std::vector<Pin>& pins) const;
  // A storage node that is down, or whose disks haven't recorded this entry. Null if there is none.
  const Member* find_unaware_of(MetaIndex entry) const;
  // The same for an entry that is at most a few seconds old, which a disk that hangs can't have recorded.
  const Member* find_unable_to_record();
  // A storage node that is to keep its replicas, and has only lately gone silent. Null if there is none.
  const Member* find_briefly_away() const;
  Answer add_new(const Member& member);
  // One change at a time, so that any two majorities that could be in use overlap.
  bool may_change_members() const { return raft_.tip().members_index() <= raft_.log().commit(); }
  Answer begin_drain(Address node, Fit least);
  Answer change_members(const entry::Membership& membership);

  entry::Membership membership() const { return {raft_.tip().members(), raft_.tip().draining()}; }
  const Member* named(const std::string& name) const;
  Mover survey() const { return {clock_, raft_.tip(), progress_}; }
  void send(Address to, uint64_t token, const Answer& answer);

  Env& env_;
  const AwakeClock& clock_;
  raft::Raft& raft_;
  const Progress& progress_;
  WindowKeeper& window_keeper_;
  QuotaKeeper& quota_keeper_;
  const SequencerOptions& options_;
  const Sightings& sightings_;
  std::optional<BackupWatch> backup_;
  Eraser eraser_;
  CarriedIntake carried_{raft_};
  StatusQueue statuses_{env_, std::bind_front(&Admin::encode_status, this)};
  std::deque<Waiting> waiting_;
  std::vector<Waiting> unfiled_reports_;
  std::vector<Waiting> filed_reports_;
  Time file_at_{};
  std::map<wire::Commander, wire::TrimCommand> forgetting_;  // These wait until tags are forgotten
  SeqNum awaited_forgetting_;                                // this far.
  MetaIndex grown_at_;  // The entry by which this leader last added a sequencer to one or two.
  MetaIndex test_entry_;
  Time test_ends_{};
  bool resign_ = false;  // After the next answer.
};

}  // namespace metalog
