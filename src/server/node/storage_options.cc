#include "server/node/storage_options.h"

#include "server/runtime/socket.h"

namespace metalog {

StorageOptions storage_options(const Config& config, const NodeConfig& node, const StorageMemory& memory,
                               std::vector<Member> seeds) {
  StorageOptions options = memory.options();
  options.seeds = std::move(seeds);
  options.has_tenants = !config.secret_file.empty();
  // The rest is for connections, the index and held files.
  options.log.open_segments = raise_file_limit() / 4 / node.loops;
  options.pages.most_files = std::min(options.pages.most_files, options.log.open_segments);
  options.pages.disk_bytes = std::make_shared<std::atomic<uint64_t>>();
  options.owed_on_disk = std::make_shared<std::atomic<uint64_t>>();
  return options;
}

}  // namespace metalog
