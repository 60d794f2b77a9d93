#include "server/storage/witness.h"

#include "common/actor/small_file.h"
#include "server/storage/index/upkeep/job.h"
#include "server/storage/trouble.h"

namespace metalog::storage {
namespace {

constexpr Duration kRetryDelay = 100ms;

FileFormat format_of(const Env& env) {
  return {.magic = 0x5449574d /* "MWIT" */, .version = 1, .cluster = env.cluster};
}

bool covers(const wire::SeenEntry& known, const wire::SeenEntry& entry) {
  return known.incarnation == entry.incarnation && known.index >= entry.index;
}

}  // namespace

wire::SeenEntry Witness::read(Env& env) {
  const Result<std::string> block = read_whole_file(env.disk(), kFile);
  Bytes bytes = block ? Bytes(*block) : Bytes();
  Envelope envelope;
  if (!take_envelope(bytes, envelope) || !check_format(envelope.format, format_of(env), kFile)) return {};
  return decode<wire::SeenEntry>(envelope.content).value_or(wire::SeenEntry());
}

void Witness::on_request(Address from, const wire::Witness& request) {
  if (role_of(from) != Role::kSequencer && role_of(from) != Role::kRelay) return;
  leader_ = request.leader;
  way_ = from;
  if (covers(synced_, request.entry)) return answer();
  if (!covers(wanted_, request.entry)) wanted_ = request.entry;
}

void Witness::poll(IncarnationId anchored) {
  if (is_busy_ || covers(synced_, wanted_) || wanted_.incarnation != anchored || env_.now < retry_at_) return;
  is_busy_ = true;
  file_ ? write() : open();
}

void Witness::answer() { env_.send(way_, wire::Witnessed{synced_, env_.self, leader_, env_.is_congested()}); }

void Witness::open() {
  using Opened = Result<std::shared_ptr<File>>;
  tag_index::start_job(
      env_.disk(),
      [&disk = env_.disk()]() -> Opened {
        Opened file = disk.open(kFile, {.create = true, .direct = true});
        if (Status status = file ? disk.sync_folder() : Status(); !status) return status.failure();
        return file;
      },
      [this](const Opened& file) {
        if (file) file_ = *file;
        finish(file ? Status() : file.failure());
      });
}

// The content lies in one sector, so a power loss leaves the old or the new.
void Witness::write() {
  std::memset(block_.get(), 0, kBlockBytes);
  with_checksum({format_of(env_), encoded(wanted_)}).copy(block_.get(), kBlockBytes);
  file_->start_durable_write(0, {block_.get(), kBlockBytes}, [this, entry = wanted_](const Status& status) {
    finish(status);
    if (!status) return;
    synced_ = entry;
    answer();
  });
}

void Witness::finish(const Status& status) {
  is_busy_ = false;
  note_outcome(env_, "witness a cut", status, problem_);
  if (!status) retry_at_ = env_.now + kRetryDelay;
}

}  // namespace metalog::storage
