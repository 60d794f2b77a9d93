#include "server/workflows/history/history_copy.h"

#include <openssl/sha.h>

#include <boost/range/adaptor/map.hpp>
#include <boost/range/adaptor/reversed.hpp>
#include <cmath>

#include "common/base/hex.h"
#include "common/base/json_view.h"
#include "server/workflows/history/recorded_steps.h"
#include "server/workflows/history/request_parts.h"

namespace metalog::dispatcher {
namespace {

using client::Record;
using json::View;
using Refusal = std::optional<client::Error>;
using Step = RecordedStep;

constexpr size_t kMostNamedRisks = 5;
constexpr uint64_t kFirstFormatWithClaims = 5;
constexpr Bytes kClosingStepPrefix = "$close signals ";
// The error of a result has this if its run knew of such a cut.
constexpr Bytes kCutByARestore = "a restore has cut its history";

// A JSON object's members, each after a comma.
std::string members_of(const View& object, const std::function<bool(const std::string&)>& wants) {
  std::string members;
  object.for_each_member([&](const View& name, const View& value) {
    if (wants(name.text())) members += text(',', name.spelling(), ':', value.spelling());
  });
  return members;
}

bool begins_with_any(Bytes name, std::initializer_list<Bytes> prefixes) {
  return std::ranges::any_of(prefixes, [&](Bytes prefix) { return name.starts_with(prefix); });
}

bool has_elements(const View& list) {
  bool found = false;
  list.for_each_element([&](const View& /*element*/) { found = true; });
  return found;
}

class Copier {
 public:
  Copier(Bytes id, const std::deque<Record>& round, const Record& start)
      : id_(id),
        start_(View::of(start.data)),
        began_(start.seq),
        has_past_(start.id != kInputId || !start.packed_also.empty()),
        round_prefix_(start.id == kInputId ? "" : text(start_["round"].count(), '/')),
        life_(start_["key"].text()),
        traits_(Traits::parse(start.data)) {
    start_["keys"].for_each_member(
        [&](const View& step_id, const View& key) { inherited_keys_[step_id.text()] = key.text(); });
    for (const Record& record : round) {
      if (record.tag == id_ && record.id == wire::kResultId) result_ = &record;
      if (result_ == nullptr) take(record);
    }
    collect_steps(own_, inherited_keys_, steps_);
  }

  Reply<HistoryCopy> copy(Bytes from_step, bool force, uint64_t restored_at) {
    if (const Refusal refusal = check_round()) return *refusal;
    if (const Refusal refusal = choose(from_step)) return *refusal;
    find_cut();
    if (const Refusal refusal = check_prefix()) return *refusal;
    if (const std::string named = risks(restored_at); !named.empty() && !force)
      return invalid(text("a restart could repeat an effect: ", named, ". Force it if that is harmless"));
    return copy_records();
  }

 private:
  auto steps() const { return boost::adaptors::values(steps_); }

  void take(const Record& record) {
    records_.push_back(&record);
    if (record.tag != id_) {
      if (record.id.starts_with(wire::kSignalPrefix) || record.id == kStartId || is_tombstone(record))
        reached_out_ = std::min(reached_out_, record.seq);
      return;
    }
    const bool is_note = wire::is_note(record.id);
    if (!is_note && !record.id.starts_with(round_prefix_)) return;
    const Bytes name = record.id.substr(is_note ? 0 : round_prefix_.size());
    const auto fields = View::of(record.data);
    // The copy sends such a signal again, under an ID that is made from its own.
    if (name.starts_with(wire::kSignalPrefix) && fields[text("life_", began_)].exists()) {
      signalled_itself_ = std::min(signalled_itself_, record.seq);
      return;
    }
    if (begins_with_any(name.starts_with(kClaimPrefix) ? fields["step"].text() : name,
                        {"start/", "refused/", "moved/"}))
      reached_out_ = std::min(reached_out_, record.seq);
    if (name.starts_with("alarm/")) alarms_.emplace(name, record.seq);
    if (const std::string version = version_of(record); !version.empty()) traits_.version = version;
    was_cancelled_ |= name == kCancelId;
    was_closed_again_ |= name == kClosedAgainId;
    own_.push_back({name, &record});
  }

