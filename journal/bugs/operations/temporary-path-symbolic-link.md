# `token issue` wrote through a symbolic link at the registry's temporary path

**Found by.** A model tester suspected it, and a model developer reproduced it.

**Symptom.** With a symbolic link at `tokens.json.tmp`, `token issue` overwrote the link's target with the registry.

**Cause.** `replace_text_file` and `publish_text_file` opened and truncated an existing temporary path.

**Fix.** They remove a symbolic link at that path first.

**Test.** `test_issue_does_not_follow_a_symbolic_link_at_the_temporary_path` failed without the fix.
