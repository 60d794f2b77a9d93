#include "server/workflows/history_copy.h"

#include <openssl/sha.h>

#include <cmath>

#include "common/base/hex.h"
#include "common/base/json_view.h"
#include "server/workflows/request_parts.h"

namespace metalog::dispatcher {
namespace {

using client::Record;
using json::View;

constexpr Bytes kUndoPrefix = "$undo ";
constexpr size_t kMostNamedRisks = 5;
constexpr size_t kMostNesting = 100;

// One step's records.
struct Step {
  bool succeeded() const { return outcome != nullptr && !field("error").exists(); }
  View field(Bytes name) const { return outcome == nullptr ? View() : View::of(outcome->data)[name]; }
  // As the SDKs decide whether to undo it.
  bool may_have_had_effect() const {
    if (succeeded()) return true;
    if (stop.exists()) return stop["in_doubt"].spelling() == "true";
    return outcome == nullptr || calls != 1 || field("in_doubt").exists() || field("cancelled").exists();
  }

  uint64_t began = 0;
  size_t calls = 0;
  View stop;
  const Record* outcome = nullptr;
};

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

class Copier {
 public:
  Copier(Bytes id, const std::deque<Record>& round) : id_(id) {
    const auto start =
        std::ranges::find_if(round, [&](const Record& it) { return it.tag == id_ && begins_round(it); });
    if (start == round.end()) return;
    start_ = View::of(start->data);
    round_prefix_ = start->id == kInputId ? "" : text(start_["round"].count(), '/');
    was_cancelled_ = start_["was_cancelled"].exists() || start_["cancel"].exists();
    for (const Record& record : round) {
      if (record.tag == id_ && record.id == wire::kResultId) result_ = &record;
      if (result_ == nullptr) take(record);
    }
  }

  Reply<HistoryCopy> copy(Bytes from_step, bool force) {
    if (!start_.exists()) return unstarted();
    if (result_ == nullptr || outcome_of(result_->data) != Outcome::kFailed)
      return invalid("only a workflow that has failed can be restarted");
    if (start_["backlog"].exists() || start_["covers"].exists() ||
        start_["untaken"].spelling().size() > Bytes("[]").size())
      return invalid("its last checkpoint has signals that no wait had taken, and those can't be copied");
    if (was_cancelled_) return invalid("it was cancelled before it failed");
    copy_.from_step = from_step.empty() ? default_step() : from_step;
    const auto from = steps_.find(copy_.from_step);
    if (from == steps_.end() || from->second.outcome == nullptr) {
      return invalid(from_step.empty() ? "its error came from no step, so name the step to restart from"
                                       : text("it has no outcome of a step '", from_step, "'"));
    }
    if (from->second.field("within").exists() && parent_of(from->second).succeeded())
      return invalid("that step is inside another that has succeeded, so restart from that one");
    cut_ = from->second.outcome->seq;
    for (const auto& [name, step] : steps_) {
      // The copy would go on as if the step's effect were still there.
      if (const Step* undo = undo_of(name);
          is_kept(step) && undo != nullptr && !is_kept(*undo) && !is_undoing())
        return invalid(text("the step '", name, "' was undone, so restart from that or an earlier one"));
    }
    if (const std::string named = risks(); !named.empty() && !force)
      return invalid(text("a restart could repeat an effect: ", named, ". Force it if that is harmless"));
    return copy_records();
  }

 private:
  void take(const Record& record) {
    records_.push_back(&record);
    if (record.tag != id_) return;
    was_cancelled_ |= record.id == kCancelId;
    const Bytes name = name_of(record);
    const auto fields = View::of(record.data);
    const std::string step_id(name.starts_with(kClaimPrefix) ? fields["step"].text() : name);
    if (!step_id.starts_with(kStepPrefix)) return;
    Step& step = steps_.try_emplace(step_id.substr(kStepPrefix.size()), Step{record.seq}).first->second;
    if (!name.starts_with(kClaimPrefix)) {
      step.outcome = &record;
    } else if (fields["run"].exists()) {
      ++step.calls;
    } else {
      step.stop = fields;
    }
  }

  // Without its round. Empty for a record of another round.
  Bytes name_of(const Record& record) const {
    if (wire::is_note(record.id)) return record.id;
    return record.id.starts_with(round_prefix_) ? record.id.substr(round_prefix_.size()) : Bytes();
  }

  // A failed undo is tried again, and then the workflow ends with the error that it had before.
  bool is_undoing() const { return copy_.from_step.starts_with(kUndoPrefix); }

  std::map<std::string, Step>::const_iterator find_parent(const Step& step) const {
    const std::string id = step.field("within").text();
    return id.starts_with(kStepPrefix) ? steps_.find(id.substr(kStepPrefix.size())) : steps_.end();
  }

