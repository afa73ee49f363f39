# Fuzzing: what to mutate, and where

> Later: Validator traffic is within its target on the [reference deployment](../../../docs/reference/performance.md).

## Problem

Unit tests feed each decoder the bad inputs that its author thought of. The binary codec is one generic function, so plain
decoding bugs are unlikely. The risk is behind it: a message that decodes, is properly signed by a member, and has a value that
the receiver's state does not expect. Random bytes almost never get there, because of length prefixes, signatures and checksums.

## Options, all built

Measured on a 32-core virtual machine with a load average of 35 to 70, so the rates are low.

| Method | Rate on one core | Run | Found |
|---|---|---|---|
| libFuzzer on decoders and stateless verifiers, with ASan and UBSan | 300 to 40,000 inputs/s | 7.6 million inputs, 31 targets, 15 core-minutes | Two faults in file readers; none in network decoders |
| libFuzzer on a script of signed messages into a simulated cluster | 9 scripts/s | 1,948 scripts, 212 s | Nothing |
| Seeded mutation of a node's live traffic, optimized build | About 2 seeds/s and 2,000 mutants/s | 1,184 seeds and 1.35 million mutants after the fixes | One fault in the producer, one in the simulator's checker |

A script has coverage feedback, but starts a cluster for at most 64 messages, and its seeds are stale once the first new block
exists. The live mutator has no feedback, but every mutant is one field away from a message that the receiver is waiting for. Both
of its findings came within 200 seeds. It is the one to run for long.
Both methods stay, because only the script explores sequences on purpose.

One traversal over the codec's types serves the mutator, the re-signing and the verification of nested values. The snapshot
channel was added while this was written, and needed two table entries. For files, the input describes records, and the harness
writes valid checksums. Both file findings need that: flipped bytes alone only ever reach "corrupt".

## Findings

| Fault | How it showed | Fix |
|---|---|---|
| A producer announced or proposed its prover's result unchecked | Seeds 80 and 98: an honest producer was disconnected by its peers. A directed test also cost the leader its view. | Check the range and the proof on a worker thread, and repeat the job elsewhere. It costs one verification and one thread hop for each job; the effect on latency is not measured. |
| A header record of another height became the last header | An assertion in the next append, after 731 inputs | It counts as corrupt |
| Accounts of a snapshot on disk were not validated, unlike downloaded ones | The fourth input | Validation moved into the shared chunk decoder |
| Idle clients could hold all 1,024 slots | Known beforehand | A new client evicts the least recently active one of the busiest address. A keepalive is no activity. |
| Send queues were bounded for each client, but not together: 1,024 × 32 MiB | Reading the limits while writing the flood test. 64 clients that never read added 2,346 MiB. | One limit of 256 MiB, which closes the longest queues. The same test adds 460 MiB. |

For eviction, an idle timeout was the alternative, and was not built: one status query before each timeout defeats it, and it
disconnects harmless clients of a producer that has free slots. The shared queue limit is checked after every 64 MiB sent, by
one pass over the clients, so that the network threads need no shared counter.

The other floods needed no change. Growth of the leader's peak memory, and its CPU time including one payment:

| Flood | Memory | CPU |
|---|---|---|
| 1,500 idle clients, with TLS handshakes | 26 MiB | 2.0 s |
| 3,000 silent or byte-a-second connections, until the payment is final | 57 MiB | 0.2 s |
| 500,000 stale messages with a validator's key | 1 MiB | 0.8 s |

## False alarms

- **"Voted for an invalid proof"**, in 4 of 60 seeds. A vote does not cover the proof bytes, so a mutant and its original have
  one digest, and the checker kept whichever was sent last. It now requires a valid variant among those that were sent to that
  validator, which also checks that the validator was sent one at all.
- **"Durable on 2 disks"**. The liar had signed an attestation for a block that it did not store. Three attestations mean three
  copies only if the three holders are honest. The liar now counts like a holder that lost its disk.
- **"Durable on 1 disk"**, on the first scripts. Their seeds came from later in the recorded run, and so carried signatures that
  honest nodes had not made yet: a forgery that no real peer could produce. Seeds now come only from the part of the run that
  every script repeats.

## Validator traffic

In the simulator, with 7 validators of which one is a relay, a validator receives on average 92,620 bytes/s of messages at both
300 and 6,000 transactions/s, with 20 blocks/s. That is 0.74 Mbit/s before TLS, above the target of 0.6 Mbit/s. It includes the
votes that the relay receives, and was not broken down further. The search for client references needed a change in the
workload, whose references were all zero.

## Weak spots

A lying prover gets few mutants out, about 5 for each seed, probably because one bad result suspends it for a second. A prover's
claim that a job's input is invalid is still believed. Text and file targets mostly ran for only 12 to 80 s each.
