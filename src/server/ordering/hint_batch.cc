#include "server/ordering/hint_batch.h"

#include "common/base/check.h"
#include "common/base/varint.h"
#include "common/wire/codec.h"

namespace metalog {
namespace {

template <class Integer>
bool take_number(Bytes& in, Integer& number) {
  // Most numbers here take one byte.
  if (!in.empty() && static_cast<uint8_t>(in[0]) < 0x80) {
    number = static_cast<uint8_t>(in[0]);
    in.remove_prefix(1);
    return true;
  }
  uint64_t wide = 0;
  if (!take_varint(in, wide) || wide > std::numeric_limits<Integer>::max()) return false;
  number = static_cast<Integer>(wide);
  return true;
}

bool take_part(Bytes& in, size_t size, Bytes& part) {
  if (size > in.size()) return false;
  part = in.substr(0, size);
  in.remove_prefix(size);
  return true;
}

bool names_rising_entries(Bytes items, uint32_t count) {
  uint32_t previous = 0;
  for (ExtraTag item; !items.empty(); previous = item.entry) {
    if (!take(items, item) || item.entry < previous || item.entry >= count) return false;
  }
  return true;
}

bool take_sized_part(Bytes& in, Bytes& part) {
  size_t size = 0;
  return take_number(in, size) && take_part(in, size, part);
}

}  // namespace

bool take_hint_batch(Bytes& in, HintBatchView& hint_batch) {
  const Bytes whole = in;
  if (!take_number(in, hint_batch.shard) || !take_number(in, hint_batch.epoch.value) ||
      !take_number(in, hint_batch.first.value) || !take_number(in, hint_batch.count) ||
      !take_part(in, size_t{hint_batch.count} * sizeof(Fingerprint), hint_batch.fingerprints) ||
      !take_sized_part(in, hint_batch.extras)) {
    return false;
  }
  hint_batch.bytes = whole.substr(0, whole.size() - in.size());
  return hint_batch.count > 0 && hint_batch.count <= Offset::max() - hint_batch.first &&
         names_rising_entries(hint_batch.extras, hint_batch.count);
}

void HintBatch::begin(ShardId shard, Epoch epoch, Offset first) {
  shard_ = shard;
  epoch_ = epoch;
  first_ = first;
  fingerprints_.clear();
  extras_.clear();
}

void HintBatch::add_tag(Fingerprint fingerprint) {
  CHECK(count() > 0);
  char* first_tag = fingerprints_.data() + fingerprints_.size() - sizeof(Fingerprint);
  if (!std::exchange(tagged_, true)) {
    store(first_tag, fingerprint);
  } else if (load<Fingerprint>(first_tag) != fingerprint) {
    encode(extras_, ExtraTag{count() - 1, fingerprint});
  }
}

void HintBatch::append_to(Buffer& out) const {
  if (count() == 0) return;
  for (const uint64_t number : {uint64_t{shard_}, uint64_t{epoch_.value}, first_.value, uint64_t{count()}})
    append_varint(out, number);
  out.append(fingerprints_.view());
  append_varint(out, extras_.size());
  out.append(extras_.view());
}

}  // namespace metalog
