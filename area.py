#!/usr/bin/env python3
# Usage: area.py "VARIANT ..." "THOUSAND_CALLS_PER_SECOND ..." SECONDS. Prints % of 20 ms windows in the SLO / median p99.
import sys,subprocess as sp,json,os,random,statistics as st
B='build/release/bin/crpc-ledger'; V=sys.argv[1].split(); RATES=[int(x) for x in sys.argv[2].split()]; R={}
os.environ['VARIANTS']=sys.argv[1]
for r in RATES:
    C='--accounts 10000000 --busy-poll --key-file build/key --faults loss=0.01 --mtu 1500'; port=random.randrange(15000,16000)
    s=sp.Popen(f'{B} serve --listen 127.0.0.1:{port} --cpus 24 {C}'.split(),stdout=sp.PIPE,stderr=sp.STDOUT); s.stdout.readline()
    o=sp.run(f'{B} load --servers 127.0.0.1:{port} --seconds {sys.argv[3]} --warmup-seconds 0.2 --timeline-ms 20 --seed {port} --threads 5 --cpus 25-29 {C} --endpoints 75 --sessions 167 --rate {r*1000} --bulk-request-bytes 65536-4194304 --bulk-rate 50000000 --json'.split(),capture_output=True,text=True)
    s.kill(); s.wait(); d=json.loads(o.stdout.splitlines()[-1])
    for i,w in enumerate(d['timeline']):
        turn,offset=divmod(d['start_ns']+i*20_000_000,80_000_000); turn%=1000003
        if 15e6<=offset<=60e6: R.setdefault((V[turn*turn*7919%1000003%len(V)],r),[]).append(w)
f=lambda w,k: w[k] or 1e6
for v in V: print('%-48s'%v,' '.join('%3.0f/%-5.0f'%(100*st.mean(f(w,'p99_us')<=1000 and f(w,'p999_us')<=3000 for w in R[v,r]),st.median(f(w,'p99_us') for w in R[v,r])) for r in RATES))
