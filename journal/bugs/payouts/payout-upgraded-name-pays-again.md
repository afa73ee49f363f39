# A name that version 0.1.0 recorded paid again in another case

**Found by.** A model tester of the paying commands, on version 0.2.0.

**Symptom.** 0.1.0 paid `--name "Payroll January"`. After the upgrade, `--name payroll-january` paid it again.

**Cause.** 0.1.0 recorded the hash of the name as typed, which no other spelling finds.

**Fix.** [A new name cannot repeat a payout](payout-other-name-pays-again.md), so the other spelling is refused. The exact name or
`--payout-nonce` selects the payout.

**Test.** `test_payout_upgrade.py` opens a stored cluster with twelve complete and interrupted payouts that the commands of 0.1.0
and 0.2.0 made.

**Cost.** None of its own.
