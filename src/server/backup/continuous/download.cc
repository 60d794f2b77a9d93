#include "server/backup/continuous/download.h"

#include <cerrno>
#include <deque>
#include <future>
#include <thread>

#include "common/base/backoff.h"
#include "server/backup/pieces.h"

namespace metalog::backup {
namespace {

constexpr Duration kPatience = 5min;
constexpr Duration kFirstPause = 100ms;
constexpr unsigned kMaxDoublings = 6;

bool is_worth_repeating(const Result<Object>& object) {
  return !object && object.failure().error_number == ETIMEDOUT;
}

// A download that fails begins anew, so it outwaits a store that is busy.
Result<Object> patiently(const std::function<Result<Object>()>& read) {
  const auto deadline = std::chrono::steady_clock::now() + kPatience;
  for (unsigned failures = 0;; ++failures) {
    Result<Object> object = read();
    if (!is_worth_repeating(object) || std::chrono::steady_clock::now() >= deadline) return object;
    std::this_thread::sleep_for(doubled(kFirstPause, failures, kMaxDoublings));
  }
}

// One shard's chunks, in the order of their objects.
class Assembly {
 public:
  Assembly(ShardId shard, ShardManifest base, Offset merged_to, const State& cut, Disk* folder)
      : shard_(shard),
        base_(std::move(base)),
        merged_to_(std::max(merged_to, base_.base.extent.length)),
        cut_(cut.shard(shard).ordered.length),
        folder_(folder) {
    uint64_t id = 0;
    for (Piece* piece : {&markers_, &held_, &merged_, &log_})
      *piece = {.id = ++id, .erasures = cut.erasures().count()};
    merged_.end = base_.base.extent.length;
    log_.end = merged_to_;
  }

  Status add(const Chunk& chunk) {
    if (chunk.kind == ChunkKind::kLog) {
      const auto batches = decode<std::vector<Batch>>(chunk.body).value_or(std::vector<Batch>());
      const Status merged = add_batches(merged_, batches, merged_to_);
      return merged ? add_batches(log_, batches, cut_) : merged;
    }
    const bool is_held = chunk.kind == ChunkKind::kHeld;
    if (chunk.kind == ChunkKind::kBase ||
        std::ranges::count(is_held ? base_.held : base_.markers, chunk.piece, &Piece::id) == 0)
      return {};
    base_bytes_ += chunk.body.size();
    return write(is_held ? held_ : markers_, chunk.body, chunk.end);
  }

  bool is_whole() const {
    return merged_.end == merged_to_ && log_.end == cut_ && base_bytes_ == base_.size_bytes();
  }

  ShardManifest manifest() const {
    const auto list = [](std::vector<Piece> pieces) {
      std::erase_if(pieces, [](const Piece& piece) { return piece.size_bytes == 0; });
      return pieces;
    };
    return {base_.base, base_.holds, base_.outcomes, list({markers_}), list({held_}), list({merged_, log_})};
  }

 private:
  Status add_batches(Piece& piece, const std::vector<Batch>& batches, Offset upto) {
    std::vector<Batch> wanted;
    Offset end = piece.end;
    for (const Batch& batch : batches) {
      if (batch.first != end || batch.end() > upto) continue;
      wanted.push_back(batch);
      end = batch.end();
    }
    return wanted.empty() ? Status() : write(piece, encoded(wanted), end);
  }

  // Whoever is interrupted downloads again, so nothing is synced.
  Status write(Piece& piece, Bytes body, Offset end) {
    piece.end = end;
    if (folder_ != nullptr) return append_chunk(*folder_, shard_, piece, body, false);
    piece.size_bytes += body.size();
    return {};
  }

  ShardId shard_;
  ShardManifest base_;
  Offset merged_to_;  // The log below this may come after the log above.
  Offset cut_;
  Disk* folder_;
  uint64_t base_bytes_ = 0;
  Piece markers_;
  Piece held_;
  Piece merged_;
  Piece log_;
};

class Download {
 public:
  Download(Bucket& bucket, const WholePoint& point, const Erasures& erasures, const DownloadOptions& options,
           Manifest& manifest)
      : bucket_(bucket),
        point_(point),
        redactor_(erasures, point.state.hasher(point.life.cluster)),
        options_(options),
        manifest_(manifest) {}

  Status run() {
    std::vector<uint32_t> streams;
    for (uint32_t stream = 0; stream < point_.life.streams; ++stream) {
      const size_t before = shards_.size();
      if (Status read = read_bases(stream); !read) return read;
      if (shards_.size() == before) continue;
      streams.push_back(stream);
      total_ += point_.parts[stream].last_object + 1 - point_.parts[stream].based.needed.first_object;
    }
    for (const uint32_t stream : streams) {
      if (Status read = read_objects(stream); !read) return read;
    }
    for (const auto& [shard, assembly] : shards_) {
      if (!assembly.is_whole()) return damage(shard);
      manifest_.shards[shard] = assembly.manifest();
    }
    const SeqNum tail = point_.state.tail();
    std::erase_if(manifest_.erased_tags,
                  [&](const Marker& tag) { return tag.seq == SeqNum() || tag.seq > tail; });
    return {};
  }

