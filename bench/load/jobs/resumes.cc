// Cold resumes by themselves: each step replays another cold shipment of an aged log, and appends nothing.
#include <atomic>

#include "bench/load/jobs/jobs.h"
#include "bench/load/jobs/shipments_file.h"

namespace metalog::bench {
namespace {

// A resume that times out begins again, as a workflow's would, until it has had so many attempts.
constexpr int kAttempts = 6;

class ResumeJob final : public Job {
 public:
  explicit ResumeJob(const Plan& plan) : plan_(plan), rules_(plan) {}

  Status prepare() override {
    auto loaded = ShipmentsFile::load(plan_, rules_);
    if (!loaded) return loaded.failure();
    shipments_ = std::move(*loaded);
    const Settings& settings = plan_.settings;
    for (Shipment& shipment : shipments_) {
      const uint32_t count = shipment.written.count;
      if (count >= settings.least_records && count <= settings.most_records &&
          rules_.is_cold(shipment, plan_.tail_at_start) &&
          (settings.focus_shards.empty() || plan_.in_focus(rules_.tag_of(shipment).view()))) {
        chosen_.push_back(&shipment);
      }
    }
    if (chosen_.empty()) return Failure{"no such shipment is cold"};
    const size_t wanted = std::min(settings.replays > 0 ? settings.replays : SIZE_MAX, chosen_.size());
    Random random(settings.seed);
    for (size_t i = 0; i < wanted; ++i) std::swap(chosen_[i], chosen_[i + random.below(chosen_.size() - i)]);
    chosen_.resize(wanted);
    return {};
  }

  std::unique_ptr<Function> make_function(Generator& generator) override;

  // The file then says that the resumed shipments are no longer cold.
  Status finish(Results& /*results*/) override {
    return ShipmentsFile::save(plan_, rules_, std::move(shipments_));
  }

  const ShipmentRules& rules() const { return rules_; }
  Shipment* take() {
    const size_t index = next_.fetch_add(1, std::memory_order_relaxed);
    return index < chosen_.size() ? chosen_[index] : nullptr;
  }

 private:
  const Plan& plan_;
  ShipmentRules rules_;
  std::vector<Shipment> shipments_;
  std::vector<Shipment*> chosen_;
  std::atomic<size_t> next_ = 0;
};

class ResumeFunction final : public Function {
 public:
  ResumeFunction(Generator& generator, ResumeJob& job) : Function(generator), job_(job) {}

 private:
  bool begin_step(Time due) override {
    shipment_ = job_.take();
    if (shipment_ == nullptr) return false;
    generator_.note_ordered(plan_.tail_at_start);
    tag_ = job_.rules().tag_of(*shipment_);
    attempts_ = 0;
    replay(due);
    return true;
  }

  void replay(Time began) {
    ++attempts_;
    replayed_ = *shipment_;
    replayed_.seen = {};
    replayed_.cursor = 0;
    read_page(began);
  }

  void read_page(Time began) {
    call_ = send(*outlet_.channel, client::Read{.tag = tag_.view(), .after = replayed_.cursor}, began,
                 [this](const PageReply& reply) { on_page(reply); });
  }

  void on_page(const PageReply& reply) {
    const Time now = clock_now();
    Flaw flaw = receive(call_, reply, now, true, [&](const client::Record& record, uint64_t seed) {
      return job_.rules().check_range(replayed_, tag_.view(), *reply, record, seed);
    });
    if (reply && flaw == nullptr) flaw = ShipmentRules::check_range(replayed_, *reply);
    if (flaw != nullptr) return note_wrong(flaw, tag_.view(), reply), rest(now);
    if (!reply) return attempts_ < kAttempts ? replay(now) : rest(now);
    replayed_.cursor = reply->next;
    if (reply->more) return read_page(now);
    *shipment_ = replayed_;
    complete_cold_resume(now);
    complete_step(now);
    rest(now);
  }

  ResumeJob& job_;
  Shipment* shipment_ = nullptr;
  Shipment replayed_;
  Name tag_;
  Call call_;
  int attempts_ = 0;
};

std::unique_ptr<Function> ResumeJob::make_function(Generator& generator) {
  return std::make_unique<ResumeFunction>(generator, *this);
}

}  // namespace

std::unique_ptr<Job> make_resume_job(const Plan& plan) { return std::make_unique<ResumeJob>(plan); }

}  // namespace metalog::bench
