# An output to an existing empty file was not synced

- **Found by:** a model tester of the clients.
- **How it showed:** A receipt written to the result of `mktemp` could be lost in a power failure, after exit code 0.
- **Cause:** That file is written in place, since its caller may hold it open, and only the replacing path synced.
- **Fix:** A regular file is synced there too, and is emptied if that fails.
- **Test:** `test_existing_empty_file_is_synced`.
- **Cost:** One sync.
