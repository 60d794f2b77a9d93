#include "common/base/json_view.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "common/base/random.h"
#include "server/workflows/history/notes.h"

namespace metalog::json {
namespace {

nlohmann::json draw(Random& random, int levels) {
  const auto draw_text = [&] {
    constexpr std::array<Bytes, 10> kParts{"a", "\"", "\\", "}", "[", ",", ":", "\n", "é", "🎂"};
    std::string text;
    for (size_t left = random.next() % 4; left > 0; --left) text += kParts.at(random.next() % kParts.size());
    return text;
  };
  const uint64_t kind = random.next() % (levels == 0 ? 3 : 5);
  if (kind == 0) return nullptr;
  if (kind == 1) return random.next();
  if (kind == 2) return draw_text();
  nlohmann::json items = kind == 3 ? nlohmann::json::array() : nlohmann::json::object();
  for (size_t left = random.next() % 4; left > 0; --left)
    (kind == 3 ? items.emplace_back() : items[draw_text()]) = draw(random, levels - 1);
  return items;
}

nlohmann::json tree_of(const View& view) {
  nlohmann::json tree = nlohmann::json::object();
  if (view.for_each_member(
          [&](const View& name, const View&) { tree[name.text()] = tree_of(view[name.text()]); }))
    return tree;
  tree = nlohmann::json::array();
  if (view.for_each_element([&](const View& element) { tree.push_back(tree_of(element)); })) return tree;
  if (view.is_null()) return nullptr;
  return view.number() ? nlohmann::json(view.count()) : nlohmann::json(view.text());
}

TEST(JsonView, ReadsWhatAParserDoesAndTakesNoPartForAnObject) {
  Random random(1);
  for (int i = 0; i < 2000; ++i) {
    const nlohmann::json value = draw(random, 4);
    const std::string text = value.dump(i % 2 == 0 ? -1 : 1, ' ', i % 3 == 0);
    ASSERT_EQ(tree_of(View::of(text)), value) << text;
    for (size_t size = 0; size < text.size(); ++size)
      ASSERT_FALSE(View::of(Bytes(text).substr(0, size)).is_object()) << text;
  }
}

TEST(JsonView, TakesHalfASurrogatePairAndAnyDepth) {
  const std::string deep = std::string(400'000, '[') + std::string(400'000, ']');
  const std::string text = R"({"a":"x\ud83c","b":)" + deep + R"(,"c":"\udf82\ud83c\u0041","d":1,"d":2})";
  const auto view = View::of(text);
  EXPECT_EQ(view["a"].text(), "x\uFFFD");
  EXPECT_EQ(view["b"].levels(), 400'000);
  EXPECT_EQ(view["c"].text(), "\uFFFD\uFFFDA");
  EXPECT_EQ(view["d"].count(), 2);
}

TEST(JsonView, FindsNothingInWhatIsMalformed) {
  for (const Bytes text :
       {R"({"a":1,})", R"({"a":1]  )", R"({"a":1}x)", R"({"a":1 "b":2})", R"({"a":1,b:2})"})
    EXPECT_FALSE(View::of(text)["a"].exists()) << text;
  for (const Bytes text : {"nan", "inf", "1e999", "\"1\"", ""}) EXPECT_FALSE(View::of(text).number()) << text;
}

TEST(JsonView, ASuspensionForHalfACharacterHasNoTimer) {
  EXPECT_EQ(dispatcher::Suspension::parse(R"({"events":["Ada \ud83c"]})").until_ms,
            dispatcher::Workflow::kNoTime);
}

}  // namespace
}  // namespace metalog::json
