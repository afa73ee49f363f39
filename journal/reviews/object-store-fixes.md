# Review of the fixes to backups and object stores

By a model tester who wrote none of the change, on real processes and MinIO, with three overloaded cores.

## Finds

Two regressions, both fixed: a [refused snapshot](../bugs/storage/refused-snapshot-blocked-downloads.md) was `healthy` and failed every `download`, and one
[start without `object_stores_file`](../bugs/storage/offloaded-height-removed-too-early.md) left offloaded blocks unavailable.

## What held

One run of each:

- Five successive restores of one cluster that ships to one bucket: from a live backup, a killed holder's, a plain `download`, and two with `--height`. No kept payment was lost,
  no finding appeared, and each next `download` took the live branch.
- 24 downloads that got SIGKILL at random times. Each of the three last repetitions was `complete`, and restored.
- Four holders of 0.3.0 with an offloaded segment, upgraded one by one. Each of the four steps paid, served the old receipt everywhere, and had no finding.
- Three stores replaced by one empty store, with 8.5% of the disk free: `copies_low`, and no fetch. With space again, three holders fetched the segment from the fourth,
  and all four backups and the new store were `complete`.
- Two of three stores down: `copies_low` and no fetch for 1,799 s, with ready holders. Within 15 s more, all four had fetched the segment back.

Not tried: a slow upload, pruning archives, token registries, and a store's outage in a mixed cluster, whose holders of 0.3.0 still count wrongly.

## The new tests on 0.3.0

| Test | Result |
|---|---|
| `ObjectCopyTest` | Fails: no holder counts two copies during the outage |
| The same without the outage | Fails: the sharding holder does not serve the payment |
| `ObjectDamageTest`, with a wait of 14 s for the pass counts that 0.3.0 lacks | Fails: `healthy`, while `download` lacks a header object |
| The stop in `ObjectTransferTest`, alone | Passes, after 9 s. Only the former limit of 20 s ends the response, so by reading it guards today's code, which has no limit. It does not show the old bug. |

`ObjectCopyTest` needs a tenth of the temporary directory's file system free.

## Altered tests

| Test | Verdict |
|---|---|
| `harness.py`, the checker's `runTool` | Stricter: they accepted incomplete backups before too, and now tie the exit code to `complete` |
| The SDK's `createBackups` | As strict: it accepts only `"complete":false` |
| `test_backup_content.py` | As strict: only `ok` may differ, and must be true |
| `test_object_offloading.py`, `SkipsOnlyTheSegmentsBelowTheSnapshot` | They asserted the bug. The replacements bound the gap by the offloaded height, and are as strict. |
| `BranchTest` and its mutations | As strict: the timestamps are those of a real restore, and a new test has the other order |
| `replace_setting`, `ThrottlingProxy` | No assertion changed |

This tester changed one assertion, which nobody else has reviewed: `ObjectCopyTest` now waits for the removal of `offloaded-height`, which follows the fetch instead of preceding the start.
That test and `ObjectOffloadingTest` did not run to their end with the final fixes, because shipping fell behind on the overloaded cores. The earlier run of `ObjectCopyTest` reached
the changed assertion, whose step was then repeated by hand on its cluster.
