#include "server/storage/index/upkeep/summary_loader.h"

namespace metalog::tag_index {
namespace {

constexpr size_t kBatchSections = 64;

}  // namespace

SummaryLoader::SummaryLoader(const Runs& runs) {
  for (const auto& run : runs) {
    for (Part& part : run->parts) {
      for (Section& section : part.sections) waiting_.emplace_back(&part, &section);
    }
  }
}

void SummaryLoader::read_batch() {
  Mirror mirror;
  for (auto next = waiting_.rbegin(); next != waiting_.rend() && batch_.size() < kBatchSections; ++next) {
    const auto [part, section] = *next;
    batch_.push_back(part->run->read_summary(*section, mirror));
  }
}

Status SummaryLoader::install_batch() {
  for (Result<Summary>& summary : std::exchange(batch_, {})) {
    if (!summary) return summary.failure();
    const auto [part, section] = waiting_.back();
    install_summary(*part, *section, std::move(*summary));
    waiting_.pop_back();
  }
  if (done()) waiting_.shrink_to_fit();
  return {};
}

}  // namespace metalog::tag_index
