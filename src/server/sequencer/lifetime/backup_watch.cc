#include "server/sequencer/lifetime/backup_watch.h"

namespace metalog {
namespace {

constexpr Duration kSilence = 5s;

}  // namespace

void BackupWatch::on_report(wire::BackupReport report) {
  if (report.streams > wire::kMaxBackupStreams || (report.life > 0 && report.streams == 0)) return;
  std::erase_if(heard_, [this](const auto& item) { return !is_fresh(item.second); });
  Heard& heard = heard_[report.node];
  heard = {env_.now, std::move(report)};
  const wire::BackupReport& own = heard.report;
  const std::pair life(own.life, own.life_id);
  const auto has_later_life = [&](const auto& item) {
    return std::pair(item.second.report.life, item.second.report.life_id) > life;
  };
  if (own.life == 0 || std::ranges::any_of(heard_, has_later_life)) return;
  // Until the new life is whole, a restore gets the old one's last point.
  if (std::exchange(life_, life) != life) {
    streams_.assign(own.streams, {complete_at()});
    listed_erasures_ = 0;
  }
  listed_erasures_ = std::max(listed_erasures_, own.listed_erasures);
  for (const auto& [number, lag, is_known] : own.lags) {
    if (number >= streams_.size()) continue;
    Stream& stream = streams_[number];
    const Time at = env_.now - lag;
    if (is_known) stream = {stream.is_known ? std::max(stream.complete_at, at) : at, true};
    if (!stream.is_known) stream.complete_at = std::min(stream.complete_at, at);
  }
}

bool BackupWatch::is_fresh(const Heard& heard) const { return env_.now - heard.at < kSilence; }

bool BackupWatch::is_split() const {
  return std::ranges::any_of(heard_, [this](const auto& item) {
    return is_fresh(item.second) && item.second.report.life == life_.first &&
           item.second.report.life_id != life_.second;
  });
}

Time BackupWatch::complete_at() const {
  return std::ranges::min(streams_, {}, &Stream::complete_at).complete_at;
}

wire::BackupStatus BackupWatch::status() const {
  wire::BackupStatus status{env_.now - complete_at(), std::ranges::all_of(streams_, &Stream::is_known)};
  for (const auto& [node, heard] : heard_) {
    if (!is_fresh(heard)) continue;
    status.unswept_erasures = std::max(status.unswept_erasures, heard.report.unswept_erasures);
    if (status.problem.empty() && !heard.report.problem.empty())
      status.problem = text(node, ": ", heard.report.problem);
  }
  if (is_split())
    status.problem =
        "the storage nodes write to different places. A folder must be one that all of them mount";
  if (status.lag >= kSilence &&
      std::ranges::none_of(heard_, [this](const auto& item) { return is_fresh(item.second); }))
    status.problem = "no storage node runs it. Give each the same [backup], and restart it";
  return status;
}

void BackupWatch::describe(Health& health) const {
  const wire::BackupStatus now = status();
  health.gauge("backup_lag_seconds", "The backup has all that was ordered so long ago.", now.lag);
  health.gauge("backup_failing", "1 while `metalog status` names a problem of the backup.",
               now.problem.empty() ? 0 : 1);
  health.gauge("backup_unswept_erasures", "Erasures whose bytes may still be in the backup.",
               now.unswept_erasures);
}

}  // namespace metalog
