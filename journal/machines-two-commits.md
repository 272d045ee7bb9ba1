# The new data path on separate machines

## The questions

One host cannot answer these, because its 15 nodes, the generator and the link proxy share 32 cores and saturate them together.

1. What is the goodput of `peak` on 5 x 3 machines of 4 cores with TLS, and which thread limits it? 0.4.0 finished 606,000/s there, limited by its two workers. The target is 1,500,000/s.
2. What does `scheme` with 3,000 banks reach on the same machines, and does a site's death cause a miss at the other sites?

The smallest cluster for both is 15 nodes of 4 cores and one generator of 8 cores per site.
