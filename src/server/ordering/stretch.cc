#include "server/ordering/stretch.h"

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

void append_stretch(Buffer& out, const StretchView& stretch) {
  const uint64_t header[] = {stretch.shard,          stretch.epoch.value,         stretch.first.value,
                             stretch.count,          stretch.fingerprints.size(), stretch.extras.size(),
                             stretch.attempts.size()};
  char* end = out.extend(std::size(header) * kMaxVarintBytes);
  for (const uint64_t number : header) end = write_varint(end, number);
  out.shrink_to(end - out.data());
  out.append(stretch.fingerprints);
  out.append(stretch.extras);
  out.append(stretch.attempts);
}

}  // namespace

bool take_stretch(Bytes& in, StretchView& stretch) {
  const Bytes whole = in;
  size_t sizes[3] = {};
  if (!take_number(in, stretch.shard) || !take_number(in, stretch.epoch.value) ||
      !take_number(in, stretch.first.value) || !take_number(in, stretch.count) ||
      !take_number(in, sizes[0]) || !take_number(in, sizes[1]) || !take_number(in, sizes[2]) ||
      !take_part(in, sizes[0], stretch.fingerprints) || !take_part(in, sizes[1], stretch.extras) ||
      !take_part(in, sizes[2], stretch.attempts)) {
    return false;
  }
  stretch.bytes = whole.substr(0, whole.size() - in.size());
  return stretch.count > 0 && stretch.count <= Offset::max() - stretch.first &&
         (sizes[0] == 0 || sizes[0] == size_t{stretch.count} * sizeof(Fingerprint)) &&
         names_rising_entries<ExtraTag>(stretch.extras, stretch.count) &&
         names_rising_entries<AttemptRecord>(stretch.attempts, stretch.count);
}

void AttemptStretches::add(const StretchView& stretch) {
  if (stretch.shard >= pending_.size()) pending_.resize(stretch.shard + 1);
  Pending& pending = pending_[stretch.shard];
  if (pending.epoch != stretch.epoch || pending.first + pending.count != stretch.first ||
      stretch.count > UINT32_MAX - pending.count) {
    flush(stretch.shard, {});
    pending = {stretch.first, stretch.epoch};
  }
  const uint32_t before = std::exchange(pending.count, pending.count + stretch.count);
  if (stretch.attempts.empty()) return;
  attempts_.clear();
  Bytes rest = stretch.attempts;
  for (AttemptRecord attempt; take(rest, attempt);) {
    attempt.entry += before;
    encode(attempts_, attempt);
  }
  flush(stretch.shard, attempts_.view());
}

void AttemptStretches::flush(ShardId shard, Bytes attempts) {
  Pending& pending = pending_[shard];
  if (pending.count == 0) return;
  append_stretch(joined_, {{}, shard, pending.epoch, pending.first, pending.count, {}, {}, attempts});
  pending.first += std::exchange(pending.count, 0);
}

Bytes AttemptStretches::finish() {
  for (size_t shard = 0; shard < pending_.size(); ++shard) flush(static_cast<ShardId>(shard), {});
  return joined_.view();
}

void AttemptStretches::clear() {
  for (Pending& pending : pending_) pending.count = 0;
  joined_.clear();
}

void Stretch::begin(ShardId shard, Epoch epoch, Offset first) {
  shard_ = shard;
  epoch_ = epoch;
  first_ = first;
  fingerprints_.clear();
  extras_.clear();
  attempts_.clear();
}

void Stretch::add_tag(Fingerprint fingerprint) {
  CHECK(count() > 0);
  char* first_tag = fingerprints_.data() + fingerprints_.size() - sizeof(Fingerprint);
  if (!std::exchange(tagged_, true)) {
    store(first_tag, fingerprint);
  } else if (load<Fingerprint>(first_tag) != fingerprint) {
    encode(extras_, ExtraTag{count() - 1, fingerprint});
  }
}

void Stretch::add_attempt(uint64_t counter, Ordinal record) {
  CHECK(count() > 0);
  encode(attempts_, AttemptRecord{count() - 1, counter, record});
}

void Stretch::append_to(Buffer& out) const {
  if (count() == 0) return;
  append_stretch(
      out, {{}, shard_, epoch_, first_, count(), fingerprints_.view(), extras_.view(), attempts_.view()});
}

}  // namespace metalog
