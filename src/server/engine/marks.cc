#include "server/engine/marks.h"

namespace metalog::engine {
namespace {

const Refusal& restored() {
  static const Refusal refusal{
      wire::ErrorCode::kRestored,
      "the log was restored from a backup that lacks part of what this client has seen, so its sequence "
      "numbers may now belong to other records: drop them, and make a new client"};
  return refusal;
}

const Refusal& behind() {
  static const Refusal refusal{wire::ErrorCode::kUnavailable,
                               "the engine has yet to catch up with what this client has seen"};
  return refusal;
}

}  // namespace

void Marks::on_resume(Address client, const wire::Resume& resume) {
  const auto [mark, first] = marks_.try_emplace(client, Mark{resume.life, resume.seq});
  // Without a metalog nothing is answered, so the verdict can wait for the first life.
  if (first && life_ != LifeId{}) judge(client, mark->second);
}

// A mark of the current life may lie past the tail. Either this engine is a little behind, or it has a
// restored metalog whose new life is still to come. In that case it can answer nothing before it judges
// again.
void Marks::judge(Address client, Mark& mark) {
  const State& state = feed_.state();
  if (mark.life == LifeId{} || state.lives().reaches(mark.life, mark.seq)) {
    in_doubt_.erase(client);
    if (mark.life != life_) mark = {};  // It holds for good, even when its life is forgotten.
    env_.send(client, wire::Life{.life = life_, .tail = state.tail()});
  } else if (state.lives().knows(mark.life)) {
    declare_lost(client);
  } else if (!in_doubt_.contains(client)) {
    in_doubt_[client] = feed_.request_fence();
    turn_away_(client, behind());
  }
}

void Marks::declare_lost(Address client) {
  in_doubt_.erase(client);
  lost_.insert(client);
  turn_away_(client, restored());
}

void Marks::on_new_life() {
  life_ = feed_.state().lives().current();
  for (auto& [client, mark] : marks_) {
    if (!lost_.contains(client)) judge(client, mark);
  }
}

void Marks::poll() {
  CHECK(life_ == feed_.state().lives().current());
  for (auto next = in_doubt_.begin(); next != in_doubt_.end();) {
    const auto [client, ticket] = *next++;
    if (ticket <= feed_.fenced()) declare_lost(client);
  }
}

void Marks::forget(Address client) {
  marks_.erase(client);
  in_doubt_.erase(client);
  lost_.erase(client);
}

const Refusal* Marks::refusal_for(Address client) const {
  if (lost_.contains(client)) return &restored();
  return in_doubt_.contains(client) ? &behind() : nullptr;
}

}  // namespace metalog::engine
