#include "common/wire/record.h"

#include <gmock/gmock.h>

#include <vector>

namespace metalog {
namespace {

RecordView make(Buffer& out, const std::vector<Bytes>& also, Bytes data) {
  append_record(out, "tag", "id", also, data);
  Bytes in = out.view();
  RecordView record;
  EXPECT_TRUE(take_record(in, record));
  EXPECT_TRUE(in.empty());
  return record;
}

TEST(Record, ContentIsTheDataAndTheSetOfFurtherTags) {
  Buffer buffers[4];
  const RecordView record = make(buffers[0], {"a", "b"}, "x");
  EXPECT_TRUE(same_content(record, make(buffers[1], {"b", "a", "b"}, "x")));
  EXPECT_FALSE(same_content(record, make(buffers[2], {"a"}, "x")));
  EXPECT_FALSE(same_content(record, make(buffers[3], {"a", "b"}, "y")));
}

TEST(Record, NoPrefixOfARecordIsARecord) {
  Buffer buffer;
  RecordView record = make(buffer, {"a", "bc"}, "data");
  for (size_t size = 0; size < buffer.size(); ++size) {
    Bytes in = buffer.view().substr(0, size);
    EXPECT_FALSE(take_record(in, record));
  }
}

TEST(Record, ABrokenLimitIsNamed) {
  EXPECT_FALSE(broken_limit(std::string(kMaxTagBytes, 't'), "é", {}, std::string(kMaxDataBytes, 'd')));
  EXPECT_THAT(broken_limit(std::string(256, 't'), "id", {}, "")->message, testing::HasSubstr("255"));
  EXPECT_THAT(broken_limit("t", std::string(129, 'i'), {}, "")->message, testing::HasSubstr("128"));
  EXPECT_THAT(broken_limit("t", "id", std::vector<Bytes>(32, "a"), "")->message, testing::HasSubstr("31"));
  EXPECT_THAT(broken_limit("\xff", "id", {}, "")->message, testing::HasSubstr("UTF-8"));
  EXPECT_TRUE(broken_limit("t", "id", {}, std::string(kMaxDataBytes + 1, 'd'))->too_large);
}

}  // namespace
}  // namespace metalog
