# A lost chain won a dispute about a header

**Found by.** A model tester of the SDK's fixes.

**Symptom.** After a restore, one of two URLs replayed the lost chain, and the other's registry request was reset. A stream accepted a lost cursor, and ended with 10 of 20 credits.

**Cause.** Without a second verified header, `#fetchVerifiedHeader` used the first, so one party of the dispute decided it.

**Fix.** The second query is repeated until `timeoutMs`, and then the call throws `answer_unconfirmed`. Only an invalid or lost second proof leaves the first header alone.

**Cost.** One of only two URLs can fail the call by disputing a header and withholding its registry.

**Test.** `confirmations.test.ts`: "a lost chain does not win a dispute".
