# Three state files were trusted once their checksum matched

**Found by** new fuzz targets for the files of conflicts, abandoned chains, generations, members, registrars and scrubbing. Each needs a wrong value under a correct checksum, as after a memory error.

| File | Effect | Fix | Test |
|---|---|---|---|
| `evidence/conflicting-finality` | A proof without headers made each status read past an empty vector | It counts as absent | A seed of `conflict_restart` |
| `members` | A malformed version made `/v1/members` invalid JSON | The table drops the report | A seed of `members_state` |
| `openings-ID-HEIGHT` | Ranges out of order broke the search for a token's wallets | The file counts as absent, and is rebuilt | `RangesOutOfOrderCountAsAMissingFile` |

The fuzzer showed each before its fix. The fixes cost nothing.

## Executions

Each target ran for 60 s under ASan and UBSan, on three shared cores. Those named `NAME_restart` run a simulated cluster for each input, so their counts are small.

| Target | Executions | Target | Executions |
|---|---|---|---|
| `payout_zip` | 30,745 | `conflict_restart` | 207 |
| `balance_proof_file` | 391,692 | `abandoned_restart` | 191 |
| `audit_state` | 86,127 | `generation_restart` | 65 |
| `header_replacements_state` | 362,830 | `scrub_restart` | 155 |
| `pruned_timestamps_state` | 394,054 | `members_state` | 428 |
| `identity_state` | 319,992 | `openings_state` | 15,675 |
| `offloaded_height_state` | 407,671 | | |
