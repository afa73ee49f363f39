# An idle stream took its token's whole query quota

**Found by** a model tester of the clients.

**How it showed.** Beside an idle SDK stream, at 50 queries a second, 3 of 6 payments with the same token timed out.

**Cause.** The SDK starts a poll every 2 s. The [earlier fix](long-poll-exhausts-quota.md) made the later queries of a poll cheap, but its
first one still cost a full page with receipts.

**Fix.** Under a quota, a poll also starts with a probe for one entry, and requests the page only if there is one.

**Test.** `test_empty_poll_is_not_charged_as_a_page`. **Cost.** A page with entries costs one more unit.
