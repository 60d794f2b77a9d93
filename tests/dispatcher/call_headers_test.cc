#include "server/http/call_headers.h"

#include <gtest/gtest.h>

#include "server/http/answer_parser.h"
#include "server/http/function_url.h"

namespace metalog::http {
namespace {

using Kind = dispatcher::Answer::Kind;
using Source = dispatcher::Answer::Source;

// For the call with the number 7.
dispatcher::Answer parsed(int status, Bytes headers, Bytes body = "") {
  const std::string answer =
      text("HTTP/1.1 ", status, " X\r\n", headers, "Content-Length: ", body.size(), "\r\n\r\n", body);
  Bytes input = answer;
  AnswerParser parser;
  while (!input.empty()) CHECK(!parser.parse(input));
  return parser.answer(7, 0);
}

TEST(AnswerParser, BelievesOnlyAReportOfItsOwnCall) {
  const auto answer = parsed(200, "",
                             text(R"({"call":7,"outcome":"failed","error":")", std::string(5000, 'e'),
                                  R"(","step":"a","claims":["called/a/1","result"],"unfit":true})"));
  EXPECT_EQ(std::tuple(answer.source, answer.kind, answer.error.size(), answer.step, answer.is_unfit),
            std::tuple(Source::kHandler, Kind::kFailed, 1000, "a", true));
  EXPECT_EQ(answer.claims, std::vector<std::string>{"called/a/1"});
  EXPECT_EQ(answer.error_without_body().find("eee"), std::string::npos);
  EXPECT_FALSE(answer.leaves_doubt());
  EXPECT_TRUE(parsed(200, "", R"({"call":7,"outcome":"done","busy":true})").leaves_doubt());
  EXPECT_TRUE(parsed(200, "", R"({"call":7,"outcome":"suspect","spare":true})").has_spare_attempts);
  for (const Bytes body : {"", "<h1>Sorry</h1>", R"({"call":8,"outcome":"gone"})", R"({"call":7})",
                           R"({"call":7,"outcome":"gone")"})
    EXPECT_EQ(parsed(200, "", body).source, Source::kUnmarked) << body;
  for (const int status : {404, 409, 410, 429, 500, 502, 503, 504})
    EXPECT_TRUE(parsed(status, "").leaves_doubt()) << status;
  EXPECT_FALSE(parsed(500, "metalog-step: a\r\n").leaves_doubt());
}

TEST(AnswerParser, TellsRefusalsAndSuspectsFromFailures) {
  EXPECT_EQ(parsed(502, "retry-after: 3\r\n").retry_after, 3s);
  for (const int status : {429, 503}) EXPECT_EQ(parsed(status, "").kind, Kind::kRefused);
  for (const int status : {409, 500, 502}) EXPECT_EQ(parsed(status, "").kind, Kind::kFailed);
  EXPECT_EQ(parsed(409, "metalog-workflow: suspect\r\n").kind, Kind::kSuspect);
  EXPECT_FALSE(parsed(409, "metalog-workflow: suspect\r\n").has_spare_attempts);
  EXPECT_TRUE(parsed(409, "metalog-workflow: suspect\r\nmetalog-attempts: spare\r\n").has_spare_attempts);
}

TEST(AnswerParser, TakesTheFailingStepAndOnlyEndsOfClaims) {
  const auto answer =
      parsed(500, "metalog-step: a%20%C3%A9\r\nmetalog-claim: called/a/1,result, 2/called/b/1\r\n");
  EXPECT_EQ(answer.step, "a é");
  EXPECT_EQ(answer.claims, (std::vector<std::string>{"called/a/1", "2/called/b/1"}));
}

TEST(RetryAfter, IsSecondsOrADateByTheServersClock) {
  constexpr uint64_t kNowMs = 784'111'767'000;
  EXPECT_EQ(retry_after("120", "", kNowMs), 120s);
  for (const Bytes date :
       {"Sun, 06 Nov 1994 08:49:37 GMT", "Sunday, 06-Nov-94 08:49:37 GMT", "Sun Nov  6 08:49:37 1994"}) {
    EXPECT_EQ(retry_after(date, "", kNowMs), 10s) << date;
    EXPECT_EQ(retry_after(date, "Sun, 06 Nov 1994 08:48:37 GMT", kNowMs), 60s) << date;
    EXPECT_EQ(retry_after(date, "", 2 * kNowMs), 0s) << date;
  }
  for (const Bytes nonsense : {"", "soon", "-5", "-99999999999999999999"})
    EXPECT_EQ(retry_after(nonsense, "", kNowMs), 0s);
  EXPECT_GT(retry_after("99999999999999999999", "", kNowMs), 24h);
}

TEST(FunctionUrl, LeavesTheUsualPortOutOfTheHostHeader) {
  EXPECT_EQ(FunctionUrl::parse("https://a.test:443/")->authority, "a.test");
  EXPECT_EQ(FunctionUrl::parse("http://[::1]:443/")->authority, "[::1]:443");
}

}  // namespace
}  // namespace metalog::http
