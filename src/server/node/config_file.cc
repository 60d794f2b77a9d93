#include "server/node/config_file.h"

#include <toml++/toml.h>

#include <charconv>
#include <filesystem>
#include <iomanip>

#include "server/node/files.h"
#include "server/node/local_path.h"
#include "server/node/spelling.h"

namespace metalog {
namespace {

constexpr size_t kClusterIdDigits = 16;

Status read_text(const toml::node& value, std::string& into) {
  const std::optional<std::string> content = value.value_exact<std::string>();
  if (!content || content->empty()) return Failure{"must be some text, in quotes"};
  if (std::ranges::any_of(*content, [](unsigned char letter) { return letter < ' '; })) {
    return Failure{"must have no control characters"};
  }
  into = *content;
  return {};
}

// Reads text, and passes it through `parse`, which returns a Result.
Status read_as(const toml::node& value, auto& into, auto parse) {
  std::string content;
  if (Status status = read_text(value, content); !status) return status;
  const auto parsed = parse(content);
  if (!parsed) return parsed.failure();
  into = *parsed;
  return {};
}

Result<ClusterId> parse_cluster_id(Bytes digits) {
  uint64_t id = 0;
  const char* end = std::from_chars(digits.begin(), digits.end(), id, 16).ptr;
  if (digits.size() == kClusterIdDigits && end == digits.end() && id != 0) return ClusterId{id};
  return Failure{"must be 16 random hexadecimal digits, such as `openssl rand -hex 8` prints"};
}

Result<Role> parse_role(Bytes name) {
  if (const std::optional<Role> role = role_named(name)) return *role;
  return Failure{R"(must be "sequencer", "storage", "engine" or "relay")"};
}

Status read_shards(const toml::node& value, std::vector<ShardId>& into) {
  const Failure wrong{"must be a list of different shards' numbers, such as [0, 7]"};
  if (!value.is_array()) return wrong;
  for (const toml::node& item : *value.as_array()) {
    const std::optional<ShardId> shard = item.is_integer() ? item.value<ShardId>() : std::nullopt;
    if (!shard || std::ranges::count(into, *shard) > 0) return wrong;
    into.push_back(*shard);
  }
  return {};
}

Status read_node_key(NodeConfig& node, Bytes key, const toml::node& value) {
  if (key == "name") {
    const Status status = read_text(value, node.name);
    return status ? check_node_name(node.name) : status;
  }
  if (key == "role") return read_as(value, node.role, parse_role);
  if (key == "address") return read_as(value, node.address, Endpoint::parse);
  if (key == "listen") return read_as(value, node.listen, Endpoint::parse);
  if (key == "http") return read_as(value, node.http, Endpoint::parse);
  if (key == "domain") return read_text(value, node.domain);
  if (key == "dir") return read_text(value, node.dir);
  if (key == "socket") return read_text(value, node.socket);
  if (key == "pid_file") return read_text(value, node.pid_file);
  if (key == "pinned_shards") return read_shards(value, node.pinned_shards);
  if (key != "loops") {
    return Failure{
        "unknown key (a node has name, role, address, listen, http, domain, loops, dir, socket, pid_file, "
        "pinned_shards)"};
  }
  const int64_t loops = value.value_exact<int64_t>().value_or(0);
  if (loops < 1 || loops > kMaxLoops)
    return Failure{text("must be a whole number from 1 to ", int{kMaxLoops})};
  node.loops = static_cast<uint8_t>(loops);
  return {};
}

// Empty if there is no such table.
std::string keys_of(Bytes table) {
  std::string keys = table == "cluster" ? ", id, secret_file" : "";
  const auto add = [&](Bytes key) {
    if (key.starts_with(text(table, '.'))) keys += text(", ", key.substr(table.size() + 1));
  };
  for (const Setting& setting : settings()) add(setting.key);
  for (const TextSetting& setting : text_settings()) add(setting.key);
  return keys.erase(0, 2);
}

Status read_setting(Config& config, Bytes table, const std::string& key, const toml::node& value) {
  if (key == "cluster.id") return read_as(value, config.cluster, parse_cluster_id);
  if (key == "cluster.secret_file") return read_text(value, config.secret_file);
  if (config.note_if_retired(key)) return {};
  if (const auto known = std::ranges::find(text_settings(), key, &TextSetting::key);
      known != text_settings().end()) {
    if (Status read = read_text(value, known->field(config)); !read) return read;
    const std::string flaw = known->flaw_of(known->get(config));
    return flaw.empty() ? Status() : Failure{flaw + former_meaning(known->get(config), config.file)};
  }
  const auto found = std::ranges::find(settings(), key, &Setting::key);
  if (found == settings().end()) return Failure{text("unknown key ([", table, "] has ", keys_of(table), ")")};
  if (const auto number = value.value_exact<int64_t>()) return found->assign(config, std::to_string(*number));
  if (const auto content = value.value_exact<std::string>()) return found->assign(config, *content);
  return Failure{found->is_number() ? "must be a whole number"
                                    : "must be in quotes, with its unit if it has one"};
}

Status read_headers(const toml::node& table, std::map<std::string, std::string>& headers) {
  if (!table.is_table()) return Failure{R"(must be a table, such as { X-Api-Key = "abc" })"};
  for (const auto& [name, value] : *table.as_table()) {
    if (!value.is_string()) return Failure{"each value must be text in quotes"};
    headers.emplace(name.str(), *value.value<std::string>());
  }
  return {};
}

Status read_function_key(dispatcher::Function& function, Bytes key, const toml::node& value) {
  if (key == "prefix")
    return value.value_exact<std::string>() == "" ? Status() : read_text(value, function.prefix);
  if (key == "url") return read_text(value, function.url);
  if (key == "ca_file") return read_text(value, function.ca_file);
  if (key == "headers") return read_headers(value, function.headers);
  if (key != "concurrency" && key != "timeout")
    return Failure{"unknown key (a function has prefix, url, concurrency, timeout, ca_file, headers)"};
  // These two are read as the settings that they override.
  Config scratch{.function_defaults = function};
  Status status = read_setting(scratch, "dispatcher", text("dispatcher.", key), value);
  function = scratch.function_defaults;
  return status;
}

class Reader {
 public:
  Reader(const toml::table& root, const std::string& file) : root_(root), file_(file) {}

