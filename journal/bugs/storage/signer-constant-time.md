# The bulk signer had no constant-time check

**Found by** a model that read the journal. Valgrind, the usual tool, does not run AVX-512.

**Check.** `ConstantTimeTest` single-steps the optimized code with the trap flag, three times with different secrets. It compares each instruction's address and
the registers of its memory operands. It covers key derivation and signing with random seeds, and the base-point multiplication with extreme scalars.
`InstructionTracerTest` shows that it finds a planted branch and a planted look-up.

**Result.** No difference in the portable, AVX2 or AVX-512 IFMA backend, so the signer is unchanged. The tests took 54 s on a busy machine.

**Limits.** It samples secrets, and proves nothing about others. It does not see operand-dependent instruction latency, the masks of vector loads, or memory
addresses inside shared libraries.
