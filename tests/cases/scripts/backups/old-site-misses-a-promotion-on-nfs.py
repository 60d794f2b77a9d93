"""docs/standby.md: "The old site learns of a promotion from the bucket, within about a second. From then on
it refuses every call". The backup is in a mounted folder. By nfs(5), a client with default options believes
for 30 to 60 s that a name is still missing, unless it opens or changes the parent folder. A preloaded library
does that to the old site, with 30 s. The standby is promoted by force. Right: 5 s later the old site
acknowledges nothing. --control: no name is cached, as with lookupcache=positive.
"""

import os
import shutil
import time

from kit.case import CONTROL, given, must_run, needs, scratch, verdict
from kit.s3_store import Site, Standby

CLIENT = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <string.h>
#include <time.h>
#include <unistd.h>
#define REAL(name) ((long (*)())dlsym(RTLD_NEXT, name))
static struct { char path[512], parent[512]; time_t until; } missing[256];
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static int is_mounted(const char* path) { return !strncmp(path, SHARE, strlen(SHARE)) && strlen(path) < 512; }
static void refresh(const char* path, int its_parent) {
  if (!is_mounted(path)) return;
  char folder[512];
  strcpy(folder, path);
  if (its_parent || folder[strlen(folder) - 1] == '/') *strrchr(folder, '/') = 0;
  pthread_mutex_lock(&mutex);
  for (int i = 0; i < 256; ++i) if (!strcmp(missing[i].parent, folder)) missing[i].until = 0;
  pthread_mutex_unlock(&mutex);
}
int openat(int at, const char* path, int flags, ...) {
  __builtin_va_list more;
  __builtin_va_start(more, flags);
  const int mode = __builtin_va_arg(more, int);
  if (!is_mounted(path)) return REAL("openat")(at, path, flags, mode);
  refresh(path, flags & O_CREAT);
  int is_cached = 0, spare = 0;
  pthread_mutex_lock(&mutex);
  for (int i = 0; i < 256; ++i) is_cached |= missing[i].until > time(0) && !strcmp(missing[i].path, path);
  pthread_mutex_unlock(&mutex);
  if (is_cached) return errno = ENOENT, -1;
  const int file = REAL("openat")(at, path, flags, mode);
  if (file >= 0 || errno != ENOENT) return file;
  pthread_mutex_lock(&mutex);
  while (spare < 255 && missing[spare].until > time(0)) ++spare;
  char* parent = strcpy(missing[spare].parent, strcpy(missing[spare].path, path));
  do *strrchr(parent, '/') = 0; while (access(parent, F_OK) != 0);
  missing[spare].until = time(0) + 30;
  pthread_mutex_unlock(&mutex);
  return errno = ENOENT, -1;
}
int open(const char* path, int flags, ...) {
  __builtin_va_list more;
  __builtin_va_start(more, flags);
  return openat(AT_FDCWD, path, flags, __builtin_va_arg(more, int));
}
void* opendir(const char* path) { refresh(path, 0); return (void*)REAL("opendir")(path); }
int mkdir(const char* path, mode_t mode) { refresh(path, 1); return REAL("mkdir")(path, mode); }
int link(const char* from, const char* to) { refresh(to, 1); return REAL("link")(from, to); }
int rename(const char* from, const char* to) { refresh(to, 1); return REAL("rename")(from, to); }
"""

share, library = scratch(), scratch() + "/nfs.so"
compiler = needs(shutil.which("cc"), "cc")
must_run(compiler, "-shared", "-fPIC", f'-DSHARE="{share}"', "-o", library, "-xc", "-", input=CLIENT.encode())
site = Site(share)
site.must("append", "ann", "1 Park Row")
# The backup's first erasure makes a folder, which would refresh the cache.
site.must("append", "bob", "2 Mill Lane")
site.must("erase", "bob", "--wait")
site.catch_up()
standby = Standby(share)
site.must("down")
site.must("up", env=os.environ | ({} if CONTROL else {"LD_PRELOAD": library}))
site.catch_up()
status, said = standby.promote("--force")
promoted_at = time.monotonic()
given(status == 0 and standby.process.wait(30) == 0, f"no promotion: {said}")
standby.must("up")
time.sleep(max(promoted_at + 5 - time.monotonic(), 0))
acknowledged, last = 0, 0
while time.monotonic() < promoted_at + 20 and site.appends():
    acknowledged, last = acknowledged + 1, time.monotonic() - promoted_at
    time.sleep(0.2)
erased = site.run("erase", "ann", "--wait", "--timeout", 5, timeout=10)[0] == 0
verdict(
    not acknowledged and not erased,
    f"the old site acknowledged {acknowledged} appends, the last {last:.0f} s after the promotion."
    f" Its `erase --wait` succeeded: {erased}. The new site reads: {standby.run('read', 'ann')[1]}",
)
