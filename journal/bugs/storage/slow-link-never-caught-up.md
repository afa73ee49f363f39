# A producer on a slow link never caught up

**Found by** a model tester of the known limits. At 8 Mbit/s, an erased producer abandoned 75 snapshot downloads in 300 s, and received twice the whole history.

**Cause.** Every timeout had a fixed maximum: 4 s of congestion for a block request, 1 MiB/s for a snapshot, 10 s of idleness at its source, and 3 s without progress of the replay.
Each retry added to the queue that had caused it, and an abandoned download left 8 MiB on the link.

**Fix.** The receiver's timeouts grow with the measured round trip, which a faulty minority cannot raise. A download starts with one chunk, and its requests keep the source's transfer open.
Once over a third of the holders have missed a rate, it falls 16-fold for all. After a timeout, replay fetches one block at a time during a download.

**Failed attempts.** Lower rates alone failed in the simulator, because repeated block requests filled the link. With the round trip too, real processes still failed: the replay's connections
took most of the bandwidth. With steps of 8 they served only after 299 s, because a download was abandoned after 18 of 28 MB. Downloads still do not resume at an offset.

**Cost.** Three more round trips at the start of a download. A lying source can be up to 16 times slower than the rate that honest ones missed, and can keep one pruned snapshot open.

**Test.** `ReplacedDiskTest.ProducerOnASlowLinkCatchesUp`. With the tester's script, the producer served after 136 s.
