"""A function dies as it starts a cancellable child, and the next deploy no longer has that child. The
workflow halts, and its error says to use `retry --abandon-claims`. Right: it goes on after that command.
--control: the function dies in a step instead.
"""

from kit.case import CONTROL, given, until, verdict
from kit.proxies import Link
from kit.workflows import World

OLD = """
async def ship(context, _):
    %s
""" % (
    'context.step("notify", lambda key: "py/notify/1")'
    if CONTROL
    else 'context.start("py/notify/1", cancellable=True)'
)
NEW = """
async def ship(context, _):
    return "shipped"
"""
with World() as w:
    link = Link(w.addresses[0])
    new, old = w.serve("py", NEW), w.serve("py", OLD, link.address)

    def deploy():
        w.routes["py"] = new
        old.kill()
        return Link.DROP

    died = link.on_request(b"py/notify/1", deploy)
    w.start(id := "py/ship/1")
    given(died.wait(30), "the function didn't get there")
    given(until(lambda: w.has_ended(id) or "HistoryMismatch" in w.describe(id), 30), w.describe(id))
    listed = w.cli("workflows", "list", "--state", "halted").stdout
    retry = w.cli("workflows", "retry", id, "--abandon-claims")
    verdict(
        until(lambda: w.has_ended(id), 20),
        f"listed as halted: {id in listed}; the retry exited with {retry.returncode}, and it is "
        f"{w.describe(id)}",
    )
