# Checking only what a change touches

## Problem

The only complete command was `make test`, so each developer picked targets, tests and linters by hand. A new error code rebuilt
469 of 526 objects. Of 454 commits, 148 edited the README and 104 the journal's index.

## Error codes

| Option | Result |
|---|---|
| A header of names for each module | Not built. A comparison needs the names of the modules below it, so a new code in `base` or `chain` still rebuilds nearly everything. |
| A text file for each module, and a text search for the literals | Commit `4fadf404`. It missed forms such as `return {"corrupt", ...}`, and took two codes of findings for errors. |
| The same files, and a query check in clang-tidy | Chosen. It sees exactly the literals that reach the constructor, and needs no second parse. |

A program that uses the client library no longer gets a compiler error for a misspelled code.

## Dependencies

`ninja -t deps` knows the headers only of objects that were compiled, and of their last compiled version, so a new checkout would
select nothing. `clang-scan-deps` reads the 836 units of Ninja's compilation database in 4.5 s with five jobs. Ninja supplies the link graph.

## Which tests run

Every test program links `base`, and nearly all link `ledger`, through `test_support`. The link graph alone selected all 40 programs for a
change of `base/parallel.cpp`. The default is therefore the module's tests and those that directly include the header: 14 tests, and 11 s
for the whole command. The summary names what was left out, and `--dependents` runs it. A change of `storage/header_store.cpp` took 44 s,
with a load average of 29 on 32 cores. Both figures are single runs with five jobs.

## The cache of clang-tidy

The first plan hashed preprocessed text. That lacks `NOLINT` comments and macro names, which change the findings, so the key hashes
the files that the preprocessor reads. Failures are not cached, because their text has the checkout's paths.
With five jobs, 18 sources took 20.6 s at first and 0.3 s from the cache, without the scan of dependencies.

## Ports

The signed genesis of a stored cluster fixes its ports, so they cannot be moved. A network namespace for each test needs privileges that a
container may lack. A lock on an abstract socket name has the scope of the ports and ends with its process. Two concurrent runs of
`test_account_salts` passed in 2.7 s and 4.4 s.

## ThreadSanitizer

A list of included modules had missed each module that gained threads later. It is now a list of exclusions, which a test checks.
Unit tests alone would still miss the producer, because the simulator runs its jobs on one thread, so one real cluster runs too.
Neither found a race. The 614 added unit tests took 922 s in sum on a shared machine, and the longest 148 s; the cluster took 9 s.
