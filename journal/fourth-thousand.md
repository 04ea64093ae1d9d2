# What stops recoveries on a thousand machines

## The questions

One host has no tunnels and no stalls, so these need real machines. On 256, the fewest on which slow recoveries are common:

1. When a machine hears nothing for 100 ms, are its packets held inside it, behind its computing ranks, or outside?
2. If inside: do longer time slices for the ranks help? Since Linux 6.12 they let every other thread preempt a rank.

On 1,000, since that is the size that P3 names, and the trees have a third level only above 273:

3. How long do 300 recoveries take, beside bare sockets, beside ranks that do not compute, and with every timeout of the drain shortened?
4. Do a storm, a pause of 9 s, a kill and a cut end as promised?
