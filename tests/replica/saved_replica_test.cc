#include "server/storage/replica/saved_replica.h"

#include <gtest/gtest.h>

namespace metalog::storage {
namespace {

TEST(SavedReplica, OneOfAnOlderVersionHasCarriedAllBelowItsBase) {
  const TruncationPoint base{.extent = {Offset(40), Ordinal(30), Ordinal(30)}, .max_seq = SeqNum(99)};
  const std::vector<SavedReplica> replicas = decode_replicas(
      encoded(std::vector<SavedLog>{{.shard = 0, .truncation_points = {base}}, {.shard = 1}}));
  ASSERT_EQ(replicas.size(), 2);
  EXPECT_EQ(replicas[0].holds.points.copied_forward, SeqNum(100));
  EXPECT_EQ(replicas[0].holds.points.copied_forward_length, Offset(40));
  EXPECT_EQ(replicas[1].holds.points.copied_forward, SeqNum(1));
}

TEST(SavedReplica, OneOfAnOlderVersionLacksTheOutcomesOfAllThatItHasSettled) {
  const SavedLog log{.replica_log = {.through = SeqNum(150)}, .truncation_points = {{.max_seq = SeqNum(99)}}};
  const std::vector<SavedReplica> replicas = decode_replicas(encoded(std::vector{log}));
  ASSERT_EQ(replicas.size(), 1);
  EXPECT_EQ(replicas[0].outcomes.lacking_through, SeqNum(150));
  EXPECT_EQ(replicas[0].outcomes.dropped.through, SeqNum(99));
}

}  // namespace
}  // namespace metalog::storage
