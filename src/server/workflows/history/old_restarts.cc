#include "server/workflows/history/old_restarts.h"

#include <set>

#include "common/base/json_view.h"
#include "common/wire/restart.h"
#include "common/wire/workflow.h"
#include "server/workflows/base/fan_out.h"
#include "server/workflows/base/held_walk.h"
#include "server/workflows/history/restart_list.h"

namespace metalog::dispatcher {
namespace {

using Finish = FanOut::Finish;

// The cluster serves meanwhile, so the search has few requests under way, and each is small.
constexpr uint32_t kPageRecords = 1000;
constexpr size_t kShardsAtOnce = 2;
constexpr size_t kLooksAtOnce = 8;

bool starts_a_copy(const client::Record& note) {
  return note.id == wire::kStartId && json::View::of(note.data)["nonce"].text() == "restart";
}

bool names(const client::Record& record, Bytes copy) {
  return record.id.starts_with(wire::kRestartedPrefix) && json::View::of(record.data)["as"].text() == copy;
}

// One tag, or its tenant's quota, can have caused any other error.
bool ends_the_search(const client::Error& error) {
  using enum ErrorCode;
  return error.code == kUnavailable || error.code == kForbidden || error.code == kUnauthenticated ||
         error.code == kRestored;
}

// A copy has its start among the notes, or is held, or has its result there. It passes through these in that
// order, and so does the search. So neither a trim nor the copy's end can overtake it.
class OldRestarts : public std::enable_shared_from_this<OldRestarts> {
 public:
  OldRestarts(Log& log, wire::Partitions layout, std::vector<std::string> tenants, Callback<OldCopies> done)
      : log_(log), layout_(std::move(layout)), tenants_(std::move(tenants)), done_(std::move(done)) {}

  void begin() {
    read_new_notes([self = shared_from_this()] { self->find_trim_point(); });
  }

 private:
  void read_new_notes(const std::function<void()>& then) {
    log_.read(client::Read::tail(), [then, self = shared_from_this()](const Reply<client::Page>& tail) {
      if (!tail) return self->done_(tail.error());
      const uint64_t after = std::exchange(self->tail_, tail->upto);
      FanOut::run(
          self->layout_.note_tags.size(),
          [self, after](size_t shard, const Finish& finish) { self->read_notes(shard, after, finish); },
          [self, then](const std::optional<client::Error>& error) { error ? self->done_(*error) : then(); },
          kShardsAtOnce);
    });
  }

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
      if (note.id == wire::kStartId) started_.emplace(note.tag);
      const bool ends_an_unseen = note.id == wire::kResultId && started_.erase(std::string(note.tag)) == 0;
      if (starts_a_copy(note) || ends_an_unseen) copies.emplace_back(note.tag);
    }
    FanOut::run(
        copies.size(), [copies, this](size_t index, const Finish& end) { list_if_copy(copies[index], end); },
        [=, this, next = page.more ? page.next : tail_](const std::optional<client::Error>& error) {
          error ? finish(error) : read_notes(shard, next, finish);
        },
        kLooksAtOnce);
  }

  // The notes can't say where they begin, since their tags may have been forgotten.
  void find_trim_point() {
    log_.erasures(UINT64_MAX, [self = shared_from_this()](const Reply<std::string>& reply) {
      reply ? self->walk(decode<wire::ErasedTags>(*reply).value().trimmed_before.value)
            : self->done_(reply.error());
    });
  }

