# The explorer kept an old balance

**Found.** A model tester saw in a browser that an open account page ignored a payment, under "Live".

**Cause.** Only pending transfers were refreshed.

**Fix.** An account is refreshed every second. Unchanged elements stay, so the filter keeps its input. A failed refresh dims the
page and says so.

**Test.** `explorer-accuracy.test.ts`, in Chromium.

**Cost.** Two queries a second for each visible account page.
