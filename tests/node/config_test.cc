#include <gmock/gmock.h>

#include <boost/algorithm/string/replace.hpp>
#include <filesystem>

#include "server/node/config_file.h"

namespace metalog {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

constexpr const char* kSound = R"([cluster]
id = "00000000000000ff"
f = 0
[retention]
age = "16h"
[engine]
memory = "1.5GiB"
[[node]]
name = "q"
role = "sequencer"
address = "a.example:1"
dir = "q"
[[node]]
name = "s"
role = "storage"
address = "[::1]:2"
dir = "/data/s"
loops = 4
)";

std::string mistake_with(const std::string& sound, const std::string& wrong) {
  const Result<Config> config =
      parse_config(boost::replace_first_copy(std::string(kSound), sound, wrong), "c.toml");
  return config ? "no mistake" : config.failure().message;
}

TEST(Config, IsRead) {
  const Config config = *parse_config(kSound, "/etc/metalog/c.toml");
  EXPECT_EQ(config.cluster, ClusterId{255});
  EXPECT_EQ(config.sequencer.policy.retention.age, 16h);
  EXPECT_EQ(config.engine.memory_bytes, 1536 * kMiB);
  EXPECT_EQ(config.nodes[1].member(), (Member{"s", Role::kStorage, "[::1]:2", "::1", 4}));
  EXPECT_EQ(config.path_to(config.nodes[0].dir), "/etc/metalog/q");
  EXPECT_EQ(config.path_to(config.nodes[1].dir), "/data/s");
  EXPECT_EQ(config.nodes[0].listening().text(), "[::]:1");
}

TEST(Config, PathThatOnlyAShellExpandsIsRefusedWithWhatItHasMeant) {
  const std::string here = std::filesystem::current_path();
  EXPECT_THAT(mistake_with("/data/s", "$HOME/s"), HasSubstr("meant " + here + "/$HOME/s"));
  EXPECT_THAT(mistake_with("[engine]", "[backup]\nurl = '~/b'\n[engine]"),
              HasSubstr("meant " + here + "/~/b"));
  EXPECT_THAT(mistake_with("f = 0", "f = 0\nsecret_file = '~/s'"), HasSubstr("meant " + here + "/~/s"));
  EXPECT_EQ(mistake_with("/data/s", "./~/s"), "no mistake");
}

TEST(Config, FlagsBackupFolderCountsFromTheWorkingFolder) {
  Config config = *parse_config(kSound, "/etc/metalog/c.toml");
  EXPECT_FALSE(assign_setting(config, "backup.url=~/backups"));
  ASSERT_TRUE(assign_setting(config, "backup.url=backups"));
  EXPECT_EQ(config.backup_place().url, std::filesystem::current_path() / "backups");
}

TEST(Config, TwoSpellingsOfOneHostOrDomainAreOneDomain) {
  const auto domains = [](const std::string& from, const std::string& to) {
    const Config config = *parse_config(boost::replace_first_copy(std::string(kSound), from, to), "c.toml");
    return std::pair(config.nodes[0].domain, config.nodes[1].domain);
  };
  EXPECT_THAT(domains("[::1]", "A.Example."), testing::Pair("a.example", "a.example"));
  EXPECT_THAT(domains("loops = 4", "domain = 'A.example '"), testing::Pair("a.example", "a.example"));
  EXPECT_THAT(domains("a.example", "localhost"), testing::Pair("localhost", "localhost"));
}

TEST(Config, TwoSpellingsOfOnePortOrFolderAreOneUse) {
  EXPECT_THAT(mistake_with("[::1]:2", "A.example.:1"), HasSubstr("the port 1 on a.example is already taken"));
  EXPECT_THAT(mistake_with("[::1]:2\"\ndir = \"/data/s", "A.example:2\"\ndir = \"./s/../q/"),
              HasSubstr("/q on a.example is already taken"));
}

TEST(Config, LookAlikeCharactersAreNamed) {
  EXPECT_THAT(mistake_with("f = 0", "f =\xc2\xa0 0"), HasSubstr("no-break space"));
  EXPECT_THAT(mistake_with("\"16h\"", "\xe2\x80\x9c 16h\xe2\x80\x9d"), HasSubstr("curly quotes"));
}

TEST(Config, SettingsOfEarlierReleasesArePassedOver) {
  Result<Config> config = parse_config(text("[relay]\npace = \"2ms\"\n", kSound), "c.toml");
  ASSERT_TRUE(config) << config.failure().message;
  EXPECT_TRUE(assign_setting(*config, "cluster.pace=4ms"));
  EXPECT_THAT(config->retired_keys, testing::ElementsAre("relay.pace", "cluster.pace"));
}

