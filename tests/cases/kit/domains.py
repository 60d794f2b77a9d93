"""Clusters whose storage nodes share failure domains, and a steady load."""

import asyncio
import os
import time
from pathlib import Path

import metalog

from kit.case import BIN, given, sh, spawn
from kit.network import Net


class Racks(Net):
    """`domains` gives some nodes' failure domains."""

    def __init__(self, domains, **shape):
        super().__init__(routed=True, **shape)
        self.domains = domains

    def write_file(self):
        super().write_file()
        text = Path(self.file).read_text()
        for name, domain in self.domains.items():
            text = text.replace(f'domain = "{name}"', f'domain = "{domain}"')
        Path(self.file).write_text(text)

    def install(self, name, mbit=None):
        """Starts a node that is no member yet. A slow link to it stands in for a long log."""
        self.names.append(name)
        self.prepare(name)
        self.write_file()
        if mbit:
            sh(f"tc qdisc add dev v{self.number[name]} root tbf rate {mbit}mbit burst 64k latency 20ms")
        self.start(name)

    def begin_member(self, *words):
        return spawn(BIN, "member", *words, "--config", self.file, "--endpoint", self.address("engine0"))

    def load(self, mib):
        with self.client("engine0", timeout=60) as client:
            for i in range(mib * 8):
                client.append(f"load/{i}", os.urandom(128 << 10))

    def longest_stall(self, tags, goes_on, enough_s):
        """The longest that one append to a tag took, with its repeats, and `status` once that is too long."""
        longest = 0
        while goes_on():
            for tag in tags:
                began = time.monotonic()
                while self.append("engine0", tag, timeout=2)[0] not in (200, 201):
                    if time.monotonic() - began > enough_s:
                        return time.monotonic() - began, self.cli("status").stdout
                longest = max(longest, time.monotonic() - began)
            time.sleep(0.1)
        given(longest, "no append was tried")
        return longest, ""


def steady_calls(endpoints, call, rate, seconds):
    """Begins `call(client, i)` so many times a second, with the SDK's defaults. Gives each one's error or
    None."""

    async def run():
        client, began = metalog.AsyncClient(endpoints), time.monotonic()

        async def make(i):
            try:
                await call(client, i)
            except metalog.MetalogError as error:
                return error

        tasks = []
        for i in range(rate * seconds):
            tasks.append(asyncio.create_task(make(i)))
            await asyncio.sleep(max(0, began + i / rate - time.monotonic()))
        return await asyncio.gather(*tasks)

    return asyncio.run(run())


def few_failed(label, errors):
    """A finding that is right if under a tenth of the calls failed."""
    failed = [error for error in errors if error]
    example = f", such as: {failed[0]}" if failed else ""
    return label, 10 * len(failed) < len(errors), f"{len(failed)} of {len(errors)} failed{example}"
