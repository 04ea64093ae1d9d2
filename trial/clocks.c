#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
int main(int c,char**v){int r,n;MPI_Init(&c,&v);MPI_Comm_rank(MPI_COMM_WORLD,&r);MPI_Comm_size(MPI_COMM_WORLD,&n);
int size=atoi(v[1]),k=atoi(v[2]),steps=30;char*b=malloc(size);double in=0,t0=0;
for(int s=-3;s<steps;s++){ if(s==0)t0=MPI_Wtime(); MPI_Barrier(MPI_COMM_WORLD);double t=MPI_Wtime();
 if(r){for(int i=0;i<k;i++){memset(b,(char)(r+s+i),size);MPI_Send(b,size,MPI_BYTE,0,i,MPI_COMM_WORLD);}}
 else for(int i=0;i<k*(n-1);i++){MPI_Status st;MPI_Recv(b,size,MPI_BYTE,MPI_ANY_SOURCE,MPI_ANY_TAG,MPI_COMM_WORLD,&st);
  for(int j=0;j<size;j+=512)if(b[j]!=(char)(st.MPI_SOURCE+s+st.MPI_TAG))MPI_Abort(MPI_COMM_WORLD,9);}
 if(s>=0)in+=MPI_Wtime()-t;}
if(!r){printf("from barrier %.1f whole %.1f\n",in/steps*1e3,(MPI_Wtime()-t0)/steps*1e3);fflush(stdout);}MPI_Finalize();}
