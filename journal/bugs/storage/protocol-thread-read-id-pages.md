# The protocol thread read pages of ids

**Found by** reading the code, as three suspected paths. Unit tests reproduced all three; I did not measure their effect on real processes.

**How it showed.** With the queues of the jobs paused, the count of page reads still rose. Each such read stops ordering, votes and all clients for one access to the disk.

| Path | Reads in the test | At most | State |
|---|---|---|---|
| The status of a failed id | 3 for two failed attempts | About 30 for each id of a query | Fixed |
| An HTTP submission that times out before its rows are verified | 8 for 20 rows, which is every page | One for each row in verification | Fixed |
| A key whose page leaves the cache after its verification | Some, without a cache | One for each waiting key and state check | Open |

**Cause.** Each attempt has a slot of its own, and a look-up prefetched only the first. A submission that is due reads the state of each row without an answer, and assumed that the verification had cached it.

**Fix.** `prefetch_status_pages` follows the attempts of a failed id in the reader's job, and both kinds of status read use it. A due submission loads the pages of its unanswered rows on its worker first. No answer changes.

**Still open.** The third path needs more reads between the verification and the admission than `id_cache_mib` holds, which is about 50,000 pages by default. A candidate would have to carry its states, as a block's read set does.
I did not build that. A submission whose responses exceed the memory limits also still reads its rows at once.

**Tests.** Three of `PageReadsTest`, each seen to fail without the fix. `KeyThatWaitedForCreditsIsAdmittedWithoutAPageRead` is the expected failure for the third path.

**Cost.** Once a holder has pages, a status read of a cached id walks its trie once more on the protocol thread, and that of a failed id always takes one more job. Neither was measured. Transfers are not affected.
