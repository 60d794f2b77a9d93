#include "server/storage/index/summary_loader.h"

namespace metalog::tag_index {
namespace {

constexpr size_t kBatchSections = 64;

}  // namespace

SummaryLoader::SummaryLoader(const Runs& runs) {
  for (const auto& run : runs) {
    for (Part& part : run->parts) {
      for (Section& section : part.sections) waiting_.emplace_back(run.get(), &section);
    }
  }
}

void SummaryLoader::read_batch() {
  Mirror mirror;
  for (auto next = waiting_.rbegin(); next != waiting_.rend() && batch_.size() < kBatchSections; ++next) {
    const auto [run, section] = *next;
    const Status status = mirror.read(*run->file, section->summary_region());
    batch_.push_back(status ? run->parse_summary(*section, mirror) : status.failure());
  }
}

Status SummaryLoader::install_batch() {
  for (Result<Summary>& summary : std::exchange(batch_, {})) {
    if (!summary) return summary.failure();
    const auto [run, section] = waiting_.back();
    install_summary(*run, *section, std::move(*summary));
    waiting_.pop_back();
  }
  if (done()) waiting_.shrink_to_fit();
  return {};
}

}  // namespace metalog::tag_index
