# `--cluster` pinned each holder's index to an outdated address

**Found by** a model tester of the operator's tools.

**How it showed.** With a copy of the cluster directory from before further replacements, `payout` failed with `answer_unconfirmed`, although
all holders ran.

**Cause.** The [addresses of `deployment.json`](replaced-producers-unreachable.md) were passed like `--endpoints`, which overrides the membership
in every epoch.

**Fix.** They are only asked for hand-overs. The client then dials the addresses of the membership.
Like a [node](../consensus/silent-endpoints-recovery-fork.md), it asks them in parallel after 1 s without an answer, so that silent ones cannot use up its timeout.

**Tests.** `test_earlier_directory_copy_follows_holders_to_new_addresses` and `ClientReachesTheOnlyRespondingEndpoint`.

**Cost.** Once no holder of the genesis is left, each connection of a command first waits 2 s for them.
