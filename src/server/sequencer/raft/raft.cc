#include "server/sequencer/raft/raft.h"

#include <algorithm>

#include "server/sequencer/raft/excuse.h"

namespace metalog::raft {
namespace {

// A sequencer without a leader asks for votes several times in this.
constexpr Duration kStrangerShownFor = 3s;

}  // namespace

Raft::Raft(Env& env, const AwakeClock& clock, Log& log, Setup setup)
    : env_(env), clock_(clock), log_(log), setup_(std::move(setup)) {
  // If most sequencers have moved, only the configuration knows where to, and the metalog can't be told.
  for (const Member& member : setup_.members) {
    if (member.role == Role::kSequencer && member.address() != env_.self) env_.introduce(member);
  }
  read_members();
  miss_leader();
  if (log_.lacks_committed()) env_.log(Severity::kWarning, obstacle());
}

bool Raft::receive(Address from, const Message& message) {
  if (const auto seen = message.as<wire::Seen>(); seen && seen->asker == env_.boot) {
    if (consent_) consent_->on_answer(from, *seen);
    return true;
  }
  if (const auto answer = message.as<wire::Witnessed>()) {
    if (leading() && (role_of(from) == Role::kStorage || role_of(from) == Role::kRelay))
      office_->witnesses.on_answer(*answer);
    return true;
  }
  if (const auto kept = message.as<wire::Kept>()) {
    if (leading() && (from == kept->witness || role_of(from) == Role::kRelay)) panel().on_answer(from, *kept);
    return true;
  }
  if (const auto tell = message.as<wire::TellKept>()) {
    if (inquiry_) inquiry_->on_answer(from, *tell);
    return true;
  }
  if (const auto excuse = message.as<Excuse>()) {
    env_.send(from, ExcuseReply{take_excuse(excuse->name, true), !awaits_first_commit()});
    return true;
  }
  if (const auto excuse = message.as<ExcuseWitness>()) {
    env_.send(from, ExcuseReply{take_excuse(excuse->name, false), !awaits_first_commit()});
    return true;
  }
  if (role_of(from) != Role::kSequencer || from == env_.self) return false;
  if (const auto append = message.as<AppendEntries>()) {
    on_append(from, *append);
  } else if (const auto reply = message.as<AppendEntriesReply>()) {
    on_append_reply(from, *reply);
  } else if (const auto request = message.as<VoteRequest>()) {
    on_vote_request(from, *request);
  } else if (const auto vote = message.as<VoteReply>()) {
    on_vote_reply(from, *vote);
  } else if (const auto snapshot = message.as<Snapshot>()) {
    on_snapshot(from, *snapshot);
  } else if (const auto resign = message.as<Resign>()) {
    on_resign(from, *resign);
  } else if (const auto retract = message.as<Retract>()) {
    on_retract(from, *retract);
  } else {
    return false;
  }
  return true;
}

void Raft::lost(Address peer) {
  if (following_ && peer == leader_ && has_leader()) miss_leader();
}

void Raft::on_seeker(Address loop) const {
  if (consent_) env_.send(loop, wire::AskSeen{env_.boot});
}

std::string Raft::obstacle() const {
  if (leading() && !serving() && panel().is_blocked_for(0s)) return panel().obstacle();
  if (has_leader()) return "";
  if (spares_its_disk()) return "it can't read its metalog, and the others can't go on without it";
  if (log_.lacks_committed()) {
    return text(
        "its metalog is damaged after entry ", log_.last(), " of ", log_.salvage().commit(),
        ", and it leaves its files alone until another sequencer has that part. If none has, put back "
        "sound files or restore the cluster from a backup");
  }
  if (stranger_ != Address{} && clock_.now() - stranger_heard_ < kStrangerShownFor)
    return describe_stranger(stranger_);
  if (consent_ && !consent_->given()) return consent_->obstacle();
  return inquiry_ ? inquiry_->obstacle() : "";
}

void Raft::step() {
  if (finished_writes_ != log_.finished_writes() || !log_.writing()) disk_moved_at_ = clock_.now();
  finished_writes_ = log_.finished_writes();
  if (!leading()) step_election();
  if (leading()) step_office();
}

Time Raft::flush() {
  if (!spares_its_disk() && !log_.lacks_committed()) log_.flush();
  if (leading()) {
    const Time next = std::min({office_->followers.send(), office_->witnesses.due(), office_->panel.send()});
    if (office_->successor == Address{}) return next;
    step_down(office_->successor);
  }
  acknowledge();
  return campaign_ ? std::min(ask_at_, campaign_at_) : campaign_at_;
}

wire::BarrierReply Raft::barrier(const wire::BarrierRequest& request) const {
  wire::BarrierReply reply{.boot = request.boot,
                           .round = request.round,
                           .term = log_.term(),
                           .voter = env_.boot,
                           .asked = request.sent};
  if (!serving() || !log_.committed().in_use() || office_->witnesses.may_object()) {
    reply.authority = voter_ ? wire::Authority::kVoter : wire::Authority::kLearner;
    return reply;
  }
  CHECK(voter_ && log_.committed().term() == log_.term());
  reply.authority = wire::Authority::kLeader;
  reply.commit = log_.commit();
  reply.incarnation = log_.committed().incarnations().current();
  reply.sequencers.reserve(sequencers_.size());
  for (const Address sequencer : sequencers_) {
    const BootId admitted = log_.committed().boot_of(sequencer);
    reply.sequencers.push_back(admitted == tip().boot_of(sequencer) ? admitted : BootId{});
  }
  return reply;
}

void Raft::enter_term(Term term) {
  if (term <= log_.term()) return;
  log_.set_term(term);
  ++fruitless_terms_;
  voted_for_.reset();
  unsent_vote_.reset();
  following_ = false;
  leader_heard_ = Time{};
  matched_ = acknowledged_ = MetaIndex();
  resend_after_.reset();
  if (leading() || campaign_) wait_for_leader();
  office_.reset();
  campaign_.reset();
}

// Members count from the moment that their entry is in the log.
void Raft::on_new_entry(Bytes entry) {
  const std::optional<Entry> decoded = is_cut(entry) ? std::nullopt : decode_entry(entry);
  if (!decoded) return;
  if (std::holds_alternative<entry::Membership>(*decoded) ||
      std::holds_alternative<entry::Founding>(*decoded)) {
    read_members();
  }
}

std::vector<Member> Raft::members() const {
  return log_.last() == MetaIndex() ? setup_.members : log_.members();
}

void Raft::read_members() {
  sequencers_.clear();
  for (const Member& member : members()) {
    if (member.role != Role::kSequencer) continue;
    sequencers_.push_back(member.address());
    if (member.address() != env_.self) env_.introduce(member);
  }
  if (leading()) office_->followers.set_members(sequencers_);
}

void Raft::commit_to(MetaIndex index) {
  CHECK(index <= log_.last());
  while (log_.commit() < index) {
    if (const Status status = log_.commit_next(); !status) return env_.halt(status.failure().message);
    setup_.on_commit(log_.at(log_.commit()));
    follow_admission();
  }
  if (log_.committed().term() != log_.term()) return;
  fruitless_terms_ = 0;
  excused_.clear();
}

void Raft::follow_admission() {
  const BootId named = log_.committed().boot_of(env_.self);
  if (!voter_ && named == env_.boot) {
    voter_ = owes_reply_ = true;
    log_.drop_salvage();
    env_.log(Severity::kInfo, text("admitted as a voter in term ", log_.term()));
  } else if (voter_ && named != env_.boot && named != BootId{}) {
    // An election by all may have named this boot again since.
    if (!log_.admits({env_.self, env_.boot}, log_.last())) env_.halt(kDisplaced);
  }
}

bool Raft::is_stranger(Address from, const Lineage& lineage) {
  const bool shunned = shunned_ != IncarnationId{} && lineage.incarnation == shunned_;
  if (!shunned && !log_.committed().has_parted_from(lineage)) return false;
  strangers_lineage_ = lineage;
  if (stranger_ == Address{} || clock_.now() - stranger_heard_ >= kStrangerShownFor)
    env_.log(Severity::kWarning, describe_stranger(from));
  stranger_ = from;
  stranger_heard_ = clock_.now();
  return true;
}

std::string Raft::describe_stranger(Address peer) const {
  const Member* member = log_.committed().member_at(peer);
  const std::string name = member != nullptr ? member->name : text(peer);
  const std::optional<IncarnationId> own = log_.committed().lineage().restore();
  const std::optional<IncarnationId> other = strangers_lineage_.restore();
  const std::string fact = text("sequencer ", name, " has a different metalog: ");
  if (own && other) {
    return text(fact, "it is of restore ", format_restore_id(*other), ", and this one of restore ",
                format_restore_id(*own),
                ". Choose one of them, and restore the other hosts again with `--join` and its ID");
  }
  if (own || other) {
    return text(fact,
                "only some sequencers were restored from a backup. To go back to that backup, restore the "
                "other hosts with `--join ",
                format_restore_id(own ? *own : *other), '`');
  }
  return fact + "only some sequencers were restored from a backup, or most of their disks were lost";
}

}  // namespace metalog::raft
