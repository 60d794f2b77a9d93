#include "server/node/restore_folders.h"

#include <sys/stat.h>
#include <unistd.h>

#include <boost/algorithm/string/join.hpp>
#include <filesystem>

#include "server/backup/restore.h"
#include "server/node/await_items.h"
#include "server/node/storage_memory.h"
#include "server/runtime/server.h"
#include "server/sequencer/lifetime/object_terms.h"

namespace metalog {
namespace {

namespace fs = std::filesystem;

// Each takes as much memory as a running loop.
constexpr size_t kLoopsAtOnce = 4;
constexpr Bytes kReplacedPrefix = "replaced-";

Status move_folder(const fs::path& from, const fs::path& to) {
  if (rename(from.c_str(), to.c_str()) != 0) return system_failure("can't move " + from.string());
  if (Status synced = sync_folder_at(to.parent_path()); !synced) return synced;
  return sync_folder_at(from.parent_path());
}

// Moves all of the node's loops into a new folder, and returns that. Empty if it has none.
Result<std::string> set_aside(const std::string& dir) {
  std::string aside;
  for (int number = 1; aside.empty() || fs::exists(aside); ++number)
    aside = text(dir, '/', kReplacedPrefix, number);
  for (size_t loop = 0; loop < kMaxLoops; ++loop) {
    if (!fs::exists(loop_folder(dir, loop))) continue;
    if (Status made = make_owned_folders(aside); !made) return made.failure();
    if (Status moved = move_folder(loop_folder(dir, loop), loop_folder(aside, loop)); !moved)
      return moved.failure();
  }
  return fs::exists(aside) ? aside : "";
}

uint64_t part_of(Address loop, const backup::Manifest& manifest, const State& state) {
  uint64_t bytes = 0;
  for (ShardId shard = 0; shard < state.shard_count(); ++shard) {
    if (state.shard(shard).has_replica(loop)) bytes += manifest.shards[shard].size_bytes();
  }
  return bytes;
}

Result<std::set<std::string>> replaced_folders(const std::string& dir) {
  std::set<std::string> found;
  std::error_code error;
  for (fs::directory_iterator entry(dir, error); !error && entry != fs::directory_iterator();
       entry.increment(error)) {
    if (entry->path().filename().string().starts_with(kReplacedPrefix)) found.insert(entry->path());
  }
  if (error) return system_failure("can't list " + dir, error.value());
  return found;
}

// An earlier restore may have been interrupted, or of an older backup, so what it has set aside counts too.
std::vector<std::string> old_folders(const std::string& dir) {
  std::vector<std::string> all;
  if (const auto replaced = replaced_folders(dir)) all.assign(replaced->begin(), replaced->end());
  all.push_back(dir);
  return all;
}

Status check_erasures_stay(const backup::OldMetalogs& old) {
  const std::set<std::string> folders = old.folders_with_stranded_erasures();
  if (folders.empty()) return {};
  return Failure{text(
      "this could bring erased data back, so nothing was changed here. Tags were erased after another backup "
      "had "
      "been restored, and those erasures can't be applied to this one. Restore that other backup again, or "
      "one "
      "that was taken since its restore. If you need this one, restore it into empty folders, and before any "
      "client connects, erase again every tag that was erased since either backup. The erasures are listed "
      "in ",
      boost::join(folders, ", "))};
}

// Copied folders that are put back have only the clock to raise their fences. So the margin that a restore
// adds to a storage folder's must not leave them ahead of it.
void await_clock(uint64_t fence) {
  constexpr uint64_t kLongestWaitMs = 5000;
  const uint64_t now_ms = unix_time_ms();
  const uint64_t ahead_ms = std::max(fence / kFencesPerMs + 1, now_ms) - now_ms;
  if (ahead_ms <= kLongestWaitMs) std::this_thread::sleep_for(std::chrono::milliseconds(ahead_ms));
}

}  // namespace

Status remove_folder(const std::string& path) {
  std::error_code error;
  fs::remove_all(path, error);
  return error ? Status(system_failure("can't delete " + path, error.value())) : Status();
}

Status take_parents_owner(const fs::path& path) {
  if (geteuid() != 0) return {};
  struct stat parent {};
  if (stat((path / "..").c_str(), &parent) != 0)
    return system_failure("can't find the owner above " + path.string());
  std::error_code error;
  std::vector<fs::path> paths(fs::recursive_directory_iterator(path, error), {});
  // The folder comes last, so that its new owner can't change what is being walked.
  paths.insert(paths.begin(), path);
  for (auto each = paths.rbegin(); !error && each != paths.rend(); ++each) {
    if (lchown(each->c_str(), parent.st_uid, parent.st_gid) != 0)
      error.assign(errno, std::generic_category());
  }
  return error ? Status(system_failure("can't change the owner of " + path.string(), error.value()))
               : Status();
}

Status make_owned_folders(const fs::path& path) {
  if (fs::exists(path)) return {};
  Status status = make_owned_folders(fs::absolute(path).parent_path());
  if (status) status = make_folders(path);
  return status ? take_parents_owner(path) : status;
}

Result<std::unique_ptr<RealDisk>> empty_download_folder(const std::string& path) {
  auto folder = RealDisk::in_folder(path);
  if (!folder) return folder;
  const auto names = (*folder)->list();
  if (!names) return names.failure();
  for (const std::string& name : *names) {
    if (Status removed = (*folder)->remove(name); !removed) return removed.failure();
  }
  return folder;
}

Result<Fd> lock_node(const Config& config, const NodeConfig& node) {
  const std::string dir = config.path_to(node.dir);
  if (Status made = make_owned_folders(dir); !made) return made.failure();
  Result<Fd> lock = lock_folder(dir, 0s);
  if (lock || lock.failure().error_number != EWOULDBLOCK) return lock;
  return Failure{fs::exists(standby_file(dir)) ? "`metalog standby` is running for " + node.name
                                               : node.name + " is running: stop the cluster before a restore",
                 EWOULDBLOCK};
}

Status remove_replaced_data(const std::string& dir) {
  const auto found = replaced_folders(dir);
  if (!found) return found.failure();
  for (const std::string& folder : *found) {
    if (Status removed = remove_folder(folder); !removed) return removed;
  }
  return {};
}

bool has_replaced_data(const std::string& dir) {
  const auto found = replaced_folders(dir);
  return !found || !found->empty();
}

bool FolderRestore::needs(ShardId shard) const {
  return std::ranges::any_of(state_.shard(shard).replicas, [this](Address replica) {
    return std::ranges::count(nodes_, state_.member_at(replica)->name, &NodeConfig::name) > 0;
  });
}

std::string FolderRestore::scratch_folder() const {
  const auto storage = std::ranges::find(nodes_, Role::kStorage, &NodeConfig::role);
  return restoring_folder(dir_of(storage == nodes_.end() ? nodes_.front() : *storage));
}

Status FolderRestore::build(const std::function<Result<Disk*>()>& fetch, const Progress& progress) {
  CHECK(config_.cluster == manifest_.cluster);
  Status status;
  for (auto node = nodes_.begin(); status && node != nodes_.end(); ++node) status = take_folder(*node);
  for (const NodeConfig& node : nodes_) {
    if (status && !is_standbys_) read_old_folders(node);
  }
  const Result<Disk*> folder = status ? fetch() : status.failure();
  status = folder ? check_erasures_stay(old_metalogs_) : folder.failure();
  // A storage loop sees whether its disk has room left, so it comes after a sequencer that may share that.
  for (const Role role : {Role::kSequencer, Role::kStorage}) {
    if (status) status = fill(role, **folder, progress);
  }
  // The mark of an earlier restore stays, since that may have swapped some of the data in.
  for (size_t i = 0; !status && i < marked_.size(); ++i) std::ignore = remove_folder(marked_[i]);
  return status;
}

Status FolderRestore::take_folder(const NodeConfig& node) {
  const std::string dir = dir_of(node);
  if (!is_standbys_) {
    Result<Fd> lock = lock_node(config_, node);
    if (!lock) return lock.failure();
    locks_.push_back(std::move(*lock));
  }
  const std::string restoring = restoring_folder(dir);
  if (!fs::exists(restoring)) marked_.push_back(restoring);
  for (size_t loop = 0; loop < node.loops; ++loop) {
    if (Status removed = remove_folder(loop_folder(restoring, loop)); !removed) return removed;
  }
  return make_folders(restoring);
}

void FolderRestore::read_old_folders(const NodeConfig& node) {
  for (const std::string& dir : old_folders(dir_of(node))) {
    for (uint8_t loop = 0; loop < node.loops; ++loop) {
      if (const auto disk = RealDisk::for_reading(loop_folder(dir, loop)))
        old_metalogs_.read(**disk, node.member().address(loop), dir == dir_of(node), dir);
    }
  }
}

Status FolderRestore::fill(Role role, Disk& folder, const Progress& progress) const {
  std::vector<std::pair<const NodeConfig*, uint8_t>> waiting;
  uint64_t total = 0;
  for (const NodeConfig& node : nodes_) {
    for (uint8_t loop = 0; node.role == role && loop < node.loops; ++loop) {
      waiting.emplace_back(&node, loop);
      total += part_of(node.member().address(loop), manifest_, state_);
    }
  }
  std::mutex mutex;
  uint64_t done = 0;
  const auto on_progress = [&](uint64_t bytes) {
    const std::lock_guard lock(mutex);
    progress(done += bytes, total);
  };
  std::map<dev_t, uint64_t> reserved_bytes;
  // A standby's storage is built long before the restore that it could carry something to.
  const wire::Carried carried =
      is_standbys_ && role == Role::kStorage ? wire::Carried() : old_metalogs_.carried_to(state_);

  Mailbox<std::pair<size_t, Status>> endings;
  Dialer dialer(nullptr);
  std::map<size_t, Loop> running;
  while (!waiting.empty() || !running.empty()) {
    for (; !waiting.empty() && running.size() < kLoopsAtOnce; waiting.pop_back()) {
      const auto [node, loop] = waiting.back();
      auto disk = RealDisk::in_folder(loop_folder(restoring_folder(dir_of(*node)), loop));
      if (!disk) return disk.failure();
      const auto end = [&endings, key = waiting.size()](const Status& status) {
        endings.post({key, status});
      };
      struct stat found {};
      if (stat(dir_of(*node).c_str(), &found) != 0) return system_failure("can't find " + dir_of(*node));
      const auto reserve_room = [&, device = found.st_dev](uint64_t size_bytes) {
        const std::lock_guard lock(mutex);
        return reserved_bytes[device] += size_bytes;
      };
      const auto memory = StorageMemory::here(config_, *node);
      if (!memory) return memory.failure();
      const RestoreOptions options{
          folder,      manifest_, state_,      carried, config_.sequencer, (*memory)->options(),
          on_progress, end,       reserve_room};
      running.try_emplace(waiting.size(),
                          LoopOptions{config_.cluster, node->member(), loop,
                                      [options](Env& env) { return make_restore(env, options); }, end},
                          std::move(*disk), dialer);
    }
    for (const auto& [key, status] : await_items(endings)) {
      if (!status) return status;
      running.erase(key);
    }
  }
  return {};
}

Result<std::vector<std::string>> FolderRestore::install() {
  CHECK(is_standbys_ || locks_.size() == nodes_.size());
  std::vector<std::string> old;
  for (const NodeConfig& node : nodes_) {
    const std::string dir = dir_of(node);
    if (Status owned = take_parents_owner(restoring_folder(dir)); !owned) return owned.failure();
    const Result<std::string> aside = set_aside(dir);
    if (!aside) return aside.failure();
    if (!aside->empty()) old.push_back(*aside);
    for (size_t loop = 0; loop < node.loops; ++loop) {
      if (Status moved = move_folder(loop_folder(restoring_folder(dir), loop), loop_folder(dir, loop));
          !moved)
        return moved.failure();
    }
  }
  return old;
}

Status FolderRestore::finish() {
  await_clock(old_metalogs_.last_fence());
  for (const NodeConfig& node : nodes_) {
    if (Status removed = remove_folder(restoring_folder(dir_of(node))); !removed) return removed;
    if (Status synced = sync_folder_at(dir_of(node)); !synced) return synced;
  }
  return {};
}

}  // namespace metalog