  Refusal check_round() const {
    if (result_ == nullptr || outcome_of(result_->data) != Outcome::kFailed)
      return invalid("only a workflow that has failed can be restarted");
    if (start_["backlog"].exists() || start_["covers"].exists() || has_elements(start_["untaken"]))
      return invalid("its last checkpoint has signals that no wait had taken, and those can't be copied");
    // The checkpoint knows them only by digests, which depend on the workflow's ID.
    if (has_elements(start_["signals"]))
      return invalid("it got signals before its last checkpoint, and a copy would count their repeats");
    if (was_cancelled_ || start_["was_cancelled"].exists() || start_["cancel"].exists())
      return invalid("it was cancelled before it failed");
    return {};
  }

  Refusal choose(Bytes from_step) {
    const auto named = steps_.find(from_step.empty() ? View::of(result_->data)["step"].text() : from_step);
    if (named != steps_.end() && named->second.outcome != nullptr) from_ = &named->second;
    if (from_ == nullptr && !from_step.empty())
      return invalid(text("it has no outcome of a step '", from_step, "'"));
    for (const Step& step : steps()) {
      // The result names only the last undo that has failed.
      const bool is_failed_undo = from_step.empty() && step.is_undo() && !step.succeeded;
      if ((step.undo != nullptr || is_failed_undo) &&
          step.ended() < (from_ == nullptr ? UINT64_MAX : from_->ended()))
        from_ = &step;
    }
    if (from_ == nullptr) return invalid("its error came from no step, so name the step to restart from");
    // The copy would go on as if the step's effect were still there.
    if (!from_step.empty() && from_->name != from_step)
      return invalid(text("the step '", from_->name, "' was undone, so restart from that or an earlier one"));
    if (from_->find_outer(&Step::succeeded) != nullptr)
      return invalid("that step is inside another that has succeeded, so restart from that one");
    return {};
  }

  // An outer step whose function runs again must not be given an inner step's old error, or an undone
  // success. And what followed such an outcome may have depended on it.
  void find_cut() {
    cut_ = from_->ended();
    for (const auto& [name, record, step] : boost::adaptors::reverse(own_)) {
      if (step == nullptr || record != step->outcome || record->seq > cut_ || step->within.empty()) continue;
      if (step->covering_undo() != nullptr || (!step->succeeded && !is_inside_kept(*step)))
        cut_ = record->seq;
    }
  }

  // Of the steps that were under way at the cut, it keeps the successes that still stand.
  bool stands(const Step& step) const {
    return step.ended() < cut_ ||
           (step.began < cut_ && step.succeeded && &step != from_ && step.covering_undo() == nullptr);
  }
  bool is_inside_kept(const Step& step) const {
    return step.find_outer([this](const Step& it) { return stands(it); }) != nullptr;
  }
  bool is_kept(const Step& step) const {
    return stands(step) || (step.outcome != nullptr && &step != from_ && is_inside_kept(step));
  }
  // The copy calls it again under its old key, so that the outside system can tell a repeat. An undo that may
  // have had its effect has its step made anew, so the copy's would be another.
  bool is_resumed(const Step& step) const {
    return step.is_in_doubt() && step.enclosing_undo() == nullptr && !is_kept(step);
  }

  // Force overrides none of these.
  Refusal check_prefix() const {
    // Their IDs come from the workflow's, so a copy would send or start them again.
    if (std::min(reached_out_, signalled_itself_) < cut_)
      return invalid("it had signalled or started a workflow before that step, and a copy would repeat that");
    const auto was_claimed = [&](const Step& it) { return it.calls > 0 && it.began < cut_; };
    if (start_["workflow_format"].count() < kFirstFormatWithClaims &&
        std::ranges::none_of(steps(), was_claimed))
      return invalid("an earlier release has run it past that step, and didn't record all of its calls");
    for (const Step& step : steps()) {
      if (!is_resumed(step)) continue;
      // Under its old key it might do nothing, and under a new one it might be repeated.
      if (step.covering_undo() != nullptr)
        return invalid(text("the outcomes of both the step '", step.name, "' and its undo are unknown"));
      if (step.may_hide_calls) {
        return invalid(text("the step '", step.name,
                            "' may have had its effect under an earlier release, which ",
                            "didn't record the calls inside it"));
      }
    }
    return {};
  }

  // A checkpoint or a child may go on with what a restore has cut. An old SDK doesn't say so, and nothing
  // tells of a restore before the last. So after any restore, only a mark shows that such a round is whole.
  bool may_be_cut_by_a_restore(uint64_t restored_at) const {
    return began_ <= restored_at || (restored_at != 0 && has_past_ && !start_["whole"].exists()) ||
           start_["restored"].exists() ||
           View::of(result_->data)["error"].text().find(kCutByARestore) != std::string::npos;
  }

