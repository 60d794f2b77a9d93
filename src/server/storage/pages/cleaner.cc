#include "server/storage/pages/cleaner.h"

#include "server/storage/pages/page_store.h"

namespace metalog::storage {
namespace {

constexpr Duration kChoosingInterval = 100ms;
// A stream may have so many times its live bytes. Then about one head in twelve outlasts its file.
constexpr double kSlack = 2.7;
constexpr double kSlackIfShortOfRoom = 1.5;
// Each round walks the whole table, so it takes at least this part of a stream.
constexpr uint64_t kRoundsForAStream = 16;
constexpr size_t kSlotsInATurn = 4096;
constexpr size_t kEnoughKeys = 64;

}  // namespace

// The table doesn't say which stream a head is in. Those that rest are taken to be the part that the brief
// one can't have.
void Cleaner::choose_files() {
  const PageStore& store = context_.page_store;
  const std::vector<PageFile> files = store.closed_files(shard_);
  const double slack = store.is_short_of_room() ? kSlackIfShortOfRoom : kSlack;
  const auto heads = static_cast<double>(store.head_bytes(shard_));
  const auto chunks = static_cast<double>(store.chunk_bytes(shard_));
  for (const auto& [stream, allowed] :
       {std::pair(PageStream::kBrief, slack * heads),
        std::pair(PageStream::kLasting, slack * chunks + kSlackIfShortOfRoom * heads)}) {
    uint64_t left = 0;
    // The open files count, or a restart or a failover would start a round by closing them.
    for (const PageFile& file : store.files(shard_)) left += file.stream == stream ? file.size_bytes : 0;
    if (static_cast<double>(left) <= allowed) continue;
    const uint64_t goal = std::min(static_cast<uint64_t>(allowed), left - left / kRoundsForAStream);
    for (const PageFile& file : files) {
      if (file.stream != stream || left <= goal) continue;
      going_.insert(file.number);
      if (stream == PageStream::kLasting) newest_lasting_ = file.number;
      left -= file.size_bytes;
    }
  }
}

void Cleaner::poll(std::vector<uint64_t>& keys) {
  PageStore& store = context_.page_store;
  if (!cursor_) {
    for (const uint32_t file : std::exchange(going_, {})) store.retire_file(shard_, file);
    if (context_.env.now < choose_at_) return;
    choose_at_ = context_.env.now + kChoosingInterval;
    newest_lasting_ = 0;
    choose_files();
    if (going_.empty()) return;
    cursor_ = 0;
  }
  for (size_t steps = 0; cursor_ && steps < kSlotsInATurn && keys.size() < kEnoughKeys; ++steps) {
    cursor_ = store.scan(shard_, *cursor_, [&](uint64_t key, const PageSlot& slot) {
      ++steps;
      const bool has_going_chunk = slot.oldest_chunk_file != 0 && slot.oldest_chunk_file <= newest_lasting_;
      if (has_going_chunk || going_.contains(slot.head.file)) keys.push_back(key);
    });
    if (cursor_ == 0) cursor_.reset();
  }
  if (keys.empty()) context_.wake_at(context_.env.now);
}

}  // namespace metalog::storage
