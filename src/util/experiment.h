#pragma once
#include <cstdio>
#include <cstdlib>
#include <vector>
#include <cstdint>
#include <algorithm>
struct Exp { std::vector<int> masks; struct alignas(128) S{ double n=0,c=0; }; S fwd[16],prod[16];
 Exp(){ char* v=getenv("X"); if(!v) masks={255}; else while(*v){masks.push_back((int)strtol(v,&v,0)); if(*v)++v;} }
 std::size_t idx() const { return (__builtin_ia32_rdtsc()>>26)%masks.size(); }
 ~Exp(){ if(masks.size()>1) for(std::size_t i=0;i<masks.size();++i) fprintf(stderr,"mask %3d rate %.3f forward %.0f cyc producer %.0f cyc\n",masks[i],fwd[i].n/fwd[0].n,fwd[i].c/fwd[i].n,prod[i].c/prod[i].n);} };
inline Exp experiment; inline thread_local int exp_mask=255;
#define EXP(b) (exp_mask&(b))
