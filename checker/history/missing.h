// The records that come with a conflict are recorded, and so checked, as the read that they stand in for.
#pragma once

#include "common/base/check.h"
#include "common/wire/conflict.h"

namespace metalog::history {

struct MissingRecords {
  MissingRecords(const auto& append, SeqNum last, Bytes items)
      : read{.after = append.if_last.value(), .upto = last, .limit = wire::kMaxMissingRecords},
        page{.upto = last, .next = last, .items = items} {
    RecordView first;
    Bytes records = append.records;
    CHECK(take_record(records, first));
    read.tag = first.tag;
  }

  wire::Read read;
  wire::Page page;
};

}  // namespace metalog::history
