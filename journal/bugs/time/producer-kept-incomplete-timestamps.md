# A producer kept timestamps that omitted lost headers

**Found by** a model tester of retention. All archives lost their disks after the validators had pruned, and a producer was replaced before the archives' restore.
Even after that restore and its own restart, it dated a payment 28 minutes before the other seven holders.

**Cause.** The timestamp scan [skips lost headers](../storage/lost-headers-stop-statements.md), and `read_prefix` served its result as complete. The archives had lost the same
headers, so their answers agreed. The producer stored them, and never fetches a complete file again.

**Fix.** `read_prefix` refuses a prefix that contains a skipped height. The two other writers of timestamp files already stopped at a missing header.
In the tester's script, the producer now answers `index_lagging` until the restore, and then agrees with the others. No release wrote this version of the file.

**Cost.** If the headers are lost for good, a producer that needs the archives' timestamps never serves statements or outcome pages.
[The archives' own dates](lost-headers-misdate-blocks.md) were fixed later, which also lifts that limit while enough holders know the timestamps.

**Test.** `TimestampIndexTest.ServesNoPrefixThatOmitsALostHeader`.
