#include "server/sequencer/admin/admin.h"

#include <algorithm>

#include "server/sequencer/admin/member_check.h"
#include "server/sequencer/admin/status.h"
#include "server/sequencer/admin/upgrade.h"

namespace metalog {
namespace {

constexpr size_t kMaxWaiting = 1024;
constexpr size_t kMaxMembers = 4096;
// A storage loop saves its anchor once a second.
constexpr Duration kRecordingTest = 5s;
// A node that is away for longer may be the one that a newcomer is there to replace.
constexpr Duration kBriefAbsence = 1min;
constexpr const char* kLastChange = "the last change of members to take effect";

bool changes_members(const wire::Command& command) {
  return std::holds_alternative<wire::AddCommand>(command) ||
         std::holds_alternative<wire::DrainCommand>(command) ||
         std::holds_alternative<wire::ReplaceCommand>(command) ||
         std::holds_alternative<wire::RemoveCommand>(command);
}

bool manages_cluster(const wire::Command& command) {
  return changes_members(command) || std::holds_alternative<wire::DatedChange>(command) ||
         std::holds_alternative<wire::StatusCommand>(command) ||
         std::holds_alternative<wire::FinalizeCommand>(command);
}

// A change of members isn't among them, since it is the way out when the witnesses are dead.
template <class Command>
bool is_confirmed_by_witnesses(const Command& command) {
  if constexpr (std::is_same_v<Command, wire::QuotaCommand>) return command.quota.has_value();
  return std::is_same_v<Command, wire::TrimCommand> || std::is_same_v<Command, wire::FinalizeCommand>;
}

bool is_carried_out(const State& state, const wire::TrimCommand& command) {
  const Trims& trims = state.trims();
  return command.before <= (command.forget ? std::max(trims.forgotten_before(), SeqNum(1)) : trims.before);
}

size_t replicas_on(const State& state, Address node) {
  size_t count = 0;
  for (ShardId shard = 0; shard < state.shard_count(); ++shard) {
    count += std::ranges::count(state.shard(shard).replicas, node,
                                [](Address replica) { return with_loop(replica, 0); });
  }
  return count;
}

std::vector<Pin> passed_on(std::vector<Pin> pins, const std::string& from, const std::string& to) {
  for (Pin& pin : pins) {
    if (std::erase(pin.nodes, from) > 0 && !std::ranges::binary_search(pin.nodes, to))
      pin.nodes.insert(std::ranges::lower_bound(pin.nodes, to), to);
  }
  return pins;
}

uint64_t page_bytes(const State& state, const Progress& progress) {
  uint64_t size_bytes = 0;
  for (const Member& member : state.members()) {
    for (uint8_t i = 0; member.role == Role::kStorage && i < member.loops; ++i)
      size_bytes += progress.loop(member.address(i)).page_bytes;
  }
  return size_bytes;
}

}  // namespace

Admin::Admin(Env& env, const AwakeClock& clock, raft::Raft& raft, const Progress& progress,
             WindowKeeper& window_keeper, QuotaKeeper& quota_keeper, const SequencerOptions& options,
             const Sightings& sightings)
    : env_(env),
      clock_(clock),
      raft_(raft),
      progress_(progress),
      window_keeper_(window_keeper),
      quota_keeper_(quota_keeper),
      options_(options),
      sightings_(sightings),
      eraser_(env, raft, progress, backup_, options) {
  if (options.has_backup) backup_.emplace(env);
}

void Admin::on_request(Address from, const wire::AdminRequest& request) {
  const std::optional<wire::Command> command = decode<wire::Command>(request.command);
  if (!command) return send(from, request.token, refusal("the command is malformed or unknown"));
  if (request.incarnation && *request.incarnation != raft_.tip().incarnations().current_in_short()) return;
  if (!raft_.tip().may_serve() && !manages_cluster(*command)) return;  // The engine repeats it.
  if (raft_.tip().handover().stops_log && !manages_cluster(*command))
    return send(from, request.token, {.error = wire::ErrorCode::kUnavailable, .result = kHandedOver});
  if (changes_members(*command) && request.members_index < raft_.tip().members_index())
    return send(from, request.token, waiting_for(kLastChange));
  std::visit([&](const auto& body) { serve({from, request.token}, body); }, *command);
}

void Admin::serve(const wire::Commander& commander, const wire::EraseCommand& command) {
  eraser_.on_command(commander, command);
}

void Admin::serve(const wire::Commander& commander, const wire::UseReport& report) {
  Answer answer{.result = encoded(quota_keeper_.on_report(report))};
  if (!report.has_bytes()) return send(commander.engine, commander.token, answer);
  unfiled_reports_.push_back({commander.engine, commander.token, {}, std::move(answer)});
}

void Admin::serve(const wire::Commander& commander, const wire::StatusCommand& command) {
  if (command.version < 1)
    return send(commander.engine, commander.token, refusal("this version of status is unknown"));
  statuses_.add(commander, command.version);
}

// Every node applies every entry, so the reports that come while one is under way share the next.
void Admin::answer_reports() {
  constexpr Duration kFilingPause = 2ms;
  if (!filed_reports_.empty() && filed_reports_.back().index > raft_.log().commit()) return;
  for (const Waiting& report : filed_reports_) send(report.to, report.token, report.answer);
  filed_reports_.clear();
  if (unfiled_reports_.empty() || env_.now < file_at_) return;
  file_at_ = env_.now + kFilingPause;
  quota_keeper_.file_reports();
  filed_reports_.swap(unfiled_reports_);
  filed_reports_.back().index = raft_.tip().index();
}

void Admin::serve(const wire::Commander& commander, const wire::TrimCommand& command) {
  const State& tip = raft_.tip();
  if (is_carried_out(tip, command) || run(command).error || !tip.is_forgetting())
    return serve<wire::TrimCommand>(commander, command);
  if (forgetting_.size() < kMaxWaiting) forgetting_[commander] = command;  // Otherwise the engine repeats it.
  awaited_forgetting_ = tip.coming_forgetting();
}

template <class Command>
void Admin::serve(const wire::Commander& commander, const Command& command) {
  const auto [from, token] = commander;
  // A repeat would cost every node an entry, and its answer would come second.
  if (std::ranges::any_of(waiting_, [&](const Waiting& it) {
        return wire::Commander{it.to, it.token} == commander;
      }))
    return;
  if (waiting_.size() >= kMaxWaiting)
    return send(from, token,
                {.error = wire::ErrorCode::kOverloaded, .result = "too many commands are waiting"});
  const MetaIndex before = raft_.tip().index();
  Answer answer = run(command);
  // Only a commit shows that the answer doesn't come from a leader that has been deposed.
  if (raft_.tip().index() == before) raft_.propose(entry::TermStart{});
  const bool needs_witnesses = !answer.error && is_confirmed_by_witnesses(command);
  waiting_.push_back({from, token, raft_.tip().index(), std::move(answer), needs_witnesses});
}

void Admin::poll() {
  statuses_.poll();
  eraser_.poll();
  answer_reports();
  if (raft_.tip().handover().stops_log) forgetting_.clear();  // Their engines repeat them.
  if (!forgetting_.empty() && raft_.tip().trims().forgotten_before() >= awaited_forgetting_) {
    for (const auto& [commander, command] : std::exchange(forgetting_, {})) serve(commander, command);
  }
  for (; !waiting_.empty() && waiting_.front().index <= raft_.log().commit(); waiting_.pop_front()) {
    Waiting& next = waiting_.front();
    if (next.needs_witnesses && !raft_.panel().has_witnessed(next.index)) {
      const std::string obstacle = raft_.panel().obstacle();
      if (obstacle.empty()) break;
      next.answer = {.error = wire::ErrorCode::kUnavailable,
                     .result = "the leader has taken the command, but can't confirm it, since " + obstacle};
    }
    send(next.to, next.token, next.answer);
    if (std::exchange(resign_, false)) raft_.resign();
  }
}

void Admin::send(Address to, uint64_t token, const Answer& answer) {
  env_.send(to, wire::AdminReply{token, answer.error, answer.seq, answer.result});
}

Admin::Answer Admin::waiting_for(std::string what) {
  const bool done = what.empty();
  return {.result = encoded(wire::Completion{.done = done, .waiting_for = std::move(what)})};
}

const Member* Admin::named(const std::string& name) const {
  const auto found = std::ranges::find(raft_.tip().members(), name, &Member::name);
  return found == raft_.tip().members().end() ? nullptr : &*found;
}

Admin::Answer Admin::run(const wire::TrimCommand& command) {
  const SeqNum tail = raft_.tip().tail();
  if (command.before > tail + 1) {
    return {wire::ErrorCode::kBeyondTail, tail,
            text("can't trim before ", command.before, ": the tail is ", tail)};
  }
  window_keeper_.trim({command.before, command.forget ? command.before : SeqNum()});
  if (is_carried_out(raft_.tip(), command)) return done();
  return waiting_for("retention.ids to pass, after which the tags are forgotten");
}

std::string Admin::encode_status(uint8_t version) {
  wire::ClusterStatus status = cluster_status(raft_, progress_, survey());
  const std::string obstacle =
      raft_.tip().handover().stops_log
          ? text(kHandedOver,
                 " or to a copy that has taken its backup over. `metalog promote --cancel` ends an "
                 "unfinished handover")
          : carried_.obstacle();
  if (!obstacle.empty()) {
    for (wire::ShardStatus& shard : status.shards) shard.problem = obstacle;
  }
  add_attendance(raft_.tip(), progress_.attendance(), status);
  add_safe_stops(raft_, progress_, options_.engines(), status);
  sightings_.add_to(status);
  status.extras = {first_shard_down(raft_.tip(), progress_), absent_engines(options_.engines(), status)};
  status.supplement.id_window = window_in_effect(raft_.tip(), options_.id_window);
  if (auto dispute = window_dispute(raft_.tip())) status.additions.mistakes.push_back(std::move(*dispute));
  status.supplement.quotas = quota_keeper_.list().quotas;
  status.supplement.restore = raft_.tip().incarnations().last_restore();
  status.supplement.version = raft_.log().committed().version();
  status.supplement.releases = releases_of_nodes(raft_.tip(), progress_.attendance(), options_.engines());
  std::string result = encoded(status);
  if (version >= wire::kStatusWithBackup)
    result += encoded(page_bytes(raft_.tip(), progress_)) + (backup_ ? encoded(backup_->status()) : "");
  if (version <= 3) result.resize(result.size() - encoded_size(status.supplement));
  if (version <= 2) result.resize(result.size() - encoded_size(status.extras));
  if (version == 1) result.resize(result.size() - encoded_size(status.additions));
  return result;
}

Admin::Answer Admin::run(const wire::QuotaCommand& command) {
  const Quotas& quotas = raft_.tip().quotas();
  if (const std::optional<wire::Quota>& quota = command.quota) {
    if (const auto flaw = flaw_of(*quota, quotas)) return refusal(*flaw);
    const QuotaAccount* account = quotas.find(tenant_named(quota->tenant));
    const bool differs = account == nullptr ? !quota->limits_nothing() : account->quota != *quota;
    if (!quota_keeper_.set(*quota, command.if_version) && differs) {
      return {
          .error = wire::ErrorCode::kConflict,
          .result = text("the quotas' version is ", quotas.version, ", not ", command.if_version.value())};
    }
  }
  return {.result = encoded(quota_keeper_.list())};
}

Admin::Answer Admin::run(const wire::FinalizeCommand& command) {
  if (command.version <= raft_.tip().version()) return done();
  const Attendance& attendance = progress_.attendance();
  if (!attendance.is_complete()) return waiting_for("the new leader to hear every node");
  std::string obstacle =
      obstacle_to_version(command.version, releases_of_nodes(raft_.tip(), attendance, options_.engines()));
  if (obstacle.empty()) raft_.propose_upgrade(command.version);
  return waiting_for(std::move(obstacle));
}

// A member that is too old halts when it learns of this, and one with a damaged disk is heard only once its
// peers serve. But an engine that is cut off would go on giving erased data.
void Admin::leave_first_version() {
  const Attendance& attendance = progress_.attendance();
  std::vector<wire::NodeRelease> releases = releases_of_nodes(raft_.tip(), attendance, options_.engines());
  std::erase_if(releases, [this](const wire::NodeRelease& one) {
    return one.release == SoftwareRelease() && named(one.node) != nullptr;
  });
  if (attendance.is_complete() && obstacle_to_version(kSecondClusterVersion, releases).empty())
    raft_.propose_upgrade(kSecondClusterVersion);
}

Admin::Answer Admin::run(const wire::AddCommand& command) {
  const Member& member = command.member;
  if (const auto flaw = flaw_of(member)) return refusal(*flaw);
  const Member* known = named(member.name);
  if (known == nullptr) return add_new(member);
  if (known->role != member.role || known->loops != member.loops) {
    return refusal(text(member.name, " is a member already, with another role or number of loops"));
  }
  entry::Membership next = membership();
  if (std::erase(next.draining, member.address()) > 0 || *known != member) {
    *std::ranges::find(next.members, member.name, &Member::name) = member;
    return change_members(next);
  }
  if (member.role == Role::kSequencer && !working_voter(raft_, member.address())) {
    return waiting_for(text(member.name, " to start and catch up"));
  }
  if (member.role == Role::kSequencer && grown_at_ > MetaIndex()) {
    if (const Member* node = find_unaware_of(grown_at_))
      return waiting_for(text(node->name, " to record the new sequencer"));
    grown_at_ = MetaIndex();
  }
  if (member.role != Role::kStorage) return done();
  for (uint8_t loop = 0; loop < member.loops; ++loop) {
    const LoopProgress& known = progress_.loop(member.address(loop));
    if (!progress_.live(member.address(loop)) || known.leaving)
      return waiting_for(text(member.name, " to start"));
    if (known.disk_hangs) return waiting_for(text(member.name, "'s disk to answer"));
  }
  if (!survey().settled()) {
    return waiting_for(text("replicas to be copied: ", member.name, " has ",
                            replicas_on(raft_.tip(), member.address()), " so far"));
  }
  // Its shards are left out of the balance meanwhile, so the moves may not even have begun.
  if (const Member* away = find_briefly_away())
    return waiting_for(text(away->name, " to come back, or to be removed"));
  return done();
}

const Member* Admin::find_briefly_away() const {
  const State& tip = raft_.tip();
  const Duration brief = std::min(tip.policy().rebuild_after, kBriefAbsence);
  for (const Member& member : tip.members()) {
    if (member.role != Role::kStorage || tip.is_draining(member.address())) continue;
    for (uint8_t i = 0; i < member.loops; ++i) {
      // A closed connection shows that it has ended, and not just stalled.
      if (progress_.loop(member.address(i)).disconnected) continue;
      if (!progress_.live(member.address(i)) && progress_.absence(member.address(i)) < brief) return &member;
    }
  }
  return nullptr;
}

std::optional<std::string> Admin::obstacle_to(const Member& newcomer) const {
  if (raft_.tip().member_at(newcomer.address()) != nullptr) return "the name's hash is taken: choose another";
  if (raft_.tip().members().size() >= kMaxMembers)
    return text("a cluster has at most ", kMaxMembers, " members");
  return std::nullopt;
}

const Member* Admin::find_unaware_of(MetaIndex entry) const {
  for (const Member& member : raft_.tip().members()) {
    for (uint8_t i = 0; member.role == Role::kStorage && i < member.loops; ++i) {
      if (!progress_.live(member.address(i)) || progress_.loop(member.address(i)).anchored < entry)
        return &member;
    }
  }
  return nullptr;
}

const Member* Admin::find_unable_to_record() {
  if (const Member* down = find_unaware_of(MetaIndex())) {
    test_ends_ = {};
    return down;
  }
  if (clock_.now() >= test_ends_) {
    test_entry_ = raft_.tip().index() + 1;  // Every command commits one.
    test_ends_ = clock_.now() + kRecordingTest;
  }
  return find_unaware_of(test_entry_);
}

Admin::Answer Admin::add_new(const Member& member) {
  if (const auto obstacle = obstacle_to(member)) return refusal(*obstacle);
  if (member.role == Role::kSequencer) {
    if (raft_.sequencers().size() >= kMaxSequencers) {
      return refusal(text("a cluster has at most ", kMaxSequencers, " sequencers"));
    }
    // It raises the majority, so it must be able to vote first.
    raft_.invite(member);
    if (!working_voter(raft_, member.address()))
      return waiting_for(text(member.name, " to start and catch up"));
    // A storage node that missed this would consent to a sequencer's disk from before it.
    if (raft_.sequencers().size() <= raft::kMostThatNeedConsent && may_change_members()) {
      if (const Member* node = find_unable_to_record())
        return waiting_for(text(
            node->name,
            " to be up with a working disk, or to be removed: every storage node must record this change"));
      grown_at_ = raft_.tip().index() + 1;
      test_ends_ = {};
    }
  }
  entry::Membership next = membership();
  next.members.push_back(member);
  return change_members(next);
}

Admin::Answer Admin::run(const wire::DrainCommand& command) {
  const Member* member = named(command.name);
  if (member == nullptr || member->role != Role::kStorage) {
    return refusal(text("no storage node is named ", command.name));
  }
  const State& tip = raft_.tip();
  if (tip.is_draining(member->address())) {
    const size_t left = replicas_on(tip, member->address());
    if (left == 0) return done();
    if (const auto shard = survey().first_without_room(member->address(), Fit::kTight))
      return waiting_for(text("another storage node to have room for shard ", *shard));
    return waiting_for(text(left, " replicas to move off ", command.name));
  }
  return begin_drain(member->address(), Fit::kEasy);
}

Admin::Answer Admin::begin_drain(Address node, Fit least) {
  const State& tip = raft_.tip();
  entry::Membership next = membership();
  next.draining.push_back(node);
  if (auto refused = refuse_shrinking(next, tip.policy().pins)) return std::move(*refused);
  State draining = tip;
  CHECK(draining.apply(encode_entry(tip.hash(), next)).ok());
  if (const auto shard = Mover(clock_, draining, progress_).first_without_room(node, least)) {
    if (progress_.is_freeing_room())
      return waiting_for("storage nodes to delete the replicas that have left them");
    return refusal(
        text("no other storage node has room for shard ", *shard, ": add one or trim the log first"));
  }
  return change_members(next);
}

Admin::Answer Admin::run(const wire::DatedChange& command) {
  if (command.date < raft_.tip().members_index() || !may_change_members()) return waiting_for(kLastChange);
  Answer answer = std::visit([&](const auto& change) { return run(change); }, command.change);
  // It may have found nothing to change, and still no earlier command may take effect after it.
  if (!answer.error && answer.result == done().result) raft_.propose(membership());
  return answer;
}

std::optional<Admin::Answer> Admin::refuse_shrinking(const entry::Membership& next,
                                                     const std::vector<Pin>& pins) const {
  const State& tip = raft_.tip();
  const Mover mover = survey();
  const Placement placement(next.members, pins);
  for (ShardId shard = 0; shard < tip.shard_count(); ++shard) {
    const size_t left = std::ranges::count_if(placement.nodes_for(shard), [&](const Member* node) {
      return std::ranges::count(next.draining, node->address()) == 0;
    });
    if (left < std::min({mover.nodes_for(shard).size(), mover.wanted_count(shard),
                         tip.shard(shard).replicas.size()}))
      return refusal(text("shard ", shard, " would be left with too few nodes: add a storage node first"));
  }
  return std::nullopt;
}

Admin::Answer Admin::run(const wire::ReplaceCommand& command) {
  const Member& member = command.member;
  if (const auto flaw = flaw_of(member)) return refusal(*flaw);
  const Member* old = named(command.old_name);
  const Policies policies = raft_.tip().policies();
  const std::vector<Pin> pins = passed_on(policies.in_effect.pins, command.old_name, member.name);
  entry::Membership next = membership();
  if (const Member* added = named(member.name)) {
    const bool stays = old != nullptr && old != added && old->role == Role::kStorage &&
                       added->role == Role::kStorage && !raft_.tip().is_draining(old->address());
    if (!stays) return done();
    if (pins == policies.in_effect.pins) {
      // The removal that follows says why it can't be drained.
      const Answer answer = begin_drain(old->address(), Fit::kTight);
      return answer.error ? done() : answer;
    }
  } else {
    if (old == nullptr || old->role != Role::kStorage || member.role != Role::kStorage)
      return refusal(text("no storage node is named ", command.old_name, ", or ", member.name, " isn't one"));
    if (const auto obstacle = obstacle_to(member)) return refusal(*obstacle);
    next.members.push_back(member);
  }
  if (!raft_.tip().is_draining(old->address())) next.draining.push_back(old->address());
  if (auto refused = refuse_shrinking(next, pins)) return std::move(*refused);
  if (pins == policies.in_effect.pins || !may_change_members()) return change_members(next);
  if (std::ranges::any_of(policies.declarations,
                          [&](const auto& one) { return one.policy.pins != policies.in_effect.pins; }))
    return refusal("the sequencers' files differ in pinned_shards: restart them with the same first");
  // This holds until the sequencers restart, and declare their files again.
  Answer answer = change_members(next);
  for (entry::Declaration declaration : policies.declarations) {
    declaration.policy.pins = pins;
    raft_.propose(declaration);
  }
  return answer;
}

Admin::Answer Admin::run(const wire::RemoveCommand& command) {
  const Member* member = named(command.name);
  if (member == nullptr) return done();
  if (member->role == Role::kSequencer) {
    if (raft_.sequencers().size() == 1) return refusal("the only sequencer can't be removed");
    if (count_working_voters(raft_, member->address()) < raft::majority_of(raft_.sequencers().size() - 1)) {
      return waiting_for("a majority of the other sequencers to be voters");
    }
    if (member->address() == env_.self) {
      resign_ = true;
      return waiting_for(text(command.name, " to pass the lead on"));
    }
  }
  if (replicas_on(raft_.tip(), member->address()) > 0) return run(wire::DrainCommand{command.name});
  // A cut doesn't wait for a witness that was removed, but sequencers that have lost the removal would trust
  // it.
  if (raft_.tip().panel().names(member->address()) && raft_.panel().answers())
    return waiting_for("other nodes to witness the metalog");
  entry::Membership next = membership();
  std::erase(next.members, *member);
  std::erase(next.draining, member->address());
  if (auto refused = refuse_shrinking(next, raft_.tip().policy().pins)) return std::move(*refused);
  return change_members(next);
}

Admin::Answer Admin::change_members(const entry::Membership& membership) {
  if (raft_.panel().needs_witnesses(membership) && !raft_.panel().answers())
    return waiting_for("enough storage nodes to witness the change");
  if (may_change_members()) raft_.propose(membership);
  return waiting_for("the change of members to take effect");
}

}  // namespace metalog
