# Diagnosing a stall

> Later: The [explorer's diagnosis](explorer-diagnosis.md) corrected the stake and the age, and a [sudden full disk](../faults/environment-faults.md#a-sudden-full-disk) is handled.

## Whose stake is missing

Home validators have no open port, so only producers can tell.

| Source | Verdict |
|---|---|
| Signers of recent certificates | The first `stake_online`. A certificate closes at two-thirds, so a slow validator looks absent, and a stall has no certificates. |
| The leader's tally of an open ballot | Exact in a stall, but it exists only then, and leaders keep changing. It cannot warn in advance. |
| Every vote that passes through a producer, late or not | Chosen. It costs one OR for each part, and one bitmap a second to each other producer: 500 bytes at 4,000 validators. |

The record ages with ballots, not with time. Views in a stall last up to 16 s, and without custody there may be no ballots
at all; with a fixed window, healthy validators would then look absent. The claims are not verified, since a late vote
would need a pairing that nothing else needs.

## A full disk

A node with a full disk used to exit, which from outside looks like any other crash. It now stays and serves its status.
The first version waited for the failed write. The test on a tmpfs showed that Debian's RocksDB then aborts on an
assertion (`AssertFalseAndGetStatusForPrevError`), so the node now stops at 16 MiB free. The abort also left 4 MiB
free, presumably a preallocation. Such space could restart the node in a loop, so it resumes only at 128 MiB.

## Finality age

The age of the last finality certificate is no measure of progress, because each new view finalizes an empty proposal.
Alerts and `diagnose` use the time since the finalized height last rose.
