# An ordinary user's job was lost to faults that root's job outlived

**Found by.** An independent tester of the network cards.

**How it showed.** A dead first card failed the job or its restart, and spares did not replace two hosts behind a lost switch. Root's jobs went on.

**Cause.** A knock dropped an open port's answer with `SO_ATTACH_FILTER`. Current kernels allow that on TCP only with `CAP_NET_ADMIN`, so no knock left. All our tests ran as root.

**Fix.** A knock sets `TCP_DEFER_ACCEPT` on its own socket, which holds the handshake's last segment back for 200 ms, and resets the call as soon as it sees the answer. Its owner looks every 20 ms. See [the design](../no-privilege.md).

**Test.** `tests/unit/launch/knock_test.cpp`, and the tests of cards and spares, whose jobs an ordinary user now runs.
