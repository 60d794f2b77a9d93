"""A file system in memory that knows what is synced, and can have bad sectors. See crash_fs.cc."""

import fcntl
import functools
import os
import shutil
import struct
import subprocess
import threading

from kit.case import given, later, must_run, needs, run, scratch, sh, spawn


@functools.cache
def _program():
    needs(os.path.exists("/dev/fuse") and shutil.which("g++"), "FUSE and g++")
    program = scratch() + "/crashfs"
    source = os.path.join(os.path.dirname(__file__), "crash_fs.cc")
    must_run("g++", "-std=c++20", "-O1", "-o", program, source, timeout=120)
    return program


class CrashDisk:
    """Moves a stopped node's folder onto such a file system. Calling it gives a command."""

    def __init__(self, folder, mib=256, seed=1):
        sh(f"mv {folder} {folder}.old && mkdir {folder}")
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
        self.process, self.lock = spawn(_program(), folder, mib, seed, **pipes), threading.Lock()
        given(self.process.stdout.readline() == "ready\n", "the file system wasn't mounted")
        sh(f"cp -r --sparse=always {folder}.old/. {folder} && rm -r {folder}.old")
        self("boot", 2)

    def __call__(self, *words):
        with self.lock:
            print(*words, file=self.process.stdin, flush=True)
            return self.process.stdout.readline().strip()


class Ext4:
    """Moves a stopped node's folder onto ext4, on a device whose sectors can go bad. As on a real disk, such
    a sector fails every read until it is written whole."""

    def __init__(self, nodes, name):
        needs(shutil.which("mkfs.ext4") and os.path.exists("/dev/loop-control"), "ext4 and loop devices")
        platter, self.folder = scratch(), f"{nodes.dir}/{name}"
        self.disk, self.image = CrashDisk(platter, mib=512), f"{platter}/image"
        sh(f"truncate -s 400M {self.image} && mkfs.ext4 -q -b 4096 {self.image}")
        sh(
            f"mv {self.folder} {self.folder}.old && mkdir {self.folder} && mount -o loop "
            f"{self.image} {self.folder}"
        )
        later(lambda: (nodes.stop(), run("umount", self.folder)))
        sh(f"cp -a {self.folder}.old/. {self.folder}")

    def reboot(self, path, spoil):
        """Empties the page cache. With `spoil`, the file's last sector goes bad meanwhile."""
        with open(path, "rb") as file:
            os.fsync(file.fileno())
            last = struct.pack("i", (os.path.getsize(path) - 1) // 4096)
            [block] = struct.unpack("i", fcntl.ioctl(file, 1, last))  # FIBMAP
        given(block > 0, f"{path} has no block")
        sh(f"umount {self.folder}")
        if spoil:
            self.disk("rotat", "image", block)
        sh(f"mount -o loop {self.image} {self.folder}")
