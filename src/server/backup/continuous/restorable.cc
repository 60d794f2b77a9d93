#include "server/backup/continuous/restorable.h"

#include <cerrno>

#include "server/backup/continuous/download.h"
#include "server/sequencer/lifetime/object_terms.h"

namespace metalog::backup {

Result<Restorable> Restorable::find(Bucket& bucket, const PointChoice& choice) {
  const Result<Place> place = read_place(bucket);
  if (!place) return place.failure();
  if (place->lives.empty()) return Failure{"it holds no continuous backup", ENOENT};
  Result<WholePoint> point = choose_point(bucket, *place, choice);
  if (!point) return point.failure();
  Restorable found(bucket, std::move(*point));
  for (const Life& life : place->lives) {
    const auto points = life.is_damaged() ? std::vector<PointName>() : list_points(bucket, life);
    if (!points) return points.failure();
    if (Status read = found.read_later_history(life, *points); !read) return read.failure();
  }
  return found;
}

Result<Restorable> Restorable::of(Bucket& bucket, WholePoint point, bool downloads) {
  Restorable found(bucket, std::move(point));
  found.downloads_ = downloads;
  const auto lives = read_lives(bucket);
  if (!lives) return lives.failure();
  for (const Life& life : *lives) {
    const auto points = life.is_damaged() ? std::vector<PointName>() : list_newest_points(bucket, life);
    if (!points) return points.failure();
    if (Status read = found.read_later_history(life, *points); !read) return read.failure();
  }
  return found;
}

Status Restorable::read_later_history(const Life& life, std::span<const PointName> points) {
  if (!points.empty() && oldest_ms_ == 0) oldest_ms_ = points.back().time_ms;
  for (const PointName& point : points) {
    Result<State> state = read_point(*bucket_, life, point);
    if (!state && !is_missing_or_damaged(state.failure())) return state.failure();
    if (!state) continue;
    const uint64_t time_ms = std::max(point.time_ms, state->time_ms());
    newest_ms_ = std::max(newest_ms_, time_ms);
    const bool goes_on = life.restore == point_.life.restore && continues(*state, point_.state.newest());
    if (life.number == point_.life.number || goes_on) listed_until_ms_ = time_ms;
    newest_states_.push_back(std::move(*state));
    break;
  }
  if (life.number < point_.life.number) return read_stray_erasures(life);
  has_missed_erasures_ |= life.number > point_.life.number && life.misses_erasures;
  has_lost_erasures_ |= life.is_damaged();
  return life.is_damaged() ? Status() : read_erasures(life);
}

// A copier may have gone on listing erasures there for a moment, before it saw the next life.
Status Restorable::read_stray_erasures(const Life& life) {
  const State& state = point_.state;
  if (life.is_damaged() || life.restore != point_.life.restore) return {};
  auto pages = read_pages(*bucket_, life, state.erasures().count());
  if (!pages) return pages.failure();
  std::ranges::copy_if(*pages, std::back_inserter(pages_), [&](const ErasurePage& page) {
    return page.incarnations.reaches(state.incarnations().current(), state.index());
  });
  return {};
}

// The heads come first, since a page is written before the heads that count it.
Status Restorable::read_erasures(const Life& life) {
  const bool is_own = life.number == point_.life.number;
  uint64_t needless = is_own ? point_.state.erasures().count() : life.erasures_before;
  uint64_t listed = is_own ? needless : 0;
  LifeReader reader(*bucket_, life);
  for (uint32_t stream = 0; stream < life.streams; ++stream) {
    const Result<const Head*> head = reader.newest_head(stream);
    if (!head) return head.failure();
    if (*head == nullptr) continue;
    listed = std::max(listed, (*head)->erasures);
    if (is_own && downloads_) needless = std::min(needless, (*head)->sweep.swept);
  }
  const Result<uint64_t> newest_page = newest_in(*bucket_, life.erasures_folder());
  if (!newest_page) return newest_page.failure();
  // The page with the point's last erasure ends the reading.
  auto pages = read_pages(*bucket_, life, is_own && !downloads_ && needless > 0 ? needless - 1 : 0);
  if (!pages) return pages.failure();
  has_lost_erasures_ |=
      listed_through(*pages, std::max(needless, life.erasures_before)) < std::max(listed, *newest_page);
  std::ranges::move(*pages, std::back_inserter(pages_));
  return {};
}

void Restorable::add_later_history(OldMetalogs& old, uint64_t unix_ms) const {
  for (const ErasurePage& page : pages_)
    old.read_listed(page.incarnations, page.index, page.first, page.erasures);
  for (const State& state : newest_states_) old.raise_fence(fence_reached_by(state, unix_ms));
}

bool Restorable::strands_erasures() const {
  const Manifest manifest = outline();
  OldMetalogs old(manifest, 0, 0);
  add_later_history(old, 0);
  return !old.folders_with_stranded_erasures().empty();
}

Manifest Restorable::outline() const {
  const State& state = point_.state;
  Manifest manifest{point_.life.cluster, state, std::vector<ShardManifest>(state.shard_count())};
  for (ShardId shard = 0; shard < state.shard_count(); ++shard) {
    const uint64_t size_bytes =
        point_.parts[shard % point_.life.streams].based.kept_bytes(shard / point_.life.streams);
    manifest.shards[shard].log = {{.size_bytes = size_bytes,
                                   .end = state.shard(shard).ordered.length,
                                   .erasures = state.erasures().count()}};
  }
  return manifest;
}

Result<Manifest> Restorable::download(const DownloadOptions& options) const {
  CHECK(downloads_);
  const State& state = point_.state;
  Manifest manifest = outline();
  Erasures erasures;
  for (const ErasurePage& page : pages_) {
    if (!state.has(page.written()) &&
        !page.incarnations.reaches(state.incarnations().current(), state.index()))
      continue;
    for (uint64_t number = page.first; number <= page.last(); ++number) {
      const Erasure& erasure = page.erasures[number - page.first];
      add_erasure(erasures, erasure, state);
      if (number <= state.erasures().compacted()) manifest.erased_tags.push_back({erasure.tag, erasure.upto});
    }
  }
  if (Status status = download_shards(*bucket_, point_, erasures, options, manifest); !status)
    return status.failure();
  return manifest;
}

}  // namespace metalog::backup
