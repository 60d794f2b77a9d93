"""The new configuration has a function whose `ca_file` is missing, so no engine can start with it. Right:
the procedure stops at the first host, and the cluster serves. With --control the file is there.
"""

import os
import shutil
import socket
import subprocess
import tempfile
import time

from kit.case import BIN, CONTROL, given, verdict
from kit.local import run_metalog

HOSTS = ["127.0.0.1", "127.0.0.2", "127.0.0.3"]
folder, hosts = tempfile.mkdtemp(prefix="user-"), {}
with socket.create_server(("127.0.0.1", 0)) as probe:
    port = 10_000 + probe.getsockname()[1] % 20_000


def run(*words, **options):
    return run_metalog(*words, cwd=folder, **options)


def start(host):
    hosts[host] = subprocess.Popen(
        [BIN, "host", "--config", "cluster.toml", host], cwd=folder, stderr=subprocess.DEVNULL
    )


def stop(host):
    hosts[host].terminate()
    hosts.pop(host).wait()


def check_passes(seconds):
    end = time.monotonic() + seconds
    while run("status", "--check", "--timeout", 2).returncode != 0:
        if time.monotonic() > end:
            return False
        time.sleep(1)
    return True


try:
    made = run(
        "config",
        "-",
        "--port",
        port,
        "--shards",
        4,
        "--data-dir",
        folder,
        "--set",
        "storage.segment=4MiB",
        input="\n".join(HOSTS),
    )
    given(made.returncode == 0, made.stderr)
    with open(f"{folder}/ca.pem", "w") as file:
        file.write(run("ca").stdout)
    os.environ.update(
        METALOG_CA=f"{folder}/ca.pem",
        METALOG_TOKEN=run("token", "--all").stdout.strip(),
        METALOG_ENDPOINT=",".join(f"tls://{host}:{port + 4}" for host in HOSTS),
    )
    for host in HOSTS:
        start(host)
    given(check_passes(30), "the cluster didn't come up")
    with open(f"{folder}/cluster.toml", "a") as file:
        file.write(
            f'\n[[function]]\nprefix = "ship/"\nurl = "https://127.0.0.1:1/"\nca_file = '
            f'"{"ca.pem" if CONTROL else "ship-ca.pem"}"\n'
        )
    restarted = 0
    for host in HOSTS:
        stop(host)
        start(host)
        restarted += 1
        time.sleep(6)
        if not check_passes(10):
            break
    appended = run("append", "order/1", "x", "--timeout", 5)
    verdict(
        appended.returncode == 0,
        f"`status --check` let {restarted} of 3 hosts be restarted, and then an append gave: "
        f"{(appended.stdout + appended.stderr).strip()}",
    )
finally:
    for host in list(hosts):
        stop(host)
    shutil.rmtree(folder, ignore_errors=True)
