# What stops recoveries on a thousand machines

## The questions

One host has no tunnels and no stalls, so these need real machines. On 256, the fewest on which slow recoveries are common:

1. When a machine hears nothing for 100 ms, are its packets held inside it, behind its computing ranks, or outside?
2. If inside: do longer time slices for the ranks help? Since Linux 6.12 they let every other thread preempt a rank.
