#include "server/storage/index/block_cache.h"

namespace metalog::tag_index {
namespace {

constexpr size_t kMaxReadsInFlight = 256;
constexpr uint64_t kProtectedRounds = 4;

}  // namespace

BlockCache::BlockCache(size_t capacity_bytes, std::function<void(const Failure&)> on_damage)
    : capacity_bytes_(capacity_bytes), on_damage_(std::move(on_damage)) {}

void BlockCache::begin_lookup() { admitted_ = reads_.size() == 0 || size_bytes_ < capacity_bytes_; }

bool BlockCache::may_load() const { return admitted_ && reads_.size() < kMaxReadsInFlight; }

bool BlockCache::summary(Run& run, Section& section) {
  if (section.loaded()) return true;
  if (section.loading || !may_load()) return false;
  section.loading = true;
  start_read(run, section.summary_region(), [&run, &section](const Mirror& mirror) -> Status {
    Result<Summary> summary = run.parse_summary(section, mirror);
    if (!summary) return summary.failure();
    install_summary(run, section, std::move(*summary));
    return {};
  });
  return false;
}

const std::string* BlockCache::block(Run& run, const Section& section, size_t index) {
  const Region region = section.block(index);
  const Key key{run.info.number, region.offset};
  if (const auto found = blocks_.find(key); found != blocks_.end()) {
    Block& block = *found->second;
    if (block.bytes.empty()) return nullptr;
    block.round = round_;
    loaded_.splice(loaded_.end(), loaded_, found->second);
    return &block.bytes;
  }
  if (may_load()) {
    blocks_.emplace(key, loading_.insert(loading_.end(), Block{key}));
    size_bytes_ += region.size_bytes;
    gather(run, section, index);
  }
  return nullptr;
}

void BlockCache::gather(Run& run, const Section& section, size_t index) {
  if (gathered_.section == &section && index == gathered_.end) {
    ++gathered_.end;
  } else if (gathered_.section == &section && index + 1 == gathered_.begin) {
    --gathered_.begin;
  } else {
    start_gathered();
    gathered_ = {&run, &section, index, index + 1};
  }
}

void BlockCache::start_gathered() {
  if (gathered_.run == nullptr) return;
  const Neighbours neighbours = std::exchange(gathered_, {});
  const uint64_t offset = neighbours.section->block(neighbours.begin).offset;
  start_read(*neighbours.run, {offset, neighbours.section->block(neighbours.end - 1).end() - offset},
             [this, neighbours](const Mirror& mirror) { return install(neighbours, mirror); });
}

void BlockCache::start_read(Run& run, Region region, std::function<Status(const Mirror&)> use, int attempt) {
  auto mirror = std::make_shared<Mirror>();
  mirror->cover(region);
  const PendingReads::Id id = reads_.begin();
  run.file->start_read(mirror->offset(), mirror->memory(),
                       [=, this, held = run.shared_from_this(), use = std::move(use)](Status status) {
                         reads_.end(id);
                         if (!status && attempt < kReadAttempts)
                           return start_read(*held, region, use, attempt + 1);
                         ++loads_finished_;
                         if (status) status = use(*mirror);
                         if (!status) on_damage_(status.failure());
                       });
}

Status BlockCache::install(const Neighbours& neighbours, const Mirror& mirror) {
  for (size_t index = neighbours.begin; index < neighbours.end; ++index) {
    const Region region = neighbours.section->block(index);
    if (Status status = neighbours.run->check(region, mirror); !status) return status;
    const auto block = blocks_.at({neighbours.run->info.number, region.offset});
    block->bytes = mirror.at(region);
    block->round = round_;
    loaded_.splice(loaded_.end(), loading_, block);
  }
  return {};
}

void BlockCache::poll() {
  if (std::exchange(loads_at_round_, loads_finished_) == loads_finished_) return;
  ++round_;
  // The last quarter is room for the next turn's loads.
  while (size_bytes_ > capacity_bytes_ / 4 * 3 && !loaded_.empty() &&
         loaded_.front().round + kProtectedRounds < round_) {
    size_bytes_ -= loaded_.front().bytes.size();
    blocks_.erase(loaded_.front().key);
    loaded_.pop_front();
  }
}

void BlockCache::describe(Health& health) const {
  health.gauge("index_cache_bytes", "Memory for cached blocks of the index.", size_bytes_);
  health.counter("index_reads_total", "Disk reads for lookups in the index.", loads_finished_);
}

}  // namespace metalog::tag_index
