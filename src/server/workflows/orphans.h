// The limited calls that dispatchers left open when they were stopped. Their runs go on, so their places stay
// taken until the workflow's history shows that the run and its calls of steps are over, or the call would
// have timed out.
#pragma once

#include <set>

#include "server/workflows/context.h"

namespace metalog::dispatcher {

struct Orphan {
  std::string id;      // Its workflow's.
  uint64_t after = 0;  // Its run's records follow this number.
  uint64_t gate = 0;
  uint32_t places = 0;
  uint64_t until_ms = 0;
};

class Orphans {
 public:
  explicit Orphans(Context& context) : context_(context) {}

  // It makes one attempt, since the node is stopping.
  void bequeath(const std::vector<Orphan>& calls, const std::function<void()>& done);
  // Call it whenever a dispatcher may have left.
  void read();
  bool is_reading() const { return reads_ > 0; }
  uint32_t places_at(uint64_t gate) const;
  bool has_run_of(Bytes id) const { return ids_.contains(id); }

 private:
  struct Run;

  void adopt(const Orphan& orphan);
  void watch(const std::shared_ptr<Run>& run);
  void free_workflow(Run& run);
  void drop(Run& run);

  Context& context_;
  uint64_t position_ = 0;
  size_t reads_ = 0;
  std::map<uint64_t, uint32_t> places_;  // By gate.
  std::multiset<std::string, std::less<>> ids_;
};

}  // namespace metalog::dispatcher
