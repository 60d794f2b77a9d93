// The calls whose answer depends on whether their job has become a dead letter.
#pragma once

#include "server/objects/queue.h"
#include "server/objects/taken_letters.h"

namespace metalog::objects {

struct RepeatedPut {
  std::string queue;
  std::string id;
  std::string body;
  Milliseconds delay{};
  Reply<client::Appended> verdict;  // The log's, which stands if there is no such letter.
};

using LetterSearch = Task<Reply<TakenLetters::Found>>;

// A duplicate counts too, since it may be the answer to the engine's own second attempt.
template <class T>
bool may_have_had_effect(const Reply<T>& verdict) {
  return verdict || verdict.error().outcome == client::Outcome::kUnknown;
}

Answer answer_to_put(const client::Appended& appended);
// A job's ID stays taken while the job is a dead letter. So a `put` whose ID the log knows is a repeat,
// unless a consumer has taken a dead letter with that ID. Then it puts that letter back, once. If the letter
// has been acknowledged, it fails, since nothing tells it from a producer's repeat of a job that was
// discarded.
Task<Done> put_back(World& world, RepeatedPut put, LetterSearch search, CallPtr call);
// Answers the acknowledgement of a job that is no longer open.
Task<Done> confirm_done(World& world, std::string queue, Receipt receipt, CallPtr call);
// The same for an AckMany, whose answer names the dead letters.
Task<Done> confirm_all_done(World& world, std::string queue, Unacknowledged left, CallPtr call);

}  // namespace metalog::objects
