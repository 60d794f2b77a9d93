#include "client/engines.h"

#include <algorithm>

#include "common/base/backoff.h"
#include "common/base/text.h"
#include "common/wire/client.h"
#include "common/wire/conflict.h"
#include "common/wire/watermark.h"

namespace metalog::client {
namespace {

constexpr uint64_t kPing = 1;
constexpr uint64_t kTrial = 2;
constexpr Duration kFirstRest = 20ms;
constexpr Duration kLongestBackoff = 500ms;
constexpr int kLatestReturn = 20;  // In silence limits.
constexpr unsigned kMostRestDoublings = 5;
// Less than this crosses any usable link well within the silence limit.
constexpr size_t kQuickBytes = 4 * kKiB;

// A sequence number that the answer shows the log to have reached, or zero.
SeqNum reach_of(const Message& answer) {
  if (const auto page = answer.as<wire::Page>()) return page->upto;
  if (const auto appended = answer.as<wire::DatedAppended>()) return appended->seq;
  if (const auto appended = answer.as<wire::Appended>()) return appended->seq;
  if (const auto conflict = answer.as<wire::Conflict>()) return conflict->error.seq;
  const auto error = answer.as<wire::Error>();
  // A call's new date needn't be a sequence number.
  if (!error || (error->code == wire::ErrorCode::kConflict && error->retry)) return {};
  // The first number that a trim keeps may be the one after the tail.
  return error->code == wire::ErrorCode::kTrimmed ? std::max(error->seq, SeqNum(1)) - 1 : error->seq;
}

}  // namespace

Error error_of(const wire::Error& error) {
  return {.code = static_cast<ErrorCode>(error.code),
          .outcome = error.maybe_applied ? Outcome::kUnknown : Outcome::kNotApplied,
          .retry = error.retry,
          .seq = error.seq.value,
          .message = std::string(error.message)};
}

Duration backoff(Random& random, Duration first, uint32_t failures) {
  const Duration longest =
      std::min<Duration>(first * (int64_t{1} << std::min(failures, 16U)), kLongestBackoff);
  return random.between(longest / 4, longest);
}

Result<std::unique_ptr<Engines>> Engines::make(boost::asio::io_context& context, const Options& options,
                                               const std::shared_ptr<Owner>& owner, AwakeClock& clock,
                                               uint64_t seed) {
  auto endpoints = Endpoint::parse_all(options.endpoints);
  if (!endpoints) return endpoints.failure();
  auto engines = std::make_unique<Engines>(context, options, owner, clock, seed);
  for (Endpoint& endpoint : *endpoints) {
    if (endpoint.kind == Endpoint::Kind::kTls && !engines->trust_) {
      auto trust = load_trust(std::string(unpadded(options.ca_file)));
      if (!trust) return trust.failure();
      engines->trust_ = *trust;
    }
    engines->engines_.push_back({.endpoint = std::move(endpoint)});
  }
  return engines;
}

Engines::Engines(boost::asio::io_context& context, const Options& options,
                 const std::shared_ptr<Owner>& owner, AwakeClock& clock, uint64_t seed)
    : context_(context),
      owner_(*owner),
      clock_(clock),
      self_(std::shared_ptr<Listener>(owner, this)),
      token_(unpadded(options.token)),
      silence_limit_(std::clamp<Milliseconds>(options.silence_limit, 2ms, 24h)),
      max_unsent_bytes_(options.max_pending_bytes),
      retry_(options.retry),
      random_(seed),
      mark_(options.mark) {}

void Engines::flush() {
  for (const Engine& engine : engines_) {
    if (engine.connection) engine.connection->flush();
  }
}

void Engines::close() {
  for (Engine& engine : engines_) {
    if (engine.connection) engine.connection->close();
    engine = {std::move(engine.endpoint), std::move(engine.rotation)};
  }
}

// It dials one at a time, or after a restart of all engines every client would shake hands with each.
size_t Engines::choose_past_suspects(size_t first, Time now) {
  std::optional<size_t> fallback;
  bool is_dialing = std::ranges::any_of(engines_, &Engine::is_joining);
  const bool has_another = std::ranges::any_of(engines_, &Engine::is_promising);
  for (size_t step = 0; step < engines_.size(); ++step) {
    const size_t index = (first + step) % engines_.size();
    const Engine& engine = engines_[index];
    if (!engine.suspect) return index;
    const bool may_dial = !is_dialing && (now >= engine.returns_at || !has_another);
    if (engine.has_rested(now) && (engine.connection || may_dial)) start_trial(index, now);
    is_dialing |= engine.is_joining();
    if (engine.connection && (!fallback || (engine.welcomed && !engines_[*fallback].welcomed)))
      fallback = index;
  }
  return fallback.value_or(size());
}

void Engines::start_trial(size_t index, Time now) {
  engines_[index].on_trial = true;
  const auto timeout_ms = static_cast<uint32_t>(silence_limit_ / 1ms);
  append_message(output_for_request(index, now), wire::Read{.request = kTrial, .timeout_ms = timeout_ms});
}

Buffer& Engines::output_for_request(size_t index, Time now, size_t size_bytes) {
  Engine& engine = engines_[index];
  const bool was_watched = engine.is_awaited();
  if (!engine.connection) {
    engine.connection = Connection::open(context_, engine.endpoint, trust_.get(), self_, index,
                                         silence_limit_ / 4, engine.rotation);
    append_message(engine.connection->output(), wire::Hello{.token = token_});
    engine.resumed_seq = mark_.seq;
    append_message(
        engine.connection->output(),
        wire::Resume{.wishes = wire::Resume::kTellTrimPoint | wire::Resume::kTellCrowded |
                               wire::Resume::kTellMissing | wire::LastRestore::kWish | wire::LogFacts::kWish,
                     .incarnation = IncarnationId{mark_.life},
                     .seq = SeqNum(mark_.seq)});
  }
  engine.request_bytes += size_bytes;
  if (engine.request_bytes > kQuickBytes && !engine.reports_progress) {
    // On a slow link a ping waits behind the requests, so the engine is asked to say that they arrive.
    engine.reports_progress = true;
    append_message(engine.connection->output(), wire::AskProgress{.request = kPing});
    ++engine.answers_owed;
  }
  ++engine.answers_owed;
  if (!was_watched) {
    engine.silent_since = now;
    clock_.ring_by(now + silence_limit_ / 2);
  }
  return engine.connection->output();
}

void Engines::note_reach(size_t index, const Message& answer) { note_reach(index, reach_of(answer)); }

// One shard's trouble brings refusals from every engine, and is no reason to leave one that serves the rest.
void Engines::note_refused(size_t index, Time asked_at, ErrorCode code, bool waits) {
  Engine& engine = engines_[index];
  // Calls that wait keep their room for long, so a further one must try elsewhere.
  const bool is_passing = code == ErrorCode::kOverloaded && !waits;
  // If it has lately served, this is of a crowd or a quota, and trials would only add to that.
  if (is_passing && engine.failures == 0 && engine.served_at > clock_.read() - silence_limit_) {
    engine.crowded_at = clock_.last_read();
    return;
  }
  if ((engines_.size() > 1 || engine.rotation->has_others) && !engine.suspect &&
      engine.served_at < asked_at) {
    engine.fails_trial = code == ErrorCode::kUnavailable && engine.failures > 0;
    suspect(engine, engines_.size() > 1 ? std::min(clock_.read() - asked_at, silence_limit_) : Duration());
  }
}

bool Engines::may_have_received(size_t index) const {
  const Engine& engine = engines_[index];
  return engine.connection && engine.connection->was_established();
}

bool Engines::is_receiving_from(size_t index) const {
  const Engine& engine = engines_[index];
  return engine.connection && engine.connection->is_receiving();
}

void Engines::withdraw_unsent(const std::function<bool(uint64_t request)>& is_wanted) {
  for (Engine& engine : engines_) {
    if (!engine.connection || engine.connection->was_established()) continue;
    Buffer& output = engine.connection->output();
    const Buffer queued = std::exchange(output, {});
    Message message;
    for (Bytes rest = queued.view(); take_message(rest, message) == Framing::kWhole;) {
      const uint64_t request = message.type == wire::Hello::kType ? 0 : load<uint64_t>(message.body.data());
      if (request < kFirstRequest || is_wanted(request)) {
        append_message(output, message);
      } else {
        --engine.answers_owed;
      }
    }
  }
}

// An engine that reaches the sequencers and no storage passes its trial, and then wastes another call's time.
// So it rests for a growing multiple of that.
void Engines::suspect(Engine& engine, Duration wasted) {
  engine.suspect = true;
  engine.rest_until = clock_.read() + std::max(backoff(random_, kFirstRest, engine.failures),
                                               doubled(2 * wasted, engine.failures, kMostRestDoublings));
  ++engine.failures;
}

void Engines::end_trial(size_t index, const Message& answer) {
  Engine& engine = engines_[index];
  engine.on_trial = false;
  engine.has_had_trial = true;
  // A token that may not read gets a final error, and could not tell a good engine by anything else.
  const auto error = answer.as<wire::Error>();
  const bool has_others = engine.rotation->has_others && retry_;
  if (has_others && engine.fails_trial && engine.suspect) {
    on_lost(index, "it keeps refusing calls");
  } else if (!error || !error->retry) {
    engine.served_at = engine.silent_since;
    engine.suspect = false;
  } else if (error->code == wire::ErrorCode::kUnavailable && has_others) {
    on_lost(index, std::string(error->message));  // The name's next address may do better.
  } else {
    suspect(engine);
  }
}

void Engines::on_activity(size_t label) {
  engines_[label].silent_since = clock_.read();
  engines_[label].pinged_at = kNever;
}

void Engines::expect(const Message& message) { owner_.expect(message); }

void Engines::on_message(size_t label, const Message& message) {
  Engine& engine = engines_[label];
  if (!engine.welcomed) return on_greeting(label, message);
  if (const auto crowded = message.as<wire::Crowded>()) return on_crowded(engine, 1ms * crowded->queued_ms);
  if (message.type == wire::Progress::kType) return;
  if (message.type == wire::Incarnation::kType && on_incarnation(label, message)) return;
  if (message.type == wire::NewTrimPoint::kType && on_trim_point(label, message)) return;
  if (message.type == wire::LastRestore::kType && on_last_restore(message)) return;
  uint64_t request = 0;
  Bytes body = message.body;
  if (!take(body, request) || engine.answers_owed == 0) return on_lost(label, "it sent an answer to nothing");
  --engine.answers_owed;
  if (request < kFirstRequest) note_reach(label, message);
  if (request >= kFirstRequest) {
    if (!owner_.on_answer(label, request, message)) on_lost(label, "it sent a malformed answer");
  } else if (request == kTrial) {
    end_trial(label, message);
  } else if (request != kPing) {
    const auto error = message.as<wire::Error>();
    on_lost(label, error ? std::string(error->message) : "it sent an answer to nothing");
  }
}

// Without a queue it is only short of memory, as it also is when it has been cut off.
void Engines::on_crowded(Engine& engine, Duration queued) {
  if (queued > 0s) engine.crowded_at = engine.served_at = engine.silent_since;
  owner_.on_crowded(queued);
}

bool Engines::on_incarnation(size_t index, const Message& message) {
  Engine& engine = engines_[index];
  const auto news = message.as<wire::Incarnation>();
  if (!news) return false;
  if (static_cast<uint64_t>(news->incarnation) != mark_.life && mark_.seq != engine.resumed_seq) {
    on_lost(index, "the log has started again, so the client must show its mark anew");
    return true;
  }
  const uint64_t old_incarnation = std::exchange(engine.life, static_cast<uint64_t>(news->incarnation));
  // A cluster gets its name before its first record, or never.
  if (news->tail != SeqNum() && !cluster_name_) cluster_name_ = 0;
  // Otherwise this engine is behind another that the session has used.
  if (mark_.life == old_incarnation || news->tail.value >= mark_.seq) {
    mark_ = {engine.life, std::max(mark_.seq, news->tail.value)};
  }
  return true;
}

bool Engines::on_trim_point(size_t index, const Message& message) {
  const auto told = message.as<wire::NewTrimPoint>();
  if (!told) return false;
  engines_[index].trimmed_before = told->before;
  return true;
}

bool Engines::on_last_restore(const Message& message) {
  const auto facts = message.as<wire::LogFacts>();
  if (facts) cluster_name_ = facts->cluster_name;
  const auto told = facts ? facts->last_restore : message.as<wire::LastRestore>();
  if (!told) return false;
  restored_at_ = told->backups_tail.value;
  return true;
}

void Engines::on_greeting(size_t index, const Message& message) {
  // An engine that refuses the greeting carries out nothing that came after it.
  if (const auto refusal = message.as<wire::Error>()) return drop(index, error_of(*refusal));
  const auto welcome = message.as<wire::Welcome>();
  if (!welcome) return on_lost(index, "the peer doesn't speak Metalog's binary protocol");
  const auto cluster = static_cast<uint64_t>(welcome->cluster);
  if (cluster_id_.value_or(cluster) != cluster) {
    return drop(index,
                {.code = ErrorCode::kInvalid,
                 .outcome = Outcome::kUnknown,
                 .message = text(name(index), " belongs to another cluster than the one first reached")});
  }
  cluster_id_ = cluster;
  engines_[index].welcomed = true;
}

void Engines::on_lost(size_t label, const std::string& reason) {
  const bool established = may_have_received(label);
  drop(label, {.outcome = established ? Outcome::kUnknown : Outcome::kNotApplied,
               .retry = true,
               .message = text(established ? "lost the connection to " : "cannot connect to ", name(label),
                               ": ", reason)});
}

void Engines::drop(size_t index, const Error& error) {
  Engine& engine = engines_[index];
  if (!engine.connection) return;
  // So the dials go through the list without a pause.
  const bool was_dialing = engine.is_dialing();
  if (was_dialing && index + 1 < size() && engines_[index + 1].has_rested(clock_.read()))
    start_trial(index + 1, clock_.last_read());
  // It may be busy with a crowd's handshakes, so those who find another engine come back one by one.
  const bool was_slow = was_dialing && engine.pinged_at != kNever;
  engine.connection->close();
  engine = {.endpoint = std::move(engine.endpoint),
            .rotation = std::move(engine.rotation),
            .failures = engine.failures};
  if (was_slow)
    engine.returns_at = clock_.read() + random_.between(silence_limit_, kLatestReturn * silence_limit_);
  suspect(engine);
  // The next round must begin with the nearest too. Otherwise, when all return together, most clients would
  // shake hands with one that they then leave.
  const Engine* nearer = was_dialing && index > 0 ? &engines_[index - 1] : nullptr;
  if (nearer != nullptr && nearer->suspect && !nearer->connection &&
      nearer->rest_until <= clock_.last_read() + kLongestBackoff)
    engine.rest_until = std::max(nearer->rest_until, clock_.last_read() + kFirstRest / 4);
  last_failure_ = error;
  last_failure_.outcome = Outcome::kNotApplied;
  owner_.on_lost(index, error);
}

// A slow lookup would be as slow again, so it goes on while its operations try other engines.
void Engines::pass_over(size_t index) {
  on_activity(index);
  clock_.ring_by(engines_[index].silent_since + silence_limit_);
  if (!retry_) return;
  suspect(engines_[index]);
  owner_.on_lost(index,
                 {.retry = true,
                  .message = text("cannot connect to ", name(index), ": its name is still being looked up")});
}

// Silence alone proves nothing: the work may be a blocking read, or this process may have been frozen. So an
// engine is given up only when a ping, which needs no other node, has gone unanswered too.
void Engines::watch() {
  const Duration patience = silence_limit_ / 2;
  const Time now = clock_.read();
  for (size_t index = 0; index < engines_.size(); ++index) {
    Engine& engine = engines_[index];
    if (!engine.is_awaited()) continue;
    if (engine.connection->is_looking_up() && now >= engine.silent_since + silence_limit_) {
      pass_over(index);
      continue;
    }
    if (engine.pinged_at == kNever && now >= engine.silent_since + patience) {
      engine.pinged_at = now;
      if (engine.connection->was_established()) {
        // A process may have thousands of connections that only wait, and each may once have had a page.
        engine.connection->shrink();
        append_message(output_for_request(index, now), wire::Read{.request = kPing, .upto = SeqNum()});
        engine.connection->flush();
      }
    }
    const Time due = (engine.pinged_at == kNever ? engine.silent_since : engine.pinged_at) + patience;
    if (now >= due) {
      on_lost(index, text("it was silent for ", silence_limit_ / 1ms, " ms"));
    } else if (engine.connection->unsent_bytes() / 2 > max_unsent_bytes_) {
      on_lost(index, "it reads too slowly");
    } else {
      clock_.ring_by(due);
    }
  }
}

}  // namespace metalog::client
