// The main job: a function catches up on a shipment with strong reads, and then appends one record to it.
#include "bench/load/jobs/exchange.h"
#include "bench/load/jobs/jobs.h"
#include "bench/load/jobs/shipments_file.h"
#include "common/base/hash.h"

namespace metalog::bench {
namespace {

constexpr size_t kLivePerFunction = 10;
constexpr double kDepotReadFraction = 0.1;
constexpr double kReplayFraction = 0.05;
// So many of the job's steps read what is new, at least once.
constexpr double kNewsFraction = 0.78;
// A step that finds no cold shipment in so many draws takes a warm one, and isn't counted as a cold resume.
constexpr int kMostDraws = 100;
// A shipment takes no more steps once this share of the time that trimming keeps has passed.
constexpr double kRetirementAge = 0.7;

class StepsJob final : public Job {
 public:
  explicit StepsJob(const Plan& plan) : plan_(plan), rules_(plan) {}

  Status prepare() override {
    const Settings& settings = plan_.settings;
    const auto earlier = settings.is_deep() ? ShipmentsFile::load(plan_, rules_) : std::vector<Shipment>();
    if (!earlier) return earlier.failure();
    const size_t usual = earlier->empty() ? kLivePerFunction * settings.functions : earlier->size();
    const size_t live = std::max(settings.live > 0 ? settings.live : usual, earlier->size());
    const size_t pools = settings.sticky ? settings.client.endpoints.size() : 1;
    for (size_t i = 0; i < pools; ++i) {
      const size_t from = earlier->size() * i / pools;
      pools_.emplace_back(rules_, std::span(*earlier).subspan(from, earlier->size() * (i + 1) / pools - from),
                          std::max<size_t>(live / pools, 4), hands_off(),
                          hash64(text("pool ", settings.index, ' ', i), settings.seed));
    }
    const size_t batch = std::clamp<size_t>(settings.functions / plan_.threads / pools / 8, 1, 32);
    for (size_t thread = 0; thread < plan_.threads; ++thread) {
      for (Pool& pool : pools_) hands_.emplace_back(pool, batch);
    }
    return {};
  }

  std::unique_ptr<Function> make_function(Generator& generator) override;

  Status attend(boost::asio::io_context& context) override {
    if (hands_off()) {
      auto exchange = Exchange::start(context, plan_, rules_, pools_.front());
      if (!exchange) return exchange.failure();
      exchange_ = *exchange;
    }
    return plan_.settings.is_deep() ? ShipmentsFile::withdraw(plan_) : Status();
  }

  Status finish(Results& results) override {
    if (exchange_) results.totals.handoffs = exchange_->received();
    if (!plan_.settings.is_deep()) return {};
    std::vector<Shipment> live;
    for (const Pool& pool : pools_) pool.copy_all(live);
    for (const Hand& hand : hands_) hand.copy_all(live);
    return ShipmentsFile::save(plan_, rules_, std::move(live));
  }

  // An ageing ends after its count of steps, or once an append has been given up.
  bool has_aged_enough() {
    return aged_steps_.fetch_add(1, std::memory_order_relaxed) >= plan_.settings.records;
  }
  void end_ageing() { aged_steps_ = plan_.settings.records; }

  ShipmentRules& rules() { return rules_; }
  Hand& hand(size_t thread, size_t engine) { return hands_[thread * pools_.size() + engine % pools_.size()]; }

 private:
  bool hands_off() const { return plan_.processes() > 1 && !plan_.settings.sticky; }

  const Plan& plan_;
  ShipmentRules rules_;
  std::deque<Pool> pools_;  // With sticky routing, one for each engine.
  std::vector<Hand> hands_;
  std::shared_ptr<Exchange> exchange_;
  std::atomic<uint64_t> aged_steps_ = 0;
};

class StepFunction final : public Function {
 public:
  StepFunction(Generator& generator, StepsJob& job) : Function(generator), job_(job), rules_(job.rules()) {}

 private:
  // Which of a step's reads is to be a replay.
  enum class Replay : uint8_t {
    kNone,
    kSometime,  // The first that isn't of a depot.
    kFirst,
  };

  // One of a step's reads.
  struct Look {
    Call call;
    Prefix seen;  // These two are as in Shipment.
    uint64_t cursor = 0;
    bool resumes_cold = false;
    size_t depot = 0;
    SharedTags::Newest depot_newest;
  };

