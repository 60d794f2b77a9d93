#include "server/storage/keeper.h"

#include <algorithm>
#include <cerrno>

#include "server/storage/index/upkeep/job.h"
#include "server/storage/trouble.h"
#include "server/storage/witness_file.h"

namespace metalog::storage {
namespace {

constexpr Duration kRetryDelay = 100ms;
// A leader that asks during a longer write is told to wait. Commands wait with it, and those that replace
// this node must get through in the end if its disk never answers.
constexpr Duration kSlowWrite = 50ms;
constexpr Duration kEndlessWrite = 1min;
// A full disk that copies on write refuses even to overwrite. An election may need that write, and a trim the
// election, so this file then gives way.
constexpr const char* kSpareFile = "witnessed-spare";

FileFormat format_of(const Env& env) {
  return {.magic = 0x50454b4d /* "MKEP" */, .version = 1, .cluster = env.cluster};
}

}  // namespace

bool Keeper::receive(Address from, const Message& message) {
  if (role_of(from) != Role::kSequencer && role_of(from) != Role::kRelay) return false;
  if (const auto request = message.as<wire::Keep>()) {
    if (is_open() && !is_foreign(request->history)) keep(from, *request);
    if (is_only_slow() && !is_foreign(request->history))
      confirm({{from, request->leader}}, wire::kStillWriting, record_.is_blank);
    if (!problem_.empty()) confirm({{from, request->leader}}, wire::kCannotWrite, record_.is_blank);
  } else if (const auto ask = message.as<wire::AskKept>()) {
    askers_[from] = *ask;
    if (is_open() && !is_foreign(ask->history)) raise_era(ask->era);
  } else {
    return false;
  }
  is_needed_ = true;
  return true;
}

bool Keeper::is_only_slow() const {
  return !has_failed_ && busy_since_ <= env_.now - kSlowWrite && busy_since_ > env_.now - kEndlessWrite;
}

// This disk was left out of a restore, or the sender's was.
bool Keeper::is_foreign(uint64_t history) const {
  return history != 0 && record_.history != 0 && history != record_.history;
}

void Keeper::keep(Address way, const wire::Keep& keep) {
  leaders_[way] = keep.leader;
  const auto is_malformed = [](Bytes entry) { return entry.size() <= kEntryHeaderBytes; };
  if (keep.entries.empty() || std::ranges::any_of(keep.entries, is_malformed)) return;
  const wire::LogEnd end{header_of(keep.entries.back()).term, keep.first + (keep.entries.size() - 1)};
  // An end that it took from a State came without entries.
  if (end < record_.end || (end == record_.end && !record_.entries.empty())) return;

  std::vector<std::string>& entries = record_.entries;
  const uint64_t replaced = record_.end.index.value + 1 - keep.first.value;
  size_t staying = replaced < entries.size() ? entries.size() - replaced : 0;
  if (staying > 0 && !verify_entry(keep.entries.front(), header_of(entries[staying - 1]).hash)) staying = 0;
  // It has missed some that no sequencer may have after a power cut. The leader will send them again.
  if (!keep.is_whole && (staying == 0 || keep.first.value > keep.commit.value + 1 + staying)) return;
  entries.resize(staying);
  entries.insert(entries.end(), keep.entries.begin(), keep.entries.end());

  auto oldest = entries.end();
  for (size_t size_bytes = 0; oldest != entries.begin(); --oldest) {
    size_bytes += encoded_size(*std::prev(oldest));
    const bool is_committed = end.index.value <= keep.commit.value + (entries.end() - oldest);
    if (size_bytes > wire::kWitnessedBytes && is_committed) break;
  }
  entries.erase(entries.begin(), oldest);
  record_.history = keep.history;
  record_.end = end;
  raise_era(wire::era_of(end.term));
  is_changed_ = true;
}

void Keeper::raise_era(uint64_t era) {
  is_changed_ |= era > record_.era;
  record_.era = std::max(record_.era, era);
}

void Keeper::follow(const State& state) {
  if (state.version() < kThirdClusterVersion) return;
  is_needed_ = is_registered_ = true;
  const uint64_t history = state.panel().history;
  if (!is_open() || (has_followed_ && (history == 0 || history == record_.history))) return;
  if (is_foreign(history)) record_ = {.generation = record_.generation};
  if (history != 0) record_.history = history;
  if (const wire::LogEnd end{state.term(), state.index()}; end > record_.end) {
    record_.end = end;
    record_.entries.clear();
  }
  raise_era(wire::era_of(state.term()));
  record_.is_blank = false;
  has_followed_ = is_changed_ = true;
}

Time Keeper::poll() {
  if (!is_needed_ || busy_since_ != kNever) return kNever;
  if (env_.now < retry_at_) return retry_at_;
  if (!is_open()) {
    open();
  } else if (is_changed_ || std::ranges::count(files_, nullptr) > 0) {
    write();
  } else {
    answer();
  }
  return kNever;
}

void Keeper::confirm(const Leaders& leaders, const wire::LogEnd& end, bool is_blank) {
  for (const auto& [way, leader] : leaders) {
    env_.frames.hurry(way);
    env_.send(way, wire::Kept{leader, env_.self, end, is_blank});
  }
}

void Keeper::answer() {
  confirm(std::exchange(leaders_, {}), record_.end, record_.is_blank);
  for (const auto& [asker, ask] : std::exchange(askers_, {})) {
    wire::TellKept tell{ask.asker, ask.round, true, ask.era};
    if (!is_foreign(ask.history)) tell = {ask.asker, ask.round, record_.is_blank, record_.era, record_.end};
    if (tell.end > ask.end) tell.entries.assign(record_.entries.begin(), record_.entries.end());
    env_.send(asker, tell);
  }
}

// A file that can't be read may be sound, and so may one of another cluster. So only a loop that the metalog
// has registered gives those up.
Result<Keeper::Opened> Keeper::open_files(Disk& disk, const FileFormat& format, bool may_give_up) {
  Opened opened;
  bool has_lost_one = false;
  for (size_t place = 0; place < kFiles.size(); ++place) {
    const char* name = kFiles[place];
    const Result<WitnessFileContent> content = read_witness_file(disk, name, format);
    if (!content) {
      if (!may_give_up) return content.failure();
      // If it could be read again, its generation would hide the next records.
      if (Status status = disk.remove(name); !status) return status.failure();
      has_lost_one = true;
      continue;
    }
    for (const std::string& copy : content->copies) {
      std::optional<Record> record = decode<Record>(copy);
      if (record && record->generation > opened.record.generation) opened.record = std::move(*record);
    }
    has_lost_one |= content->is_lost;
    if (content->is_lost) continue;
    // The last boot may have died before what it wrote was durable.
    auto file = open_witness_file(disk, name);
    if (!file) return file.failure();
    if (!content->has_bad_sector) opened.files[place] = std::move(*file);
  }
  // The file stays lost until a record that says so has taken its place.
  opened.record.is_blank |= has_lost_one;
  try_to_reserve(disk, kSpareFile);
  if (Status status = disk.sync_folder(); !status) return status.failure();
  return opened;
}

void Keeper::open() {
  busy_since_ = env_.now;
  tag_index::start_job(
      env_.disk(),
      [&disk = env_.disk(), format = format_of(env_), may_give_up = is_registered_] {
        return open_files(disk, format, may_give_up);
      },
      [this](Result<Opened> opened) {
        finish(opened ? Status() : opened.failure());
        if (!opened) return;
        files_ = std::move(opened->files);
        record_ = std::move(opened->record);
        synced_ = encoded(record_);
      });
}

void Keeper::write() {
  ++record_.generation;
  std::string content = encoded(record_);
  std::string bytes = witness_file_bytes(format_of(env_), content);
  const size_t place = record_.generation % kFiles.size();
  is_changed_ = false;
  busy_since_ = env_.now;
  auto on_written = [this, place, content = std::move(content), leaders = std::exchange(leaders_, {}),
                     end = record_.end, is_blank = record_.is_blank](const Status& status) mutable {
    finish(status);
    if (!status) {
      // The record may have outgrown a full disk. It answers again once it can write the one before.
      record_ = decode<Record>(synced_).value();
      has_followed_ = false;
      is_changed_ = true;
      if (status.failure().error_number != ENOSPC) return files_[place].reset();
      env_.disk().start_job([&disk = env_.disk()] { std::ignore = disk.remove(kSpareFile); }, [] {});
      return;
    }
    if (has_failed_) has_failed_ = end <= decode<Record>(synced_).value().end;
    synced_ = std::move(content);
    confirm(leaders, end, is_blank);
  };
  if (files_[place] == nullptr) return renew(place, std::move(bytes), std::move(on_written));
  write_in_place(*files_[place], bytes, std::move(on_written));
}

void Keeper::write_in_place(File& file, Bytes bytes, File::Callback done) {
  if (bytes.size() > memory_bytes_) memory_ = allocate_block_memory(memory_bytes_ = bytes.size());
  bytes.copy(memory_.get(), bytes.size());
  file.start_durable_write(0, {memory_.get(), bytes.size()}, std::move(done));
}

void Keeper::renew(size_t place, std::string bytes, File::Callback done) {
  tag_index::start_job(
      env_.disk(),
      [&disk = env_.disk(), place, bytes = std::move(bytes)] {
        return renew_witness_file(disk, kFiles[place], bytes);
      },
      [this, place, done = std::move(done)](Result<std::shared_ptr<File>> file) {
        if (file) files_[place] = *file;
        done(file ? Status() : file.failure());
      });
}

void Keeper::finish(const Status& status) {
  busy_since_ = kNever;
  note_outcome(env_, "witness the metalog", status, problem_);
  if (status) return;
  has_failed_ = true;
  retry_at_ = env_.now + kRetryDelay;
}

}  // namespace metalog::storage
