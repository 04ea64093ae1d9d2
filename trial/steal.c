// Preloaded into a rank, it plays a busy hypervisor: a stall of 4 ms about every STALL_EVERY ms, and WAKE_US more for each sleep; if that is negative, for one in four.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <linux/futex.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static long wake,every;static timer_t timer;static unsigned seed;static __thread int is_rank;
static long now(void){struct timespec t;clock_gettime(CLOCK_MONOTONIC,&t);return t.tv_sec*1000000+t.tv_nsec/1000;}
static void lose(long us){for(long end=now()+us;now()<end;);}
static void arm(void){struct itimerspec s={.it_value={0,1000+rand_r(&seed)%(2000*every)*1000}};timer_settime(timer,0,&s,0);}
static void stall(int s){int e=errno;lose(4000);arm();errno=e;}
int MPI_Dims_create(int n,int k,int*d){int(*o)(int,int,int*)=dlsym(RTLD_NEXT,"MPI_Dims_create");
 is_rank=1;seed=getpid()*2654435761u;wake=atoi(getenv("WAKE_US"));every=atoi(getenv("STALL_EVERY"));
 struct sigaction a={.sa_handler=stall,.sa_flags=SA_RESTART};sigaction(SIGRTMIN+5,&a,0);
 struct sigevent e={.sigev_notify=SIGEV_THREAD_ID,.sigev_signo=SIGRTMIN+5};e._sigev_un._tid=gettid();timer_create(CLOCK_MONOTONIC,&e,&timer);arm();return o(n,k,d);}
long any(long n,long a,long b,long c,long d,long e,long f)asm("syscall");
long any(long n,long a,long b,long c,long d,long e,long f){static long(*o)(long,...);if(!o)o=dlsym(RTLD_NEXT,"syscall");
 long r=o(n,a,b,c,d,e,f);if(is_rank&&n==SYS_futex&&(int)b==FUTEX_WAIT&&r==0)lose(wake>0?wake:rand_r(&seed)%4?0:-wake);return r;}
