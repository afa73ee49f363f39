# A lost start id voided intact voting records

**Found by** a model tester of the [rollback fix](rolled-back-disk-images.md), who removed the configuration directories of two of four
validators and repeated `--install`. The chain halted.

**Cause.** `install_start_id` deleted the live start id, and copied the outdated one from beside the original key.

**Fix.** An existing start id is [replaced only by a newer one](reinstallation-keeps-outdated-start-id.md), and a new one appears by a rename, so an interrupted copy is not kept.
`test_repeated_installation_keeps_the_start_id` shows it.

**Cost.** None.

**What stays open.** A key directory that is redeployed, or on a tmpfs, loses the default start id file, with the same effect. Without that
file, an intact data directory cannot be told from a superseded one. Setting `start_id_file` avoids it.
`test_redeployed_key_directory_keeps_the_record` is expected to fail.
