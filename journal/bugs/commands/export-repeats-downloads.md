# `export balances` downloaded each block from every producer

**Found by** a model tester of the clients. At 2 Mbit/s, the export received 22 MB for 4.4 MB of data. `audit` uses the same code.

**Cause.** A block query went to one more producer every 5 s, and failed after 30 s, also while its answer was arriving.
Each copy then slowed the others.

**Fix.** The client samples the bytes that it receives, including those of incomplete messages. A block or header query's timeout restarts
while data arrives and the asked producer's status poll is queued too. So does its retry, unless the rate is below a quarter of the highest
so far. A smaller window of blocks was rejected, because one large block can outlast both timeouts.

**Test.** `test_export_downloads_each_block_once_over_a_slow_link`.

**Cost.** A silent producer's query is repeated only when the other downloads or its connection end. A producer that fills the link with
useless data can delay a block query by 30 minutes.
