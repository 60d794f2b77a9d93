#include "server/node/engine_list.h"

#include <filesystem>

#include "server/node/config_file.h"
#include "server/node/files.h"

namespace metalog {

std::vector<std::string> names_of_engines(const Config& config) {
  std::vector<std::string> names;
  for (const NodeConfig& node : config.nodes) {
    if (node.role == Role::kEngine) names.push_back(node.name);
  }
  return names;
}

void EngineList::look() {
  std::error_code ignored;
  if (!std::filesystem::is_regular_file(config_.file, ignored)) return;  // A pipe can be read only once.
  const Result<std::string> content = read_text_file(config_.file);
  if (!content || std::exchange(content_, *content) == *content) return;
  const Result<Config> now = parse_config(content_, config_.file);
  if (!now || now->cluster != config_.cluster) return;
  const std::lock_guard lock(mutex_);
  names_ = names_of_engines(*now);
}

std::vector<std::string> EngineList::names() const {
  const std::lock_guard lock(mutex_);
  return names_;
}

}  // namespace metalog
