#include "server/storage/index/lookup/block_cache.h"

namespace metalog::tag_index {
namespace {

constexpr size_t kMaxReadsInFlight = 256;
// The allocator is slow for aligned memory.
constexpr size_t kLargestSpareBytes = 16 * kKiB;
constexpr uint64_t kProtectedRounds = 4;

}  // namespace

BlockCache::BlockCache(Disk& disk, size_t capacity_bytes, std::function<void(const Failure&)> on_damage)
    : disk_(disk), capacity_bytes_(capacity_bytes), on_damage_(std::move(on_damage)) {}

void BlockCache::begin_lookup(bool may_load) {
  admitted_ = may_load && (reads_.size() == 0 || size_bytes_ < capacity_bytes_);
}

bool BlockCache::may_load() const { return admitted_ && reads_.size() < kMaxReadsInFlight; }

const BlockCache::Block* BlockCache::find(const Run& run, Region region) {
  const auto found = blocks_.find({run.info.number, region.offset});
  if (found == blocks_.end() || !found->second->is_loaded) return nullptr;
  found->second->round = round_;
  loaded_.splice(loaded_.end(), loaded_, found->second);
  return &*found->second;
}

bool BlockCache::reserve(const Run& run, Region region) {
  const Key key{run.info.number, region.offset};
  if (!may_load() || blocks_.contains(key)) return false;
  blocks_.emplace(key, loading_.insert(loading_.end(), Block{.key = key, .size_bytes = region.size_bytes}));
  size_bytes_ += region.size_bytes;
  return true;
}

BlockCache::Block& BlockCache::mark_loaded(const Run& run, Region region) {
  const auto block = blocks_.at({run.info.number, region.offset});
  block->is_loaded = true;
  block->round = round_;
  loaded_.splice(loaded_.end(), loading_, block);
  return *block;
}

const Summary* BlockCache::summary(Part& part, Section& section) {
  if (!section.summary.signposts.empty()) return &section.summary;
  Run& run = *part.run;
  const Region region = section.summary_region();
  if (const Block* cached = find(run, region)) return cached->summary.get();
  if (!reserve(run, region)) return nullptr;
  start_read(run, region, [this, &run, &part, &section, region](const Mirror& mirror) -> Status {
    Result<Summary> summary = run.parse_summary(section, mirror);
    if (!summary) return summary.failure();
    if (!section.loaded()) install_summary(part, section, *summary);
    mark_loaded(run, region).summary = std::make_unique<Summary>(std::move(*summary));
    return {};
  });
  return nullptr;
}

std::optional<bool> BlockCache::may_hold(Run& run, const StoredFilter& filter, uint64_t hash) {
  const Region piece = filter.piece_for(hash);
  if (const Block* cached = find(run, piece)) return filter.may_hold(cached->bytes, hash);
  if (!reserve(run, piece)) return std::nullopt;
  start_read(run, piece, [this, &run, &filter, piece, hash](const Mirror& mirror) -> Status {
    if (!filter.is_sound(mirror.at(piece), hash)) return run.damaged(piece);
    mark_loaded(run, piece).bytes = mirror.at(piece);
    return {};
  });
  return std::nullopt;
}

bool BlockCache::rules_out(const Run& run, const StoredFilter& filter, uint64_t hash) {
  const Block* cached = filter.empty() ? nullptr : find(run, filter.piece_for(hash));
  return cached != nullptr && !filter.may_hold(cached->bytes, hash);
}

const std::string* BlockCache::block(Run& run, Region region) {
  if (const Block* cached = find(run, region)) return &cached->bytes;
  if (reserve(run, region)) gather(run, region);
  return nullptr;
}

void BlockCache::gather(Run& run, Region block) {
  Region& whole = gathered_.whole;
  if (gathered_.run == &run && (block.offset == whole.end() || block.end() == whole.offset)) {
    whole = {std::min(whole.offset, block.offset), whole.size_bytes + block.size_bytes};
  } else {
    start_gathered();
    gathered_ = {&run, block};
  }
  gathered_.blocks.push_back(block);
}

void BlockCache::start_gathered() {
  if (gathered_.run == nullptr) return;
  const Neighbours neighbours = std::exchange(gathered_, {});
  start_read(*neighbours.run, neighbours.whole,
             [this, neighbours](const Mirror& mirror) { return install(neighbours, mirror); });
}

// The last attempt follows a mending.
void BlockCache::start_read(Run& run, Region region, std::function<Status(const Mirror&)> use, int attempt) {
  if (spare_mirrors_.empty()) spare_mirrors_.push_back(std::make_shared<Mirror>());
  const std::shared_ptr<Mirror> mirror = std::move(spare_mirrors_.back());
  spare_mirrors_.pop_back();
  mirror->cover(region);
  const PendingReads::Id id = reads_.begin();
  auto done = [=, this, held = run.shared_from_this(), use = std::move(use)](Status status) {
    reads_.end(id);
    if (status) status = use(*mirror);
    if (mirror->memory().size() <= kLargestSpareBytes) spare_mirrors_.push_back(mirror);
    if (!status && attempt <= kReadAttempts) return start_read(*held, region, use, attempt + 1);
    ++loads_finished_;
    if (!status) on_damage_(status.failure());
  };
  auto read = [&run, mirror, done = std::move(done)]() mutable {
    run.file->start_read(mirror->offset(), mirror->memory(), std::move(done));
  };
  attempt <= kReadAttempts
      ? read()
      : disk_.start_job([held = run.shared_from_this(), region] { held->mend(region); }, read);
}

Status BlockCache::install(const Neighbours& neighbours, const Mirror& mirror) {
  for (const Region block : neighbours.blocks) {
    if (Status status = neighbours.run->check(block, mirror); !status) return status;
  }
  for (const Region block : neighbours.blocks) mark_loaded(*neighbours.run, block).bytes = mirror.at(block);
  return {};
}

void BlockCache::poll() {
  if (std::exchange(loads_at_round_, loads_finished_) == loads_finished_) return;
  ++round_;
  // The last quarter is room for the next turn's loads.
  while (size_bytes_ > capacity_bytes_ / 4 * 3 && !loaded_.empty() &&
         loaded_.front().round + kProtectedRounds < round_) {
    size_bytes_ -= loaded_.front().size_bytes;
    blocks_.erase(loaded_.front().key);
    loaded_.pop_front();
  }
}

void BlockCache::describe(Health& health) const {
  health.gauge("index_cache_bytes", "Memory for cached blocks of the index.", size_bytes_);
  health.counter("index_reads_total", "Disk reads for lookups in the index.", loads_finished_);
}

}  // namespace metalog::tag_index
