# A test's stopped cluster could lose its ports

**Found by** two model developers, whose cluster tests each failed once with "Address already in use". Two tests of a full run then failed likewise.

**Cause, by reading.** `cluster up` chooses a random block of 64 ports on which nothing listens. While a test had not started its nodes, or had stopped all,
a concurrent test could choose the same block.

**Fix.** The Python and SDK harnesses listen on the block's unused last port until the test ends. Users' clusters are unchanged: a start
with a taken port fails, and names the port.

An added node has its own block, which the first fix missed. The Python harness reserves that too. No SDK test restarts an added node.

**Tests.** `test_harness_keeps_the_port_block_of_a_stopped_cluster`, `test_harness_keeps_the_port_block_of_a_stopped_added_node`.
