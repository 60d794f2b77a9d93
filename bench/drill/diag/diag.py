#!/usr/bin/env python3
"""diag.py NAME BIN_DIR PAGES [drill flags]: a drill with counters and a profile. Writes pages of a report."""
import collections as C, glob, json, os, re, shutil, subprocess, sys, time
here=os.path.dirname(os.path.abspath(__file__)); name,bins,want,*flags=sys.argv[1:]
root=os.environ.get('DIAG_ROOT','/dev/shm'); d=f'{root}/diag-{name}'; pages=os.environ.get('DIAG_PAGES','/tmp/pages')
os.makedirs(pages,exist_ok=True); BIG=len(os.sched_getaffinity(0))>=27
def page(t): open(f'{pages}/{time.time_ns()}','w').write(f'[{name}] '+t[:1950]+'\n')
if not os.environ.get('DIAG_AGAIN'):
    shutil.rmtree(d,ignore_errors=True); os.makedirs(d)
    spare=','.join(map(str,sorted(os.sched_getaffinity(0))[-4:]))
    s=subprocess.Popen(['taskset','-c',spare,sys.executable,here+'/sampler.py',d+'/m.jsonl'])
    nxt=bins+'/metalog-next' if os.path.exists(bins+'/metalog-next') else bins+'/metalog'
    drill=[here+'/../drill.py','--binary',bins+'/metalog','--next',nxt,'--dir',d,'--report',d+'/r.json',*flags]
    if 'p' in want: drill=['perf','record','-q','-F','99','-g','--sample-cpu',*(['-a','-C','0-2,21-23'] if BIG else []),'-k','CLOCK_MONOTONIC','-o',d+'/perf.data','--',*drill]
    o=subprocess.run(drill,capture_output=True,text=True); s.kill(); s.wait()
    open(d+'/out','w').write(o.stdout+o.stderr[-600:])
out=open(d+'/out').read()
table='\n'.join(re.sub(' +',' ',l) for l in out.splitlines() if l and not l.endswith('...') and not l.startswith(('The last','phase')))
if not os.path.exists(d+'/r.json'): page(table); sys.exit()
import atexit
R=json.load(open(d+'/r.json')); loads=[r for r in R['loads'] if r['tenant'] not in('peak','flood','ageing','wave')]
t0=min(r['start_unix_ms'] for r in loads)/1000
A,L,LT,AT,WA,WR,LH,AH,FL=(C.Counter() for _ in range(9))
for r in loads:
    T=r['timeline']; te=r['tenant'][0]; h=int(r['host'][-1])-1
    for k,(a,t,wa,wr) in enumerate(zip(T['arrivals'],T['timely'],T['worst_append_ms'],T['worst_read_ms'])):
        x=int(r['start_unix_ms']/1000-t0+k/10); A[x]+=a; L[x]+=a-t; LT[x,te]+=a-t; AT[x,te]+=a; LH[x,h]+=a-t; AH[x,h]+=a; WA[x]=max(WA[x],wa); WR[x]=max(WR[x],wr)
for r in R['loads']:
    if r['tenant']=='flood':
        for k,v in enumerate(r['timeline']['steps_per_s']): FL[int(r['start_unix_ms']/1000-t0+k/10)]+=v/10
N=max(A)
lines=C.Counter()
for f in glob.glob(d+'/drill-*/*.log'):
    if re.search('(storage|engine|sequencer)',os.path.basename(f)):
        for l in open(f): lines[re.sub(r'\d+','N',l.split(' ',1)[-1].strip())[-62:]]+=1
page(table+'\nlate%: '+' '.join(f'{x}:{p}' for x in range(N) if (p:=round(100*L[x]/max(1,A[x]))))[:500]+f'\nmedian worst append/read ms {sorted(WA.values())[N//2]:.0f} {sorted(WR.values())[N//2]:.0f}; flood k/s {sum(FL.values())/1e4:.0f}'+'\n'+'\n'.join(f'{n} {l}' for l,n in lines.most_common(60) if re.search('fails|warn|error|slow|leads|again|silent|ordered',l)))
rows=[json.loads(l) for l in open(d+'/m.jsonl') if l.endswith('\n')]
rate=C.defaultdict(dict); gen=C.defaultdict(list)
for a,b in zip(rows,rows[1:]):
    x=int(b['t']-t0-.5)
    for pid,v in b['b'].items():
        if (u:=a['b'].get(pid)) and len(v)==len(u)==3: gen[x].append((v[2],*((v[i]-u[i])/(b['t']-a['t']) for i in (0,1))))
    for n,v in b['n'].items():
        u=a['n'].get(n)
        if not u: continue
        dt=v['t']-u['t']; r=rate[x].setdefault(n,{})
        for k,y in v['m'].items():
            if k.endswith(('_total','_sum','_count')):
                if k in u['m'] and y>=u['m'][k]: r[k.removesuffix('_total')]=(y-u['m'][k])/dt
            else: r['='+k]=y
        for k,y in v['th'].items():
            if k in u['th'] and y[0]>=u['th'][k][0]:
                kk='loop' if k.startswith(n) else 'bg'
                for i,w in enumerate(('run','wait')): r[kk+w]=r.get(kk+w,0)+(y[i]-u['th'][k][i])/dt
