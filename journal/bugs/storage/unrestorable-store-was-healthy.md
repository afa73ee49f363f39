# A store from which no restore worked was `healthy`

**Found by** three model testers: of restores, of public incident reports, and of suspected losses.

| Trigger | Cause |
|---|---|
| A bucket is emptied under load | Scrubbing went upward at one block a second, and never wrapped on a faster chain |
| One short run of headers is lost | Only the runs that end a segment were checked |
| Every GET is refused | Only damage was reported, not a failed read |
| A gateway ignores `Range` | The read-back fetched whole objects, and queries refused status 200 |
| `snapshots/` expires, as the manual advised | Snapshots share parts, and a shipped one was never checked again |
| Another chain ships to the bucket | No holder read other heads |

**Fix.** `StoreScrubber` walks from the head to the genesis as `download` does, and compares the other heads by the rule of `download`. A store is not current while a step fails or repairs.
A repair can also copy from another store. The newest snapshot is checked and shipped again. The client cuts a range out of a whole response. The manual says what expiry breaks.

**Tests.** `ScrubbingTest`, `DownloadTest.ShippedSnapshotIsRepairedAfterExpiryOrDamage`, `ObjectTransferTest`, and the seeded `ObjectDamageTest`.

**Cost.** Up to about 55 requests a second for each holder and store, instead of one. With blocks of 1 MB, that is up to 32 MB/s of downloads. `object_scrub_interval_ms` lowers it.
A restart still forgets an irreparable object until a pass finds it again.
