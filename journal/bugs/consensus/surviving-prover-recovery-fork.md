# A recovery ignored a running prover's later epoch

**Found by** a model tester of the operator's tools.

**How it showed.** Only an added prover's disk survived. `cluster recover` succeeded in epoch 0, a nonce got two receipts, and `audit` passed.

**Cause.** With `--cluster`, both commands asked only the producers and validators.

**Fix.** They ask the provers too. **Test.** `test_surviving_prover.py`. **Cost.** None.
