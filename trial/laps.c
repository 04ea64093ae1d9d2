// Linked into the main job with --wrap: lets jobs take turns, and times each part of a step.
#define _GNU_SOURCE
#include <mpi.h>
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <sys/resource.h>
void gate(int,int,const char*);void gate_end(int,int);
static double now(){struct timespec t;clock_gettime(CLOCK_MONOTONIC,&t);return t.tv_sec*1e6+t.tv_nsec*1e-3;}
enum{COMPUTE,FILL,ISEND,WAIT,CHECK,FIRE,COLLECT,SUM,CMA,WR,RD,NWR,NRD,CSW,N};
static double a[N],last;static int ph,steps;
static struct{double t,d;const char*n;long b;}ev[4096];static _Atomic int nev=4096;
static void note(double t,double d,const char*n,long b){if(nev<4000){int i=nev++;ev[i].t=t;ev[i].d=d;ev[i].n=n;ev[i].b=b;}}
static void to(int p){double t=now();note(t,0,(const char*[]){"COMPUTE","FILL","ISEND","WAIT","CHECK","FIRE","COLLECT","SUM"}[p],0);a[ph]+=t-last;last=t;ph=p;}
#define W(f,pre,post) int __real_##f();int __wrap_##f(long A,long B,long C,long D,long E,long F,long G){pre;int r=__real_##f(A,B,C,D,E,F,G);post;return r;}
W(MPI_Irecv,if(ph==COMPUTE)to(FILL),)
W(MPI_Isend,if(ph==FILL)to(ISEND);else if(ph==CHECK)to(FIRE),if(ph==ISEND)to(FILL))
W(MPI_Waitall,if(ph==FILL)to(WAIT);else if(ph==FIRE)to(COLLECT),if(ph==WAIT)to(CHECK))
W(MPI_Recv,if(ph!=COLLECT)to(COLLECT),)
static long csw(){struct rusage u;getrusage(RUSAGE_SELF,&u);return u.ru_nvcsw;}
static void step(){static int k,r,n,T,e,skip;static double s[N];static long c;to(COMPUTE);
 if(!k)MPI_Comm_rank(MPI_COMM_WORLD,&r),MPI_Comm_size(MPI_COMM_WORLD,&n),T=atoi(getenv("GATE_TURNS")),e=atoi(getenv("EVERY")),skip=e/5+1;
 int t=k/(e+skip),i=k%(e+skip);k++;if(t>T+2)return;
 if(i==skip){for(int j=0;j<N;j++)a[j]=0;c=csw();}
 if(t==T&&i==skip&&getenv("TRACE"))nev=0;
 if(i)return;
 if(t==T+1&&getenv("TRACE")){char p[99];sprintf(p,"%s.%s.%d",getenv("TRACE"),getenv("GATE_ME"),r);FILE*f=fopen(p,"w");for(int j=0;j<nev;j++)fprintf(f,"%.0f %.0f %s %ld\n",ev[j].t,ev[j].d,ev[j].n,ev[j].b);fclose(f);nev=4096;}
 if(t>2){double x=0;a[CSW]=csw()-c;steps+=e;for(int j=0;j<N;j++)s[j]+=a[j],x+=j<=SUM?a[j]:0;if(!r)printf("T %.2f\n",x/e);}
 if(t==T+2){printf("L %d",r);for(int j=0;j<N;j++)printf(" %.2f",s[j]/steps);printf("\n");fflush(stdout);}
 gate(r,n,0);if(t==T+2)gate_end(r,n);}
W(MPI_Allreduce,to(SUM),step())
#define S(f,k,c) long f(long A,long B,long C,long D,long E,long F){static long(*g)();if(!g)g=dlsym(RTLD_NEXT,#f);if(ph>CHECK&&nev>=4000)return g(A,B,C,D,E,F);double t=now();long r=g(A,B,C,D,E,F);if(r>0)note(t,now()-t,k==CMA?"cma":k==WR?"w":"r",r);if(r>0&&ph<=CHECK){a[k]+=now()-t;if(c)a[c]++;}return r;}
S(process_vm_readv,CMA,0)S(process_vm_writev,CMA,0)S(sendmsg,WR,NWR)S(writev,WR,NWR)S(send,WR,NWR)S(recvmsg,RD,NRD)S(readv,RD,NRD)S(recv,RD,NRD)
__attribute__((constructor)) static void init(){setvbuf(stdout,0,_IOFBF,1<<16);}
