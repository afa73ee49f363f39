# The burst of a submission quota ignored weights

Found by a model tester of the API.

A token with 100 submissions a second had a weight of 1,600 applied at once, in atomic transfers of 16 legs.

The gate admitted one transaction for each available unit, and charged the weights afterwards. It now charges each weight before it
admits the next transaction, so a burst exceeds the quota by less than one transaction.

Test: `IngressAccessTest.BurstOfAQuotaCountsEachLeg`.

Cost: none.
