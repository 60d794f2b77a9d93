#include "server/workflows/history/restart.h"

#include "common/base/json_view.h"
#include "server/workflows/history/history_copy.h"
#include "server/workflows/history/request_parts.h"
#include "server/workflows/history/restart_list.h"

namespace metalog::dispatcher {
namespace {

using Appended = Reply<client::Appended>;

constexpr uint32_t kPageRecords = 1024;
// A copy is one batch, and leaves most notes and claims out. Far longer histories needn't be read to the end.
constexpr size_t kMostReadBytes = 16 * kMiB;

// A user's own ID may end in a tilde and a number too, and the next number may be their next workflow's. So
// only a number that a restart has added counts up.
std::string successor_of(Bytes id, const std::deque<client::Record>& round) {
  const auto mark =
      std::ranges::find_if(round, [&](const client::Record& it) { return it.tag == id && it.id == kCopyId; });
  const std::string original = mark == round.end() ? "" : json::View::of(mark->data)["of"].text();
  const bool is_numbered =
      !original.empty() && (id == wire::first_copy_of(original) || id == wire::next_copy_after(original));
  return is_numbered ? wire::next_copy_after(id) : wire::first_copy_of(id);
}

bool is_taken(const client::Error& error) {
  return error.code == ErrorCode::kConflict || error.code == ErrorCode::kIdReused ||
         error.code == ErrorCode::kEnded;
}

// A copy needs an empty tag, so it can never land in one that has begun with other records. One whose
// beginning is gone may have been the copy.
void is_anothers(Log& log, const std::string& tag, const std::string& original, const Callback<bool>& done) {
  const auto unless_gone = [done](const client::Error& error) {
    error.code == ErrorCode::kTrimmed ? done(false) : done(error);
  };
  log.read({.tag = tag, .limit = 1}, [=, &log](const Reply<client::Page>& beginning) {
    if (!beginning) return unless_gone(beginning.error());
    if (!beginning->first()) return done(false);
    log.read(client::Read::by_id(tag, kCopyId), [=](const Reply<client::Page>& page) {
      if (!page) return unless_gone(page.error());
      const std::optional<client::Record> mark = page->first();
      done(!mark || json::View::of(mark->data)["of"].spelling() != json::quoted(original));
    });
  });
}

// It first appends its decision to the failed workflow, so that two restarts can't both make a copy. A
// decision whose ID something else has taken since is void.
//
// It then lists the copy, and makes it only if the workflow is still unerased after that. An erasure reads
// the list once it is ordered. So whichever comes second sees the other.
class Restart : public std::enable_shared_from_this<Restart> {
 public:
  Restart(Log& log, Addressee failed, RestartOptions options, Callback<std::string> done)
      : log_(log),
        failed_(std::move(failed)),
        options_(std::move(options)),
        done_(std::move(done)),
        on_given_up_(done_) {}

  void read(std::optional<uint64_t> upto = {}, uint32_t limit = kPageRecords) {
    log_.read({.tag = failed_.id, .upto = upto, .limit = limit, .backward = true},
              [=, self = shared_from_this()](const Reply<client::Page>& page) {
                if (page) return self->on_page(page->owned(), limit);
                // A page that reaches what a checkpoint has released fails whole.
                page.error().code == ErrorCode::kTrimmed&& limit > 1 ? self->read(upto, limit / 2)
                                                                     : self->done_(page.error());
              });
  }

 private:
  void on_page(const client::Page& page, uint32_t limit) {
    for (const client::Record& record : page) {
      round_.push_front(record);
      // Signals may precede the input.
      if (record.tag == failed_.id && record.id != kInputId && begins_round(record)) return plan();
    }
    read_bytes_ += page.bytes().size();
    if (read_bytes_ > kMostReadBytes) return done_(too_long_to_copy());
    page.more ? read(page.next, limit) : plan();
  }

  void plan() {
    const auto last = std::find_if(round_.rbegin(), round_.rend(), [&](const client::Record& it) {
      return it.tag == failed_.id && (it.id.starts_with(kRestartedPrefix) || it.id == wire::kResultId);
    });
    if (last == round_.rend() || last->id == wire::kResultId) return plan_anew();
    const auto decision = json::View::of(last->data);
    decided_at_ = last->seq;
    is_anothers(log_, decision["as"].text(), failed_.id,
                [decision, self = shared_from_this()](const Reply<bool>& is_void) {
                  if (!is_void) return self->done_(is_void.error());
                  *is_void ? self->plan_anew() : self->complete(decision);
                });
  }

  void plan_anew() {
    if (options_.new_id.empty()) options_.new_id = successor_of(failed_.id, round_);
    if (const auto broken = broken_tag_limit(options_.new_id)) return done_(invalid(broken->message));
    if (!make_copy()) return;
    // That record is another tag's. So it shows, with no effect, whether the ID is free and may be appended
    // to.
    append_copy(round_.back().seq, [self = shared_from_this()](const Appended& reply) {
      if (!reply && reply.error().code == ErrorCode::kConflict && reply.error().seq == 0)
        return self->decide();
      self->on_copied(reply);
    });
  }

