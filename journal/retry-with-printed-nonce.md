# A retry with the printed nonce paid twice

A model tester of the clients retried a stalled command with its printed `--nonce`. The retry paid, and the first command paid
again with the next nonce.

**Cause.** A receipt for an equal operation with another signature could be a retry or an independent payment, and the client
assumed the latter.

**Fix.** The expiry height encodes whether the caller gave the nonce. A command adopts the receipt of such a retry if two
producers had reported the nonce as unused; otherwise a liar could present an earlier equal payment, so it fails with
`possible_duplicate`. The nonce is the median of three claims. Legs, supply and freezing get a generated reference too.

An independent equal payment that is given the same nonce at the same time is byte-identical to a retry, and counts as one. So
does one retry for two equal commands that printed the same nonce.

**Test.** `test_command_does_not_pay_again_after_its_retry`, which fails on 0.2.0, and
`PaymentTest.PaysOnceIfItsRetryArrivesFirst`.

**Cost.** Three parallel queries instead of one for a nonce, and up to 255 more blocks of validity.
