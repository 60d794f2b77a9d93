"""docs/cpp-client.md: `Read::by_id(tag, id)` gets the record with that request ID. No record has the empty
ID, so the read must be empty or `invalid`, as it is in Python, TypeScript, HTTP and the command line. It
links the static libraries that were built with the program. With --control the ID is `other`.
"""

import os
import subprocess

from kit.case import BIN, CONTROL, given, verdict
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
build = os.path.dirname(os.path.dirname(BIN))
libraries = [
    f"{build}/src/{part}/libmetalog_{os.path.basename(part)}.a"
    for part in ("client", "common/wire", "common/base")
]
with small_cluster() as c:
    program = os.path.join(c.dir, "by-id")
    made = subprocess.run(
        [
            "g++",
            "-std=c++20",
            "-Iinclude",
            "-xc++",
            "-",
            "-xnone",
            *libraries,
            "-lssl",
            "-lcrypto",
            "-pthread",
            "-o",
            program,
        ],
        input=SOURCE,
        capture_output=True,
        text=True,
    )
    given(made.returncode == 0, made.stderr[-300:])
    c.run("append", "account/7", "100", "--id", "deposit-1")
    saw = subprocess.run(
        [program, c.nodes("engine")[0]["address"], "other" if CONTROL else ""], capture_output=True, text=True
    ).stdout
    verdict(saw == "no record" or saw.startswith("invalid"), f"the read by ID gave: {saw}")
