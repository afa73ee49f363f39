# A retry with the printed nonce paid twice

A model tester of the clients retried a stalled command with its printed `--nonce`. The retry paid, and the first command paid
again with the next nonce.

**Cause.** A receipt for an equal operation with another signature could be a retry or an independent payment, and the client
assumed the latter.

**Fix.** The expiry height encodes whether the caller gave the nonce. A command that loses its nonce to such a transaction never moves on.
It adopts the receipt if that has its generated reference, and [otherwise fails](new-transfer-adopts-another.md) with
`possible_duplicate`. The nonce is the median of three claims. Legs, supply and freezing get a generated reference too.

**Test.** `test_command_does_not_pay_again_after_its_retry`, which fails on 0.2.0, and
`PaymentTest.PaysOnceIfItsRetryArrivesFirst`.

**Cost.** Three parallel queries instead of one for a nonce, and up to 255 more blocks of validity.
