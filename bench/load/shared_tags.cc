#include "bench/load/shared_tags.h"

namespace metalog::bench {

SharedTags::SharedTags(const Plan& plan, std::string prefix, size_t count)
    : plan_(plan), prefix_(std::move(prefix)), zipf_(count), newest_(count) {}

void SharedTags::note(size_t tag, Newest record) {
  const std::scoped_lock lock(stripes_[tag % stripes_.size()].mutex);
  if (record.seq <= newest_[tag].seq) return;
  newest_[tag].unix_ms = record.unix_ms;
  newest_[tag].seq = record.seq;
}

SharedTags::Known SharedTags::known() const {
  Known known{.prefix = prefix_};
  for (size_t tag = 0; tag < newest_.size(); ++tag) known.newest.push_back(newest(tag));
  return known;
}

bool SharedTags::adopt(const Known& known) {
  if (known.newest.size() != newest_.size() || known.prefix.size() > Name::kMaxPrefixBytes) return false;
  prefix_ = known.prefix;
  for (size_t tag = 0; tag < newest_.size(); ++tag) note(tag, known.newest[tag]);
  return true;
}

Flaw SharedTags::check_latest(size_t tag, Newest known, const client::Page& page, Time now) {
  if (page.empty()) {
    return known.seq == 0 || plan_.may_be_trimmed(known.unix_ms, now) ? nullptr : "latest found no record";
  }
  if (page.size() > 1) return "latest gave several records";
  const client::Record record = *page.begin();
  const Name expected = name(tag);
  if (record.tag != expected.view() && !has_only_further_tag(record, expected.view())) {
    return "the record doesn't carry the tag";
  }
  if (record.seq < known.seq) return "latest is older than a record that was acknowledged or read before";
  if (record.seq > known.seq) note(tag, {record.seq, record.time_ms});
  return nullptr;
}

bool SharedTags::explains(Newest known, const PageReply& reply) const {
  return !reply && reply.error().code == client::ErrorCode::kTrimmed &&
         (plan_.settings.trim_keep_seconds > 0 || plan_.settings.is_deep()) && known.seq < reply.error().seq;
}

bool has_only_further_tag(const client::Record& record, Bytes tag) {
  if (tag.empty()) return record.packed_also.empty();
  return record.packed_also.size() == tag.size() + 1 && record.packed_also.ends_with(tag);
}

}  // namespace metalog::bench
