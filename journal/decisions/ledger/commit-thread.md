# The commit thread's critical path

## Problem

One thread ran commits, witnesses, finalization and rewinds in submission order. With random keys at 150,000 transfers a second on sixteen hosts, it saturated: a witness waited
270 to 294 ms, its proof took 8, and the producers' other cores were half idle.

## Method

A throwaway program drove the committer with the reference traffic: blocks of 7,500, and witnesses for a sixteenth of each. It ran the tasks of each `WorkerPool` one after another, and
computed the *critical path* on 8 idle cores from their CPU times. That leaves out wake-ups and waits for a core. The machine had a load average of 35 to 120, and equal runs differed by up to 60%.

## Changes

Critical path in µs for a transfer, with 10 million wallets, four witnesses in a lease and the earlier id tries. These are single runs, side by side. The changes were measured together, so the rows are phases.

| Phase | Change | Treasury keys | Random keys |
|---|---|---|---|
| Up to the first witness | Sections, buckets and paths share one barrier, on 8 threads instead of 4. Tasks are divided by their number of changes, so payments to adjacent accounts are parallel too. | 0.25 → 0.18 | 1.27 → 1.09 |
| Later witnesses | The thread captures accounts, siblings and id roots. The `witness` queue extracts and encodes the id paths, unless there are at most 16 slots. | 0.13 → 0.09 | 0.70 → 0.50 |
| Rest of the block | The block's update of the finalized tree is copied beside the next move of the cursor | 0.25 → 0.13 | 1.09 → 0.90 |
| Finalization | The finalized tree advances beside the accounts | 0.07 → 0.05 | Not measured by itself |

With 40 million wallets, two witnesses in a lease, and also the shared buffers of id buckets. The state roots were equal.

| | Before | After |
|---|---|---|
| Random keys, at 4.2 million | 3.81, 3.34, 3.84 | 1.26, 2.03, 1.53 |
| Treasury keys | 0.53, 0.55, 0.63 | 0.40, 0.50, 0.35 |

If the remaining CPU time of 4.7 to 7.6 µs were spread evenly over 8 cores, a random key would take 0.6 to 1.0 µs.

## Order

Once the oldest call has waited 2 ms, `CommitQueue` runs the witness with the lowest position first. It waits only for appends and for the commits of lower blocks, so a queued commit does not pass a queued witness and force a rewind.
Nothing overtakes a call that has waited 50 ms. The witnesses of a lease that has ended are skipped. The gain of the order by itself was not measured on real processes.

The first version always reordered. Two seeded tests of proving then exceeded their limits. Over eight seeds with stalling hosts, its mean p99 was 337 ms against 357 for release 0.3.0, and with a slow link 303 against 284. I did not find a cause
beyond shifted timing. The 2 ms keep the order of a thread that keeps up, and the tests pass with them.

The next version let 32 calls overtake, whatever their duration. With saturated commit threads in the simulator, the goodput during the drain then fell from 4,018 and 4,052 to between 3,763 and 3,988, with limits from 4 to 32 calls.
On a saturated thread, a witness gains only what a commit loses, so the limit is now a time. With it, the goodput is 4,018 and 3,917.

## Rewinds

The leader now measures the cost of a rewind as the median commit time of its last 15 large blocks, at least 1.5 µs a transaction, and waits that much longer before it repeats a lease.
I first used it for the limit of leased transactions too. That was wrong: followers request a view change if the leader leaves a block within that limit unleased, so all producers need the same value.

## Rejected

| Option | Why |
|---|---|
| One witness for a lease, which `split_witness()` divides on another thread | The split into four takes 5.0 ms with random keys and 2.2 ms with treasury keys. Three more stops of the cursor took 4.3 and 0.7 ms, and now less. So later witnesses would be later, and cost more CPU. |
| Witnesses from the state at a block boundary | Their siblings depend on all earlier transactions of the block, so half of each block would be hashed twice. Not built. |
| Invalidating on another thread | Under 2% of the committer's CPU time |

## What remains

- Executing a random key takes about 3 µs on one thread, which is now more than its commit.
- Applying a block to the committer's records is serial, about 0.14 µs a transfer.
- A rewind and its return still cost as much as the commit of those blocks. Keeping the undone versions of the id tries would save most of that.
- The protocol thread encodes the job that contains a witness, and `witness_cost` is still a constant.
