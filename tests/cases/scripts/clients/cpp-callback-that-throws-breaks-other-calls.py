"""A Session callback uses `reply->seq` on an error, which throws as types.h says. The program catches
that around `loop.poll` and goes on. The other calls must still end by their timeout, and none that landed
may be told `not_applied`. With --control the callback catches it itself.
"""

import socket
import subprocess
import time

from kit.callers import compiled, output, summary
from kit.case import CONTROL, given, verdict
from kit.local import Cluster, Engine
from kit.proxies import Proxy

SOURCE = r"""
#include <iostream>
#include "metalog/session.h"
using namespace metalog::client;
using namespace std::chrono_literals;
int main(int argc, char** argv) {
  Loop loop;
  Session session(loop, {.endpoints = {argv[1]}, .timeout = 1s, .silence_limit = 3s,
                         .retry = argv[2] == std::string("retrying")});
  const auto run = [&](auto time) {
    for (const auto end = std::chrono::steady_clock::now() + time;
         session.pending() > 0 && std::chrono::steady_clock::now() < end;) {
      try { loop.poll(10ms); } catch (const std::bad_variant_access&) {}
    }
  };
  session.append(Append{.tag = "warm", .data = "x"}, [](const auto&) {});
  run(5s);
  session.append(Append{.tag = argv[2], .data = "HELD", .id = "first"}, [&](const Reply<Appended>& reply) {
    try { (void)reply->seq; } catch (...) { if (argc == 3) throw; }
  });
  std::string told = "nothing";
  session.append(Append{.tag = argv[2], .data = "x", .id = "second"}, [&](const Reply<Appended>& reply) {
    told = reply ? "done" : name_of(reply.error().outcome);
  });
  run(8s);
  std::cout << told;
}
"""


def main():
    with Cluster(engines=1, shards=4) as c:
        program, engine, seen = compiled(c.dir, SOURCE), c.nodes("engine")[0], {}
        for mode in "retrying", "once":
            proxy = Proxy(engine["address"], lambda message: b"HELD" in message)
            words = [program, proxy.address, mode, *["control"] * CONTROL]
            if mode == "retrying":  # The appends are never answered.
                client = subprocess.Popen(words, stdout=subprocess.PIPE, text=True)
                told = output(client)
                seen[mode] = told == "nothing", f"8 s after a timeout of 1 s the second call was told {told}"
            else:  # The connection breaks towards the client, and both appends then arrive.
                client = subprocess.Popen(words, stdout=subprocess.PIPE, text=True)
                given(proxy.holding.wait(5), "no append came")
                time.sleep(0.1)
                proxy.sockets[0].shutdown(socket.SHUT_WR)
                proxy.go.set()
                told = output(client)
                time.sleep(0.5)
                ids = [r["id"] for r in Engine(engine["http"]).read_all(mode)]
                given("second" in ids, "the append didn't land")
                seen[mode] = told != "unknown", f"the second call was told {told}, and is in the log"
            proxy.close()
        return summary(seen)


wrong, saw = main()
verdict(not wrong, saw)
