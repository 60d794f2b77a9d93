#include "server/workflows/history/old_restarts.h"

#include <set>

#include "common/base/json_view.h"
#include "common/wire/restart.h"
#include "common/wire/workflow.h"
#include "server/workflows/base/fan_out.h"
#include "server/workflows/base/held_walk.h"
#include "server/workflows/history/request_parts.h"

namespace metalog::dispatcher {
namespace {

using Finish = FanOut::Finish;

constexpr uint32_t kPageRecords = 10'000;

bool starts_a_copy(const client::Record& note) {
  return note.id == wire::kStartId && json::View::of(note.data)["nonce"].text() == "restart";
}

// The held tags come last, so a copy is found even if a trim overtakes the search.
class OldRestarts : public std::enable_shared_from_this<OldRestarts> {
 public:
  OldRestarts(Log& log, wire::Partitions layout, uint64_t tail, Callback<size_t> done)
      : log_(log), layout_(std::move(layout)), tail_(tail), done_(std::move(done)) {}

  void begin() {
    const auto self = shared_from_this();
    FanOut::run(
        layout_.note_tags.size(),
        [self](size_t shard, const Finish& finish) { self->read_notes(shard, 0, finish); },
        [self](const std::optional<client::Error>& error) {
          error ? self->done_(*error) : self->find_trim_point();
        });
  }

 private:
  void read_notes(size_t shard, uint64_t after, const Finish& finish) {
    const Bytes notes = layout_.note_tags[shard];
    if (notes.empty() || after >= tail_) return finish({});
    log_.read({.tag = notes, .after = after, .upto = tail_, .limit = kPageRecords, .paged = true},
              [=, this](const Reply<client::Page>& page) {
                if (page) return on_notes(shard, *page, finish);
                const client::Error& error = page.error();
                if (error.code != ErrorCode::kTrimmed || error.seq <= after + 1) return finish(error);
                read_notes(shard, error.seq - 1, finish);
              });
  }

  void on_notes(size_t shard, const client::Page& page, const Finish& finish) {
    std::vector<std::string> copies;
    for (const client::Record& note : page) {
      if (starts_a_copy(note)) copies.emplace_back(note.tag);
    }
    FanOut::run(
        copies.size(), [copies, this](size_t index, const Finish& end) { list_if_copy(copies[index], end); },
        [=, this, next = page.more ? page.next : tail_](const std::optional<client::Error>& error) {
          error ? finish(error) : read_notes(shard, next, finish);
        });
  }

  // The notes can't say where they begin, since their tags may have been forgotten.
  void find_trim_point() {
    log_.erasures(UINT64_MAX, [self = shared_from_this()](const Reply<std::string>& reply) {
      reply ? self->walk(decode<wire::ErasedTags>(*reply).value().trimmed_before.value)
            : self->done_(reply.error());
    });
  }

  void walk(uint64_t trimmed_before) {
    if (trimmed_before <= 1) return done_(copies_.size());
    const auto on_tag = [=, this](const client::HeldTag& held) {
      if (held.first != 0 && held.first < trimmed_before)
        walk_->add([this, tag = held.tag](const Finish& finish) { list_if_copy(tag, finish); });
    };
    const auto on_end = [self = shared_from_this()](const std::optional<client::Error>& error) {
      self->walk_.reset();
      error ? self->done_(*error) : self->done_(self->copies_.size());
    };
    walk_.emplace(log_, layout_.note_tags.size(), "", HeldWalk::Visitor{on_tag, on_end});
  }

  // `next` gets the workflow that this tag says it is a copy of, and the number of that record, or zero.
  void read_origin(const std::string& tag, const Finish& fail,
                   const std::function<void(const std::string& original, uint64_t seq)>& next) {
    log_.read(client::Read::by_id(tag, wire::kCopyId), [=](const Reply<client::Page>& page) {
      if (!page && page.error().code != ErrorCode::kTrimmed) return fail(page.error());
      const std::optional<client::Record> origin = page ? page->first() : std::nullopt;
      origin ? next(json::View::of(origin->data)["of"].text(), origin->seq) : next("", 0);
    });
  }

  // A copy is younger than its original. So no two tags can each keep the other from an erasure.
  void list_if_copy(const std::string& tag, const Finish& finish) {
    read_origin(tag, finish, [=, this](const std::string& original, uint64_t copied_at) {
      if (broken_tag_limit(original) || wire::is_dispatchers(original)) return finish({});
      read_origin(original, finish, [=, this](const std::string& /*its_own*/, uint64_t began_at) {
        began_at < copied_at ? list(original, tag, copied_at, finish) : finish({});
      });
    });
  }

  void list(Bytes original, Bytes copy, uint64_t copied_at, const Finish& finish) {
    copies_.emplace(copy);
    log_.append_one(
        {.tag = wire::restarts_tag_of(original, [this](Bytes tag) { return layout_.home_of(tag); }),
         .data = text(R"({"as":)", json::quoted(copy), R"(,"copied":true})"),
         .id = text(wire::kRestartedPrefix, copied_at, "/end"),
         .hold = client::Hold::kHold},
        [finish](const Reply<client::Appended>& reply) { reply ? finish({}) : finish(reply.error()); });
  }

  Log& log_;
  const wire::Partitions layout_;
  const uint64_t tail_;
  const Callback<size_t> done_;
  std::set<std::string, std::less<>> copies_;
  std::optional<HeldWalk> walk_;
};

}  // namespace

void list_old_restarts(Log& log, const Callback<size_t>& done) {
  log.partitions([&log, done](const Reply<std::string>& layout) {
    if (!layout) return done(layout.error());
    log.read(client::Read::tail(), [&log, done, layout](const Reply<client::Page>& tail) {
      if (!tail) return done(tail.error());
      std::make_shared<OldRestarts>(log, decode<wire::Partitions>(*layout).value(), tail->upto, done)
          ->begin();
    });
  });
}

}  // namespace metalog::dispatcher
