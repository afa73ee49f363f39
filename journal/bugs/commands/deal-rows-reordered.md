# A deal executed twice if its rows were reordered

A model tester of the command fixes had each party draft one exchange with its own row first.

**Cause.** The nonce was a hash of the legs in file order, and belonged to the first row's sender.

**Fix.** The hash is of the sorted legs, and the nonce belongs to the lowest debited wallet, so the ledger executes one draft. Looking
up the other parties' nonces instead would miss concurrent drafts, offline signers and scoped tokens.

**Test.** `test_deal_executes_once_in_any_row_order`.

**Cost.** For a draft with a reference, another wallet than in 0.2.0 may be the sender, which signs last.

**Still open**, each with an expected failure in `test_retries.py`:

- A caller's own `--nonce` without `--from` belongs to the first row's sender, and a reordered attempt is refused only once the first
  has executed. With the lowest wallet there too, the unchanged retry of an attempt of 0.2.0 that is in flight would pay twice.
- Without a reference, a second draft and a further equal deal are the same command.
- Random draft nonces [can collide](drafts-share-a-nonce.md).

**Second fix**, for the first two. `--nonce` needs `--from` if the rows debit several wallets; without it, the command only returns the outcome of an
earlier one. That replaces the look-ups at each debited wallet. A cosigned draft needs a reference or a nonce, and signers confirm one without a reference.
Accepting a first row that is the lowest was rejected: a reordered retry of a transfer of 0.2.0 would need the look-ups again.
