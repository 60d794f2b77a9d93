#include "server/engine/meter.h"

#include <gtest/gtest.h>

namespace metalog::engine {
namespace {

using enum wire::QuotaRoom;

wire::QuotaRoom room_at(uint64_t percent, Bytes tag, Bytes id, uint64_t size = 1) {
  Meter meter;
  meter.set_quota({.tenant = "a", .stored_bytes = 100});
  meter.known_bytes = percent;
  return meter.room_for({.tag = tag, .id = id}, size);
}

TEST(QuotaReserve, IsOpenToAQueuesFirstTake) { EXPECT_EQ(room_at(120, "a/jobs", "$lease/1"), kSome); }

TEST(QuotaReserve, KeepsItsEndFromDeadLetters) {
  EXPECT_EQ(room_at(105, "a/jobs/$dead/$items", "1"), kSome);
  EXPECT_EQ(room_at(123, "a/jobs/$dead/$items", "1"), kNone);
  EXPECT_EQ(room_at(99, "a/jobs/$dead/$items", "1", 20), kSome);
  EXPECT_EQ(room_at(105, "a/jobs/$dead/$items", "1", 20), kNone);
}

}  // namespace
}  // namespace metalog::engine