  std::string risks(uint64_t restored_at) const {
    std::vector<std::string> found;
    if (may_be_cut_by_a_restore(restored_at))
      found.emplace_back("a restore may have cut its history, and so lost later steps");
    if (start_["parent"].exists()) found.emplace_back("its parent has been told that it failed");
    if (reached_out_ != UINT64_MAX) found.emplace_back("it has signalled or started another workflow since");
    for (const Step& step : steps()) {
      if (is_kept(step) || !step.may_have_had_effect() || step.was_undone()) continue;
      if ((step.is_undo() && step.succeeded) || step.name.starts_with(kClosingStepPrefix)) continue;
      found.push_back(
          text("the step '", step.name, step.succeeded ? "' has succeeded" : "' may have had its effect"));
    }
    std::string named;
    for (size_t i = 0; i < std::min(found.size(), kMostNamedRisks); ++i)
      named += (i == 0 ? "" : "; ") + found[i];
    return found.size() > kMostNamedRisks ? text(named, "; and ", found.size() - kMostNamedRisks, " more")
                                          : named;
  }

  std::string key_of(const std::string& step_id) const {
    if (const auto inherited = inherited_keys_.find(step_id); inherited != inherited_keys_.end())
      return inherited->second;
    const std::string hashed =
        text(static_cast<char>(id_.size()), id_, round_prefix_, step_id, life_.empty() ? "" : "\n", life_);
    std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
    SHA256(reinterpret_cast<const unsigned char*>(hashed.data()), hashed.size(), digest.data());
    return to_hex({reinterpret_cast<const char*>(digest.data()), digest.size() / 2});
  }

  // A copied step keeps its key for its undo. Any other that isn't resumed needs a new key, or it would get
  // the old answer. A step that an earlier restart left in doubt stays so until it succeeds or is undone.
  std::string input() const {
    InheritedKeys keys = inherited_keys_;
    uint64_t first_use = start_["keys_after"].exists() ? start_["keys_after"].count() : UINT64_MAX;
    for (const Step& step : steps()) {
      const std::string step_id = text(kStepPrefix, step.name);
      is_kept(step) || is_resumed(step) ? void(keys[step_id] = key_of(step_id)) : void(keys.erase(step_id));
      if (step.is_in_doubt()) first_use = std::min(first_use, step.calls == 0 ? began_ : step.began);
    }
    std::string listed;
    for (const auto& [step_id, key] : keys)
      listed += text(listed.empty() ? "" : ",", json::quoted(step_id), ':', json::quoted(key));
    constexpr std::array<Bytes, 6> kInherited{"value", "name", "key", "fair_key", "labels", "traceparent"};
    const auto is_inherited = [&](Bytes name) { return std::ranges::count(kInherited, name) > 0; };
    return text('{', kStartFormatField, members_of(start_, is_inherited), field("version", traits_.version),
                R"(,"keys":{)", listed, '}',
                first_use == UINT64_MAX ? "" : text(R"(,"keys_after":)", first_use), '}');
  }

  // The first record before which the timer had ended, if there is one up to the cut.
  const Record* end_of_timer(const Record& start, double due_ms) const {
    const auto alarm = alarms_.find(text("alarm/", start.seq));
    const uint64_t rang = alarm == alarms_.end() ? 0 : alarm->second;
    for (auto it = std::ranges::upper_bound(records_, start.seq, {}, &Record::seq);
         it != records_.end() && (*it)->seq <= cut_; ++it) {
      if (static_cast<double>((*it)->time_ms) > due_ms || (*it)->seq == rang) return *it;
    }
    return nullptr;
  }

  void place(uint64_t seq, Bytes id, Bytes data, double due_ms = INFINITY) {
    placed_.emplace(std::pair(seq, due_ms), HistoryCopy::Record{std::string(id), std::string(data)});
  }

  // All of a batch has one time. So a timer that has ended moves to where it did, with a length below zero.
  void place_timer(Bytes name, const Record& record) {
    const auto fields = View::of(record.data);
    const std::optional<double> ms = fields["ms"].number();
    const double due_ms =
        ms ? static_cast<double>(record.time_ms) + *ms : fields["value"].number().value_or(0);
    const Record* end = end_of_timer(record, due_ms);
    if (end == nullptr) return place(record.seq, name, record.data);
    const std::string others = members_of(fields, [](Bytes it) { return it != "ms"; });
    place(end->seq, name, text(R"({"ms":-1)", others, '}'), due_ms);
  }

