#include "server/workflows/census.h"

#include "common/wire/tag.h"
#include "server/workflows/notes.h"
#include "server/workflows/standing.h"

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
    if (!page)
      return page.error().code == ErrorCode::kTrimmed ? check_checkpointed(tag)
                                                      : check_again(tag, page.error());
    if (const auto start = page->first())
      served_.at(home_of(tag)).on_found(tag, start->seq, start->packed_also);
    --checking_;
    go_on();
  });
}

// Its start has gone with its first round.
void Census::check_checkpointed(const std::string& tag) {
  read_standing(context_.log, tag, {}, [this, tag](const Reply<Standing>& standing) {
    if (!standing) return check_again(tag, standing.error());
    if (standing->state == Standing::State::kLive && standing->dispatched) {
      const Bytes parent = standing->parent;
      const bool has_parent = !broken_tag_limit(parent);
      served_.at(home_of(tag)).on_found(tag, standing->round, has_parent ? encoded(ShortBytes(parent)) : "");
    }
    --checking_;
    go_on();
  });
}

void Census::check_again(const std::string& tag, const client::Error& error) {
  context_.note_error(error);
  context_.after(Context::kPause, [this, tag] { check(tag); });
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
