"""Three hosts have the sequencers and the storage, and two more have only an engine, as in the list of roles
in docs/configuration.md. A rolling update follows docs/kubernetes.md: `probe safe-to-stop`, restart, `probe
caught-up`. The first engine's host doesn't come back. `probe caught-up` ("Succeed if the host's nodes are
up") must then fail for it. And `probe safe-to-stop` must fail for the other, which has the last engine, just
as `status` says. In the control the two engines share their hosts with storage nodes.
"""

from kit.case import CONTROL, finish, given, until
from kit.deployed import Site

extra = " storage" * CONTROL
lines = [f"127.0.0.{i} sequencer storage" for i in (1, 2, 3)]
site = Site(lines + [f"127.0.0.{i} engine{extra}" for i in (4, 5)], "--shards", 2)
first, last = "127.0.0.4", "127.0.0.5"


def probe(kind, host):
    return site.cli("probe", kind, host, "--config", site.file)


def is_safe(domain):
    return next(it["safe_to_stop"] for it in site.status()["domains"] if it["name"] == domain)


given(probe("safe-to-stop", first)[0] == 0, "the first host isn't safe to stop")
site.stop(first)
given(until(lambda: not is_safe(last)), "status still calls the last engine's host safe to stop")
caught_up, safe = probe("caught-up", first), probe("safe-to-stop", last)
if safe[0] == 0:
    site.stop(last)
appended = site.cli("append", "a", "x", "--timeout", 3)
finish(
    [
        ("caught-up", caught_up[0] != 0, f"for the host that is off, it gave {caught_up}"),
        (
            "safe-to-stop",
            safe[0] != 0,
            f"for the last engine it gave {safe}, and an append then gave {appended}",
        ),
    ]
)