  // One claim stands for all calls of a step in doubt: it binds the code, and carries the doubt on. With `ms`
  // it would count as an attempt, and left open it would look like a live twin's.
  void place_closed_claim(Bytes name, const Record& claim) {
    const std::string members =
        members_of(View::of(claim.data), [](Bytes it) { return it != "ms" && it != "value"; });
    place(claim.seq, name, text('{', Bytes(members).substr(1), '}'));
    place(claim.seq, text(kClaimEndPrefix, name.substr(kClaimPrefix.size())),
          R"({"error":"its workflow has failed, and was restarted"})");
  }

  // If the workflow's own code has closed them after the cut, the copy's does so too, once it gets there.
  // Until then it may need a signal that the original never got to wait for.
  bool stays_closed(const Record& note) const {
    const auto fields = View::of(note.data);
    if (was_closed_again_) return true;
    if (fields["at_end"].exists()) return false;
    const auto closes = [](const Step& it) { return it.name.starts_with(kClosingStepPrefix); };
    return note.seq < cut_ || fields["from_outside"].exists() || std::ranges::none_of(steps(), closes);
  }

  void place_if_copied(const NamedRecord& own) {
    const auto& [name, record, step] = own;
    if (step != nullptr) {
      // The claims of a step that has failed say whether to undo it.
      if (is_kept(*step) && (record == step->outcome || !step->succeeded))
        place(record->seq, name, record->data);
      if (record == step->first_call && record->seq < cut_ && is_resumed(*step) && !step->is_abandoned())
        place_closed_claim(name, *record);
    } else if (name.starts_with(wire::kSignalPrefix) || (name == kClosedId && stays_closed(*record)) ||
               name == kClosedAgainId ||
               (record->seq < cut_ && begins_with_any(name, {"patch/", "old/", "wait/"}))) {
      place(record->seq, name, record->data);
    } else if (record->seq < cut_ && begins_with_any(name, {"sleep/", "deadline/"})) {
      place_timer(name, *record);
    }
  }

  Reply<HistoryCopy> copy_records() {
    constexpr size_t kAddedRecords = 3;
    if (start_["closed"].exists()) place(began_, kClosedId, R"({"workflow_format":7})");
    for (const NamedRecord& own : own_) {
      place_if_copied(own);
      if (placed_.size() + kAddedRecords > kMaxAppendRecords) return too_long_to_copy();
    }
    const std::string traits = traits_.fields();
    HistoryCopy copy{std::string(from_->name),
                     {{std::string(kInputId), input()},
                      {std::string(kStartId), text(R"({"nonce":"restart")", traits, '}')}}};
    for (auto& [position, record] : placed_) copy.records.push_back(std::move(record));
    copy.records.push_back({std::string(kCopyId),
                            text(R"({"of":)", json::quoted(id_), field("from_step", copy.from_step), '}')});
    return copy;
  }

  const Bytes id_;
  const View start_;      // The round's input or checkpoint,
  const uint64_t began_;  // and its number.
  const bool has_past_;   // It is a checkpoint, or a child's input, which has its parent's tag too.
  const std::string round_prefix_;
  const std::string life_;
  Traits traits_;
  InheritedKeys inherited_keys_;
  std::vector<const Record*> records_;  // Those before the result.
  std::vector<NamedRecord> own_;
  std::map<Bytes, uint64_t, std::less<>> alarms_;
  RecordedSteps steps_;
  const Record* result_ = nullptr;
  bool was_cancelled_ = false;
  bool was_closed_again_ = false;
  // The first time that it signalled or started another workflow, and that it signalled itself.
  uint64_t reached_out_ = UINT64_MAX;
  uint64_t signalled_itself_ = UINT64_MAX;

  const Step* from_ = nullptr;
  uint64_t cut_ = 0;
  std::multimap<std::pair<uint64_t, double>, HistoryCopy::Record> placed_;  // By number, and then by time.
};

}  // namespace

Reply<HistoryCopy> copy_history(Bytes id, const std::deque<Record>& round, Bytes from_step, bool force,
                                uint64_t restored_at) {
  const auto start =
      std::ranges::find_if(round, [&](const Record& it) { return it.tag == id && begins_round(it); });
  if (start == round.end()) return unstarted();
  return Copier(id, round, *start).copy(from_step, force, restored_at);
}

client::Error too_long_to_copy() {
  return {.code = ErrorCode::kTooLarge,
          .message = "its history since the last checkpoint is too long to copy in one batch"};
}

}  // namespace metalog::dispatcher
