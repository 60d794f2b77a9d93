#include "server/storage/holds/held_file.h"

#include "index/rig.h"
#include "server/storage/replica/entry.h"

namespace metalog::storage {
namespace {

class AHeldFile : public testing::Test {
 protected:
  static constexpr uint64_t kCopies = 1000;

  RecordView record_number(uint64_t number) {
    bytes.clear();
    append_record(bytes, text("order/", number), "charge", {}, std::string(1000, 'd'));
    RecordView view;
    Bytes rest = bytes.view();
    CHECK(take_record(rest, view));
    return view;
  }

  HeldFileInfo write() {
    HeldFile file = open({});
    for (uint64_t number = 1; number <= kCopies; ++number) {
      Buffer entry;
      append_copy(entry, record_number(number), false);
      file.add_copy(tag, {SeqNum(number)}, entry.view());
    }
    for (; !file.flushed(); rig.settle()) CHECK(file.poll(0).ok());
    return file.info();
  }
  HeldFile open(const HeldFileInfo& info) { return {rig.host.env(), *rig.index, disk, 0, 0, info}; }

  void expect_further_ids(HeldFile file) {
    std::vector<Posting> found;
    EXPECT_EQ(file.find_further_id(tag, record_number(kCopies), found), Lookup::kWait);
    for (; !file.has_further_ids(); rig.settle()) ASSERT_NE(file.index_further_ids(), Lookup::kDamaged);
    for (uint64_t number = 1; number <= kCopies; ++number) {
      ASSERT_EQ(file.find_further_id(tag, record_number(number), found), Lookup::kReady);
      ASSERT_THAT(found, testing::ElementsAre(testing::Field(&Posting::seq, SeqNum(number))));
    }
  }

  IndexRig rig{{}};
  HeldDisk disk{rig.host.env(), 0};
  const TagKey tag = tag_number(7);
  Buffer bytes;
};

TEST_F(AHeldFile, IsReadForItsFurtherIdsOnlyIfTheIndexLacksThem) {
  const HeldFileInfo info = write();
  expect_further_ids(open(info));
  EXPECT_EQ(disk.loads_finished(), 1);  // The pause at the end.

  drop_from_index(*rig.index, 0);
  expect_further_ids(open(info));
}

}  // namespace
}  // namespace metalog::storage
