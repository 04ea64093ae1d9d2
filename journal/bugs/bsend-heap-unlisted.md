# Each waiting MPI_Bsend took 350 bytes of heap

**How it showed.** A million short buffered sends took three times the attached buffer beside it, outside the memory
sum.

**Cause.** Each had a whole request and a list node on the heap, while its `MPI_BSEND_OVERHEAD` bytes lay unused.

**Fix.** A short buffered send is now an ordinary copy. If the send area is full, the copy lies in the attached buffer,
with its state in those bytes. 16 bytes for each message remain on the heap, and a request for each of over 64 KiB. The
memory sum lists both.

**Test.** `e2e.requests.Requests.many_buffered_sends`.

**Cost.** None. A short buffered send is copied once, and no longer twice.

**Review.** The reproduction and the tests pass. Beyond that, the code was only read.
