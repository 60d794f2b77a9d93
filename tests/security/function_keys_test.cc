#include "common/security/function_keys.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "common/security/token.h"

namespace metalog {
namespace {

constexpr uint64_t kBeginningMs = 1'800'000'000'000;

class Periods : public testing::Test {
 protected:
  uint64_t time_ms() const { return kBeginningMs + elapsed / 1ms; }
  void note(ClusterVersion version) { periods_.note(version, time_ms(), Time() + elapsed); }
  Key signing(ClusterVersion version) const {
    return call_keys(&security_, {}, "ship/", key_period(version, time_ms())).signing;
  }
  std::vector<Key> fetch() const {
    return function_keys(&security_, {}, "ship/", token_,
                         periods_.accepted(Time() + elapsed, time_ms() + skew / 1ms));
  }
  bool is_accepted(const Key& key) const { return std::ranges::count(fetch(), key) > 0; }

  Duration elapsed{};
  Duration skew{};  // Of the engine's clock.

 private:
  const Secret secret_ = *Secret::from_text(std::string(32, 's'));
  const Security security_{secret_, {}};
  const std::string token_ = *mint_token(secret_, Rights::all());
  KeyPeriods periods_;
};

TEST_F(Periods, NoneThatWasFetchedWorksTwentyMinutesLaterThoughTheLogIsIdle) {
  note(kThirdClusterVersion);
  for (int round = 0; round < 30; ++round, elapsed += 1min) {
    const std::vector<Key> fetched = fetch();
    elapsed += 20min;
    for (const Key& key : fetched) EXPECT_FALSE(is_accepted(key));
  }
}

TEST_F(Periods, ACallThatTakesMinutesIsAcceptedWhateverTheEnginesClockSays) {
  for (int round = 0; round < 30; ++round) {
    skew = (round % 3 - 1) * 24h;
    note(kThirdClusterVersion);
    const std::vector<Key> cached = fetch();
    EXPECT_EQ(cached.front(), signing(kThirdClusterVersion));
    elapsed += 3min;
    const Key key = signing(kThirdClusterVersion);
    EXPECT_EQ(std::ranges::count(cached, key), 1);
    elapsed += 4min;
    EXPECT_TRUE(is_accepted(key));
  }
}

TEST_F(Periods, BothKindsWorkAroundTheUpgrade) {
  note(kSecondClusterVersion);
  elapsed += 24h;
  for (const ClusterVersion version : {kSecondClusterVersion, kThirdClusterVersion}) {
    note(version);
    elapsed += 1min;
    EXPECT_TRUE(is_accepted(signing(kSecondClusterVersion)));
    EXPECT_TRUE(is_accepted(signing(kThirdClusterVersion)));
  }
  elapsed += 5min;
  note(kThirdClusterVersion);
  EXPECT_FALSE(is_accepted(signing(kSecondClusterVersion)));
}

}  // namespace
}  // namespace metalog
