#!/usr/bin/env python3
"""diag.py NAME BIN_DIR PAGES [drill flags]: a short drill with counters and a profile. Writes pages of a report."""
import collections as C, glob, json, os, re, shutil, subprocess, sys, time
here=os.path.dirname(os.path.abspath(__file__)); name,bins,want,*flags=sys.argv[1:]
root=os.environ.get('DIAG_ROOT','/dev/shm'); d=f'{root}/diag-{name}'; pages=os.environ.get('DIAG_PAGES','/tmp/pages')
os.makedirs(pages,exist_ok=True)
def page(t):
    open(f'{pages}/{time.time_ns()}','w').write(f'[{name}] '+t[:1930]+'\n')
if not os.environ.get('DIAG_AGAIN'):
    shutil.rmtree(d,ignore_errors=True); os.makedirs(d)
    s=subprocess.Popen([sys.executable,here+'/sampler.py',d+'/m.jsonl'])
    drill=[os.environ.get('DIAG_DRILL',here+'/../drill.py'),'--binary',bins+'/metalog','--next',bins+'/metalog-next','--dir',d,'--report',d+'/r.json',*flags]
    if 'p' in want: drill=['perf','record','-q','-F','97','-g','-k','CLOCK_MONOTONIC','-o',d+'/perf.data','--',*drill]
    o=subprocess.run(drill,capture_output=True,text=True); s.kill(); s.wait()
    open(d+'/out','w').write(o.stdout+o.stderr[-600:])
out=open(d+'/out').read()
table='\n'.join(re.sub(' +',' ',l) for l in out.splitlines() if l and not l.endswith('...') and not l.startswith(('The last','phase')))
if not os.path.exists(d+'/r.json'): page(table); sys.exit()
R=json.load(open(d+'/r.json')); loads=[r for r in R['loads'] if r['tenant'] not in('peak','flood')]
t0=min(r['start_unix_ms'] for r in loads)/1000
A,L,LT=C.Counter(),C.Counter(),C.Counter(); WA,WR=C.Counter(),C.Counter()
for r in loads:
    T=r['timeline']
    for k,(a,t,wa,wr) in enumerate(zip(T['arrivals'],T['timely'],T['worst_append_ms'],T['worst_read_ms'])):
        x=int(r['start_unix_ms']/1000-t0+k/10); A[x]+=a; L[x]+=a-t; LT[r['tenant']+r['host'][-1]]+=a-t; WA[x]=max(WA[x],wa); WR[x]=max(WR[x],wr)
N=max(A)
lines=C.Counter()
for f in glob.glob(d+'/drill-*/*.log'):
    if re.search('(storage|engine|sequencer)',os.path.basename(f)):
        for l in open(f): lines[re.sub(r'\d+','N',l.split(' ',1)[-1].strip())[:90]]+=1
page(table+f'\nlate by tenant {[(k,v//1000) for k,v in LT.most_common(6)]}\nlate%: '+' '.join(f'{x}:{p}' for x in range(N) if (p:=round(100*L[x]/max(1,A[x]))))[:650]+f'\nmedian worst append/read ms {sorted(WA.values())[N//2]:.0f} {sorted(WR.values())[N//2]:.0f}'+'\n'+'\n'.join(f'{n} {l}' for l,n in lines.most_common(40) if re.search('fails|warn|error|slow|leads',l)))
rows=[json.loads(l) for l in open(d+'/m.jsonl') if l.endswith('\n')]
rate=C.defaultdict(dict); gauge=C.defaultdict(dict)
for a,b in zip(rows,rows[1:]):
    x=int(b['t']-t0-.5)
    for n,v in b['n'].items():
        u=a['n'].get(n)
        if not u: continue
        dt=v['t']-u['t']; r=rate[x].setdefault(n,{})
        for k,y in v['m'].items():
            if k.endswith('_total'):
                if k in u['m'] and y>=u['m'][k]: r[k[:-6]]=(y-u['m'][k])/dt
            else: r['='+k]=y
        for k,y in v['th'].items():
            if k in u['th'] and y[0]>=u['th'][k][0]:
                kk='loop' if k.startswith(n) else k[:3]
                for i,w in enumerate(('run','wait')): r[kk+w]=r.get(kk+w,0)+(y[i]-u['th'][k][i])/dt
