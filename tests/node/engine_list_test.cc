#include "server/node/engine_list.h"

#include <gmock/gmock.h>

#include "runtime/scratch_folder.h"
#include "server/node/config_file.h"
#include "server/node/files.h"

namespace metalog {
namespace {

using testing::ElementsAre;

std::string file_with(const std::string& engine, const std::string& id = "00000000000000ff") {
  return text("cluster = {id = '", id, "', f = 0}\n", "node = [",
              "{name = 'q', role = 'sequencer', address = 'a:1', dir = 'q'},",
              "{name = 's', role = 'storage', address = 'a:2', dir = 's'},", "{name = '", engine,
              "', role = 'engine', address = 'a:3'}]\n");
}

TEST(EngineList, FollowsTheFileWhileThatIsSoundAndTheClusters) {
  const ScratchFolder folder;
  const std::string path = folder.path + "/cluster.toml";
  const Result<Config> config = parse_config(file_with("first"), path);
  ASSERT_TRUE(config) << config.failure().message;
  EngineList engines(*config);
  const auto names_after = [&](const std::string& content) {
    EXPECT_TRUE(replace_file(path, content));
    engines.look();
    return engines.names();
  };
  engines.look();
  EXPECT_THAT(engines.names(), ElementsAre("first"));
  EXPECT_THAT(names_after(file_with("second")), ElementsAre("second"));
  EXPECT_THAT(names_after("[half of a file"), ElementsAre("second"));
  EXPECT_THAT(names_after(file_with("other", "00000000000000aa")), ElementsAre("second"));
  EXPECT_THAT(names_after(file_with("third")), ElementsAre("third"));
}

}  // namespace
}  // namespace metalog
