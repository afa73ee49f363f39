# A return to superseded data directories forked the chain

**Found by** a model tester of other ledgers' incidents. Every node moved to an empty directory, and later the earlier configuration files
were deployed again. The chain resumed from the old state.

**Cause.** A record was compared only with the marker in its own directory.

**Fix.** A random [start id](../../../docs/internals/consensus.md#restored-records), in the directory and in a file that stays with the key. It is replaced before a
process's first signature, not at its start, so a start on an unmounted volume during a halt invalidates nothing. A missing external file
makes the record unusable, because a redeployment may have deleted it. Directories of earlier versions have no id, and are trusted while the
key has none.

**Tests.** `StartIdTest`, with a power loss at every step, and `test_superseded_directories_have_no_records`. The tester's script now ends
with `voting_records_lost`.

**Cost.** Three small files are replaced before a process's first signature. A validator whose key is in a read-only directory needs
`start_id_file`; the systemd unit has a second state directory for it.
