# A receipt or draft of 200 MB took 4.9 GB

- **Found by:** a model tester of payout files.
- **How it showed:** The command used that memory before it refused the file.
- **Cause:** The only limit was 256 MiB of text, and a value of 2 bytes takes about 50 once parsed.
- **Fix:** `parse_versioned_json` first counts the characters that can precede a value, and refuses more than 4,194,304. A lower limit on the size was rejected, since real receipts grow with the hand-overs.
- **Test:** `test_file_of_too_many_values_is_refused_before_it_is_parsed`.
- **Cost:** One more pass over each such file.
