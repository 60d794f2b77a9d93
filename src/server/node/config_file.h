// The configuration as TOML.
#pragma once

#include <span>

#include "server/node/config.h"

namespace metalog {

// A failure reads "FILE:LINE: KEY: what is wrong". An unknown key is one.
Result<Config> parse_config(Bytes content, const std::string& file);
Result<Config> load_config(const std::string& file);

// Settings that have their default values are written as comments.
std::string format_config(const Config& config);
std::string format_nodes(std::span<const NodeConfig> nodes);

}  // namespace metalog
