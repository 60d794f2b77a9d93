#include "server/storage/holds/gathering.h"

#include <bit>

namespace metalog::storage {
namespace {

// A turn sorts the places of one request, so even a loop's only pass gets no more.
constexpr uint64_t kMostMemoryBytes = 16 * kMiB;
constexpr uint64_t kLeastMemoryBytes = kKiB;
// Each write has a piece of every batch, and each piece takes a read.
constexpr uint64_t kLeastPieceBytes = 16 * kKiB;
constexpr uint64_t kBatchesOfLittleMemory = 16;
constexpr uint64_t kMemoryOfAnEntryBytes = 64;
constexpr size_t kTurnBytes = 256 * kKiB;
// A pass that is stuck holds the others' sweeps up for this long.
constexpr Duration kPatience = 500ms;

// A batch's two bins follow each other, and come after those of the stretches.
uint64_t notes_bin(size_t batch) { return (uint64_t{1} << 63) + 2 * batch; }
uint64_t entries_bin(size_t batch) { return notes_bin(batch) + 1; }

// It precedes a note or an entry in its bin.
struct Header {
  uint32_t size_bytes;
  uint32_t number;  // An entry's own, or how many entries a note has.
};

template <class T>
size_t append(std::string& bin, const T& fixed, Bytes rest = {}) {
  bin.append(std::bit_cast<std::array<char, sizeof(T)>>(fixed).data(), sizeof(T)).append(rest);
  return sizeof(T) + rest.size();
}

Bytes take(Bytes& bin, Header& header) {
  std::memcpy(&header, bin.data(), sizeof(Header));
  const Bytes content = bin.substr(sizeof(Header), header.size_bytes);
  bin.remove_prefix(sizeof(Header) + content.size());
  return content;
}

size_t memory_for(const Context& context, size_t sharers) {
  const uint64_t least_bytes = context.pass_plan.cheap_bytes();
  const uint64_t loop_bytes = std::clamp(context.log.stored_bytes() / 64, least_bytes, 4 * least_bytes);
  return std::clamp(loop_bytes / sharers, kLeastMemoryBytes, kMostMemoryBytes);
}

uint64_t room_to_spare(const Context& context) { return 2 * context.log.reserve_bytes(); }

// The copies take about as much room again, and the log goes on growing.
size_t most_batches(const Context& context, size_t sharers, size_t memory_bytes) {
  const Log& log = context.log;
  const uint64_t free_bytes = context.held_disk.free_bytes();
  const uint64_t room_bytes = std::min(free_bytes - std::min(free_bytes, room_to_spare(context)),
                                       log.room_bytes() - std::min(log.room_bytes(), log.stored_bytes()));
  return std::min(room_bytes / 4 / sharers / memory_bytes,
                  std::max(memory_bytes / kLeastPieceBytes, kBatchesOfLittleMemory));
}

}  // namespace

Gathering::Gathering(Context& context, size_t sharers, bool may_spill)
    : context_(context),
      memory_bytes_(memory_for(context, sharers)),
      stretch_bytes_(std::max<uint64_t>(memory_bytes_ / 2, kBlockBytes)),
      most_batches_(may_spill ? most_batches(context, sharers, memory_bytes_) : 1),
      spool_(context, memory_bytes_),
      intent_(context.bulk_reader.new_intent()) {}

void Gathering::announce(uint64_t position) { *intent_ = {position, context_.env.now + kPatience}; }

void Gathering::add(Bytes note, std::span<const Location> locations) {
  CHECK(stage_ == Stage::kAdding && !is_full());
  announce(0);
  if (batch_is_full()) {
    batches_.push_back({next_number_});
    batch_bytes_ = 0;
  }
  const Header header{static_cast<uint32_t>(note.size()), static_cast<uint32_t>(locations.size())};
  const size_t note_bytes = append(spool_.tail_of(notes_bin(batches_.size() - 1)), header, note);
  spool_.count(note_bytes + locations.size() * sizeof(Place));
  batches_.back().note_bytes += note_bytes;
  batch_bytes_ += note_bytes;
  for (const auto [position, size_bytes] : locations) {
    append(spool_.tail_of(position / stretch_bytes_), Place{position, size_bytes, next_number_++});
    stretches_[position / stretch_bytes_] += size_bytes + kMemoryOfAnEntryBytes;
    batch_bytes_ += size_bytes + kMemoryOfAnEntryBytes;
  }
}

void Gathering::seal() {
  CHECK(stage_ == Stage::kAdding);
  stage_ = Stage::kSweeping;
  if (spills()) spool_.expect_records();
}

Lookup Gathering::poll() {
  if (spills() && stage_ < Stage::kGiving) {
    if (const Lookup lookup = spool_.spill(room_to_spare(context_)); lookup != Lookup::kReady) return lookup;
  }
  if (stage_ == Stage::kSweeping) {
    if (const Lookup lookup = sweep(); lookup != Lookup::kReady) return lookup;
    stage_ = Stage::kGiving;
    intent_.reset();
  }
  return stage_ == Stage::kGiving && !has_front() ? load_batch() : Lookup::kReady;
}

Lookup Gathering::sweep() {
  // The loop's other passes may start their requests in this turn too, so none reads before the next.
  if (!request_) return stretches_.empty() ? Lookup::kReady : start_request();
  announce(stretches_.empty() ? UINT64_MAX : stretches_.begin()->first * stretch_bytes_);
  if (!request_->done() && context_.bulk_reader.poll(context_.env.now)) context_.wake_at(context_.env.now);
  if (request_->done()) sort_entries();
  return Lookup::kWait;
}

Lookup Gathering::start_request() {
  auto end = std::next(stretches_.begin());
  for (uint64_t size_bytes = stretches_.begin()->second; end != stretches_.end(); ++end) {
    if ((size_bytes += end->second) > memory_bytes_) break;
  }
  std::string bytes;
  if (const Lookup lookup = spool_.take(0, std::prev(end)->first + 1, bytes); lookup != Lookup::kReady)
    return lookup;
  stretches_.erase(stretches_.begin(), end);
  places_.resize(bytes.size() / sizeof(Place));
  std::memcpy(places_.data(), bytes.data(), bytes.size());
  std::vector<Location> locations;
  locations.reserve(places_.size());
  for (const Place& place : places_) locations.push_back({place.position, place.size_bytes});
  request_ = context_.bulk_reader.start(locations);
  sorted_ = 0;
  context_.wake_at(context_.env.now);
  return Lookup::kWait;
}

uint32_t Gathering::end_number(size_t batch) const {
  return batch + 1 < batches_.size() ? batches_[batch + 1].first_number : next_number_;
}

// A stretch's places come by rising number, so a batch's are in a row.
void Gathering::sort_entries() {
  size_t size_bytes = 0;
  while (sorted_ < places_.size() && size_bytes < kTurnBytes) {
    const auto later = std::ranges::upper_bound(batches_, places_[sorted_].number, {}, &Batch::first_number);
    const size_t batch = later - batches_.begin() - 1;
    std::string& bin = spool_.tail_of(entries_bin(batch));
    for (; sorted_ < places_.size() && size_bytes < kTurnBytes; ++sorted_) {
      const uint32_t number = places_[sorted_].number;
      if (number < batches_[batch].first_number || number >= end_number(batch)) break;
      const Bytes entry = request_->entry(sorted_);
      size_bytes += append(bin, Header{static_cast<uint32_t>(entry.size()), number}, entry);
    }
  }
  spool_.count(size_bytes);
  if (sorted_ == places_.size()) request_.reset();
  context_.wake_at(context_.env.now);
}

Lookup Gathering::load_batch() {
  if (next_batch_ == batches_.size()) {
    stage_ = Stage::kDone;
    return Lookup::kReady;
  }
  const Lookup lookup = spool_.take(notes_bin(next_batch_), entries_bin(next_batch_) + 1, batch_);
  if (lookup != Lookup::kReady) return lookup;
  const Batch& batch = batches_[next_batch_];
  notes_ = Bytes(batch_).substr(0, batch.note_bytes);
  entries_.assign(end_number(next_batch_++) - batch.first_number, {});
  given_entries_ = 0;
  for (Bytes rest = Bytes(batch_).substr(batch.note_bytes); !rest.empty();) {
    Header header{};
    const Bytes entry = take(rest, header);
    entries_.at(header.number - batch.first_number) = entry;
  }
  return lookup;
}

Gathering::Order Gathering::front() const {
  Bytes rest = notes_;
  Header header{};
  const Bytes note = take(rest, header);
  return {note, std::span(entries_).subspan(given_entries_, header.number)};
}

void Gathering::pop() {
  Header header{};
  take(notes_, header);
  given_entries_ += header.number;
}

}  // namespace metalog::storage
