// A history's lines, parsed. Tags, IDs and contents are compared by their 64-bit hashes.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "checker/history/checker.h"

namespace metalog::history {

// Where a line begins.
struct LinePosition {
  bool operator==(const LinePosition&) const = default;

  uint64_t source : 16 = 0;
  uint64_t offset : 48 = 0;
};

enum class Verb : uint8_t { kAppend, kRead, kTrim, kRelease, kErase, kCutOff, kPartial };

// The last two are what a release without a record does.
enum class HoldKind : uint8_t { kNone, kHold, kRelease, kHoldIfNew, kEnd, kGiveUp };

enum class Answer : uint8_t {
  kOk,
  kDuplicate,
  kPage,
  kDone,
  kConflict,
  kIdReused,
  kTrimmed,
  kBeyondTail,
  kNotApplied,
  kUnknown,
};

// A record in an append or in a page.
struct Sighting {
  uint64_t seq = 0;  // In a page only, as is the time.
  uint64_t time_ms = 0;
  uint64_t tag = 0;
  uint64_t key = 0;       // Of the home tag and the request ID.
  uint64_t content = 0;   // Of the data and the set of further tags.
  std::string_view also;  // Separated by commas.
  std::string_view tag_name;
  bool batch_continues = false;
  bool is_signal = false;
  bool by_dispatcher = false;  // The cluster has appended it itself.
  bool erased = false;         // A tombstone has neither key nor content.
};

// The further tags, sorted and without repeats.
void hash_also(std::string_view also, std::vector<uint64_t>& tags);

struct Operation {
  bool acknowledged() const { return answer == Answer::kOk || answer == Answer::kDuplicate; }
  bool strong() const { return !upto; }
  bool filtered() const { return !prefix.empty() || shares > 1; }
  // The stretch (after, upto] that a page claims to have covered.
  std::pair<uint64_t, uint64_t> covered() const {
    return {more && backward ? std::max(after, next) : after, more && !backward ? std::min(seq, next) : seq};
  }

  Verb verb{};
  LinePosition place;
  // Widened by the clock's error, or for a cut-off narrowed.
  uint64_t start = 0;
  uint64_t end = 0;
  std::string_view via;

  std::optional<uint64_t> tag;
  std::optional<uint64_t> key;  // Of a read by ID.
  std::optional<uint64_t> if_last;
  std::optional<uint64_t> since;  // An append's date, if its caller had that before the start.
  std::optional<uint64_t> upto;
  uint64_t after = 0;
  uint64_t limit = 0;
  uint64_t before = 0;
  std::string_view prefix;
  uint64_t share = 0;
  uint64_t shares = 1;
  bool batches = false;
  bool backward = false;
  bool forget = false;
  bool forgets_later = false;  // The trim was done before its forgetting.
  HoldKind hold{};

  Answer answer = Answer::kUnknown;
  uint64_t seq = 0;  // The answer's number. For a page, its snapshot.
  uint64_t next = 0;
  bool more = false;
  std::vector<Sighting> records;
};

// Stops at the first malformed line. A last line without its newline is taken for one that a crash tore.
Status for_each_operation(std::span<const Source> sources, const CheckOptions& options,
                          const std::function<void(const Operation&)>& visit);

// "file:line: text", shortened if it is long.
std::string quote(std::span<const Source> sources, LinePosition place);

}  // namespace metalog::history
