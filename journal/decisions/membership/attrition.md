# Seeing and replacing absent validators

## The problem

A producer knew only who had voted in the last 3 to 6 s, so governance could not tell a validator that was gone from one that was
restarting. A change admitted 64 validators, and `stake_low` had a threshold of 90% that said nothing about the distance to a halt.
None of the options below was measured.

## What counts as absence

| Option | Verdict |
|---|---|
| Certificates' bitmaps | They stop at a quorum, so slow homes would look absent. |
| The time since the last vote | After a halt or the holders' downtime, `--remove-absent` would remove everybody. A validator that never voted has no such time. |
| **The time in which a holder saw finality without the validator** | It never exceeds what was observed. The command takes the longest of the holders, so that a new disk hides nothing, and caps it by the latest vote that any of them saw, so that one liar cannot remove a voter. |

The table is sampled from the producer's status once a second, outside consensus. That costs up to 7 s of precision.

## Hundreds of validators

| Option | Verdict |
|---|---|
| One signing for a series of changes | A later part would stay valid after another change had taken the first part's epoch, and could overwrite its slots. |
| **256 keys in one change, verified in parallel** | They fit the existing 64 KiB. Blocks of earlier rules versions keep the limit of 64. |

## The threshold

`stake_low` now means that absent stake has taken half of the margin: at 4,000 equal stakes, 83.3% vote. An upgrade may leave 15% behind, which
the old threshold would have reported for weeks. With 4 or 7 validators, the first absence is still reported.
