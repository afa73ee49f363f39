# An activation passed every check, and then all holders exited

Found by a model tester of upgrades, in 0.3.0.

**Symptom.** The token registry was truncated after the next release had passed `--check`. Running holders tolerate that, and kept reporting the release as ready.
At the hand-over, each successor exited with `token_registry_invalid`.

**Cause.** A passed check was repeated only if the program or the configuration changed, not the files that the configuration names. A successor read the registry only after the takeover, where an invalid one is fatal.

**Fix.** A check depends on the size, time and permissions of every input file of the configuration, and a standby starts only with a current one. A standby that finds an invalid registry at the switch
runs, and admits no client until the file is repaired, as after an abort.

A periodic check was rejected: without a snapshot it loads all genesis accounts. Tokens that the standby loads at its start were rejected too, because one could be revoked before the switch.

**Tests.** `test_release_is_not_ready_once_a_file_that_it_needs_is_invalid` and `test_standby_survives_a_registry_that_becomes_invalid_before_the_switch`. Both time out on 0.3.0. The tester's script passes.

**Cost.** While a later release is installed, each change of the registry repeats its check, and the release is not reported during that.

**Remaining window.** The successor still reads the stores file and a replica's holder token after the takeover. If one becomes invalid in the seconds after the standby's start, that node is down until it is repaired.