  const Step* undo_of(const std::string& name) const {
    const auto undo = steps_.find(text(kUndoPrefix, name));
    return undo != steps_.end() && undo->second.may_have_had_effect() ? &undo->second : nullptr;
  }
  bool was_undone(const std::string& name) const {
    return std::ranges::any_of(std::array{undo_of(name), undo_around(name)},
                               [](const Step* undo) { return undo != nullptr && undo->succeeded(); });
  }
  // An undo also takes back the effects of the steps inside its own. Forged records may form a circle.
  const Step* undo_around(const std::string& name) const {
    const Step* step = &steps_.at(name);
    for (size_t depth = 0; depth < kMostNesting; ++depth) {
      const auto parent = find_parent(*step);
      if (parent == steps_.end()) break;
      if (const Step* undo = undo_of(parent->first)) return undo;
      step = &parent->second;
    }
    return nullptr;
  }

  Step parent_of(const Step& step) const {
    const auto parent = find_parent(step);
    return parent == steps_.end() ? Step() : parent->second;
  }

  std::string default_step() const {
    std::string first = View::of(result_->data)["step"].text();
    if (first.starts_with(kUndoPrefix)) return first;
    const auto end_of = [&](const std::string& name) {
      const auto step = steps_.find(name);
      return step == steps_.end() || step->second.outcome == nullptr ? UINT64_MAX : step->second.outcome->seq;
    };
    for (const auto& [name, step] : steps_) {
      if (undo_of(name) != nullptr && end_of(name) < end_of(first)) first = name;
    }
    return first;
  }

  // Of the steps that were under way at the cut, it keeps the successes that still stand.
  bool is_kept(const Step& step) const {
    if (step.outcome == nullptr || step.outcome->seq == cut_) return false;
    const std::string name(name_of(*step.outcome).substr(kStepPrefix.size()));
    if (!is_undoing() && undo_around(name) != nullptr) return false;
    if (step.outcome->seq > cut_)
      return step.succeeded() && (is_undoing() || step.began < cut_) && undo_of(name) == nullptr;
    // A function that runs again would get the same error from a step inside it.
    const Step parent = parent_of(step);
    return step.succeeded() || !step.field("within").exists() ||
           (parent.outcome != nullptr && parent.outcome->seq < cut_);
  }

  // Their IDs come from the workflow's, so a copy would send or start them again.
  bool reaches_out(const Record& record) const {
    if (record.tag == id_) return begins_with_any(name_of(record), {"start/", "refused/", "moved/"});
    return record.id.starts_with(wire::kSignalPrefix) || record.id == kStartId || is_tombstone(record);
  }

  std::string risks() const {
    std::vector<std::string> found;
    if (start_["parent"].exists()) found.emplace_back("its parent has been told that it failed");
    if (std::ranges::any_of(records_, [&](const Record* it) { return it->seq > cut_ && reaches_out(*it); }))
      found.emplace_back("it has signalled or started another workflow since");
    for (const auto& [name, step] : steps_) {
      if (is_kept(step) || !step.may_have_had_effect() || was_undone(name)) continue;
      if (name.starts_with(kUndoPrefix) && step.succeeded() && !is_undoing()) continue;
      found.push_back(
          text("the step '", name, step.succeeded() ? "' has succeeded" : "' may have had its effect"));
    }
    std::string named;
    for (size_t i = 0; i < std::min(found.size(), kMostNamedRisks); ++i)
      named += (i == 0 ? "" : "; ") + found[i];
    return found.size() > kMostNamedRisks ? text(named, "; and ", found.size() - kMostNamedRisks, " more")
                                          : named;
  }

  std::string key_of(const std::string& step_id) const {
    if (const View inherited = start_["keys"][step_id]; inherited.exists()) return inherited.text();
    const std::string life = start_["key"].text();
    const std::string hashed =
        text(static_cast<char>(id_.size()), id_, round_prefix_, step_id, life.empty() ? "" : "\n", life);
    std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
    SHA256(reinterpret_cast<const unsigned char*>(hashed.data()), hashed.size(), digest.data());
    return to_hex({reinterpret_cast<const char*>(digest.data()), digest.size() / 2});
  }

