# A rotation through a symbolic link omitted the earlier retired keys

**Found by** a model tester of the fixes for restores.

**How it showed.** `key rotate --key-file current`, where `current` linked to the key file, kept one retired key instead of three, and succeeded. After a restore, the repeat failed with `wrong_key`.
An owner who had deleted the old files, as the manual allows, would have lost the wallet.

**Cause.** The command looked for `current.retired`, and took its absence for a key without predecessors.

**Fix.** The directory is beside the link's target. A repeat also rewrote the retired keys that it had just read, so it needed a writable copy; it now writes nothing.

**Tests.** `test_retired_keys_follow_a_symbolic_link_to_the_key_file` and `test_repeated_rotation_writes_no_retired_key`, both seen to fail without the fix.

**Cost.** None. A key file that is copied or renamed without its directory still passes on only its own key.
