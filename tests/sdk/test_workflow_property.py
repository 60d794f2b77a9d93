"""Drawn workflows give one result, whichever runs crash, overlap or are in the other language.

The seed fixes the workflow, its crashes and its runs' languages. Steps' values and times differ from call to
call on purpose. WORKFLOW_SEEDS=FIRST:END runs other seeds.
"""

import json
import os
import random
import time

import metalog
from drawn_workflows import CONCURRENT, SEQUENTIAL, draw_program, lines_of, signals_for
from metalog import workflow
from workflow_checks import WithDrivers

SEEDS = range(*map(int, os.environ.get("WORKFLOW_SEEDS", "0:24").split(":")))


class Property(WithDrivers):
    def run_seed(self, seed):
        draw = random.Random(seed)
        blocking = seed % 4 == 0
        program = draw_program(seed, SEQUENTIAL if blocking else CONCURRENT)
        python = "blocking" if blocking else "asyncio"
        signals = signals_for(program)
        for event, value in signals:
            workflow.signal(self.client, f"{seed}/whole", event, value, id=value)
        points = self.start(python, f"{seed}/whole", program)()["points"]

        # One workflow for each point at which its first run can crash, and each language that it can be in.
        trials = {
            f"{seed}/{point}/{first}": (point, first, second)
            for point in range(1, points + 1)
            for first, second in ((python, "node"), ("node", python))
        }
        sending = [(id, *signal) for id in trials for signal in signals]
        draw.shuffle(sending)
        self.send(sending[: len(sending) // 3])
        running = {id: [self.start(first, id, program, point)] for id, (point, first, _) in trials.items()}
        for part in range(8):
            self.send(sending[part::8])  # A third of them for the second time.
            time.sleep(0.02)
        reports = {id: [report() for report in runs] for id, runs in running.items()}

        for crash in (lambda: draw.randint(1, points // 2), lambda: 0):
            recorded = {id: {record.id for record in self.client.records(id)} for id in trials}
            running = {
                id: [self.start(kind, id, program, crash()) for kind in (second, first)[: draw.randint(1, 2)]]
                for id, (_, first, second) in trials.items()
            }
            for id, runs in running.items():
                for report in (report() for report in runs):
                    self.assertFalse({f"step/{call[0]}" for call in report["calls"]} & recorded[id], id)
                    reports[id].append(report)
            trials = {id: (point, second, first) for id, (point, first, second) in trials.items()}

        for id in trials:
            self.check(id, program, reports[id])

    def send(self, signals):
        requests = [
            metalog.request.append(id, json.dumps({"event": event, "value": value}), id=f"signal/{value}")
            for id, event, value in signals
        ]
        self.assertFalse([it for it in self.client.gather(requests) if isinstance(it, Exception)])

    def check(self, id, program, reports):
        outcomes = [report["outcome"] for report in reports if report["outcome"]]
        self.assertTrue(outcomes and all(it == outcomes[0] for it in outcomes), f"{id}: {outcomes}")
        # What any run saw, and in which order, is the beginning of what the furthest one saw.
        seen = max((report["seen"] for report in reports), key=len)
        for report in reports:
            self.assertEqual(report["seen"], seen[: len(report["seen"])], id)
        self.check_effects(id, program, reports, seen)
        self.check_events(id, program, seen)
        self.check_deadlines(id, program, seen)

    def check_deadlines(self, id, program, seen):
        """A wait took its event if and only if the log had that before the deadline."""
        lines = {line["name"]: line for line in lines_of(program)}
        records = {record.id: record for record in self.client.records(id) if record.tag == id}
        for event in {line["event"] for line in lines.values() if line["do"] == "wait"}:
            signals = [it for it in records.values() if json.loads(it.data).get("event") == event]
            waits = [(lines[name], value) for name, value in seen if lines[name].get("event") == event]
            waits = [(line, value) for line, value in waits if line["do"] == "wait"]
            # A cancelled wait has a number too. Those that ended with a timeout set have a verdict each.
            numbers = [
                it.split("/")[1] for it in records if it.startswith("wait/") and it.endswith(f"/{event}")
            ]
            self.assertEqual(len(numbers), sum("ms" in line for line, _ in waits), id)
            for line, value in waits:
                start = records.get(f"deadline/{numbers.pop(0)}/{event}") if "ms" in line else None
                if start:
                    in_time = signals[0].time <= start.time + line["ms"]
                    self.assertEqual(value != "timeout", in_time, f"{id}: {line}")
                if value != "timeout":
                    signals.pop(0)


for each in SEEDS:
    setattr(Property, f"test_seed_{each}", lambda self, seed=each: self.run_seed(seed))
