#include "server/runtime/seeds.h"

#include <gmock/gmock.h>

namespace metalog {
namespace {

TEST(Seeds, NameAMemberWhereTheFileAndWhereTheMetalogHasIt) {
  const Member stayed{"stayed", Role::kSequencer, "here:1"};
  const Member before{"moved", Role::kSequencer, "before:1"};
  const Member after{"moved", Role::kSequencer, "after:1"};
  Seeds seeds({stayed, before, {"removed", Role::kSequencer, "gone:1"}});
  seeds.set({stayed, after});
  EXPECT_THAT(seeds.get(), testing::ElementsAre(stayed, before, after));
}

}  // namespace
}  // namespace metalog
