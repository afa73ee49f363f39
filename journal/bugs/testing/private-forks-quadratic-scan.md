# The search for the available height was quadratic in a tail without custody

Found by a model developer, who profiled `SilentLeaderTest` with `order-private-forks`. That test had gone from 21 to 78 s, and the sanitizers' timeout had been doubled for it.

**Cause.** `CustodyTracker::get_available_height` walked down from the tip until it met a certificate, and a producer calls it several times in each update. A leader's private fork has 12,500 blocks without one, and each block causes an update.
So a lying leader could occupy a holder's protocol thread in the same way. I did not bisect which added caller made the test slower.

**Fix.** It walks down the certificates instead, and returns the first on the chain. The result is the same.

**Measurement.** On one loaded machine the test's user time fell from 34.7 to 21.7 s, in one run each. The function and its map look-ups had been 31% of the samples, and are no longer among the first 14 symbols.
No test fails without the fix, since tests assert no speed. The sanitizers' timeout is 1,200 s again.
