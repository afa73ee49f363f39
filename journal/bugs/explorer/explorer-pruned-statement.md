# A pruning producer showed no statement

**Found.** A model tester saw in a browser that it showed only an error, with the peer ports of the archives.

**Cause.** The page asked for all heights, and printed an error that is meant for binary clients.

**Fix.** It asks again for the kept heights, and names the archives. The membership has no HTTP addresses, so it refers to
`cluster status` for those.

**Test.** `explorer-accuracy.test.ts`, in Chromium.

**Cost.** None.
