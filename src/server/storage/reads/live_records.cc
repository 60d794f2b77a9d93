#include "server/storage/reads/live_records.h"

#include <algorithm>
#include <bit>
#include <boost/container/static_vector.hpp>
#include <utility>

#include "common/base/memory.h"

namespace metalog::storage {
namespace {

// A window is as much growth of the log as its newest part holds.
constexpr uint64_t kTicksPerWindow = 16;
constexpr uint16_t kLiveTicks = kTicksPerWindow / 2;
constexpr uint64_t kDemandWindows = 4;
// A queue's tag is live for good, but nobody reads its old records.
constexpr uint16_t kMaxUnreadTicks = 8 * kTicksPerWindow;
// These bound the copying when more is live than fits.
constexpr size_t kRenewalsPerRecord = 6;
constexpr size_t kMaxRenewalsSaved = 4096;
constexpr size_t kBytesPerNote = 128;
constexpr size_t kBytesPerOwner = 256;
constexpr size_t kCarriedAtOnce = 128;
constexpr size_t kReloadedAtOnceBytes = kMiB;

}  // namespace

LiveRecords::LiveRecords(Env& env, Log& log, size_t recent_bytes, size_t memory_bytes)
    : disk_(env.disk()),
      log_(log),
      recent_bytes_(std::max<size_t>(recent_bytes, kTicksPerWindow)),
      enabled_(memory_bytes > 0),
      owner_mask_(std::bit_floor(std::clamp<size_t>(memory_bytes / kBytesPerOwner, 1, 1 << 24)) - 1),
      ring_(memory_bytes),
      places_(env, memory_bytes),
      touched_at_(owner_mask_ + 1) {}

bool LiveRecords::is_live(uint32_t owner) const { return ticks_since(touched_at_[owner]) <= kLiveTicks; }

bool LiveRecords::touch(const TagKey& tag) {
  return ticks_since(std::exchange(touched_at_[owner_of(tag)], tick_)) <= kLiveTicks;
}

void LiveRecords::on_settled(std::span<const TaggedPosting> postings, bool read_here) {
  if (!enabled_) return;
  for (const auto& [tag, posting] : read_here ? postings : postings.first(0)) {
    if (posting.id_hash != 0) touch(tag);
  }
  if (notes_.size() > recent_bytes_ / kBytesPerNote) return;
  for (const auto& [tag, posting] : postings) {
    if (posting.id_hash == 0 || posting.location.size_bytes > RecordRing::kMaxEntryBytes) continue;
    Note& note = notes_.emplace_back();
    note.position = posting.location.position;
    note.size_bytes = posting.location.size_bytes;
    note.owner = owner_of(tag);
  }
}

void LiveRecords::on_replay(Location oldest) {
  const uint64_t end = log_.end_position();
  if (oldest.position + recent_bytes_ / 2 < end) demand_ends_ = end + kDemandWindows * recent_bytes_;
}

void LiveRecords::keep(const TagKey& tag, Location location, Bytes entry) {
  if (!enabled_ || entry.size() > RecordRing::kMaxEntryBytes) return;
  store({location.position, location.size_bytes, owner_of(tag)}, entry);
}

void LiveRecords::poll() {
  const uint64_t end = log_.end_position();
  tick_ = static_cast<uint16_t>(end / (recent_bytes_ / kTicksPerWindow));
  old_before_ = end - std::min<uint64_t>(end, recent_bytes_);
  if (enabled_ && (end < demand_ends_ || reload_)) {
    if (std::function<void()> touch = ring_.next_touch()) disk_.start_job(std::move(touch), [] {});
  }
  for (; !notes_.empty() && notes_.front().position < old_before_; notes_.pop_front()) {
    if (end < demand_ends_) leaving_.push_back(notes_.front());
    if (leaving_.size() == kCarriedAtOnce) carry_leaving();
  }
  carry_leaving();
  if (!enabled_ || log_.full()) return;
  if (std::vector<Note> earlier = places_.poll(); !earlier.empty()) earlier_ = std::move(earlier);
  while (!reload_ && !earlier_.empty()) start_reload();
}

void LiveRecords::clear() {
  ring_.clear();
  if (reload_) reload_->notes = {};
}

void LiveRecords::start_reload() {
  if (reloaded_ == earlier_.size()) return std::vector<Note>().swap(earlier_);
  const size_t first = reloaded_;
  size_t size_bytes = 0;
  while (reloaded_ < earlier_.size() && size_bytes < kReloadedAtOnceBytes)
    size_bytes += earlier_[reloaded_++].size_bytes;
  Reload& reload = *(reload_ = Reload{std::span(earlier_).subspan(first, reloaded_ - first)});
  reload.bytes.resize(size_bytes);
  reload.copies.reserve(reload.notes.size());
  std::vector<Log::Copy*> copies;
  for (char* to = reload.bytes.data(); const Note& note : reload.notes) {
    copies.push_back(&reload.copies.emplace_back(Log::Copy{{note.position, note.size_bytes}, to}));
    to += note.size_bytes;
  }
  if (!log_.start_copying(copies, [this] { end_reload(); })) reload_.reset();
}

// They take only the room that this boot's records leave.
void LiveRecords::end_reload() {
  for (size_t i = 0; i < reload_->notes.size(); ++i) {
    const auto& [position, size_bytes, owner] = reload_->notes[i];
    const Log::Copy& copy = reload_->copies[i];
    if (copy.is_done && size_bytes <= RecordRing::kMaxEntryBytes && ring_.has_room(size_bytes) &&
        ring_.find(position, tick_).empty())
      ring_.push({position, owner & owner_mask_, static_cast<uint16_t>(size_bytes), tick_}, copy.to);
  }
  reload_.reset();
}

// Each loop is tight, so that its cache misses overlap.
void LiveRecords::carry_leaving() {
  for (const Note& note : leaving_) prefetch_memory(&touched_at_[note.owner]);
  std::erase_if(leaving_, [&](const Note& note) { return !is_live(note.owner); });
  for (const Note& note : leaving_) ring_.prefetch(note.position);
  ring_.prefetch_oldest(leaving_.size(), [this](uint32_t owner) { prefetch_memory(&touched_at_[owner]); });
  boost::container::static_vector<Location, kCarriedAtOnce> locations;
  for (const Note& note : leaving_) locations.push_back({note.position, note.size_bytes});
  log_.prefetch(std::span(locations.data(), locations.size()));
  for (const Note& note : leaving_) {
    if (const Bytes entry = log_.read_recent({note.position, note.size_bytes}); !entry.empty())
      store(note, entry);
  }
  leaving_.clear();
}

void LiveRecords::store(const Note& note, Bytes entry) {
  renewals_allowed_ = std::min(renewals_allowed_ + kRenewalsPerRecord, kMaxRenewalsSaved);
  while (!ring_.has_room(entry.size())) {
    const RecordRing::Label& oldest = ring_.oldest();
    if (renewals_allowed_ > 0 && ticks_since(oldest.used_at) <= kMaxUnreadTicks && is_live(oldest.owner)) {
      --renewals_allowed_;
      copied_bytes_total_ += oldest.size_bytes;
      places_.add({oldest.position, oldest.size_bytes, oldest.owner});
      ring_.renew_oldest();
    } else {
      ring_.drop_oldest();
    }
  }
  copied_bytes_total_ += entry.size();
  places_.add(note);
  ring_.push({note.position, note.owner, static_cast<uint16_t>(entry.size()), tick_}, entry.data());
}

void LiveRecords::describe(Health& health) const {
  health.gauge("storage_live_bytes", "Memory for older records of tags that are in use.", ring_.size_bytes());
  health.counter("storage_live_copied_bytes_total", "Bytes copied into or within that memory.",
                 copied_bytes_total_);
}

}  // namespace metalog::storage
