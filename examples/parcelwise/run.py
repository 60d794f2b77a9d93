"""Ships parcels while functions are killed and frozen and cluster nodes fail, then audits the ledger."""

import argparse
import os
import random
import signal
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path
from typing import Any

import audit
import metalog
from chaos import CALL_TIMEOUT_SECONDS, Cluster, Platform
from metalog import workflow
from outside import Ledger, Service

PARCELS_IN_A_CONTAINER = 4
CHAOS_SECONDS = 10
GIVE_UP_SECONDS = 300
STARTED = time.monotonic()


def say(text: str) -> None:
    sys.stdout.write(f"  {time.monotonic() - STARTED:5.1f} s  {text}\n")
    sys.stdout.flush()


def make_inputs(containers: int) -> dict[str, Any]:
    inputs: dict[str, Any] = {}
    for index in range(containers * PARCELS_IN_A_CONTAINER):
        container = f"container/{index // PARCELS_IN_A_CONTAINER + 1}"
        inputs[container] = PARCELS_IN_A_CONTAINER
        inputs[f"shipment/{index + 1}"] = {"container": container, "price": random.randint(5, 60)}
    return inputs


def trimmed_but_held(client: metalog.Client) -> int:
    try:
        client.read(limit=1)
    except metalog.Trimmed as trimmed:
        return sum(held.first < trimmed.seq for held in client.held("shipment/"))
    return 0


def clear_customs(client: metalog.Client, ledger: Ledger, opens_at: float) -> None:
    """Customs opens the file of each sealed container, and clears the parcels that it lists."""
    if time.monotonic() < opens_at:
        return
    for seal in ledger.deeds("seal"):
        if ledger.deeds("inspect", "customs/" + seal.subject):
            continue
        ledger.enter("inspect " + seal.subject, "inspect", "customs/" + seal.subject)
        if trimmed := trimmed_but_held(client):
            say(f"the retention has passed {trimmed} waiting workflows, whose records are held")
        say(f"{seal.subject} is sealed with its {len(seal.detail)} parcels, and clears customs")
        for label in ledger.deeds("label"):
            if label.receipt in seal.detail:
                clearance = ledger.enter("clear " + label.subject, "clear", label.subject)
                workflow.signal(client, label.subject, "customs", clearance, id="cleared")


def ship(
    cluster: Cluster, platform: Platform, ledger: Ledger, inputs: dict[str, Any], wait_seconds: float
) -> dict[str, str]:
    """Gives the workflows' results."""
    endpoints = ",".join(node["address"] for node in cluster.nodes("engine"))
    environment = {"METALOG_ENDPOINT": endpoints, "PARCELWISE_OUTSIDE": Service(ledger).address}
    calm = threading.Event()
    with ThreadPoolExecutor(len(inputs) + 1) as threads, metalog.Client(endpoints, timeout=60) as client:
        for id, input in inputs.items():
            workflow.start(client, id, input)
        results = {id: threads.submit(workflow.result, client, id, timeout=GIVE_UP_SECONDS) for id in inputs}
        failing, began = threads.submit(cluster.fail_nodes, calm, say), time.monotonic()
        try:
            while not all(result.done() for result in results.values()):
                platform.tend(environment)
                if time.monotonic() < began + max(CHAOS_SECONDS, wait_seconds + 1):
                    platform.misbehave()
                else:
                    calm.set()
                clear_customs(client, ledger, began + wait_seconds)
                time.sleep(0.4)
        finally:
            calm.set()
        failing.result()
    return {id: str(result.exception() or result.result()) for id, result in results.items()}


def main() -> int:
    built = Path(__file__).resolve().parents[2] / "build/bin/metalog"
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--containers", type=int, default=3, choices=range(1, 26), metavar="N")
    parser.add_argument("--metalog", default=os.environ.get("METALOG_BINARY", str(built)), help="the binary")
    parser.add_argument(
        "--retention", type=int, default=0, metavar="SECONDS", help="customs then opens ten times as late"
    )
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)

    inputs, ledger = make_inputs(arguments.containers), Ledger()
    shipments = [name for name in inputs if name.startswith("shipment/")]
    print(f"Parcelwise ships {len(shipments)} parcels: reserve, charge, label, wait for customs, deliver.")
    print(
        "The cluster calls them as HTTP functions, whose processes are killed at random while nodes fail.\n"
    )
    with tempfile.TemporaryDirectory(prefix="parcelwise-") as folder, closing(Platform()) as platform:
        cluster = Cluster(arguments.metalog, folder)
        try:
            functions = [f"--function={prefix}={platform.url}" for prefix in ("shipment/", "container/")]
            settings = [
                f"retention.age={arguments.retention}s",
                f"dispatcher.timeout={CALL_TIMEOUT_SECONDS}s",
            ]
            cluster.run("up", *functions, "--set", *settings)
            results = ship(cluster, platform, ledger, inputs, 10 * arguments.retention)
        finally:
            cluster.run("down")

    print("\nThe ledger, which is kept outside the log:\n", *audit.table(ledger, shipments), sep="\n")
    print(f"\n{platform.killed} function processes were killed, and {platform.frozen} were frozen.")
    print(f"{cluster.failures} cluster nodes were killed.")
    problems = list(audit.problems(ledger, inputs, results))
    for problem in problems:
        print("WRONG:", problem)
    if not problems:
        print(
            "Each shipment was billed exactly once, and no container was sealed before all its parcels came."
        )
    return 1 if problems else 0


if __name__ == "__main__":
    sys.exit(main())
