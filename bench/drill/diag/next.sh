#!/bin/bash
# Runs the next line of a plan, if there is one, and prints the next page of the reports.
here=$(dirname "$(realpath "$0")"); mkdir -p /tmp/pages
n=$(( $(cat /tmp/turn 2>/dev/null || echo 0) + 1 )); echo $n >/tmp/turn
peak() { python3 -c "import json; print(round(json.load(open(\"/dev/shm/diag-$1/r.json\"))[\"peak\"]))" || echo 210000; }
diag() { python3 "$here/diag.py" "$@"; }
NEW=$(realpath ../candidate/build/bin); export DIAG_PHASES="upgrade,roll back,upgrade again,grow,flood,shrink" DIAG_LEAST=0.15; [ -e /tmp/began ] || touch /tmp/began
good() { python3 -c "import json,sys; sys.exit(sum(p[\"late_s\"] for p in json.load(open(\"/dev/shm/diag-$1/r.json\"))[\"phases\"])>0.5)"; }
eval "$(sed -n ${n}p "$here/plan")" >/tmp/err 2>&1 || tail -c 600 /tmp/err
first=$(ls /tmp/pages | head -1); [ -z "$first" ] || { cat /tmp/pages/$first; rm /tmp/pages/$first; }
