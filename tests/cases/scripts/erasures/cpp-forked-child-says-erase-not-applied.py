"""A C++ Session's trim, release and erase are pending at a fork. The parent goes on and carries them out,
so the child must not be told `not_applied`. With --control each call has its `upto` already, and so needs
no read of the tail.
"""

import subprocess

from kit.callers import compiled
from kit.case import CONTROL, given, verdict
from kit.local import Engine, small_cluster

SOURCE = r"""
#include <sys/wait.h>
#include <unistd.h>
#include <iostream>
#include "metalog/session.h"
using namespace metalog::client;
int main(int argc, char** argv) {
  Loop loop;
  Session session(loop, {.endpoints = {argv[1]}});
  const auto upto = argc > 2 ? std::optional<uint64_t>(3) : std::nullopt;
  int told = 0;
  pid_t child = 0;
  const auto say = [&](const auto& reply) {
    ++told;
    std::cout << (child ? "parent:" : "child:")
              << (reply ? "done" : name_of(reply.error().outcome)) << std::endl;
  };
  session.trim({.before = 2, .upto = upto}, say);
  session.erase({.tag = "erased", .upto = upto}, say);
  session.release({.tag = "held", .upto = upto}, say);
  if ((child = fork())) wait(nullptr);
  while (told < 3) loop.poll(std::chrono::seconds(1));
}
"""
with small_cluster() as c:
    engine = c.nodes("engine")[0]
    http = Engine(engine["http"])
    (
        http.append("trimmed", "1", "x"),
        http.append("erased", "1", "x"),
        http.append("held", "1", "x", hold="true"),
    )
    said = subprocess.run(
        [compiled(c.dir, SOURCE), engine["address"], *["control"] * CONTROL],
        capture_output=True,
        text=True,
        timeout=40,
    ).stdout.split()
    given(
        said.count("parent:done") == 3 and http.get(tag="trimmed")[0] == http.get(tag="erased")[0] == 410,
        said,
    )
    verdict("child:not_applied" not in said, " ".join(said))
