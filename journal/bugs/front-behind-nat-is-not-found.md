# Hosts did not find a front that is behind NAT

**Found by.** A review of other MPIs' bug reports.

**How it showed.** From a cloud machine with a public address, a job on a host of another network did not start.

**Cause.** The front offered only its cards' addresses.

**Fix.** A keeper also tries the address in `SSH_CONNECTION`, last, since that may be a jump host's.

**Test.** `tests/launch/hosts/test_nat.py`.
