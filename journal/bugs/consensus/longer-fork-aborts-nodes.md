# The certificate of a longer fork aborted every node that it reached

**Found by** the model developer who made nodes refuse [the certificates of a shorter one](rehearsal-handover-aborts-holders.md).

**Symptom.** A member with the disk of a rehearsal, whose chain was longer than the live one, aborted the live nodes: "headers ... are both final".

**Cause.** Above the final height, a valid signature sufficed to adopt and relay a certificate. The headers that the node then fetched showed the fork, and an assertion failed.

**Fix.** A certificate [must link to the final headers](../../decisions/consensus/certificates-link-by-hash.md) before it has any effect, and a conflict that shows later is refused too.

**The same mistake elsewhere.** All assertions and exceptions in `src/light_node` and `src/full_node` were listed, and those that depend on a peer's data were read. One more was reachable:
`HeaderStore::repair_headers` aborted if a peer's proof for a damaged height overlapped an intact header of another chain. If it overlapped none, the store took the other chain's headers.
It now refuses a proof that differs from an intact header, or does not link to an intact neighbour. `HeaderStore::append` asserts only what its callers check. The assertions of execution were not audited.

**Tests.** `CertificateOfALongerForkAbortsNoNode`, `HolderDoesNotAdoptOrRelayTheCertificateOfAValidatorsFork`, `RepairRefusesTheHeadersOfAnotherChain`, and on real processes `test_member_with_the_longer_chain_of_the_copy_stops_no_other_node`.

**Cost.** A node that lacks the headers of a certificate adopts and forwards it one round trip later, or two if the sender lacks them too. Each certificate costs a few lookups and one header hash. No message changes.
