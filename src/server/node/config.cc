#include "server/node/config.h"

#include <algorithm>
#include <array>
#include <boost/algorithm/string/split.hpp>
#include <filesystem>
#include <map>

#include "common/wire/record.h"
#include "server/http/call_headers.h"
#include "server/http/function_url.h"
#include "server/node/local_path.h"
#include "server/node/spelling.h"
#include "server/sequencer/placement/placement.h"

namespace metalog {
namespace {

constexpr std::array<Bytes, 5> kRoleNames{"", "sequencer", "storage", "engine", "relay"};
constexpr uint64_t kAny = std::numeric_limits<int64_t>::max();
constexpr uint64_t kGiB = 1024 * kMiB;

constexpr uint64_t number_of(Duration duration) { return duration.count(); }
constexpr uint64_t number_of(codec::Scalar auto number) { return static_cast<uint64_t>(number); }
// Leaves room to add it to a clock's reading.
constexpr uint64_t kCentury = number_of(100 * 365 * 24h);

// `Field` takes a Config and returns a reference into it.
template <class Field>
constexpr Setting setting(Bytes key, Unit unit, uint64_t least, uint64_t most, Field /*field*/) {
  using Value = std::remove_reference_t<std::invoke_result_t<Field, Config&>>;
  return {key,
          unit,
          least,
          most,
          [](const Config& config) { return number_of(Field()(config)); },
          [](Config& config, uint64_t value) { Field()(config) = static_cast<Value>(value); }};
}

constexpr Setting choice(Bytes key, std::span<const Bytes> names, auto field) {
  Setting result = setting(key, Unit::kCount, 0, names.size() - 1, field);
  result.choices = names;
  return result;
}

constexpr std::array<Bytes, 2> kLocalTransports{"tcp", "unix"};

#define FIELD(path) ([](auto& config) -> auto& { return config.path; })
using enum Unit;
const std::array kSettings{
    setting("cluster.shards", kCount, 1, kMaxShards, FIELD(sequencer.shards)),
    setting("cluster.f", kCount, 0, 3, FIELD(sequencer.f)),
    choice("cluster.local_transport", kLocalTransports, FIELD(local_transport)),
    setting("retention.age", kNanoseconds, 0, kCentury, FIELD(sequencer.policy.retention.age)),
    setting("retention.size", kBytes, 0, kAny, FIELD(sequencer.policy.retention.size_bytes)),
    setting("retention.forget_age", kNanoseconds, 0, kCentury, FIELD(sequencer.policy.retention.forget_age)),
    setting("retention.ids", kNanoseconds, 0, kCentury, FIELD(sequencer.id_window)),
    setting("retention.chosen_ids", kNanoseconds, 0, kCentury, FIELD(storage.chosen_ids_age)),
    setting("sequencer.rebuild_after", kNanoseconds, number_of(1s), kCentury,
            FIELD(sequencer.policy.rebuild_after)),
    setting("sequencer.snapshot_every", kCount, 100, 100'000'000, FIELD(sequencer.snapshot_every_entries)),
    setting("sequencer.file", kBytes, 64 * kKiB, kGiB, FIELD(sequencer.file_bytes)),
    setting("storage.write_depth", kCount, 1, 4, FIELD(storage.log.write_depth)),
    setting("storage.linger", kNanoseconds, 0, number_of(20ms), FIELD(storage.log.linger)),
    setting("storage.segment", kBytes, 64 * kKiB, kGiB, FIELD(storage.log.segment_bytes)),
    setting("storage.prepared_segments", kCount, 0, 100'000, FIELD(storage.log.prepared_segments)),
    setting("storage.capacity", kBytes, 0, kAny, FIELD(storage.log.capacity_bytes)),
    setting("storage.recent", kBytes, 64 * kKiB, 1024 * kGiB, FIELD(storage.log.recent_bytes)),
    setting("storage.live", kBytes, 0, 1024 * kGiB, FIELD(storage.pages.memory_bytes)),
    setting("storage.cache", kBytes, kMiB, 1024 * kGiB, FIELD(storage.log.cache_bytes)),
    setting("storage.scrub_per_second", kBytes, 0, 16 * kGiB, FIELD(storage.log.scrub_bytes_per_second)),
    setting("storage.scrub_period", kNanoseconds, number_of(1s), kCentury, FIELD(storage.log.scrub_period)),
    setting("storage.index_postings", kCount, 64, 1 << 26, FIELD(storage.index.table_postings)),
    setting("storage.index_cache", kBytes, kMiB, 1024 * kGiB, FIELD(storage.index.cache_bytes)),
    setting("engine.memory", kBytes, 16 * kMiB, 1024 * kGiB, FIELD(engine.memory_bytes)),
    setting("engine.http_threads", kCount, 0, kMaxLoops, FIELD(http_threads)),
    setting("dispatcher.concurrency", kCount, 1, 100'000, FIELD(function_defaults.concurrency)),
    setting("dispatcher.timeout", kNanoseconds, number_of(100ms), number_of(24h),
            FIELD(function_defaults.timeout)),
    setting("backup.keep", kNanoseconds, number_of(1s), kCentury, FIELD(backup.keep)),
    setting("backup.sweep", kNanoseconds, number_of(1s), kCentury, FIELD(backup.sweep)),
};

std::string flaw_of_aliases(Bytes aliases) {
  for (const std::string& alias : split_aliases(aliases)) {
    if (const auto endpoint =
            Endpoint::parse(text(alias.find(':') == Bytes::npos ? alias : '[' + alias + ']', ":1"));
        !endpoint)
      return "must be hosts' names or addresses, with commas between them";
  }
  return "";
}

template <class Field>
constexpr TextSetting text_setting(Bytes key, Field /*field*/, std::string (*flaw_of)(Bytes)) {
  return {key, [](const Config& config) -> const std::string& { return Field()(config); },
          [](Config& config) -> std::string& { return Field()(config); }, flaw_of};
}

const std::array kTextSettings{
    text_setting("cluster.aliases", FIELD(aliases), flaw_of_aliases),
    text_setting("backup.url", FIELD(backup.place.url), flaw_of_place),
    text_setting("backup.endpoint", FIELD(backup.place.endpoint), flaw_of_s3_endpoint),
    text_setting("backup.region", FIELD(backup.place.region), flaw_of_s3_region),
};
#undef FIELD

Result<uint64_t> parse_choice(Bytes word, std::span<const Bytes> choices) {
  const auto found = std::ranges::find(choices, word);
  if (found != choices.end()) return static_cast<uint64_t>(found - choices.begin());
  std::string message = "must be one of:";
  for (const Bytes name : choices) message += text(" \"", name, '"');
  return Failure{message};
}

// Remembers who has what, to find two uses of one thing.
class Uses {
 public:
  explicit Uses(const Config& config) : config_(config) {}

  void add(size_t node, const char* key, const std::string& thing) {
    const auto [found, fresh] = owners_.try_emplace(thing, node);
    if (fresh || mistake) return;
    mistake = {node, key, text(thing, " is already taken by ", config_.nodes[found->second].name)};
  }

  void add_path(size_t node, const char* key, const std::string& path) {
    if (!path.empty()) add(node, key, text("the path ", plain_path(path), " on ", machine_of(node)));
  }

  void add_port(size_t node, const char* key, const Endpoint& endpoint) {
    // A loopback or wildcard address is a different one on each machine.
    const bool local = is_loopback(endpoint.host) || is_wildcard(endpoint.host);
    const Endpoint& place = local ? config_.nodes[node].address : endpoint;
    // Two loopback addresses are one machine, but each has its own ports.
    const std::string host = is_loopback(place.host) ? listening_for(place).host : spelling_key(place.host);
    add(node, key, text("the port ", endpoint.port, " on ", host));
  }

  std::optional<Mistake> mistake;

 private:
  std::string plain_path(const std::string& path) const {
    return (std::filesystem::path(config_.path_to(path)) / "").lexically_normal().parent_path();
  }

  std::string machine_of(size_t node) const { return machine_key(config_.nodes[node].address.host); }

  const Config& config_;
  std::map<std::string, size_t> owners_;
};

std::optional<Mistake> find_double_use(const Config& config) {
  Uses uses(config);
  for (size_t i = 0; i < config.nodes.size(); ++i) {
    const NodeConfig& node = config.nodes[i];
    uses.add(i, "name", "the name " + node.name);
    uses.add(i, "name", text("the name's hash ", address_of(Role::kNone, node.name)));
    uses.add_port(i, "address", node.address);
    if (node.http) uses.add_port(i, "http", *node.http);
    uses.add_path(i, "dir", node.dir);
    uses.add_path(i, "socket", node.socket);
    uses.add_path(i, "pid_file", node.pid_file);
  }
  return uses.mistake;
}

std::optional<Mistake> find_node_mistake(const Config& config, size_t index) {
  const NodeConfig& node = config.nodes[index];
  if (node.keeps_data() && node.dir.empty()) return Mistake{index, "dir", "is missing: this role keeps data"};
  for (const auto& [key, path] :
       {std::pair{"dir", node.dir}, {"socket", node.socket}, {"pid_file", node.pid_file}}) {
    if (const std::string flaw = flaw_of_path(path); !flaw.empty())
      return Mistake{index, key, flaw + former_meaning(path, config.file)};
  }
  if (node.role == Role::kSequencer && node.loops != 1)
    return Mistake{index, "loops", "a sequencer has one loop"};
  if (node.role != Role::kEngine && !node.socket.empty())
    return Mistake{index, "socket", "only engines have one"};
  for (const ShardId shard : node.pinned_shards) {
    if (node.role != Role::kStorage) return Mistake{index, "pinned_shards", "only storage nodes hold shards"};
    if (shard >= config.sequencer.shards)
      return Mistake{index, "pinned_shards", text("there is no shard ", shard)};
  }
  if (is_wildcard(node.address.host)) {
    return Mistake{index, "address", "is where others reach the node: put a wildcard in `listen`"};
  }
  return std::nullopt;
}

std::optional<Mistake> find_function_mistake(const Config& config) {
  for (const dispatcher::Function& function : config.functions) {
    const auto mistake = [&](Bytes message) {
      return Mistake{{}, text("function[", &function - config.functions.data(), ']'), std::string(message)};
    };
    if (const auto url = http::FunctionUrl::parse(function.url); !url) return mistake(url.failure().message);
    if (const std::string flaw = flaw_of_path(function.ca_file); !flaw.empty())
      return mistake(flaw + former_meaning(function.ca_file, config.file));
    if (const Status headers = http::check_headers(function.headers); !headers)
      return mistake(headers.failure().message);
    if (const auto broken = function.prefix.empty() ? std::nullopt : broken_tag_limit(function.prefix))
      return mistake("its prefix must be the start of a tag, but " + broken->message);
    if (function.prefix.ends_with('*')) return mistake("a prefix is plain text, so leave the * out");
    if (std::ranges::count(config.functions, function.prefix, &dispatcher::Function::prefix) > 1)
      return mistake(text("two functions have the prefix '", function.prefix, "'"));
    if (config.count(Role::kEngine) == 0)
      return mistake("engines make the calls, and the file has no engine");
  }
  return std::nullopt;
}

}  // namespace

Endpoint listening_for(const Endpoint& endpoint) {
  if (is_ip_address(endpoint.host)) return endpoint;
  // On the machine itself, its name often stands for a loopback address, which no one else can reach.
  return {is_loopback(endpoint.host) ? "127.0.0.1" : "::", endpoint.port};
}

Endpoint NodeConfig::listening() const { return listening_for(listen.value_or(address)); }

const NodeConfig* Config::find(Bytes name) const {
  const auto found = std::ranges::find(nodes, name, &NodeConfig::name);
  return found == nodes.end() ? nullptr : &*found;
}

size_t Config::count(Role role) const { return std::ranges::count(nodes, role, &NodeConfig::role); }

std::vector<Member> Config::members() const {
  std::vector<Member> result;
  for (const NodeConfig& node : nodes) {
    if (node.role != Role::kEngine) result.push_back(node.member());
  }
  return result;
}

SequencerOptions Config::sequencer_options() const {
  SequencerOptions options = sequencer;
  options.members = members();
  options.has_backup = !backup.place.url.empty();
  std::map<ShardId, std::vector<std::string>> holders;
  for (const NodeConfig& node : nodes) {
    for (const ShardId shard : node.pinned_shards) holders[shard].push_back(node.name);
  }
  for (auto& [shard, names] : holders) {
    std::ranges::sort(names);
    options.policy.pins.push_back({shard, std::move(names)});
  }
  return options;
}

dispatcher::Options Config::dispatcher_options(const NodeConfig& node) const {
  dispatcher::Options options{.name = node.name, .functions = functions, .defaults = function_defaults};
  for (dispatcher::Function& function : options.functions) {
    function.ca_file = path_to(function.ca_file);
    if (function.concurrency == 0) function.concurrency = function_defaults.concurrency;
    if (function.timeout == 0s) function.timeout = function_defaults.timeout;
  }
  return options;
}

bool Config::note_if_retired(Bytes key) {
  constexpr std::array<Bytes, 8> kRetired{"cluster.pace",
                                          "cluster.pace_from_percent",
                                          "sequencer.cut_interval",
                                          "sequencer.cuts_in_flight",
                                          "relay.pace",
                                          "engine.relay_use",
                                          "engine.doors_from_relays",
                                          "engine.hinted_records_per_read"};
  if (std::ranges::find(kRetired, key) == kRetired.end()) return false;
  retired_keys.emplace_back(key);
  return true;
}

BucketPlace Config::backup_place() const {
  BucketPlace place = backup.place;
  if (!place.is_s3()) place.url = path_to(place.url);
  return place;
}

std::string Config::http_url(const NodeConfig& node) const {
  if (!node.http) return {};
  const Endpoint endpoint{is_wildcard(node.http->host) ? node.address.host : node.http->host,
                          node.http->port};
  return (secret_file.empty() || is_loopback(node.http->host) ? "http://" : "https://") + endpoint.text();
}

std::string Config::path_to(const std::string& written) const {
  if (written.empty()) return {};
  std::string path = std::filesystem::path(file).parent_path() / written;
  while (path.size() > 1 && path.ends_with('/')) path.pop_back();
  return path;
}

Status Setting::assign(Config& config, Bytes text) const {
  if (text == "auto" && get(Config()) == kAutomatic) {
    set(config, kAutomatic);
    return {};
  }
  const Result<uint64_t> value = choices.empty() ? parse_quantity(text, unit) : parse_choice(text, choices);
  if (!value) return value.failure();
  if (*value < least) return Failure{"must be at least " + format_quantity(least, unit)};
  if (*value > most) return Failure{"must be at most " + format_quantity(most, unit)};
  set(config, *value);
  return {};
}

std::string Setting::format(const Config& config) const {
  if (get(config) == kAutomatic) return "auto";
  return choices.empty() ? format_quantity(get(config), unit) : std::string(choices[get(config)]);
}

std::span<const Setting> settings() { return kSettings; }
std::span<const TextSetting> text_settings() { return kTextSettings; }

std::vector<std::string> split_aliases(Bytes aliases) {
  std::vector<std::string> names;
  if (!aliases.empty()) boost::split(names, aliases, [](char letter) { return letter == ','; });
  return names;
}

std::string flaw_of_place(Bytes url) {
  return url.starts_with("s3:") ? flaw_of_bucket_url(url) : flaw_of_path(url);
}

Status assign_setting(Config& config, Bytes assignment) {
  const Bytes key = assignment.substr(0, assignment.find('='));
  if (config.note_if_retired(key)) return {};
  if (const auto* known = std::ranges::find(kTextSettings, key, &TextSetting::key);
      known != kTextSettings.end() && key != assignment) {
    const Bytes value = assignment.substr(key.size() + 1);
    if (const std::string flaw = known->flaw_of(value); !flaw.empty()) return Failure{text(key, ": ", flaw)};
    known->field(config) = value;
    // A flag's path counts from the working folder. The file's would count from the cluster's own.
    if (BucketPlace& place = config.backup.place; key == "backup.url" && !value.empty() && !place.is_s3()) {
      std::error_code error;
      place.url = std::filesystem::absolute(place.url, error);
      if (error) return Failure{text(key, ": can't find the working folder: ", error.message())};
    }
    return {};
  }
  const auto* found = std::ranges::find(kSettings, key, &Setting::key);
  if (found == kSettings.end() || key == assignment) {
    std::string keys;
    for (const Setting& known : kSettings) keys += text("\n  ", known.key);
    for (const TextSetting& known : kTextSettings) keys += text("\n  ", known.key);
    return Failure{text("'", assignment, "' isn't KEY=VALUE with one of these keys:", keys)};
  }
  const Status assigned = found->assign(config, assignment.substr(key.size() + 1));
  if (!assigned) return Failure{text(key, ": ", assigned.failure().message)};
  return {};
}

std::optional<Mistake> find_mistake(const Config& config) {
  for (size_t i = 0; i < config.nodes.size(); ++i) {
    if (auto mistake = find_node_mistake(config, i)) return mistake;
  }
  if (const std::string flaw = flaw_of_path(config.secret_file); !flaw.empty())
    return Mistake{{}, "cluster.secret_file", flaw + former_meaning(config.secret_file, config.file)};
  if (config.backup.place.url.empty() && config.backup != BackupConfig())
    return Mistake{{}, "backup.url", "is missing"};
  if (auto mistake = find_double_use(config)) return mistake;
  if (auto mistake = find_function_mistake(config)) return mistake;
  if (config.count(Role::kSequencer) == 0) return Mistake{{}, "node", "no node has the role \"sequencer\""};
  if (const Status founding = check_founding(config.sequencer_options()); !founding) {
    return Mistake{{}, "cluster.f", founding.failure().message};
  }
  const Retention& retention = config.sequencer.policy.retention;
  if (retention.forget_age != 0s && retention.forget_age < retention.age) {
    return Mistake{{}, "retention.forget_age", "must not be shorter than retention.age"};
  }
  if (config.storage.log.segment_bytes % kBlockBytes != 0) {
    return Mistake{{}, "storage.segment", "must be a multiple of 4KiB"};
  }
  return std::nullopt;
}

Status check_config(const Config& config) {
  const std::optional<Mistake> mistake = find_mistake(config);
  return mistake ? Failure{mistake->key + ": " + mistake->message} : Status();
}

Bytes name_of(Role role) {
  const auto index = static_cast<size_t>(role);
  return index < kRoleNames.size() ? kRoleNames[index] : "";
}

std::optional<Role> role_named(Bytes name) {
  const auto* found = std::find(kRoleNames.begin() + 1, kRoleNames.end(), name);
  if (found == kRoleNames.end()) return std::nullopt;
  return static_cast<Role>(found - kRoleNames.begin());
}

}  // namespace metalog
