# A hundred machines

## The questions

0.4.0 finished less on 5 x 20 machines than on 5 x 3, and its nodes used a core at any rate. One host cannot run 100 nodes with cores of their own, so only machines can answer these:

1. Which costs of a node grow with the number of nodes in its site, and what do they add to the latency? The smallest cluster with the target's fan-out is 5 x 20 machines of 4 cores.
2. With local backpressure and the routing around slow machines, is the goodput per machine of 5 x 20 at least 75% of that of 5 x 3 in the same pool? Does it hold at twice the capacity, and while a site dies?
3. What limits `scheme` with 3,000 banks in the target's shape, 5 x 10 machines of 8 cores? Fewer nodes do not have its traffic between all owners and all relays, and smaller ones do not load a node's single threads as much.
