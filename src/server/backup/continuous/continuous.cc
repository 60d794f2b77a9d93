#include "server/backup/continuous/continuous.h"

#include "server/backup/continuous/copier.h"
#include "server/backup/continuous/handover_watch.h"
#include "server/backup/continuous/life_chooser.h"

namespace metalog {
namespace backup {
namespace {

// While the bucket is down, the copier keeps so many that the metalog has dropped.
constexpr uint64_t kMaxUnlistedErasures = 1'000'000;

class ContinuousBackup final : public Actor, private Feed::Listener {
 public:
  ContinuousBackup(Env& env, ContinuousOptions options)
      : env_(env), options_(std::move(options)), feed_(env, {options_.copying.seeds}, *this) {
    if (!options_.node.empty()) shared_.own_node = address_of(Role::kStorage, options_.node);
  }

  void receive(Address from, const Message& message) override {
    if (!feed_.receive(from, message) && copier_) copier_->receive(from, message);
  }

  void lost(Address peer) override { feed_.lost(peer); }

  Time poll() override {
    handover_.poll();
    if (handover_.must_halt() && options_.halt_node) options_.halt_node(handover_.problem());
    if (copier_ && (copier_->is_outdated() || !handover_.may_copy() || chooser_.is_refused())) leave_life();
    is_choosing_ |= !copier_ || !handover_.steps().is_owned_by(feed_.state().incarnations().current());
    if (is_choosing_ && handover_.may_copy()) join_life();
    if (env_.now >= tick_at_) tick();
    shared_.look_at_link();
    const Time next = is_choosing_ ? kNever : copier_->poll();
    // A caller of `erase` may be waiting for that.
    if (env_.now >= report_at_ || (copier_ && copier_->context().listed_erasures != reported_erasures_))
      report();
    return std::min({next, tick_at_, feed_.poll()});
  }

  void describe(Health& /*health*/) const override {}

 private:
  void on_entry(const Change& /*change*/) override { shared_.follow_erasures(); }
  void on_snapshot() override { shared_.follow_erasures(); }

  void leave_life() {
    const Context& context = copier_->context();
    if (!context.loss.empty()) chooser_.give_up(context.life, context.loss);
    copier_.reset();
  }

  void join_life() {
    std::optional<LifeChooser::Choice> choice = chooser_.poll();
    if (!choice) return;
    is_choosing_ = false;
    handover_.resume_from(std::move(choice->steps));
    if (copier_ && copier_->context().life.id == choice->life.id) return;
    copier_.emplace(Context{env_, options_, periods_, *options_.bucket, feed_, shared_, handover_.steps(),
                            choice->life, choice->listed_erasures});
    tick_at_ = env_.now;
  }

  void tick() {
    tick_at_ = env_.now + periods_.tick;
    if (shared_.failure) env_.log(Severity::kWarning, std::exchange(shared_.failure, std::nullopt)->message);
    if (shared_.erasures.weight() > kMaxUnlistedErasures)
      shared_.erasures.compact(feed_.state().erasures().compacted());
    if (!is_choosing_) copier_->tick();
  }

  void report() {
    report_at_ = env_.now + options_.interval / 2;
    wire::BackupReport report{feed_.state().incarnations().current(), options_.node};
    if (is_choosing_) report.problem = chooser_.problem();
    if (copier_) copier_->describe(report);
    if (report.problem.empty() || !handover_.may_copy()) report.problem = handover_.problem();
    reported_erasures_ = report.listed_erasures;
    if (report.problem.empty() != problem_.empty() ||
        (report.problem != problem_ && env_.now >= log_again_at_)) {
      problem_ = report.problem;
      log_again_at_ = env_.now + 1min;
      problem_.empty() ? env_.log(Severity::kInfo, "the backup goes on")
                       : env_.log(Severity::kWarning, "the backup is held up: " + problem_);
    }
    const Address leader = feed_.upstream().leader();
    if (!options_.node.empty() && leader != Address()) env_.send(leader, report);
    if (options_.on_report) options_.on_report(report);
  }

  Env& env_;
  const ContinuousOptions options_;
  const Periods periods_{options_};
  Feed feed_;
  Shared shared_{env_, options_.copying, feed_.state()};
  LifeChooser chooser_{env_, options_, feed_, shared_};
  HandoverWatch handover_{env_, options_, feed_};
  std::optional<Copier> copier_;
  bool is_choosing_ = true;  // A copier rests meanwhile, since the place may no longer be this site's.
  Time tick_at_{};
  Time report_at_{};
  uint64_t reported_erasures_ = 0;
  std::string problem_;  // As last logged.
  Time log_again_at_{};
};

}  // namespace
}  // namespace backup

std::unique_ptr<Actor> make_continuous_backup(Env& env, const ContinuousOptions& options) {
  return std::make_unique<backup::ContinuousBackup>(env, options);
}

}  // namespace metalog
