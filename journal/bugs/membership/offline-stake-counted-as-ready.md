# A dead validator's stake counted as ready for a release

- **Found by:** a model tester of upgrades and membership.
- **How it showed:** `validators list` said 100.0% with one of six validators killed. The explorer and `stake_ready_for_RELEASE` had the same mistake; `membership sign` did not.
- **Cause:** All three summed the last reports, which outlive their members.
- **Fix:** They count only online stake. `absent_ms` cannot tell that in a halt, so `/v1/members` has `is_online`.
- **Test:** `test_offline_stake_is_not_ready` in `test_member_reports.py`, and `MemberTableTest.OfflineStakeIsNotReadyEvenInAHalt`.
- **Cost:** One more field in `/v1/members` and in the command's JSON.
