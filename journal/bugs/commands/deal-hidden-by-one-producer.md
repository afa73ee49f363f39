# One producer could hide a deal of an earlier version

**Found by** a model developer, from the code.

**Cause.** The search for a deal without its own nonce read one producer's statement, whose opening balance no proof covers.

**Fix.** It reads each page from two producers, as payouts do. One listing of the deal causes a refusal, which says if it is unconfirmed. A used nonce or the wallet's
opening ends the search only if both list it.

**Test.** `DealSearchTest.OneProducerCannotHideAnEarlierDeal`.

**Cost.** Twice the traffic, and a deal needs two reachable producers or the override. A lying producer can cause a refusal.
