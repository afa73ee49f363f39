# The explorer matched account ids in hashes, and showed raw values

- **Found by:** a model reviewer of the explorer.
- **How it showed:** The filter 207 also listed entries whose hashed reference has those digits. Keys lacked `plpub-`, durations were milliseconds, and double spaces in a key collapsed.
- **Cause:** The filter searched the displayed text, also if that was hexadecimal. The other values were shown as the API sends them.
- **Fix:** A hexadecimal reference matches only 12 digits or more, which no account id has. Keys have the commands' form, durations have units, and headings and references keep their spaces.
- **Test:** `explorer-states.test.ts`: "an account id matches no digits of a hash". The reviewer also missed a statement across midnight; that new test found no bug.
- **Cost:** A short part of a UUID no longer matches.
