# A nearly full lane refused the light senders of a busy client

**Suspected** by a model's reading of the code, and then reproduced in a unit test.

**How it showed.** With room for 500 transactions, one wallet's flood took all but the reserve. Twenty transfers of another wallet in the same session were all refused, as behind a gateway they would be.
Separately, a wallet's 20 transfers of 16 legs counted as a light sender's, and overtook plain transfers.

**Cause.** The reserve was only for clients with few unanswered transactions. Ranks and the waiting queue counted transactions, so 262,144 imports, or 3.6 GB, could wait (calculated).

**Fix.** Light senders may take half of the reserve, unless their client exceeds an equal share. Without that exception, `TokenBelowAnEqualShareTakesFirstWhatAFullLaneFrees` failed: tokens rank before senders. Ranks and the waiting queue count weights.

**Tests.** `NearlyFullLaneTakesTheLightSendersOfABusySession` and `RankAndWaitingQueueCountWeights`. Both failed before.

**Cost.** Other clients are sure of 128 reserved transactions instead of 256. A sender of two 16-leg transfers a second is no longer light.
A lane that is completely full, as in a long halt, still refuses everybody.
