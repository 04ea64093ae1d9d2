// Several jobs take turns on the same cores. Call after MPI_Barrier. name==NULL: not recorded.
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <fcntl.h>
#include <time.h>
#include <unistd.h>
#include <limits.h>
#include <sys/mman.h>
#include <sys/syscall.h>
static struct{_Atomic int arrived;struct{_Atomic int go,in,pad[30];}j[30];}*g;static int me,n,turn;static double t0;
static double now(){struct timespec t;clock_gettime(CLOCK_MONOTONIC,&t);return t.tv_sec+t.tv_nsec*1e-9;}
static void give(int k){g->j[k].go++;syscall(SYS_futex,&g->j[k].go,1,INT_MAX,0,0,0);}
void gate(int rank,int size,const char*name){
 if(name&&t0&&!rank){printf("T %s %.1f\n",name,(now()-t0)*1e6);fflush(stdout);}
 if(getenv("GATE")){
 if(!g){g=mmap(0,4096,3,MAP_SHARED,open(getenv("GATE"),O_RDWR),0);me=atoi(getenv("GATE_ME"));n=atoi(getenv("GATE_N"));if(!rank&&++g->arrived==n)give(0);}
 else if(!rank)give((me+1)%n);
 turn++;int v;while((v=g->j[me].go)<turn)syscall(SYS_futex,&g->j[me].go,0,v,0,0,0);
 g->j[me].in++;while(g->j[me].in<turn*size);}
 t0=now();}
void gate_end(int rank,int size){gate(rank,size,0);if(!rank){printf("GATE DONE\n");fflush(stdout);}gate(rank,size,0);if(g&&!rank)give((me+1)%n);}
