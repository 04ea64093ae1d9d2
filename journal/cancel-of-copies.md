# Cancelling a send that has been copied

**Problem.** A small `MPI_Isend` is copied and complete at once, so `MPI_Cancel` did nothing, even while the
copy sat in a held backlog. MPICH's `scancel` tests drew attention to it. Our own tests had not, because
they accepted either outcome for a standard send.

**Choice.** The request and its copy share a number. A cancel that finds the copy still unacknowledged puts
the request back in its place, and the ordinary withdrawal goes on from there. No packet changed. The
program has not yet seen the request complete, so its buffer is intact; after `MPI_Request_get_status` it
may not be, and then the cancel does nothing. The simulator reaches the new branch in 4,928 of 30,000 seeds.

**From the pool.** `scancel` itself still failed, since it cancels messages that have arrived whole. We had
thought that this needs an id for every small message, but each has a name already: its transmission's number.
Two things could make that name another message.

- *Wrap-around.* The first plan kept 32 bits, with an age limit at the sender and a periodic sweep of the pool.
  Counting in 64 bits at both ends needs neither. A message's header still carries 32, and both records fit in
  the 96 bytes that head a chain of slots. A message pays three more stores; we did not time them.
- *Rejection*, which hands numbers out again. The request notes the channel's count of rejections, and the
  cancel fails if that has moved. A link from the copy back to its request would be exact, but every completion
  would have to undo it. The planted bug `stale_number_withdrawn` leaves this check out.

A buffered send shares its inner request with the attached buffer, which costs it one more allocation.

**A wrong guess.** The first test took a full pool to mean that every sender was held with a backlog. Some had
none, their message was granted at once, and it could rightly not be cancelled. Each sender now queues more
than the whole pool first.

## A send to oneself

mpi4py's tests cancel a send to their own rank, look at the request once, and receive the message if it is
not cancelled by then. MPI does not promise an answer so soon, but other libraries give one. Here a message to
oneself takes the same path as any other, so the withdrawal succeeded a moment later and the receive hung.

A shortcut for such messages would have been a second implementation of matching. Instead `MPI_Cancel` makes
progress until the rank has answered itself. It waits for the answer and not for the request, because a send
that a matched probe has claimed completes only when the program receives it.