  // A read beside the append may show the new record or not, but must agree with the number that it gets.
  struct Overlap {
    int calls_left = 0;
    bool failed = false;
    uint64_t shown_seq = 0;
    uint64_t absent_upto = 0;
    uint64_t appended_seq = 0;
  };

  Hand& hand() { return job_.hand(generator_.index(), outlet_.engine); }

  bool begin_step(Time due) override {
    const bool ages = plan_.settings.job == JobKind::kAge;
    if (ages && job_.has_aged_enough()) return false;
    generator_.note_ordered(plan_.tail_at_start);
    replay_ = Replay::kNone;
    if (wake_steps_left_ == 0) take_shipment();
    if (shipment_.written.count > 0 && plan_.has_aged(shipment_.born_unix_ms, kRetirementAge, due)) {
      ++totals().shipments_retired;
      // A held one needs a last record for its release.
      shipment_.length = shipment_.written.count + 1;
      if (!plan_.settings.hold) shipment_ = rules_.give_birth(random());
    }
    if (shipment_.written.count == 0) shipment_.born_unix_ms = plan_.unix_ms(due);
    generator_.note_ordered(std::max(shipment_.last_seq, shipment_.cursor));
    tag_ = rules_.tag_of(shipment_);
    if (ages) return age(due), true;
    reads_left_ = random().chance(0.5) ? 2 : 3;
    if (!plan_.settings.overlap) return go_on(due), true;
    overlap_ = {.calls_left = reads_left_ + 1};
    append(due);
    while (reads_left_ > 0) read(looks_[reads_left_ - 1], due);
    return true;
  }

  void take_shipment() {
    const Settings& settings = plan_.settings;
    shipment_ = hand().take();
    wake_steps_left_ = std::max<uint64_t>(settings.wake_steps, 1);
    if (settings.wake_steps > 0) {
      replay_ = Replay::kFirst;
    } else if (!settings.cold_fraction) {
      if (random().chance(kReplayFraction)) replay_ = Replay::kSometime;
    } else if (random().chance(*settings.cold_fraction)) {
      replay_ = Replay::kFirst;
      for (int draws = 1; draws < kMostDraws && !is_cold(); ++draws)
        hand().give_back(std::exchange(shipment_, hand().take()));
    }
  }

  bool is_cold() const { return rules_.is_cold(shipment_, generator_.known_tail()); }

  // It leaves the shipment's cursor where a step's reads would have.
  void age(Time due) {
    const bool catches_up = random().chance(kNewsFraction);
    if (plan_.settings.ages_with_reads) {
      Look& look = looks_[0] = {.seen = shipment_.seen, .cursor = shipment_.cursor};
      return catches_up ? read_news(look, due) : read_latest(look, due);
    }
    if (catches_up) {
      shipment_.seen = shipment_.written;
      shipment_.cursor = generator_.known_tail();
    }
    append(due);
  }

  void go_on(Time now) {
    if (plan_.settings.overlap) return end_overlapping_call(now);
    reads_left_ == 0 ? append(now) : read(looks_[0], now);
  }

  void end_overlapping_call(Time now) {
    if (--overlap_.calls_left > 0) return;
    if (overlap_.failed) return give_up(now);
    const uint64_t seq = overlap_.appended_seq;
    const bool agree = overlap_.absent_upto < seq && (overlap_.shown_seq == 0 || overlap_.shown_seq == seq);
    const Flaw flaw = agree ? nullptr : "a read beside the append disagrees with its number";
    if (passes(flaw, tag_.view(), AppendReply(client::Appended{seq}), now)) end_step(seq, now);
  }

  void read(Look& look, Time now) {
    --reads_left_;
    if (replay_ != Replay::kFirst && random().chance(kDepotReadFraction)) return read_depot(look, now);
    look.resumes_cold = replay_ == Replay::kFirst && is_cold();
    const bool replays = std::exchange(replay_, Replay::kNone) != Replay::kNone;
    look.seen = replays ? Prefix() : shipment_.seen;
    look.cursor = replays ? 0 : shipment_.cursor;
    replays || random().chance(0.5) ? read_news(look, now) : read_latest(look, now);
  }

  // If this is the record that is being appended, it becomes part of what its page is checked against.
  void allow_new_record(Shipment& expected, const client::Record& record) {
    if (!plan_.settings.overlap || record.seq <= shipment_.last_seq) return;
    if (overlap_.shown_seq == 0) overlap_.shown_seq = record.seq;
    expected.last_seq = overlap_.shown_seq;
    expected.written = shipment_.written.with(overlap_.shown_seq);
  }

