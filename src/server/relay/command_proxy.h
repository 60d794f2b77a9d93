// Passes on the commands of engines that the leader doesn't answer. To the next node, they are this relay's
// own.
#pragma once

#include <map>

#include "server/ordering/upstream.h"

namespace metalog::relay {

class CommandProxy {
 public:
  CommandProxy(Env& env, const Upstream& upstream) : env_(env), upstream_(upstream) {}

  // False if the message isn't a command or its answer. Either may be dropped, since the engine repeats.
  bool receive(Address from, const Message& message);

 private:
  struct Asker {
    Address address{};
    uint64_t token = 0;
  };

  Env& env_;
  const Upstream& upstream_;
  std::map<uint64_t, Asker> askers_;  // By the token that stands for theirs.
};

}  // namespace metalog::relay
