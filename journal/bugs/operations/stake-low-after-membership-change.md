# `diagnose` reported `stake_low` after each membership change

**Found by.** A model tester of the operator's tools. It lasted about 1 s.

**Cause.** Each epoch counts votes from zero, and the count was taken as complete from the first ballot on.

**Fix.** A retained validator that voted in the previous epoch counts until 3 s after the new epoch's first ballot.

**Test.** `OnlineStakeTest.MembershipChangeKeepsTheOnlineStakeUntilVotesAreCounted`.
