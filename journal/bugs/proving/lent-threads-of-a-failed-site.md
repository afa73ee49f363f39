# A producer whose provers were lent offered the threads of a failed site

Found by `PeakFailoverTest` with a site whose output is blocked, after a change of timing: the slowest transfer took 1,337 ms against 1,200.

A producer that adopts a silent producer's provers counts them as late until they pass a probe. While its provers were lent, it still offered all owned threads.
So it got leases for 32 threads with 16 that worked, their borrower became late, and the repeats kept the provers behind.

The offer now omits adopted provers that are late. A working adopted prover gets no share until its probe has passed. The test is
`PeakFailoverTest`, case `regional_block_output_site_2`. I first suspected the [collector](../../decisions/proving/collector.md).
