# A deleted or corrupt file of hand-overs went unnoticed

Suspected by a model tester from reading the code.

**Symptom and cause.** Only a request read `handovers`, and nothing compared the open file with its path. A node appended to a deleted file, and lost its epochs at the next start.

**Fix.** Every 10 s, a node reads one record, which starts the repair if it is corrupt. That check and each append write a deleted file back.

**Test.** `test_scrub_restores_a_deleted_file_and_an_unread_corrupt_record`. The fix changes no format.
