# A large sealed registry could not be published over a slow uplink

**Found by** a model tester of the clients and connectors.

**Symptom.** With 930 kB, 7 holders and 10 Mbit/s, `token revoke` and every `token publish` failed, and all holders kept accepting the token.

**Cause.** The copies shared the link, and none arrived within the fixed 2 s.

**Fix.** Until a holder answers, the command waits while an awaited one is connected, for at most as long as the copies take at 64 kbit/s. The others then get twice the time of the first, and 2 s.
Counting sent bytes as progress does not work, because socket buffers take a whole copy at once.

**Test.** `test_revocation_arrives_over_a_slow_shared_link` in `test_token_distribution.py`.

**Cost.** If holders keep their links alive and none answers, the command fails later: by 0.125 s for each kB and holder. Stopped and paused holders still cost 2 s.
