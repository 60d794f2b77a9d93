#include <gtest/gtest.h>

#include "common/wire/client.h"
#include "server/http/wire_call.h"

namespace metalog::http {
namespace {

TEST(Answers, OneOfAnySizeMakesAWholeMessageAndHidesNoEffect) {
  for (const size_t size_bytes : {kMaxMessageBytes - kKiB, kMaxMessageBytes - 1, kMaxMessageBytes + 1}) {
    for (const bool acts : {false, true}) {
      Buffer sent;
      append_answer(sent, 1, {200, std::string(size_bytes, ' ')}, acts);
      Bytes bytes = sent.view();
      Message message;
      ASSERT_EQ(take_message(bytes, message), Framing::kWhole);
      const std::optional<wire::Error> error = message.as<wire::Error>();
      ASSERT_EQ(error.has_value(), size_bytes > kMaxMessageBytes - kKiB);
      if (!error) continue;
      EXPECT_EQ(error->code, wire::ErrorCode::kTooLarge);
      EXPECT_EQ(error->maybe_applied, acts);
    }
  }
}

TEST(Answers, AFailureWithoutRoomKeepsItsCodeAndOutcome) {
  const client::Error conflict{.code = client::ErrorCode::kConflict, .outcome = client::Outcome::kUnknown};
  EXPECT_EQ(in_place_of(failure(conflict), overloaded("no room"), true).body, failure(conflict).body);
}

}  // namespace
}  // namespace metalog::http