def g(x,n,k): return rate[x].get(n,{}).get(k,0)
def tot(x,role,k): return sum(v.get(k,0) for n,v in rate[x].items() if n.startswith(role))
def pc(v): return f'{100*v:.0f}'
if 'u' in want:
    xs=range(4,N-1); m=lambda f: sum(map(f,xs))/len(xs)
    page('cpu '+' '.join(f"{r} {pc(m(lambda x:tot(x,r,'looprun')))}/{pc(m(lambda x:tot(x,r,'loopwait')))}+{pc(m(lambda x:tot(x,r,'bgrun')))} t{m(lambda x:tot(x,r,'loop_turns')):.0f} r{m(lambda x:tot(x,r,'socket_reads')):.0f} w{m(lambda x:tot(x,r,'socket_writes')):.0f};" for r in('storage','engine','sequencer'))+' '.join(f"{t} {pc(m(lambda x:sum(v[1] for v in gen[x] if v[0].startswith(t))))}/{pc(m(lambda x:sum(v[2] for v in gen[x] if v[0].startswith(t))))}" for t in 'lms')+f" step {[r['step_ms']['p50'] for r in loads][:3]}")
HEAD='t.host late%all,l,m,s|wa wr|stor run/wait bg q_ms turns prim kfetch kheld kdefer pullMB share|eng run/wait app_ms read_ms kflight crowded khedge|large gen run/wait, all run\n'
def row(x,h):
    s,e=f'storage{h}',f'engine{h}'; G=[v for v in gen[x] if v[0].endswith(f'@{h+1}')]; la=[v for v in G if v[0].startswith('large')]
    mean=lambda k: 1e3*g(x,e,f'engine_{k}_seconds_sum')/max(1,g(x,e,f'engine_{k}_seconds_count'))
    return (f"{x}.{h} {pc(LH[x,h]/max(1,AH[x,h]))},"+','.join(pc(LT[x,t]/max(1,AT[x,t])) for t in 'lms')+f"|{WA[x]:.0f} {WR[x]:.0f}|{pc(g(x,s,'looprun'))}/{pc(g(x,s,'loopwait'))} {pc(g(x,s,'bgrun'))} {1e3*g(x,s,'=loop_queue_seconds'):.0f} {g(x,s,'loop_turns'):.0f} {g(x,s,'=storage_primaries'):.0f} "
      +' '.join(f"{g(x,s,'storage_'+k)/1e3:.0f}" for k in('fetches','held_fetches','deferred_requests'))+f" {g(x,s,'storage_pulled_bytes')/1e6:.0f} {pc(g(x,s,'storage_background_seconds'))}|{pc(g(x,e,'looprun'))}/{pc(g(x,e,'loopwait'))} {mean('append'):.0f} {mean('read'):.0f} {(g(x,e,'=engine_appends_in_flight')+g(x,e,'=engine_reads_in_flight'))/1e3:.0f} {g(x,e,'engine_crowded'):.0f} {g(x,e,'engine_hedges')/1e3:.0f}|{pc(sum(v[1] for v in la))}/{pc(sum(v[2] for v in la))} {pc(sum(v[1] for v in G))}\n")