  void note_whole_answer(const Shipment& expected, const client::Page& page) {
    if (expected.last_seq == shipment_.last_seq)
      overlap_.absent_upto = std::max(overlap_.absent_upto, page.upto);
  }

  void read_latest(Look& look, Time began) {
    look.call = send(*outlet_.channel, client::Read::latest(tag_.view()), began,
                     [this, &look](const PageReply& reply) { on_latest(look, reply); });
  }

  void on_latest(const Look& look, const PageReply& reply) {
    const Time now = clock_now();
    Shipment expected = shipment_;
    Flaw flaw = receive(look.call, reply, now, true, [&](const client::Record& record, uint64_t seed) {
      allow_new_record(expected, record);
      return rules_.check_latest(expected, tag_.view(), record, seed);
    });
    if (reply && flaw == nullptr) flaw = ShipmentRules::check_latest(expected, *reply);
    if (!passes(flaw, tag_.view(), reply, now)) return;
    note_whole_answer(expected, *reply);
    go_on(now);
  }

  void read_news(Look& look, Time began) {
    look.call = send(*outlet_.channel, client::Read{.tag = tag_.view(), .after = look.cursor}, began,
                     [this, &look](const PageReply& reply) { on_news(look, reply); });
  }

  void on_news(Look& look, const PageReply& reply) {
    const Time now = clock_now();
    Shipment expected = shipment_;
    expected.seen = look.seen;
    expected.cursor = look.cursor;
    Flaw flaw = receive(look.call, reply, now, true, [&](const client::Record& record, uint64_t seed) {
      allow_new_record(expected, record);
      return rules_.check_range(expected, tag_.view(), *reply, record, seed);
    });
    if (reply && flaw == nullptr) flaw = ShipmentRules::check_range(expected, *reply);
    if (!passes(flaw, tag_.view(), reply, now)) return;
    shipment_.seen = look.seen = expected.seen;
    shipment_.cursor = look.cursor = reply->next;
    if (reply->more) return read_news(look, now);
    if (look.resumes_cold) complete_cold_resume(now);
    note_whole_answer(expected, *reply);
    go_on(now);
  }

  void read_depot(Look& look, Time began) {
    SharedTags& depots = rules_.depots();
    look.depot = depots.draw(random());
    look.depot_newest = depots.newest(look.depot);
    const Name name = depots.name(look.depot);
    look.call = send(*outlet_.channel, client::Read::latest(name.view()), began,
                     [this, &look](const PageReply& reply) { on_depot(look, reply); });
  }

  void on_depot(const Look& look, const PageReply& reply) {
    SharedTags& depots = rules_.depots();
    const Time now = clock_now();
    Flaw flaw = receive(look.call, reply, now);
    if (depots.explains(look.depot_newest, reply)) return go_on(now);
    if (reply && flaw == nullptr) flaw = depots.check_latest(look.depot, look.depot_newest, *reply, now);
    if (passes(flaw, depots.name(look.depot).view(), reply, now)) go_on(now);
  }

  // A waiting shipment is never released, so the trims overtake it.
  client::Hold hold_of(uint32_t index) const {
    const Settings& settings = plan_.settings;
    if (!settings.hold) return client::Hold::kUnchanged;
    if (index == 0) return client::Hold::kHold;
    const bool ends =
        index + 1 == shipment_.length && !Random(shipment_.id).chance(settings.waiting_fraction);
    return ends ? client::Hold::kRelease : client::Hold::kUnchanged;
  }

  Call send_record(Channel& channel, uint32_t index, Time began, client::Callback<client::Appended>&& done) {
    const Name id = ShipmentRules::id_of(index);
    const uint64_t seed = seed_of(tag_.view(), id.view());
    record_depot_ = rules_.depot_of(seed);
    Name depot_name;
    if (record_depot_) depot_name = rules_.depots().name(*record_depot_);
    const Bytes also = depot_name.view();
    return send(channel,
                client::Append{.tag = tag_.view(),
                               .id = id.view(),
                               .also = {&also, record_depot_ ? 1U : 0U},
                               .if_last = condition_,
                               .hold = hold_of(index)},
                seed, began, std::move(done));
  }

  void append(Time began) {
    previous_seq_ = shipment_.last_seq;
    const bool is_conditional =
        plan_.settings.overlap || random().chance(plan_.settings.conditional_fraction);
    condition_ = is_conditional ? std::optional(previous_seq_) : std::nullopt;
    call_ = send_record(*outlet_.channel, shipment_.written.count, began,
                        [this](const AppendReply& reply) { on_appended(reply); });
  }

