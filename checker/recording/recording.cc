#include "checker/recording/recording.h"

#include <cmath>
#include <filesystem>

#include "checker/recording/mixed_calls.h"
#include "common/base/text.h"
#include "common/wire/admin.h"
#include "common/wire/tag.h"

namespace metalog::recording {
namespace {

using Clock = std::chrono::steady_clock;

constexpr size_t kMaxPending = 20'000;
constexpr uint32_t kScanPageRecords = 2000;
constexpr uint64_t kProbeTags = 256;

class Recording {
 public:
  explicit Recording(const Settings& settings)
      : settings_(settings),
        random_(~settings.seed),
        history_(settings.path, settings.probe),
        channels_(loop_, settings.client, history_),
        mixed_(channels_, settings.seed) {}

  Status run() {
    if (Status started = begin(); !started) return started;
    run_load();
    while (channels_.pending() > 0) loop_.poll(10ms);
    if (Status written = history_.finish(); !written) return written;
    const Status read = settings_.probe ? Status{} : read_back();
    const Status written = history_.finish();
    return written ? read : written;
  }

 private:
  Status begin() {
    Channel& channel = channels_.persistent(random_);
    bool done = false;
    Status reached =
        persist([&] { return done; },
                [&] { channel.read(client::Read::tail(), [&](const auto& reply) { done = note(reply); }); });
    if (!reached) return reached;
    const auto status = settings_.probe ? std::nullopt : status_by(channel);
    if (status && status->supplement.version < kSecondClusterVersion) mixed_.mark_batches_only_forward();
    if (status && status->additions.policy.retention != Retention())
      return Failure{
          "the cluster has a retention, whose trims a history can't tell from lost records: use --keep"};
    if (settings_.probe) name_probe_tags(ClusterId{channel.session().cluster_id().value_or(0)});
    return history_.finish();
  }

  // Empty if the cluster doesn't say, as to a token without the admin right.
  std::optional<wire::ClusterStatus> status_by(Channel& channel) {
    std::optional<wire::ClusterStatus> status;
    channel.session().admin(encoded(wire::Command(wire::StatusCommand{})), [&](const auto& reply) {
      if (reply) status = decode<wire::ClusterStatus>(*reply);
    });
    while (channels_.pending() > 0) loop_.poll(10ms);
    return status;
  }

  // Lets a reader of the history tell which shard's work a call was.
  void name_probe_tags(ClusterId cluster) {
    for (uint64_t n = 0; n < kProbeTags; ++n) {
      const std::string tag = text("probe/", n);
      probe_tags_.push_back(tag);
      history_.comment(text("slot ", tag, " ", slot_of(cluster, tag)));
    }
  }

  void run_load() {
    const Time end = Clock::now() + settings_.length;
    Time next_call = Clock::now();
    Time next_scan = next_call;
    for (Time now = next_call; now < end && history_.ok() && !settings_.should_stop(); now = Clock::now()) {
      // Calls that are long overdue are dropped, so that a rate beyond this thread's reach still polls.
      for (next_call = std::max(next_call, now - 50ms); next_call <= now; next_call += draw_gap()) {
        if (channels_.pending() >= kMaxPending) continue;
        settings_.probe ? probe() : mixed_.start_one();
      }
      if (!settings_.probe && !scanning_ && (scan_behind_ || now >= next_scan)) {
        next_scan = now + 100ms;
        scan();
        if (random_.chance(0.1)) trim_and_erase();
      }
      loop_.poll(std::min<Duration>(next_call - now, 10ms));
    }
  }

  Duration draw_gap() {
    return Duration(1 + std::llround(-std::log1p(-random_.fraction()) * 1e9 / settings_.rate));
  }

  void probe() {
    Channel& channel = channels_.persistent(random_);
    const std::string& tag = probe_tags_[random_.below(kProbeTags)];
    if (random_.chance(0.5)) return channel.read(client::Read::latest(tag), [](const auto&) {});
    channel.append(client::Append{.tag = tag, .id = text(random_.next())}, [](const auto&) {});
  }

  // Reads on through the whole log, so that the history shows every record, also those that no one was told
  // of.
  void scan() {
    scanning_ = true;
    channels_.persistent(random_).read({.after = scanned_, .limit = kScanPageRecords},
                                       [this](const auto& reply) {
                                         scanning_ = false;
                                         scan_behind_ = false;
                                         scan_ended_ = note(reply) && !reply->more;
                                         if (reply) {
                                           scanned_ = reply->next;
                                           scan_behind_ = reply->more;
                                         } else if (reply.error().code == client::ErrorCode::kTrimmed) {
                                           scanned_ = std::max(scanned_ + 1, reply.error().seq) - 1;
                                         }
                                       });
  }

  // Markers are forgotten at times at once, at times later, and at times not.
  void trim_and_erase() {
    if (settings_.erases) mixed_.erase_one();
    if (settings_.keep_records == 0 || scanned_ <= settings_.keep_records) return;
    client::Trim trim{.before = scanned_ - settings_.keep_records, .forget = random_.chance(0.3)};
    if (trim.forget && random_.chance(0.5))
      trim.before -= random_.below(std::min(trim.before, settings_.keep_records));
    mixed_.saw_trim(trim.before);
    channels_.any(random_).trim(trim, [](const auto&) {});
  }

  // Repeats the newest appends, and then reads all that is kept.
  Status read_back() {
    std::deque<const AppendCall*> unanswered;
    for (const AppendCall& call : mixed_.recent_appends()) unanswered.push_back(&call);
    Status repeated = persist([&] { return unanswered.empty(); }, [&] { repeat_some(unanswered); });
    if (!repeated) return repeated;
    scanned_ = 0;
    scan_ended_ = false;
    return persist([&] { return scan_ended_; }, [&] { scan(); });
  }

  void repeat_some(std::deque<const AppendCall*>& unanswered) {
    for (size_t left = std::min<size_t>(unanswered.size(), 500); left > 0; --left) {
      const AppendCall* call = unanswered.front();
      unanswered.pop_front();
      call->send(channels_.persistent(random_), [this, call, &unanswered](const auto& reply) {
        if (!note(reply) && reply.error().retry) unanswered.push_back(call);
      });
    }
  }

  // Starts calls and waits for them, again and again, until the work is done or has long made no progress.
  Status persist(const std::function<bool()>& done, const std::function<void()>& start_calls) {
    for (last_success_ = Clock::now(); !done();) {
      if (Clock::now() - last_success_ > settings_.patience) {
        return Failure{text("no answer for ", settings_.patience / 1s, " s: ", last_error_)};
      }
      start_calls();
      while (channels_.pending() > 0) loop_.poll(10ms);
      if (Clock::now() - last_success_ > 100ms) loop_.poll(100ms);
    }
    return {};
  }

  template <class Value>
  bool note(const client::Reply<Value>& reply) {
    if (reply) {
      last_success_ = Clock::now();
    } else {
      last_error_ = text(name_of(reply.error().code), ": ", reply.error().message);
    }
    return reply.ok();
  }

  const Settings& settings_;
  Random random_;
  client::Loop loop_;
  HistoryFile history_;
  Channels channels_;
  MixedCalls mixed_;
  std::vector<std::string> probe_tags_;
  uint64_t scanned_ = 0;
  bool scanning_ = false;
  bool scan_behind_ = false;
  bool scan_ended_ = false;
  Time last_success_;
  std::string last_error_;
};

}  // namespace

Status record(const Settings& settings) {
  if (std::filesystem::exists(settings.path)) return Failure{text(settings.path, " exists already")};
  return Recording(settings).run();
}

}  // namespace metalog::recording
