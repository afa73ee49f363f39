# Holders sign the client's challenge

**Problem.** No signature in a response covered anything that the client had chosen, so an SDK with one URL could be given an old state or a lost block. The last case of
`lost-receipts.test.ts` reported a lost payment as applied. With two URLs, one outage failed every read.

**Decision.** The client sends 32 random bytes. The producer's next probe carries the Merkle root of all waiting challenges, and each holder signs it with its last final header.
The answer has a read quorum of those signatures, a registry proof at a block B, and the headers from the lowest signed head to B.

## Why B is current

1. A holder releases height h only after a release quorum has synced its certificate. That quorum shares an honest holder with the read quorum, whose signed head is at least h. So B is too.
   The grants that the unsigned confirmation needs are not needed here.
2. The client verifies each signature against the hash that B's own chain has at that height, so B is on the branch of the holders.
3. The signers are those of the membership that B names as the next one. Otherwise the honest holders of an ended epoch, which stop at its last block, would certify that block forever.
4. For an earlier block of an ended epoch, a release quorum has attested the last block, and signs that height as its `change_height`.

**A wrong guess.** Rule 2 seemed to exclude every lost block. But just after a restore, the heads are ancestors of the lost blocks too, and a lost B looks like one that became final
a moment ago. So a holder signs nothing while a generation is pending; afterwards its head has the generation's block, which no lost chain has. After a rollback of every disk, which nothing declares,
the gap lasts until the chains differ. That is the known limit of such a rollback.

| Option | Verdict |
|---|---|
| Every holder signs B itself, in a second round | No ancestors and no gap, but two round trips, and holders must remember their height at the first |
| One signature for each challenge | 11 verifications for each read at the producer, and a signature at every holder |
| Validators sign the challenge in a vote | A read would take as long as finality, and fail in a halt |
| The producer passes signatures on unchecked | One lying holder would fail every certificate |
| A certificate for every read, also with several URLs | Retired holders and one URL could then replay an ended epoch, which a second producer exposes. So it is asked for only if none answers within 500 ms. |

Rounds are at least 10 ms apart, so a producer of 16 holders verifies at most 1,100 signatures a second, and a holder signs at most 1,600. Without a challenge a probe has one more byte.

## What is still assumed

A read quorum of an ended epoch that keeps or leaks its keys can certify that epoch's state. No client can detect that from one URL, because its inputs equal those of a chain that never left the epoch. A checkpoint excludes the earlier epochs.

## Blocks below a declared loss

Their certificates are void whether or not they survived, and two producers had to agree on the header; a single URL confirmed itself. A single producer must now supply the headers from that block up to
a certificate that is not void. The client follows at most 65,536, and otherwise fails with `answer_unconfirmed`.

## The C++ client

It had the same fault with any number of endpoints, because it returned the first proof that verified, and knew no rule for void certificates. It always asks for a certificate before a
blocking read of the state. For the registry, which a payment reads anyway, the certificate comes with the same query.

Two gaps remained, and `DeclaredLossTest` has both. It accepted any void certificate below the head of a declared loss. And a submission read no head, so a client that only submitted a
signed transaction, or that had run since before the restore, knew no generation.

| Option | Verdict, by argument |
|---|---|
| Link every such block to the head by headers | A declared loss has the lock 0, and a year under load has 630 million headers |
| Only a second producer | A client with one endpoint could read no old receipt |
| Reject the response, and check in the background | A receipt would wait for the submission's next attempt, and a page of many blocks for as many attempts |
| A head before each submission | One more round trip for every payment |
| **Hold the response until a second producer has its header, or its own has linked it; hold outcomes until there is a head** | Chosen, as in the SDK. The first submission asks for the head beside its transaction. |

A restore closes every honest connection, so the head is read again once over a third have closed. The loss of one failure domain of four stays below that.
