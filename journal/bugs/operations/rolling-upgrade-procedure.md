# The documented upgrade from 0.2.0 failed

**Found by** a model tester of the [rollback fix](../consensus/rolled-back-disk-images.md). In the prescribed rolling restart, the first upgraded node got
`version_mismatch`. A validator with a read-only key directory did not start.

**Cause.** The member protocol and the validator's files changed, but the procedure did not.

**Fix.** [The procedure](../../../docs/operate/upgrades.md#from-02-or-earlier) stops all nodes, and names `start_id_file` and the quorums that must run.
`check_upgrade.py` tests an upgrade with all nodes stopped.
