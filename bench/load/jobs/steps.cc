// The main job: a function catches up on a shipment with strong reads, and then appends one record to it.
#include "bench/load/jobs/exchange.h"
#include "bench/load/jobs/jobs.h"
#include "common/base/hash.h"

namespace metalog::bench {
namespace {

constexpr size_t kLivePerFunction = 10;
constexpr double kDepotReadShare = 0.1;
constexpr double kReplayShare = 0.05;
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
    replays_ = random().chance(kReplayShare);
    go_on(due);
    return true;
  }

  void go_on(Time now) {
    if (reads_left_ == 0) return append(now);
    --reads_left_;
    if (random().chance(kDepotReadShare)) return read_depot(now);
    if (std::exchange(replays_, false)) {
      shipment_.seen = {};
      shipment_.cursor = 0;
      return read_news(now);
    }
    random().chance(0.5) ? read_news(now) : read_latest(now);
  }

  void read_latest(Time began) {
    call_ = send(*outlet_.channel, client::Read::latest(tag_.view()), began, [this](const PageReply& reply) {
      const Time now = clock_now();
      Flaw flaw = receive(call_, reply, now, true, [&](const client::Record& record, uint64_t seed) {
        return rules_.check_latest(shipment_, tag_.view(), record, seed);
      });
      if (reply && flaw == nullptr) flaw = ShipmentRules::check_latest(shipment_, *reply);
      if (passes(flaw, tag_.view(), reply, now)) go_on(now);
    });
  }

  void read_news(Time began) {
    call_ = send(*outlet_.channel, client::Read{.tag = tag_.view(), .after = shipment_.cursor}, began,
                 [this](const PageReply& reply) {
                   const Time now = clock_now();
                   Flaw flaw =
                       receive(call_, reply, now, true, [&](const client::Record& record, uint64_t seed) {
                         return rules_.check_range(shipment_, tag_.view(), *reply, record, seed);
                       });
                   if (reply && flaw == nullptr) flaw = ShipmentRules::check_range(shipment_, *reply);
                   if (reply && reply->more && reply->next <= shipment_.cursor)
                     flaw = "the cursor doesn't advance";
                   if (!passes(flaw, tag_.view(), reply, now)) return;
                   shipment_.cursor = reply->next;
                   reply->more ? read_news(now) : go_on(now);
                 });
  }

  void read_depot(Time began) {
    SharedTags& depots = rules_.depots();
    depot_ = depots.draw(random());
    depot_newest_ = depots.newest(depot_);
    const Name name = depots.name(depot_);
    call_ = send(*outlet_.channel, client::Read::latest(name.view()), began,
                 [this](const PageReply& reply) { on_depot(reply); });
  }

  void on_depot(const PageReply& reply) {
    SharedTags& depots = rules_.depots();
    const Time now = clock_now();
    Flaw flaw = receive(call_, reply, now);
    if (depots.explains(depot_newest_, reply)) return go_on(now);
    if (reply && flaw == nullptr) flaw = depots.check_latest(depot_, depot_newest_, *reply, now);
    if (passes(flaw, depots.name(depot_).view(), reply, now)) go_on(now);
  }

  // A waiting shipment is never released, so the trims overtake it.
  client::Hold hold_of(uint32_t index) const {
    const Settings& settings = plan_.settings;
    if (!settings.hold) return client::Hold::kUnchanged;
    if (index == 0) return client::Hold::kHold;
    const bool ends = index + 1 == shipment_.length && !Random(shipment_.id).chance(settings.waiting_share);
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
    condition_ =
        random().chance(plan_.settings.conditional_share) ? std::optional(previous_seq_) : std::nullopt;
    call_ = send_record(*outlet_.channel, shipment_.written.count, began,
                        [this](const AppendReply& reply) { on_appended(reply); });
  }

  void on_appended(const AppendReply& reply) {
    const Time now = clock_now();
    if (!passes(receive(call_, reply, now), tag_.view(), reply, now)) return;
    shipment_.written = shipment_.written.with(reply->seq);
    shipment_.last_seq = reply->seq;
    shipment_.last_sent_unix_ms = plan_.unix_ms(call_.began);
    rules_.note_last_record(shipment_, record_depot_);
    complete_step(now);
    const double draw = random().fraction();
    if (draw < plan_.settings.resend_share) return resend(now);
    if (draw < plan_.settings.resend_share + plan_.settings.stale_share) return append_stale(now);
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

  // Without this, a server that ignored conditions would pass.
  void append_stale(Time began) {
    ++totals().stale_conditions;
    const client::Append append{.tag = tag_.view(), .id = "stale", .if_last = previous_seq_};
    send(generator_.detour(outlet_), append, began, [this](const AppendReply& reply) {
      const Time now = clock_now();
      const bool conflicts = !reply && reply.error().code == client::ErrorCode::kConflict;
      if (conflicts && reply.error().seq == shipment_.last_seq) return release(now);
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
    shipment_.length = 0;
    release(now);
    return false;
  }

  void release(Time now) {
    hand().give_back(shipment_.written.count < shipment_.length ? shipment_ : rules_.give_birth(random()));
    rest(now);
  }

  StepsJob& job_;
  ShipmentRules& rules_;
  Shipment shipment_;
  Name tag_;
  Call call_;
  int reads_left_ = 0;
  bool replays_ = false;
  size_t depot_ = 0;
  SharedTags::Newest depot_newest_;
  std::optional<size_t> record_depot_;  // Of the record that was last sent.
  uint64_t previous_seq_ = 0;
  std::optional<uint64_t> condition_;
};

std::unique_ptr<Function> StepsJob::make_function(Generator& generator) {
  return std::make_unique<StepFunction>(generator, *this);
}

}  // namespace

std::unique_ptr<Job> make_steps_job(const Plan& plan) { return std::make_unique<StepsJob>(plan); }

}  // namespace metalog::bench
