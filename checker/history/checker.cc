#include "checker/history/checker.h"

#include <map>

#include "checker/history/append_checks.h"
#include "checker/history/erase_checks.h"
#include "checker/history/floor_checks.h"
#include "checker/history/read_checks.h"
#include "checker/history/scan_checks.h"

namespace metalog::history {
namespace {

class Checker {
 public:
  Checker(std::span<const Source> sources, const CheckOptions& options)
      : sources_(sources), options_(options), findings_(sources, verdict_), log_(findings_) {}

  Result<CheckResult> run() {
    const Status parsed = for_each_operation(sources_, options_, [&](const Operation& op) { learn(op); });
    if (!parsed) return parsed.failure();
    const uint64_t past = options_.partial && !options_.no_past && least_tail_ != kNoBound ? least_tail_ : 0;
    if (past > 0) log_.allow_past(past);
    log_.allow_old_holds(options_.finalized_at);
    log_.finish();
    erasures_.finish(options_.partial, past);
    if (scans_.has_prefixes()) {
      const Status again =
          for_each_operation(sources_, options_, [&](const Operation& op) { scans_.learn_tags(op); });
      if (!again) return again.failure();
    }
    verdict_.records = log_.records().size();
    verdict_.tail = log_.tail_before(kNoBound).value;
    check_records();
    if (const Status checked = check_answers(); !checked) return checked.failure();
    if (!options_.partial) check_density();
    return std::move(verdict_);
  }

 private:
  struct CutOff {
    uint64_t start = 0;
    uint64_t end = 0;
    LinePosition place;
  };

  // The calls with one home tag and request ID that weren't told whether they had made a record.
  struct Doubt {
    uint64_t calls = 0;
    uint64_t may_hide = 0;  // Those whose record may be one that no answer shows.
  };

  void learn(const Operation& op) {
    if (op.verb == Verb::kPartial) {
      options_.partial = true;
    } else if (op.verb == Verb::kCutOff) {
      cut_offs_[op.via].push_back({op.start, op.end, op.place});
    } else {
      ++verdict_.operations;
      log_.learn(op);
      scans_.learn_scan(op);
      erasures_.learn(op);
      if (op.answer == Answer::kPage && op.strong()) least_tail_ = std::min(least_tail_, op.seq);
      if (op.answer == Answer::kOk && op.seq > 0) least_tail_ = std::min(least_tail_, op.seq - 1);
    }
    if (op.verb == Verb::kAppend && op.answer == Answer::kUnknown) ++verdict_.unknown_appends;
  }

  bool is_within_window(uint64_t earlier, const KnownRecord& record) const {
    return record.not_after != kNoBound &&
           !log_.may_be_gone(record.tag, earlier,
                             record.not_after - std::min(record.not_after, options_.id_window));
  }

  void check_records() {
    const KnownRecord* last_read = nullptr;
    for (const KnownRecord& record : log_.records()) {
      const uint64_t earlier = log_.with_key(record.key).last_upto(record.seq - 1);
      if (earlier != 0 && !(log_.trims().may_be_trimmed(earlier, kNoBound, record.seq) &&
                            log_.may_be_gone(record.tag, earlier, record.not_after))) {
        findings_.add(Promise::kExactlyOnce, {log_.place_of(earlier), record.place}, "records ", earlier,
                      " and ", record.seq, " have the same home tag and request ID");
      } else if (earlier != 0 && is_within_window(earlier, record)) {
        findings_.add(Promise::kExactlyOnce, {log_.place_of(earlier), record.place}, "record ", record.seq,
                      " has the request ID of record ", earlier, ", whose window wasn't over");
      }
      if (record.read_at == LinePosition{}) continue;
      if (last_read != nullptr && record.time_ms < last_read->time_ms) {
        findings_.add(Promise::kExactReads, {last_read->read_at, record.read_at}, "record ", record.seq,
                      " has an earlier time than record ", last_read->seq);
      }
      last_read = &record;
    }
  }

  // A call that was told of another's record may have made one first, which a trim removed before anyone saw
  // it.
  bool may_be_overtaken(const Operation& duplicate) const {
    const uint64_t lowest = log_.tail_before(duplicate.start).value + 1;
    return lowest < duplicate.seq && log_.trims().may_be_trimmed(lowest, duplicate.end, duplicate.seq);
  }

