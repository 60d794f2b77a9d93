#include "server/http/call_headers.h"

#include <gtest/gtest.h>

#include "server/http/answer_parser.h"
#include "server/http/function_url.h"

namespace metalog::http {
namespace {

TEST(AnswerParser, OnlyTheHandlerCanSayThatAFailedRunIsOver) {
  for (const int status : {200, 408, 429, 500, 502, 503, 504, 524}) {
    for (const Bytes mark : {"", "metalog-workflow: stopped\r\n"}) {
      const std::string answer = text("HTTP/1.1 ", status, " X\r\n", mark, "Content-Length: 0\r\n\r\n");
      Bytes input = answer;
      AnswerParser parser;
      ASSERT_FALSE(parser.parse(input));
      EXPECT_EQ(parser.answer(0).may_still_run, status != 200 && mark.empty()) << answer;
    }
  }
}

TEST(AnswerParser, TakesARunsTimeOrElseZero) {
  for (const auto& [value, expected] :
       {std::pair{"1500", 1500ms}, {"-1", 0ms}, {"99999999999", 0ms}, {"", 0ms}}) {
    const std::string answer =
        text("HTTP/1.1 500 X\r\nmetalog-run-ms: ", value, "\r\nContent-Length: 0\r\n\r\n");
    Bytes input = answer;
    AnswerParser parser;
    ASSERT_FALSE(parser.parse(input));
    EXPECT_EQ(parser.answer(0).ran_for, expected) << answer;
  }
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
