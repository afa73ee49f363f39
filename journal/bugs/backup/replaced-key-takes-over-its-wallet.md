# After a restore, a replaced key took over its wallet

**Found by** the model of the suspension of payments, before release 0.4.0. The capture's legs were found by a model developer, by reading.

**Symptom.** A restore lost a rotation. During the suspension, whoever had the old key rotated it or set signers, and the owner's repeat failed. If that wallet resolved any reservation, the old key could also pay out its balance in the legs of a capture.

**Cause.** The suspension let rotations and captures execute with the key of the restored state.

**Fix.** Both [need governance's approval](../../decisions/ledger/approvals-during-a-suspension.md). `transaction approve` accepts a governance key, and `key rotate` fails at once with `payments_suspended` and the commands to run.

**Tests.** `ReplacedKeyCannotTakeOverItsWallet` was an expected failure. `ReplacedKeyOfAResolverPaysNoLegOfACapture` and `ApprovalNeedsTheGovernanceThresholdForTheSenderAndItsOwnKey` are new.
`test_restore_procedure.py` tries the stolen key, and repeats the lost changes with approvals, on real processes.

**Cost.** An owner cannot repeat a rotation without governance, and `key rotate` reads the registry once.
