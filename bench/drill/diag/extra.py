#!/usr/bin/env python3
"""extra.py peak|cases|strain: short trials, on the cores of the caller. Writes a page."""
import os, re, subprocess as S, sys, time, json
from concurrent.futures import ThreadPoolExecutor as P
root=os.path.abspath(os.path.dirname(__file__)+'/../../..')
if not os.path.exists(root+'/build/bin/metalog'): root=root+'/../candidate'
os.chdir(root); sys.path.append('bench/machine'); C=sorted(os.sched_getaffinity(0))
def sh(c,cores=C,**env): return S.run(['taskset','-c',','.join(map(str,cores)),'bash','-c',c],stdout=S.PIPE,stderr=S.STDOUT,text=True,env=os.environ|env).stdout
def peak(cores,n,functions,threads,wait):
    d=f'/dev/shm/peak{cores[0]}'
    o=sh(f'''unshare -n bash -c 'ip link set lo up; m=build/bin/metalog; $m up --dir {d} --cores {n} >/dev/null 2>&1; $m bench --dir {d} --trim 3 --threads {threads} --functions {functions} --warmup 4 --seconds 4 --json; $m down --dir {d} >/dev/null 2>&1; rm -rf {d}' ''',cores,P_WAIT=wait)
    try: j=json.JSONDecoder().raw_decode(o[o.index('{'):])[0]; return f"{wait}:{j['steps_per_s']/1e3:.0f}k/{j['append_ms']['p99']:.0f}"
    except Exception: return o[-100:]
out=''
if sys.argv[1]=='peak':
    if len(C)>=32: out+='32: '+' '.join(peak(C,24,20000,8,w) for w in '060606')
    sets=[C[i:i+6] for i in range(0,max(len(C)-5,1),6)][:4]
    out+='\n6: '+' | '.join(P().map(lambda i:' '.join(peak(sets[i],6,4000,2,w) for w in ('06','60')[i%2]),range(len(sets))))
if sys.argv[1]=='cases':
    def run(a): return '\n'.join(n[:8]+' '+' / '.join(l[:230] for l in sh(f'tests/cases/run.py {n}',a[0]).splitlines() if re.match('right|WRONG|setup|afterw|steps' if n[0]=='r' else 'right|WRONG|setup|afterw',l)) for n in a[1])
    out='\n'.join(P().map(run,[(C[:9],['flood-outlasts-its-cause','cold-reads-of-one-tenant-block-all']),(C[9:18],['new-tenants-flood-starves-a-steady-one']*3),(C[18:27],['reconnections-outlast-a-restart']*2)]))
if sys.argv[1]=='strain':
    c='bench/machine/strain.py --up "--cores 24" --data /dev/shm '
    o=sh(c+'--after 6 killed-storage paused-storage killed-leader 2>/dev/null'); p=re.search(r'peak: (\d+)',o)
    o+=sh(c+f'--peak {p[1] if p else 800000} --share 0.6 --after 18 in-a-row 2>/dev/null')
    out='\n'.join(re.sub(r' +|within 2 times|other work,',' ',l)[:110] for l in o.splitlines() if not re.search('longest:|1,000 steps|read p99:',l))
pages=os.environ.get('DIAG_PAGES','/tmp/pages'); os.makedirs(pages,exist_ok=True)
open(f'{pages}/{time.time_ns()}','w').write(out[:1980])
