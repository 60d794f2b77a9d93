#include "server/workflows/base/held_walk.h"

#include "common/base/check.h"
#include "common/wire/workflow.h"
#include "server/workflows/history/table.h"

namespace metalog::dispatcher {
namespace {

constexpr size_t kPagesOfASlice = 64;

}  // namespace

HeldWalk::HeldWalk(Log& log, size_t shards, std::string prefix, Visitor visitor, std::optional<uint64_t> from)
    : log_(log), shards_(shards), prefix_(std::move(prefix)), visitor_(std::move(visitor)), from_(from) {
  CHECK(shards > 0);
  for (size_t shard = 0; shard < shards; ++shard)
    list({static_cast<ShardId>(shard), {.high = from.value_or(0)}});
  go_on();
}

void HeldWalk::list(const wire::HeldPlace& place) {
  add([this, place](const Finish& finish) {
    log_.held({prefix_, place.cursor()}, [=, this](const Reply<client::HeldPage>& page) {
      if (!page) return finish(page.error());
      const auto next = wire::HeldPlace::of(page->cursor);
      if (!page->cursor.empty() && next && next->shard == place.shard) {
        if (place.tag.high == from_) end_slice_by(next->tag.high);
        if (!rest_ || next->tag.high < *rest_) list(*next);
      }
      for (const client::HeldTag& held : page->tags) {
        if (!wire::is_dispatchers(held.tag) || is_schedule(held.tag)) visitor_.on_tag(held);
      }
      finish({});
    });
  });
}

// Keys are hashes, so a shard's first page shows how far its share of the pages will reach.
void HeldWalk::end_slice_by(uint64_t first_page_end) {
  const uint64_t pages = std::max<size_t>(kPagesOfASlice / shards_, 2);
  const uint64_t width = first_page_end - *from_ + 1;
  if (width < (rest_.value_or(UINT64_MAX) - *from_) / pages) rest_ = *from_ + width * pages;
}

void HeldWalk::run(const Job& job) {
  job([this, job](const std::optional<client::Error>& error) {
    if (error && visitor_.retry) return visitor_.retry(*error, [this, job] { run(job); });
    if (error) error_ = error;
    --under_way_;
    go_on();
  });
}

void HeldWalk::go_on() {
  for (; !error_ && !jobs_.empty() && under_way_ < visitor_.jobs_at_once; jobs_.pop_back(), ++under_way_)
    run(jobs_.back());
  if (under_way_ > 0) return;
  const auto on_end = visitor_.on_end;
  on_end(std::optional(error_));
}

}  // namespace metalog::dispatcher
