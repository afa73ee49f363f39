# Joining, the genesis ceremony and governance commands

> Later: The gaps were [corrected](../../measurements/finality-gap.md), and their table has [moved](../../measurements/earlier-measurements.md#the-pause-of-a-membership-change).

## The problem

The ledger could apply a membership change, but nobody could type one. The only way to get a genesis was a cluster directory
that holds every key, and in which all wallets derive from one seed. A new validator had no way to ask for admission.

## Who creates a voting record

A fresh record for a key that has signed lets the validator contradict its earlier votes. The options, none of them measured:

| Option | Why not, or why |
|---|---|
| `node configure` creates it if the data directory is empty | That is exactly the state after a disk loss. |
| A marker "never used" beside the key, which the first configuration consumes | A backup of the directory restores the marker. Tying it to the key file's inode breaks keys that are made offline. |
| `node create --genesis` creates it together with the key | Safe. But `--install` refuses a data directory with content, so joining would take a fourth command. |
| **No record** | The validators that stay hold over two-thirds, so the chain finalizes without the new one, which then rejoins like a node with an empty disk. |

The cost of the last: if offline and new stake reach a third, a new validator cannot help to restart finality. So the review
counts new members as offline. Validators of a genesis still run `--initialize` by hand. `cluster add` does create a record,
because it generates the key in the same process.

## What the files contain

- A member file has no stake. With 4,000 files, one applicant's large number would pass unseen. Governance assigns stakes.
- It is signed by the identity key. A proof of possession alone lets anyone copy a stranger's voting key and proof into their own
  file, and so block that stranger's admission.
- A change file carries all hand-overs instead of the current membership. An offline signer then trusts only the genesis; with a
  copied membership, the drafter could mislabel which member an index removes.
- The first review printed only identity keys. The delta does not carry the member file's signature, so a drafter could have
  paired an applicant's identity key with another voting key. It now prints both.
- Offline stake comes from the producers' `/v1/absent-members`. Certificate bitmaps were the first idea, but a certificate stops
  at two-thirds, so slow validators would look offline.

## Names in a local cluster

Nodes are named by slot, and the rules force a new member into the first vacant one. Giving added nodes names of their own would
have made `cluster status`, logs and `leader` disagree. So names are reused, and the former node's files get a suffix. An added
node's key is random: deriving it from the host key and the slot would give a second node the same key and a fresh record.

## Measurements

`bench/ceremony_benchmark.py`, with 4,000 validators and 1,000,000 accounts, on 6 cores of a busy machine; single runs:

| Command | Seconds | CPU seconds | Peak MiB |
|---|---|---|---|
| `assemble-genesis` | 21.1 and 18.5 | 71 | 105 |
| `node configure`, proofs of possession on one thread | 7.5 | 7.4 | 24 |
| The same, on all cores | 1.8 | 7.5 | 24 |

The member files account for about 8 of the assembly's CPU seconds. The rest was not profiled; the likely cause is the subgroup
check of each account's key. It stays, because money under a small-order key could be spent by anyone. Extrapolated, 40 million
accounts take about 40 core-minutes, once.

The gaps during a change are in docs/membership.md: at most 821 ms, against 325 to 484 ms without a change. Killing the leader
at the boundary cost about as much as killing it elsewhere (801 ms in docs/failures.md, at another load). The 2 s target needed
no change to the protocol.

## What failed

- `membership draft` crashed in 5 of 6 benchmark runs with 32 validators, and in no test with 7. The client returned the genesis
  context as a `shared_ptr` that owned nothing, and the draft outlived the client. The client now owns a copy.
- The first load test sent the change from wallet 0, whose nonces the load generator also uses. It passed by luck. Tests now
  open a wallet of their own, and `cluster add` takes `--from` and `--key-file`.
