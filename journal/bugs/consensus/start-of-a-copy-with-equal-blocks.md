# Halted holders adopted the start of another cluster's recovery

**Found by** a model developer, by reading, after the [first fix](rehearsal-handover-aborts-holders.md) for rehearsals.

**Symptom.** If the live chain had not passed a rehearsal's kept blocks, or a holder lagged, the rehearsal's signed start fitted its headers. The holder adopted it and served no client, or the chain declared a loss that it never had.

**Cause.** Nothing in a start said which holders had been surveyed.

**Fix.** [A start names processes](../../decisions/consensus/a-start-names-processes.md), and execution retires no certified account.

**Tests.** `StartThatNamesOtherProcessesIsVoidOnTheHaltedChain`, `StartRetiresNoCertifiedAccount`, and the random simulations with `recover_with_suspension`.

**Cost.** A new format of the start and of the holders' reports. A draft is void once too many holders have restarted.
