#include "options.h"

#include <charconv>
#include <iostream>
#include <map>
#include <variant>

namespace metalog::skeleton {

std::optional<Options> Options::parse(std::span<char* const> words) {
  Options options;
  const std::map<std::string_view, std::variant<int*, double*, bool*>> fields = {
      {"sequencers", &options.sequencers},
      {"storage", &options.storage},
      {"functions", &options.functions},
      {"seconds", &options.seconds},
      {"port", &options.port},
      {"gateways", &options.gateways},
      {"reporters", &options.reporters},
      {"tick", &options.tick},
      {"barrier_tick", &options.barrier_tick},
      {"peer_tick", &options.peer_tick},
      {"report_tick", &options.report_tick},
      {"cut_tick", &options.cut_tick},
      {"sync", &options.sync},
      {"think", &options.think},
      {"barriers", &options.barriers},
      {"answer_bytes", &options.answer_bytes},
      {"reno", &options.reno}};
  for (const std::string_view word : words) {
    const size_t equals = word.find('=');
    const auto field = fields.find(word.substr(0, equals));
    const std::string_view digits = word.substr(equals + 1);
    double value = 0;
    const auto [end, error] = std::from_chars(digits.begin(), digits.end(), value);
    if (field == fields.end() || error != std::errc() || end != digits.end() ||
        !(value >= 0 && value < 1e9)) {
      std::cerr << "skeleton: '" << word << "' isn't an option's name=number\n";
      return std::nullopt;
    }
    std::visit([&]<class T>(T* target) { *target = static_cast<T>(value); }, field->second);
  }
  // A message names a shard in one byte.
  if (options.sequencers < 3 || options.storage == 0 || options.storage % kGroupSize != 0 ||
      options.storage > 255) {
    std::cerr << "skeleton: it needs at least 3 sequencers, and up to 255 storage nodes in groups of three\n";
    return std::nullopt;
  }
  return options;
}

}  // namespace metalog::skeleton
