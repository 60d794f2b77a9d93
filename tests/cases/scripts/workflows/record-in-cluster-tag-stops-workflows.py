"""An application with `--append '*'` appends one plain record to a dispatcher's table tag. Right: the
append is refused, or else workflows still run after the engine's next restart.
"""

from kit.case import CONTROL, given, until, verdict
from kit.handlers import Handler
from kit.secured import SecuredCluster, note_tags, refused, result_of
from metalog import workflow


def main():
    handler = Handler()
    with SecuredCluster(shards=1, functions={"ship/": handler.url}) as c:
        root, app = c.client(), c.client(c.tenant("*"))
        handler.serve(root, {"ship/": lambda context, order: "shipped"})
        workflow.start(root, "ship/1", 1)
        given(until(lambda: result_of(root, "ship/1"), 20), "the first workflow didn't run")
        tag = "other/table" if CONTROL else note_tags(c)[0] + "/table"
        refusal = refused(lambda: app.append(tag, b"hello"))
        c.restart_engines()
        c.await_health()
        workflow.start(root, "ship/2", 2)
        ran = until(lambda: result_of(root, "ship/2"), 25)
        check = c.cli("status", "--check", *c.target(), check=False).returncode
        return ran, (
            f"the append to {tag} was {refusal or 'accepted'}; after a restart a new workflow "
            f"{'ran' if ran else 'had not run after 25 s'}; status --check gave {check}"
        )


verdict(*main())
