# Does a lagging holder delete a shard whose other holders are being removed?

**Suspected by** a model reviewer of [sharding](../../decisions/storage/sharding.md). A model tester of the operator's tools did not reproduce it in one run.

**Why it loses nothing.** A holder deletes only a shard that its own epoch does not assign to it. The check of a removal counts no such
copy: it needs three assigned copies of every block on running holders that stay. So the deletion takes away nothing that the removal
relied on, and the holder fetches the shard again if the new epoch assigns it.

The review also noted that the shard of a holder that is down is not copied again. That is so, and the manual says it. A shard has at
least eight assigned holders, f + 4 of them for f liars, so three honest copies remain while one is down. With more down for good,
the operator must replace them; `diagnose` reports a block with under three running copies.
