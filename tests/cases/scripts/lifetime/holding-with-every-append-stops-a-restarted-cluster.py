"""docs/appending-and-reading.md holds a tag by passing `hold=True` with every append, and "holds aren't
counted". Here one tag has 6 million such appends, in a cluster with the default settings, and the storage
nodes are restarted. They must serve again in seconds, and go on serving. It needs 3 GB of disk.
--control: only the tag's first append holds it. --records N: another number of appends.
"""

import time

from kit.callers import compiled
from kit.case import CONTROL, must_run, option, scratch, verdict
from kit.core_log import attempt, cluster
from metalog import MetalogError

WRITER = r"""
#include <cstdlib>
#include "metalog/session.h"
using namespace metalog::client;
int main(int, char** argv) {
  Loop loop;
  Session session(loop, {.endpoints = {argv[1]}});
  const Append append{.tag = "account/7", .timeout = Milliseconds(60000),
                      .hold = std::atoi(argv[3]) ? Hold::kHold : Hold::kUnchanged};
  bool failed = false;
  for (long left = std::atol(argv[2]); left > 0 || session.pending() > 0;) {
    for (; left > 0 && session.pending() < 2000; --left)
      session.append(append, [&](const Reply<Appended>& reply) { failed |= !reply; });
    loop.poll(std::chrono::seconds(1));
  }
  return failed;
}
"""

writer = compiled(scratch(), WRITER)
c, log = cluster(shards=2)
log.append("account/7", "", hold=True)
must_run(writer, c.nodes["engine0"]["address"], option("--records", 6_000_000), int(not CONTROL), timeout=240)
time.sleep(5)

storage = c.named("storage")
c.stop(*storage)
c.start(*storage)
began = time.monotonic()


def works(tag, hold):
    return not isinstance(attempt(lambda: log.append(tag, "", hold=hold, timeout=2)), MetalogError)


# The nodes may serve for a moment before they stall.
worked_at, longest = began, 0
while time.monotonic() < began + 40:
    if works("account/7", True) | works("another", False):
        worked_at = time.monotonic()
    time.sleep(0.1)
    longest = max(longest, time.monotonic() - worked_at)
verdict(longest < 15, f"in the 40 s after the restart, no append worked for {longest:.1f} s in a row")
