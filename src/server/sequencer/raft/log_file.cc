#include "server/sequencer/raft/log_file.h"

#include <algorithm>
#include <cerrno>
#include <tuple>

#include "common/actor/file_format.h"

namespace metalog::raft {
namespace {

constexpr uint32_t kMagic = 0x5145534d;  // "MSEQ"
constexpr uint32_t kVersion = 6;
constexpr uint32_t kOldestVersion = 1;  // Older ones only lack some kinds of entries, and a snapshot's end.
constexpr size_t kMaxWritesInFlight = 4;
constexpr int kReadAttempts = 4;
constexpr size_t kMostBadSectors = 16;  // Each may take seconds.

// On disk a u64 checksum of it comes first, and zeros follow up to the next block.
struct Chunk {
  uint32_t magic = kMagic;
  uint32_t version = kVersion;
  ClusterId cluster{};
  uint64_t generation = 0;  // Counts checkpoints.
  uint64_t nonce = 0;       // Drawn at each checkpoint, since a crash can make a generation repeat.
  Bytes body;
};

size_t stored_size(const Chunk& chunk) { return padded_to_blocks(sizeof(uint64_t) + encoded_size(chunk)); }

std::span<char> allocate_zeros(BlockMemory& memory, size_t size_bytes) {
  memory = allocate_block_memory(padded_to_blocks(size_bytes));
  std::memset(memory.get(), 0, size_bytes);
  return {memory.get(), size_bytes};
}

std::optional<Chunk> take_chunk(Bytes& in) {
  Bytes rest = in;
  uint64_t checksum = 0;
  Chunk chunk;
  if (!take(rest, checksum) || !take(rest, chunk)) return std::nullopt;
  if (checksum != hash64(in.substr(sizeof checksum, encoded_size(chunk)))) return std::nullopt;
  in.remove_prefix(std::min(in.size(), stored_size(chunk)));
  return chunk;
}

// The blocks up to the first that can't be read.
Bytes read_prefix(File& file, std::span<char> blocks) {
  size_t size_bytes = blocks.empty() || file.read(0, blocks) ? blocks.size() : 0;
  for (int failures = 0; size_bytes < blocks.size() && failures < kReadAttempts;) {
    const bool read = file.read(size_bytes, blocks.subspan(size_bytes, kBlockBytes)).ok();
    failures = read ? 0 : failures + 1;
    size_bytes += read ? kBlockBytes : 0;
  }
  return {blocks.data(), size_bytes};
}

// Whether these bytes may be the start of a chunk that follows one with this nonce, or of a first one.
bool may_begin_chunk(Bytes in, std::optional<uint64_t> nonce) {
  struct Start {
    uint64_t checksum = 0;
    FileFormat format;
    uint64_t generation = 0;
    uint64_t nonce = 0;
  } start;
  return !take(in, start) || (start.format.magic == kMagic && start.nonce == nonce.value_or(start.nonce));
}

struct Content {
  uint64_t generation = 0;
  std::optional<uint64_t> nonce;
  std::vector<std::string> bodies;
  bool ends_unsound = false;
  bool cut_short = false;  // By a read that failed.
  // Then these are the last chunks in a row behind it, if the file is known to end with them.
  std::vector<std::string> last_row;
  uint64_t last_row_generation = 0;
};

void salvage(Bytes blocks, ClusterId cluster, std::vector<std::string>& bodies) {
  while (!blocks.empty()) {
    const std::optional<Chunk> chunk =
        may_begin_chunk(blocks, std::nullopt) ? take_chunk(blocks) : std::nullopt;
    if (!chunk) blocks.remove_prefix(kBlockBytes);
    if (chunk && chunk->cluster == cluster) bodies.emplace_back(chunk->body);
  }
}

// Takes a file's first chunk, and those that follow it. `whole` says that `rest` goes to the file's end.
Result<Content> take_sequence(Bytes& rest, bool whole, ClusterId cluster) {
  Bytes ahead = rest;
  const std::optional<Chunk> first = take_chunk(ahead);
  if (!first) {
    const bool may_go_on = may_begin_chunk(rest, std::nullopt);
    return Content{.ends_unsound = may_go_on && !rest.empty(), .cut_short = may_go_on && !whole};
  }
  const uint32_t readable = std::clamp(first->version, kOldestVersion, kVersion);
  const Status own = check_format({first->magic, first->version, first->cluster}, {kMagic, readable, cluster},
                                  "the metalog on this disk");
  if (!own) return own.failure();
  Content content{.generation = first->generation, .nonce = first->nonce};
  std::optional<Chunk> chunk = first;
  for (; chunk && chunk->nonce == first->nonce; chunk = take_chunk(ahead)) {
    content.bodies.emplace_back(chunk->body);
    rest = ahead;
  }
  const bool may_go_on = !chunk && may_begin_chunk(rest, first->nonce);
  content.ends_unsound = may_go_on && !rest.empty();
  content.cut_short = may_go_on && !whole;
  return content;
}

// `unread` are offsets in `blocks`. Older generations' chunks may lie further on.
void find_last_row(Bytes blocks, const std::vector<size_t>& unread, ClusterId cluster, Content& content) {
  size_t end = 0;
  uint64_t nonce = 0;
  for (size_t at = unread.front(); at < blocks.size(); at = std::max(at + kBlockBytes, end)) {
    Bytes rest = blocks.substr(at);
    const std::optional<Chunk> chunk = may_begin_chunk(rest, std::nullopt) ? take_chunk(rest) : std::nullopt;
    if (!chunk || chunk->cluster != cluster || chunk->generation < content.last_row_generation) continue;
    if (at != end || chunk->nonce != nonce) content.last_row.clear();
    content.last_row.emplace_back(chunk->body);
    content.last_row_generation = chunk->generation;
    nonce = chunk->nonce;
    end = blocks.size() - rest.size();
  }
  const bool may_go_on = std::ranges::count(unread, end) > 0 ||
                         (end < blocks.size() && may_begin_chunk(blocks.substr(end), nonce));
  if (may_go_on || nonce != content.nonce.value_or(nonce)) content.last_row.clear();
}

// `others` gains the sound chunks that don't follow the file's first.
Result<Content> read_content(File& file, uint64_t size_bytes, ClusterId cluster,
                             std::vector<std::string>& others) {
  BlockMemory memory;
  const std::span<char> blocks = allocate_zeros(memory, size_bytes);
  Bytes rest = read_prefix(file, blocks);
  const size_t prefix_bytes = rest.size();
  Result<Content> content = take_sequence(rest, prefix_bytes == size_bytes, cluster);
  if (!content) return content;
  // What looks like the end may be damage. Checksums reject whatever a failed read leaves.
  std::vector<size_t> unread{prefix_bytes};
  for (size_t at = prefix_bytes + kBlockBytes; at < size_bytes; at += kBlockBytes) {
    if (!file.read(at, blocks.subspan(at, kBlockBytes))) unread.push_back(at);
    if (content->cut_short && unread.size() > kMostBadSectors) return content;
  }
  if (content->cut_short) find_last_row({blocks.data(), size_bytes}, unread, cluster, *content);
  salvage(Bytes(blocks.data(), size_bytes).substr(prefix_bytes - rest.size()), cluster, others);
  return content;
}

// A sync into blocks that exist needs no change to the file system's own records, and no free space.
Status fill_and_sync(File& file, uint64_t from, uint64_t to) {
  BlockMemory memory;
  const std::span<char> zeros = allocate_zeros(memory, std::min(kMiB, to - std::min(from, to)));
  for (; from < to; from += zeros.size()) {
    if (Status status = file.write(from, {zeros.data(), std::min(zeros.size(), to - from)}); !status) {
      return status;
    }
  }
  return file.sync();
}

constexpr Duration kLookInterval = 1s;

std::string name_of(size_t file) { return text("metalog-", file); }

// Null unless the file was missing, and could be made.
std::shared_ptr<File> make_if_missing(Disk& disk, const std::string& name, uint64_t size_bytes) {
  if (const auto found = disk.open(name, {}); found || found.failure().error_number != ENOENT) return nullptr;
  const auto file = disk.open(name, {.create = true, .direct = true});
  if (!file) return nullptr;
  if (fill_and_sync(**file, 0, size_bytes) && disk.sync_folder()) return *file;
  std::ignore = disk.remove(name);
  return nullptr;
}

}  // namespace

LogFile::LogFile(Env& env, size_t file_bytes, std::function<void()> on_durable)
    : env_(env), file_bytes_(padded_to_blocks(file_bytes)), on_durable_(std::move(on_durable)) {}

Result<LogFile::Bodies> LogFile::recover(const std::function<bool(std::span<const std::string>)>& vouch) {
  Bodies bodies;
  std::array<Content, 2> contents;
  for (size_t i = 0; i < files_.size(); ++i) {
    auto file = env_.disk().open(name_of(i), {.create = true, .direct = true});
    if (!file) return file.failure();
    files_[i] = *file;
    const Result<uint64_t> size = files_[i]->size();
    if (!size) return size.failure();
    const uint64_t usable_bytes = *size / kBlockBytes * kBlockBytes;
    Result<Content> content = read_content(*files_[i], usable_bytes, env_.cluster, bodies.others);
    if (!content) return content.failure();
    may_lack_end_ |= usable_bytes < file_bytes_ || content->ends_unsound;
    // What the last boot wrote may read back and not be durable yet.
    if (Status status = fill_and_sync(*files_[i], usable_bytes, file_bytes_); !status)
      return status.failure();
    contents[i] = std::move(*content);
    if (contents[i].generation <= generation_) continue;
    generation_ = contents[i].generation;
    current_ = i;
  }
  if (Status status = env_.disk().sync_folder(); !status) return status.failure();
  for (size_t i = 0; i < files_.size(); ++i) {
    const bool may_be_newest = contents[i].generation == 0 || contents[i].generation == generation_;
    if (!contents[i].cut_short || !may_be_newest) continue;
    has_failed_read_ = true;
    // An unread first block may be a new checkpoint, in front of an older generation's chunks.
    const bool is_newest =
        contents[i].generation > 0 || (generation_ > 0 && contents[i].last_row_generation == generation_ + 1);
    if (is_newest && !contents[i].last_row.empty() && vouch(contents[i].last_row)) continue;
    unreadable_ = voids_other_ = true;
    current_ = 1 - i;
    return Bodies();
  }
  bodies.in_sequence = std::move(contents[current_].bodies);
  std::ranges::move(contents[1 - current_].bodies, std::back_inserter(bodies.others));
  return bodies;
}

bool LogFile::can_write(bool checkpoint) const {
  // A checkpoint overwrites the one before the last, which is needed until the last is durable.
  if (checkpoint && std::ranges::any_of(writes_, &Write::checkpoint)) return false;
  return writes_.size() < kMaxWritesInFlight;
}

void LogFile::write(Bytes body, bool checkpoint) {
  CHECK(can_write(checkpoint) && (checkpoint || !needs_checkpoint()));
  if (std::exchange(voids_other_, false)) void_file(*files_[current_]);
  if (env_.now >= look_at_) look_for_removals();
  if (checkpoint) {
    current_ = 1 - current_;
    if (replacements_[current_]) files_[current_] = std::exchange(replacements_[current_], nullptr);
    ++generation_;
    nonce_ = env_.random.next();
    offset_ = 0;
    limit_ = std::max(file_bytes_, 4 * body.size());
  }
  const Chunk chunk{.cluster = env_.cluster, .generation = generation_, .nonce = nonce_, .body = body};
  Write& write = writes_.emplace_back(Write{.file = files_[current_], .checkpoint = checkpoint});
  const std::span<char> blocks = allocate_zeros(write.memory, stored_size(chunk));
  char* const content = blocks.data() + sizeof(uint64_t);
  const char* const end = encode_at(content, chunk);
  store(blocks.data(), hash64(Bytes(content, end - content)));
  files_[current_]->start_durable_write(offset_, {blocks.data(), blocks.size()},
                                        [this, &write](const Status& status) { finish(write, status); });
  offset_ += blocks.size();
}

// Writes to a file that was removed succeed, but no boot finds them.
void LogFile::look_for_removals() {
  look_at_ = kNever;
  const auto made = std::make_shared<Files>();
  env_.disk().start_job(
      [&disk = env_.disk(), size_bytes = file_bytes_, made] {
        for (size_t i = 0; i < made->size(); ++i) (*made)[i] = make_if_missing(disk, name_of(i), size_bytes);
      },
      [this, made] {
        look_at_ = env_.now + kLookInterval;
        for (size_t i = 0; i < made->size(); ++i) {
          if (!(*made)[i]) continue;
          replacements_[i] = (*made)[i];
          limit_ = 0;
          env_.note_damage();
          env_.log(Severity::kWarning, text(name_of(i), " was missing, and is written again"));
        }
      });
}

// It may have a later generation than this boot knows of, and would pass for the newest at the next.
void LogFile::void_file(File& file) {
  Write& write = writes_.emplace_back(Write{.checkpoint = true, .is_callers = false});
  const std::span<char> block = allocate_zeros(write.memory, kBlockBytes);
  file.start_durable_write(0, {block.data(), block.size()},
                           [this, &write](const Status& status) { finish(write, status); });
}

void LogFile::finish(Write& write, const Status& status) {
  if (!status) return env_.reboot(text("can't write the metalog: ", status.failure().message));
  CHECK(!write.finished);
  write.finished = true;
  while (!writes_.empty() && writes_.front().finished) {
    const bool is_callers = writes_.front().is_callers;
    writes_.pop_front();
    if (is_callers) on_durable_();
  }
}

}  // namespace metalog::raft
