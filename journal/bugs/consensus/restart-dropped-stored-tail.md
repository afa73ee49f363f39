# A restart of all holders dropped a deep tail

**Found by** a model tester of the validators. Of 122,412 pending transfers that were on every disk, 1,159 remained.

**Cause.** Custody certificates are not stored. The first leader selected its tail before it had read its stored blocks, and kept at most 256 without a certificate.

**Fix.** A leader that has seen no other leader's head since its start first links the blocks on its own disk, and keeps all of them that extend the view's base. It never waits for
another holder to do so.

**Failed attempt.** Keeping only the blocks that had been read passed in the simulator, but kept 8 to 83% with real processes: the other holders' manifests link the chain before the
disk is read.

**Cost.** After such a restart, new blocks wait until the old tail has been executed again. A restarted leader can keep one fork that only it has, which costs a view.

**Test.** `DeepTailTest.SurvivesARestartOfAllHolders`. The tester's script kept all of 103,525 and 103,436 transfers in two runs.