def g(x,n,k): return rate[x].get(n,{}).get(k,0)
def tot(x,role,k): return sum(v.get(k,0) for n,v in rate[x].items() if n.startswith(role))
if 's' in want:
    step=max(1,-(-N//26)); t='s late|wa wr|stor run/wait x3|job|eng run|prim|kfetch x3|held pullMB defer|turns0\n'
    for x in range(0,N,step):
        S=[f'storage{i}' for i in range(3)]
        t+=f"{x} {100*L[x]//max(1,A[x])}|{WA[x]:.0f} {WR[x]:.0f}|"+' '.join(f"{100*g(x,n,'looprun'):.0f}/{100*g(x,n,'loopwait'):.0f}" for n in S)+f"|{100*(tot(x,'st','jobrun')+tot(x,'st','iourun')):.0f}|{100*tot(x,'en','looprun')/3:.0f}|"+','.join(f"{g(x,n,'=storage_primaries'):.0f}" for n in S)+'|'+' '.join(f"{g(x,n,'storage_fetches')/1e3:.0f}" for n in S)+f"|{tot(x,'st','storage_held_fetches')/1e3:.0f} {tot(x,'st','storage_pulled_bytes')/1e6:.0f} {tot(x,'st','storage_deferred_requests')/1e3:.0f}|{g(x,'storage0','loop_turns'):.0f}\n"
    if not name.startswith('whole'): page(t)
    else:
        late=[x for x in range(N) if L[x]>.02*A[x]]; t='s late|wa wr|storage run/wait each|job|eng run sum|kfetch each|held pullMB defer\n'
        for x in late[::max(1,len(late)//17)]:
            S=sorted(n for n in rate[x] if n.startswith('st'))
            t+=f"{x} {100*L[x]//max(1,A[x])}|{WA[x]:.0f} {WR[x]:.0f}|"+' '.join(f"{100*g(x,n,'looprun'):.0f}/{100*g(x,n,'loopwait'):.0f}" for n in S)+f"|{100*tot(x,'st','jobrun'):.0f}|{100*tot(x,'en','looprun'):.0f}|"+' '.join(f"{g(x,n,'storage_fetches')/1e3:.0f}" for n in S)+f"|{tot(x,'st','storage_held_fetches')/1e3:.0f} {tot(x,'st','storage_pulled_bytes')/1e6:.0f} {tot(x,'st','storage_deferred_requests')/1e3:.0f}\n"
        page(t)
def short(v): return f'{v/1e6:.1f}M' if v>=1e6 else f'{v/1e3:.0f}k' if v>=1e4 else f'{v:.0f}' if v>=20 else f'{v:.2f}'
lo,hi=N//2,N-1
if name.startswith('whole'):
    lo=max(range(N-12),key=lambda x:sum(L[y]/max(1,A[y]) for y in range(x,x+12))); hi=lo+12
if 'm' in want:
    t=f'sums a second, at 2-4 and at {lo}-{hi}\n'
    for role in 'st','en':
        keys=sorted({k for x in rate for n,v in rate[x].items() if n.startswith(role) for k in v})
        for k in keys:
            a,b=(sum(tot(x,role,k) for x in w)/len(w) for w in (range(2,4),range(lo,hi)))
            if max(a,b)>=.05 and (not .8<(b+1e-9)/(a+1e-9)<1.25 or k.endswith('run')) and not re.search('process_|limit|capacity|seqnum|index$|pauses|_count|_sum',k):
                t+=re.sub('storage_|engine_|_seconds|econds','',k).replace('_bytes','B')+f' {short(a)} {short(b)};'
        t+='\n'
    for i in range(0,min(len(t),3800),1900): page(t[i:i+1900])
if 'p' in want:
    off=time.time()-time.monotonic()
    p=subprocess.Popen(['perf','script','-i',d+'/perf.data','-F','comm,time,ip,sym'],stdout=subprocess.PIPE,stderr=subprocess.DEVNULL,text=True,errors='replace')
    inc=C.Counter(); own=C.Counter(); comms=C.Counter(); stack=None
    def clean(s):
        s=re.sub(r'metalog::|storage::|\(anonymous namespace\)::|wal::|index::|std::','',s)
        while (u:=re.sub(r'<[^<>]*>','',s))!=s: s=u
        return s[:30]
    for l in p.stdout:
        if not l.strip():
            if stack:
                own[stack[0]]+=1; inc.update(set(stack))
            stack=None
        elif l[0]!='\t':
            m=re.match(r'\s*(.*?)\s+([\d.]+):',l)
            if m and lo<=float(m[2])+off-t0<hi:
                c=re.sub(r'[\d/]+','',m[1]); comms[c]+=1
                if c==os.environ.get('DIAG_COMM','storage'): stack=[]
        elif stack is not None: stack.append(clean(l.strip().split(' ',1)[-1]))
    per=97*(hi-lo)/100
    skip=re.compile('^(\\[unk|start_thread|execute_native|Loop::run|Loop::Boot::run|entry_SYS|x64_sys|__x64|__sys|ip_|__ip|tcp_[vrw]|__tcp|__net|net_rx|__napi|process_backlog|handle_soft|do_soft|__do_soft|__local_bh|__dev|sock_|inet_|_Function|asm_|do_user|__handle_mm|handle_mm)')
    page(f'{lo}-{hi} % of a core: '+' '.join(f'{k} {v/per:.0f}' for k,v in comms.most_common(7))+'\nincl: '+', '.join([f'{k} {v/per:.0f}' for k,v in inc.most_common(200) if not skip.match(k)][:52])+'\nself: '+', '.join(f'{k} {v/per:.1f}' for k,v in own.most_common(16)))
