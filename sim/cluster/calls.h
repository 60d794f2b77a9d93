// Requests and answers of the client protocol, in forms that own their bytes.
#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "common/wire/admin.h"
#include "common/wire/hold.h"
#include "common/wire/share.h"

namespace metalog::sim {

inline constexpr Duration kDefaultTimeout = 10s;

struct NewRecord {
  std::string id;
  std::string data;
  std::vector<std::string> also;
};

struct Append {
  std::string tag;
  std::vector<NewRecord> records;
  std::optional<SeqNum> if_last;
  std::optional<SeqNum> since;  // Without it, the engine dates the append.
  wire::HoldChange hold{};
  std::optional<SeqNum> upto;  // Only for one that releases its tag, and has no condition.
};

struct Read {
  std::string tag;
  SeqNum after;
  std::optional<SeqNum> upto;
  uint32_t limit = 1000;
  bool backward = false;
  Duration wait{};
  std::string id;
  std::string prefix;
  Share share;
  bool batches = false;
};

struct Trim {
  SeqNum before;
  bool forget = false;
};

struct Release {
  std::string tag;
  std::optional<SeqNum> before;
  std::optional<SeqNum> upto;
};

struct ListHeld {
  std::string prefix;
  std::string cursor;
};

using Request = std::variant<Append, Read, Trim, Release, ListHeld, wire::Command>;

struct ReadRecord {
  SeqNum seq;
  std::string tag;
  std::string id;
  bool batch_continues = false;
};

struct Answer {
  bool ok() const { return arrived && !error; }
  // Whether the same request could get another answer.
  bool retryable() const {
    return !arrived || (error && (retry || (maybe_applied && error != wire::ErrorCode::kTrimmed)));
  }
  std::vector<SeqNum> seqs() const;

  bool arrived = false;
  std::optional<wire::ErrorCode> error;  // kUnavailable too if the connection broke.
  bool maybe_applied = false;
  bool retry = false;
  std::string text;  // An error's message, or a command's result.

  SeqNum seq;  // An append's or an error's.
  bool duplicate = false;

  std::vector<ReadRecord> records;
  SeqNum upto;
  SeqNum next;
  bool more = false;
};

std::ostream& operator<<(std::ostream& out, const Request& request);
std::ostream& operator<<(std::ostream& out, const Answer& answer);

// The request for the page after `page`, in the same snapshot.
Read next_page(Read read, const Answer& page);

}  // namespace metalog::sim
