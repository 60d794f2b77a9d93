#include "checker/history/operation.h"

#include <algorithm>
#include <array>
#include <charconv>

#include "checker/history/recorder.h"
#include "common/base/hash.h"
#include "common/base/text.h"
#include "common/wire/workflow.h"

namespace metalog::history {
namespace {

// Leaves room to add to a number without overflow.
constexpr uint64_t kMaxNumber = (uint64_t{1} << 63) - 1;

std::string_view take_until(std::string_view& rest, char separator) {
  const std::string_view word = rest.substr(0, rest.find(separator));
  rest.remove_prefix(std::min(rest.size(), word.size() + 1));
  return word;
}

struct AnswerName {
  std::string_view name;
  Answer answer;
  std::optional<Verb> only_for;
  bool has_number;
};

constexpr std::array<AnswerName, 10> kAnswers{{{"page", Answer::kPage, Verb::kRead, true},
                                               {"ok", Answer::kOk, Verb::kAppend, true},
                                               {"duplicate", Answer::kDuplicate, Verb::kAppend, true},
                                               {"conflict", Answer::kConflict, {}, true},
                                               {"id_reused", Answer::kIdReused, Verb::kAppend, true},
                                               {"trimmed", Answer::kTrimmed, {}, true},
                                               {"done", Answer::kDone, {}, false},
                                               {"beyond_tail", Answer::kBeyondTail, {}, true},
                                               {"not_applied", Answer::kNotApplied, {}, false},
                                               {"unknown", Answer::kUnknown, {}, false}}};

// Parses the lines of one source.
class Parser {
 public:
  explicit Parser(uint64_t extra_clock_error) : extra_clock_error_(extra_clock_error) {}

  // Null if the line holds no operation, or if there is a `mistake`.
  const Operation* parse(std::string_view line, LinePosition place) {
    rest_ = line;
    const std::string_view verb = word();
    if (verb.empty() || verb.front() == '#' || line == kHeader) return nullptr;
    if (verb == "clock_error") {
      clock_error_ = number(rest_);
      return nullptr;
    }
    std::vector<Sighting> records = std::move(op_.records);
    records.clear();
    op_ = {.verb = parse_verb(verb), .place = place, .records = std::move(records)};
    if (op_.verb != Verb::kPartial) parse_call();
    if (op_.verb != Verb::kPartial && op_.verb != Verb::kCutOff) {
      parse_request();
      parse_answer();
    }
    require(rest_.empty(), "unexpected words at the end");
    return mistake_.empty() ? &op_ : nullptr;
  }

  std::string_view mistake() const { return mistake_; }

 private:
  void require(bool holds, std::string_view mistake) {
    if (!holds && mistake_.empty()) mistake_ = mistake;
  }

  std::string_view word() { return take_until(rest_, ' '); }

  uint64_t number(std::string_view digits) {
    uint64_t value = 0;
    const char* end = digits.data() + digits.size();
    const auto parsed = std::from_chars(digits.data(), end, value);
    require(parsed.ec == std::errc{} && parsed.ptr == end && value <= kMaxNumber,
            "expected a whole number below 2^63");
    return value;
  }

  Verb parse_verb(std::string_view verb) {
    if (verb == "read") return Verb::kRead;
    if (verb == "append") return Verb::kAppend;
    if (verb == "trim") return Verb::kTrim;
    if (verb == "release") return Verb::kRelease;
    if (verb == "erase") return Verb::kErase;
    if (verb == "cutoff") return Verb::kCutOff;
    require(verb == "partial", "unknown kind of line");
    return Verb::kPartial;
  }

  void parse_call() {
    const uint64_t start = number(word());
    const uint64_t end = number(word());
    require(start <= end, "the call ends before it starts");
    const uint64_t error = std::min(kMaxNumber, clock_error_ + std::min(kMaxNumber, extra_clock_error_));
    const bool narrow = op_.verb == Verb::kCutOff;
    op_.start = narrow ? start + error : start - std::min(start, error);
    op_.end = narrow ? end - std::min(end, error) : end + error;
    op_.via = word();
    require(!op_.via.empty(), "expected the engine's name, or -");
  }

  void parse_request() {
    bool has_limit = false;
    bool has_before = false;
    for (std::string_view field = word(); field != "->" && mistake_.empty(); field = word()) {
      require(!field.empty(), "expected -> and an answer");
      has_limit |= field.starts_with("limit=");
      has_before |= field.starts_with("before=");
      parse_field(field);
    }
    require(op_.verb != Verb::kAppend || !op_.records.empty(), "an append needs a record");
    require(op_.verb != Verb::kRead || has_limit, "a read needs limit=");
    require(op_.verb != Verb::kErase || (op_.tag && op_.upto), "an erasure needs tag= and upto=");
    if (op_.verb != Verb::kRelease) return;
    require(op_.tag.has_value(), "a release needs tag=");
    op_.hold = has_before ? HoldKind::kGiveUp : HoldKind::kEnd;
  }

