// Makes stopped nodes' folders from a backup. The new data is built beside the old, and takes its place only
// once all of it is sound and durable. The old data is kept.
#pragma once

#include <filesystem>
#include <functional>

#include "server/backup/old_metalogs.h"
#include "server/node/config.h"
#include "server/runtime/real_disk.h"
#include "server/runtime/system.h"

namespace metalog {

// While a node's folder has this, a restore is under way or was interrupted, and the node must not start.
inline std::string restoring_folder(const std::string& dir) { return dir + "/restoring"; }

// Whether the node's folder has data that a restore has set aside. No erasure reaches that.
bool has_replaced_data(const std::string& dir);

// While that folder has this file, the node is a standby's.
inline std::string standby_file(const std::string& dir) { return restoring_folder(dir) + "/standby"; }

Status remove_replaced_data(const std::string& dir);
Status remove_folder(const std::string& path);
// Those that it makes belong to the owner of the nearest that was there.
Status make_owned_folders(const std::filesystem::path& path);
// Only root may be able to read a backup, while the nodes run as the user who owns their folders.
Status take_parents_owner(const std::filesystem::path& path);
// For the download of a point. What an interrupted restore has left there is deleted.
inline constexpr const char* kDownloadFolder = "metalog-download";
Result<std::unique_ptr<RealDisk>> empty_download_folder(const std::string& path);
// Takes a stopped node's folder, and makes it if need be.
Result<Fd> lock_node(const Config& config, const NodeConfig& node);

class FolderRestore {
 public:
  // Bytes read from the backup so far, and in all. It runs on other threads, one at a time.
  using Progress = std::function<void(uint64_t done, uint64_t total)>;

  // The configuration has the backup's ID, shards and f. The nodes are among those of it that keep data.
  // `state` is from `restored_state`, or from a standby's Site. A standby has locked the folders itself, and
  // their old data knows nothing that its bucket doesn't.
  FolderRestore(Config config, std::vector<NodeConfig> nodes, const backup::Manifest& manifest, State state,
                bool is_standbys = false)
      : config_(std::move(config)),
        nodes_(std::move(nodes)),
        manifest_(manifest),
        state_(std::move(state)),
        is_standbys_(is_standbys) {}

  // `fetch` gives the backup's folder, once the nodes are known to be stopped. After a failure, the nodes'
  // folders are as they were.
  Status build(const std::function<Result<Disk*>()>& fetch, const Progress& progress);
  bool needs(ShardId shard) const;
  // On the disk of a storage node, if there is one.
  std::string scratch_folder() const;
  const std::string& first_name() const { return nodes_.front().name; }
  // The erasures and fences that the new data carries. `build` adds what the nodes' earlier data says.
  backup::OldMetalogs& old_metalogs() { return old_metalogs_; }
  // Swaps the new data in, and returns the folders that now have the old.
  Result<std::vector<std::string>> install();
  // Lets the nodes start.
  Status finish();

 private:
  std::string dir_of(const NodeConfig& node) const { return config_.path_to(node.dir); }
  Status take_folder(const NodeConfig& node);
  void read_old_folders(const NodeConfig& node);
  Status fill(Role role, Disk& folder, const Progress& progress) const;

  const Config config_;
  const std::vector<NodeConfig> nodes_;
  const backup::Manifest& manifest_;
  const State state_;
  const bool is_standbys_;
  backup::OldMetalogs old_metalogs_{manifest_, config_.sequencer.file_bytes, unix_time_ms()};
  std::vector<Fd> locks_;
  std::vector<std::string> marked_;  // The restoring folders that this restore has made.
};

}  // namespace metalog
