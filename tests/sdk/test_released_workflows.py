"""Workflows that released SDKs began, and left at each point, finish as those had seen them so far."""

import json
import lzma
import time

import metalog
from drawn_workflows import signals_for
from metalog import workflow
from test_conformance import HERE
from workflow_checks import WithDrivers


class Released:
    """Each release has a cluster of its own, since their workflows have the same IDs."""

    def restore(self, run):
        """A timer has an absolute time, which moves with its record."""
        for tag, id, recorded_at, data in run["records"]:
            if id.startswith(("sleep/", "deadline/")):
                timer = json.loads(data)
                data = json.dumps(timer | {"value": timer["value"] - recorded_at + time.time() * 1000 // 1})
            self.client.call(metalog.request.append(tag, data, id=id, also=[run["id"]] * (tag != run["id"])))

    def finish(self, kinds, program, runs):
        for run in runs:
            self.restore(run)
            for event, value in signals_for(program):
                workflow.signal(self.client, run["id"], event, value, id=value)
        running = [[self.start(kind, run["id"], program) for kind in kinds] for run in runs]
        for run, twins in zip(runs, running, strict=True):
            id, reports = run["id"], [report() for report in twins]
            outcomes = [it["outcome"] for it in (run, *reports) if it["outcome"]]
            self.assertEqual(outcomes, outcomes[:1] * len(outcomes), id)
            recorded = {record[1] for record in run["records"]}
            self.assertFalse({f"step/{call[0]}" for it in reports for call in it["calls"]} & recorded, id)
            if "result" not in recorded:
                seen = max((report["seen"] for report in reports), key=len)
                self.assertEqual([it for it in run["seen"] if it not in seen], [], id)
                self.check_effects(id, program, [run, *reports], seen)
                self.check_events(id, program, seen)

    def test_they_finish(self):
        for recorded in json.loads(
            lzma.decompress((HERE / f"histories/{self.release}.json.xz").read_bytes())
        ):
            for index, kinds in enumerate((["node"], ["asyncio"], ["asyncio", "node"])):
                self.finish(kinds, recorded["program"], recorded["runs"][index::3])


class Format1(Released, WithDrivers):
    release = "0.2.0"


class Format2(Released, WithDrivers):
    release = "0.3.0"
