# The repeat of an interrupted `token revoke` left the token valid

**Found by** a model tester of the clients and connectors, on real processes, before release 0.4.0.

**Symptom.** The holders were unreachable, and the operator interrupted `token revoke` of a sealed registry. The repeat failed with `token_unknown`, and `token list` lacked the token, so it looked revoked.
All four holders kept serving it, in 2 of 2 runs.

**Cause.** The command changes the file, and then sends it. A repeat ended at the first step.

**Fix.** For an id among the seal's revocations, the command changes nothing and sends the registry. Its output then has only the `token_id` of the token. An unsealed registry lists no revocations and is never sent, so its repeat still fails.

**Test.** `test_repeated_revocation_sends_what_the_first_run_has_not` failed without the fix.

**Elsewhere.** An interrupted `token issue` fails safely: nodes refuse the token with `token_not_received` until the next publication.

**Cost.** None.
