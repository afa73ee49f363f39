# The HTTP header limit was not cumulative

**Found by** a model tester of the clients, in 0.2.0. A header whose reads each ended just after the start of a line was accepted at any size.
64 MiB added 1 GiB to a producer or a validator.

**Cause.** Beast 1.81 applies `header_limit` to the unparsed bytes, and not to the lines that it has consumed.

**Fix.** The session feeds the parser itself, and counts what it consumes. The trailer of a chunked body, which only the read buffer of
64 KiB limited, counts too. The tester's script now gets 431, and adds no memory.

**Tests.** `HeaderLimitCountsTheLinesOfAllReads` and `HeaderLimitCountsTheTrailer`.

**Cost.** None.
