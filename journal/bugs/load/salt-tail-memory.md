# The tail took more memory than its limit assumed

**Found** by a model tester who tried the known issues. In a halt, each `salt_accounts` of 32 accounts took 6,040 resident bytes, and
each transfer 852, against the assumed 576. By extrapolation, a default tail of salts took 30 GB.

**Cause.** The limit counted transaction weights, in which a `salt_accounts` is 1. The constant came from
[one measurement](../../decisions/proving/tail-limit.md#memory) with larger blocks.

**Fix.** The tail has a *memory weight*, which adds 1 for every four further salted accounts. It bounds what the leader orders and what a
follower executes, and is no rule of validity. The constant is 896.

**Test.** `TailMemoryTest` in `tests/cluster/test_request_limits.py`. In the tester's case, with a limit of 96 MiB, the tail now ends at
14,091 transactions, and memory had grown by 90 MiB after 50 s, waiting batches included. Its script gives no verdict, because it
requires a tail of half the limit's transaction count.

**Cost.** Salting is refused sooner in a backlog. The default 16 GiB now allow 19.2 million transfers instead of 29.8 million, which under
`stark` is about 115,000 a second (calculated). The default stays, because the measured producers have 32 GiB.
