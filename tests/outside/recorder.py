"""The processes of one recorder."""

import argparse
import multiprocessing

import bank
from audit import Auditor


def add_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--processes", type=int, default=3, help="of tellers; each can use a core")
    parser.add_argument("--rest", type=float, default=0.002, help="seconds between a teller's tasks")
    parser.add_argument("--keep", type=float, default=15, help="records are trimmed after this many seconds")
    parser.add_argument(
        "--window", type=float, default=2, help="the cluster's retention.ids, in seconds, or less"
    )


def audit(site: bank.Site) -> None:
    Auditor(site).run()


class Recorder:
    """The tellers stop once the folder has a file `closed`, and the auditor once it also has `ended`."""

    def __init__(self, site: bank.Site, processes: int, audits: bool) -> None:
        self.site = site
        self.tellers = [
            multiprocessing.Process(target=bank.serve, args=(site, index, processes), daemon=True)
            for index in range(processes)
        ]
        auditor = multiprocessing.Process(target=audit, args=(site,), daemon=True)
        self.processes = self.tellers + [auditor] * audits
        for process in self.processes:
            process.start()

    def is_running(self) -> bool:
        if any(process.exitcode for process in self.processes):
            raise RuntimeError("a client failed")
        return any(process.is_alive() for process in self.processes)

    def close(self) -> None:
        (self.site.folder / "closed").touch()
        for process in self.tellers:
            process.join(120)

    def finish(self) -> None:
        for process in self.processes:
            process.join(240)
        if any(process.exitcode != 0 for process in self.processes):
            raise RuntimeError("a client failed or is stuck")
        (self.site.folder / "complete").write_text(self.site.name)
