#include "server/workflows/unstarted.h"

#include "common/wire/workflow.h"
#include "server/workflows/standing.h"

namespace metalog::dispatcher {
namespace {

constexpr size_t kChecksAtOnce = 256;

}  // namespace

UnstartedSearch::UnstartedSearch(Log& log, std::string prefix,
                                 std::function<bool(const std::string&)> is_started,
                                 Callback<std::vector<std::string>> done)
    : log_(log), prefix_(std::move(prefix)), is_started_(std::move(is_started)), done_(std::move(done)) {
  list();
}

void UnstartedSearch::list() {
  log_.held({prefix_, cursor_}, [this](const Reply<client::HeldPage>& page) {
    if (!page) return done_(page.error());
    for (const client::HeldTag& held : page->tags) {
      if (!held.tag.starts_with(wire::kDispatchersPrefix) && !is_started_(held.tag))
        unchecked_.push_back(held.tag);
    }
    cursor_ = page->cursor;
    go_on();
  });
}

// A signal holds a tag only as its first record.
void UnstartedSearch::check(const std::string& tag) {
  log_.read({.tag = tag, .limit = 1}, [this, tag](const Reply<client::Page>& page) {
    const auto first = has_page(page) ? page->first() : std::nullopt;
    first && first->tag == tag && first->id.starts_with(wire::kSignalPrefix) ? check_input(tag) : end_check();
  });
}

void UnstartedSearch::check_input(const std::string& tag) {
  log_.read(client::Read::by_id(tag, kInputId), [this, tag](const Reply<client::Page>& page) {
    if (has_page(page) && page->empty()) found_.push_back(tag);
    end_check();
  });
}

bool UnstartedSearch::has_page(const Reply<client::Page>& page) {
  if (!page && page.error().code != ErrorCode::kTrimmed) error_ = page.error();
  return page.ok();
}

void UnstartedSearch::end_check() {
  --checking_;
  go_on();
}

void UnstartedSearch::go_on() {
  for (; !error_ && !unchecked_.empty() && checking_ < kChecksAtOnce; unchecked_.pop_back(), ++checking_)
    check(unchecked_.back());
  if (checking_ > 0) return;
  if (error_) return done_(*error_);
  cursor_.empty() ? done_(found_) : list();
}

}  // namespace metalog::dispatcher
