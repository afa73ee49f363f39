# A repeat failed with `wrong_key` after a rotation

A model tester of the clients repeated applied legs, redemptions and openings with their nonces.

**Cause.** The commands checked keys and the registrar's role before the nonce.

**Fix.** If such a check fails and the command has `--nonce`, it returns that nonce's verified outcome, if there is one.

**Test.** `test_repeat_returns_the_outcome_after_a_key_rotation`, which fails on 0.2.0.

**Cost.** None.