 private:
  Failure damage(ShardId shard) const {
    const auto found = losses_.find(shard % point_.life.streams);
    return {text(found == losses_.end() ? "the backup is damaged" : found->second,
                 ", so this point lacks a part of shard ", shard,
                 ". An earlier point may be whole, unless this one has just expired"),
            EBADMSG};
  }

  // An object that can't be had matters only if a shard then lacks something.
  Status take(uint32_t stream, const Result<Object>& object,
              const std::function<Status(const Chunk&)>& visit) {
    if (!object && !is_missing_or_damaged(object.failure())) return object.failure();
    if (!object) {
      losses_.try_emplace(stream, object.failure().message);
      return {};
    }
    for (const Chunk& chunk : object->chunks) {
      if (Status status = visit(chunk); !status) return status;
    }
    return {};
  }

  Status read_bases(uint32_t stream) {
    const std::vector<ShardHead>& heads = point_.parts[stream].based.shards;
    std::map<uint64_t, std::map<ShardId, std::optional<Base>>> by_object;
    for (size_t place = 0; place < heads.size(); ++place) {
      const ShardId shard = point_.life.shard_at(stream, place);
      if (options_.is_wanted(shard)) by_object[heads[place].base_object][shard];
    }
    for (auto& [number, wanted] : by_object) {
      auto& bases = wanted;
      const auto note = [&](const Chunk& chunk) {
        if (chunk.kind == ChunkKind::kBase && bases.contains(chunk.shard))
          bases[chunk.shard] = decode<Base>(chunk.body);
        return Status();
      };
      const auto object = patiently(
          std::bind_front(read_object, std::ref(bucket_), point_.life, stream, number, Upto::kChunks));
      if (Status read = take(stream, object, note); !read) return read;
      for (auto& [shard, base] : bases) {
        if (!base) return damage(shard);
        std::ranges::copy(base->erased_tags, std::back_inserter(manifest_.erased_tags));
        shards_.try_emplace(shard, shard, std::move(base->manifest),
                            heads[shard / point_.life.streams].merged_to, point_.state, options_.folder);
      }
    }
    return {};
  }

  Result<Object> read_wanted(uint32_t stream, uint64_t number) const {
    Result<Object> object = read_object(bucket_, point_.life, stream, number, Upto::kChunks);
    if (!object) return object;
    std::erase_if(object->chunks, [this](const Chunk& chunk) { return !shards_.contains(chunk.shard); });
    for (Chunk& chunk : object->chunks) chunk.body = redacted(chunk.kind, chunk.body, chunk.end, redactor_);
    return object;
  }

  Status read_objects(uint32_t stream) {
    const WholePoint::Part& part = point_.parts[stream];
    const auto launch = bucket_.reads_ahead() > 0 ? std::launch::async : std::launch::deferred;
    std::deque<std::future<Result<Object>>> ahead;
    for (uint64_t next = part.based.needed.first_object; next <= part.last_object || !ahead.empty();
         ahead.pop_front()) {
      for (; next <= part.last_object && ahead.size() <= reads_ahead_; ++next)
        ahead.push_back(std::async(launch, &Download::read_wanted, this, stream, next));
      const auto add = [this](const Chunk& chunk) { return shards_.at(chunk.shard).add(chunk); };
      Result<Object> object = ahead.front().get();
      // On a slow link, each of many reads at once takes longer than a request may.
      if (is_worth_repeating(object)) {
        const uint64_t number = next - ahead.size();
        reads_ahead_ /= 2;
        ahead.resize(1);
        next = number + 1;
        object = patiently([&] { return read_wanted(stream, number); });
      }
      if (Status status = take(stream, object, add); !status) return status;
      if (options_.on_progress) options_.on_progress(++done_, total_);
    }
    return {};
  }

  Bucket& bucket_;
  const WholePoint& point_;
  const storage::Redactor redactor_;
  const DownloadOptions& options_;
  Manifest& manifest_;
  std::map<ShardId, Assembly> shards_;
  std::map<uint32_t, std::string> losses_;  // The first of each stream.
  size_t reads_ahead_ = bucket_.reads_ahead();
  uint64_t done_ = 0;
  uint64_t total_ = 0;
};

}  // namespace

Status download_shards(Bucket& bucket, const WholePoint& point, const Erasures& erasures,
                       const DownloadOptions& options, Manifest& manifest) {
  return Download(bucket, point, erasures, options, manifest).run();
}

}  // namespace metalog::backup
