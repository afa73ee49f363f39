# What an HTTP submission of a failed attempt reports

## Problem

A stateless worker always submits attempt 0. If that attempt failed last week and attempt 1 paid, the receipt of attempt 0 says `insufficient_funds`. That is
true of the attempt, and a program that reads `outcome` would pay again by other means. Likewise, the receipt of an `import_ids` says `applied` whatever
the old transaction paid.

## Options

| Option | Cost | Verdict |
|---|---|---|
| Report the submitted attempt, and document the look-up | None | Rejected: the obvious reading of the response is wrong |
| New statuses for ids (`applied`, `failed`, `cancelled`) | Two vocabularies in one batch, which may mix nonces and ids | Rejected |
| Keep the statuses, and have the producer look up the id of each failed or imported row before it responds | One confirmation of the state, only for such rows | Chosen |

If the look-up fails, the row is refused as retryable, so no failure is ever reported without its `IdProof`. The binary protocol still answers with the
receipt of the submitted attempt: its clients verify everything themselves, and send the `PaymentsQuery`.

An import names its original by sender and nonce, and its owner chooses those freely. The answer has the original only if the wallet signed it. A foreign
original gives the same answer as a missing one, also on a pruning producer, where both give `pruned`.

A later attempt of an applied or cancelled id was refused as `attempt_not_open` with `resubmit: true`, although it can never open. A second, permanent refusal code would have told the
caller nothing about the payment, so such a row gets the same look-up, and the last attempt's receipt. The refusal stays if the id can still reach that attempt.
