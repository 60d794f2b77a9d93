"""A cluster that 0.2.0 (e21aa9e) has founded is started by this build. Two tags have one key under its hash,
and the first gets a record. Right: the second is refused, and the first keeps its record. The control founds
the cluster with this build, and both are taken. METALOG_OLD_BINARY names the old program.
"""

import shutil
from pathlib import Path

from kit.case import BIN, CONTROL, given, old_binary, scratch, verdict
from kit.hosts import Local
from kit.ids import CLUSTER_OF_TWINS, FORGED_TWIN, TWIN
from kit.local import Engine

c = Local(scratch() + "/c", "--engines", 1, "--shards", 2, binary=BIN if CONTROL else old_binary("0.2.0"))
c.must("down")
for folder in filter(Path.is_dir, Path(c.dir).iterdir()):
    shutil.rmtree(folder)
c.edit(r"(?m)^id = .*", f'id = "{CLUSTER_OF_TWINS}"')
c.must("up")
c.must("down")
c.bin = BIN
c.must("up")
engine = Engine(c.url())
given(engine.append(FORGED_TWIN, "forged", b"x")[0] == 201, "the first tag was refused")
answer = engine.append(TWIN, "invoice", b"paid")
kept = [it["id"] for it in engine.read_all(FORGED_TWIN)]
verdict(answer[0] == (201 if CONTROL else 400) and kept == ["forged"], f"{answer}, and the first has {kept}")
