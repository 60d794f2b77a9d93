"""Drawn workflows give one result, whichever runs crash, overlap or are in the other language.

The seed fixes the workflow, its crashes, its runs' languages, and each call's value, length and failure.
The order of overlapping runs is left to chance. WORKFLOW_SEEDS=FIRST:END runs other seeds.
"""

import random
import time

from drawn_workflows import CONCURRENT, SEQUENTIAL, draw_program, may_compensate_beside_a_group, signals_for
from metalog import workflow
from workflow_checks import IN_PYTHON, WithDrivers, seeds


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
        if may_compensate_beside_a_group(program):
            trials |= {
                f"{seed}/{point}{IN_PYTHON}": (point, python, python) for point in range(1, points + 1)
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


for each in seeds("0:24"):
    setattr(Property, f"test_seed_{each}", lambda self, seed=each: self.run_seed(seed))
