#include "cli/cluster/survey_policy.h"

#include <boost/algorithm/string/join.hpp>
#include <set>

#include "common/base/text.h"
#include "server/node/quantity.h"

namespace metalog {
namespace {

std::string format_duration(Duration duration) {
  return format_quantity(static_cast<uint64_t>(duration.count()), Unit::kNanoseconds);
}

std::string format_pins(const Policy& policy) {
  std::vector<std::string> pins;
  pins.reserve(policy.pins.size());
  for (const Pin& pin : policy.pins) pins.push_back(text(pin.shard, " on ", boost::join(pin.nodes, "+")));
  return pins.empty() ? "none" : boost::join(pins, " and ");
}

struct Setting {
  const char* key;
  const char* meanwhile;
  std::string (*format)(const Policy&);
};

constexpr Setting kSettings[] = {
    {"retention.age", "the sequencers' longest applies",
     [](const Policy& p) { return format_duration(p.retention.age); }},
    {"retention.size", "the sequencers' largest applies",
     [](const Policy& p) { return format_quantity(p.retention.size_bytes, Unit::kBytes); }},
    {"retention.forget_age", "the sequencers' longest applies",
     [](const Policy& p) { return format_duration(p.retention.forget_age); }},
    {"sequencer.rebuild_after", "the sequencers' longest applies",
     [](const Policy& p) { return format_duration(p.rebuild_after); }},
    {"pinned_shards", "the sequencers' last agreed ones apply", format_pins},
};

}  // namespace

std::string format_retention(const Retention& retention) {
  std::vector<std::string> limits;
  if (retention.age > 0s) limits.push_back("age " + format_duration(retention.age));
  if (retention.size_bytes > 0)
    limits.push_back("size " + format_quantity(retention.size_bytes, Unit::kBytes));
  if (retention.forget_age > 0s) limits.push_back("forget_age " + format_duration(retention.forget_age));
  return boost::join(limits, ", ");
}

std::vector<std::string> policy_disputes(const std::vector<wire::DeclaredPolicy>& declared) {
  std::vector<std::string> disputes;
  for (const Setting& setting : kSettings) {
    std::set<std::string> values;
    std::vector<std::string> stated;
    for (const auto& [source, policy] : declared) {
      if (!policy) continue;
      values.insert(setting.format(*policy));
      stated.push_back(text(source, " has ", setting.format(*policy)));
    }
    if (values.size() < 2) continue;
    disputes.push_back(text(setting.key, " differs (", boost::join(stated, ", "), "), and ",
                            setting.meanwhile, " until all are restarted with the same"));
  }
  const auto limits = [](const wire::DeclaredPolicy& one) {
    return one.policy && one.policy->retention != Retention();
  };
  for (const auto& [source, policy] : declared) {
    if (!policy && std::ranges::any_of(declared, limits))
      disputes.push_back(text("no retention applies until ", source, " has told its own"));
  }
  return disputes;
}

}  // namespace metalog
