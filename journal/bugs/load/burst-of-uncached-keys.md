# A burst of keys on uncached pages delays light senders

**Open.** A model tester found it while reviewing the removal of the default of `id_page_reads_per_second`.

**How it showed.** Three real producers had 600,000 keys of one wallet, `id_cache_mib = 8`, and a preloaded library that served their page reads in order, at 2,000 a second.
One client sent three concurrent batches of 5,000 new keys, again and again for 14 s, while another paid one key at a time. The machine was busy, and each row has few samples.

| Programs and load | Light payments | Median | Maximum | Rise of the view |
|---|---|---|---|---|
| No heavy client | 23 | 0.07 s | 0.08 s | 0 |
| New keys | 6 | 1.6 s | 5.9 s | 6 |
| New keys, with a limit of 3,000 reads a second, two runs | 7, 22 | 1.6 s, 0.13 s | 3.4 s, 3.0 s | 4, 5 |
| New keys, version 0.3.0, two runs | 8, 4 | 1.0 s, 3.5 s | 3.5 s, 8.9 s | 7, 4 |
| Retries of paid keys | 26 | 0.14 s | 1.5 s | 0 |
| Look-ups of unused keys | 36 | 0.07 s | 0.09 s | 0 |

Every light payment was applied. The limit of 3,000 stands to this disk as the former default did to the measured one, so removing the default neither caused nor fixed the delay.

**Cause.** The credits pace only once a stage has measured its capacity. Until then the window is four full blocks, whatever they cost the disks, and a light transfer is ordered behind them.
Some view changes blamed a silent leader, probably because the batches exceeded the small cache and the protocol thread read their pages again.

**Fix.** None was built. Three designs were rejected on paper:

| Design | Why not |
|---|---|
| A slow start that refuses a heavy sender's uncached keys | Each snapshot makes pages uncached, so fast disks would refuse bursts and the peak too |
| One that delays them, and doubles with time | It would pass the test, but not bound the repeated bursts of the real case |
| A window from the reads' measured duration | The most promising. It needs the distinct pages of each transaction, and a simulated disk that charges the verification's reads too. |

**Test.** `BurstOfUncachedKeysDoesNotDelayALightSender` is expected to fail: a light transfer takes over 9 s behind 10,000 keys, on disks of 1,000 reads a second.
