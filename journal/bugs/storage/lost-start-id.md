# A lost start id voided intact voting records

**Found by** a model tester of the [rollback fix](../consensus/rolled-back-disk-images.md), who removed the configuration directories of two of four
validators and repeated `--install`. The chain halted.

**Cause.** `install_start_id` deleted the live start id, and copied the outdated one from beside the original key.

**Fix.** An existing start id is [replaced only by a newer one](../operations/reinstallation-keeps-outdated-start-id.md), and a new one appears by a rename, so an interrupted copy is not kept.
`test_repeated_installation_keeps_the_start_id` shows it.

**Cost.** None.

## A redeployed key directory

A key directory that is redeployed, or on a tmpfs, lost the default start id file, with the same effect. Without an id outside the data
directory, an intact one cannot be told from a superseded one.

**Fix.** Each id also goes to a file in the user's home directory, named by the chain and the key, and that file is read if the first has no id.
The home directory comes from the user database, because a path that depends on the configuration or the environment changes with the very
deployment that supersedes a directory. For that reason a file beside the data directory was rejected. If the write fails, the file is removed.

**Tests.** `test_redeployed_key_directory_keeps_the_record`; `test_superseded_directories_have_no_records`, which now also loses the key
directory's ids; `FallbackStartIdTest`, with a power loss at every step.

**Cost.** One more small file for each validator and chain, which outlives a deleted development cluster. A key that has signed on another
machine or as another user, and returns to its old directory without its `start_id_file`, is not detected, just as with a `start_id_file`
that stayed behind.
