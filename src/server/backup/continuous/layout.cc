#include "server/backup/continuous/layout.h"

#include <boost/sort/pdqsort/pdqsort.hpp>
#include <cerrno>
#include <charconv>
#include <deque>
#include <future>
#include <iomanip>

#include "common/actor/file_format.h"
#include "server/storage/holds/held_file.h"

namespace metalog::backup {
namespace {

constexpr size_t kNameDigits = 16;
constexpr size_t kNewestPoints = 64;
// Most heads fit.
constexpr uint64_t kFirstReadBytes = 8 * kKiB;

// A life's own object and a handover's step have the ID zero.
FileFormat format_of(uint64_t life_id) {
  return {.magic = 0x4b55424d /* "MBUK" */, .version = 1, .cluster = ClusterId{life_id}};
}

template <class T>
char* encode_envelope_at(char* const begin, const FileFormat& format, const T& value) {
  char* const end =
      encode_at(encode_at(encode_at(begin, format), static_cast<uint32_t>(encoded_size(value))), value);
  return encode_at(end, hash64(Bytes(begin, end)));
}

// An envelope for each value. All of the log passes through here, so it is copied only once.
template <class... Values>
void wrap(Buffer& out, uint64_t life_id, const Values&... values) {
  char* at = out.extend(((envelope_bytes("") + encoded_size(values)) + ...));
  ((at = encode_envelope_at(at, format_of(life_id), values)), ...);
}

template <class T>
std::string wrapped(uint64_t life_id, const T& value) {
  Buffer out;
  wrap(out, life_id, value);
  return std::string(out.view());
}

Failure damage(const std::string& key) { return {text("the backup's ", key, " is damaged"), EBADMSG}; }

template <class T>
Status unwrap(Bytes& in, uint64_t life_id, const std::string& key, T& value) {
  Envelope envelope;
  if (!take_envelope(in, envelope) || envelope.format.cluster != ClusterId{life_id}) return damage(key);
  if (Status known = check_format(envelope.format, format_of(life_id), "the backup"); !known) return known;
  return take(envelope.content, value) && envelope.content.empty() ? Status() : damage(key);
}

Result<Stored> fetch(Bucket& bucket, const std::string& key, uint64_t first_bytes) {
  Result<Stored> stored = bucket.get(key, first_bytes);
  if (stored || stored.failure().error_number != ENOENT) return stored;
  return Failure{text("the backup's ", key, " is missing"), ENOENT};
}

template <class T>
Result<T> read_wrapped(Bucket& bucket, uint64_t life_id, const std::string& key) {
  const Result<Stored> stored = fetch(bucket, key, Bucket::kWhole);
  if (!stored) return stored.failure();
  Bytes bytes = stored->bytes;
  T value;
  if (Status status = unwrap(bytes, life_id, key, value); !status) return status.failure();
  return value;
}

// How many bytes so many envelopes take, or at least how many it takes to learn more.
uint64_t size_of_envelopes(Bytes bytes, size_t count) {
  uint64_t end = 0;
  for (; count > 0 && end <= bytes.size(); --count) end += envelope_bytes(bytes.substr(end));
  return end;
}

std::string life_key(uint64_t number) { return text(kLivesFolder, '/', name_of(number)); }
std::string page_key(const Life& life, uint64_t first) {
  return text(life.erasures_folder(), '/', name_of(first));
}

std::string step_key(IncarnationId of_restore, uint64_t number) {
  return text("handovers/", format_restore_id(of_restore), '-', number);
}

Result<std::vector<PointName>> points_among(const Result<std::vector<std::string>>& names) {
  if (!names) return names.failure();
  std::vector<PointName> points;
  for (const std::string& name : *names) {
    if (const std::optional<PointName> point = PointName::from(name)) points.push_back(*point);
  }
  return points;
}

bool take_number(Bytes& in, uint64_t& number, int base) {
  const auto [end, error] = std::from_chars(in.begin(), in.end(), number, base);
  in.remove_prefix(end - in.begin());
  if (in.starts_with('-')) in.remove_prefix(1);
  return error == std::errc();
}

}  // namespace

std::string name_of(uint64_t number) {
  return text(std::hex, std::setfill('0'), std::setw(kNameDigits), ~number);
}

std::optional<uint64_t> number_in(Bytes name) {
  uint64_t inverse = 0;
  Bytes rest = name;
  return take_number(rest, inverse, 16) && name_of(~inverse) == name ? std::optional(~inverse) : std::nullopt;
}

bool is_missing_or_damaged(const Failure& failure) {
  return failure.error_number == ENOENT || failure.error_number == EBADMSG;
}

Status create_life(Bucket& bucket, const Life& life) {
  return create(bucket, life_key(life.number), wrapped(0, life));
}

Result<Life> read_life(Bucket& bucket, uint64_t number) {
  Result<Life> life = read_wrapped<Life>(bucket, 0, life_key(number));
  const bool is_sound =
      life ? life->number == number && life->streams > 0 : life.failure().error_number != EBADMSG;
  return is_sound ? life : Life{.number = number, .misses_erasures = true};
}

Result<std::vector<Life>> read_lives(Bucket& bucket) {
  const auto names = list_all(bucket, kLivesFolder);
  if (!names) return names.failure();
  std::vector<Life> lives;
  for (const std::string& name : *names) {
    if (!number_in(name)) continue;
    const Result<Life> life = read_life(bucket, *number_in(name));
    if (!life) return life.failure();
    lives.push_back(*life);
  }
  std::ranges::reverse(lives);
  return lives;
}

Status put_page(Bucket& bucket, const Life& life, const ErasurePage& page) {
  return bucket.put(page_key(life, page.first), wrapped(life.id, page), "");
}

Result<ErasurePage> read_page(Bucket& bucket, const Life& life, uint64_t first) {
  Result<ErasurePage> page = read_wrapped<ErasurePage>(bucket, life.id, page_key(life, first));
  return page && (page->first != first || page->erasures.empty()) ? damage(page_key(life, first)) : page;
}

Result<std::vector<ErasurePage>> read_pages(Bucket& bucket, const Life& life, uint64_t known) {
  std::deque<uint64_t> listed;
  std::optional<std::string> after = "";
  std::deque<std::future<Result<ErasurePage>>> ahead;
  const auto launch = bucket.reads_ahead() > 0 ? std::launch::async : std::launch::deferred;
  std::vector<ErasurePage> pages;
  // Steady erasures leave a hundred thousand pages in a day, and most callers need only the last few.
  while (after || !listed.empty() || !ahead.empty()) {
    if (after && listed.empty()) {
      const auto names = bucket.list(life.erasures_folder(), *after, Bucket::kMostListed);
      if (!names) return names.failure();
      after = names->size() == Bucket::kMostListed ? std::optional(names->back()) : std::nullopt;
      for (const std::string& name : *names) {
        if (number_in(name)) listed.push_back(*number_in(name));
      }
    }
    for (; !listed.empty() && ahead.size() <= std::min(pages.size(), bucket.reads_ahead());
         listed.pop_front())
      ahead.push_back(std::async(launch, read_page, std::ref(bucket), std::cref(life), listed.front()));
    if (ahead.empty()) continue;
    Result<ErasurePage> page = ahead.front().get();
    ahead.pop_front();
    if (!page && !is_missing_or_damaged(page.failure())) return page.failure();
    if (!page) continue;
    pages.push_back(std::move(*page));
    if (pages.back().first <= known + 1 && pages.back().last() > known) break;
  }
  std::ranges::reverse(pages);
  return pages;
}

uint64_t listed_through(const std::vector<ErasurePage>& pages, uint64_t known) {
  for (const ErasurePage& page : pages) {
    if (page.first <= known + 1) known = std::max(known, page.last());
  }
  return known;
}

std::string PointName::name() const {
  return text(name_of(served_ms), '-', name_of(index.value), '-', tail, '-', time_ms);
}

std::optional<PointName> PointName::from(Bytes name) {
  PointName point;
  Bytes rest = name;
  if (!take_number(rest, point.served_ms, 16) || !take_number(rest, point.index.value, 16) ||
      !take_number(rest, point.tail.value, 10) || !take_number(rest, point.time_ms, 10))
    return std::nullopt;
  point.served_ms = ~point.served_ms;
  point.index.value = ~point.index.value;
  return point.name() == name ? std::optional(point) : std::nullopt;
}

Status put_point(Bucket& bucket, const Life& life, const PointName& point, Bytes snapshot) {
  return create(bucket, text(life.points_folder(), '/', point.name()), wrapped(life.id, snapshot));
}

Result<State> read_point(Bucket& bucket, const Life& life, const PointName& point) {
  const std::string key = text(life.points_folder(), '/', point.name());
  const auto snapshot = read_wrapped<std::string>(bucket, life.id, key);
  if (!snapshot) return snapshot.failure();
  Result<State> state = State::from_snapshot(*snapshot);
  if (!state) return state.failure().error_number == EPROTO ? state : damage(key);
  return state->index() == point.index && state->shard_count() >= life.streams ? state : damage(key);
}

Result<std::vector<PointName>> list_points(Bucket& bucket, const Life& life, uint64_t served_ms) {
  return points_among(list_all(bucket, life.points_folder(), name_of(served_ms)));
}

Result<std::vector<PointName>> list_newest_points(Bucket& bucket, const Life& life) {
  return points_among(bucket.list(life.points_folder(), "", kNewestPoints));
}

Status create_step(Bucket& bucket, IncarnationId of_restore, const HandoverStep& step) {
  return create(bucket, step_key(of_restore, step.number), wrapped(0, step));
}

Result<HandoverStep> read_step(Bucket& bucket, IncarnationId of_restore, uint64_t number) {
  const std::string key = step_key(of_restore, number);
  Result<HandoverStep> step = read_wrapped<HandoverStep>(bucket, 0, key);
  return step && (step->number != number || step->kind > HandoverStep::Kind::kDecided) ? damage(key) : step;
}

bool Head::has_bases() const { return std::ranges::count(shards, 0U, &ShardHead::base_object) == 0; }

uint64_t Head::kept_bytes(size_t place) const {
  const ShardHead& shard = shards[place];
  return shard.base_bytes + (shard.merged_to > shard.base ? shard.merged_bytes : 0) + shard.log_bytes -
         needed.log_bytes_before[place];
}

TagHashes tags_in(const std::vector<Chunk>& chunks, ClusterId cluster) {
  const TagHasher hasher{cluster, kForgeableTagHash};
  TagHashes hashes;
  storage::Entry entry;
  const auto add_entries = [&](Bytes rest) {
    while (!rest.empty() && take_entry(rest, entry)) {
      if (entry.is_record() || entry.kind == storage::EntryKind::kLink)
        hashes.push_back(short_hash(hasher(entry.record.tag)));
    }
  };
  for (const Chunk& chunk : chunks) {
    if (chunk.kind == ChunkKind::kLog) {
      for (const Batch& batch : decode<std::vector<Batch>>(chunk.body).value_or(std::vector<Batch>()))
        add_entries(batch.entries);
    } else if (chunk.kind == ChunkKind::kHeld) {
      std::string copies = chunk.body;
      storage::edit_copies(copies, chunk.end.value - copies.size(), [&](SeqNum, std::span<char> content) {
        add_entries({content.data(), content.size()});
      });
    }
  }
  boost::sort::pdqsort_branchless(hashes.begin(), hashes.end());
  hashes.erase(std::unique(hashes.begin(), hashes.end()), hashes.end());
  return hashes;
}

void encode_object(Buffer& out, const Life& life, const Object& object) {
  wrap(out, life.id, object.head, object.tags, object.chunks);
}

Result<Object> read_object(Bucket& bucket, const Life& life, uint32_t stream, uint64_t number, Upto part) {
  const std::string key = life.object_key(stream, number);
  uint64_t wanted_bytes = part == Upto::kChunks ? Bucket::kWhole : kFirstReadBytes;
  Result<Stored> stored = fetch(bucket, key, wanted_bytes);
  while (stored && part != Upto::kChunks && stored->bytes.size() == wanted_bytes) {
    wanted_bytes = size_of_envelopes(stored->bytes, part == Upto::kHead ? 1 : 2);
    if (wanted_bytes <= stored->bytes.size()) break;
    stored = fetch(bucket, key, wanted_bytes);
  }
  if (!stored) return stored.failure();
  Object object{.version = std::move(stored->version)};
  Bytes bytes = stored->bytes;
  Status status = unwrap(bytes, life.id, key, object.head);
  if (status && part >= Upto::kTags) status = unwrap(bytes, life.id, key, object.tags);
  if (status && part >= Upto::kChunks) status = unwrap(bytes, life.id, key, object.chunks);
  if (!status) return status.failure();
  const Head& head = object.head;
  if (head.number != number || head.needed.log_bytes_before.size() != head.shards.size()) return damage(key);
  return object;
}

Result<uint64_t> newest_in(Bucket& bucket, const std::string& folder) {
  for (std::string after;;) {
    const auto names = bucket.list(folder, after, 1);
    if (!names) return names.failure();
    if (names->empty()) return uint64_t{0};
    after = names->front();
    if (const std::optional<uint64_t> number = number_in(after)) return *number;
  }
}

}  // namespace metalog::backup
