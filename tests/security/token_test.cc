#include "common/security/token.h"

#include <gmock/gmock.h>

#include "common/wire/client.h"
#include "common/wire/hold.h"
#include "common/wire/scan.h"
#include "common/wire/workflow.h"

namespace metalog {
namespace {

using testing::HasSubstr;

Secret secret_of(char letter) { return *Secret::from_text(std::string(32, letter)); }

bool allows(const Rights& rights, const auto& request) {
  const std::string body = encoded(request);
  return !refusal(rights, {request.kType, body});
}

bool allows_append(const Rights& rights, const std::vector<std::vector<Bytes>>& tags_of_records) {
  Buffer records;
  for (const auto& tags : tags_of_records)
    append_record(records, tags[0], "id", std::span(tags).subspan(1), "data");
  return allows(rights, wire::Append{.records = records.view()});
}

TEST(Rights, AScanNeedsAPrefixThatTheTokenCovers) {
  const Rights rights{.read = {"ship/"}};
  EXPECT_TRUE(allows(rights, wire::Scan{.prefix = Bytes("ship/")}));
  EXPECT_TRUE(allows(rights, wire::Scan{.prefix = Bytes("ship/4"), .share = {1, 2}}));
  EXPECT_FALSE(allows(rights, wire::Scan{.prefix = Bytes("ship")}));
  EXPECT_FALSE(allows(rights, wire::Scan{.share = {1, 2}}));
  EXPECT_FALSE(allows(rights, wire::Scan{.read = {.tag = Bytes("ship/4")}}));
  EXPECT_TRUE(allows({.read = {""}}, wire::Scan{.share = {1, 2}}));
}

TEST(Rights, ASignalTokenAppendsNothingButPlainSignals) {
  using enum wire::HoldChange;
  const auto allows_ids = [](Bytes tag, const std::vector<Bytes>& ids, wire::HoldChange hold = kNone,
                             const std::vector<Bytes>& also = {}) {
    Buffer records;
    for (const Bytes id : ids) append_record(records, tag, id, also, "{}");
    return allows({.signal = {"ship/"}}, wire::DatedAppend{.records = records.view(), .hold = hold});
  };
  EXPECT_TRUE(allows_ids("ship/1", {"signal/a", "signal/b"}));
  EXPECT_TRUE(allows_ids("ship/1", {"signal/a"}, kHoldIfNew));
  EXPECT_FALSE(allows_ids("depot/1", {"signal/a"}));
  for (const Bytes id : {"step/charge", "result", "workflow/cancel", "signal"})
    EXPECT_FALSE(allows_ids("ship/1", {"signal/a", id})) << id;
  EXPECT_FALSE(allows_ids("ship/1", {"signal/a"}, kHold));
  EXPECT_FALSE(allows_ids("ship/1", {"signal/a"}, kRelease));
  EXPECT_FALSE(allows_ids("ship/1", {"signal/a"}, kNone, {"ship/2"}));
  Buffer record;
  append_record(record, "ship/1", "last", {}, "");
  const wire::ReleasingAppend releasing{{.records = record.view(), .hold = kRelease}};
  EXPECT_FALSE(allows({.append = {"other/"}, .signal = {""}}, releasing));
  EXPECT_TRUE(allows({.append = {"ship/"}}, releasing));
  EXPECT_FALSE(allows({.signal = {""}}, wire::Release{.tag = Bytes("ship/1")}));
  EXPECT_FALSE(allows({.signal = {""}}, wire::Read{.tag = Bytes("ship/1")}));
}

TEST(Rights, AFunctionsKeyIsForThoseWhoCouldRunItsWorkflows) {
  const wire::FunctionKeys request{.prefix = Bytes("ship/")};
  EXPECT_TRUE(allows({.read = {"ship"}, .append = {"ship/"}}, request));
  EXPECT_FALSE(allows({.read = {"ship/"}, .append = {"ship/4"}}, request));
  EXPECT_FALSE(allows({.read = {""}, .signal = {""}}, request));
  EXPECT_FALSE(allows({.append = {""}}, request));
}

TEST(Token, CarriesTheRightToSignalOnlyIfItHasIt) {
  const Rights rights{.read = {"a/"}, .signal = {"b/"}};
  EXPECT_EQ(*check_token(secret_of('a'), *mint_token(secret_of('a'), rights), 0), rights);
  // Release 0.2.0 made this one.
  EXPECT_EQ(*mint_token(secret_of('a'), {.read = {"a/"}}),
            "mlt1.0100000002000000612f00000000000000000000000000362d0cd09"
            "55130ebdd7da0f6666150009a9fc2da54a26abd9ad2ce621a7a6e48");
}

TEST(Secret, AShortOneIsRefusedAndALineEndDoesntCount) {
  EXPECT_THAT(Secret::from_text("hunter2" + std::string(40, '\n')).failure().message,
              HasSubstr("at least 32"));
  EXPECT_EQ(Secret::from_text(std::string(32, 'a') + "\r\n")->key_for("x"), secret_of('a').key_for("x"));
  EXPECT_NE(secret_of('a').key_for("x"), secret_of('a').key_for("y"));
}

TEST(Token, CarriesItsRights) {
  const Rights rights{.read = {"a/", "b\xc3\xa9"}, .append = {"a/"}, .expires_ms = 1000};
  const std::string token = *mint_token(secret_of('a'), rights);
  EXPECT_EQ(*check_token(secret_of('a'), token, 999), rights);
  EXPECT_THAT(check_token(secret_of('a'), token, 1000).failure().message, HasSubstr("expired"));
  EXPECT_FALSE(check_token(secret_of('b'), token, 0));
}

TEST(Token, AnyChangeOrCutSpoilsIt) {
  const std::string token = *mint_token(secret_of('a'), {.read = {"a/"}});
  for (size_t i = 0; i < token.size(); ++i) {
    std::string changed = token;
    changed[i] = changed[i] == '0' ? '1' : '0';
    EXPECT_FALSE(check_token(secret_of('a'), changed, 0)) << i;
    EXPECT_FALSE(check_token(secret_of('a'), token.substr(0, i), 0)) << i;
  }
}

TEST(Token, AMistakeInCopyingItIsNamed) {
  const std::string token = *mint_token(secret_of('a'), {.read = {"a/"}});
  const auto complaint = [](const std::string& copy) {
    return check_token(secret_of('a'), copy, 0).failure().message;
  };
  EXPECT_THAT(complaint('"' + token + '"'), HasSubstr("quotes"));
  EXPECT_THAT(complaint("Bearer " + token), HasSubstr("other text"));
  EXPECT_THAT(complaint(token.substr(0, 40) + "\r\n" + token.substr(40)), HasSubstr("line break"));
  EXPECT_THAT(complaint(token.substr(0, token.size() - 2)), HasSubstr("cut short"));
}

TEST(Token, OneThatNoEngineWouldTakeIsNotMade) {
  EXPECT_FALSE(mint_token(secret_of('a'), {.read = std::vector<std::string>(20, std::string(200, 'x'))}));
}

TEST(Rights, AnAppendNeedsEveryTagOfEveryRecord) {
  const Rights rights{.read = {""}, .append = {"a/", "b/"}, .admin = true};
  EXPECT_TRUE(allows_append(rights, {{"a/1", "b/1"}, {"a/1"}}));
  EXPECT_FALSE(allows_append(rights, {{"a"}}));
  EXPECT_FALSE(allows_append(rights, {{"a/1", "b/1", "c/1"}}));
  EXPECT_FALSE(allows_append(rights, {{"a/1"}, {"a/1", "c/1"}}));
  EXPECT_FALSE(allows(rights, wire::Append{.records = "junk"}));
}

TEST(Rights, AListOfRestartsNamesOnlyCopiesThatTheTokenCovers) {
  const auto allows_record = [](Bytes tag, Bytes id, Bytes data) {
    Buffer records;
    append_record(records, tag, id, {}, data);
    return allows({.append = {"a/", "b/"}}, wire::Append{.records = records.view()});
  };
  EXPECT_TRUE(allows_record("a/1~restarts-0", "restarted/1/end", R"({"as":"b/1"})"));
  EXPECT_FALSE(allows_record("a/1~restarts-0", "restarted/1/end", R"({"as":"c/1"})"));
  EXPECT_FALSE(allows_record("a/1~restarts-0", "restarted/1", R"({"as":"\u0063/1"})"));
  EXPECT_TRUE(allows_record("a/1~restarts-0", "other", R"({"as":"c/1"})"));
  EXPECT_TRUE(allows_record("a/1", "restarted/1", R"({"as":"c/1"})"));
}

TEST(Rights, TheWholeLogNeedsTheEmptyPrefixButAnyoneGetsTheTail) {
  const Rights rights{.read = {"a/"}, .append = {""}, .admin = true};
  EXPECT_TRUE(allows(rights, wire::Read{.limit = 1, .tag = Bytes("a/1")}));
  EXPECT_FALSE(allows(rights, wire::Read{.limit = 0, .tag = Bytes("b/1")}));
  EXPECT_FALSE(allows(rights, wire::Read{.limit = 1}));
  EXPECT_FALSE(allows(rights, wire::Read{.limit = 0, .id = Bytes("id")}));
  EXPECT_TRUE(allows({}, wire::Read{.limit = 0}));
  EXPECT_TRUE(allows({.read = {""}}, wire::Read{.limit = 1}));
}

TEST(Rights, ARefusedReadNamesItsTagIfThatIsText) {
  const auto refusal_of = [](Bytes tag) {
    return refusal({}, {wire::Read::kType, encoded(wire::Read{.limit = 1, .tag = tag})});
  };
  EXPECT_EQ(refusal_of("stock/leeds"), "the token may not read the tag 'stock/leeds'");
  EXPECT_EQ(refusal_of("\xff"), "the token may not read the tag");
}

TEST(Rights, TrimsAndCommandsNeedAdmin) {
  for (const bool admin : {false, true}) {
    const Rights rights{.read = {""}, .append = {""}, .admin = admin};
    EXPECT_EQ(allows(rights, wire::Trim{}), admin);
    EXPECT_EQ(allows(rights, wire::Admin{}), admin);
    EXPECT_FALSE(allows(rights, wire::Done{}));
  }
}

}  // namespace
}  // namespace metalog
