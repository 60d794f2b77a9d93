#include "server/workflows/standing.h"

#include <set>

#include "client/json/view.h"
#include "common/wire/workflow.h"
#include "server/workflows/notes.h"

namespace metalog::dispatcher {
namespace {

using State = Standing::State;

constexpr uint32_t kPageRecords = 1024;
constexpr Bytes kUnusedId = "workflow/";

class Search : public std::enable_shared_from_this<Search> {
 public:
  Search(Log& log, std::string id, std::optional<client::Milliseconds> timeout, Callback<Standing> done)
      : log_(log), id_(std::move(id)), timeout_(timeout), done_(std::move(done)) {}

  void read() {
    log_.read({.tag = id_, .upto = upto_, .limit = limit_, .backward = true, .timeout = timeout_},
              [self = shared_from_this()](const Reply<client::Page>& page) {
                page ? self->on_page(*page) : self->on_error(page.error());
              });
  }

 private:
  void on_page(const client::Page& page) {
    for (const client::Record& record : page) {
      standing_.last = std::max(standing_.last, record.seq);
      take_child(record);
      if (record.tag != id_) continue;
      if (record.id == wire::kResultId) return finish(State::kEnded);
      if (wire::is_note(record.id)) take_note(record);
      if (begins_round(record.id)) take_round(record);
      if (standing_.checkpointed) return finish(State::kLive);
    }
    if (!page.more) return finish(standing_.round == 0 ? State::kUnstarted : State::kLive);
    upto_ = page.next;
    read();
  }

  // The newest record of each comes first, and decides.
  void take_child(const client::Record& record) {
    if (record.tag == id_) {
      if (!record.id.starts_with(kChildPrefix)) return;
      for (const Bytes child : record.also()) heard_from_.emplace(child);
    } else if ((record.id == kStartId || record.id == kErasedId) && !heard_from_.contains(record.tag)) {
      standing_.children.emplace(record.tag,
                                 record.id == kStartId ? std::optional(record.seq) : std::nullopt);
    }
  }

  void take_note(const client::Record& note) {
    const Phase phase = phase_after(note.id);
    if (note.id == kStartId) standing_.start = note.seq;
    standing_.dispatched |= note.id == kStartId || phase != Phase::kRunning;
    if (phase == Phase::kWaiting) take_untaken(note, json::View::of(note.data)["untaken"]);
    if (standing_.phase) return;
    standing_.phase = phase;
    if (phase == Phase::kWaiting) standing_.until_ms = Suspension::parse(note.data).until_ms;
  }

  void take_untaken(const client::Record& record, const json::View& count) {
    if (standing_.untaken_at != 0) return;
    standing_.untaken_at = record.seq;
    standing_.untaken = count.count();
  }

  void take_round(const client::Record& record) {
    const auto round = json::View::of(record.data);
    if (record.id != kInputId) take_untaken(record, round["backlog"]["count"]);
    standing_.round = record.seq;
    standing_.checkpointed = record.id != kInputId;
    standing_.dispatched |= round["started"].exists();
    const json::View parent = round["parent"];
    standing_.parent = parent["id"].text();
    standing_.parent_note = parent["note"].text();
  }

  void on_error(const client::Error& error) {
    if (error.code != ErrorCode::kTrimmed) return done_(error);
    // A page that reaches what a checkpoint has released fails whole.
    if (limit_ > 1) {
      limit_ /= 2;
      return read();
    }
    standing_.trimmed_before = error.seq;
    // A newer checkpoint may have released this round meanwhile. So a history is gone only if it stood still.
    if (std::exchange(last_before_, standing_.last) == standing_.last) return finish(State::kGone);
    standing_ = {};
    heard_from_.clear();
    upto_.reset();
    limit_ = kPageRecords;
    read();
  }

  void finish(State state) {
    standing_.state = state;
    done_(standing_);
  }

  Log& log_;
  const std::string id_;
  const std::optional<client::Milliseconds> timeout_;
  const Callback<Standing> done_;
  std::optional<uint64_t> upto_;
  uint32_t limit_ = kPageRecords;
  std::optional<uint64_t> last_before_;  // In the search before.
  Standing standing_;
  std::set<std::string, std::less<>> heard_from_;
};

}  // namespace

bool begins_round(Bytes id) {
  const Bytes unnumbered = id.substr(std::min(id.find_first_not_of("0123456789"), id.size()));
  return id == kInputId || id == "checkpoint" || unnumbered == "/checkpoint";
}

void read_standing(Log& log, std::string id, std::optional<client::Milliseconds> timeout,
                   Callback<Standing> done) {
  // No tag at all would read the whole log.
  if (const auto broken = broken_tag_limit(id))
    return done(client::Error{.code = ErrorCode::kInvalid, .message = broken->message});
  std::make_shared<Search>(log, std::move(id), timeout, std::move(done))->read();
}

void read_standing_of_any_tag(Log& log, const std::string& tag, const Callback<Standing>& done) {
  // A checkpoint of an earlier SDK doesn't say whether its workflow was started.
  const auto on_standing = [=, &log](const Reply<Standing>& standing) {
    if (!standing || !standing->checkpointed || standing->dispatched) return done(standing);
    log.read(client::Read::by_id(tag, kStartId), [=](const Reply<client::Page>& start) {
      if (!start && start.error().code != ErrorCode::kTrimmed) return done(start.error());
      Standing found = *standing;
      found.dispatched = start && !start->empty();
      done(found);
    });
  };
  log.read(client::Read::by_id(tag, kInputId), [=, &log](const Reply<client::Page>& input) {
    if (!input && input.error().code != ErrorCode::kTrimmed) return done(input.error());
    input && input->empty() ? done(Standing()) : read_standing(log, tag, {}, on_standing);
  });
}

// A read by ID fails just past its record if that is erased. But after a trim it fails also for an ID that
// the tag never had.
void find_erased_start(Log& log, const std::string& tag, const Callback<uint64_t>& done) {
  log.read(client::Read::by_id(tag, kStartId), [=, &log](const Reply<client::Page>& start) {
    if (start) return done(0);
    if (start.error().code != ErrorCode::kTrimmed) return done(start.error());
    log.read(client::Read::by_id(tag, kUnusedId),
             [=, past = start.error().seq](const Reply<client::Page>& none) {
               if (!none && none.error().code != ErrorCode::kTrimmed) return done(none.error());
               done(none ? past - 1 : 0);
             });
  });
}

}  // namespace metalog::dispatcher
