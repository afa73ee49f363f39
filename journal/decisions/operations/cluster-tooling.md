# Cluster launcher, audit and cluster tests

All figures are from one 32-core machine that other builds were using at the same time (load average 45 to 115), so CPU
times mean more than wall times. Each is a single run. Options without figures were rejected by reasoning, not built.

## When a validator gets its voting record

A validator that loses its disk must not get a fresh record, or it could contradict votes that it has forgotten.

| Option | Verdict |
|---|---|
| Initialize whenever the data directory is empty | Unsafe: that is exactly the disk-loss case |
| Initialize at creation, and ship the records in the directory | Ties the data to the directory's disk, and every new copy of the directory brings an old record back |
| A token that the first launch deletes | Copying the directory to a host again restores the token |
| **A marker that the first launch writes outside the data root** | Survives both a disk loss and a repeated copy. A replaced machine still needs `--replacement`. |

## Ports

Ports are part of the genesis, so they are chosen minutes before a large cluster binds them. Probing alone would let two
concurrent creations choose the same range. A lock file needs a shared writable directory. An abstract Unix socket for each
block of 64 ports has the same scope as the ports and disappears with its process. A stopped cluster holds no lock; only the
random choice among about 350 blocks protects its range.

## Whether a process has stopped

The main thread of a killed process becomes a zombie while other threads can still hold its ports, so a zombie counts as
stopped only once it has one thread. The first version counted everything else as running, so `cluster up` right after
`kill -9` could skip a node that was about to disappear. It now also reads the kernel's exit flags and pending SIGKILL.

## Genesis and audit

| Operation | CPU | Wall | Memory |
|---|---|---|---|
| Create, 40 million wallets (a 2.26 GB snapshot) | 933 s | 157 s | 2.8 GiB |
| `cluster up` on it, 4 producers | | 26 s | 5.1 GiB a producer |
| `audit`, 3 million transfers in 1,232 blocks, 1 million wallets | 194 s | 36 s | |
| `export balances` on the same chain | 5.5 s | 5.6 s | |

Signatures are 97% of the audit's CPU, so it verifies whole blocks in parallel ahead of one executing thread, and the export
skips them. Asking each validator for each height would take 79,000 requests for this chain with 64 validators. The audit
asks for the latest header, whose hash covers the others, and seven samples.

## A vote while every producer forged

On two cores, the test in which all producers forge saw a vote for a new height. The audit of the kept cluster passed, so
the block was honest. There were two causes, neither in the validator:

1. The forger flipped a bit of the state root. When a peer echoed its proposal, it sent that again as evidence of
   equivocation, and the second flip restored the honest root. The first guess was that this explained everything, but after
   the fix 1 run in 12 still failed.
2. The test killed the producers one by one. An honest leader proposed a block in between (its timestamp showed it), and
   validators later voted for that verified block in a proposal that needed no proof. The test had read its baseline after
   a view change, which lowers the last voted height. It now restarts the validators too, and reads the baseline while no
   producer runs. Then 42 of 42 runs passed.
