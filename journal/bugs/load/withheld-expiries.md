# A leader could keep expired reservations open

**Found by** reading the code. A simulation reproduced it with a leader that submits no expiry.

**Cause.** Only the leader submitted expiries, and no duty covered them. The funds stayed reserved until somebody ran `reservation expire`.

**Fix.** Every 5 s, each other holder submits those of its 512 oldest due expiries that were already among them the last time. A leader that does not order that lane is replaced.

Submitting every expiry that is some seconds overdue was rejected: after a halt, or behind a million simultaneous expiries, all 16 producers would submit duplicates at the full rate.

**Test.** `FollowersSubmitTheExpiriesThatTheLeaderWithholds`, with the fault `withhold-expiries`.

**Cost.** Under such a leader, expiries come 5 to 10 s late, and at most about 100 a second for each follower. Duplicates are skipped, but take space in blocks.
