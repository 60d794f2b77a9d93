#include "sim/random_run/workload.h"

namespace metalog::sim {
namespace {

constexpr size_t kMaxInFlight = 100;

}  // namespace

Workload::Workload(SimCluster& cluster, uint64_t seed)
    : cluster_(cluster),
      random_(seed),
      max_data_bytes_(one_of<size_t>(random_, {16, 16, 300, 5000})),
      fresh_tag_chance_(one_of(random_, {0.0, 0.05, 0.3})),
      hold_chance_(one_of(random_, {0.0, 0.0, 0.03, 0.3})),
      hot_tags_(any_scale(random_, 2, 12)) {
  while (tags_.size() < hot_tags_) tags_.push_back(text("t", tags_.size()));
  mix_.add(&Workload::append_plain, 20);
  mix_.add(&Workload::read_latest, 10);
  const std::initializer_list<std::pair<Operation, uint64_t>> others{{&Workload::append_linked, 30},
                                                                     {&Workload::append_batch, 6},
                                                                     {&Workload::append_twins, 8},
                                                                     {&Workload::repeat_append, 10},
                                                                     {&Workload::straggle, 10},
                                                                     {&Workload::reuse_id, 4},
                                                                     {&Workload::regroup, 6},
                                                                     {&Workload::race_on_condition, 8},
                                                                     {&Workload::cross_conditions, 8},
                                                                     {&Workload::read_then_append, 15},
                                                                     {&Workload::read_tail, 6},
                                                                     {&Workload::read_news, 20},
                                                                     {&Workload::read_range, 10},
                                                                     {&Workload::read_by_id, 6},
                                                                     {&Workload::scan, 4},
                                                                     {&Workload::scan_shares, 4},
                                                                     {&Workload::follow, 3},
                                                                     {&Workload::trim, 3}};
  for (const auto& [operation, weight] : others) mix_.maybe_add(random_, operation, weight);
  if (hold_chance_ > 0) {
    mix_.add(&Workload::trim, 3);
    mix_.maybe_add(random_, &Workload::release, 4);
    mix_.maybe_add(random_, &Workload::list_held, 1);
    mix_.maybe_add(random_, &Workload::outlast_a_hold, 4);
    mix_.maybe_add(random_, &Workload::live_through_holds, 6);
  }
  if (cluster.options().pages.are_enabled()) mix_.add(&Workload::ship, one_of<uint64_t>(random_, {0, 3, 10}));
  erases_ = seed % 3 == 0;
  if (erases_) mix_.add(&Workload::erase, 1 + seed / 3 % 5);
  if (random_.chance(0.05)) mix_.add(&Workload::append_large, 3);
  if (random_.chance(0.03)) mix_.add(&Workload::append_flood, 5);
}

void Workload::start(size_t operations, Duration period) {
  for (size_t i = 0; i < operations; ++i) {
    cluster_.world().scheduler().after(random_.between(0s, period), [this] {
      if (in_flight_ < kMaxInFlight) (this->*mix_.draw(random_))();
    });
  }
}

void Workload::append_plain() { submit(new_append(tag_for_append())); }

void Workload::append_linked() {
  const size_t also_count = random_.chance(0.02) ? kMaxAlsoTags : any_scale(random_, 1, 3);
  submit(new_append(tag_for_append(), also_count));
}

void Workload::append_batch() {
  Append append{.tag = tag_for_append(), .hold = any_hold_change()};
  const bool linked = random_.chance(0.3);
  for (size_t left = any_scale(random_, 2, 12); left > 0; --left) {
    append.records.push_back(new_record(linked ? random_.below(3) : 0));
  }
  if (random_.chance(0.3)) append.if_last = last_[append.tag];
  submit(append);
}

void Workload::append_large() {
  if (large_left_ == 0) return;
  --large_left_;
  Append append = new_append(any_tag(), random_.below(2));
  append.records[0].data.resize(random_.chance(0.2) ? kMaxDataBytes : any_scale(random_, 10'000, 300'000),
                                'L');
  submit(append);
}

// Makes a long tag, or a great many short ones.
void Workload::append_flood() {
  if (floods_left_ == 0) return;
  --floods_left_;
  Append append{.tag = tags_[0]};
  const bool many_tags = random_.chance(0.5);
  for (size_t left = any_scale(random_, 100, 400); left > 0; --left) {
    append.records.push_back(
        {text("i", ++ids_), "", {many_tags ? tags_.emplace_back(text("t", tags_.size())) : tags_[1]}});
  }
  submit(append);
}

void Workload::append_twins() {
  Append append = new_append(tag_for_append(), random_.below(2));
  if (random_.chance(0.3)) append.if_last = last_[append.tag];
  submit(append);
  if (random_.chance(0.2)) append.records[0].data += "'";
  submit(append);
}

void Workload::repeat_append() {
  if (sent_.empty()) return;
  submit(Append(sent_[sent_.size() - any_scale(random_, 1, sent_.size())]));
}

// One dated call, whose attempts reach the engines at any time, also long after it has been acknowledged.
void Workload::straggle() {
  Append append = sent_.empty() || random_.chance(0.5)
                      ? new_append(any_tag(), random_.below(2))
                      : sent_[sent_.size() - any_scale(random_, 1, sent_.size())];
  append.since = trimmed_before_;
  const auto attempt = attempts_of(append);
  attempt();
  for (size_t left = 2; left > 0; --left)
    cluster_.world().scheduler().after(any_scale(random_, 100us, 1s), attempt);
}

std::function<void()> Workload::attempts_of(const Append& append) {
  const auto acknowledged = std::make_shared<std::vector<Answer>>();
  const auto compare = [this, append, acknowledged](const Answer& answer) {
    if (!answer.ok()) return;
    for (const Answer& other : *acknowledged) {
      if (answer.seq != other.seq && !(answer.seq > other.seq ? answer : other).duplicate)
        cluster_.evidence().problem("a second record: ", append, " -> ", other, " and ", answer);
    }
    acknowledged->push_back(answer);
  };
  return [this, append, compare] { send(append, compare); };
}

// Each is made once the one before has succeeded.
void Workload::send_in_turn(std::vector<std::function<Request()>> requests, std::function<void()> done) {
  if (requests.empty()) return done();
  const Request request = requests.front()();
  requests.erase(requests.begin());
  send(request, [this, requests = std::move(requests), done = std::move(done)](const Answer& answer) {
    if (answer.ok()) send_in_turn(requests, done);
  });
}

void Workload::reuse_id() {
  if (sent_.empty()) return;
  Append append = pick(random_, sent_);
  NewRecord& record = pick(random_, append.records);
  if (record.also.empty() || random_.chance(0.5)) {
    record.data = "other";
  } else {
    record.also.pop_back();
  }
  submit(append);
}

// The same records alone and in batches that overlap, all at about the same time.
void Workload::regroup() {
  Append all{.tag = tag_for_append()};
  for (size_t left = 2 + random_.below(3); left > 0; --left)
    all.records.push_back(new_record(random_.chance(0.1) ? 1 : 0));
  Duration delay{};
  const auto submit_part = [&](size_t begin, size_t end) {
    const Append part{all.tag, {all.records.begin() + begin, all.records.begin() + end}};
    cluster_.world().scheduler().after(delay += any_scale(random_, 1us, 1ms), [this, part] { submit(part); });
  };
  const size_t count = all.records.size();
  for (size_t i = 0; i < count; ++i) {
    if (random_.chance(0.8)) submit_part(i, random_.chance(0.8) ? i + 1 : count);
  }
  submit_part(0, count);
  submit_part(random_.below(count), count);
}

void Workload::race_on_condition() {
  const std::string tag = tag_for_append();
  for (size_t left = 2 + random_.below(3); left > 0; --left) {
    Append append = new_append(tag, random_.chance(0.2) ? 1 : 0);
    append.if_last = random_.chance(0.9) ? last_[tag] : any_position();
    submit(append);
  }
}

// Each record carries the tag that the next one's condition is about.
void Workload::cross_conditions() {
  std::vector<std::string> ring(2 + random_.below(2));
  for (std::string& tag : ring) tag = tag_for_append();
  for (size_t i = 0; i < ring.size(); ++i) {
    Append append = new_append(ring[i]);
    append.records[0].also = {ring[(i + 1) % ring.size()]};
    append.if_last = last_[ring[i]];
    submit(append);
  }
}

void Workload::read_then_append() {
  const std::string tag = any_tag();
  send(Read{.tag = tag, .limit = 1, .backward = true}, [this, tag](const Answer& answer) {
    if (!answer.ok()) return;
    Append append = new_append(tag, random_.chance(0.2) ? 1 : 0);
    append.if_last = answer.records.empty() ? SeqNum() : answer.records[0].seq;
    submit(append);
  });
}

void Workload::read_latest() {
  Read read{.tag = random_.chance(0.9) ? any_tag() : "", .limit = 1, .backward = true};
  if (random_.chance(0.15)) read.upto = any_position();
  read_pages(read, 1);
}

void Workload::read_tail() { read_pages({.limit = 0}, 1); }

void Workload::read_news() {
  const std::string& tag = any_tag();
  read_pages({.tag = tag, .after = last_[tag] - std::min(last_[tag].value, random_.below(3))}, 1);
}

void Workload::read_range() {
  Read read{.tag = any_tag(),
            .limit = one_of<uint32_t>(random_, {0, 1, 2, 5, 1000}),
            .backward = random_.chance(0.3)};
  if (random_.chance(0.6)) read.after = any_position();
  if (random_.chance(0.4)) read.upto = std::max(read.after, any_position());
  read_pages(read, 4);
}

void Workload::read_by_id() {
  if (sent_.empty()) return;
  const Append& append = sent_[sent_.size() - any_scale(random_, 1, sent_.size())];
  read_pages({.tag = append.tag, .limit = 1, .id = pick(random_, append.records).id}, 1);
}

void Workload::scan() {
  Read read{.after = any_position(),
            .limit = one_of<uint32_t>(random_, {1, 7, 50}),
            .backward = random_.chance(0.2)};
  if (random_.chance(0.3)) read.upto = std::max(read.after, any_position());
  read_pages(read, 3);
}

// One reader for each share, who all page through one range or all follow the log.
void Workload::scan_shares() {
  const bool follows = random_.chance(0.3);
  Read read{.after = follows ? tail_ : any_position(),
            .limit = one_of<uint32_t>(random_, {1, 7, 50}),
            .backward = !follows && random_.chance(0.2),
            .wait = follows ? any_scale(random_, 1ms, 500ms) : 0s,
            .share = {.count = one_of<uint32_t>(random_, {1, 2, 3, 5})},
            .batches = random_.chance(0.7)};
  if (random_.chance(0.5)) read.prefix = any_tag().substr(0, 1 + random_.below(3));
  for (; read.share.index < read.share.count; ++read.share.index) {
    follows ? keep_following(read, 4) : read_pages(read, 5);
  }
}

void Workload::follow() {
  keep_following({.tag = random_.chance(0.8) ? any_tag() : "",
                  .after = tail_,
                  .limit = one_of<uint32_t>(random_, {1, 100}),
                  .wait = any_scale(random_, 1ms, 500ms)},
                 8);
}

void Workload::trim() {
  send(Trim{random_.chance(0.2) ? tail_ + 1 : any_position(), random_.chance(0.4)}, nullptr);
}

// Its second attempt may come long after the first.
void Workload::erase() {
  const wire::EraseCommand command{any_tag(), tail_};
  send(command, nullptr);
  if (!random_.chance(0.3)) return;
  cluster_.world().scheduler().after(any_scale(random_, 100us, 1s),
                                     [this, command] { send(command, nullptr); });
}

const std::string& Workload::any_tag() {
  if (random_.chance(0.7)) return tags_[random_.below(hot_tags_)];
  return tags_[tags_.size() - any_scale(random_, 1, tags_.size())];
}

std::string Workload::tag_for_append() {
  return random_.chance(fresh_tag_chance_) ? tags_.emplace_back(text("t", tags_.size())) : any_tag();
}

// Mostly among the kept records, and now and then trimmed or beyond the tail.
SeqNum Workload::any_position() {
  if (random_.chance(0.05)) return tail_ + random_.below(4);
  const SeqNum low = random_.chance(0.85) ? std::min(tail_, trimmed_before_ - 1) : SeqNum();
  return low + random_.below(tail_ - low + 1);
}

NewRecord Workload::new_record(size_t also_count) {
  NewRecord record{.id = text("i", ++ids_)};
  record.data.assign(any_scale(random_, 1, max_data_bytes_) - 1, static_cast<char>(random_.next()));
  while (record.also.size() < also_count) {
    record.also.push_back(also_count == kMaxAlsoTags ? text("t", record.also.size()) : tag_for_append());
  }
  return record;
}

wire::HoldChange Workload::any_hold_change() {
  using enum wire::HoldChange;
  return random_.chance(hold_chance_) ? one_of(random_, {kHold, kHold, kHoldIfNew, kRelease}) : kNone;
}

Append Workload::new_append(std::string tag, size_t also_count) {
  return {std::move(tag), {new_record(also_count)}, {}, {}, any_hold_change()};
}

Client& Workload::any_engine() {
  const size_t engines = cluster_.options().engines;
  Client& first = cluster_.engine(random_.below(engines));
  return first.host().up() ? first : cluster_.engine(random_.below(engines));
}

void Workload::send(Request request, Client::Callback done) {
  if (stopped_) return;
  if (auto* append = std::get_if<Append>(&request)) {
    for (NewRecord& record : append->records) {
      record.data = (mark_of(append->tag) + record.data).substr(0, kMaxDataBytes);
      ++attempts_[record.id];
    }
    // Clients up to 0.2.0 send no tail.
    if (append->hold == wire::HoldChange::kRelease && !append->if_last && !append->upto &&
        random_.chance(0.7))
      append->upto = tail_;
  }
  ++in_flight_;
  const Duration timeout = random_.chance(0.8) ? 2s : any_scale(random_, 1ms, 500ms);
  any_engine().start(request, timeout, [this, request, done = std::move(done)](const Answer& answer) {
    --in_flight_;
    learn(request, answer);
    if (done) done(answer);
  });
}

void Workload::submit(const Append& append, size_t retries) {
  if (stopped_) return;
  if (append.records[0].data.size() <= max_data_bytes_) sent_.push_back(append);
  send(append, [this, append, retries](const Answer& answer) {
    if (answer.ok() && random_.chance(0.2)) {
      // At once, and perhaps on an engine that hasn't heard of it.
      const std::vector<std::string>& also = append.records[0].also;
      read_pages({.tag = also.empty() ? append.tag : also[0], .limit = 1, .backward = true}, 1);
    }
    if (!answer.retryable()) return;
    if (retries == 0 || stopped_) return abandoned_.push_back(append);
    cluster_.world().scheduler().after(any_scale(random_, 100us, 200ms),
                                       [this, append, retries] { submit(append, retries - 1); });
  });
}

void Workload::read_pages(const Read& read, size_t pages) {
  send(read, [this, read, pages](const Answer& page) {
    if (page.ok() && page.more && read.limit > 0 && pages > 1) read_pages(next_page(read, page), pages - 1);
  });
}

void Workload::keep_following(const Read& read, size_t rounds) {
  send(read, [this, read, rounds](const Answer& page) {
    Read next = read;
    if (page.ok()) next.after = page.next;
    if (page.error == wire::ErrorCode::kTrimmed) next.after = page.seq - 1;
    if (rounds > 1) keep_following(next, rounds - 1);
  });
}

// A history doesn't say whether a client may begin again after `trimmed`. It must be able to, unless another
// attempt had one of the IDs, or this one may have made a record.
void Workload::check_refusal(const Append& append, const Answer& answer) {
  const auto is_new = [&](const NewRecord& record) { return attempts_[record.id] == 1; };
  if (answer.error == wire::ErrorCode::kTrimmed && !answer.retry && !answer.maybe_applied &&
      std::ranges::all_of(append.records, is_new))
    cluster_.evidence().problem("a new ID is refused for good: ", append, " -> ", answer);
}

void Workload::learn(const Request& request, const Answer& answer) {
  if (answer.error == wire::ErrorCode::kInvalid || answer.error == wire::ErrorCode::kTooLarge) {
    cluster_.evidence().problem("a sound request was refused: ", request, " -> ", answer);
  }
  if (!answer.retryable()) ++answers_;
  const auto saw = [&](const std::string& tag, SeqNum seq) {
    last_[tag] = std::max(last_[tag], seq);
    tail_ = std::max(tail_, seq);
  };
  if (const auto* append = std::get_if<Append>(&request)) {
    check_refusal(*append, answer);
    if (answer.error == wire::ErrorCode::kConflict && append->if_last) last_[append->tag] = answer.seq;
    for (size_t i = 0; answer.ok() && !answer.duplicate && i < append->records.size(); ++i) {
      saw(append->tag, answer.seq + i);
      for (const std::string& tag : append->records[i].also) saw(tag, answer.seq + i);
    }
  } else if (const auto* read = std::get_if<Read>(&request)) {
    for (const ReadRecord& record : answer.records) saw(read->tag, record.seq);
  } else if (const auto* trim = std::get_if<Trim>(&request); trim != nullptr && answer.ok()) {
    trimmed_before_ = std::max(trimmed_before_, trim->before);
  }
}

}  // namespace metalog::sim
