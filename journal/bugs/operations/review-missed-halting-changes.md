# The review did not warn of four changes that halt the chain

Found by a model tester of the operator's tools, in 0.2.0.

**Symptom.** There was no warning for removing the last running prover beside an archive, for wrong addresses of all provers or all holders,
or for removing the last running holder that can lead.

**Cause.** The producers' lists of absent members were intersected, and an archive lists no prover; a failed request counted as an empty list.
A member with a new address counted as online. Nothing checked for a leader.

**Fix.** Archives vouch for no prover, failed answers are dropped, a new address counts as offline, and there is `leader_lost`. `membership sign`,
`cluster add` and `cluster remove` refuse every `*_lost` warning, and a draft that does not know who is offline, unless `--accept` lists it.

**Tests.** `tests/cluster/test_unsafe_changes.py` and `ChangeTest.MembersWithANewAddressCountAsOffline`.

**Cost.** A draft needs `--status-urls` or `--cluster`. One with such a warning takes 5 s longer, because members look absent just after a start.
