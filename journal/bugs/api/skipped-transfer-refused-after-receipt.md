# A lagging holder refused a paid transfer that a block had skipped

**Found by** a model tester of the core, in 5 of 5 runs; it had been suspected from reading the code. An archive got its peers' bytes 0.9 s late. A block skipped a
transfer as expired, and the client signed the nonce again and got its receipt. A retry of the first bytes at the archive then got a permanent `expired`.

**Cause.** When the skipping block became final at the archive, `ReceiptDelivery` refused every subscription from its own state. Only refusals at admission confirmed
that the state was current.

**Fix.** `ReceiptDelivery` no longer refuses by state. It hands such submissions to `Admission`, which confirms the state and checks them again.

**Cost.** A permanent refusal of an accepted transaction takes one more round trip between holders.

**Test.** `CurrentStateTest.LaggingProducerAnswersASkippedTransferWithTheLaterReceiptOfItsNonce`. The tester's script with real processes passes too.
