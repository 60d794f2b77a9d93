#include "server/workflows/roster/errand_post.h"

#include "server/workflows/roster/beat.h"

namespace metalog::dispatcher {
namespace {

constexpr Duration kListeningTime = 10s;
constexpr client::Milliseconds kWait = 1s;
constexpr client::Milliseconds kDeliveryTime = 60s;

}  // namespace

// Errands need no shard but that of the beats.
const std::string& ErrandPost::tag_of(const std::string& name) {
  std::string& tag = tags_[name];
  for (uint64_t salt = 0; tag.empty() || layout_.home_of(tag) != layout_.home_of(kRosterTag); ++salt)
    tag = text(wire::kDispatchersPrefix, "errands/", std::hex, hash64(name, salt));
  return tag;
}

void ErrandPost::send(const Correspondent& to, uint64_t call, ErrandNews news) {
  context_.log.append_one({.tag = tag_of(to.name),
                           .data = encoded(ErrandLetter{to.boot, call, std::move(news)}),
                           .id = context_.fresh_id("letter/"),
                           .timeout = kDeliveryTime},
                          [this](const Reply<client::Appended>& appended) {
                            if (!appended) context_.note_error(appended.error());
                          });
}

void ErrandPost::listen(uint64_t after) {
  position_ = position_.value_or(after);
  listen_until_ = context_.now() + kListeningTime;
  if (!is_following_) follow();
}

void ErrandPost::follow() {
  is_following_ = context_.now() < listen_until_;
  if (!is_following_) return;
  const auto on_page = [this](const Reply<client::Page>& page) {
    if (!page) {
      if (page.error().code == ErrorCode::kTrimmed) position_ = page.error().seq - 1;
      return context_.after(Context::kPause, [this] { follow(); });
    }
    for (const client::Record& record : *page) {
      const std::optional<ErrandLetter> letter = decode<ErrandLetter>(record.data);
      if (letter && letter->boot == context_.boot) on_letter_(*letter, record.time_ms);
    }
    position_ = page->next;
    follow();
  };
  context_.log.read({.tag = tag_of(context_.options.name), .after = position_.value_or(0), .wait = kWait},
                    on_page);
}

}  // namespace metalog::dispatcher
