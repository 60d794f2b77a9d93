#include "server/backup/continuous/life_reader.h"

namespace metalog::backup {
namespace {

using Part = WholePoint::Part;

constexpr uint64_t kRecentHeads = 4;

size_t shards_of(uint32_t stream, const Life& life, const State& state) {
  return (state.shard_count() - stream + life.streams - 1) / life.streams;
}

}  // namespace

Result<const Head*> LifeReader::head_upto(uint32_t stream, uint64_t number) {
  if (const auto known = heads_.find({stream, number}); known != heads_.end())
    return known->second ? &*known->second : nullptr;
  std::optional<Head> found;
  for (std::string name = number == UINT64_MAX ? "" : name_of(number); !found;) {
    if (number_in(name)) {
      Result<Object> object = read_object(bucket_, life_, stream, *number_in(name), Upto::kHead);
      if (!object && !is_missing_or_damaged(object.failure())) return object.failure();
      if (object) found = std::move(object->head);
    }
    if (found) break;
    const auto older = bucket_.list(life_.stream_folder(stream), name, 1);
    if (!older) return older.failure();
    if (older->empty()) break;
    name = older->front();
  }
  heads_[{stream, number}] = std::move(found);
  return head_upto(stream, number);
}

Result<const Head*> LifeReader::last_head_where(uint32_t stream,
                                                const std::function<bool(const Head&)>& holds) {
  Result<const Head*> newest = newest_head(stream);
  if (!newest || *newest == nullptr || holds(**newest)) return newest;
  const Head* last = nullptr;
  // What a standby looks for is among the last few, so those are tried first.
  const uint64_t recent = (*newest)->number - std::min((*newest)->number, kRecentHeads);
  for (uint64_t low = 0, high = (*newest)->number; high > low + 1;) {
    const uint64_t middle = high > recent ? high - 1 : low + (high - low) / 2;
    Result<const Head*> head = head_upto(stream, middle);
    if (!head) return head;
    if (*head != nullptr && !holds(**head)) {
      high = (*head)->number;
    } else {
      low = middle;
      if (*head != nullptr) last = *head;
    }
  }
  return last;
}

bool LifeReader::reaches(uint32_t stream, const Head& head, const State& state) const {
  if (head.shards.size() != shards_of(stream, life_, state)) return false;
  for (size_t place = 0; place < head.shards.size(); ++place) {
    if (head.shards[place].end < state.shard(life_.shard_at(stream, place)).ordered.length) return false;
  }
  return true;
}

Result<bool> LifeReader::is_too_new(const PointName& point, const Test& fits) {
  const Result<State> state = read_point(bucket_, life_, point);
  if (!state) return is_missing_or_damaged(state.failure()) ? Result<bool>(false) : state.failure();
  if (fits && !fits(*state)) return true;
  for (uint32_t stream = 0; stream < life_.streams; ++stream) {
    const Result<const Head*> head = newest_head(stream);
    if (!head) return head.failure();
    if (*head == nullptr || !(*head)->has_bases() || !reaches(stream, **head, *state)) return true;
  }
  return false;
}

Result<std::optional<Part>> LifeReader::part_of(uint32_t stream, const State& state) {
  const std::optional<Part> none;
  const auto based =
      last_head_where(stream, [&](const Head& head) { return head.sealed.index <= state.index(); });
  if (!based) return based.failure();
  if (*based == nullptr || !(*based)->has_bases() ||
      !state.incarnations().reaches((*based)->sealed.incarnation, (*based)->sealed.index))
    return none;
  if (reaches(stream, **based, state)) return std::optional(Part{**based, (*based)->number});

  const auto behind =
      last_head_where(stream, [&](const Head& head) { return !reaches(stream, head, state); });
  if (!behind) return behind.failure();
  const auto last = *behind == nullptr ? behind : head_upto(stream, (*behind)->number + 1);
  if (!last) return last.failure();
  // A later incarnation may have parted from the point's history, as when copied folders were put back.
  if (*last == nullptr || !reaches(stream, **last, state) ||
      (*based)->shards.size() != (*last)->shards.size() ||
      (*last)->sealed.incarnation != state.incarnations().current())
    return none;
  for (size_t place = 0; place < (*last)->shards.size(); ++place) {
    const ShardHead& before = (*based)->shards[place];
    const bool was_overtaken = (*last)->shards[place].log_from != before.log_from;
    if (was_overtaken && before.end < state.shard(life_.shard_at(stream, place)).ordered.length) return none;
  }
  return std::optional(Part{**based, (*last)->number});
}

Result<std::optional<WholePoint>> LifeReader::if_whole(const PointName& point) {
  const std::optional<WholePoint> none;
  Result<State> state = read_point(bucket_, life_, point);
  if (!state && !is_missing_or_damaged(state.failure())) return state.failure();
  if (!state) return none;
  std::vector<Part> parts;
  for (uint32_t stream = 0; stream < life_.streams; ++stream) {
    auto part = part_of(stream, *state);
    if (!part) return part.failure();
    if (!*part) return none;
    parts.push_back(std::move(**part));
  }
  return std::optional(WholePoint{life_, point, std::move(*state), std::move(parts)});
}

// One stream may be hours behind, so the points that it hasn't reached are passed over by halving.
Result<std::optional<WholePoint>> LifeReader::newest_whole(std::span<const PointName> points,
                                                           const Test& fits) {
  size_t first = 0;
  for (size_t end = points.size(), tried = 0; first < end; tried = first + (end - first) / 2) {
    const Result<bool> is_ahead = is_too_new(points[tried], fits);
    if (!is_ahead) return is_ahead.failure();
    *is_ahead ? first = tried + 1 : end = tried;
  }
  for (const PointName& point : points.subspan(first)) {
    auto whole = if_whole(point);
    if (!whole || (*whole && (!fits || fits((*whole)->state)))) return whole;
  }
  return std::optional<WholePoint>();
}

}  // namespace metalog::backup
