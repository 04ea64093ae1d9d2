# The survey's fourth pass

## Persistent collectives

A persistent allreduce of 100 kB on four nodes took 199 µs, of which about 60 were the barrier and the broadcast that draw its turn for scratch space. The first four that a communicator makes now need none, and it takes 138.
