// Engines and storage loops know when the cluster has extra work, and when that has ended.
#include "common/actor/extra_work.h"

#include "sim/stories/story.h"

namespace metalog::sim {
namespace {

using testing::Each;

class ExtraWorkStory : public Story {
 protected:
  std::vector<bool> beliefs() {
    std::vector<bool> all;
    for (const Role role : {Role::kEngine, Role::kStorage}) {
      for (Host* host : cluster.hosts(role))
        all.push_back(dynamic_cast<const ExtraWork&>(*host->actor()).has_extra_work());
    }
    return all;
  }
};

TEST_F(ExtraWorkStory, FollowsARestartButNotAFoundingOrATrim) {
  trim(append_many(tag, 1000).front());
  EXPECT_THAT(beliefs(), Each(false));
  cluster.storage(0).restart();
  cluster.run_for(3s);
  EXPECT_THAT(beliefs(), Each(true));
  cluster.run_for(12s);
  EXPECT_THAT(beliefs(), Each(false));
}

TEST_F(ExtraWorkStory, LastsAsLongAsAMove) {
  append_many(tag, 1000);
  const size_t no_copies = cluster.drop({.types = {storage::Pulled::kType}});
  const Member fresh = cluster.add_node(Role::kStorage).member;
  engine(0).insist(wire::AddCommand{fresh});
  cluster.run_for(20s);
  EXPECT_THAT(beliefs(), Each(true));
  network().remove_filter(no_copies);
  cluster.run_for(40s);
  EXPECT_THAT(beliefs(), Each(false));
}

}  // namespace
}  // namespace metalog::sim
