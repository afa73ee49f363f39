# The documented stale statement from a single holder was refused

A model tester found it while reading from a replaying producer.

**How it showed.** With one of four producers running, `wallet statement --allow-stale` fails with `answer_unconfirmed`, as intended. The manual then said to list only that node in `--endpoints`,
which fails with `usage_invalid`, in version 0.3.0 too.

**Cause.** `--endpoints` takes every producer's address by index. No test followed that sentence.

**Fix.** The manual names `--replicas PUBLIC_KEY@HOST:PORT`, which also takes a holder. No program changed.

**Test.** `test_only_holder_gives_a_statement_if_it_is_named_alone` follows the new instruction.
