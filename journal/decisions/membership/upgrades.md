# Switching releases without a stop

## The problem

Members refused each other with `version_mismatch`, so a protocol change stopped payments until over two-thirds of the stake had restarted,
and a validator that installed early was cut off. The target is a finality gap of at most 2 s while homes install over weeks.

## Where the old protocol lives

| Option | Verdict |
|---|---|
| New code speaks both protocols, and selects by epoch | No gap, but every message handler keeps its predecessor for a release, and that combination is tested least. Not built. |
| **Both programs are installed, and the process switches at the hand-over** | An epoch has its own views and certificates already, so the only shared formats are hand-overs and files. |

The membership names MAJOR.MINOR, and not a version or a program's hash: a patch then needs no signature, which is also the way out if a
release fails after its activation. A release only rises. With a downgrade, the old program would have to read files and hand-overs that
it has never seen, and two programs could execute each other for ever.

## The restart rules

A new process abstains until certificates cover its challenge. If all are new, that takes the mass-restart timeout, an endorsed Join and
an endorsement quorum. Within one process, the carry-over rule already avoids that at a hand-over, so the old process passes on its
result. A file was rejected for that, because a restored disk would bring it back. So was a variable with the value, which the restart
after an abort would inherit. It is one record on a socket.

## A large state

Loading 40 million accounts and replaying their blocks takes far more than 2 s.

| Option | Verdict |
|---|---|
| Execute the new program, which loads a snapshot | Measured: a gap of 8,831 ms with a replay of about 20 s of load. It remains the path of a holder without a standby. |
| Share the state's memory across `execve` | Freezes the layout of the accounts and the tree across releases. Not built. |
| Write a snapshot at the hand-over | The load alone is several seconds. Not built. |
| A standby from the installation on | Doubles the memory for weeks, so an early installation could kill a holder. It also writes no snapshot, so its ids grow without bound. Not built. |
| **A standby from the signed activation on, for at most 10 minutes** | Measured: 605, 489 and 567 ms at 150,000 transfers a second. It also proves that the release starts and computes the same headers before anything is irreversible. |

The standby gets its blocks over a socket. Opening the stores of a running node is not possible, because each open truncates a torn tail.
A first design hard-linked the pages of ids, which the old process may delete. That was needless: a flush already copies the pages of a
removed file.

A standby cannot take its parent's pid, which systemd, a container and `cluster` know. The parent executes a supervisor instead, which
returns its memory. Each upgrade between two restarts adds one such idle process.

Holders do not refuse an activation for which they are unready. That would use the check for removals, where holders that disagree
stall finality, and it would leave governance no override. `sign` and `submit` check instead.

## Readiness

Relays could have summed their groups' readiness as they do votes, but a tenth of the validators could then make everybody look ready,
and so halt the chain. Each report is signed. A program counts as ready only after its `--check` has run.

A validator with a genesis of 4,000 members starts in 0.09 to 0.12 s, so validators need no standby.

## Withdrawal

A signature is valid until its epoch ends, so a change without effect withdraws every other. A scheduled activation in the membership,
with a second change to confirm or cancel it, would take two signings for every upgrade.

## Results

On one 32-core machine, with 32 validators on home links; the [manual](../../../docs/reference/performance.md#upgrades) has the table. A late
first leader is the slowest case, at 1,021 to 1,137 ms, because its peers wait one leader timeout for it to connect. The slowest transfer
takes about a second longer than the gap.
