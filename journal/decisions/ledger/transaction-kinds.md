# Atomic transfers, supply and freezing

2027-01-08. Money could not enter after the genesis, and an exchange took two transfers of which one could fail. The formats belong to
[rules version 2](rules-version-2.md). The options below were compared by design; only the chosen ones were built.

## Kinds that are safe to add

The kind was tested with `get_if` in 26 places, and a new kind compiled and was `applied`. `visit_operation()` now rejects a handler with an
unconstrained parameter, so every handler lists its kinds. Two functions say what an operation does: its postings, and the attributes that it
changes. Execution, rollback, witnesses, required signers, the index and statements derive from them. Tests for one kind remain where the
question really concerns one kind, such as the packed encoding of a transfer.

The first version looked up records through a `std::function`. In `ledger_benchmark` (40 million accounts, blocks of 50,000, old and new at the same
time, three runs on a loaded machine), executing a plain transfer rose from 176-204 to 235-246 ns. Templates for applying an outcome gave 174-202,
against 166-173.

## Where the supply is

| Option | Verdict |
|---|---|
| A header field | Changes the header, every receipt and both verifiers |
| One account for each currency, holding the unissued rest | Conservation would need no change, but a stored chain has no such accounts, and nothing lists them |
| In the membership | Every issuance would end an epoch |
| **A registry beside the account tree** | Chosen. The state root binds its hash from the first change on, so all stored roots stay valid, and the genesis format is unchanged. |

A witness carries the registry only if a transaction reads it. For plain transfers it grows by 2 bytes, or 34 after the first change. Roles
belong to accounts, not to bare keys, which gives an issuer nonces, receipts, statements and key rotation without new code.

## Signatures of several parties

| Option | Verdict |
|---|---|
| Each party consumes a nonce | A provider could cancel its quote. But an outcome record names one sender, so receipts, the nonce index and both clients would need a second form of "who consumed this nonce". |
| **Cosignatures cover the sender's nonce** | Chosen. That nonce is used once, and so is each cosignature. A cosigner limits its exposure with the expiry height, and finds the outcome in its statement. |

The sender signs last, and covers the cosignatures. Otherwise a producer could replace one by a signature with another key, and burn the
sender's nonce with a failure. A cosigner's wrong key is an outcome and not a skip, so that no refusal depends on a second account.

A cosignature first named no account. The review showed that it then served every debited wallet of one custodial key, so it now covers the id.

Legs apply in order. Checking only the net effect would let two empty wallets pay each other any amount. A redemption needs the holder's
cosignature, so an issuer cannot confiscate.

## Rollback without a log

An outcome must determine its inverse. Freezing a frozen account is therefore `unchanged`, and a registry change may grant only absent roles
and revoke only present ones.

## Independent review

A naive model written from the documentation agreed with the code. Reading the code found the following.

| Fault | Fix |
|---|---|
| A registry change that failed as `unknown_account` stayed valid, so whoever later got that id could replay it and take the role | It consumes its sequence. A skip would have left it valid too. |
| An untrusted registry was validated in roles × currencies steps, with no limit on either | The limits are checked first. |
| The client put 4,096 transactions of any size into a request, of which a producer accepts 1 MiB | It counts weights, as the verification queue, quotas, the lane and the tail now do. |

## Sizes

Sixteen legs with sixteen cosigners take 2 KB, so 65,536 of them would exceed a block record fourfold. Batches and blocks now limit the sum of
*weights*, a transaction's legs or signatures, whichever are more. The stand-in prover charges by weight too; charging by transaction would
have made legs look almost free.

The lease scheduler estimated by count, so one client's large transfers would have made every lessee late. Leases are now cut and timed by
weight. Within a lease, segments still have equal counts, so a lease whose heavy transactions are bunched ends later than estimated.
[Measured](../../../docs/use/currencies.md#performance): a leg of an exchange costs no more than a plain transfer, because three legs share two signatures.
