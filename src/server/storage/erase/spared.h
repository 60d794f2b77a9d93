// The list of the records that an erasure spares, in `Erasure::spared`.
//
// A digest of a record's place names only that record. But a held copy has lost its place, so its digest is
// of its ID and data. That also fits a *twin*: an earlier record whose ID was used again after a trim. So a
// list with a copy is *detailed*, and has each record's number and further tags too:
//
// - A twin with the same further tags had left every tag before its ID was used again.
// - A restore drops the records that lie past its cut, so it can't bring such a twin back.
//
// A plain list is the rising digests, and only that may be written before the third cluster version. A
// detailed one is UINT64_MAX, the rising digests, their numbers, and the hashes of their further tags.
#pragma once

#include "common/wire/erasure.h"
#include "common/wire/record.h"

namespace metalog::storage {

struct SparedRecord {
  uint64_t digest = 0;
  SeqNum seq;
  uint64_t further_tags = 0;
};

uint64_t hash_of_further_tags(const RecordView& record);

std::vector<uint64_t> pack_spared(std::vector<SparedRecord> records, bool detailed);
bool has_details(const Erasure& erasure);
// Whether the list has that digest for this record.
bool is_spared(const Erasure& erasure, uint64_t digest, const RecordView& record);
// The list for a log that ends at `tail`. It keeps the details only if they are wanted.
std::vector<uint64_t> spared_through(const Erasure& erasure, SeqNum tail, bool wants_details);

}  // namespace metalog::storage
