#include "server/workflows/roster/retirement.h"

#include "common/wire/workflow.h"
#include "server/workflows/history/table.h"
#include "server/workflows/roster/registry.h"
#include "server/workflows/roster/roster.h"
#include "server/workflows/schedules/schedule_watch.h"

namespace metalog::dispatcher {
namespace {

class Retirement : public std::enable_shared_from_this<Retirement> {
 public:
  Retirement(Log& log, std::string name, Callback<Retired> done, Waited waited)
      : log_(log), name_(std::move(name)), done_(std::move(done)), waited_(waited) {}

  void begin() {
    log_.read(client::Read::latest(kRosterTag), [self = shared_from_this()](const Reply<client::Page>& page) {
      if (!page && page.error().code != ErrorCode::kTrimmed) return self->done_(page.error());
      const std::optional<client::Record> last = page ? page->first() : std::nullopt;
      const std::optional<Beat> beat = last ? Beat::parse(*last) : std::nullopt;
      if (beat) return self->on_last_beat(*beat, last->seq);
      self->waited_ == Waited::kLongEnough
          ? self->append({}, self->last_beat_)
          : self->done_(Retired{.awaits_others = self->waited_ != Waited::kNot});
    });
  }

 private:
  // A callback that goes on with `next`, unless the request has failed.
  auto then(auto next) {
    return [self = shared_from_this(), next](const auto& reply) {
      reply ? next(*reply) : self->done_(reply.error());
    };
  }

  void on_last_beat(Beat beat, uint64_t seq) {
    if (beat.members.empty() && beat.name == name_) {
      last_beat_ = seq;
      return list("");
    }
    const bool is_retirement =
        std::ranges::count(beat.members, beat.name) == 0 && beat.functions.empty() && beat.paused.empty();
    const bool are_dead = is_retirement && waited_ == Waited::kLongEnough;
    if (std::erase_if(beat.members, [&](const std::string& it) { return are_dead || it == name_; }) == 0)
      return done_(Retired{.awaits_others = is_retirement && !beat.members.empty()});
    append(beat.members, seq);
  }

  void append(const std::vector<std::string>& members, uint64_t seq) {
    log_.append_one({.tag = kRosterTag,
                     .data = Beat{name_, members}.data(),
                     .id = text(kBeatPrefix, "after/", seq),
                     .if_last = seq},
                    [self = shared_from_this()](const Reply<client::Appended>& reply) {
                      // If the last beat is trimmed, only a conflict tells its number.
                      if (!reply) self->last_beat_ = reply.error().seq;
                      // If another engine's came first, it may still name this one.
                      const bool settled = reply || reply.error().code == ErrorCode::kConflict ||
                                           reply.error().code == ErrorCode::kIdReused;
                      settled ? self->begin() : self->done_(reply.error());
                    });
  }

  void list(const std::string& cursor) {
    log_.held({wire::kDispatchersPrefix, cursor}, then([this](const client::HeldPage& page) {
                for (const client::HeldTag& held : page.tags) {
                  if (held.tag != kRegistryTag && held.tag != kAnnouncementsTag && !is_schedule(held.tag))
                    tags_.push_back(held.tag);
                }
                page.cursor.empty() ? release(0) : list(page.cursor);
              }));
  }

  // `upto` spares the hold of a dispatcher that has just come.
  void release(size_t index) {
    if (index == tags_.size()) return done_(Retired{index});
    log_.release({.tag = tags_[index], .upto = last_beat_},
                 then([this, index](const std::string& /*done*/) { release(index + 1); }));
  }

  Log& log_;
  const std::string name_;
  const Callback<Retired> done_;
  const Waited waited_;
  uint64_t last_beat_ = 0;
  std::vector<std::string> tags_;
};

}  // namespace

void retire(Log& log, const std::string& name, const Callback<Retired>& done, Waited waited) {
  std::make_shared<Retirement>(log, name, done, waited)->begin();
}

}  // namespace metalog::dispatcher
