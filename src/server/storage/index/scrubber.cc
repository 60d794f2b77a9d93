#include "server/storage/index/scrubber.h"

#include "server/storage/index/job.h"

namespace metalog::tag_index {
namespace {

// About 1 MiB a second, so a billion postings take six hours.
constexpr Duration kSectionInterval = 500ms;

Status check(const Run& run, const Section& section) {
  const Region summary = section.summary_region();
  Mirror mirror;
  if (Status status =
          mirror.read(*run.file, {section.info.blocks.offset, summary.end() - section.info.blocks.offset});
      !status) {
    return status;
  }
  for (size_t index = 0; index < section.summary.signposts.size(); ++index) {
    if (Status status = run.check(section.block(index), mirror); !status) return status;
  }
  return run.check(summary, mirror);
}

}  // namespace

Time Scrubber::poll(const Runs& runs) {
  if (reading_ || runs.empty()) return kNever;
  if (env_.now < due_at_) return due_at_;
  due_at_ = env_.now + kSectionInterval;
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
