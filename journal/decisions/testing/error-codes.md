# Error codes as a type

> Later: Each module declares its codes, and [clang-tidy checks the literals](inner-loop.md#error-codes).

## Problem

`Error::code` was a `std::string`. About 60 places compared it with a literal to decide whether to ban a peer, delete a
snapshot, retry a query or choose an HTTP status. A misspelt or renamed code compiled, and the comparison was then always false.

Codes also cross the network in `QueryError`, `JobResult` and the transport's error frame, so a node must carry one that it does
not know.

## Options

| Option | Cost |
|---|---|
| An enum with a name table | Needs a second field for unknown names. Rewrites each of the roughly 600 places that make an error, and breaks every user's comparison. Not built. |
| Named constants | The same rewrite and break. Not built. |
| A checked literal type beside an owning type | `Error{"corrupt", ...}` would need two user conversions. Not built. |
| One class with a `consteval` constructor that looks the literal up | Chosen. Most call sites stay as they are, and a code in a log can still be found with grep. |

The class holds a pointer to the literal, or a `std::vector<char>` for a name that is known only at run time. It does not compare
with `std::string` or `std::string_view`, so an unchecked comparison has to call `get_name()` or `from_name()`.

## Result

The list was filled from the places that make errors, so a comparison with a code that nothing makes would have failed to
compile. There was none.

## Costs

- A new code changes `base/error_names.hpp`, which rebuilds everything.
- A literal that passes through a template parameter is no longer a constant, so a test writes
  `EXPECT_EQ(error.code, ErrorCode("corrupt"))`.
- A program that makes errors with codes of its own, as the example does, must call `from_name()`.
- The codes of diagnosis findings and review warnings are not errors, and remain strings.
