// A whole cluster's configuration. docs/configuration.md describes its file.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "server/buckets/bucket_place.h"
#include "server/engine/engine.h"
#include "server/node/quantity.h"
#include "server/runtime/dialer.h"
#include "server/runtime/endpoint.h"
#include "server/sequencer/admin/member_check.h"
#include "server/sequencer/sequencer.h"
#include "server/storage/storage.h"
#include "server/workflows/base/context.h"

namespace metalog {

inline constexpr size_t kMaxShards = 4096;
// Stands for "auto" in a setting that follows the machine's memory.
inline constexpr uint64_t kAutomatic = UINT64_MAX;

// How nodes on one machine reach each other.
enum class LocalTransport : uint8_t { kTcp, kUnix };

struct NodeConfig {
  Member member() const { return {name, role, address.text(), domain, loops}; }
  bool keeps_data() const { return role == Role::kSequencer || role == Role::kStorage; }
  // `listen`, or else where `address` can be reached.
  Endpoint listening() const;

  std::string name;
  Role role = Role::kNone;
  Endpoint address;
  std::optional<Endpoint> listen;
  std::optional<Endpoint> http;
  std::string domain;
  uint8_t loops = 1;
  std::vector<ShardId> pinned_shards;  // It holds only these, and they stay on the nodes that list them.
  // Paths, as the file has them. Empty means none.
  std::string dir;
  std::string socket;
  std::string pid_file;
};

struct BackupConfig {
  bool operator==(const BackupConfig&) const = default;

  BucketPlace place;  // Without a URL, the cluster doesn't back itself up.
  Duration keep = 24h;
  Duration sweep = 24h;
};

struct Config {
  const NodeConfig* find(Bytes name) const;
  size_t count(Role role) const;
  // The nodes other than engines.
  std::vector<Member> members() const;
  // With the members and their pins filled in.
  SequencerOptions sequencer_options() const;
  // With the functions' defaults and paths filled in.
  dispatcher::Options dispatcher_options(const NodeConfig& node) const;
  // Earlier releases wrote every setting into their files, so those that are gone are passed over.
  bool note_if_retired(Bytes key);
  // With a folder's path filled in.
  BucketPlace backup_place() const;
  // Empty if it has none.
  std::string http_url(const NodeConfig& node) const;
  // A path in the file counts from the file's folder.
  std::string path_to(const std::string& written) const;

  std::string file;  // Absolute.
  ClusterId cluster{};
  std::string secret_file;
  std::string aliases;  // Further names for every node's certificate, with commas between them.
  LocalTransport local_transport = LocalTransport::kUnix;
  // Their lists of members stay empty here.
  SequencerOptions sequencer;
  // Only StorageMemory makes it fit for use.
  StorageOptions storage{.log = {.recent_bytes = kAutomatic, .cache_bytes = kAutomatic},
                         .index = {.table_postings = kAutomatic, .cache_bytes = kAutomatic},
                         .pages = {.memory_bytes = kAutomatic}};
  EngineOptions engine;     // Its memory is for all of a node's loops.
  size_t http_threads = 0;  // Zero stands for one for each of the engine's loops.
  dispatcher::Function function_defaults{.concurrency = 64, .timeout = 60s};
  std::vector<dispatcher::Function> functions;  // Zero stands for the default.
  BackupConfig backup;
  std::vector<NodeConfig> nodes;
  std::vector<std::string> retired_keys;
};

// A value that the file or `--set` can change.
struct Setting {
  // Fails, changing nothing, if the text isn't a value in range.
  Status assign(Config& config, Bytes text) const;
  std::string format(const Config& config) const;
  bool is_number() const { return unit == Unit::kCount && choices.empty(); }

  Bytes key;  // table.name
  Unit unit;
  uint64_t least;
  uint64_t most;
  uint64_t (*get)(const Config&);
  void (*set)(Config&, uint64_t);
  std::span<const Bytes> choices;  // If the values have names.
};

// The same for text, which is empty by default.
struct TextSetting {
  Bytes key;
  const std::string& (*get)(const Config&);
  std::string& (*field)(Config&);
  std::string (*flaw_of)(Bytes);
};

std::span<const Setting> settings();
std::span<const TextSetting> text_settings();
// From "table.name=value".
Status assign_setting(Config& config, Bytes assignment);

// Why the parts of a configuration don't fit together.
struct Mistake {
  std::optional<size_t> node;  // If it is in a node's table.
  std::string key;
  std::string message;
};

std::optional<Mistake> find_mistake(const Config& config);
// The same, for a configuration that isn't from a file.
Status check_config(const Config& config);

std::vector<std::string> split_aliases(Bytes aliases);
// Of a backup's folder or bucket. Empty if it has none.
std::string flaw_of_place(Bytes url);

Bytes name_of(Role role);
std::optional<Role> role_named(Bytes name);
// Where a socket must listen for others to reach it by this endpoint.
Endpoint listening_for(const Endpoint& endpoint);

}  // namespace metalog
