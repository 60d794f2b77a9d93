// The numbers that name things in the log. Each is its own type, so they can't be mixed up.
#pragma once

#include <chrono>
#include <compare>
#include <cstddef>
#include <cstdint>
#include <limits>
#include <ostream>

namespace metalog {

template <class Name, class Integer = uint64_t>
struct Counter {
  constexpr Counter() = default;
  constexpr explicit Counter(Integer initial) : value(initial) {}
  static constexpr Counter max() { return Counter(std::numeric_limits<Integer>::max()); }

  constexpr auto operator<=>(const Counter&) const = default;
  constexpr Counter operator+(Integer n) const { return Counter(value + n); }
  constexpr Counter operator-(Integer n) const { return Counter(value - n); }
  constexpr Integer operator-(Counter other) const { return value - other.value; }
  constexpr Counter& operator+=(Integer n) { return *this = *this + n; }
  constexpr Counter& operator++() { return *this += 1; }
  friend size_t hash_value(Counter counter) { return counter.value; }
  friend std::ostream& operator<<(std::ostream& out, Counter counter) { return out << counter.value; }

  Integer value = 0;
};

// A record's place in the total order: 1, 2, 3. Zero means none.
using SeqNum = Counter<struct SeqNumName>;
// An entry's place in its shard's log, from 0. A log's length is the offset of its next entry.
using Offset = Counter<struct OffsetName>;
// How many records precede one in its shard's log. Only records count, not links and the like.
using Ordinal = Counter<struct OrdinalName>;
// A shard's period under one boot of one primary, from 1. Zero means that it has had no primary yet.
using Epoch = Counter<struct EpochName, uint32_t>;
// An entry's place in the metalog, from 1.
using MetaIndex = Counter<struct MetaIndexName>;
// A period under one leading sequencer.
using Term = Counter<struct TermName>;

using ShardId = uint16_t;
// Drawn at random at every boot, and never zero.
enum class BootId : uint64_t {};
// Drawn at random when a cluster's configuration is made.
enum class ClusterId : uint64_t {};
// Names one incarnation of the log: see server/ordering/incarnations.h. Random, and never zero.
enum class IncarnationId : uint64_t {};

// A monotonic clock's reading. It only ever decides when to retry or fail over.
using Duration = std::chrono::nanoseconds;
using Time = std::chrono::time_point<std::chrono::steady_clock, Duration>;
inline constexpr Time kNever = Time::max();
using namespace std::chrono_literals;

inline constexpr size_t kKiB = 1024;
inline constexpr size_t kMiB = 1024 * kKiB;

}  // namespace metalog
