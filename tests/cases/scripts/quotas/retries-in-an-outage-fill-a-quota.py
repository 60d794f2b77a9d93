"""A tenant makes one append twice, with one ID, while its shard is down. The client retries by itself.

Right: the quota counts that record at most once, and the tenant can go on appending.
With --control the shard stays up, so the repeats are answered as duplicates.
"""

import contextlib
import json
import time

from kit.case import CONTROL, given, until, verdict
from kit.local import Cluster, give_a_secret, run_metalog
from metalog import Client, MetalogError

with Cluster(shards=1, engines=2, set="storage.segment=4MiB") as cluster:
    addresses = [it["address"] for it in cluster.nodes("engine")]
    token = give_a_secret(cluster)
    admin = ("--token", token("--admin"))
    cluster.run("quota", "set", "acme", "--stored", "1MiB", "--prefix", "acme/", *admin)
    client = Client(addresses, token=token("--tenant", "acme", "--read", "acme/", "--append", "acme/"))
    client.append("acme/first", "x")
    storage = [
        it for it in json.loads(cluster.run("status", "--json", *admin))["nodes"] if it["role"] == "storage"
    ]
    if not CONTROL:
        cluster.pause(*storage[:2])
    for _ in range(2):
        with contextlib.suppress(MetalogError):
            client.append("acme/order", bytes(200_000), id="once", timeout=15)
    cluster.resume()
    given(
        until(lambda: run_metalog("status", "--check", "--dir", cluster.dir, *admin).returncode == 0, 30),
        "unhealthy",
    )
    time.sleep(10)
    stored = sum(len(it.data) for it in client.records("acme/order"))
    listed = cluster.run("quota", "list", *admin)
    try:
        client.append("acme/next", "x", timeout=5)
    except MetalogError as error:
        verdict(False, f"with {stored} bytes stored, an append fails: {error}. {listed}")
    verdict(True, f"with {stored} bytes stored: {listed}")
