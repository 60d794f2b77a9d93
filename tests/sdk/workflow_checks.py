"""Runs drawn workflows in the drivers, and checks what they report against the log."""

import hashlib
import json
import unittest
from collections import defaultdict

import metalog
from conformance_cluster import ConformanceCluster
from drawn_workflows import lines_of
from test_conformance import COMMANDS, Driver


def key_of(tag, id):
    return hashlib.sha256(bytes([len(tag)]) + tag.encode() + id.encode()).hexdigest()[:32]


class WithDrivers(unittest.TestCase):
    maxDiff = None

    @classmethod
    def setUpClass(cls):
        cluster = ConformanceCluster()
        cls.addClassCleanup(cluster.close)
        cls.options = {"endpoints": [cluster.names["engine0"]], "silence_limit": 30, "timeout": 60}
        cls.client = cls.enterClassContext(metalog.Client(**cls.options))
        cls.drivers = {kind: Driver(kind) for kind in COMMANDS}
        for driver in cls.drivers.values():
            cls.addClassCleanup(driver.close)

    def start(self, kind, id, program, crash_at=0):
        """Gives a function that waits for the run's report."""
        call = {"do": "program", "client": self.options, "id": id, "program": program, "crash_at": crash_at}
        number = self.drivers[kind].start(call)

        def report():
            result = self.drivers[kind].result(number)
            self.assertNotIn("error", result, f"{id} in {kind}")
            return result

        return report

    def check_effects(self, id, program, reports, seen):
        """Each step has one key, and gave what one of its calls made. Each signal was sent once."""
        made = defaultdict(set)
        for name, key, value in (call for report in reports for call in report["calls"]):
            self.assertEqual(key, key_of(id, f"step/{name}"))
            made[name].add(value)
        lines = {line["name"]: line for line in lines_of(program)}
        sent = [json.loads(record.data)["value"][0] for record in self.client.records(f"{id}/out")]
        self.assertEqual(len(sent), len(set(sent)), id)
        for name, outcome in seen:
            if lines[name]["do"] == "step":
                self.assertIn(outcome.split()[-1], made[name], id)
            elif lines[name]["do"] == "signal":
                self.assertIn(name, sent, id)

    def check_events(self, id, program, seen):
        """Each event's signals were taken once each, in the log's order."""
        events = {line["name"]: line["event"] for line in lines_of(program) if line["do"] == "wait"}
        signals = [
            json.loads(it.data) for it in self.client.records(id) if it.tag == id and "signal/" in it.id
        ]
        for event in set(events.values()):
            taken = [value for name, value in seen if events.get(name) == event and value != "timeout"]
            self.assertEqual(taken, [it["value"] for it in signals if it["event"] == event][: len(taken)], id)
