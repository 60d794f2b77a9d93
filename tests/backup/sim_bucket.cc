#include "backup/sim_bucket.h"

#include <algorithm>
#include <cerrno>

#include "common/base/hash.h"
#include "common/base/text.h"

namespace metalog::sim {

Status SimBucket::admit() {
  if (!late_.empty() && random_.chance(0.05)) {
    std::ignore = late_.front()();
    late_.pop_front();
  }
  return faults.is_down || random_.chance(faults.refusal_chance) ? Failure{"the bucket is down", EIO}
                                                                 : Status();
}

Status SimBucket::change(const std::function<Status()>& apply) {
  ++changes;
  if (Status admitted = admit(); !admitted) return admitted;
  if (random_.chance(faults.late_chance)) {
    late_.push_back(apply);
    return Failure{"the bucket gave no answer", EIO};
  }
  const Status status = apply();
  return random_.chance(faults.lost_answer_chance) ? Failure{"the bucket's answer was lost", EIO} : status;
}

Result<backup::Stored> SimBucket::get(const std::string& key, uint64_t first_bytes) {
  ++reads;
  if (Status admitted = admit(); !admitted) return admitted.failure();
  if (faults.busy_reads > 0) {
    --faults.busy_reads;
    return Failure{"slow down", ETIMEDOUT};
  }
  if (key == faults.unreadable_key) return Failure{"the object is archived", EIO};
  const auto found = objects.find(key);
  if (found == objects.end()) return Failure{"no such key", ENOENT};
  if (first_bytes != kWhole) return backup::Stored{found->second.substr(0, first_bytes)};
  return backup::Stored{found->second, text(hash64(found->second))};
}

Status SimBucket::put(const std::string& key, Bytes bytes, const std::string& version) {
  if (faults.refuses_erasures && key.find("/erasures/") != std::string::npos)
    return Failure{"it is refused", EIO};
  if (!version.empty() && before_replacing) before_replacing(key);
  return change([=, this, content = std::string(bytes)]() -> Status {
    const auto found = objects.find(key);
    if (!faults.ignores_conditions && version != (found == objects.end() ? "" : text(hash64(found->second))))
      return Failure{"the condition failed", EEXIST};
    objects[key] = content;
    return {};
  });
}

Status SimBucket::remove(const std::string& key) {
  return change([=, this] {
    objects.erase(key);
    return Status();
  });
}

Result<std::vector<std::string>> SimBucket::list(const std::string& folder, const std::string& after,
                                                 size_t limit) {
  ++reads;
  if (Status admitted = admit(); !admitted) return admitted.failure();
  const std::string start = folder + '/';
  std::vector<std::string> names;
  for (auto next = objects.upper_bound(start + after);
       next != objects.end() && next->first.starts_with(start) && names.size() < limit; ++next)
    names.push_back(next->first.substr(start.size()));
  return names;
}

void SimBucket::heal() {
  faults = {};
  for (const auto& apply : std::exchange(late_, {})) std::ignore = apply();
}

std::vector<std::string> SimBucket::keys_with(Bytes part) const {
  std::vector<std::string> keys;
  for (const auto& [key, content] : objects) {
    if (key.find(part) != std::string::npos) keys.push_back(key);
  }
  return keys;
}

uint64_t SimBucket::size_bytes() const {
  uint64_t total = 0;
  for (const auto& [key, content] : objects) total += content.size();
  return total;
}

bool SimBucket::has_bytes(Bytes bytes) const {
  return std::ranges::any_of(objects,
                             [&](const auto& item) { return item.second.find(bytes) != std::string::npos; });
}

}  // namespace metalog::sim
