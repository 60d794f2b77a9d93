// The connections between the nodes.
#pragma once

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <map>
#include <tuple>

#include "basics.h"

namespace yardstick {

// Every connection is made before the processes fork, and is named by its purpose and two numbers.
enum Wire { kClientEngine, kEnginePrimary, kEngineSequencer, kStreamFollower, kLoopLeader, kLogLeader };
inline std::map<std::tuple<Wire, int, int>, std::array<int, 2>> wires;
inline int near_end(Wire wire, int a, int b) { return wires.at({wire, a, b})[0]; }
inline int far_end(Wire wire, int a, int b) { return wires.at({wire, a, b})[1]; }

inline void lay_wires(Wire wire, int as, int bs) {
  for (int i = 0; i < as * bs; ++i) {
    std::array<int, 2>& ends = wires[{wire, i / bs, i % bs}];
    if (opt.tcp) {
      sockaddr_in address{AF_INET, 0, {htonl(INADDR_LOOPBACK)}, {}};
      auto* name = reinterpret_cast<sockaddr*>(&address);
      socklen_t size = sizeof address;
      const int listener = socket(AF_INET, SOCK_STREAM, 0), on = 1;
      require(!bind(listener, name, size) && !listen(listener, 1) && !getsockname(listener, name, &size),
              "listen");
      require(!connect(ends[0] = socket(AF_INET, SOCK_STREAM, 0), name, size), "connect");
      ends[1] = accept(listener, nullptr, nullptr);
      close(listener);
      for (int end : ends) setsockopt(end, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
    } else {
      require(!socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()), "socketpair");
      const int size = 2 * kMiB;
      for (int end : ends) setsockopt(end, SOL_SOCKET, SO_SNDBUF, &size, sizeof size);
    }
  }
}

}  // namespace yardstick
