#include "server/storage/index/upkeep/scrubber.h"

#include "server/storage/index/upkeep/job.h"

namespace metalog::tag_index {
namespace {

// About 1 MiB a second, or more if a pass would take longer than its period.
constexpr Duration kLongestInterval = 500ms;

Duration interval_for(const Runs& runs, Duration period) {
  int64_t sections = 0;
  for (const auto& run : runs) {
    for (const Part& part : run->parts) sections += std::ssize(part.sections);
  }
  return std::min(kLongestInterval, period / std::max<int64_t>(sections, 1));
}

Status check(const Run& run, const Section& section) {
  Mirror mirror;
  const Result<Summary> summary = run.read_section(section, mirror);
  return summary ? Status() : summary.failure();
}

}  // namespace

// Each boot begins somewhere else, so that frequent restarts leave no section out.
Scrubber::Scrubber(Env& env, Duration period, const Runs& runs, std::function<void(const Failure&)> on_damage)
    : env_(env), period_(period), on_damage_(std::move(on_damage)) {
  if (runs.empty()) return;
  Random random(static_cast<uint64_t>(env.boot));
  const Run& run = *runs[random.below(runs.size())];
  if (run.parts.empty()) return;
  run_number_ = run.info.number;
  part_ = random.below(run.parts.size());
  section_ = random.below(run.parts[part_].sections.size());
}

Time Scrubber::poll(const Runs& runs) {
  if (reading_ || runs.empty()) return kNever;
  if (env_.now < due_at_) return due_at_;
  due_at_ = env_.now + interval_for(runs, period_);
  const std::shared_ptr<Run> run = advance(runs);
  if (!run) return due_at_;

  reading_ = true;
  start_job(
      env_.disk(), [run, section = &run->parts[part_].sections[section_]] { return check(*run, *section); },
      [this](const Status& status) {
        reading_ = false;
        if (!status) on_damage_(status.failure());
      });
  return kNever;
}

std::shared_ptr<Run> Scrubber::advance(const Runs& runs) {
  std::shared_ptr<Run> older;
  for (const auto& run : runs) {
    const uint64_t number = run->info.number;
    if (number < run_number_ && (!older || number > older->info.number)) older = run;
    if (number != run_number_) continue;
    if (++section_ == run->parts[part_].sections.size()) {
      section_ = 0;
      ++part_;
    }
    if (part_ < run->parts.size()) return run;
  }
  run_number_ = older ? older->info.number : UINT64_MAX;
  part_ = 0;
  section_ = 0;
  return older;
}

}  // namespace metalog::tag_index
