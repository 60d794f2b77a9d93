"""Runs `metalog record` and `metalog check`."""

import subprocess
import time

from cluster import Client, Failed, log

_CALL_TIMEOUT_S = 2


class Recorder:
    """Records from when it is made until `finish`."""

    def __init__(self, client: Client, seed: int, rate: int, *options: str) -> None:
        self.path = client.folder / f"{seed}.history"
        self._errors = self.path.with_suffix(".log")
        command = [
            "record",
            str(self.path),
            "--seconds",
            "1e7",
            "--seed",
            str(seed),
            "--rate",
            str(rate),
            *options,
        ]
        self._process = client.start([*command, "--timeout", str(_CALL_TIMEOUT_S)], self._errors)
        while not self.path.exists():
            self.require_running()
            time.sleep(0.02)

    def require_running(self) -> None:
        if self._process.poll() is not None:
            raise self._failure()

    def finish(self) -> None:
        """Ends the load, and waits for the read-back."""
        self._process.terminate()
        if self._process.wait() != 0:
            raise self._failure()

    def abandon(self) -> bool:
        """Ends it soon, whatever state the cluster is in. Returns whether its history is whole."""
        self._process.terminate()
        try:
            return self._process.wait(2 * _CALL_TIMEOUT_S) == 0
        except subprocess.TimeoutExpired:
            self._process.kill()
            self._process.wait()
            return False

    def _failure(self) -> Failed:
        return Failed(f"the recorder ended with {self._process.returncode}: {self._errors.read_text()}")


def check(client: Client, partial: bool = False) -> None:
    files = sorted(client.folder.glob("*.history"))
    options = ["--partial"] if partial else []
    if subprocess.run([client.binary, "check", "--no-past", *files, *options], check=False).returncode:
        raise Failed("metalog check failed")
    log("checked")
