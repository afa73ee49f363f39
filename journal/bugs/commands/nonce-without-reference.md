# Two callers got `applied` for one payment

A model tester of the known issues gave a used nonce without a reference, and got the receipt of another caller's invoice.

**Cause.** Such a call matched any reference, because the original's might have been a random one.

**Fix.** Generated references have a prefix, and only they match. For any other the call fails with `reference_required`.
Reporting `conflict` would have told a true retry that a new nonce is safe. If neither caller gives a reference, the second call
is byte-identical to a retry.

**Test.** `PaymentTest.DoesNotAdoptAPaymentThatHasItsCallersReference`.

**Cost.** The retry of a payment of 0.2.0 needs the reference that it printed, which the error also names.