TEST(Config, WhatIsWrittenReadsBack) {
  Config config = *parse_config(kSound, "c.toml");
  config.nodes[0].dir = "a \"b\" \\ 'c' \xc3\xa9 # d";
  config.nodes[1].pinned_shards = {0};
  config.aliases = "log.example.com,::1";
  config.backup.place = {"s3://bucket/log", "http://127.0.0.1:8333", "local"};
  for (const Setting& setting : settings()) {
    if (setting.key != "cluster.f") setting.set(config, setting.key == "cluster.shards" ? 1 : setting.most);
  }
  const Result<Config> again = parse_config(format_config(config), "c.toml");
  ASSERT_TRUE(again) << again.failure().message;
  EXPECT_EQ(again->aliases, config.aliases);
  EXPECT_EQ(again->backup, config.backup);
  EXPECT_EQ(again->nodes[0].dir, config.nodes[0].dir);
  EXPECT_EQ(again->nodes[1].pinned_shards, config.nodes[1].pinned_shards);
  for (const Setting& setting : settings())
    EXPECT_EQ(setting.get(*again), setting.get(config)) << setting.key;
}

TEST(Config, EachMistakeNamesItsLineAndKey) {
  const std::vector<std::array<const char*, 3>> cases{
      {"f = 0", "ff = 0", "c.toml:3: cluster.ff: unknown key"},
      {"f = 0", "f = -1", "c.toml:3: cluster.f: '-1' isn't a whole number"},
      {"f = 0", "f = 256", "c.toml:3: cluster.f: must be at most 3"},
      {"f = 0", "f = true", "c.toml:3: cluster.f: must be a whole number"},
      {"f = 0", "f = 1", "c.toml:3: cluster.f: with f = 1"},
      {"00ff", "00fg", "c.toml:2: cluster.id: must be 16"},
      {"id =", "# id =", "c.toml:1: cluster.id: is missing"},
      {"[retention]", "[retension]", "c.toml:4: retension: unknown key"},
      {"\"16h\"", "16", "c.toml:5: retention.age: '16' isn't a duration"},
      {"16h", "1M", "c.toml:5: retention.age: '1M' isn't a duration"},
      {"16h\"", "16h\"\nforget_age = \"1h\"", "c.toml:6: retention.forget_age: must not be shorter"},
      {"1.5GiB", "1kB", "c.toml:7: engine.memory: must be at least 16MiB"},
      {"f = 0", "local_transport = \"udp\"", "c.toml:3: cluster.local_transport: must be one of"},
      {"name = \"q\"", "", "c.toml:8: node.name: is missing"},
      {"name = \"q\"", "name = \"../q\"", "c.toml:9: node.name: '../q' isn't a name"},
      {"name = \"s\"", "name = \"q\"", "c.toml:14: node.name: the name q is already taken"},
      {"\"sequencer\"", "\"leader\"", "c.toml:10: node.role: must be"},
      {"\"sequencer\"", "\"relay\"", "c.toml:8: node: no node has the role"},
      {"a.example:1", "a.example", "c.toml:11: node.address: 'a.example' has no port"},
      {"a.example:1", "a.example:65536", "c.toml:11: node.address: 'a.example:65536' doesn't end"},
      {"a.example:1", "0.0.0.0:1", "c.toml:11: node.address: is where others reach"},
      {"a.example:1", "[::1]:2", "c.toml:16: node.address: the port 2 on ::1 is already taken by q"},
      {"dir = \"q\"", "", "c.toml:8: node.dir: is missing"},
      {"dir = \"q\"", "dir = \"q\"\nloops = 2", "c.toml:13: node.loops: a sequencer has one loop"},
      {"loops = 4", "loops = 0", "c.toml:18: node.loops: must be"},
      {"loops = 4", "loop = 4", "c.toml:18: node.loop: unknown key"},
      {"loops = 4", "pinned_shards = [16]", "c.toml:18: node.pinned_shards: there is no shard 16"},
  };
  for (const auto& [sound, wrong, message] : cases)
    EXPECT_THAT(mistake_with(sound, wrong), StartsWith(message));
}

TEST(Config, BadSyntaxShowsItsLine) {
  const std::string message = mistake_with("\"16h\"", "16h");
  EXPECT_THAT(message, StartsWith("c.toml:5: "));
  EXPECT_THAT(message, HasSubstr("age = 16h"));
}

TEST(Quantity, IsExactOrRefused) {
  EXPECT_EQ(*parse_quantity("30 TB", Unit::kBytes), 30'000'000'000'000);
  EXPECT_EQ(*parse_quantity("500B", Unit::kBytes), 500);
  EXPECT_EQ(*parse_quantity("8388608", Unit::kBytes), 8 * kMiB);
  EXPECT_FALSE(parse_quantity("500", Unit::kBytes));
  EXPECT_EQ(*parse_quantity("0.25ms", Unit::kNanoseconds), 250'000);
  EXPECT_EQ(format_quantity(90'000'000'000, Unit::kNanoseconds), "90s");
  for (const char* wrong : {"", "MiB", "-1", "1.2.3MiB", "1e3", "5 cows", "0.1B", "99999999TiB"}) {
    EXPECT_FALSE(parse_quantity(wrong, Unit::kBytes)) << wrong;
  }
}

}  // namespace
}  // namespace metalog
