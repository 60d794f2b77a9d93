#include "server/storage/links/link_line.h"

#include <utility>

#include "common/base/check.h"

namespace metalog::storage {
namespace {

// Over all shards. The last append that starts may go beyond it.
constexpr size_t kMostUnderWay = 1024;

}  // namespace

LinkLine::Place::~Place() {
  if (waiting_) {
    line_.waiting_.erase(position_);
    return;
  }
  for (size_t shard = 0; shard < links_.size(); ++shard) line_.under_way_[shard] -= links_[shard];
  line_.changed_ |= !links_.empty();
}

void LinkLine::Place::join(std::vector<uint32_t> links) {
  CHECK(links_.empty());
  links_ = std::move(links);
  line_.under_way_.resize(links_.size());
  position_ = line_.waiting_.insert(line_.waiting_.end(), this);
  waiting_ = line_.changed_ = true;
}

void LinkLine::Place::on_ordered(ShardId shard) {
  if (links_.empty()) return;
  CHECK(!waiting_ && links_[shard] > 0);
  --links_[shard];
  --line_.under_way_[shard];
  line_.changed_ = true;
}

bool LinkLine::advance() {
  if (!std::exchange(changed_, false)) return false;
  const size_t started = waiting_.remove_if([&](Place* place) {
    const std::vector<uint32_t>& links = place->links_;
    for (size_t shard = 0; shard < links.size(); ++shard) {
      if (links[shard] > 0 && under_way_[shard] * links.size() >= kMostUnderWay) return false;
    }
    for (size_t shard = 0; shard < links.size(); ++shard) under_way_[shard] += links[shard];
    place->waiting_ = false;
    return true;
  });
  turns_ += started;
  return started > 0;
}

}  // namespace metalog::storage
