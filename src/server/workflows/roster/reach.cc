#include "server/workflows/roster/reach.h"

#include "common/wire/admin.h"
#include "server/workflows/base/fan_out.h"

namespace metalog::dispatcher {
namespace {

constexpr Duration kPeriod = 1s;
constexpr client::Milliseconds kPatience = 2s;
// The leader may not have noticed yet that the shard is down.
constexpr size_t kMostBadRounds = 2;

}  // namespace

Reach::Reach(Context& context, const wire::Partitions& layout, std::function<bool()> is_waiting,
             std::function<bool()> stands_by)
    : context_(context),
      layout_(layout),
      is_waiting_(std::move(is_waiting)),
      stands_by_(std::move(stands_by)) {
  rest();
}

bool Reach::is_cut_off() const { return bad_rounds_ > kMostBadRounds; }

void Reach::rest() {
  context_.after(kPeriod, [this] {
    const bool has_failed = std::exchange(log_errors_, context_.log_errors) != context_.log_errors;
    !stands_by_() && (has_failed || !missed_.empty() || is_waiting_()) ? probe() : rest();
  });
}

// No record has this ID, and only the shard can say so.
void Reach::probe() {
  missed_.clear();
  const auto ask = [this](size_t shard, const FanOut::Finish& finish) {
    if (layout_.note_tags[shard].empty()) return finish({});
    client::Read read = client::Read::by_id(layout_.note_tags[shard], "probe");
    read.timeout = kPatience;
    context_.log.read(read, [=, this](const Reply<client::Page>& page) {
      if (!page && page.error().code == ErrorCode::kUnavailable) missed_.push_back(shard);
      finish({});
    });
  };
  FanOut::run(layout_.note_tags.size(), ask, [this](const auto& /*none*/) {
    if (!missed_.empty()) return ask_leader();
    bad_rounds_ = 0;
    rest();
  });
}

void Reach::ask_leader() {
  context_.log.status([this](const Reply<wire::ClusterStatus>& status) {
    rest();
    if (!status) return;
    const bool serves_others = std::ranges::any_of(status->shards, [&](const wire::ShardStatus& it) {
      return it.problem.empty() && std::ranges::count(missed_, it.id) > 0;
    });
    bad_rounds_ = serves_others ? bad_rounds_ + 1 : 0;
    if (bad_rounds_ == kMostBadRounds + 1) {
      context_.report(
          Severity::kWarning,
          "this engine can't reach a shard that is up, so it leaves the workflows to others if it can");
    }
  });
}

}  // namespace metalog::dispatcher
