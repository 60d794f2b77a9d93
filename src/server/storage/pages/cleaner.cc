#include "server/storage/pages/cleaner.h"

#include "server/storage/pages/page_store.h"

namespace metalog::storage {
namespace {

constexpr Duration kChoosingInterval = 100ms;
constexpr Duration kIntervalIfShortOfRoom = 5ms;
// A stream may have so many times its live bytes. Then about one head in twelve outlasts its file.
constexpr double kSlack = 2.7;
constexpr double kSlackForRestingHeads = 1.5;
// Of the spare room. Heads are smaller than chunks, but are replaced far more often.
constexpr double kBriefShare = 0.55;
// Each round walks the whole table, so it takes at least this part of a stream.
constexpr uint64_t kRoundsForAStream = 16;
// A round's pages need room while its files are still there.
constexpr uint64_t kRoundsIfShortOfRoom = 32;
constexpr size_t kSlotsInATurn = 4096;
constexpr size_t kEnoughKeys = 512;

}  // namespace

void Cleaner::choose_files() {
  const PageStore& store = context_.page_store;
  const auto heads = static_cast<double>(store.head_bytes(shard_));
  const auto chunks = static_cast<double>(store.chunk_bytes(shard_));
  const double resting =
      heads * static_cast<double>(walked_lasting_bytes_) / static_cast<double>(walked_bytes_ + 1);
  const double spare = (store.slack() - 1) * (heads + chunks);
  // If the live pages alone are too many, both streams shrink alike.
  const auto fitting = [&](double live, double share) {
    return spare > 0 ? live + share * spare : live * store.slack();
  };
  const double brief = std::min(kSlack * heads, fitting(heads - resting, kBriefShare));
  newest_lasting_ = 0;
  choose_files(PageStream::kBrief, brief);
  choose_files(PageStream::kLasting,
               std::min(kSlack * chunks + kSlackForRestingHeads * heads, heads + chunks + spare - brief));
}

void Cleaner::choose_files(PageStream stream, double allowed_bytes) {
  const PageStore& store = context_.page_store;
  uint64_t left = 0;
  // The open files count, or a restart or a failover would start a round by closing them.
  for (const PageFile& file : store.files(shard_)) left += file.stream == stream ? file.size_bytes : 0;
  if (static_cast<double>(left) <= allowed_bytes) return;
  const uint64_t goal = store.is_short_of_room()
                            ? left - std::max<uint64_t>(left / kRoundsIfShortOfRoom, 1)
                            : std::min(static_cast<uint64_t>(allowed_bytes), left - left / kRoundsForAStream);
  for (const PageFile& file : store.closed_files(shard_)) {
    if (file.stream != stream || left <= goal) continue;
    going_.insert(file.number);
    if (stream == PageStream::kLasting) newest_lasting_ = file.number;
    left -= file.size_bytes;
  }
}

bool Cleaner::is_going(const PageSlot& slot) const {
  return going_.contains(slot.head.file) ||
         (slot.oldest_chunk_file != 0 && slot.oldest_chunk_file <= newest_lasting_);
}

void Cleaner::poll(std::vector<uint64_t>& keys) {
  PageStore& store = context_.page_store;
  if (!cursor_) {
    const bool has_cleaned = !going_.empty();
    for (const uint32_t file : std::exchange(going_, {})) store.retire_file(shard_, file);
    if (context_.env.now < choose_at_ && !(has_cleaned && store.is_short_of_room())) return;
    choose_at_ = context_.env.now + (store.is_short_of_room() ? kIntervalIfShortOfRoom : kChoosingInterval);
    choose_files();
    if (going_.empty()) return;
    cursor_ = walked_bytes_ = walked_lasting_bytes_ = 0;
    lasting_.clear();
    for (const PageFile& file : store.files(shard_)) {
      if (file.stream == PageStream::kLasting) lasting_.insert(file.number);
    }
  }
  for (size_t steps = 0; cursor_ && steps < kSlotsInATurn && keys.size() < kEnoughKeys; ++steps) {
    cursor_ = store.scan(shard_, *cursor_, [&](uint64_t key, const PageSlot& slot) {
      ++steps;
      walked_bytes_ += slot.head.size_bytes;
      walked_lasting_bytes_ += lasting_.contains(slot.head.file) ? slot.head.size_bytes : 0;
      if (is_going(slot)) keys.push_back(key);
    });
    if (cursor_ == 0) cursor_.reset();
  }
  if (keys.empty()) context_.wake_at(context_.env.now);
}

}  // namespace metalog::storage
