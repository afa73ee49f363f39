# `diagnose` missed the loss of the newest final blocks

**Found.** A model tester of the operator's tools restored every holder from an old backup, and got `cause_unknown`.

**Cause.** Copies were counted up to the height of the pipeline, which stops before the first missing block.

**Fix.** Once the pipeline has stood still for 5 s, certified heights above every live disk count as unavailable. A first attempt
counted up to the last stored header, but restored holders lack those headers too.

**Test.** `test_loss_of_the_newest_final_blocks_is_named`.

**Cost.** None.
