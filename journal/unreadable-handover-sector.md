# An unreadable sector in `handovers` ended the node at every start

**Found by** a model tester of the core, whose script for unreadable voting records has this case. With failing reads injected after a
membership change, a producer exited with `io_error`.

**Cause.** `HandoverStore::open` let the `IoError` through, although it repairs a corrupt record from peers.

**Fix.** A start overwrites each page that fails two reads with zeros. Its hand-over and the later ones are dropped and fetched again, as
after corruption. A single failed read drops nothing, because the hand-overs can be a prover's only evidence of a later epoch.

**Tests.** `UnreadableRecordIsDroppedWithItsSuccessorsAndFetchedAgain` and `SingleFailedReadDropsNoRecord`.

**Cost.** Each opening of the store reads the file once more.
