# An overload refusal depended on another account's balance

**Found by** a model reviewer of the unreleased change that gives all failing transfers one share under overload.

**Symptom.** Under overload, the refusal of an atomic transfer told whether the account of its first leg could pay the amount. The
client's token need not cover that account.

**Cause.** `Admission::get_usage_key` read that balance before any signature was verified.

**Fix.** It reads only the balance of the transaction's sender. A failing leg of another account now counts towards the sender's share.

**Test.** `SenderFairnessTest.RefusalDoesNotDependOnTheBalanceOfAnotherAccount`.
