// The limited calls that dispatchers left open when they were stopped. Their runs go on, so their places stay
// taken until the workflow's history shows that the run and its calls of steps are over, or the call would
// have timed out. Their lists are held for that long, since a dispatcher that starts later needs them too.
#pragma once

#include "server/workflows/base/context.h"
#include "server/workflows/base/fan_out.h"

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

  // It tries once, since the node may be stopping.
  void bequeath(const std::vector<Orphan>& calls, const std::function<void(bool is_listed)>& done);
  // Call it whenever a dispatcher may have left. If the lists can't be read, it is reading until any call in
  // them has timed out.
  void read();
  bool is_reading() const { return reads_ > 0; }
  uint32_t places_at(uint64_t gate) const;
  bool has_run_of(Bytes id) const;

 private:
  struct Run;

  void append(const std::string& list, client::Hold hold, const FanOut::Finish& done);
  void read_until(Time until);
  void adopt(const Orphan& orphan);
  void watch(const std::shared_ptr<Run>& run);
  // A later search may find a call again.
  bool gives_way_to_copy(const Run& run);
  void drop(const Run& run);
  void release_if_over();

  Context& context_;
  uint64_t position_ = 0;
  uint64_t last_held_ = 0;  // The newest list, until this dispatcher has released it.
  size_t reads_ = 0;
  std::map<uint64_t, uint32_t> places_;                 // By gate.
  std::multimap<std::string, Run*, std::less<>> runs_;  // By workflow.
};

}  // namespace metalog::dispatcher
