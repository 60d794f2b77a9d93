// The main job: a function catches up on a shipment with strong reads, and then appends one record to it.
#include "bench/load/jobs/exchange.h"
#include "bench/load/jobs/jobs.h"
#include "common/base/hash.h"

namespace metalog::bench {
namespace {

constexpr size_t kLivePerFunction = 10;
constexpr double kDepotReadFraction = 0.1;
constexpr double kReplayFraction = 0.05;
// A shipment takes no more steps once this share of the time that trimming keeps has passed.
constexpr double kRetirementAge = 0.7;

class StepsJob final : public Job {
 public:
  explicit StepsJob(const Plan& plan) : plan_(plan), rules_(plan) {
    const Settings& settings = plan.settings;
    const size_t engines = settings.client.endpoints.size();
    const size_t pools = settings.sticky ? engines : 1;
    while (pools_.size() < pools) {
      const uint64_t seed = hash64(text("pool ", settings.index, ' ', pools_.size()), settings.seed);
      pools_.emplace_back(rules_, std::max<size_t>(kLivePerFunction * settings.functions / pools, 4),
                          hands_off(), seed);
    }
    const size_t batch = std::clamp<size_t>(settings.functions / plan.threads / pools / 8, 1, 32);
    for (size_t thread = 0; thread < plan.threads; ++thread) {
      for (Pool& pool : pools_) hands_.emplace_back(pool, batch);
    }
  }

  std::unique_ptr<Function> make_function(Generator& generator) override;

  Status attend(boost::asio::io_context& context) override {
    if (!hands_off()) return {};
    auto exchange = Exchange::start(context, plan_, rules_, pools_.front());
    if (!exchange) return exchange.failure();
    exchange_ = *exchange;
    return {};
  }

  void finish(Results& results) override {
    if (exchange_) results.totals.handoffs = exchange_->received();
  }

  ShipmentRules& rules() { return rules_; }
  Hand& hand(size_t thread, size_t engine) { return hands_[thread * pools_.size() + engine % pools_.size()]; }

 private:
  bool hands_off() const { return plan_.processes() > 1 && !plan_.settings.sticky; }

  const Plan& plan_;
  ShipmentRules rules_;
  std::deque<Pool> pools_;  // With sticky routing, one for each engine.
  std::vector<Hand> hands_;
  std::shared_ptr<Exchange> exchange_;
};

class StepFunction final : public Function {
 public:
  StepFunction(Generator& generator, StepsJob& job) : Function(generator), job_(job), rules_(job.rules()) {}

 private:
  // One of a step's reads.
  struct Look {
    Call call;
    Prefix seen;  // These two are as in Shipment.
    uint64_t cursor = 0;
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
    shipment_ = hand().take();
    if (shipment_.written.count > 0 && plan_.has_aged(shipment_.born_unix_ms, kRetirementAge, due)) {
      ++totals().shipments_retired;
      // A held one needs a last record for its release.
      shipment_.length = shipment_.written.count + 1;
      if (!plan_.settings.hold) shipment_ = rules_.give_birth(random());
    }
    if (shipment_.written.count == 0) shipment_.born_unix_ms = plan_.unix_ms(due);
    generator_.note_ordered(std::max(shipment_.last_seq, shipment_.cursor));
    tag_ = rules_.tag_of(shipment_);
    reads_left_ = random().chance(0.5) ? 2 : 3;
    replays_ = random().chance(kReplayFraction);
    if (!plan_.settings.overlap) return go_on(due), true;
    overlap_ = {.calls_left = reads_left_ + 1};
    append(due);
    while (reads_left_ > 0) read(looks_[reads_left_ - 1], due);
    return true;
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
    if (random().chance(kDepotReadFraction)) return read_depot(look, now);
    const bool replays = std::exchange(replays_, false);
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
    Flaw flaw = receive(look.call, reply, now, true, [&](const client::Record& record, uint64_t seed) {
      allow_new_record(expected, record);
      return rules_.check_range(expected, tag_.view(), *reply, record, seed);
    });
    if (reply && flaw == nullptr) flaw = ShipmentRules::check_range(expected, *reply);
    if (reply && reply->more && reply->next <= look.cursor) flaw = "the cursor doesn't advance";
    if (!passes(flaw, tag_.view(), reply, now)) return;
    shipment_.seen = look.seen = expected.seen;
    shipment_.cursor = look.cursor = reply->next;
    if (reply->more) return read_news(look, now);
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
    release(now);
  }

  void release(Time now) {
    hand().give_back(shipment_.written.count < shipment_.length ? shipment_ : rules_.give_birth(random()));
    rest(now);
  }

  StepsJob& job_;
  ShipmentRules& rules_;
  Shipment shipment_;
  Name tag_;
  Call call_;  // The append's.
  int reads_left_ = 0;
  bool replays_ = false;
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
