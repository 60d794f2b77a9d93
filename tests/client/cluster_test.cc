// The client against a cluster made by `metalog up`.
#include <gmock/gmock.h>

#include <csignal>
#include <filesystem>
#include <fstream>
#include <set>
#include <thread>

#include "cli/cluster/local_cluster.h"
#include "common/base/text.h"
#include "common/wire/record.h"
#include "metalog/client.h"
#include "support/aged_disk.h"

namespace metalog::client {
namespace {

using testing::ElementsAre;

std::vector<uint64_t> seqs_in(const Reply<Page>& page) {
  std::vector<uint64_t> seqs;
  for (const Record& record : *page) seqs.push_back(record.seq);
  return seqs;
}

class RealCluster : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_EQ(command("up --engines 3 --shards 4"), 0);
    options_ = {.endpoints = LocalCluster::open(dir_)->engine_endpoints(), .timeout = 60s};
  }

  void TearDown() override {
    EXPECT_EQ(command("down"), 0);
    std::filesystem::remove_all(dir_);
  }

  int command(const char* words) const {
    return std::system(text("'" METALOG_BINARY "' ", words, " --dir '", dir_, "' >/dev/null").c_str());
  }

  void signal_node(Bytes name, int signal) const {
    const Result<LocalCluster> cluster = LocalCluster::open(dir_);
    if (const auto pid = cluster->pid_of(*cluster->config().find(name))) kill(*pid, signal);
  }

  std::string dir_ = text(testing::TempDir(), "metalog-client-", getpid());
  Options options_;
};

TEST_F(RealCluster, AppendsExactlyOnceAndOnConditions) {
  Client client(options_);
  Client other({.endpoints = {text("unix:", dir_, "/engine1/engine.sock")}, .timeout = 60s});
  const Append charge{.tag = "shipment", .data = "10 EUR", .id = "charge", .if_last = 0};
  EXPECT_EQ(client.append(charge)->seq, 1U);
  EXPECT_TRUE(other.append(charge)->duplicate);
  const Error reused = other.append(Append{.tag = "shipment", .data = "11 EUR", .id = "charge"}).error();
  EXPECT_EQ(std::pair(reused.code, reused.seq), std::pair(ErrorCode::kIdReused, uint64_t{1}));
  const Error conflict = other.append(Append{.tag = "shipment", .if_last = 0}).error();
  EXPECT_EQ(std::pair(conflict.code, conflict.seq), std::pair(ErrorCode::kConflict, uint64_t{1}));
  EXPECT_EQ(conflict.outcome, Outcome::kNotApplied);
  ASSERT_EQ(conflict.missing.size(), 1U);
  EXPECT_EQ(conflict.missing.begin()->data, "10 EUR");
  EXPECT_EQ(*client.tail(), 1U);
}

TEST_F(RealCluster, NumbersPassThirtyTwoBits) {
  constexpr uint64_t kStart = (uint64_t{1} << 32) - 1;
  ASSERT_EQ(command("down"), 0);
  const Config config = LocalCluster::open(dir_)->config();
  sim::World world(1, config.cluster);
  const auto files = sim::aged_files(world, {kStart, 0, 0, 0});
  for (const char* node : {"storage0", "storage1", "storage2"}) {
    const std::filesystem::path folder = text(dir_, '/', node, "/loop-0");
    for (const auto& [name, content] : files) std::ofstream(folder / name) << content;
  }
  ASSERT_EQ(command("up"), 0);

  Client client(options_);
  while (*client.tail() < kStart) std::this_thread::sleep_for(10ms);
  ASSERT_TRUE(client.trim({.before = kStart + 1}));
  EXPECT_EQ(client.append(Append{.tag = "shipment", .id = "a"})->seq, kStart + 1);
  const Append second{.tag = "shipment", .id = "b", .if_last = kStart + 1};
  EXPECT_EQ(client.append(second)->seq, kStart + 2);
  ASSERT_EQ(command("down"), 0);
  ASSERT_EQ(command("up"), 0);
  EXPECT_EQ(client.append(second)->seq, kStart + 2);
  EXPECT_EQ(client.append(Append{.tag = "shipment", .if_last = 1}).error().seq, kStart + 2);
  EXPECT_THAT(seqs_in(client.read({.tag = "shipment"})), ElementsAre(kStart + 1, kStart + 2));
  EXPECT_THAT(seqs_in(client.read({.after = kStart + 1})), ElementsAre(kStart + 2));
  EXPECT_EQ(client.read({}).error().seq, kStart + 1);
}

TEST_F(RealCluster, ReadsInEveryWay) {
  Client client(options_);
  const std::string largest(kMaxDataBytes, 'x');
  const std::array<std::string_view, 1> depot = {"depot"};
  const std::array<Batch::Entry, 3> entries = {{{"one", "a"}, {"two", "b", depot}, {largest}}};
  auto waiter = client.read_async({.tag = "depot", .wait = 60s});
  ASSERT_EQ(client.append(Batch{.tag = "shipment", .entries = entries})->seq, 1U);
  EXPECT_THAT(seqs_in(waiter.get()), ElementsAre(2));
  EXPECT_THAT(seqs_in(client.read({.tag = "shipment", .after = 1})), ElementsAre(2, 3));
  EXPECT_THAT(seqs_in(client.read({.upto = 2, .backward = true})), ElementsAre(2, 1));
  EXPECT_THAT(seqs_in(client.read(Read::by_id("shipment", "b"))), ElementsAre(2));
  const Reply<Page> by_no_id = client.read(Read::by_id("shipment", ""));
  EXPECT_TRUE(!by_no_id && by_no_id.error().code == ErrorCode::kInvalid);
  EXPECT_THAT(client.read(Read::by_seq(2))->begin()->also(), ElementsAre("depot"));
  EXPECT_EQ(client.latest("shipment")->value_or(Record()).data, largest);
  EXPECT_FALSE(client.latest("nothing")->has_value());
  EXPECT_EQ(client.read(Read::by_seq(4)).error().code, ErrorCode::kBeyondTail);

  ASSERT_TRUE(client.trim({.before = 3}));
  EXPECT_EQ(client.latest("depot").error().code, ErrorCode::kTrimmed);
  EXPECT_THAT(seqs_in(client.read({.tag = "shipment", .after = 2})), ElementsAre(3));
}

TEST_F(RealCluster, WritersAndAFollowerOutliveTwoEngines) {
  constexpr size_t kRecords = 3000;
  Client writer(options_);
  std::vector<std::jthread> threads(3);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (size_t i = 0; i < kRecords / 3; i += 10) {
        std::array<std::future<Reply<Appended>>, 10> appends;
        for (auto& append : appends) append = writer.append_async(Append{.tag = "stream"});
        for (auto& append : appends) EXPECT_TRUE(append.get());
      }
    });
  }
  std::set<std::string> ids;
  uint64_t last = 0;
  Cursor cursor = Cursor::follow({.tag = "stream", .limit = 7}, kRecords);
  const auto error = Client(options_).for_each_page(cursor, [&](const Page& page) {
    for (const Record& record : page) {
      EXPECT_EQ(record.seq, ++last);
      ids.emplace(record.id);
      if (last == 100) signal_node("engine0", SIGKILL);
      if (last == 500) signal_node("engine1", SIGSTOP);
    }
    return true;
  });
  threads.clear();
  signal_node("engine1", SIGCONT);
  EXPECT_FALSE(error.has_value());
  EXPECT_EQ(ids.size(), kRecords);
  EXPECT_EQ(*writer.tail(), kRecords);
}

}  // namespace
}  // namespace metalog::client
