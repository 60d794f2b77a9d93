"""A C++ Session with two tls:// endpoints starts 600 reads every 0.4 s. Its first engine is paused. It
must leave that engine after about a second, so no read may fail. With --control the endpoints are plain
TCP.
"""

import os
import subprocess

from kit.callers import compiled
from kit.case import CONTROL, given, verdict
from kit.local import give_a_secret, run_metalog, small_cluster

SOURCE = r"""
#include <iostream>
#include "metalog/session.h"
using namespace metalog::client;
using namespace std::chrono_literals;
int main(int, char** argv) {
  Loop loop;
  Session session(loop, {.endpoints = {argv[1], argv[2]}, .token = argv[3], .ca_file = argv[4]});
  const auto now = std::chrono::steady_clock::now;
  auto answered = now();
  std::chrono::nanoseconds longest{};
  int failed = 0;
  for (int round = 0; round < 55; ++round) {
    if (round == 5) std::cout << "ready " << session.pending() << std::endl;
    for (int i = 0; i < 600; ++i) {
      session.read(Read::latest("shipment/" + std::to_string(i)), [&](const Reply<Page>& page) {
        page ? void(answered = now()) : void(++failed);
      });
    }
    for (const auto end = now() + 400ms; now() < end;) loop.poll(10ms);
    longest = std::max(longest, now() - answered);
  }
  std::cout << failed << ' ' << longest / 1ms << std::endl;
}
"""
with small_cluster(engines=2) as c:
    program, token, ca = compiled(c.dir, SOURCE), give_a_secret(c)("--all"), os.path.join(c.dir, "ca.pem")
    with open(ca, "w") as file:
        file.write(run_metalog("ca", "--config", os.path.join(c.dir, "cluster.toml")).stdout)
    engines = c.nodes("engine")
    client = subprocess.Popen(
        [program, *(("" if CONTROL else "tls://") + e["address"] for e in engines), token, ca],
        stdout=subprocess.PIPE,
        text=True,
    )
    given(client.stdout.readline() == "ready 0\n", "the reads weren't served before the pause")
    c.pause(engines[0])
    failed, gap = map(int, client.communicate(timeout=50)[0].split())
    verdict(
        failed == 0 and gap < 5000,
        f"in 20 s with a healthy second engine {failed} reads failed, and no answer came for {gap} ms",
    )
