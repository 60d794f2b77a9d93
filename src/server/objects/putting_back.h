// A job's ID stays taken while the job is a dead letter. So a `put` whose ID the log knows is a repeat,
// unless a consumer has taken a dead letter with that ID and hasn't acknowledged it. Then it puts that letter
// back, once.
#pragma once

#include "server/objects/world.h"

namespace metalog::objects {

struct RepeatedPut {
  std::string queue;
  std::string id;
  std::string body;
  Milliseconds delay{};
  Reply<client::Appended> verdict;  // The log's, which stands if there is no such letter.
};

bool is_repeat(const Reply<client::Appended>& verdict);
Answer answer_to_put(const client::Appended& appended);
Task<Done> put_back(World& world, RepeatedPut put, CallPtr call);

}  // namespace metalog::objects
