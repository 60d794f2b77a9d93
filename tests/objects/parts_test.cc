// The timers and the check of values, each against a plain model.
#include <gtest/gtest.h>

#include <map>
#include <nlohmann/json.hpp>

#include "common/base/json_check.h"
#include "server/objects/timers.h"

namespace metalog::objects {
namespace {

TEST(Timers, RingInOrderUnlessCancelled) {
  Random random(1);
  Time now = Time() + 1s;
  Timers timers({[&] { return now; }, [] { return 0; }, [](Time /*time*/) {}}, 1);
  const auto after = [&](uint64_t most_ms) { return now + 1ms * static_cast<int>(random.next() % most_ms); };
  std::map<std::pair<Time, int>, Timers::Timer> set;
  for (int order = 0; order < 100'000; ++order) {
    const std::pair key(random.next() % 50 == 0 ? Time() : after(5000), order);
    set[key] = timers.at(key.first, [&, key] {
      ASSERT_EQ(set.begin()->first, key);
      ASSERT_LE(key.first, now);
      set.erase(key);
    });
    const auto other = set.lower_bound({after(5000), 0});
    if (other != set.end() && random.next() % 10 != 0) set.erase(other);
    if (random.next() % 100 != 0) continue;
    now = after(50);
    const Time next = timers.poll();
    ASSERT_EQ(next, set.empty() ? kNever : set.begin()->first.first);
    ASSERT_GT(next, now);
  }
}

// Two values are compared by that parser, which throws on what it refuses.
TEST(JsonCheck, TakesWhatTheParserOfTreesTakes) {
  const std::string nines(308, '9');
  const std::vector<std::string> parts{"\"",
                                       "\"",
                                       "\"",
                                       "\\",
                                       "\\\"",
                                       "\\n",
                                       "\\x",
                                       "\\u0041",
                                       "\\ud83c",
                                       "\\udf82",
                                       "\\u0000",
                                       "é",
                                       "🎂",
                                       "\xc3",
                                       "\xc0\x80",
                                       "\xed\xa0\x80",
                                       "\xf4\x90\x80\x80",
                                       "\xff",
                                       "\x7f",
                                       "\t",
                                       " ",
                                       "[",
                                       "]",
                                       "{",
                                       "}",
                                       "{\"a\":",
                                       ",",
                                       ":",
                                       "null",
                                       "true",
                                       "-",
                                       "0",
                                       "1",
                                       ".",
                                       "e",
                                       "E+",
                                       "e-",
                                       "308",
                                       "309",
                                       "1.797693134862315",
                                       "1.7976931348623158",
                                       "9",
                                       nines,
                                       "/**/",
                                       "NaN",
                                       "sixteen letters.",
                                       {'\0'}};
  Random random(1);
  size_t sound = 0;
  for (int round = 0; round < 300'000; ++round) {
    std::string text;
    for (size_t left = random.next() % 5; left > 0; --left) text += parts[random.next() % parts.size()];
    text.insert(0, std::array{"", "\"", "[", "1"}[round % 4]);
    text += std::array{"", "\"", "]", ""}[round % 4];
    const bool is_taken = text.find('\0') == Bytes::npos && nlohmann::json::accept(text);
    ASSERT_EQ(json::flaw_in(text, 100) == json::Flaw::kNone, is_taken) << text;
    sound += is_taken ? 1 : 0;
  }
  EXPECT_GT(sound, 50'000);
}

TEST(JsonCheck, CountsLevelsAndRefusesAByteOrderMark) {
  const auto nested = [](size_t levels) { return std::string(levels, '[') + std::string(levels, ']'); };
  EXPECT_EQ(json::flaw_in(nested(100), 100), json::Flaw::kNone);
  EXPECT_EQ(json::flaw_in(nested(101), 100), json::Flaw::kTooDeep);
  EXPECT_EQ(json::flaw_in("\xef\xbb\xbf[]", 100), json::Flaw::kMalformed);
}

}  // namespace
}  // namespace metalog::objects
