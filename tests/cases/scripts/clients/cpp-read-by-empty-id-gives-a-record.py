"""docs/cpp-client.md: `Read::by_id(tag, id)` gets the record with that request ID. No record has the empty
ID, so the read must be empty or `invalid`, as it is in Python, TypeScript, HTTP and the command line. It
links the static libraries that were built with the program. With --control the ID is `other`.
"""

import subprocess

from kit.callers import compiled
from kit.case import CONTROL, verdict
from kit.local import small_cluster

SOURCE = r"""
#include <iostream>
#include "metalog/client.h"
using namespace metalog::client;
int main(int, char** argv) {
  Client client({.endpoints = {argv[1]}});
  const auto page = client.read(Read::by_id("account/7", argv[2]));
  std::cout << (!page ? describe(page.error())
      : page->empty() ? "no record" : "the record " + std::string(page->begin()->id));
}
"""
with small_cluster() as c:
    program = compiled(c.dir, SOURCE)
    c.run("append", "account/7", "100", "--id", "deposit-1")
    saw = subprocess.run(
        [program, c.nodes("engine")[0]["address"], "other" if CONTROL else ""], capture_output=True, text=True
    ).stdout
    verdict(saw == "no record" or saw.startswith("invalid"), f"the read by ID gave: {saw}")
