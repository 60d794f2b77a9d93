#include "server/workflows/standing.h"

#include <nlohmann/json.hpp>

#include "common/wire/workflow.h"
#include "server/workflows/notes.h"

namespace metalog::dispatcher {
namespace {

using State = Standing::State;

constexpr uint32_t kPageRecords = 1024;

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
      if (record.tag != id_) continue;
      if (record.id == wire::kResultId) return finish(State::kEnded);
      standing_.dispatched |= record.id == kStartId || record.id.starts_with(kSuspendPrefix) ||
                              record.id.starts_with(kFailurePrefix);
      if (begins_round(record.id)) take_round(record);
      if (standing_.checkpointed) return finish(State::kLive);
    }
    if (!page.more) return finish(standing_.round == 0 ? State::kUnstarted : State::kLive);
    upto_ = page.next;
    read();
  }

  void take_round(const client::Record& record) {
    const auto round = nlohmann::json::parse(record.data, nullptr, false);
    const auto text_at = [&](const char* path) {
      const nlohmann::json::json_pointer pointer(path);
      return round.contains(pointer) && round[pointer].is_string() ? round[pointer].get<std::string>() : "";
    };
    standing_.round = record.seq;
    standing_.checkpointed = record.id != kInputId;
    standing_.parent = text_at("/parent/id");
    standing_.parent_note = text_at("/parent/note");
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

}  // namespace metalog::dispatcher