  void note_doubt(const Operation& append) {
    if (append.answer != Answer::kUnknown && append.answer != Answer::kDuplicate) return;
    const bool may_hide = append.answer == Answer::kUnknown || may_be_overtaken(append);
    for (const Sighting& record : append.records) {
      ++doubts_[record.key].calls;
      doubts_[record.key].may_hide += may_hide ? 1 : 0;
    }
  }

  // A call makes one record at most, so those that are needed for the known records fill no hole.
  uint64_t most_unseen_records() const {
    const auto lacks_maker = [&](uint64_t seq) { return !log_.find(seq)->made; };
    uint64_t most = 0;
    for (const auto& [key, doubt] : doubts_) {
      const uint64_t needed = std::ranges::count_if(log_.with_key(key), lacks_maker);
      most += std::min(doubt.may_hide, doubt.calls - std::min(doubt.calls, needed));
    }
    return most;
  }

  void check_density() {
    const uint64_t upto = verdict_.tail;
    // A trim may have taken further records of the dispatchers before anyone read them.
    const bool has_dispatchers = std::ranges::any_of(log_.records(), &KnownRecord::by_dispatcher);
    uint64_t first = has_dispatchers ? std::clamp<uint64_t>(log_.trims().highest_point(), 1, upto + 1) : 1;
    const uint64_t holes = log_.holes(first - 1, upto);
    const uint64_t most = most_unseen_records();
    if (holes <= most) return;
    while (log_.find(first) != nullptr) ++first;
    findings_.add(Promise::kDense, {log_.tail_before(kNoBound).place}, holes, " numbers up to ", upto,
                  " have no record, the first being ", first,
                  ", and appends of unknown outcome can fill only ", most);
  }

  Status check_answers() {
    AppendChecks appends(log_, findings_);
    ReadChecks reads(log_, findings_);
    FloorChecks floors(log_, findings_);
    Status parsed = for_each_operation(sources_, options_, [&](const Operation& op) {
      erasures_.check(op);
      if (erasures_.explains_trimmed(op)) return;
      if (op.verb == Verb::kAppend) {
        appends.check(op);
        if (!options_.partial) note_doubt(op);
      } else {
        reads.check(op);
        scans_.check(op);
      }
      floors.learn(op);
      check_late_release(op);
      check_not_cut_off(op);
    });
    floors.finish();
    if (!options_.partial) appends.check_origins();
    return parsed;
  }

  void check_late_release(const Operation& op) {
    if (op.answer == Answer::kConflict && op.upto && !op.if_last && !options_.partial &&
        !log_.holds().may_be_overtaken(op)) {
      findings_.add(Promise::kConditions, {op.place},
                    "a release gets a conflict, though no hold overtook it");
    }
  }

  void check_not_cut_off(const Operation& op) {
    const bool needs_quorum = op.answer == Answer::kOk || (op.answer == Answer::kConflict && op.if_last) ||
                              op.answer == Answer::kDone || (op.answer == Answer::kPage && op.strong());
    const auto periods = cut_offs_.find(op.via);
    if (!needs_quorum || periods == cut_offs_.end()) return;
    for (const CutOff& period : periods->second) {
      if (period.start < op.start && op.end < period.end) {
        findings_.add(Promise::kCutOff, {period.place, op.place},
                      "an engine that was cut off gave an answer that needs the sequencers");
      }
    }
  }

  std::span<const Source> sources_;
  CheckOptions options_;
  CheckResult verdict_;
  Findings findings_;
  KnownLog log_;
  ScanChecks scans_{log_, findings_};
  EraseChecks erasures_{log_, findings_};
  std::map<std::string_view, std::vector<CutOff>> cut_offs_;  // By engine.
  uint64_t least_tail_ = kNoBound;  // The log may have been this long before the history began.
  boost::unordered_flat_map<uint64_t, Doubt> doubts_;
};

}  // namespace

Result<CheckResult> check(std::span<const Source> sources, const CheckOptions& options) {
  return Checker(sources, options).run();
}

Result<CheckResult> check(std::string_view text) {
  const Source source{"history", text};
  return check({&source, 1});
}

}  // namespace metalog::history
