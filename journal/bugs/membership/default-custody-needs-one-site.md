# The default custody policy needed the one site that had all archives

**Found by.** A model tester of the operator's tools, on version 0.3.0.

**Symptom.** Of four equal sites, the one with both archives was lost. No block became final, so no change could repair the policy.

**Cause.** The default required an archive's attestation from two archives on, whatever their failure domains.

**Fix.** It does so only with archives in two failure domains. A policy is stored in the membership, so existing chains keep theirs.
The review of a change warns with `custody_marginal` if the loss of one failure domain leaves too few archives.

**Tests.** `DefaultPolicyOfFourEqualSitesSurvivesTheLossOfAnyOne` tries every placement of archives, and `ArchivesInOneFailureDomainAreMarginal` the warning.

**Cost.** In such a new chain, a block can be final before an archive has it. Pruning checks the archives itself.