  void parse_field(std::string_view field) {
    std::string_view value = field;
    const std::string_view name = take_until(value, '=');
    if (name == "tag") {
      op_.tag = hash64(value);
      tag_name_ = value;
    } else if (name == "prefix") {
      op_.prefix = value;
    } else if (name == "share") {
      op_.share = number(take_until(value, '/'));
      op_.shares = number(value);
      require(op_.share < op_.shares, "a share's index must be below its count");
    } else if (field == "batches") {
      op_.batches = true;
    } else if (name == "limit") {
      op_.limit = number(value);
    } else if (name == "after") {
      op_.after = number(value);
    } else if (name == "upto") {
      op_.upto = number(value);
    } else if (name == "if_last") {
      op_.if_last = number(value);
    } else if (name == "since") {
      op_.since = number(value);
    } else if (name == "before") {
      op_.before = number(value);
    } else if (name == "id") {
      require(op_.tag.has_value(), "tag= must come before id=");
      op_.key = hash64(value, op_.tag.value_or(0));
    } else if (field == "backward") {
      op_.backward = true;
    } else if (field == "forget") {
      op_.forget = true;
    } else if (field == "later") {
      op_.forgets_later = true;
    } else if (op_.verb == Verb::kAppend && field == "hold") {
      op_.hold = HoldKind::kHold;
    } else if (op_.verb == Verb::kAppend && field == "hold_if_new") {
      op_.hold = HoldKind::kHoldIfNew;
    } else if (op_.verb == Verb::kAppend && field == "release") {
      op_.hold = HoldKind::kRelease;
    } else {
      require(op_.verb == Verb::kAppend && name == field, "unknown field");
      require(op_.tag.has_value(), "tag= must come before the records");
      parse_record({.tag = op_.tag.value_or(0), .tag_name = tag_name_}, field);
    }
  }

  void parse_record(Sighting record, std::string_view fields) {
    record.is_signal = fields.starts_with(wire::kSignalPrefix);
    record.key = hash64(take_until(fields, ','), record.tag);
    const std::string_view digest = take_until(fields, ',');
    require(!digest.empty(), "a record needs an ID and a digest");
    record.also = fields;
    record.content = hash64(digest);
    hash_also(fields, also_);
    for (const uint64_t tag : also_) record.content += tag;
    op_.records.push_back(record);
  }

  void parse_answer() {
    const auto* known = std::ranges::find(kAnswers, word(), &AnswerName::name);
    const bool is_command = op_.verb == Verb::kTrim || op_.verb == Verb::kRelease || op_.verb == Verb::kErase;
    const bool may_conflict = op_.verb == Verb::kAppend || (op_.verb == Verb::kRelease && op_.upto);
    require(known != kAnswers.end() && known->only_for.value_or(op_.verb) == op_.verb &&
                (may_conflict || known->answer != Answer::kConflict) &&
                known->answer != (is_command ? Answer::kTrimmed : Answer::kDone),
            "not an answer to this kind of call");
    if (!mistake_.empty()) return;
    op_.answer = known->answer;
    if (known->has_number) op_.seq = number(word());
    if (op_.answer == Answer::kPage) parse_page();
  }

  void parse_page() {
    op_.next = number(word());
    const std::string_view more = word();
    require(more == "more" || more == "end", "expected more or end");
    op_.more = more == "more";
    while (!rest_.empty() && mistake_.empty()) {
      std::string_view fields = word();
      std::string_view seq = take_until(fields, ',');
      Sighting record{.batch_continues = seq.ends_with('+')};
      seq.remove_suffix(record.batch_continues ? 1 : 0);
      record.seq = number(seq);
      record.time_ms = number(take_until(fields, ','));
      record.tag_name = take_until(fields, ',');
      record.tag = hash64(record.tag_name);
      record.by_dispatcher = record.tag_name.starts_with(wire::kDispatchersPrefix);
      record.erased = fields.starts_with(kErasedId) && fields.substr(kErasedId.size()).starts_with(',');
      parse_record(record, fields);
    }
  }

  uint64_t extra_clock_error_;
  uint64_t clock_error_ = 0;
  std::string_view rest_;
  std::string_view mistake_;
  std::string_view tag_name_;
  std::vector<uint64_t> also_;
  Operation op_;
};

}  // namespace

void hash_also(std::string_view also, std::vector<uint64_t>& tags) {
  tags.clear();
  while (!also.empty()) tags.push_back(hash64(take_until(also, ',')));
  std::ranges::sort(tags);
  tags.erase(std::unique(tags.begin(), tags.end()), tags.end());
}

Status for_each_operation(std::span<const Source> sources, const CheckOptions& options,
                          const std::function<void(const Operation&)>& visit) {
  if (sources.size() > UINT16_MAX) return Failure{"a history may have at most 65,535 files"};
  for (size_t index = 0; index < sources.size(); ++index) {
    const std::string_view whole = sources[index].text.substr(0, sources[index].text.rfind('\n') + 1);
    if (whole.substr(0, whole.find('\n')) != kHeader) {
      return Failure{text(sources[index].name, ": the first line must be \"", kHeader, "\"")};
    }
    Parser parser(options.clock_error);
    for (std::string_view rest = whole; !rest.empty();) {
      const LinePosition place{.source = index, .offset = whole.size() - rest.size()};
      if (const Operation* op = parser.parse(take_until(rest, '\n'), place)) visit(*op);
      if (!parser.mistake().empty()) return Failure{text(parser.mistake(), ", in ", quote(sources, place))};
    }
  }
  return {};
}

std::string quote(std::span<const Source> sources, LinePosition place) {
  constexpr size_t kMaxBytes = 600;
  const Source& source = sources[place.source];
  std::string_view rest = source.text.substr(place.offset);
  const std::string_view line = take_until(rest, '\n');
  std::string shown(line.substr(0, kMaxBytes));
  std::ranges::replace_if(
      shown, [](unsigned char byte) { return byte < ' '; }, '?');
  return text(source.name, ":", 1 + std::ranges::count(source.text.substr(0, place.offset), '\n'), ": ",
              shown, line.size() > kMaxBytes ? " ..." : "");
}

}  // namespace metalog::history
