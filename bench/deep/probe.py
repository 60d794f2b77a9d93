import sys, time, os
sys.path.append("bench/deep")
from rig import *
from page_cache import Evictor
import tempfile
cores, live, steps = map(int, sys.argv[1:4])
B = Path("build/bin/metalog").resolve()
shape=f"--cores {cores}"
c = Caches(storage_loops(B, Path(os.environ.get("D","/var/tmp")), shape))
T=time.monotonic()
with fresh_cluster(B, Path(os.environ.get("D","/var/tmp")), f"{shape} {c.flags} --set retention.size={int(steps*0.8*322)//1024}KiB --set retention.ids=5s") as cl:
    rig = Rig(cl, B, f"--live {live} --cold-after {3*c.record_bytes//322}", 1)
    ev = Evictor([cl.data_of(n) for n in rig.storage_names()]); ev.start()
    last=[0]
    def b(name, flags):
        r = rig.bench(flags); m=cl.metrics("storage"); d=r["disk"]
        h=m["storage_held_written_bytes_total"]
        print(f"{time.monotonic()-T:.0f} {name} {r['steps_per_s']/1e3:.0f}k c{r['cold_resume_ms']['p99']:.0f} r{d['reads_per_step']:.1f}/{r['counted_disk_reads_per_step']:.1f} b{r['busiest_loop']['busy']:.1f} h{(h-last[0])/1e6:.0f} L{m['log_stored_bytes']/3e6:.0f} t{rig.status()['trimmed_before']//1000} p{ev.most_bytes>>20}", flush=True)
        last[0]=h; ev.most_bytes=0
        return r
    F="--functions 8000 --threads %d" % (1 if cores<8 else 4)
    b("age", f"{F} age --steps {steps//2}")
    cl.run(f"trim --before {steps//5}")
    b("age", f"{F} age --steps {steps//2}")
    for i in range(6):
        C=b("cl", "--functions 2400 --warmup 0.5 --seconds 3")["steps_per_s"]
    for f in (.7,.5,.3,.7,.5,.3,.7,.5,.3,.2,.2):
        b("op", f"--rate {C*f:.0f} --functions 200 --cold 0.1 --warmup 0.5 --seconds 3")
    b("wk", "--functions 2400 --wake 4 --warmup 0.5 --seconds 3")
    for i in range(6):
        time.sleep(5)
        b("rs", "--functions 64 resume --least 18 --most 22 --replays 1000")
    print(cl.metrics("storage")["process_resident_memory_bytes"]/3e6)
