# Simultaneous expiries delayed all other payments

Found by a model tester of the limits, in 0.3.0.

**Symptom.** One wallet let 24,000 reservations expire at once, with provers for 1,000 transactions a second. Payments of other wallets took 18 to 35 s in the median.

**Cause.** The leader appended 512 expiries every 100 ms. It checked the lane's capacity, but not the admission credits that pace every other transaction.

**Fix.** Expiries take at most half of the leader's credits. One expiry in 100 ms needs no credit, because waiting clients can take them all.

**Test.** `ExpiryBurstTest` lets 3,000 reservations expire before provers for 400 a second. The slowest transfer took 6.3 s without the fix, against the test's limit of 2 s.

**Cost.** While clients overload the cluster, expired funds can return at as few as 10 reservations a second. `reservation expire` then competes like any other transaction.
