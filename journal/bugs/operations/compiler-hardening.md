# The programs had no stack protector

**Found by** a model reviewer of [packaging](../../decisions/operations/packaging.md), who confirmed it by the programs' symbols.

**Cause.** The options had been left out because their cost on the hot paths was unknown.

**Fix.** All targets are built with `-fstack-protector-strong` and `-fstack-clash-protection`, and optimized ones without a sanitizer
with `_FORTIFY_SOURCE=2`.

**Test.** `test_programs_are_hardened`, which fails on version 0.2.0.

**Cost.** Not measured apart from the other fixes.

**Later.** The AVX-512 signer got a [constant-time check](../storage/signer-constant-time.md).
