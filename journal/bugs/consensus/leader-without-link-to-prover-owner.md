# A leader without a link to a prover, or to the only producer with one, halted the chain

Found by a model tester of the core, with proxies between real processes.

**Symptom.** Only one of five producers reached the prover, and the leader had no link to that producer. The other four, the validators and the prover satisfied every quorum.
No block became final for 60 s, and the view never changed. With that one link, a payment took 1.6 s.

**Cause.** [A leader without provers](leader-without-provers.md) gives up only if it hears that another producer offers some. The followers that knew both facts accused nobody, and the one with the prover stayed below f + 1.

**Fix.** Every follower applies the same condition to the leader's status, and requests a view change after 4 s. That is twice the leader's own timeout, so a leader that can know still gives up first.
I did not make a leader give up whenever it lacks a prover and some producer is unreachable: paused provers would then change views while a producer is down.

**Test.** `LeaderWithoutProversTest.LeaderWithoutALinkToThatProducerIsReplaced`, which timed out without the fix. In the tester's script, the payment is final after 3.6 s.

**Cost.** A lying producer that claims provers while all are down can cause view changes, as before. No format changes.
