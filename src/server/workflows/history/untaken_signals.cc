#include "server/workflows/history/untaken_signals.h"

#include <charconv>
#include <set>

#include "common/base/hash.h"
#include "common/base/json_view.h"
#include "server/workflows/history/notes.h"
#include "server/workflows/history/request_parts.h"

namespace metalog::dispatcher {
namespace {

using json::View;

constexpr Bytes kCopyPrefix = "kept/";
constexpr size_t kMostListed = 100;
constexpr size_t kMostEventBytes = kKiB;
// A longer backlog is only counted.
constexpr size_t kMostSignals = 50'000;

std::string untaken_data(uint64_t count, Bytes listed, uint64_t seen) {
  return text(R"({"count":)", count, R"(,"signals":[)", listed, R"(],"seen":)", seen, '}');
}

// It is given the workflow's own records, from its backlog's first on.
class Inbox {
 public:
  size_t size() const { return signals_.size(); }

  void add(const client::Record& record) {
    const Bytes name = without_round(record.id);
    const View content = View::of(record.data);
    if (record.id.starts_with(wire::kSignalPrefix))
      return add_signal(record.seq, record.id.substr(wire::kSignalPrefix.size()), content);
    if (name.starts_with(kCopyPrefix)) return add_copy(name.substr(kCopyPrefix.size()), content);
    if (name.starts_with("inbox/")) split_backlog_ = content["backlog"].spelling();
    if (begins_round(record)) return begin_round(record, content);
    const bool is_suspension = record.id.starts_with(kSuspendPrefix);
    if (is_suspension || name.starts_with(kClaimPrefix) || name.starts_with("counts/"))
      content["taken"].for_each_element([&](const View& seq) { take(seq.count()); });
    if (is_suspension) note_count(record.seq, content["untaken"].count());
  }

  std::string data(uint64_t seen) const {
    const auto later = signals_.upper_bound(counted_at_);
    const auto earlier = static_cast<uint64_t>(std::distance(signals_.begin(), later));
    std::string listed;
    // An SDK of 0.4.0 says how many it has left, but not which.
    auto next = earlier > counted_ ? later : signals_.begin();
    for (size_t left = kMostListed; left > 0 && next != signals_.end(); --left, ++next) {
      listed += text(listed.empty() ? "" : ",", R"({"id":)", json::quoted(next->second.id), R"(,"event":)",
                     json::quoted(next->second.event), '}');
    }
    return untaken_data(counted_ + size() - earlier, listed, seen);
  }

 private:
  struct Signal {
    std::string id;
    std::string event;  // Its beginning.
    uint64_t event_hash = 0;
  };

  void add_signal(uint64_t seq, Bytes id, const View& content) {
    const View name = content["event"];
    const std::string event = name.spelling().starts_with('"') ? name.text() : "(unreadable)";
    const Signal signal{std::string(id), event.substr(0, kMostEventBytes), hash64(event)};
    if (signals_.emplace(seq, signal).second) by_event_.emplace(signal.event_hash, seq);
  }

  // A round's own copies are of signals that are known already.
  void add_copy(Bytes name, const View& content) {
    uint64_t seq = 0;
    std::from_chars(name.data(), name.data() + name.size(), seq);
    if (!has_begun_) add_signal(seq, name.substr(name.find('/') + 1), content);
  }

  void begin_round(const client::Record& record, const View& content) {
    has_begun_ = true;
    if (record.id == kInputId) return;
    const bool is_split = content["covers"].exists();
    const uint64_t covers = is_split ? content["covers"].count() : record.seq;
    const View backlog = is_split ? View::of(split_backlog_) : content["backlog"];
    drop_before(backlog["oldest"].count());
    backlog["repeats"].for_each_element([&](const View& seq) { drop(seq.count()); });
    backlog["taken"].for_each_member(
        [&](const View& event, const View& seq) { take_upto(hash64(event.text()), seq.count()); });
    note_count(covers, backlog["count"].count());
  }

  void note_count(uint64_t at, uint64_t count) {
    counted_at_ = at;
    counted_ = count;
    if (count == 0) drop_before(at + 1);
  }

  void take(uint64_t seq) {
    if (const auto signal = signals_.find(seq); signal != signals_.end())
      take_upto(signal->second.event_hash, seq);
  }

  void take_upto(uint64_t event_hash, uint64_t seq) {
    const auto end = by_event_.upper_bound({event_hash, seq});
    for (auto next = by_event_.lower_bound({event_hash, 0}); next != end;) drop((next++)->second);
  }

  void drop_before(uint64_t seq) {
    while (!signals_.empty() && signals_.begin()->first < seq) drop(signals_.begin()->first);
  }

  void drop(uint64_t seq) {
    const auto signal = signals_.extract(seq);
    if (!signal) return;
    by_event_.erase({signal.mapped().event_hash, seq});
    if (seq <= counted_at_ && counted_ > 0) --counted_;
  }

  std::map<uint64_t, Signal> signals_;
  std::set<std::pair<uint64_t, uint64_t>> by_event_;
  std::string split_backlog_;
  bool has_begun_ = false;
  uint64_t counted_ = 0;  // So many of those up to this record are untaken.
  uint64_t counted_at_ = 0;
};

class Listing : public std::enable_shared_from_this<Listing> {
 public:
  Listing(Log& log, std::string id, const Standing& standing, Callback<std::string> done)
      : log_(log),
        id_(std::move(id)),
        count_only_(untaken_data(standing.untaken, "", standing.untaken_at)),
        done_(std::move(done)) {}

  void read_checkpoint(uint64_t seq) {
    read({.tag = id_, .after = seq - 1, .limit = 1}, &Listing::on_checkpoint);
  }
  void read_after(uint64_t seq) { read({.tag = id_, .after = seq}, &Listing::on_page); }

 private:
  void read(const client::Read& request, void (Listing::*next)(const client::Page&)) {
    log_.read(request, [self = shared_from_this(), next](const Reply<client::Page>& page) {
      if (page) return (*self.*next)(*page);
      page.error().code == ErrorCode::kTrimmed ? self->done_(self->count_only_) : self->done_(page.error());
    });
  }

  void on_checkpoint(const client::Page& page) {
    const std::optional<client::Record> checkpoint = page.first();
    if (!checkpoint) return done_(count_only_);
    const View content = View::of(checkpoint->data);
    const uint64_t first = content["backlog"]["first"].count();
    const uint64_t covers = content["covers"].exists() ? content["covers"].count() : checkpoint->seq - 1;
    read_after(std::min(first != 0 ? first - 1 : covers, checkpoint->seq - 1));
  }

  void on_page(const client::Page& page) {
    for (const client::Record& record : page) {
      if (record.tag == id_) inbox_.add(record);
    }
    if (inbox_.size() > kMostSignals) return done_(count_only_);
    page.more ? read_after(page.next) : done_(inbox_.data(page.next));
  }

  Log& log_;
  const std::string id_;
  const std::string count_only_;
  const Callback<std::string> done_;
  Inbox inbox_;
};

}  // namespace

void list_untaken(Log& log, std::string id, const Standing& standing, Callback<std::string> done) {
  const auto listing = std::make_shared<Listing>(log, std::move(id), standing, std::move(done));
  standing.checkpointed ? listing->read_checkpoint(standing.round) : listing->read_after(0);
}

}  // namespace metalog::dispatcher
