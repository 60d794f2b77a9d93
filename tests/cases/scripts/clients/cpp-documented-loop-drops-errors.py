"""A program runs the loop of docs/cpp-client.md, `while (session.pending() > 0) loop.poll(...)`. When
that ends, each call must have had its callback, also one that the client refuses itself: a record that is
too large, a mistyped endpoint, or one that was pending at a fork. With --control the program polls until
all callbacks have come.
"""

import subprocess

from kit.callers import compiled
from kit.case import CONTROL, given, verdict
from kit.local import small_cluster

SOURCE = r"""
#include <sys/wait.h>
#include <unistd.h>
#include <iostream>
#include "metalog/session.h"
using namespace metalog::client;
bool control;
void trial(const char* what, Options options, int calls, std::string data, bool forks = false) {
  Loop loop;
  Session session(loop, options);
  int told = 0;
  for (int i = 0; i < calls; ++i)
    session.append(Append{.tag = "t", .data = data}, [&](const Reply<Appended>&) { ++told; });
  if (forks && fork() != 0) return void(wait(nullptr));
  while (control ? told < calls : session.pending() > 0) loop.poll(std::chrono::seconds(1));
  std::cout << what << ' ' << told << ' ' << calls << std::endl;
  if (forks) _exit(0);
}
int main(int argc, char** argv) {
  control = argc > 2;
  trial("good", {.endpoints = {argv[1]}}, 1, "x");
  trial("too-large", {.endpoints = {argv[1]}}, 1, std::string(2 << 20, 'x'));
  trial("bad-endpoint", {.endpoints = {"127.0.0.1"}}, 1, "x");
  trial("forked", {.endpoints = {argv[1]}}, 1000, "x", true);
}
"""
with small_cluster() as c:
    ran = subprocess.run(
        [compiled(c.dir, SOURCE), c.nodes("engine")[0]["address"], *["control"] * CONTROL],
        capture_output=True,
        text=True,
        timeout=40,
    )
    rows = [line.split() for line in ran.stdout.splitlines()]
    given(ran.returncode == 0 and len(rows) == 4, ran)
    verdict(
        all(told == calls for _, told, calls in rows),
        "; ".join(f"{what}: {told} of {calls} callbacks" for what, told, calls in rows),
    )
