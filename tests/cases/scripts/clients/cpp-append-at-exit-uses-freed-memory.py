"""A C++ program appends a last record as it ends: from a static object's destructor (as from `atexit`),
or from a thread_local's as its thread ends. The Client is alive. Each append must be acknowledged and
stored as given, and the program must end normally. With --control the same appends are made just before
the end.
"""

import subprocess
from collections import Counter

from kit.callers import compiled
from kit.case import CONTROL, verdict
from kit.local import Engine, small_cluster

SOURCE = r"""
#include <iostream>
#include <thread>
#include "metalog/client.h"
using namespace metalog::client;
Client* client;
std::string tag;
int size;
void put(const char* id) {
  std::string data;
  while (data.size() < size) data += "d";
  const auto done = client->append(Append{.tag = tag, .data = data, .id = id});
  std::cout << (done ? std::to_string(done->seq) : describe(done.error())) << std::endl;
}
struct Farewell {
  bool due = true;
  void say() { if (std::exchange(due, false)) put("goodbye"); }
  ~Farewell() { say(); }
};
void work(Farewell& farewell, bool control) {
  put("hello");
  if (control) farewell.say();
}
int main(int argc, char** argv) {
  static Client one({.endpoints = {argv[1]}});
  client = &one, tag = argv[2], size = atoi(argv[4]);
  if (argv[3][0] == 's') {
    static Farewell farewell;
    work(farewell, argc > 5);
  } else {
    std::thread([&] { thread_local Farewell farewell; work(farewell, argc > 5); }).join();
  }
}
"""
with small_cluster() as c:
    program, engine = compiled(c.dir, SOURCE), c.nodes("engine")[0]
    http, seen, examples = Engine(engine["http"]), Counter(), {}
    for how in "static", "thread":
        for size in [*range(0, 300, 4), 1000, 2000, 5000, 200_000]:
            tag = f"audit/{how}/{size}"
            ran = subprocess.run(
                [program, engine["address"], tag, how, str(size), *["control"] * CONTROL],
                capture_output=True,
                text=True,
                errors="replace",
                timeout=30,
            )
            last = ([*ran.stdout.splitlines(), "", ""])[1]
            stored = [(r["id"], r["data"]) for r in http.read_all(tag)]
            if last.isdigit() and stored != [("hello", b"d" * size), ("goodbye", b"d" * size)]:
                what, detail = (
                    "ACKNOWLEDGED, BUT NOT STORED AS GIVEN",
                    http.get(after=int(last) - 1, upto=int(last))[1]["records"],
                )
            elif ran.returncode:
                what, detail = "crashed", f"{ran.returncode} {ran.stderr.strip()}"
            else:
                what, detail = "right" if last.isdigit() else "refused", last
            seen[what] += 1
            examples.setdefault(what, f"{tag}: {detail}"[:260])
    verdict(set(seen) == {"right"}, "; ".join(f"{n} {what} ({examples[what]})" for what, n in seen.items()))
