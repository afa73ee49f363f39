# The second change to a restored sealed registry deleted tokens on every node

**Found by** a model tester of the clients and connectors, who also suspected the revival below.

**Symptom.** The operator's registry was restored from a backup that lacked a token. The first `token issue` failed with `registry_outdated`, and the second succeeded. The unrevoked token then got
`token_not_received` everywhere, and every `latest-tokens.json` was overwritten. Likewise, a registry from before the seal, sealed again, brought back a token that had been revoked before the seal.

**Cause.** Nodes compared only the sequence and the revocations, and a refused command raises the local sequence too.

**Fix.** A version must [descend from the node's](../../decisions/operations/registry-descent.md).

**Tests.** `test_no_change_to_a_restored_registry_removes_a_token` and `test_registry_from_before_the_seal_revives_no_token` in `test_token_distribution.py`, and `SealedRegistryTest.ALaterVersionKeepsOrRevokesEachToken`.

**Cost.** 19 bytes for each `token seal`; no format changes. A holder that missed the lost versions and accepted a change to the restored registry stays on that branch, and takes no
revocation of the other, until its `latest-tokens.json` is deleted. Each publication names it. A registry that 0.3.0 sealed, and that has no token or revocation since, needs one `token seal` for the protection against revival.
