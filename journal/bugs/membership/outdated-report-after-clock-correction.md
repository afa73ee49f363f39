# An outdated release report survived the correction of a clock

- **Found by:** a model tester of the core.
- **How it showed:** Two of four validators reported release 0.4 with clocks 30 minutes fast, and restarted with the right time and without it. The holders kept the old reports, so an activation passed every check and halted the chain.
- **Cause:** Holders ordered reports by the member's clock, with an exception only for those over an hour ahead. A restart with a slow clock had the same effect.
- **Fix:** The time is only a counter. A holder answers a refused report with the stored one, relays forward that, and the member verifies its own signature and signs again above it. The exception is deleted. A tighter tolerance would not have covered slow clocks, and a counter on the member's disk not a reinstalled host.
- **Test:** `test_report_of_a_restarted_member_replaces_one_with_a_later_time` in `test_member_reports.py`.
- **Cost:** The message is unchanged, but now also goes from holders to members, which 0.3.0 ignores. So the correction needs this version on the member, its relay and the holder. A member of 0.3.0 no longer has the exception.
- **What remains:** If only a holder that was down has the outdated report, it spreads on that holder's return, until the member repeats its own within 5 minutes.
- **Regression:** A model tester confirmed that a member of 0.3.0 loses the exception for a clock that was over an hour fast. Restoring it beside the new order would let two holders replace each other's reports,
  and would serve only earlier programs. The changelog has the upgrade step, and `ReportOfAnEarlierVersionFollowsACorrectedClock` is expected to fail.

Members of 0.3.0 no longer link with those of 0.4.0, so that expected failure was deleted.
