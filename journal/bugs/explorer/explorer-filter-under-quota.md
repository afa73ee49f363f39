# The explorer's filter never finished under a quota

**Found by** a model tester of the clients.

**How it showed.** A filter over 3,001 entries, at 10 queries a second, showed only "Too Many Requests".

**Cause.** Each 429 failed the look-up, and its refresh started again from the first page.

**Fix.** Every request for payment data is retried after `quota_exceeded`, for up to 60 s, or until the user opens another look-up.

**Test.** "the filter reads several pages under a query quota" in `explorer-accuracy.test.ts`.
