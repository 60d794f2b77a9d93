// A Bucket in memory, with the faults of a distant store.
#pragma once

#include <deque>
#include <functional>
#include <map>

#include "common/base/random.h"
#include "server/backup/continuous/bucket.h"

namespace metalog::sim {

class SimBucket final : public backup::Bucket {
 public:
  struct Faults {
    bool is_down = false;
    double refusal_chance = 0;
    double lost_answer_chance = 0;  // The change happens, and the call fails.
    double late_chance = 0;         // The call fails, and the change happens during a later one.
    bool ignores_conditions = false;
    bool refuses_erasures = false;
    std::string unreadable_key;
    unsigned busy_reads = 0;
  };

  explicit SimBucket(uint64_t seed) : random_(seed) {}

  Result<backup::Stored> get(const std::string& key, uint64_t first_bytes) override;
  Status put(const std::string& key, Bytes bytes, const std::string& version) override;
  Status remove(const std::string& key) override;
  Result<std::vector<std::string>> list(const std::string& folder, const std::string& after,
                                        size_t limit) override;
  Status make_place() override {
    ++places_made;
    return {};
  }
  Status remove_abandoned() override {
    std::erase_if(objects, [](const auto& item) { return item.first.starts_with("drafts/"); });
    return {};
  }
  size_t reads_ahead() const override { return 0; }

  // Ends the faults, and lets the late changes happen.
  void heal();
  // Those with this in them, in order.
  std::vector<std::string> keys_with(Bytes part) const;
  uint64_t size_bytes() const;
  bool has_bytes(Bytes bytes) const;

  Faults faults;
  std::map<std::string, std::string> objects;
  // Runs before each put that replaces an object.
  std::function<void(const std::string& key)> before_replacing;
  uint64_t changes = 0;  // Calls of `put` and `remove`.
  uint64_t reads = 0;
  uint64_t places_made = 0;

 private:
  Status admit();
  Status change(const std::function<Status()>& apply);

  Random random_;
  std::deque<std::function<Status()>> late_;
};

}  // namespace metalog::sim
