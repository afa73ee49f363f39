# With one URL, `diagnose` reported holders as lagging that only awaited the validators

**Found by** a model tester of the operator's tools. After a restart without a quorum, with all holders at the same final height,
`diagnose --urls` with one URL and `/v1/diagnosis` advised checking the holders' disks.

**Cause.** [The earlier fix](lagging-holders-without-quorum.md) took each holder's finalized height from that holder's own status, and
treated a holder without one as behind.

**Fix.** A producer's status lists, in `lagging_holders_at_final_height`, those of `lagging_holders` whose heartbeat has the highest finalized
height among the live holders. The diagnosis uses that list for each holder whose status it lacks.

**Tests.** `test_single_url_reports_no_lag_while_holders_await_the_validators`. `IsListedAsLaggingBelowTheFinalHeight` checks that the list omits
a holder that is behind.

**Cost.** One more field in `/v1/status`.
