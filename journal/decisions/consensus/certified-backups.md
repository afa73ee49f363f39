# Backups end at a certificate

## Problem

A recovery drops stored blocks from the first one that [may pay a retired wallet](lost-addresses.md#payments-inside-kept-blocks), with all their unrelated payments.
A [review](../../reviews/kept-payments-and-replica-import.md) showed that the argument for this rests on how a payment names its recipient.

Let block O open id X, and block P pay X. The loss needs copies that have P and lack O's finality certificate. That certificate exists before any payer has a
verified address, and a release quorum has synced it. **The backup itself separated the two.** It copied the headers, and then all blocks at 100 MiB a second, so it had
uncertified blocks for as long as that copy took, up to the end of the newest segment: 51 s at peak. A registrar that opens and funds one wallet in that time caused the loss.

## Options

Only the last was built. The sizes are calculated.

| Option | Bytes | Latency | Addresses | Objection |
|---|---|---|---|---|
| The payment names a hash of the recipient's opening | 16 for each posting, against 80 to 120 of a stored transfer | None | New and longer; payout files need them too | Exact, even against liars. But format 1 and every released address have no hash, and must keep paying, so the rule of the draft stays. |
| The transaction names a final block that its signer saw | 24 to 40 | A read before the first payment to a recent wallet | Unchanged | Format 2 only. A signer that got the address from a third party may name a block before the opening. |
| The batch names the admitting producer's final block | 40 for each batch | A read confirmation for each unknown recipient | Unchanged | A lying holder signs such a batch around a replayed payment, and reports it on a fork that opens X for an accomplice. Today's rule stops that. |
| The leader orders no payment before its opening is final | None | The lane stalls for a round of finality | Unchanged | Any client can stall a lane for good, by paying the next ids while wallets are being opened |
| A holder writes P only once a certificate covers O or orders P | None | One vote round for such a block | Unchanged | **It saves no block.** The copy that had P without a certificate now lacks P, which is lost all the same, and no receipt can keep it. |
| The draft trusts the order tip of a certificate | None | None | Unchanged | No holder checks a block before it is ordered. After a first recovery has dropped P, a leader can order it again, and a second recovery would keep it. |
| **The backup ends at a certificate** | None | The backup waits for one round of finality | Unchanged | Chosen. It covers both formats and every address, and trusts nobody. |

Wrong guess: I first designed the fifth option, because it makes "every stored final block is kept" literally true.

## The rule

The backup copies the block files that no longer change. It then notes the end of the block log, waits until the holder has final headers up to it, and copies those and
the remaining blocks. It cuts off only blocks that were stored after the noted end and that the copied certificates do not finalize. So it has every block that the earlier
order would have copied, each with a certificate, and no wallet is retired. If finality has stopped for 5 s, it cuts nothing.

It also waits up to 2 s for the block of its last certificate, because a holder can have the certificate first.

## What remains

All copies have P, and none has a finality certificate at or above O. That is a backup of version 0.2, or the disk of a holder that stopped, was cut off or was imaged
at that moment. For a payer with a receipt of the opening, the holder must also lag behind the release quorum. Otherwise the payer has guessed X, or has taken it from a pending outcome.

**No rule keeps P in that case without paying a wrong owner in another.** In history A, O and P become final after the copy. In history B the holder is cut off with a leader
whose last block is O; the others finalize an opening of X for Alice, a payer signs for her address, and the transaction reaches that leader, which orders P. The holder
receives the same messages in both until the copy, provided that the payer sends the same bytes. It can: a released address is the id and a checksum of the id, and a
released client signs nothing else about the recipient. Whatever evidence an honest node adds in A without a certificate, the cut-off nodes add in B. So the copies are equal, and a
recovery treats them alike. Keeping P pays Bob with Alice's money in B, silently; dropping it is a declared loss in A. Later blocks extend P's hash, and their outcomes
can depend on it, so they go with it.

Only the first option changes that premise, and only for payers that adopt it. It would cost every transfer 16 bytes and every user a new address, for a window of one round of
finality in a disk image. A receipt of P, which the payer has in A, already keeps it.
