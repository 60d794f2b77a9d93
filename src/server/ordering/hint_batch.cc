#include "server/ordering/hint_batch.h"

#include <array>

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

template <class Item>
bool names_rising_entries(Bytes items, uint32_t count) {
  uint32_t previous = 0;
  for (Item item; !items.empty(); previous = item.entry) {
    if (!take(items, item) || item.entry < previous || item.entry >= count) return false;
  }
  return true;
}

bool take_sized_part(Bytes& in, Bytes& part) {
  size_t size = 0;
  return take_number(in, size) && take_part(in, size, part);
}

void append_attempt(std::string& out, const AttemptRecord& attempt) {
  std::array<char, 3 * kMaxVarintBytes> bytes;
  char* end = bytes.data();
  for (const uint64_t number : {uint64_t{attempt.entry}, attempt.counter, attempt.record.value})
    end = write_varint(end, number);
  out.append(bytes.data(), end);
}

void append_hint_batch(Buffer& out, const HintBatchView& hint_batch) {
  const uint64_t header[] = {hint_batch.shard, hint_batch.epoch.value, hint_batch.first.value,
                             2 * uint64_t{hint_batch.count} + (hint_batch.has_tags() ? 1 : 0),
                             hint_batch.attempts.size()};
  char* end = out.extend(std::size(header) * kMaxVarintBytes);
  for (const uint64_t number : header) end = write_varint(end, number);
  out.shrink_to(end - out.data());
  out.append(hint_batch.attempts);
  if (!hint_batch.has_tags()) return;
  out.append(hint_batch.fingerprints);
  append_varint(out, hint_batch.extras.size());
  out.append(hint_batch.extras);
}

}  // namespace

bool take(Bytes& in, AttemptRecord& attempt) {
  return take_number(in, attempt.entry) && take_number(in, attempt.counter) &&
         take_number(in, attempt.record.value);
}

bool take_hint_batch(Bytes& in, HintBatchView& hint_batch) {
  const Bytes whole = in;
  uint64_t count_and_tags = 0;
  if (!take_number(in, hint_batch.shard) || !take_number(in, hint_batch.epoch.value) ||
      !take_number(in, hint_batch.first.value) || !take_number(in, count_and_tags) ||
      count_and_tags / 2 > UINT32_MAX || !take_sized_part(in, hint_batch.attempts)) {
    return false;
  }
  hint_batch.count = static_cast<uint32_t>(count_and_tags / 2);
  hint_batch.fingerprints = hint_batch.extras = {};
  if (count_and_tags % 2 == 1 &&
      (!take_part(in, size_t{hint_batch.count} * sizeof(Fingerprint), hint_batch.fingerprints) ||
       !take_sized_part(in, hint_batch.extras))) {
    return false;
  }
  hint_batch.bytes = whole.substr(0, whole.size() - in.size());
  return hint_batch.count > 0 && hint_batch.count <= Offset::max() - hint_batch.first &&
         names_rising_entries<ExtraTag>(hint_batch.extras, hint_batch.count) &&
         names_rising_entries<AttemptRecord>(hint_batch.attempts, hint_batch.count);
}

void AttemptHintBatches::add(const HintBatchView& hint_batch) {
  if (hint_batch.shard >= pending_.size()) pending_.resize(hint_batch.shard + 1);
  Pending& pending = pending_[hint_batch.shard];
  // A relay gets some entries' hints twice, with tags and without.
  if (pending.epoch == hint_batch.epoch && hint_batch.first < pending.first + pending.count) return;
  if (pending.epoch != hint_batch.epoch || pending.first + pending.count != hint_batch.first ||
      hint_batch.count > UINT32_MAX - pending.count) {
    flush(hint_batch.shard);
    pending.first = hint_batch.first;
    pending.epoch = hint_batch.epoch;
  }
  const uint32_t before = std::exchange(pending.count, pending.count + hint_batch.count);
  Bytes rest = hint_batch.attempts;
  for (AttemptRecord attempt; take(rest, attempt);) {
    attempt.entry += before;
    append_attempt(pending.attempts, attempt);
  }
}

void AttemptHintBatches::flush(ShardId shard) {
  Pending& pending = pending_[shard];
  if (pending.count == 0) return;
  append_hint_batch(joined_,
                    {{}, shard, pending.epoch, pending.first, pending.count, {}, {}, pending.attempts});
  pending.first += std::exchange(pending.count, 0);
  pending.attempts.clear();
}

Bytes AttemptHintBatches::finish() {
  for (size_t shard = 0; shard < pending_.size(); ++shard) flush(static_cast<ShardId>(shard));
  return joined_.view();
}

void AttemptHintBatches::clear() {
  for (Pending& pending : pending_) {
    pending.count = 0;
    pending.attempts.clear();
  }
  joined_.clear();
}

void HintBatch::begin(ShardId shard, Epoch epoch, Offset first) {
  shard_ = shard;
  epoch_ = epoch;
  first_ = first;
  fingerprints_.clear();
  extras_.clear();
  attempts_.clear();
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

void HintBatch::add_attempt(uint64_t counter, Ordinal record) {
  CHECK(count() > 0);
  append_attempt(attempts_, {count() - 1, counter, record});
}

void HintBatch::append_to(Buffer& out, bool with_tags) const {
  if (count() == 0) return;
  const Bytes fingerprints = with_tags ? fingerprints_.view() : Bytes();
  append_hint_batch(out, {{}, shard_, epoch_, first_, count(), fingerprints, extras_.view(), attempts_});
}

}  // namespace metalog