  Result<Config> read() {
    config_.file = std::filesystem::absolute(file_);
    for (const auto& [key, value] : root_) {
      const Status status = key.str() == "node"       ? read_nodes(value)
                            : key.str() == "function" ? read_functions(value)
                                                      : read_table(key.str(), value);
      if (!status) return status.failure();
    }
    if (config_.cluster == ClusterId{}) return blame(root_, "cluster.id", "is missing");
    const std::optional<Mistake> mistake = find_mistake(config_);
    if (!mistake) return std::move(config_);
    if (!mistake->node) return blame(root_, mistake->key, mistake->message);
    const toml::node& node = *root_["node"][*mistake->node].node();
    return at(nearest(node, mistake->key), "node." + mistake->key, mistake->message);
  }

 private:
  Status read_table(Bytes name, const toml::node& table) {
    if (keys_of(name).empty() && name != "relay") {
      return at(table, name,
                "unknown key (the file has [cluster], [retention], [sequencer], [storage], [engine], "
                "[dispatcher], [backup], [[function]] and [[node]])");
    }
    if (!table.is_table()) return at(table, name, text("must be a table: [", name, "]"));
    for (const auto& [key, value] : *table.as_table()) {
      const std::string path = text(name, '.', key.str());
      const Status status = read_setting(config_, name, path, value);
      if (!status) return at(value, path, status.failure().message);
    }
    return {};
  }

  Status read_nodes(const toml::node& nodes) {
    if (!nodes.is_array_of_tables()) return at(nodes, "node", "each node must begin with [[node]]");
    for (const toml::node& entry : *nodes.as_array()) {
      NodeConfig& node = config_.nodes.emplace_back();
      for (const auto& [key, value] : *entry.as_table()) {
        const Status status = read_node_key(node, key.str(), value);
        if (!status) return at(value, text("node.", key.str()), status.failure().message);
      }
      for (const char* key : {"name", "role", "address"}) {
        if (!entry.as_table()->contains(key)) return at(entry, text("node.", key), "is missing");
      }
      if (node.domain.empty()) node.domain = node.address.host;
    }
    unify_domains(config_.nodes);
    return {};
  }

  Status read_functions(const toml::node& functions) {
    if (!functions.is_array_of_tables())
      return at(functions, "function", "each function must begin with [[function]]");
    for (const toml::node& entry : *functions.as_array()) {
      dispatcher::Function& function = config_.functions.emplace_back();
      for (const auto& [key, value] : *entry.as_table()) {
        const Status status = read_function_key(function, key.str(), value);
        if (!status) return at(value, text("function.", key.str()), status.failure().message);
      }
      for (const char* key : {"prefix", "url"}) {
        if (!entry.as_table()->contains(key)) return at(entry, text("function.", key), "is missing");
      }
    }
    return {};
  }

  // The key's value, or if it is missing, the table that should have it.
  static const toml::node& nearest(const toml::node& table, Bytes key) {
    const toml::node* found = table.at_path(key).node();
    if (found == nullptr) found = table.at_path(key.substr(0, key.find('.'))).node();
    return found != nullptr ? *found : table;
  }

  Failure blame(const toml::node& table, Bytes key, Bytes message) const {
    return at(nearest(table, key), key, message);
  }

  Failure at(const toml::node& place, Bytes key, Bytes message) const {
    return {text(file_, ':', std::max(1U, place.source().begin.line), ": ", key, ": ", message)};
  }