  // A copied step keeps its key for its undo, and one in doubt so that the outside system can tell a repeat.
  // Any other needs a new key, or it would get the old answer.
  std::string input() const {
    // A step that an earlier restart left in doubt stays so until it is reached.
    std::string keys = members_of(start_["keys"], [&](const std::string& step_id) {
      return step_id.starts_with(kStepPrefix) && !steps_.contains(step_id.substr(kStepPrefix.size()));
    });
    for (const auto& [name, step] : steps_) {
      const bool is_in_doubt = !step.succeeded() && step.may_have_had_effect() && !was_undone(name);
      if (!is_in_doubt && !is_kept(step)) continue;
      const std::string step_id = text(kStepPrefix, name);
      keys += text(',', json::quoted(step_id), ':', json::quoted(key_of(step_id)));
    }
    keys.erase(0, 1);
    constexpr std::array<Bytes, 5> kInherited{"value", "name", "key", "fair_key", "labels"};
    const auto is_inherited = [&](Bytes name) { return std::ranges::count(kInherited, name) > 0; };
    return text('{', kStartFormatField, members_of(start_, is_inherited), R"(,"keys":{)", keys, "}}");
  }

  // The first record before which the timer had ended, if there is one up to the cut.
  const Record* end_of_timer(size_t index, double due_ms) const {
    const std::string alarm = text("alarm/", records_[index]->seq);
    for (const Record* record : std::span(records_).subspan(index + 1)) {
      if (record->seq > cut_) break;
      if (static_cast<double>(record->time_ms) > due_ms || (record->tag == id_ && name_of(*record) == alarm))
        return record;
    }
    return nullptr;
  }

  bool is_copied(const Record& record) const {
    const Bytes name = name_of(record);
    const std::string step_id(name.starts_with(kClaimPrefix) ? View::of(record.data)["step"].text() : name);
    if (!step_id.starts_with(kStepPrefix))
      return name.starts_with(wire::kSignalPrefix) ||
             (record.seq < cut_ && begins_with_any(name, {"patch/", "wait/", "sleep/", "deadline/"}));
    // The claims of a step that has failed say whether to undo it.
    const Step& step = steps_.at(step_id.substr(kStepPrefix.size()));
    return is_kept(step) && (&record == step.outcome || !step.succeeded());
  }

  // All of a batch has one time. So a timer that has ended moves to where it did, with a length below zero.
  Reply<HistoryCopy> copy_records() {
    copy_.records = {{std::string(kInputId), input()},
                     {std::string(kStartId),
                      text(R"({"nonce":"restart")", Traits::parse(start_.spelling()).fields(), '}')}};
    std::map<std::tuple<uint64_t, double, uint64_t>, HistoryCopy::Record> placed;
    for (size_t index = 0; index < records_.size() && placed.size() < kMaxAppendRecords; ++index) {
      const Record& record = *records_[index];
      if (record.seq < cut_ && reaches_out(record))
        return invalid(
            "it had signalled or started another workflow before that step, and a copy would repeat that");
      if (record.tag != id_ || !is_copied(record)) continue;
      const std::string name(name_of(record));
      const auto fields = View::of(record.data);
      const double due_ms = fields["ms"].number()
                                ? static_cast<double>(record.time_ms) + *fields["ms"].number()
                                : fields["value"].number().value_or(0);
      if (const Record* end =
              begins_with_any(name, {"sleep/", "deadline/"}) ? end_of_timer(index, due_ms) : nullptr) {
        placed[{end->seq, due_ms, record.seq}] = {
            name, text(R"({"ms":-1)", members_of(fields, [](Bytes it) { return it != "ms"; }), '}')};
      } else if (record.seq > cut_ && name.starts_with(kStepPrefix) && is_undoing()) {
        // A run reaches the later undos only after the failed one, which this field would forbid.
        const std::string members =
            members_of(fields, [](Bytes it) { return it != "in_step" && it != "value"; });
        placed[{record.seq, INFINITY, 0}] = {name, text(R"({"value":null)", members, '}')};
      } else {
        placed[{record.seq, INFINITY, 0}] = {name, std::string(record.data)};
      }
    }
    for (auto& [position, record] : placed) copy_.records.push_back(std::move(record));
    copy_.records.push_back({std::string(kCopyId),
                             text(R"({"of":)", json::quoted(id_), field("from_step", copy_.from_step), '}')});
    if (copy_.records.size() > kMaxAppendRecords) return too_long_to_copy();
    return copy_;
  }

  const Bytes id_;
  std::vector<const Record*> records_;  // Those before the result.
  const Record* result_ = nullptr;
  View start_;
  std::string round_prefix_;
  bool was_cancelled_ = false;
  std::map<std::string, Step> steps_;  // By name.
  uint64_t cut_ = 0;                   // The outcome of the step to restart from.
  HistoryCopy copy_;
};

}  // namespace

Reply<HistoryCopy> copy_history(Bytes id, const std::deque<Record>& round, Bytes from_step, bool force) {
  return Copier(id, round).copy(from_step, force);
}

client::Error too_long_to_copy() {
  return {.code = ErrorCode::kTooLarge,
          .message = "its history since the last checkpoint is too long to copy in one batch"};
}

}  // namespace metalog::dispatcher
