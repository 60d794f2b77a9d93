#pragma once

#include <optional>
#include <utility>

namespace metalog {

// Removes the key from the map, and gives its value if it had one. The caller destroys that, which may run
// any code.
template <class Map>
std::optional<typename Map::mapped_type> take_out(Map& map, const typename Map::key_type& key) {
  const auto found = map.find(key);
  if (found == map.end()) return std::nullopt;
  std::optional<typename Map::mapped_type> value = std::move(found->second);
  map.erase(found);
  return value;
}

}  // namespace metalog
