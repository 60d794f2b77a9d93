// The list of the records that an erasure spares, in `Erasure::spared`.
//
// A digest of a record's place names only that record. But a held copy has lost its place, so its digest is
// of its ID and data. That also fits a *twin*: an earlier record whose ID was used again after a trim. So a
// list with a copy is *detailed*, and has each record's number and further tags too:
//
// - A twin with the same further tags had left every tag before its ID was used again.
// - A restore drops the records that lie past its cut, so it can't bring such a twin back.
//
// A plain list is the rising digests. A detailed one has words of 32 bits in front of those: UINT32_MAX, and
// for each digest the two halves of the number and a hash of the further tags. They are below every digest,
// so release 0.5.0, which only searches by halving, reads it as a plain list. A restore may thus order it at
// any version.
#pragma once

#include "common/wire/erasure.h"
#include "common/wire/record.h"

namespace metalog::storage {

struct SparedRecord {
  uint64_t digest = 0;
  SeqNum seq;
  uint32_t further_tags = 0;
};

uint32_t hash_of_further_tags(const RecordView& record);

std::vector<uint64_t> pack_spared(std::vector<SparedRecord> records, bool detailed);
bool has_details(const Erasure& erasure);
// Whether the list has that digest for this record.
bool is_spared(const Erasure& erasure, uint64_t digest, const RecordView& record);
// The list for a log that ends at `tail`.
std::vector<uint64_t> spared_through(const Erasure& erasure, SeqNum tail);

}  // namespace metalog::storage
