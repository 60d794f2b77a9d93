// What the HTTP server lets past a request's headers.
#include <gtest/gtest.h>

#include <boost/asio/io_context.hpp>
#include <thread>

#include "server/http/api.h"
#include "server/http/request_parser.h"
#include "server/http/web_pages.h"
#include "server/runtime/system.h"

namespace metalog::http {
namespace {

class HttpAdmission : public testing::Test {
 protected:
  bool admits(const std::string& headers, const std::string& target = "/v1/tail") {
    const std::string request = "GET " + target + " HTTP/1.1\r\n" + headers + "\r\n\r\n";
    RequestParser parser;
    Bytes input = request;
    EXPECT_FALSE(parser.parse(input));
    return std::holds_alternative<TenantId>(api_.admit(parser.request(), true));
  }

  std::string token(uint64_t expires_ms = 0) const {
    return *mint_token(security.secrets().current, {.read = {""}, .expires_ms = expires_ms});
  }

  Security security{*Secret::from_text(Secret::generate()), {}};

 private:
  Budgets budgets_{100, kMiB, 10s};
  boost::asio::io_context context_;
  const ServerOptions options_{.security = &security};
  Api api_{context_, options_, budgets_};
};

TEST(WebPages, AreToldFromProgramsOnOtherMachines) {
  const auto is_refused = [](const std::string& headers) {
    const std::string request = "GET / HTTP/1.1\r\nHost: db1.example\r\n" + headers + "\r\n\r\n";
    RequestParser parser;
    Bytes input = request;
    EXPECT_FALSE(parser.parse(input));
    return refuse_web_page(parser.request(), false).has_value();
  };
  EXPECT_TRUE(is_refused("Accept-Language: en\r\nAccept-Encoding: gzip, deflate"));
  EXPECT_TRUE(is_refused("Accept-Language: *\r\nAccept-Encoding: gzip, deflate"));
  EXPECT_FALSE(is_refused("Accept-Encoding: gzip, deflate"));
  EXPECT_FALSE(is_refused("Accept-Language: *\r\nSec-Fetch-Mode: cors"));
  EXPECT_FALSE(is_refused("Accept-Language: *\r\nAccept-Encoding: gzip,br"));
}

TEST_F(HttpAdmission, AKnownTokenEndsWithItsSecret) {
  const std::string header = "Authorization: Bearer " + token();
  EXPECT_TRUE(admits(header) && admits(header));
  security.change(*Secret::from_text(Secret::generate()));
  EXPECT_FALSE(admits(header));
}

TEST_F(HttpAdmission, AKnownTokenExpires) {
  uint64_t expires_ms = 0;
  std::string header;
  for (uint64_t life_ms = 100; header.empty() || !admits(header); life_ms *= 2) {
    ASSERT_LT(life_ms, 100'000);
    expires_ms = unix_time_ms() + life_ms;
    header = "Authorization: Bearer " + token(expires_ms);
  }
  while (unix_time_ms() <= expires_ms) std::this_thread::sleep_for(10ms);
  EXPECT_FALSE(admits(header));
}

TEST_F(HttpAdmission, TheFirstHeaderCountsInAnySpelling) {
  EXPECT_TRUE(admits("authorization: bEARER  \t" + token() + " ", "/v1/t%61il"));
  EXPECT_FALSE(admits("Authorization: Basic x\r\nAuthorization: Bearer " + token()));
  EXPECT_FALSE(admits("Authorization: Bearer"));
  EXPECT_FALSE(admits("Authorization: Bearer " + token(), "/v1/tail%"));
}

}  // namespace
}  // namespace metalog::http
