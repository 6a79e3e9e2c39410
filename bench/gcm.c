#include <intel-ipsec-mb.h>
#include <stdio.h>
#include <time.h>
static double now(){struct timespec t;clock_gettime(CLOCK_MONOTONIC,&t);return t.tv_sec*1e9+t.tv_nsec;}
int main(){static unsigned char in[2048],out[2048],key[16],iv[16],tag[16];static struct gcm_key_data k __attribute__((aligned(64)));
 for(int a=0;a<3;a++){IMB_MGR*m=alloc_mb_mgr(0);
#if IMB_VERSION_NUM < 0x20000
  if(a==1)init_mb_mgr_avx(m);else
#endif
  if(a==0)init_mb_mgr_sse(m);else init_mb_mgr_auto(m,0);
  IMB_AES128_GCM_PRE(m,key,&k);printf("%s a%d",imb_get_version_str(),a);
  for(int n=100;n<1500;n+=670){double best=1e9;for(int r=0;r<20;r++){double t=now();struct gcm_context_data c;for(int i=0;i<5000;i++)IMB_AES128_GCM_ENC(m,&k,&c,out,in,n,iv,in,16,tag,16);t=(now()-t)/5000;if(t<best)best=t;}printf(" %d:%.0f",n,best);}puts("");}}
