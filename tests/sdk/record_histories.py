"""Records workflows that a release's SDKs began: `record_histories.py CHECKOUT histories/VERSION.json.xz`.

Build that checkout first, and run this with the PYTHONPATH of the tests.
test_released_workflows.py finishes those workflows.
"""

import json
import lzma
import os
import shutil
import sys
import tempfile
from pathlib import Path

import metalog
from conformance_cluster import ConformanceCluster
from drawn_workflows import SEQUENTIAL, draw_program, lines_of, signals_for
from metalog import workflow
from test_conformance import COMMANDS, Driver

SEEDS = range(12)


def released_drivers(checkout, folder):
    shutil.copytree(checkout / "tests/sdk/drivers", folder, dirs_exist_ok=True)
    (folder / "package.json").write_text('{"type": "module"}')
    (folder / "node_modules").mkdir()
    (folder / "node_modules/metalog").symlink_to(checkout / "clients/typescript")
    os.environ |= {"PYTHONPATH": str(checkout / "clients/python/src"), "PYTHONDONTWRITEBYTECODE": "1"}
    for command in COMMANDS.values():
        command[1] = folder / command[1].name
    return {kind: Driver(kind) for kind in COMMANDS}


def begin(client, driver, options, id, program, crash_at):
    """Only waits without a timeout get their signals beforehand, and half of the others."""
    timed = {f"v{line['name']}": line for line in lines_of(program) if "ms" in line}
    untimed_events = {event for event, value in signals_for(program) if value not in timed}
    for index, (event, value) in enumerate(signals_for(program)):
        if event in untimed_events or (index + crash_at) % 2:
            workflow.signal(client, id, event, value, id=value)
    call = {"do": "program", "client": options, "id": id, "program": program, "crash_at": crash_at}
    report = driver.result(driver.start(call))
    records = [[it.tag, it.id, it.time, it.data.decode()] for it in client.records(id)]
    return {"id": id, "records": records, **report}


def main(checkout, output):
    cluster, recorded = ConformanceCluster(), []
    options = {"endpoints": [cluster.names["engine0"]]}
    with tempfile.TemporaryDirectory() as folder, metalog.Client(**options) as client:
        drivers = released_drivers(Path(checkout).resolve(), Path(folder))
        try:
            for seed in SEEDS:
                kind = list(drivers)[seed % 3]
                # Before format 2, a workflow was not to depend on which of its branches ends first.
                shapes = SEQUENTIAL if kind == "blocking" else [*SEQUENTIAL, "gather"]
                program, runs = draw_program(seed, shapes, failing_branches=False), []
                while not runs or not runs[-1]["outcome"]:
                    crash_at = len(runs) + 1
                    runs.append(
                        begin(client, drivers[kind], options, f"{seed}/{crash_at}", program, crash_at)
                    )
                recorded.append({"program": program, "runs": runs})
        finally:
            for driver in drivers.values():
                driver.close()
            cluster.close()
    Path(output).write_bytes(lzma.compress(json.dumps(recorded).encode()))


if __name__ == "__main__":
    main(*sys.argv[1:])
