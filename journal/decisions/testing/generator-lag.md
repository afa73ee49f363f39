# Why the load generator lagged

2027-01-10.

**Problem.** The generator fell 1.8 s behind its schedule across continents, and 14 s at 600,000 transfers a second, so those runs measured the generator.

**Cause.** One thread drew 250 ms of the schedule, read the new senders, waited, and only then drew the next 250 ms. A read of accounts waits until a quorum of holders
confirms the state. Once a read took over 250 ms, the look-ahead of 3 s only postponed the lag. That fits the run whose lag began after 47 s. A slow cluster thus slowed the load: the loop was not open.

| Option | Verdict |
|---|---|
| A longer look-ahead | Postpones the lag again |
| Read all wallets before the start | 40 million accounts for each run, however short |
| Stale reads | A nonce could be used already |
| Start each read when its block is drawn, 8 s ahead, and let reads overlap | Chosen. The rate no longer depends on a read's latency, up to 6 s. |

## Result

Five producers with `--site-profile global`, one million wallets, and `bench --rate 3000 --seconds 15 --failure-domain 3`, alternately, on a loaded machine.
The client's own producer was stopped, so a read crossed a continent twice.

| | `send_lag_ms_max` | p99, ms |
|---|---|---|
| Serial reads | 531, 508, 630 | 1,006, 1,012, 1,122 |
| Overlapping reads | 9, 18, 24 | 629, 662, 694 |

With that producer running, neither version lagged at this rate: a confirmation then takes 170 ms. The run at 150,000 a second presumably added the missing 80 ms with its larger reads.
I did not reproduce the 14 s, and found nothing in the handling of refusals that delays a first send.
