"""During an upgrade, or after a rollback, the new command reaches nodes of the last release. Every command
that calls a cluster must work there, if it is given nothing that is new. The control has new nodes.
"""

import re
import shlex

from kit.case import BIN, CONTROL, must_run, old_binary, scratch, verdict
from kit.deployed import Site

# These run nodes, or read only files. `tests/faults/upgrade_faults.py` has the backups and the finalizing.
LEFT_OUT = "up down sandbox console check node host config secret token ca upgrade restore standby promote"
URL = "http://127.0.0.1:9/"
COMMANDS = f"""
status --check
append a one --id 1 --also b --if-last 0 --hold
append a two
read a --backward --limit 1
read --prefix a
latest a
tail
held
erase a --wait
release a
functions register order/ {URL} --version 1 --concurrency 2
functions register order/ {URL} --version 2 --share 10
functions share order/ 2 20
functions list
functions resume
limits set order/ bank --concurrency 2 --per-second 5
limits list
limits remove order/ bank
schedules set night/ '0 0 1 1 *' null --label a=b --time-zone Europe/Paris
schedules pause night/
schedules resume night/
schedules list
schedules remove night/
workflows start order/1 null --label customer=acme --key k --fair-key acme
workflows start order/2 null
workflows start order/3 null
workflows signal order/1 paid 1 --id p
workflows close-signals order/1
workflows show order/1
workflows list --label customer=acme --long
workflows list --idle-for 1s
workflows retry --prefix order/
workflows check order/none --to 2
workflows move order/ --from 1 --to 2 --dry-run
workflows cancel --label customer=acme
workflows cancel --prefix order/ --dry-run
workflows cancel order/2 --force --reason why
append order/3 '{{"value": 1}}' --id step/pay
append order/3 '{{"error": {{"type": "E", "message": "m"}}}}' --id result --end-workflow
workflows restart order/3 --from-step pay --new-id order/4 --force
functions share order/ 2 0
functions remove order/ --version 2 --force
jobs put mail 1 --id j
jobs put mail 2 --delay 100
jobs take mail --max 2 --lease 100
queue mail
state key
lock door
position follower
quota set acme --rate 100 --stored 1GB --prefix acme/
quota list
quota remove acme
trim --before 2
probe caught-up 127.0.0.1 --config FILE
probe safe-to-stop 127.0.0.1 --config FILE
member add --host 127.0.0.1 --config FILE
backup {scratch()}/backup --config FILE
record {scratch()}/history --seconds 1 --rate 20
bench --seconds 1 --warmup 0 --functions 2 --trim 0
"""

commands = [shlex.split(line) for line in COMMANDS.strip().splitlines()]
offered = re.findall(r"^  ([a-z]+) ", must_run(BIN, "--help").partition("Subcommands:")[2], re.MULTILINE)
untried = set(offered) - {words[0] for words in commands} - set(LEFT_OUT.split())
site = Site(
    [f"127.0.0.{i}" for i in (1, 2, 3)], "--shards", 2, binary=BIN if CONTROL else old_binary("0.6.0")
)
site.bin = BIN
failed = []
for words in commands:
    status, said = site.cli(*(site.file if word == "FILE" else word for word in words))
    if status == 0 and words[:2] == ["jobs", "take"]:
        status, said = site.cli("jobs", "ack", "mail", said.split()[0])
    if status != 0:
        failed.append(f"`{' '.join(words)}`: {said[-200:]}")
verdict(
    not failed and not untried, f"of {len(commands)} commands, these failed: {failed}. Untried: {untried}"
)
