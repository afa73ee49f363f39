# The explorer misled on phones and after a restart

**Found.** A model tester saw in a browser that an account opened scrolled to an old balance, and that a restarted producer gave
false causes and rates.

**Cause.** A tall result was scrolled to its nearest edge. Links that were not up yet counted as stopped nodes, and the rate was
divided by 10 s of which the process had seen only a part.

**Fix.** A tall result opens at its top. Until it is ready and has all links, for at most 10 s, a producer reports
`producer_starting` in place of causes. The rate is divided by the sampled time.

**Test.** `explorer-accuracy.test.ts`, in Chromium, and `StallReportingTest.RestartedProducerReportsTheTrueRate`.

**Cost.** True causes can appear up to 10 s later at a restarted producer.
