# An exchange ended an account's verified stream

**Found by.** A model tester of the SDK, on version 0.2.0.

**Symptom.** The stream rejected every producer's page once another wallet's atomic transfer, issuance, redemption or freeze
concerned the account.

**Cause.** The SDK knew only senders, opened accounts and recipients of plain transfers as parties.

**Fix.** `listStatementAccounts` has the producers' rule. It, the table of indexed kinds and the table of abbreviated hashes name
every kind, so an omission does not compile. The other branches test for a field, or for the one kind that has a property.

**Test.** `sdk/test/cluster/streams.test.ts`: "an account's stream has each kind".

**Cost.** None.
