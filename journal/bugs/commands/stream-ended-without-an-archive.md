# Streams and webhooks ended while no archive answered

**Found by** a model tester of the clients, for a Python stream. A second one reproduced it with `follow=True` and with a webhook.

**How it showed.** With a cursor below the pruned height and the link to the archives down, a stream raised `pruned` and `webhook deliver` exited with 1. Both promise to outlast outages.

**Cause.** A query that reaches no archive ends with the last error of a producer. That is `pruned`, which is not transient.

**Fix.** If the membership has an archive, `OutcomeStream` returns the transient `unavailable` instead, for its pages and for the check of its cursor. Without one, `pruned` still ends the stream. Single queries of the library keep their error.

**Test.** `test_pruned_history_is_served_by_archives`, seen to fail without the fix. It reads the whole ledger, a wallet and a cursor.

**Cost.** A reader that can never reach an archive with those blocks now waits. The webhook logs each attempt, and a Python stream with `follow=True` is silent, as in any outage.
