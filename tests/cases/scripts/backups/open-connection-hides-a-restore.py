"""A client has two engines. The first is cut off from the cluster before a backup, so the client goes on
through the second, and appends a record there. A restore takes that number back, and the partition heals.
Every later call of that client must fail with `restored`, and get no answer from the new history. With
--control the cut-off engine is killed before the restore. Needs root.
"""

import contextlib
import subprocess
import tempfile
import time

import metalog
from kit.callers import cli, compiled, output, python, summary, typescript
from kit.case import CONTROL, given, sh, verdict
from kit.local import Cluster, configured_engine
from kit.network import ExtraEngine

SOURCE = r"""
#include <iostream>
#include "metalog/client.h"
using namespace metalog::client;
int main(int, char** argv) {
  Client c({.endpoints = {argv[1], argv[2]}});
  std::string line;
  std::cout << *c.tail() << std::endl;
  std::getline(std::cin, line);
  const uint64_t seq = c.append(Append{.tag = "c++", .data = "mine"})->seq;
  std::cout << seq << std::endl;
  while (std::getline(std::cin, line)) {
    const auto page = c.read(Read::by_seq(seq));
    std::cout << (page ? std::string(page->begin()->data) : "error " + describe(page.error())) << std::endl;
  }
}
"""


def ask(process):
    with contextlib.suppress(BrokenPipeError):
        print(file=process.stdin, flush=True)
    return process.stdout.readline().strip()[:40]


def main():
    with Cluster(engines=1, set="cluster.local_transport=tcp") as c, tempfile.TemporaryDirectory() as backup:
        far, members = configured_engine(c), [n for n in c.nodes() if n["role"] != "engine"]
        program = compiled(c.dir, SOURCE)
        metalog.Client(far).append("other", "x")
        with ExtraEngine(c, "127.0.0.1:7400") as near:
            both = f"{near.address},{far}"
            clients = {
                "python": python(
                    both,
                    "print(c.tail()); input(); seq = c.append('python', 'mine').seq; print(seq)\n"
                    "while not input(): print(c.by_seq(seq).data.decode())",
                ),
                "typescript": typescript(
                    both,
                    "const next = () => (process.stdin.resume(), line()); console.log(String(await "
                    "c.tail())); await next();"
                    "const { seq } = await c.append('typescript', 'mine'); console.log(String(seq));"
                    "for (;;) { await next(); console.log(String((await c.bySeq(seq)).data)); }",
                ),
                "c++": subprocess.Popen(
                    [program, near.address, far], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
                ),
            }
            try:
                for client in clients.values():
                    given(client.stdout.readline().strip() == "1", "a client didn't begin")
                near.cut_off(members)
                time.sleep(3)
                c.run("backup", backup)
                numbers = {name: ask(client) for name, client in clients.items()}
                given(all(n.isdigit() for n in numbers.values()), numbers)
                if CONTROL:
                    near.process.kill()
                for words in ("down",), ("restore", backup), ("up",):
                    c.run(*words)
                writer = metalog.Client(far)
                for _ in range(10):
                    writer.append("other", "of the new history")
                for _ in members:
                    sh("ip rule del pref 10")
                if not CONTROL:
                    said = output(cli(near.address, "tail"))
                    given(
                        said.isdigit() or near.process.poll() == 3,
                        f"the engine neither serves nor has halted: {said}",
                    )
                first = {name: ask(client) for name, client in clients.items()}
                near.process.kill()
                time.sleep(0.3)
                later = {
                    name: ask(client) if "error" not in first[name] else ""
                    for name, client in clients.items()
                }
                return summary(
                    {
                        name: (
                            "restored" not in first[name],
                            f"appended 'mine' as {numbers[name]}, and after the restore read it as "
                            f"{first[name]!r}, and then through the other engine as {later[name]!r}",
                        )
                        for name in clients
                    }
                )
            finally:
                for client in clients.values():
                    client.kill()


wrong, saw = main()
verdict(not wrong, saw)
