#include "server/storage/index/upkeep/scrubber.h"

#include <cerrno>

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

Status copy_to(Disk& disk, const std::string& name, const Run& run) {
  const auto file = disk.open(name, {.create = true});
  if (!file) return file.failure();
  const BlockMemory memory = allocate_block_memory(kMiB);
  for (uint64_t offset = 0; offset < run.size_bytes(); offset += kMiB) {
    const size_t size_bytes = std::min<uint64_t>(kMiB, run.size_bytes() - offset);
    Status status = run.file->read(offset, {memory.get(), size_bytes});
    if (status) status = (*file)->write(offset, {memory.get(), size_bytes});
    if (!status) return status;
  }
  const Status status = (*file)->sync();
  return status ? disk.sync_folder() : status;
}

// A file that was removed still reads as long as it is open, but the next boot would miss it. Returns what to
// log.
std::string restore_if_removed(Disk& disk, const Run& run) {
  const std::string name = run_name(run.info.number);
  if (const auto file = disk.open(name, {}); file || file.failure().error_number != ENOENT) return "";
  const Status status = copy_to(disk, name, run);
  if (!status) std::ignore = disk.remove(name);
  return text(name, " was missing, and ", status ? "is written again" : status.failure().message);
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
      env_.disk(),
      [&disk = env_.disk(), run, section = &run->parts[part_].sections[section_]] {
        std::string loss = restore_if_removed(disk, *run);
        return std::pair(std::move(loss), check(*run, *section));
      },
      [this](const std::pair<std::string, Status>& result) {
        const auto& [loss, status] = result;
        reading_ = false;
        if (!loss.empty()) {
          env_.note_damage();
          env_.log(Severity::kWarning, loss);
        }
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
