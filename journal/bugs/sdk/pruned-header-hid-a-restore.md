# A producer that had pruned the client's header was used without a check

**Found by** a model developer, by reading the C++ client. A simulated client then reproduced it.

**How it showed.** After a restore that had lost the client's newest block, it kept paying through producers that answered `pruned`, although others had another header there.

**Cause.** Such an answer confirmed the connection.

**Fix.** The connection stays unused while another producer contradicts the header, and for one `attempt_timeout` while any has not answered. The producer's proven registry then decides: a later generation with its lock below the header stops the client.

Stopping whenever nobody has the header would stop each client that was idle for longer than the retention. So an undeclared rollback whose new chain every producer has pruned past that header is not found.

**Test.** `ProducersThatPrunedTheHeaderDoNotHideTheLoss`, `DeclaredLossStopsTheClientIfEveryProducerPrunedTheHeader` and `PruningAloneStopsNothing`.

**Cost.** Such a reconnection takes one more query, waits during a halt, and waits up to `attempt_timeout` for absent producers.
