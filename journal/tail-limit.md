# The limit of the tail

2027-01-08.

## Problem

Under `stark` a transfer is final after about 160 s. A tail of at most 5 million therefore allowed about 30,000 transfers a second
(calculated), however many provers ran. [An earlier run](prover-jobs.md#slow-merges) at 150,000/s needed the limit raised by hand.

## Options

| Option | Verdict |
|---|---|
| A higher fixed limit | A halt under `reference` would then take six times the memory, on laptops too |
| The measured rate times the measured time to finality | A halt raises the time, and so the limit, without bound |
| The provers' nominal rate times a time that the profile gives, within a memory budget | Chosen. All producers compute it from the same statuses. |

The time is that of 64 merged children: 320 s under `stark`, twice what was measured. Under `dev` and `reference` the result is below
the minimum of 5 million up to 39,000 threads. Thread counts are capped at the highest one outside the top third, so lying producers
cannot raise the limit beyond what equally equipped honest ones would. If under a third of the producers own provers, the minimum applies.

## Memory

Four producers with 10 million wallets got 50,000 transfers a second for 60 s while all validators were paused. From the 15th second
to the 60th, resident memory grew by 1,126 to 1,157 MiB: at most 539 bytes for each committed transfer, with its subscription.
The limit assumes 576. That is an estimate for plain transfers in blocks of 2,500, not an accounting of allocations.
