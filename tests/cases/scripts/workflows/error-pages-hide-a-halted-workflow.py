"""nginx gives its own page for the statuses 500 to 504. A deploy loses a step that has been called, so its
workflow halts. Right: it is listed as halted, and goes on after `retry --abandon-claims`. --control: nginx
passes the function's answers on.
"""

from kit.case import CONTROL, finish, given, until
from kit.nginx import nginx_before
from kit.workflows import World, _serve, sdks
from metalog import workflow

SOURCES = {
    "py": """
async def ship(context, _):
    return await context.step("NAME", lambda key: bank("NAME", key, context.id), retries=0)
""",
    "ts": """
async function ship(context) {
  return await context.step("NAME", (key) => bank("NAME", key, context.id), { retries: 0 });
}
""",
}
PAGES = "proxy_intercept_errors on; error_page 500 501 502 503 504 @sorry;"


def try_with(sdk):
    id = f"{sdk}/ship/1"
    workflow.register(w.client, f"{sdk}/", url)
    w.serve(sdk, SOURCES[sdk].replace("NAME", "book"))
    w.bank.fail("book", id, 1_000_000)
    w.start(id)
    given(until(lambda: w.show(id).state == "retrying", 60), w.describe(id))
    w.serve(sdk, SOURCES[sdk].replace("NAME", "order"))

    def is_listed():
        w.cli("workflows", "retry", id)
        return id in w.cli("workflows", "list", "--state", "halted").stdout

    was_listed = until(is_listed, 20, 0.5)

    def is_freed():
        w.cli("workflows", "retry", "--state", "halted", "--abandon-claims")
        return w.has_ended(id)

    has_ended = was_listed and until(is_freed, 60, 0.5)
    return sdk, bool(has_ended), f"it was {'' if was_listed else 'not '}listed, and is {w.describe(id)}"


with World() as w:
    url = nginx_before(_serve(w._balance)[:-1], "" if CONTROL else PAGES)
    finish([try_with(sdk) for sdk in sdks(*SOURCES)])
