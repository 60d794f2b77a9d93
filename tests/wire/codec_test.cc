#include "common/wire/codec.h"

#include <gtest/gtest.h>

#include "common/wire/admin.h"
#include "common/wire/client.h"
#include "common/wire/report.h"
#include "common/wire/shard.h"

namespace metalog {
namespace {

TEST(Codec, FieldsAreLittleEndianAndPacked) {
  Buffer stream;
  append_message(stream, wire::Appended{.request = 0x0102, .seq = SeqNum(3), .duplicate = true});
  EXPECT_EQ(stream.view(), Bytes("\x12\0\0\0\x04\x02\x01\0\0\0\0\0\0\x03\0\0\0\0\0\0\0\x01", 22));
}

TEST(Codec, NestedValuesSurviveARoundTrip) {
  const wire::Report report{.boot = BootId{7}, .shards = {{.shard = 3, .durable = {.length = Offset(9)}}}};
  const auto copy = decode<wire::Report>(encoded(report));
  ASSERT_TRUE(copy);
  EXPECT_EQ(copy->boot, BootId{7});
  EXPECT_EQ(copy->shards.at(0).durable.length, Offset(9));

  const auto command = decode<wire::Command>(encoded(wire::Command(wire::TrimCommand{SeqNum(5), true})));
  ASSERT_TRUE(command);
  EXPECT_EQ(std::get<wire::TrimCommand>(*command).before, SeqNum(5));
}

TEST(Codec, RefusesWhatIsCutShortOrTooLong) {
  const std::string bytes = encoded(wire::Read{.upto = SeqNum(4), .tag = Bytes("tag")});
  ASSERT_TRUE(decode<wire::Read>(bytes));
  for (size_t size = 0; size < bytes.size(); ++size) EXPECT_FALSE(decode<wire::Read>(bytes.substr(0, size)));
  EXPECT_FALSE(decode<wire::Read>(bytes + "x"));
}

TEST(Framing, WaitsForTheRestAndRefusesHugeSizes) {
  Buffer whole;
  append_message(whole, wire::Fetch{.limit = 1});
  Message message;
  Bytes stream = whole.view().substr(0, whole.size() - 1);
  EXPECT_EQ(take_message(stream, message), Framing::kPartial);
  stream = whole.view();
  ASSERT_EQ(take_message(stream, message), Framing::kWhole);
  EXPECT_EQ(message.as<wire::Fetch>()->limit, 1U);
  stream = "\xff\xff\xff\xff";
  EXPECT_EQ(take_message(stream, message), Framing::kMalformed);
}

}  // namespace
}  // namespace metalog
