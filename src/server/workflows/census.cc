#include "server/workflows/census.h"

#include "common/wire/tag.h"
#include "server/workflows/notes.h"

namespace metalog::dispatcher {
namespace {

constexpr size_t kChecksAtOnce = 256;

}  // namespace

void Census::ask(ShardId shard, Customer customer) {
  waiting_[shard] = std::move(customer);
  begin();
}

void Census::begin() {
  if (!served_.empty() || waiting_.empty()) return;
  served_ = std::exchange(waiting_, {});
  list("");
}

ShardId Census::home_of(Bytes tag) const {
  const std::vector<ShardId>& pattern = partitions_.slot_pattern;
  return pattern[tag_key(partitions_.cluster, tag).slot() % pattern.size()];
}

void Census::list(const std::string& cursor) {
  context_.log.held({.cursor = cursor}, [this, cursor](const Reply<client::HeldPage>& page) {
    if (!page) {
      context_.note_error(page.error());
      return context_.after(Context::kPause, [this, cursor] { list(cursor); });
    }
    for (const client::HeldTag& held : page->tags) {
      if (served_.contains(home_of(held.tag))) unchecked_.push_back(held.tag);
    }
    cursor_ = page->cursor;
    go_on();
  });
}

void Census::check(const std::string& tag) {
  context_.log.read(client::Read::by_id(tag, kStartId), [this, tag](const Reply<client::Page>& page) {
    if (!page && page.error().code != ErrorCode::kTrimmed) {
      context_.note_error(page.error());
      return context_.after(Context::kPause, [this, tag] { check(tag); });
    }
    if (const auto start = page ? page->first() : std::nullopt)
      served_.at(home_of(tag)).on_found(tag, start->seq);
    --checking_;
    go_on();
  });
}

void Census::go_on() {
  for (; !unchecked_.empty() && checking_ < kChecksAtOnce; unchecked_.pop_back(), ++checking_)
    check(unchecked_.back());
  if (checking_ > 0) return;
  if (!cursor_.empty()) return list(cursor_);
  for (const auto& [shard, customer] : std::exchange(served_, {})) customer.on_done();
  begin();
}

}  // namespace metalog::dispatcher