  void walk(uint64_t trimmed_before) {
    if (trimmed_before <= 1) return done_(found_);
    const auto on_tag = [=, this](const client::HeldTag& held) {
      if (held.first != 0 && held.first < trimmed_before)
        walk_->add([this, tag = held.tag](const Finish& finish) { list_if_copy(tag, finish); });
    };
    const auto on_end = [self = shared_from_this()](const std::optional<client::Error>& error) {
      self->walk_.reset();
      error ? self->done_(*error) : self->read_new_notes([self] { self->done_(self->found_); });
    };
    walk_.emplace(log_, layout_.note_tags.size(), "",
                  HeldWalk::Visitor{.on_tag = on_tag, .on_end = on_end, .jobs_at_once = kLooksAtOnce});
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
  void list_if_copy(const std::string& tag, const Finish& end) {
    const Finish finish = [tag, end, this](const std::optional<client::Error>& error) {
      if (!error || ends_the_search(*error)) return end(error);
      found_.refused[tag] = error->message;
      end({});
    };
    read_origin(tag, finish, [=, this](const std::string& original, uint64_t copied_at) {
      if (broken_tag_limit(original) || wire::is_dispatchers(original)) return finish({});
      read_origin(original, finish, [=, this](const std::string& /*its_own*/, uint64_t began_at) {
        if (began_at >= copied_at) return finish({});
        have_one_tenant(original, tag) ? list(original, tag, copied_at, finish)
                                       : ask_original(original, tag, copied_at, finish);
      });
    });
  }

  bool have_one_tenant(Bytes original, Bytes copy) const {
    const Bytes folder = copy.substr(0, copy.rfind('/') + 1);
    return (!folder.empty() && original.starts_with(folder)) || std::ranges::any_of(tenants_, [&](Bytes it) {
             return original.starts_with(it) && copy.starts_with(it);
           });
  }

  // A restart appends its decision to the original just before it makes the copy.
  void ask_original(const std::string& original, const std::string& copy, uint64_t copied_at,
                    const Finish& finish) {
    log_.read({.tag = original, .upto = copied_at, .limit = 1, .backward = true},
              [=, this](const Reply<client::Page>& page) {
                if (!page && page.error().code != ErrorCode::kTrimmed) return finish(page.error());
                const std::optional<client::Record> last = page ? page->first() : std::nullopt;
                last&& names(*last, copy) ? list(original, copy, copied_at, finish)
                                          : ask_list(original, copy, copied_at, finish);
              });
  }

  // A restart since release 0.6.0 has made a list, which outlasts the original's records.
  void ask_list(const std::string& original, const std::string& copy, uint64_t copied_at,
                const Finish& finish) {
    log_.read({.tag = list_of(original)}, [=, this](const Reply<client::Page>& page) {
      if (!page && page.error().code != ErrorCode::kTrimmed) return finish(page.error());
      for (const client::Record& listed : page ? *page : client::Page()) {
        if (names(listed, copy) && json::View::of(listed.data)["copied"].spelling() == "true")
          return list(original, copy, copied_at, finish);
      }
      found_.doubted[copy] = original;
      finish({});
    });
  }

  std::string list_of(Bytes original) const {
    return wire::restarts_tag_of(original, [this](Bytes tag) { return layout_.home_of(tag); });
  }

  void list(const std::string& original, const std::string& copy, uint64_t copied_at, const Finish& finish) {
    list_copy(log_, list_of(original), copy, text(copied_at, "/end"), R"(,"copied":true)", {},
              [=, this](const Reply<client::Appended>& reply) {
                if (!reply) return finish(reply.error());
                found_.listed[copy] = original;
                finish({});
              });
  }

  Log& log_;
  const wire::Partitions layout_;
  const std::vector<std::string> tenants_;
  const Callback<OldCopies> done_;
  uint64_t tail_ = 0;              // The notes up to here are read, or being read.
  std::set<std::string> started_;  // By those notes, and not ended.
  OldCopies found_;
  std::optional<HeldWalk> walk_;
};

}  // namespace

void list_old_restarts(Log& log, std::vector<std::string> tenants, const Callback<OldCopies>& done) {
  log.partitions([&log, tenants = std::move(tenants), done](const Reply<std::string>& layout) {
    if (!layout) return done(layout.error());
    std::make_shared<OldRestarts>(log, decode<wire::Partitions>(*layout).value(), tenants, done)->begin();
  });
}

}  // namespace metalog::dispatcher
