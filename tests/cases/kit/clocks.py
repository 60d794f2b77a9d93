"""Wrong wall clocks for nodes."""

import shutil

from kit.case import must_run, needs, scratch

_AHEAD = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec* now) {
  const int result = syscall(SYS_clock_gettime, clock, now);
  if (clock == CLOCK_REALTIME) now->tv_sec += 3600;
  return result;
}
"""


def an_hour_ahead():
    """Gives the variables for a process's environment."""
    compiler, library = needs(shutil.which("cc"), "cc"), scratch() + "/ahead.so"
    must_run(compiler, "-shared", "-fPIC", "-o", library, "-xc", "-", input=_AHEAD.encode())
    return {"LD_PRELOAD": library}
