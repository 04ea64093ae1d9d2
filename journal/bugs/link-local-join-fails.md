# A join at a link-local address failed if the interfaces had different names

**How it showed.** With `--join [fe80::1%a0]:7000` on one machine and `%b0` on the other, machine 1 could not "find the host".

**Cause.** The roster has each address as machine 0 sees it, and a link-local one ends in machine 0's name for the interface.

**Fix.** A guest drops that name, and uses the interface by which it has reached machine 0.

**Test.** `test_link_local_addresses_on_interfaces_with_different_names` in `tests/launch/join/test_series.py`.

**Cost.** None.

**Review.** The reproduction and the test pass. Beyond that the change was only read.
