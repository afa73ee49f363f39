# A producer that became an archive was ready without its pruned blocks

**Found by** a model tester of the core.

**How it showed.** For a second after the change, `/readyz` answered 200, which the manual names as the signal to remove another archive.

**Cause.** The pruned height is reset only when the process creates its node again, a second after the hand-over.

**Fix.** An archive with a pruned height has no complete history.

**Test.** `RetentionTest.ProducerThatBecomesAnArchiveIsReadyOnlyWithItsPrunedBlocks`.

**Cost.** None.