  const toml::table& root_;
  const std::string& file_;
  Config config_;
};

// Bad syntax has no key to name, so the line itself is shown.
std::string line_of(Bytes content, size_t number) {
  std::istringstream lines{std::string(content)};
  std::string line;
  for (size_t i = 0; i < number; ++i) std::getline(lines, line);
  std::erase_if(line, [](unsigned char letter) { return letter < ' '; });
  return line.substr(0, 200);
}

// Word processors and web pages put in characters that look just like the right ones.
const char* hint_for(Bytes line) {
  const auto has = [&](Bytes letter) { return line.find(letter) != Bytes::npos; };
  if (has("\xc2\xa0")) return " (the line has a no-break space: type a plain one)";
  if (has("\xe2\x80\x9c") || has("\xe2\x80\x9d")) return " (the line has curly quotes: type plain ones)";
  return "";
}

void write_text(std::ostream& out, Bytes key, const std::string& value) {
  if (value.empty()) return;
  const toml::value<std::string> content(value);
  out << key << " = " << toml::toml_formatter(content, toml::format_flags::allow_unicode_strings) << '\n';
}

void write_function(std::ostream& out, const dispatcher::Function& function) {
  out << "\n[[function]]\n" << (function.prefix.empty() ? "prefix = \"\"\n" : "");
  write_text(out, "prefix", function.prefix);
  write_text(out, "url", function.url);
  write_text(out, "ca_file", function.ca_file);
  if (function.concurrency > 0) out << "concurrency = " << function.concurrency << '\n';
  if (function.timeout > 0s)
    write_text(out, "timeout", format_quantity(function.timeout.count(), Unit::kNanoseconds));
  // A header's name has no quote or backslash.
  for (const auto& [name, value] : function.headers) {
    const std::string key = text("headers.\"", name, '"');
    value.empty() ? void(out << key << " = \"\"\n") : write_text(out, key, value);
  }
}

void write_node(std::ostream& out, const NodeConfig& node) {
  out << "\n[[node]]\n";
  write_text(out, "name", node.name);
  write_text(out, "role", std::string(name_of(node.role)));
  write_text(out, "address", node.address.text());
  if (node.listen) write_text(out, "listen", node.listen->text());
  if (node.http) write_text(out, "http", node.http->text());
  write_text(out, "domain", node.domain);
  if (node.role != Role::kSequencer) out << "loops = " << int{node.loops} << '\n';
  if (!node.pinned_shards.empty()) {
    toml::array shards;
    for (const ShardId shard : node.pinned_shards) shards.push_back(shard);
    out << "pinned_shards = " << shards << '\n';
  }
  write_text(out, "dir", node.dir);
  write_text(out, "socket", node.socket);
  write_text(out, "pid_file", node.pid_file);
}

}  // namespace

Result<Config> parse_config(Bytes content, const std::string& file) {
  try {
    const toml::table root = toml::parse(content);
    return Reader(root, file).read();
  } catch (const toml::parse_error& error) {
    const size_t line = error.source().begin.line;
    const std::string shown = line_of(content, line);
    return Failure{text(file, ':', line, ": ", error.description(), hint_for(shown), "\n  ", shown)};
  }
}

Result<Config> load_config(const std::string& file) {
  const Result<std::string> content = read_text_file(file);
  if (!content) return content.failure();
  return parse_config(*content, file);
}

std::string format_config(const Config& config) {
  std::ostringstream out;
  out << "# A Metalog cluster. Every node gets this same file. Settings in comments show their defaults.\n\n"
      << "[cluster]\nid = \"" << std::hex << std::setfill('0') << std::setw(kClusterIdDigits)
      << static_cast<uint64_t>(config.cluster) << std::dec << "\"\n";
  write_text(out, "secret_file", config.secret_file);
  const auto write_texts = [&](Bytes table) {
    for (const TextSetting& setting : text_settings()) {
      if (setting.key.starts_with(text(table, '.')))
        write_text(out, setting.key.substr(table.size() + 1), setting.get(config));
    }
  };
  const Config defaults;
  Bytes table = "cluster";
  write_texts(table);
  for (const Setting& setting : settings()) {
    const size_t dot = setting.key.find('.');
    // The last release refuses the table, even if it is empty.
    if (setting.key.starts_with("backup.") && config.backup == defaults.backup) continue;
    if (std::exchange(table, setting.key.substr(0, dot)) != setting.key.substr(0, dot)) {
      out << "\n[" << table << "]\n";
      write_texts(table);
    }
    const bool founding = setting.key == "cluster.shards" || setting.key == "cluster.f";
    const char* quote = setting.is_number() && setting.get(config) != kAutomatic ? "" : "\"";
    out << (!founding && setting.get(config) == setting.get(defaults) ? "# " : "")
        << setting.key.substr(dot + 1) << " = " << quote << setting.format(config) << quote << '\n';
  }
  for (const dispatcher::Function& function : config.functions) write_function(out, function);
  return out.str() + format_nodes(config.nodes);
}

std::string format_nodes(std::span<const NodeConfig> nodes) {
  std::ostringstream out;
  for (const NodeConfig& node : nodes) write_node(out, node);
  return out.str();
}

}  // namespace metalog
