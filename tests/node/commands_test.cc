// The real program, as an operator runs it.
#include <gmock/gmock.h>
#include <sys/wait.h>

#include <nlohmann/json.hpp>

#include "common/base/text.h"
#include "runtime/scratch_folder.h"
#include "server/node/config_file.h"
#include "server/node/files.h"
#include "server/node/process.h"

namespace metalog {
namespace {

using nlohmann::json;
using testing::HasSubstr;

class Commands : public testing::Test {
 protected:
  void TearDown() override { shell("down"); }

  // Runs in the test's folder, so the default --dir is in there.
  std::pair<int, std::string> shell(const std::string& arguments) const {
    const std::string line =
        text("cd '", folder_.path, "' && METALOG_ENDPOINT= '", METALOG_PROGRAM, "' ", arguments, " 2>&1");
    FILE* pipe = popen(line.c_str(), "r");
    std::string output;
    for (int letter = fgetc(pipe); letter != EOF; letter = fgetc(pipe)) output += static_cast<char>(letter);
    return {pclose(pipe), output};
  }

  std::string run(const std::string& arguments) const {
    const auto [status, output] = shell(arguments);
    EXPECT_EQ(status, 0) << arguments << ": " << output;
    return output;
  }

  std::string refused(const std::string& arguments) const {
    const auto [status, output] = shell(arguments);
    EXPECT_TRUE(WIFEXITED(status) && WEXITSTATUS(status) != 0) << arguments << ": " << output;
    return output;
  }

  json each_node(const char* field) const {
    const json status = json::parse(run("status --json"));
    json values;
    for (const json& node : status["nodes"]) values[node["name"].get<std::string>()] = node[field];
    return values;
  }

  std::string path(const std::string& name) const { return folder_.path + "/" + name; }

