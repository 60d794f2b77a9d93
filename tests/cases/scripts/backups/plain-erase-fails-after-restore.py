"""While a restore's `replaced-N` folder exists, only the wait for a purge is documented to fail, and an
erase is "safe to repeat". So an erase without a wait must return, also the second time. The control deletes
those folders first.
"""

import glob
import shutil
import tempfile
import time

import metalog
from kit.callers import cli, output, python, summary, typescript
from kit.case import CONTROL, verdict
from kit.local import Cluster, configured_engine


def main():
    with Cluster(engines=1) as c, tempfile.TemporaryDirectory() as backup:
        at = configured_engine(c)
        metalog.Client(at).append("person/7", "address")
        for words in ("backup", backup), ("down",), ("restore", backup):
            c.run(*words)
        for folder in glob.glob(c.dir + "/*/replaced-*") if CONTROL else []:
            shutil.rmtree(folder)
        c.run("up")
        metalog.Client(at).erase("person/7")
        time.sleep(6)
        callers = {
            "python": python(at, "c.erase('person/7')"),
            "typescript": typescript(at, "await c.erase('person/7');"),
            "cli": cli(at, "erase", "person/7"),
        }
        said = {name: output(caller)[:90] for name, caller in callers.items()}
        return summary({name: (bool(text), text or "returned") for name, text in said.items()})


wrong, saw = main()
verdict(not wrong, saw)
