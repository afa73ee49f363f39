# A statement that failed to print had already replaced its proof

**Found by** a model tester of the clients and connectors.

**Symptom.** `--after-proof P --save-proof P` failed with `output_failed`. Its repeat succeeded without the period's entries.

**Cause.** The command wrote the proof before it returned the output to be printed.

**Fix.** `CommandOutput::on_printed` saves the proof after standard output is flushed.

**Test.** `test_statement_that_cannot_be_printed_keeps_its_opening_proof` in `test_output_files.py`.

**Cost.** If the proof then cannot be written, the printed statement has `ok`, and only the exit code 1 and standard error report the failure. The repeat has the same entries again.
