// halo FORM FACE_BYTES WORK_US STEPS: four faces on a periodic grid, work, and a sum.
#define _GNU_SOURCE
#include <mpi.h>
#include <omp.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
static int cmp(const void*a,const void*b){return *(double*)a<*(double*)b?-1:1;}
static void work(int us){unsigned long s=us;for(long i=0;i<us*400L;i++){s^=s>>31;s*=0x9e3779b97f4a7c15;s^=s>>29;}volatile unsigned long k=s;(void)k;}
static int n,stride,rank,nb[4];static double*out[4],*in[4];
static inline long at(int i){return stride?(i/8)*16+i%8:i;}
static void fill(int f,int s){for(int i=0;i<n;i++)out[f][at(i)]=rank*7+s+f+i;}
static void check(int f,int s){int bad=0;for(int i=0;i<n;i++)bad|=in[f][at(i)]!=nb[f]*7+s+(f^1)+i;if(bad)MPI_Abort(MPI_COMM_WORLD,9);}
int main(int c,char**v){const char*form=v[1];int us=atoi(v[3]),steps=atoi(v[4]),size,lv;n=atoi(v[2])/8;
#define IS(x) (!strcmp(form,x))
int tt=IS("threadtest"),thr=tt||IS("threads"),fun=IS("funneled");
MPI_Init_thread(&c,&v,thr?MPI_THREAD_MULTIPLE:fun?MPI_THREAD_FUNNELED:MPI_THREAD_SINGLE,&lv);MPI_Comm W=MPI_COMM_WORLD;MPI_Comm_rank(W,&rank);MPI_Comm_size(W,&size);
int d[2]={0,0},p[2]={1,1};MPI_Dims_create(size,2,d);if(d[1]==1){nb[0]=nb[2]=(rank+size-1)%size;nb[1]=nb[3]=(rank+1)%size;}else{MPI_Comm g;MPI_Cart_create(W,2,d,p,0,&g);MPI_Cart_shift(g,0,1,nb,nb+1);MPI_Cart_shift(g,1,1,nb+2,nb+3);}
MPI_Datatype t=MPI_DOUBLE;int k=n;stride=IS("subarray");if(stride){int a[2]={n/8,16},b[2]={n/8,8},z[2]={0,0};MPI_Type_create_subarray(2,a,b,z,MPI_ORDER_C,MPI_DOUBLE,&t);MPI_Type_commit(&t);k=1;}
MPI_Request r[8];int per=IS("persistent"),test=IS("test"),sr=IS("sendrecv"),sum=IS("sum"),mix=IS("mixed");
for(int f=0;f<4;f++){out[f]=calloc(2*n+2,8);in[f]=calloc(2*n+2,8);if(per){MPI_Recv_init(in[f],k,t,nb[f],f^1,W,r+f);MPI_Send_init(out[f],k,t,nb[f],f,W,r+4+f);}}
double*ts=malloc(8*steps),*at0=malloc(8*steps);
double began=MPI_Wtime();for(int s=-200;s<steps;s++){double t0=MPI_Wtime();
 if(sum||mix){for(int i=0;i<n;i++)out[0][i]=s+i;MPI_Allreduce(out[0],in[0],n,MPI_DOUBLE,MPI_SUM,W);if(in[0][n-1]!=size*(s+n-1.))MPI_Abort(W,7);}
 else if(thr){
#pragma omp parallel num_threads(4)
  {int f=omp_get_thread_num();work(us);fill(f,s);if(tt){MPI_Request q[2];MPI_Irecv(in[f^1],k,t,nb[f^1],f,W,q);MPI_Isend(out[f],k,t,nb[f],f,W,q+1);for(int done=0;!done;)MPI_Testall(2,q,&done,MPI_STATUSES_IGNORE);}else MPI_Sendrecv(out[f],k,t,nb[f],f,in[f^1],k,t,nb[f^1],f,W,MPI_STATUS_IGNORE);check(f^1,s);}
 }else{
  if(fun){
#pragma omp parallel num_threads(4)
  {work(us);fill(omp_get_thread_num(),s);}
  }else{work(us);for(int f=0;f<4;f++)fill(f,s);}
  if(sr)for(int f=0;f<4;f++)MPI_Sendrecv(out[f],k,t,nb[f],f,in[f^1],k,t,nb[f^1],f,W,MPI_STATUS_IGNORE);
  else{ if(per)MPI_Startall(8,r);else{for(int f=0;f<4;f++)MPI_Irecv(in[f],k,t,nb[f],f^1,W,r+f);for(int f=0;f<4;f++)MPI_Isend(out[f],k,t,nb[f],f,W,r+4+f);}
  if(test)for(int done=0;!done;)MPI_Testall(8,r,&done,MPI_STATUSES_IGNORE);else MPI_Waitall(8,r,MPI_STATUSES_IGNORE);}
  for(int f=0;f<4;f++)check(f,s);}
 if(!sum){double x[2]={s,s>0&&t0-began>2};MPI_Allreduce(MPI_IN_PLACE,x,2,MPI_DOUBLE,MPI_SUM,W);if(x[0]!=s*size)MPI_Abort(W,8);if(x[1])steps=s+1;}
 if(s>=0){ts[s]=MPI_Wtime()-t0;struct timespec q;clock_gettime(CLOCK_MONOTONIC,&q);at0[s]=q.tv_sec*1e6+q.tv_nsec/1e3;}}
if(!rank&&getenv("DUMP")){FILE*f=fopen(getenv("DUMP"),"w");for(int s=0;s<steps;s++)fprintf(f,"%.0f %.0f\n",at0[s],ts[s]*1e6);fclose(f);}
if(!rank){double m=0;for(int s=0;s<steps;s++)m+=ts[s];qsort(ts,steps,8,cmp);printf("took %.0f/%.0f\n",ts[steps/2]*1e6,m/steps*1e6);fflush(stdout);}
MPI_Finalize();}
