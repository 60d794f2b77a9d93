#include "server/backup/folder.h"

#include <cerrno>
#include <set>

#include "common/base/text.h"

namespace metalog::backup {
namespace {

constexpr Bytes kTicketSuffix = ".metalog-claim";
// The first format's name for the unfinished manifest. A user's file may have it too.
constexpr const char* kOldUnfinishedName = "draft";

Status remove_if_there(Disk& disk, const std::string& name) {
  const Status status = disk.remove(name);
  return status || status.failure().error_number == ENOENT ? Status() : status;
}

Failure about_ticket(const Failure& failure) {
  if (failure.error_number != ENOENT && failure.error_number != ESTALE) return failure;
  return {"another backup has taken the folder over, so this one stops", EWOULDBLOCK};
}

std::vector<std::string> pieces_of(const std::optional<Manifest>& manifest) {
  std::vector<std::string> names;
  for (ShardId id = 0; manifest && id < manifest->shards.size(); ++id) {
    const ShardManifest& shard = manifest->shards[id];
    for (size_t number = 0; number < shard.piece_count(); ++number)
      names.push_back(shard.piece(number).name(id));
  }
  return names;
}

}  // namespace

std::string Folder::ticket_name() const { return text(std::hex, id_, '-', tickets_, kTicketSuffix); }

Status Folder::take_over() {
  if (const auto file = disk_.open(ticket_name(), {.create = true}); !file) return file.failure();
  if (Status removed = remove_other_tickets(); !removed) return removed;
  Result<Manifest> finished = read_finished(disk_);
  if (!finished && finished.failure().error_number != ENOENT) return finished.failure();
  if (finished) finished_ = std::move(*finished);
  if (read_manifest(disk_, kOldUnfinishedName)) {
    if (Status renamed = disk_.rename(kOldUnfinishedName, kUnfinishedName); !renamed) return renamed;
  }
  if (Result<Manifest> unfinished = read_manifest(disk_, kUnfinishedName))
    unfinished_ = std::move(*unfinished);
  return {};
}

// A backup makes its next ticket before it uses one up, so one listing may not show all.
Status Folder::remove_other_tickets() {
  for (;;) {
    Result<std::vector<std::string>> names = disk_.list();
    if (!names) return names.failure();
    std::erase_if(*names, [](const std::string& name) { return !name.ends_with(kTicketSuffix); });
    if (std::erase(*names, ticket_name()) == 0) return about_ticket({"", ENOENT});
    if (names->empty()) return {};
    for (const std::string& name : *names) {
      if (Status removed = remove_if_there(disk_, name); !removed) return removed;
    }
  }
}

void Folder::release() { std::ignore = disk_.remove(ticket_name()); }

Status Folder::remove_unnamed_pieces() {
  const Result<std::vector<std::string>> names = disk_.list();
  return names ? remove_unless_named(*names) : names.failure();
}

Status Folder::drop_unfinished() {
  if (Status removed = remove_if_there(disk_, kUnfinishedName); !removed) return removed;
  unfinished_.reset();
  return remove_unnamed_pieces();
}

Status Folder::save_unfinished(Manifest manifest) {
  if (Status replaced = replace_manifest(kUnfinishedName, manifest); !replaced) return replaced;
  return remove_unless_named(pieces_of(std::exchange(unfinished_, std::move(manifest))));
}

Status Folder::finish(Manifest manifest) {
  for (ShardId id = 0; id < manifest.state.shard_count(); ++id) {
    const ShardManifest& shard = manifest.shards[id];
    CHECK(shard.end() == manifest.state.shard(id).ordered.length);
    CHECK(shard.base.max_seq < manifest.state.trims().before);
    CHECK(shard.holds.points.copied_forward <= manifest.state.trims().before);
    CHECK(shard.holds.points.decided <= manifest.state.trims().before);
    CHECK(shard.outcomes.dropped.closed_by <= manifest.state.index());
  }
  // In this order the spare is never the older, and a failure leaves the previous backup in force.
  if (Status replaced = replace_manifest(kSpareName, manifest); !replaced) return replaced;
  if (Status replaced = replace_manifest(kManifestName, manifest); !replaced) return replaced;
  finished_ = std::move(manifest);
  return drop_unfinished();
}

Status Folder::replace_manifest(const std::string& name, const Manifest& manifest) {
  // The pieces' names must outlast a power cut that the manifest outlasts.
  if (Status synced = disk_.sync_folder(); !synced) return synced;
  const std::string used = ticket_name();
  const auto file = disk_.open(used, {});
  if (!file) return about_ticket(file.failure());
  Status status = (*file)->resize(0);
  if (status) status = (*file)->write(0, encode_manifest(manifest));
  if (status) status = (*file)->sync();
  if (!status) return about_ticket(status.failure());
  // The next ticket counts only if this one is still there to be renamed.
  ++tickets_;
  const auto next = disk_.open(ticket_name(), {.create = true});
  status = next ? disk_.rename(used, name) : next.failure();
  if (status) return disk_.sync_folder();
  release();
  --tickets_;
  return about_ticket(status.failure());
}

// If the ticket is still there after the names were listed, none of them is a later backup's. Such a backup
// will start from these two manifests, so it can't come to need a piece that they lack.
Status Folder::remove_unless_named(const std::vector<std::string>& names) {
  if (const auto ticket = disk_.open(ticket_name(), {}); !ticket) return about_ticket(ticket.failure());
  std::set<std::string> needed;
  for (const auto* manifest : {&finished_, &unfinished_}) {
    for (std::string& name : pieces_of(*manifest)) needed.insert(std::move(name));
  }
  for (const std::string& name : names) {
    if (!name.ends_with(kPieceSuffix) || needed.contains(name)) continue;
    if (Status removed = remove_if_there(disk_, name); !removed) return removed;
  }
  return disk_.sync_folder();
}

}  // namespace metalog::backup
