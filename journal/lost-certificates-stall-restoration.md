# A lost certificate segment stalls the restoration of history

**Found by** a model tester of the removal guard and the pruned timestamps.

**Symptom.** The only current holder lacked a `.certificates` segment. Four restored holders stayed unready for the 70 to 90 s observed (2 of 2 runs), although the
validators had the certificates. Copying a validator's segment repaired it.

**Likely cause.** The holder claims blocks that it cannot prove. It omits only those with a damaged header.

**Open.** No fix was tried, and there is no test yet.
