// pat TURNS name.bytes...
#include <mpi.h>
#include <stdio.h>
#include <dlfcn.h>
#include <stdlib.h>
#include <string.h>
void gate(int,int,const char*);void gate_end(int,int);
int R,N;unsigned long *S[6],*D[6],step;
static void fill(unsigned long*b,long n,int from){unsigned long v=step*1000003+from;for(long i=0;i<n/8;i++)b[i]=v+i;}
static void check(unsigned long*b,long n,int from){unsigned long v=step*1000003+from,x=0;for(long i=0;i<n/8;i++)x|=b[i]^(v+i);if(x){puts("WRONG");abort();}}
static void work(long n){volatile double x=1;double y=x;for(long i=0;i<n*600;i++)y=y*1.0000001+1e-9;x=y;}
#define W MPI_COMM_WORLD
#define I MPI_STATUS_IGNORE
static void one(char*p,long n){MPI_Request q[12];step++;
 if(!strncmp(p,"pp",2)||!strncmp(p,"lpp",3)){int o=p[0]=='l'?1:N-1; if(R==0){S[0][0]=step;MPI_Send(S[0],n,MPI_BYTE,o,0,W);MPI_Recv(D[0],n,MPI_BYTE,o,0,W,I);if(D[0][0]!=step)abort();}else if(R==o){MPI_Recv(D[0],n,MPI_BYTE,0,0,W,I);MPI_Send(D[0],n,MPI_BYTE,0,0,W);}}
 else if(!strncmp(p,"stream",6)){int o=N-1;if(R==0){for(int i=0;i<6;i++)MPI_Isend(S[i],n,MPI_BYTE,o,0,W,q+i);}else if(R==o)for(int i=0;i<6;i++)MPI_Irecv(D[i],n,MPI_BYTE,0,0,W,q+i);if(!R||R==o)MPI_Waitall(6,q,MPI_STATUSES_IGNORE);}
 else if(!strncmp(p,"swap",4)||!strncmp(p,"lswap",5)){int o=R^(p[0]=='l'?1:N/2);MPI_Irecv(D[0],n,MPI_BYTE,o,0,W,q);fill(S[0],n,R);MPI_Send(S[0],n,MPI_BYTE,o,0,W);MPI_Wait(q,I);check(D[0],n,o);}
 else if(!strncmp(p,"a2a",3)){static unsigned long*a,*b;if(!a)a=malloc(80<<20),b=malloc(80<<20);for(int i=0;i<N;i++)fill(a+i*n/8,n,R);MPI_Alltoall(a,n,MPI_BYTE,b,n,MPI_BYTE,W);for(int i=0;i<N;i++)check(b+i*n/8,n,i);}
 else if(!strncmp(p,"sum",3)){long a=step,b;MPI_Allreduce(&a,&b,1,MPI_LONG,MPI_SUM,W);if(b!=N*step)abort();}
 else if(!strncmp(p,"mix",3)){int o=R^N/2;for(int k=0;k<2;k++){long m=k?8:n;MPI_Irecv(D[0],m,MPI_BYTE,o,0,W,q);fill(S[0],m,R);MPI_Send(S[0],m,MPI_BYTE,o,0,W);MPI_Wait(q,I);check(D[0],m,o);}}
 else if(!strncmp(p,"fan",3)){if(R){fill(S[0],n,R);MPI_Send(S[0],n,MPI_BYTE,0,0,W);}else for(int i=1;i<N;i++){MPI_Recv(D[0],n,MPI_BYTE,i,0,W,I);check(D[0],n,i);}}
 else{int o[3]={R^1,R^2,R^N/2};if(N==32&&0)o[1]=R^8; // halo; over: overlapped, uneven work; late: long uneven work first
  if(p[0]=='l')work(p[1]=='o'?10000+R*200:1000+R*60);
  for(int i=0;i<3;i++){MPI_Irecv(D[i],n,MPI_BYTE,o[i],0,W,q+i);fill(S[i],n,R);MPI_Isend(S[i],n,MPI_BYTE,o[i],0,W,q+3+i);}
  if(p[0]=='o')work(500+R*30);
  MPI_Waitall(6,q,MPI_STATUSES_IGNORE);for(int i=0;i<3;i++)check(D[i],n,o[i]);}}
int main(int c,char**v){MPI_Init(&c,&v);MPI_Comm_rank(W,&R);MPI_Comm_size(W,&N);for(int i=0;i<6;i++)S[i]=malloc(8<<20),D[i]=malloc(8<<20),memset(S[i],1,4<<20);
 int its[64];for(int t=-1;t<atoi(v[1]);t++){MPI_Barrier(W);gate(R,N,0);for(int a=2;a<c;a++){long n=atol(strchr(v[a],'.')+1);
  if(t<0){for(int i=0;i<2+3000000/n&&i<100;i++)one(v[a][0]=='l'&&v[a][1]=='o'?"halo":v[a],n);its[a]=4;}
  for(int i=0;i<1+its[a]/8;i++)one(v[a],n);MPI_Barrier(W);double t0=MPI_Wtime();for(int i=0;i<its[a];i++)one(v[a],n);MPI_Barrier(W);double d=(MPI_Wtime()-t0)/its[a];
  if(t<0){its[a]=3+.008/d;MPI_Bcast(its+a,1,MPI_INT,0,W);}else if(!R)printf("T %s %.2f\n",v[a],d*1e6);}}
 void(*td)(int)=dlsym(0,"trace_dump");if(td)td(R);
 MPI_Barrier(W);gate_end(R,N);MPI_Finalize();}