  // An earlier call has decided, and may have failed before its copy.
  void complete(const json::View& decision) {
    const RestartOptions decided{decision["from_step"].text(), decision["as"].text(), true};
    const auto differs = [](Bytes given, Bytes other) { return !given.empty() && given != other; };
    if (differs(options_.new_id, decided.new_id) || differs(options_.from_step, decided.from_step) ||
        (options_.new_id.empty() && decided.new_id != successor_of(failed_.id, round_)))
      return done_(invalid(text("it has been restarted already, as ", decided.new_id, " from the step '",
                                decided.from_step, "'")));
    options_ = decided;
    if (make_copy()) find_list();
  }

  bool make_copy() {
    const Reply<HistoryCopy> copy =
        copy_history(failed_.id, round_, options_.from_step, options_.force, log_.restored_at());
    copy ? void(copy_ = *copy) : done_(copy.error());
    return copy.ok();
  }

  void decide() {
    const std::string decision =
        text(R"({"as":)", json::quoted(options_.new_id), field("from_step", copy_.from_step), '}');
    log_.append_one({.tag = failed_.id,
                     .data = decision,
                     .id = text(kRestartedPrefix, round_.back().seq),
                     .if_last = round_.back().seq,
                     .passed = failed_.passed},
                    [self = shared_from_this()](const Appended& reply) { self->on_decided(reply); });
  }

  void on_decided(const Appended& reply) {
    if (reply) {
      done_ = in_doubt(done_, ". Repeat the restart to finish it");
      decided_at_ = reply->seq;
      return find_list();
    }
    if (reply.error().code != ErrorCode::kIdReused && reply.error().code != ErrorCode::kConflict)
      return done_(reply.error());
    restart_workflow(log_, failed_, options_, after(reply.error(), done_));
  }

  void find_list() {
    log_.partitions([self = shared_from_this()](const Reply<std::string>& reply) {
      if (!reply) return self->done_(reply.error());
      const auto layout = decode<wire::Partitions>(*reply).value();
      self->list_ = wire::restarts_tag_of(self->failed_.id, [&](Bytes tag) { return layout.home_of(tag); });
      self->add_to_list("", "", [self](const Appended& listed) {
        listed ? self->check_for_erasure() : self->done_(listed.error());
      });
    });
  }

  void add_to_list(Bytes id_suffix, Bytes fields, const Callback<client::Appended>& done) {
    list_copy(log_, list_, options_.new_id, text(decided_at_, id_suffix), fields, failed_.passed, done);
  }

  // An erasure of any record of the round covers its first.
  void check_for_erasure() {
    const uint64_t first = std::ranges::find(round_, failed_.id, &client::Record::tag)->seq;
    log_.read({.tag = failed_.id, .upto = first, .limit = 1, .backward = true},
              [self = shared_from_this()](const Reply<client::Page>& page) {
                if (!page && page.error().code != ErrorCode::kTrimmed) return self->done_(page.error());
                page && !page->empty() ? self->copy() : self->give_up();
              });
  }

  void copy() {
    append_copy(0, [self = shared_from_this()](const Appended& reply) {
      if (!reply && !is_taken(reply.error())) return self->done_(reply.error());
      self->note_outcome(reply.ok(), [self, reply] { self->on_copied(reply); });
    });
  }

  // Another call may have got past the check. Its copy needs an empty tag.
  void give_up() {
    const client::Append voiding{
        .tag = options_.new_id, .id = "restart/void", .if_last = 0, .passed = failed_.passed};
    log_.append_one(voiding, [self = shared_from_this()](const Appended& reply) {
      const client::Error error = gone({});
      if (!reply) return self->done_(is_taken(reply.error()) ? error : reply.error());
      self->note_outcome(false, [self, error] { self->on_given_up_(error); });
    });
  }

  // It only spares erasures a needless refusal after the copy's tag has been forgotten, so it may fail.
  void note_outcome(bool has_copied, const std::function<void()>& then) {
    add_to_list("/end", text(R"(,"copied":)", has_copied ? "true" : "false"),
                [then](const Appended& /*reply*/) { then(); });
  }

  void append_copy(uint64_t if_last, const Callback<client::Appended>& done) {
    std::vector<client::Batch::Entry> entries;
    entries.reserve(copy_.records.size());
    for (const auto& [id, data] : copy_.records) entries.push_back({data, id});
    log_.append({options_.new_id, entries, if_last, {}, client::Hold::kHold, failed_.passed}, done);
  }

  void on_copied(const Appended& reply) {
    if (reply) return done_(options_.new_id);
    done_(is_taken(reply.error()) ? invalid(text("the ID ", options_.new_id, " is in use")) : reply.error());
  }

  Log& log_;
  const Addressee failed_;
  RestartOptions options_;
  Callback<std::string> done_;
  const Callback<std::string> on_given_up_;  // Unlike `done_`, it never advises a repeat.
  uint64_t decided_at_ = 0;
  std::string list_;
  std::deque<client::Record> round_;
  size_t read_bytes_ = 0;
  HistoryCopy copy_;
};

}  // namespace

void restart_workflow(Log& log, const Addressee& failed, const RestartOptions& options,
                      const Callback<std::string>& done) {
  // No tag at all would read the whole log.
  if (const auto broken = broken_tag_limit(failed.id)) return done(invalid(broken->message));
  std::make_shared<Restart>(log, failed, options, done)->read();
}

}  // namespace metalog::dispatcher
