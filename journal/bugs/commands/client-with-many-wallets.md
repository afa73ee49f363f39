# One client's overload refused another's single transfers

**Found by** a model that ran `bench --rate 100000 --wallets 90000` on 10 cores: 40 to 49 of another token's 100 transfers got 429.

**Cause.** Waiting transactions were ranked by sender alone, so a client with many wallets counted as many light senders.

**Fix.** Light senders are ranked by their token's recent count first, in steps of four, and then by their own. All of them still precede the heavy senders. Taking the higher of the
two ranks would have put a light wallet behind the backlog of its own gateway.

**Cost.** One more counter update for each transaction.

**Test.** `SenderFairnessTest.ClientWithManyWalletsLeavesAShareToAnotherClient`.
