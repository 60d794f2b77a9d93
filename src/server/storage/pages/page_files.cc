#include "server/storage/pages/page_files.h"

#include <algorithm>

#include "server/storage/trouble.h"

namespace metalog::storage {
namespace {

constexpr uint64_t kMostUnwrittenBytes = 32 * kMiB;
// A file is a small part of its shard's pages, so that cleaning is even, but a loop has few enough.
constexpr uint64_t kFilesPerShard = 16;
constexpr uint64_t kFilesPerLoop = 128;
constexpr uint64_t kSmallFilesPerLoop = 256;
constexpr uint64_t kMostFileBytes = 1024 * kMiB;
// More would fill the loop's queue at the disk, which the log's syncs need too.
constexpr size_t kMostReadsInFlight = 96;
constexpr size_t kKeptReadBytes = 4 * kBlockBytes;
constexpr Duration kRetryDelay = 200ms;

}  // namespace

PageFiles::PageFiles(Env& env, const PageOptions& options)
    : env_(env), format_{env.cluster, options.stripe_bytes} {
  CHECK(options.stripe_bytes % kBlockBytes == 0 && options.stripe_bytes > kBlockBytes);
  for (OpenPageFile& file : open_page_files(env.disk(), may_have_any_)) {
    if (options.are_enabled() && !has_file(file.name.shard, file.name.file.number)) add(std::move(file));
  }
}

void PageFiles::take_over(uint64_t purged, uint64_t ordered) {
  purged_ = std::min(purged, ordered);
  for (auto& [id, shard] : shards_) {
    for (const auto& [number, file] : decltype(shard.files)(shard.files)) {
      if (file->name.purged < purged || file->name.purged > ordered) remove(file);
    }
  }
  if (may_have_any_) ++tidyings_wanted_;
}

const PageFiles::Shared* PageFiles::find(ShardId shard, uint32_t number) const {
  const auto found = shards_.find(shard);
  if (found == shards_.end()) return nullptr;
  const auto file = found->second.files.find(number);
  return file == found->second.files.end() ? nullptr : &file->second;
}

const PageFiles::Shared& PageFiles::add(OpenPageFile file) {
  const auto entry = std::make_shared<Entry>(Entry{std::move(file)});
  Shard& shard = shards_[entry->name.shard];
  entry->end = entry->name.file.size_bytes;
  shard.last_number = std::max(shard.last_number, entry->name.file.number);
  shard.size_bytes += entry->end;
  size_bytes_ += entry->end;
  ++count_;
  may_have_any_ = true;
  if (!entry->handle) uncreated_.push_back(entry);
  return shard.files[entry->name.file.number] = entry;
}

size_t PageFiles::most_content_bytes(size_t home_keys) const {
  return format_.room_bytes() - std::min(format_.room_bytes(), StripeFormat::piece_bytes(0, home_keys));
}

uint64_t PageFiles::full_file_bytes(const Shard& shard) const {
  if (makes_small_files_) return std::min(kMostFileBytes, size_bytes_ / kSmallFilesPerLoop);
  return std::min(kMostFileBytes, std::max(shard.size_bytes / kFilesPerShard, size_bytes_ / kFilesPerLoop));
}

std::optional<PageAddress> PageFiles::append(ShardId id, PageStream stream, Bytes content,
                                             std::span<const uint64_t> home_keys) {
  CHECK(!content.empty());
  if (content.size() > most_content_bytes(home_keys.size()) || unwritten_bytes_ > kMostUnwrittenBytes)
    return std::nullopt;
  const size_t size_bytes = StripeFormat::piece_bytes(content.size(), home_keys.size());
  Shard& shard = shards_[id];
  Shared& file = shard.open[static_cast<size_t>(stream)];
  if (file && file->end % format_.stripe_bytes + size_bytes > format_.room_bytes()) {
    end_stripe(file);
    if (file->end >= full_file_bytes(shard)) file.reset();
  }
  if (!file && shard.last_number == UINT32_MAX) return std::nullopt;
  if (!file) file = add({{id, {shard.last_number + 1, stream, env_.random.next()}, purged_}});
  const auto offset = static_cast<uint32_t>(file->end);
  file->stripe_keys.insert(file->stripe_keys.end(), home_keys.begin(), home_keys.end());
  const uint32_t check = format_.write_piece(extend(file, size_bytes), content, home_keys);
  return PageAddress{file->name.file.number, offset, static_cast<uint32_t>(size_bytes), check};
}

bool PageFiles::append_raw(ShardId id, const PageFile& info, Bytes blocks) {
  if (blocks.empty() || blocks.size() % kBlockBytes != 0 || info.number == 0 ||
      info.size_bytes + blocks.size() > UINT32_MAX || unwritten_bytes_ > kMostUnwrittenBytes)
    return false;
  const Shared* found = find(id, info.number);
  const bool is_known = found != nullptr && (*found)->name.file.id == info.id;
  if (info.size_bytes != (is_known ? (*found)->end : 0)) return false;
  if (found != nullptr && !is_known) remove(Shared(*found));
  const Shared file = is_known ? *found : add({{id, info, purged_}});
  if (Shared& open = shards_[id].open[static_cast<size_t>(file->name.file.stream)]; open == file)
    open.reset();
  for (seal(file); !blocks.empty(); seal(file)) {
    const Bytes part = blocks.substr(0, format_.stripe_bytes - file->end % format_.stripe_bytes);
    part.copy(extend(file, part.size()), part.size());
    blocks.remove_prefix(part.size());
  }
  return true;
}

// An extent never crosses the end of a stripe.
char* PageFiles::extend(const Shared& file, size_t size_bytes) {
  if (file->unwritten.empty()) with_unwritten_.push_back(file);
  if (file->unwritten.empty() || file->unwritten.back().ticket != 0) {
    file->unwritten.push_back(
        {file->end, allocate_block_memory(format_.stripe_bytes - file->end % format_.stripe_bytes)});
  }
  Extent& extent = file->unwritten.back();
  CHECK(extent.offset % format_.stripe_bytes + extent.size_bytes + size_bytes <= format_.stripe_bytes);
  file->end += size_bytes;
  shards_[file->name.shard].size_bytes += size_bytes;
  size_bytes_ += size_bytes;
  unwritten_bytes_ += size_bytes;
  return extent.memory.get() + std::exchange(extent.size_bytes, extent.size_bytes + size_bytes);
}

void PageFiles::end_stripe(const Shared& file) {
  const size_t used_bytes = file->end % format_.stripe_bytes;
  const uint64_t offset = file->end - used_bytes;
  char* rest = extend(file, format_.stripe_bytes - used_bytes);
  std::memset(rest, 0, format_.room_bytes() - used_bytes);
  format_.write_filter(rest + format_.room_bytes() - used_bytes, offset, file->stripe_keys);
  file->stripe_keys.clear();
  seal(file);
}

// No block is written twice, so a power cut tears only what is new, and a sweep needn't mind the writer.
void PageFiles::seal(const Shared& file) {
  if (file->unwritten.empty() || file->unwritten.back().ticket != 0) return;
  const size_t padding_bytes = padded_to_blocks(file->end) - file->end;
  std::memset(extend(file, padding_bytes), 0, padding_bytes);
  file->unwritten.back().ticket = ++tickets_;
  write(file);
}

uint64_t PageFiles::flush(std::optional<ShardId> shard) {
  for (const Shared& file : with_unwritten_) {
    if (!shard || file->name.shard == *shard) seal(file);
  }
  return tickets_;
}

bool PageFiles::has_flushed(uint64_t ticket) const {
  return std::ranges::none_of(with_unwritten_, [&](const Shared& file) {
    return file->unwritten.front().ticket != 0 && file->unwritten.front().ticket <= ticket;
  });
}

void PageFiles::write(const Shared& file) {
  if (file->is_writing || !file->handle || file->unwritten.empty() || file->unwritten.front().ticket == 0)
    return;
  file->is_writing = true;
  const Extent& extent = file->unwritten.front();
  file->handle->start_durable_write(
      extent.offset, {extent.memory.get(), extent.size_bytes}, [this, file](const Status& status) {
        file->is_writing = false;
        if (file->is_removed) return;
        failed_files_ += status ? 0 : 1;
        if (!status) return remove(file);
        const size_t size_bytes = file->unwritten.front().size_bytes;
        on_written(file->name.shard, file->name.file, {file->unwritten.front().memory.get(), size_bytes});
        file->name.file.size_bytes += size_bytes;
        written_bytes_ += size_bytes;
        unwritten_bytes_ -= size_bytes;
        file->unwritten.pop_front();
        file->unwritten.empty() ? void(std::erase(with_unwritten_, file)) : write(file);
      });
}

void PageFiles::start_read(ShardId shard, PageAddress address, size_t lead_bytes, ReadDone done) {
  const Shared* file = find(shard, address.file);
  if (file == nullptr || address.size_bytes == 0 || address.size_bytes > format_.room_bytes())
    return done({});
  for (const Extent& extent : (*file)->unwritten) {
    if (address.offset < extent.offset || address.offset >= extent.offset + extent.size_bytes) continue;
    // `done` may remove the file.
    const Shared kept = *file;
    return hand_over({address.file, extent.offset, {extent.memory.get(), extent.size_bytes}}, address, done);
  }
  const bool is_lasting = (*file)->name.file.stream == PageStream::kLasting;
  lead_bytes = is_lasting ? std::min<size_t>(lead_bytes, address.offset % format_.stripe_bytes) : 0;
  read(*file, address.offset - lead_bytes, lead_bytes + address.size_bytes, address, std::move(done));
}

// `done` may start a read that ends at once.
void PageFiles::hand_over(const AtHand& at_hand, PageAddress piece, const ReadDone& done) {
  const AtHand outer = std::exchange(at_hand_, at_hand);
  done(read_at_hand(piece));
  at_hand_ = outer;
}

Bytes PageFiles::read_at_hand(PageAddress address) const {
  const auto& [file, offset, bytes] = at_hand_;
  if (address.file != file || address.offset < offset || address.offset - offset > bytes.size()) return {};
  return format_.content_of(bytes.substr(address.offset - offset), address.check);
}

void PageFiles::start_raw_read(ShardId shard, uint32_t number, uint64_t offset, size_t size_bytes,
                               ReadDone done) {
  const Shared* file = find(shard, number);
  if (file == nullptr || size_bytes == 0) return done({});
  read(*file, offset, size_bytes, std::nullopt, std::move(done));
}

void PageFiles::read(const Shared& file, uint64_t offset, size_t size_bytes, std::optional<PageAddress> piece,
                     ReadDone done) {
  const uint64_t end = file->name.file.size_bytes;
  if (offset > end || size_bytes > end - offset) return done({});
  if (idle_reads_.empty()) idle_reads_.push_back(&reads_.emplace_back());
  Read& read = *idle_reads_.back();
  idle_reads_.pop_back();
  read.file = file;
  read.offset = offset;
  read.size_bytes = size_bytes;
  read.piece = piece;
  read.done = std::move(done);
  pending_reads_.size() < kMostReadsInFlight ? issue(read) : queued_reads_.push_back(&read);
}

void PageFiles::issue(Read& read) {
  const size_t size_bytes = padded_to_blocks(read.offset % kBlockBytes + read.size_bytes);
  if (size_bytes > read.memory_bytes) read.memory = allocate_block_memory(read.memory_bytes = size_bytes);
  read.sweeps_done = read.file->sweeps_done;
  read.id = pending_reads_.begin();
  read_bytes_ += size_bytes;
  read.file->handle->start_read(read.offset / kBlockBytes * kBlockBytes, {read.memory.get(), size_bytes},
                                [this, &read](const Status& status) { on_read(read, status); });
}

void PageFiles::on_read(Read& read, const Status& status) {
  pending_reads_.end(read.id);
  // The caller stops looking for erased records once the purge has ended, which waits for no read.
  if (read.sweeps_done != read.file->sweeps_done) return issue(read);
  ++loads_finished_;
  if (!queued_reads_.empty()) {
    issue(*queued_reads_.front());
    queued_reads_.pop_front();
  }
  Bytes bytes(read.memory.get() + read.offset % kBlockBytes, read.size_bytes);
  if (!status || read.file->is_removed) bytes = {};
  read.file.reset();
  if (const ReadDone done = std::exchange(read.done, nullptr); read.piece) {
    hand_over({read.piece->file, read.offset, bytes}, *read.piece, done);
  } else {
    done(bytes);
  }
  if (read.memory_bytes > kKeptReadBytes || idle_reads_.size() > 2 * kMostReadsInFlight) read = {};
  idle_reads_.push_back(&read);
}

std::vector<ShardId> PageFiles::shards() const {
  std::vector<ShardId> ids;
  for (const auto& [id, shard] : shards_) {
    if (!shard.files.empty()) ids.push_back(id);
  }
  return ids;
}

std::vector<PageFile> PageFiles::files(ShardId shard, bool only_closed) const {
  std::vector<PageFile> files;
  const auto found = shards_.find(shard);
  if (found == shards_.end()) return files;
  for (const auto& [number, file] : found->second.files) {
    if (!only_closed || std::ranges::count(found->second.open, file) == 0) files.push_back(file->name.file);
  }
  return files;
}

void PageFiles::remove(ShardId shard, uint32_t number) {
  if (const Shared* file = find(shard, number)) remove(Shared(*file));
}

void PageFiles::remove_all(ShardId shard) {
  for (const PageFile& file : files(shard, false)) remove(shard, file.number);
}

ShardId PageFiles::remove_oldest(bool by_bytes) {
  CHECK(count_ > 0);
  const auto& [id, shard] = *std::ranges::max_element(shards_, {}, [&](const auto& it) {
    return std::pair(by_bytes ? it.second.size_bytes : 0, it.second.files.size());
  });
  remove(id, shard.files.begin()->first);
  return id;
}

// Reads and writes in flight keep the entry alive.
void PageFiles::remove(const Shared& file) {
  if (std::exchange(file->is_removed, true)) return;
  Shard& shard = shards_.at(file->name.shard);
  std::ranges::replace(shard.open, file, Shared());
  std::erase(with_unwritten_, file);
  std::erase(uncreated_, file);
  shard.size_bytes -= file->end;
  size_bytes_ -= file->end;
  unwritten_bytes_ -= file->end - file->name.file.size_bytes;
  --count_;
  to_close_.push_back(file->handle);
  ++tidyings_wanted_;
  if (file->is_unswept) {
    --unswept_;
    tidying_for_sweep_ = tidyings_wanted_;
  }
  shard.files.erase(file->name.file.number);
}

// It also tidies, since an old file may have been put back.
void PageFiles::start_sweep(std::vector<uint64_t> home_keys, uint64_t purged) {
  CHECK(unswept_ == 0);
  purged_ = purged;
  if (!may_have_any_) return;
  std::ranges::sort(home_keys);
  erased_keys_ = std::make_shared<const std::vector<uint64_t>>(std::move(home_keys));
  flush();
  for (const auto& [id, shard] : shards_) {
    for (const auto& [number, file] : shard.files) {
      file->is_unswept = true;
      file->sweep_offset = 0;
      file->sweep_end = file->end;
    }
  }
  unswept_ = count_;
  tidying_for_sweep_ = ++tidyings_wanted_;
}

Time PageFiles::poll() {
  if (has_errand_ ||
      (uncreated_.empty() && tidyings_done_ == tidyings_wanted_ && unswept_ == 0 && !on_measured_))
    return kNever;
  if (env_.now < errand_at_) return errand_at_;
  start_errand();
  return kNever;
}

void PageFiles::start_errand() {
  const auto errand = std::make_shared<PageErrand>(
      PageErrand{.format = format_, .erased_keys = erased_keys_, .purged = purged_});
  if (tidyings_done_ < tidyings_wanted_) errand->to_keep.emplace();
  std::vector<Shared> swept;
  for (const auto& [id, shard] : shards_) {
    for (const auto& [number, file] : shard.files) {
      if (errand->to_keep) errand->to_keep->insert(file->name.text());
      if (!file->is_unswept || !file->handle || file->name.file.size_bytes < file->sweep_end) continue;
      errand->sweeps.push_back({*file, file->sweep_offset, file->sweep_end});
      swept.push_back(file);
    }
  }
  // The sweep is waiting for writes.
  if (!errand->to_keep && swept.empty() && uncreated_.empty() && !on_measured_) return;
  for (const Shared& file : uncreated_) errand->to_create.push_back(*file);
  errand->to_close = std::exchange(to_close_, {});
  has_errand_ = true;
  env_.disk().start_job(
      [errand, &disk = env_.disk()] { errand->run(disk); },
      [this, errand, created = std::exchange(uncreated_, {}), swept, tidyings = tidyings_wanted_,
       on_measured = std::exchange(on_measured_, nullptr), own_bytes = size_bytes_ - unwritten_bytes_] {
        if (errand->removal) tidyings_done_ = tidyings;
        on_errand(*errand, created, swept);
        if (on_measured) on_measured(errand->free_bytes + own_bytes);
      });
}

void PageFiles::on_errand(PageErrand& errand, const std::vector<Shared>& created,
                          const std::vector<Shared>& swept) {
  has_errand_ = false;
  if (errand.to_keep) note_outcome(env_, "remove a file of pages", errand.removal, problem_);
  if (!errand.removal) errand_at_ = env_.now + kRetryDelay;
  const auto give_up = [this](const Shared& file) {
    ++failed_files_;
    errand_at_ = env_.now + kRetryDelay;
    remove(file);
  };
  for (size_t i = 0; i < created.size(); ++i) {
    const Shared& file = created[i];
    if (file->is_removed) continue;
    file->handle = std::move(errand.to_create[i].handle);
    file->handle ? write(file) : give_up(file);
  }
  for (size_t i = 0; i < swept.size(); ++i) {
    const Shared& file = swept[i];
    const PageErrand::Sweep& sweep = errand.sweeps[i];
    if (sweep.has_failed) give_up(file);
    file->sweep_offset = sweep.offset;
    if (file->is_removed || sweep.offset < sweep.end) continue;
    file->name.purged = sweep.file.name.purged;
    file->is_unswept = false;
    ++file->sweeps_done;
    --unswept_;
  }
}

void PageFiles::describe(Health& health) const {
  if (!problem_.empty()) health.problem = problem_;
  health.gauge("storage_page_files", "Files of tag pages.", count_);
  health.counter("storage_page_reads_total", "Reads of tag pages from the disk.", loads_finished_);
  health.counter("storage_page_read_bytes_total", "Bytes of those reads.", read_bytes_);
  health.counter("storage_page_written_bytes_total", "Bytes written to files of tag pages.", written_bytes_);
  health.counter("storage_page_failed_files_total", "Files of tag pages given up after an error of the disk.",
                 failed_files_);
}

}  // namespace metalog::storage
