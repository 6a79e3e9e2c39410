#pragma once
#include <cstdlib>
#include <cstdio>
#include <vector>
#include <x86intrin.h>
struct Tr{long d,trains,calls,idle,gap,q,qmax,rx,tx,rxn,txn,txm,rxm,dg,t,alu,n;};
struct Trs{std::vector<Tr> v; Tr c{}; long t0=0,last=0; Trs(){v.reserve(100000);} ~Trs(){ if(auto*n=getenv("TRACE"); n&&v.size()>5){FILE*f=fopen(n,"w"); for(auto&t:v) fprintf(f,"D %4ld tr %4ld calls %5ld dg %5ld idle %2ld%% gap %4ld q %4ld max %4ld rx %2ld%% %.2fus b%.1f tx %2ld%% %.2fus b%.1f user %.4fus/call\n",t.d,t.trains,t.calls,t.dg,t.idle/260000,t.gap/2600,t.q/(t.trains+1),t.qmax,t.rx/260000,t.rx/2600./(t.rxm+1),t.rxm/(t.rxn+1.),t.tx/260000,t.tx/2600./(t.txm+1),t.txm/(t.txn+1.),(26e6-t.idle-t.rx-t.tx)/2600./(t.calls+1)); fclose(f); f=fopen("tr.raw","w"); for(auto&t:v) fprintf(f,"%ld %ld %ld %f %f %ld\n",t.t,t.trains,t.calls,t.tx/2600./(t.txm+1),t.alu/(t.n+.1),t.d); fclose(f);}}};
inline Trs trs;
#define KNOB(n,d) ([]{static const long v=getenv(#n)?atol(getenv(#n)):(d);return v==-1?long(trs.v.size()&1):v;}())
#include <string>
#include <sstream>
#include <algorithm>
struct Pol{long sc,div,knee,gain,maxs,lim,x,y;};
inline std::vector<Pol> pols=[]{std::vector<Pol> v; std::string s=getenv("POL")?getenv("POL"):"100,16,9000,64,100,28,8,0"; for(char&c:s) if(c==','||c=='/')c=' '; std::istringstream i(s); Pol p; while(i>>p.sc>>p.div>>p.knee>>p.gain>>p.maxs>>p.lim>>p.x>>p.y)v.push_back(p); return v;}();
constexpr long kWin=50000000;
inline unsigned polidx(unsigned long w){unsigned long r=w/pols.size()*0x9e3779b97f4a7c15; r^=r>>29; r*=0xbf58476d1ce4e5b9; return ((r>>63?w%pols.size():pols.size()-w%pols.size())+(r>>40))%pols.size();}
#include <mutex>
#include <map>
#include <array>
struct Late{std::mutex m; std::map<long,std::array<long,3>> w; ~Late(){ if(!getenv("POL")||w.size()<9)return; FILE*f=fopen("late","a"); for(auto&[k,c]:w)fprintf(f,"%u %ld %ld %ld\n",polidx(k),c[0],c[1],c[2]); fclose(f);}};
inline Late late;
struct LateT{std::array<long,4> a[2048]{}; ~LateT(){std::lock_guard l(late.m); for(auto&c:a) if(c[0]) for(int i=0;i<3;i++) late.w[c[3]][i]+=c[i];}};
inline void record_late(long t,long lat){static thread_local LateT x; if(t%kWin<15000000||t%kWin>kWin-1000000)return; auto&c=x.a[t/kWin%2048]; c[0]++; c[1]+=lat>1000000; c[2]+=lat/1000; c[3]=t/kWin;}
