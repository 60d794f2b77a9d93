// From each copier of a continuous backup to the leading sequencer. It is absolute, so it may be lost.
#pragma once

#include <string>
#include <vector>

#include "common/wire/message.h"

namespace metalog::wire {

inline constexpr uint32_t kMaxBackupStreams = 64;

struct StreamLag {
  uint32_t stream = 0;
  // The bucket has all of the stream that was ordered so long ago.
  Duration lag{};
  bool is_known = false;  // If not, the lag counts from the copier's start, and may be longer.
};

struct BackupReport {
  static constexpr uint8_t kType = 170;
  IncarnationId incarnation{};
  std::string node;
  uint64_t life = 0;  // Its number, or zero while the copier has joined none.
  uint64_t life_id = 0;
  uint32_t streams = 0;
  uint64_t listed_erasures = 0;  // Any restore from the bucket applies so many.
  uint64_t unswept_erasures = 0;
  std::vector<StreamLag> lags;  // Of this copier's streams.
  std::string problem;
};

// After a start of all the sequencers, the leader waits so long for a copier's first look at the bucket.
inline constexpr Duration kLongestFirstLook = 10s;

// From any copier that has looked to the leading sequencer, again and again. See entry::Handover.
struct HandoverNews {
  static constexpr uint8_t kType = 179;
  IncarnationId incarnation{};
  uint64_t step = 0;
  bool stops_log = false;
};

// From version 5 on, a status ends with this if the leader's file has a backup.
struct BackupStatus {
  Duration lag{};  // As a stream's, for the slowest.
  bool is_known = false;
  uint64_t unswept_erasures = 0;
  std::string problem;
};

inline constexpr uint8_t kStatusWithBackup = 5;

}  // namespace metalog::wire
