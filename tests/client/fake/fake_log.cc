#include "client/fake/fake_log.h"

#include <algorithm>
#include <numeric>

#include "common/base/check.h"

namespace metalog::fake {
namespace {

void refuse(Buffer& out, uint64_t request, wire::ErrorCode code, uint64_t seq) {
  append_message(out,
                 wire::Error{.request = request, .code = code, .seq = SeqNum(seq), .message = "refused"});
}

}  // namespace

RecordView FakeLog::record_at(uint64_t seq) const {
  Bytes bytes = records_[seq - 1];
  RecordView record;
  CHECK(take_record(bytes, record));
  return record;
}

void FakeLog::answer(const wire::DatedAppend& append, Buffer& out) {
  RecordView record;
  Bytes rest = append.records;
  CHECK(take_record(rest, record));
  uint64_t last = 0;
  if (const auto tag = tags_.find(record.tag); tag != tags_.end()) {
    for (const uint64_t seq : tag->second) {
      const RecordView other = record_at(last = seq);
      if (other.id != record.id || other.tag != record.tag || lie_ == Lie::kNoDeduplication) continue;
      if (!same_content(record, other)) return refuse(out, append.request, wire::ErrorCode::kIdReused, seq);
      return append_message(out,
                            wire::DatedAppended{append.request, SeqNum(seq), true, SeqNum(trimmed_before_)});
    }
  }
  if (append.if_last && lie_ != Lie::kIgnoredCondition &&
      (append.if_last->value != last || tells(Lie::kFalseConflict))) {
    return refuse(out, append.request, wire::ErrorCode::kConflict, last);
  }
  append_message(out,
                 wire::DatedAppended{append.request, SeqNum(tail() + 1), false, SeqNum(trimmed_before_)});
  for (rest = append.records; take_record(rest, record);) {
    records_.emplace_back(record.bytes);
    record = record_at(tail());
    tags_[record.tag].push_back(tail());
    record.for_each_also([&](Bytes tag) { tags_[tag].push_back(tail()); });
  }
}

std::vector<uint64_t> FakeLog::select(const wire::Read& read, uint64_t upto) {
  std::vector<uint64_t> found;
  if (read.tag.empty()) {
    found.resize(read.limit == 0 ? 0 : upto - std::min(read.after.value, upto));
    std::iota(found.begin(), found.end(), read.after.value + 1);
  } else if (const auto tag = tags_.find(read.tag); tag != tags_.end()) {
    std::copy_if(tag->second.begin(), tag->second.end(), std::back_inserter(found), [&](uint64_t seq) {
      return seq > read.after.value && seq <= upto && (read.id.empty() || record_at(seq).id == read.id);
    });
  }
  if (found.size() > 1) {
    const bool shared = record_at(found.back()).tag != read.tag;
    if (read.backward && tells(shared ? Lie::kStaleSharedTag : Lie::kStaleLatest)) found.pop_back();
    if (!read.backward && tells(Lie::kMissingRecord)) found.pop_back();
  }
  if (read.backward) std::reverse(found.begin(), found.end());
  return found;
}

void FakeLog::add_item(Buffer& items, uint64_t seq, const wire::Read& read) {
  const bool renumbers = !read.backward && seq > 1 && tells(Lie::kRenumbering);
  const auto now = std::chrono::system_clock::now().time_since_epoch();
  append_item(items, SeqNum(renumbers ? seq - 1 : seq), now / 1ms, records_[seq - 1]);
  if (tells(Lie::kFlippedBit)) items.data()[items.size() - 1] ^= 1;
}

bool FakeLog::answer(const wire::Read& read, Buffer& out) {
  const uint64_t upto = read.upto                                     ? read.upto->value
                        : tail() > 1000 && tells(Lie::kStaleSnapshot) ? tail() - 1000
                                                                      : tail();
  if (std::max(upto, read.after.value) > tail()) {
    refuse(out, read.request, wire::ErrorCode::kBeyondTail, tail());
    return true;
  }
  std::vector<uint64_t> found = select(read, upto);
  if (found.empty() && read.wait_ms > 0) return false;
  wire::Page page{.request = read.request, .upto = SeqNum(upto), .more = found.size() > read.limit};
  found.resize(std::min<size_t>(found.size(), read.limit));
  if (!found.empty() && std::min(found.front(), found.back()) < trimmed_before_) {
    refuse(out, read.request, wire::ErrorCode::kTrimmed, trimmed_before_);
    return true;
  }
  Buffer items;
  size_t count = 0;
  while (count < found.size() && items.size() <= wire::kPageBytes) add_item(items, found[count++], read);
  page.more = page.more || count < found.size();
  found.resize(count);
  page.next = read.backward ? read.after : page.upto;
  if (page.more && !found.empty()) page.next = SeqNum(read.backward ? found.back() - 1 : found.back());
  page.items = items.view();
  append_message(out, page);
  return true;
}

void FakeLog::answer(const wire::Trim& trim, Buffer& out) {
  trimmed_before_ = std::max(trimmed_before_, trim.before.value);
  if (trim.forget) erase_if(tags_, [&](const auto& tag) { return tag.second.back() < trimmed_before_; });
  append_message(out, wire::Done{.request = trim.request});
}

}  // namespace metalog::fake