def busiest(x): return max(range(9),key=lambda h:g(x,f'storage{h}','looprun')+g(x,f'storage{h}','loopwait'))
windows=[]
for ph in R['phases']:
    lo=int(ph['begin_s']+2); hi=min(N,int(lo+ph['seconds'])+1)
    if ph['late_s']<sorted(p['late_s'] for p in R['phases'])[-3:][0] or ph['name']=='calm' or ph['late_s']<float(os.environ.get('DIAG_LEAST',.4)) or hi-lo<2: continue
    frac=lambda x:L[x]/max(1,A[x]); w=max(range(lo,hi),key=frac); b=max(range(lo,max(lo+1,hi-8)),key=lambda x:sum(map(frac,range(x,x+8))))
    if ph['name'] not in os.environ.get('DIAG_PHASES','flood,shrink,grow'): continue
    windows.append((ph['name'],b,b+8))
    if 'w' in want: page(ph['name']+'\n'+''.join(row(x,h) for h in [max(range(9),key=lambda h:sum(LH[x,h]+AH[x,h]/1e6 for x in range(b,b+8)))] for x in range(max(b-4,lo-1),min(hi,b+16))))
    if 's' in want: page(ph['name']+'\n'+''.join(row(x,busiest(x)) for x in range(lo-1,hi,max(1,-(-(hi-lo+1)//20)))))
    first=next((x for x in range(lo,hi) if frac(x)>.03),w)
    if 'h' in want: page(HEAD[:0]+''.join(row(x,h) for x in sorted({first,w}) for h in range(9) if f'storage{h}' in rate[x]))
def dbg(n):
    out={}
    for l in open(glob.glob(f'{d}/drill-*/{n}.log')[0]):
        if 'DBG' in l:
            hh,mm,ss=map(float,re.search(r'(\d\d):(\d\d):(\d\d(?:\.\d+)?)',l).groups()); out[int((hh*3600+mm*60+ss-t0-.5)%86400)]=l.split('DBG')[1].strip()
    return out
if 'd' in want:
    for w in windows:
        if w[0]=='calm': continue
        h=max(range(9),key=lambda h:sum(LH[x,h]+AH[x,h]/1e6 for x in range(w[1],w[2])))
        e,s=dbg(f'engine{h}'),dbg(f'storage{h}')
        ph=next(p for p in R['phases'] if p['name']==w[0]); lo=int(ph['begin_s']+2) if w[0]=='flood' else w[1]-1
        page(f'{w[0]} {h}\n'+''.join(f"{x} L{pc(LH[x,h]/max(1,AH[x,h]))} f{FL[x]/1e3:.0f} {e.get(x,'')} ##{s.get(x,'')}\n" for x in range(lo,lo+14)))
if 'p' in want:
    windows=[w for w in windows if w[0] in('flood','shrink')]+[('calm',3,5)]*('c' in want)
    off=time.time()-time.monotonic()
    p=subprocess.Popen(['perf','script','-i',d+'/perf.data','-F','comm,cpu,time,ip,sym','--time',' '.join(f'{w[1]+t0-off:.3f},{w[2]+t0-off:.3f}' for w in sorted(windows,key=lambda w:w[1]))],stdout=subprocess.PIPE,stderr=subprocess.DEVNULL,text=True,errors='replace')
    inc,own,comms=(C.defaultdict(C.Counter) for _ in range(3)); stack=None; memo={}
    def clean(o):
        if o in memo: return memo[o]
        s=re.sub(r'metalog::|storage::|\(anonymous namespace\)::|wal::|index::|std::','',o)
        while (u:=re.sub(r'<[^<>]*>','',s))!=s: s=u
        memo[o]=s[:28]; return s[:28]
    for l in p.stdout:
        if not l.strip():
            if stack: own[key][stack[0]]+=1; inc[key].update(set(stack))
            stack=None
        elif l[0]!='\t':
            m=re.match(r'\s*(.*?)\s+\[\d+\]\s+([\d.]+):',l)
            for w in windows:
                if m and (not BIG or (int(re.search(r'\[(\d+)\]',l)[1])>2)==(w[0]=='shrink')) and w[1]<=float(m[2])+off-t0<w[2]:
                    c=re.sub(r'[\d/]+','',m[1]); comms[w][c]+=1
                    if c in('storage','job','engine','metalog'): stack=[]; key=w,c
        elif stack is not None: stack.append(clean(l.strip().split(' ',1)[-1]))
    skip=re.compile('^(\\[unk|start_thread|execute_native|Loop::run|Loop::Boot::run|entry_SYS|x64_sys|__x64|__sys|ip_|__ip|tcp_[vrw]|__tcp|__net|net_rx|__napi|process_backlog|handle_soft|do_soft|__do_soft|__local_bh|__dev|sock_|inet_|_Function|asm_|do_user|__handle_mm|handle_mm|Workers|thread::|ksys|vfs_)')
    for w in windows:
        per=99*(w[2]-w[1])/100; top=lambda c,n:', '.join([f'{k} {v/per:.0f}' for k,v in c.most_common(200) if not skip.match(k)][:n])
        page(f'{w} % of a core: '+top(comms[w],7)+'\nloops: '+top(inc[w,'storage'],50)+'\njobs: '+top(inc[w,'job'],20))
        if 'e' in want: page('engine: '+top(inc[w,'engine'],45)+'\ngen: '+top(inc[w,'metalog'],40))