  const ScratchFolder folder_;
};

TEST_F(Commands, UpServesAndDownKeepsTheData) {
  run("up --shards 2 --relays 1 --storage-loops 2");
  EXPECT_EQ(run("append a hello --id x"), "1\n");
  const json status = json::parse(run("status --json"));
  EXPECT_EQ(status["nodes"].size(), 9);
  EXPECT_EQ(status["shards"][1]["replicas"].size(), 3);
  const json pids = each_node("pid");
  run("down");
  for (const json& pid : pids) EXPECT_TRUE(is_gone(pid));
  for (const json& pid : each_node("pid")) EXPECT_TRUE(pid.is_null());
  EXPECT_THAT(refused("status --check"), HasSubstr("no node is running"));
  run("up");
  EXPECT_EQ(run("latest a"), run("read"));
  EXPECT_THAT(run("read"), HasSubstr("hello"));
}

TEST_F(Commands, UpStartsOnlyWhatWasKilledOnItsOldAddresses) {
  run("up --shards 2");
  const json addresses = each_node("address");
  const json before = each_node("pid");
  for (const char* name : {"storage1", "engine0"}) ASSERT_EQ(kill(before[name], SIGKILL), 0);
  EXPECT_THAT(run("up --shards 2"), HasSubstr("Started 2 of"));
  const json after = each_node("pid");
  EXPECT_NE(after["storage1"], before["storage1"]);
  EXPECT_EQ(after["storage0"], before["storage0"]);
  EXPECT_EQ(each_node("address"), addresses);
}

TEST_F(Commands, UnixSocketsServeAsWellAndOutliveAKill) {
  run("up --shards 1 --set cluster.local_transport=unix");
  EXPECT_EQ(run("append a hello"), "1\n");
  for (const json& pid : each_node("pid")) ASSERT_EQ(kill(pid, SIGKILL), 0);
  run("up");
  EXPECT_EQ(run("append a again"), "2\n");
}

TEST_F(Commands, AStalePidIsNeverSignalled) {
  run("up --shards 1");
  run("down");
  // The number now belongs to this test, which a signal would end.
  ASSERT_TRUE(replace_file(path(".metalog/run/storage0.pid"), text(getpid(), '\n')));
  EXPECT_THAT(run("down"), HasSubstr("Stopped 0 nodes"));
  EXPECT_THAT(run("up"), HasSubstr("Started 8 of"));
}

TEST_F(Commands, DownStopsAPausedNode) {
  run("up --shards 1");
  const pid_t pid = each_node("pid")["storage0"];
  ASSERT_EQ(kill(pid, SIGSTOP), 0);
  run("down");
  EXPECT_TRUE(is_gone(pid));
}

TEST_F(Commands, DownStopsTheNodesThoughTheFileHasAMistake) {
  run("up --shards 1");
  const pid_t pid = each_node("pid")["storage0"];
  const std::string file = path(".metalog/cluster.toml");
  std::filesystem::rename(file, path("sound.toml"));
  ASSERT_TRUE(create_file(file, "[cluster\n"));
  EXPECT_THAT(refused("down"), testing::AllOf(HasSubstr("Stopped 8 nodes"), HasSubstr("cluster.toml:1")));
  EXPECT_TRUE(is_gone(pid));
  std::filesystem::rename(path("sound.toml"), file);
}

TEST_F(Commands, AShapeThatCantBeHadIsRefused) {
  EXPECT_THAT(refused("up --storage 2 --f 2"), HasSubstr("at least 3 storage nodes"));
  EXPECT_THAT(refused("up --set engine.memroy=1GiB"), HasSubstr("engine.memory"));
  EXPECT_THAT(refused("status"), HasSubstr("there is no cluster"));
  run("up --shards 1");
  EXPECT_THAT(refused("up --shards 2"), HasSubstr("cluster.shards = 1"));
  EXPECT_THAT(refused("up --engines 3"), HasSubstr("2 engine nodes"));
}

TEST_F(Commands, UpQuotesANodeThatCantStart) {
  run("up --shards 1");
  run("down");
  std::filesystem::create_directory(path(".metalog/storage2/loop-1"));
  ASSERT_TRUE(create_file(path(".metalog/storage2/loop-1/anchor"), ""));
  EXPECT_THAT(refused("up"), HasSubstr("a storage node's loops are fixed"));
}

TEST_F(Commands, AMemberIsReplacedWithNothingLost) {
  run("up --shards 2");
  run("append a hello");
  run("member replace storage0 fresh");
  run("member replace sequencer0 newer");
  EXPECT_THAT(refused("member remove storag1"), HasSubstr("no member"));
  const json members = each_node("member");
  EXPECT_TRUE(members["fresh"] == true && members["newer"] == true);
  EXPECT_FALSE(members.contains("storage0") || members.contains("sequencer0"));
  EXPECT_THAT(run("read a"), HasSubstr("hello"));
}

TEST_F(Commands, ANodeBeyondLoopbackNeedsTheSecret) {
  run("up --shards 1");
  Config config = *load_config(path(".metalog/cluster.toml"));
  config.nodes.back().listen = Endpoint{"0.0.0.0", config.nodes.back().address.port};
  ASSERT_TRUE(replace_file(config.file, format_config(config)));
  const std::string node = "node --config .metalog/cluster.toml --name engine1";
  EXPECT_THAT(refused(node), HasSubstr("needs the cluster's secret"));
  // With the flag it gets one step further.
  EXPECT_THAT(refused(node + " --insecure"), HasSubstr("already running"));
}

TEST_F(Commands, ConfigMakesAPrivateSecretAndOverwritesNothing) {
  ASSERT_TRUE(create_file(path("hosts"), "127.0.0.2\n127.0.0.3\n127.0.0.4\n"));
  run("config hosts");
  EXPECT_EQ(load_config(path("cluster.toml"))->nodes.size(), 9);
  using std::filesystem::perms;
  EXPECT_EQ(std::filesystem::status(path("cluster.secret")).permissions(),
            perms::owner_read | perms::owner_write);
  EXPECT_THAT(refused("config hosts"), HasSubstr("exists already"));
  EXPECT_THAT(refused("secret cluster.secret"), HasSubstr("exists"));
}

TEST_F(Commands, WithASecretClientsNeedTokens) {
  run("up --shards 1");
  run("down");
  run("secret .metalog/secret");
  Config config = *load_config(path(".metalog/cluster.toml"));
  config.secret_file = "secret";
  ASSERT_TRUE(replace_file(config.file, format_config(config)));
  run("up");
  ASSERT_TRUE(create_file(path("ca.pem"), run("ca --secret-file .metalog/secret")));
  std::string token = run("token --secret-file .metalog/secret --append 'a/*'");
  token.pop_back();
  const std::string target = " --ca ca.pem --endpoint tls://" + config.find("engine0")->address.text();
  EXPECT_THAT(refused("append a/1 x" + target), HasSubstr("unauthenticated"));
  EXPECT_EQ(run("append a/1 x --token " + token + target), "1\n");
  EXPECT_THAT(refused("read a/1 --token " + token + target), HasSubstr("forbidden"));
  EXPECT_THAT(refused("token --secret-file .metalog/secret --read ''"), HasSubstr("prefix is empty"));
}

}  // namespace
}  // namespace metalog