  void on_appended(const AppendReply& reply) {
    const Time now = clock_now();
    if (!passes(receive(call_, reply, now), tag_.view(), reply, now)) return;
    overlap_.appended_seq = reply->seq;
    plan_.settings.overlap ? end_overlapping_call(now) : end_step(reply->seq, now);
  }

  void end_step(uint64_t seq, Time now) {
    shipment_.written = shipment_.written.with(seq);
    shipment_.last_seq = seq;
    shipment_.last_sent_unix_ms = plan_.unix_ms(call_.began);
    rules_.note_last_record(shipment_, record_depot_);
    complete_step(now);
    const double draw = random().fraction();
    if (draw < plan_.settings.resend_fraction) return resend(now);
    if (draw < plan_.settings.resend_fraction + plan_.settings.stale_fraction) return append_stale(now);
    release(now);
  }

  void resend(Time began) {
    ++totals().resends;
    send_record(generator_.detour(outlet_), shipment_.written.count - 1, began,
                [this](const AppendReply& reply) {
                  const Time now = clock_now();
                  Flaw flaw = reply ? nullptr : receive(reply.error(), now);
                  if (reply && (!reply->duplicate || reply->seq != shipment_.last_seq)) {
                    flaw = "an append that was sent again didn't get its first number, as a duplicate";
                  }
                  if (passes(flaw, tag_.view(), reply, now)) release(now);
                });
  }

  // An engine may leave a conflict's records out.
  bool is_only_last(const client::Page& missing) {
    const std::optional<client::Record> record = missing.first();
    if (!record) return true;
    const uint64_t seed = seed_of(record->tag, record->id);
    return missing.size() == 1 && is_data_of(seed, record->data, generator_.scratch()) &&
           rules_.check_latest(shipment_, tag_.view(), *record, seed) == nullptr;
  }

  // Without this, a server that ignored conditions would pass.
  void append_stale(Time began) {
    ++totals().stale_conditions;
    const client::Append append{.tag = tag_.view(), .id = "stale", .if_last = previous_seq_};
    send(generator_.detour(outlet_), append, began, [this](const AppendReply& reply) {
      const Time now = clock_now();
      const bool conflicts = !reply && reply.error().code == client::ErrorCode::kConflict;
      if (conflicts && reply.error().seq == shipment_.last_seq && is_only_last(reply.error().missing))
        return release(now);
      const Flaw flaw = reply || conflicts ? "a stale condition didn't conflict with the last record"
                                           : receive(reply.error(), now);
      passes(flaw, tag_.view(), reply, now);
    });
  }

  // If not, the shipment's state is in doubt, so it is given up, and the function rests.
  template <class T>
  bool passes(Flaw flaw, Bytes tag, const client::Reply<T>& reply, Time now) {
    if (reply && flaw == nullptr) return true;
    if (flaw != nullptr) {
      const bool overtaken = tag == tag_.view() && plan_.may_be_trimmed(shipment_.born_unix_ms, now);
      overtaken ? void(++totals().unchecked_steps) : note_wrong(flaw, tag, reply);
    }
    overlap_.failed = true;
    overlap_.calls_left > 0 ? end_overlapping_call(now) : give_up(now);
    return false;
  }

  void give_up(Time now) {
    shipment_.length = 0;
    job_.end_ageing();
    release(now);
  }

  void release(Time now) {
    const bool goes_on = shipment_.written.count < shipment_.length;
    wake_steps_left_ = goes_on && now < plan_.end ? wake_steps_left_ - 1 : 0;
    if (wake_steps_left_ == 0) hand().give_back(goes_on ? shipment_ : rules_.give_birth(random()));
    rest(now);
  }

  StepsJob& job_;
  ShipmentRules& rules_;
  Shipment shipment_;
  Name tag_;
  Call call_;  // The append's.
  int reads_left_ = 0;
  Replay replay_ = Replay::kNone;
  uint64_t wake_steps_left_ = 0;        // Until then it keeps the shipment.
  std::optional<size_t> record_depot_;  // Of the record that was last sent.
  uint64_t previous_seq_ = 0;
  std::optional<uint64_t> condition_;
  Overlap overlap_;
  std::array<Look, 3> looks_;
};

std::unique_ptr<Function> StepsJob::make_function(Generator& generator) {
  return std::make_unique<StepFunction>(generator, *this);
}

}  // namespace

std::unique_ptr<Job> make_steps_job(const Plan& plan) { return std::make_unique<StepsJob>(plan); }

}  // namespace metalog::bench
