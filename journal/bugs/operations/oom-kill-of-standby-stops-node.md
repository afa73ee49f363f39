# An OOM kill during an upgrade stopped the running node

**Found by.** A model reviewer, from reading version 0.3.0. No real OOM kill under systemd was run.

**Cause.** A standby doubles the memory of all holders at once. By default, systemd stops a unit if the kernel kills any of its processes,
and the kernel prefers the larger process, which is the running node.

**Fix.** The unit has `OOMPolicy=continue`. A node gives its standby and its checks of a release the highest `oom_score_adj`, and gives the standby its
own value back at the switch. Both happen in the old release, so they first apply to the upgrade after this one.

**Tests.** `test_standby_is_the_first_victim_of_an_oom_kill_until_the_switch` and `test_units_are_valid_and_hardened`.

**Cost.** None.
