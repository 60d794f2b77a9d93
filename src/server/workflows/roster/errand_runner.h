// Makes the calls that other dispatchers send here, since their engines are cut off from the function.
#pragma once

#include <set>

#include "server/workflows/roster/errand_post.h"

namespace metalog::dispatcher {

class ErrandRunner {
 public:
  // Gives the call the function with that name. False if that may not be called.
  using Address = std::function<bool(Call&, const std::string& name)>;

  ErrandRunner(Context& context, ErrandPost& post, Address address)
      : context_(context), post_(post), address_(std::move(address)) {}

  void on_letter(const ErrandLetter& letter, uint64_t time_ms);
  // Call it in each turn in which this dispatcher may make calls, and can't have been dropped.
  void start_ordered();
  bool is_busy() const { return !ordered_.empty() || !open_.empty(); }

 private:
  struct Ordered {
    ErrandOrder order;
    uint64_t time_ms = 0;
    std::string traceparent;
  };

  struct Failed {
    std::string id;
    Answer answer;
  };

  void give_up(uint64_t number);
  void answer(uint64_t number, const ErrandOrder& order, const Answer& answer);

  Context& context_;
  ErrandPost& post_;
  const Address address_;
  // By the calls' numbers.
  std::map<uint64_t, Ordered> ordered_;
  std::set<uint64_t> open_;
  std::map<uint64_t, Failed> failed_;
};

}  // namespace metalog::dispatcher
