#include "cli/cluster/host_list.h"

#include <gmock/gmock.h>

#include <set>

#include "runtime/scratch_folder.h"
#include "server/node/files.h"

namespace metalog {
namespace {

using testing::ElementsAre;
using testing::StartsWith;

std::vector<std::string> names_in_file(Bytes content) {
  const ScratchFolder folder;
  EXPECT_TRUE(create_file(folder.path + "/hosts", content));
  const Result<std::vector<Host>> hosts = parse_hosts(*read_text_file(folder.path + "/hosts"), "hosts");
  std::vector<std::string> names;
  for (const Host& host : *hosts) names.push_back(host.name);
  return names;
}

Config laid_out(Bytes list, const HostPlan& layout = {}) {
  Config config;
  EXPECT_TRUE(lay_out(*parse_hosts(list, "hosts"), layout, config));
  return config;
}

TEST(HostList, ExtendsAClusterByTheNodesThatItLacks) {
  Config config{.cluster = ClusterId{1}};
  ASSERT_TRUE(lay_out(*parse_hosts("a domain=r1\nb\nc", "hosts"), {}, config));
  std::erase_if(config.nodes, [](const NodeConfig& node) { return node.name == "engine0"; });
  const auto added_by = [&](Bytes list) {
    std::vector<std::string> added;
    const size_t before = config.nodes.size();
    if (const Status status = extend(*parse_hosts(list, "hosts"), {}, config); !status)
      added.push_back(status.failure().message);
    for (const NodeConfig& node : std::span(config.nodes).subspan(before))
      added.push_back(text(node.name, ' ', node.address.text(), ' ', node.domain));
    return added;
  };
  EXPECT_THAT(added_by("a\nb\nc\nd"), ElementsAre("storage3 d:7400 d", "engine3 d:7402 d"));
  EXPECT_THAT(added_by("D"), ElementsAre());
  EXPECT_THAT(added_by("a storage=2"), ElementsAre("storage4 a:7404 r1"));
  EXPECT_THAT(added_by("d.example.com"), ElementsAre(testing::HasSubstr("may be one host")));
}

TEST(HostList, IsReadAsPeopleSaveIt) {
  for (const Bytes content : {Bytes("a\nb"),
                              Bytes("\xef\xbb\xbf"
                                    "a\r\nb\r\n"),
                              Bytes("a\rb\r"), Bytes("# rack 1\n\n  root@A\t# first\n\"b\",\xc2\xa0\na\n"),
                              Bytes("\xff\xfe"
                                    "a\0\r\0\n\0b\0",
                                    10),
                              Bytes("\xfe\xff\0a\0\n\0b", 8)}) {
    EXPECT_THAT(names_in_file(content), ElementsAre("a", "b")) << content;
  }
  EXPECT_THAT(names_in_file("[2001:db8::1]\n2001:db8::2\n"), ElementsAre("2001:db8::1", "2001:db8::2"));
}

TEST(HostList, WhatCouldBeMisreadIsRefusedWithItsLine) {
  const auto failure = [](Bytes list) { return parse_hosts(list, "hosts").failure().message; };
  EXPECT_THAT(failure("a\n192.0.2.1 b\n"), StartsWith("hosts:2: 'b' isn't a role"));
  EXPECT_THAT(failure("a:22\n"), StartsWith("hosts:1: 'a:22' has a port"));
  EXPECT_THAT(failure("192.0.2.300\n"), StartsWith("hosts:1: '192.0.2.300' isn't a host"));
  EXPECT_THAT(failure("[web]\na\n"), StartsWith("hosts:1: '[web]' isn't a host"));
  EXPECT_THAT(failure("a storage=x\n"), StartsWith("hosts:1: 'storage=x' needs a count"));
  EXPECT_THAT(failure("a storage\r\n\r\nb\r\n"), StartsWith("hosts:3: name the roles of every host"));
  EXPECT_THAT(failure("a storage\na engine\n"), StartsWith("hosts:2: a is listed twice"));
  EXPECT_THAT(failure("a\nlocalhost\n"), StartsWith("hosts:2: other machines can't reach"));
  EXPECT_THAT(failure("Hostname\na\n"), StartsWith("hosts:1: 'Hostname' looks like a column's heading"));
  EXPECT_THAT(failure("a domain=x domain=y\n"), StartsWith("hosts:1: a host has only one domain"));
  EXPECT_THAT(failure("a\na.test\n"), StartsWith("hosts:2: a.test and a may be one host"));
  EXPECT_THAT(failure("a.test\na\n"), StartsWith("hosts:2: a and a.test may be one host"));
  for (const Bytes cores : {"cores", "cores=", "cores=0", "cores=-4", "cores=2.5", "cores=1025"})
    EXPECT_EQ(failure(text("a ", cores)), text("hosts:1: '", cores, "' needs a count from 1 to 1024"));
  EXPECT_THAT(failure("a cores=2 cores=4\n"), StartsWith("hosts:1: a host has only one number of cores"));
  EXPECT_THAT(failure("a cores=2\na cores=4\n"), StartsWith("hosts:2: a is listed twice"));
  EXPECT_EQ(failure("# nothing\n"), "hosts lists no host");
}

TEST(HostList, TwoSpellingsOfOneHostAreOne) {
  EXPECT_THAT(names_in_file("a.test\nA.Test.\n\xef\xbb\xbf"
                            "a.test\xe2\x80\x8b\n"),
              ElementsAre("a.test"));
  EXPECT_THAT(names_in_file("2001:db8::1\n[2001:DB8:0:0::0001]\n"), ElementsAre("2001:db8::1"));
  EXPECT_THAT(names_in_file("192.0.2.1\n::ffff:192.0.2.1\n0xc0.0.2.1\n"), ElementsAre("192.0.2.1"));
  EXPECT_THAT(names_in_file("localhost\n127.0.0.1\n::1\n127.0.0.2\n"), ElementsAre("localhost", "127.0.0.2"));
  EXPECT_THAT(names_in_file("a.x.test\na.y.test\na-b\nab\n"), testing::SizeIs(4));
}

TEST(HostList, TwoSpellingsOfOneDomainAreOne) {
  const Config config = laid_out("a DOMAIN=Rack1\nb domain=rack1\nc domain=y\nd domain=z\n");
  std::set<std::string> domains;
  for (const NodeConfig& node : config.nodes) domains.insert(node.domain);
  EXPECT_THAT(domains, ElementsAre("Rack1", "y", "z"));
  EXPECT_EQ(config.find("sequencer1")->address.host, "c");
}

TEST(HostList, SequencersAreSpreadOverDomains) {
  const Config config = laid_out("a domain=x\nb domain=x\nc domain=y\nd domain=z\n");
  std::set<std::string> domains;
  for (const NodeConfig& node : config.nodes) {
    if (node.role == Role::kSequencer) domains.insert(node.domain);
  }
  EXPECT_THAT(domains, ElementsAre("x", "y", "z"));
  EXPECT_EQ(config.count(Role::kStorage), 4);
  EXPECT_EQ(config.count(Role::kEngine), 4);
}

TEST(HostList, GivesThreeSequencersWhereOneDomainWouldHaveMostOfFive) {
  const std::string hosts = "a domain=x\nb domain=x\nc domain=y\nd domain=z\n";
  EXPECT_EQ(laid_out(hosts + "e domain=x\n").count(Role::kSequencer), 3);
  EXPECT_EQ(laid_out(hosts + "e domain=y\n").count(Role::kSequencer), 5);
}

TEST(HostList, ALargeClusterGetsAnEngineInEachRack) {
  std::string hosts;
  for (int i = 0; i < 30; ++i) hosts += text("h", i, " domain=rack", i / 5, "\n");
  std::vector<std::string> engines;
  for (const NodeConfig& node : laid_out(hosts).nodes) {
    if (node.role == Role::kEngine) engines.push_back(node.address.host);
  }
  EXPECT_THAT(engines, ElementsAre("h4", "h9", "h14", "h19", "h24", "h29"));
  EXPECT_EQ(laid_out(hosts).count(Role::kRelay), 6);
}

TEST(HostList, NamedRolesAreKept) {
  const Config config =
      laid_out("a sequencer storage\nb storage=2 engine=3\n", {.loops = {{Role::kStorage, 4}}});
  EXPECT_EQ(config.count(Role::kEngine), 3);
  EXPECT_EQ(config.find("storage2")->member(), (Member{"storage2", Role::kStorage, "b:7402", "b", 4}));
}

std::vector<int> loops_of(const Config& config, Role role) {
  std::vector<int> loops;
  for (const NodeConfig& node : config.nodes) {
    if (node.role == role) loops.push_back(node.loops);
  }
  return loops;
}

TEST(HostList, AHostsNodesShareHalfOfItsCores) {
  const Config config = laid_out(
      "a sequencer storage engine CORES=32\nb storage cores=16\nc storage=2 cores=1\nd engine\n"
      "e relay cores=1024\n");
  EXPECT_THAT(loops_of(config, Role::kSequencer), ElementsAre(1));
  EXPECT_THAT(loops_of(config, Role::kStorage), ElementsAre(7, 8, 1, 1));
  EXPECT_THAT(loops_of(config, Role::kEngine), ElementsAre(7, 1));
  EXPECT_THAT(loops_of(config, Role::kRelay), ElementsAre(kMaxLoops));
  EXPECT_EQ(config.sequencer.shards, 34);
}

TEST(HostList, ThePlanHasTheLastWordOnLoopsAndTheListOnCores) {
  const Config config = laid_out("a cores=18\nb\nc\n", {.loops = {{Role::kEngine, 3}}, .cores = 10});
  EXPECT_THAT(loops_of(config, Role::kStorage), ElementsAre(4, 2, 2));
  EXPECT_THAT(loops_of(config, Role::kEngine), ElementsAre(3, 3, 3));
}

TEST(HostList, CoresNeverGiveFewerShardsThanTheDefault) {
  EXPECT_EQ(laid_out("a cores=2\nb cores=2\nc cores=2\n").sequencer.shards, Config().sequencer.shards);
}

}  // namespace
}  // namespace metalog
