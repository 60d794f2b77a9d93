#include "common/wire/record.h"

#include <algorithm>
#include <boost/locale/utf.hpp>
#include <vector>

#include "common/base/text.h"

namespace metalog {
namespace {

BrokenLimit too_large(const char* what, size_t size, size_t limit) {
  return {true, text(what, " has ", size, " bytes; the limit is ", limit)};
}

std::vector<Bytes> also_tags(const RecordView& record) {
  std::vector<Bytes> tags;
  record.for_each_also([&](Bytes tag) { tags.push_back(tag); });
  return tags;
}

std::vector<Bytes> also_set(const RecordView& record) {
  std::vector<Bytes> tags = also_tags(record);
  std::sort(tags.begin(), tags.end());
  tags.erase(std::unique(tags.begin(), tags.end()), tags.end());
  return tags;
}

}  // namespace

bool is_utf8(Bytes bytes) {
  namespace utf = boost::locale::utf;
  for (const char* at = bytes.begin(); at != bytes.end();) {
    const utf::code_point point = utf::utf_traits<char>::decode(at, bytes.end());
    if (point == utf::illegal || point == utf::incomplete) return false;
  }
  return true;
}

std::optional<BrokenLimit> examine_name(const char* what, Bytes name, size_t limit) {
  if (name.empty()) return BrokenLimit{false, text(what, " is empty")};
  if (name.size() > limit) return too_large(what, name.size(), limit);
  if (!is_utf8(name)) return BrokenLimit{false, text(what, " is not valid UTF-8")};
  return std::nullopt;
}

std::optional<BrokenLimit> broken_limit(Bytes tag, Bytes id, std::span<const Bytes> also, Bytes data) {
  if (auto broken = broken_tag_limit(tag)) return broken;
  if (auto broken = broken_id_limit(id)) return broken;
  if (also.size() > kMaxAlsoTags) {
    return BrokenLimit{true,
                       text("the record has ", also.size(), " further tags; the limit is ", kMaxAlsoTags)};
  }
  for (const Bytes other : also) {
    if (auto broken = broken_tag_limit(other)) return broken;
  }
  if (data.size() > kMaxDataBytes) return too_large("the data", data.size(), kMaxDataBytes);
  return std::nullopt;
}

std::optional<BrokenLimit> broken_limit(const RecordView& record) {
  if (record.also.empty()) return broken_limit(record.tag, record.id, {}, record.data);
  return broken_limit(record.tag, record.id, also_tags(record), record.data);
}

void append_record(Buffer& out, Bytes tag, Bytes id, std::span<const Bytes> also, Bytes data) {
  char* header = out.extend(7);
  store(header, static_cast<uint8_t>(tag.size()));
  store(header + 1, static_cast<uint8_t>(id.size()));
  store(header + 2, static_cast<uint8_t>(also.size()));
  store(header + 3, static_cast<uint32_t>(data.size()));
  out.append(tag);
  out.append(id);
  for (const Bytes other : also) {
    store(out.extend(1), static_cast<uint8_t>(other.size()));
    out.append(other);
  }
  out.append(data);
}

void append_without_data(Buffer& out, const RecordView& record, Bytes id) {
  std::vector<Bytes> also;
  record.for_each_also([&](Bytes tag) { also.push_back(tag); });
  append_record(out, record.tag, id, also, {});
}

void append_tombstone(Buffer& out, SeqNum seq, uint64_t time_ms, const RecordView& erased) {
  append_item(out, seq, time_ms, "");
  append_without_data(out, erased, kErasedId);
}

bool same_content(const RecordView& a, const RecordView& b) {
  return a.data == b.data && (a.also == b.also || also_set(a) == also_set(b));
}

}  // namespace metalog
