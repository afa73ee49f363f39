# A block that was damaged in memory was stored as intact

**Found by** reading the code, while scrubbing was changed to check [only checksums](../../decisions/ordering/admission-cpu.md). A unit test then reproduced it; no real memory error was injected.

**Symptom.** A holder hashes a batch when it arrives, and encodes and checksums it later, as part of a block. A bit that changes in between gives a record with a correct checksum and wrong data.
The holder attests that block, so a final block can have fewer than three copies, and a pass of the scrub that checks only checksums does not notice.

**Cause.** Nothing compared the bytes under the checksum with the block's hashes.

**Fix.** The block store writes a record only after it has decoded the checksummed frames, and hashed them up to the block's ordering id. Earlier damage fails that comparison, and later damage fails the checksum.
On a mismatch the node stops, because it executes the same damaged block, and its next start fetches the block again. The check precedes the write, so no crash leaves such a record.

Reading the block back after its sync was the alternative. It also builds a Merkle tree, and a crash before the comparison would leave the record listed.

**Elsewhere.** Shipping reads each block object back, and hashes it. A snapshot is checked against the state root when it is loaded. A header record is still stored without such a check.

**Test.** `BlockThatWasDamagedInMemoryIsNotStored` changes each of seven fields. It failed without the fix.

**Cost.** Each holder decodes and hashes every transaction once more, on the writer's thread and before the attestation: 135 to 157 ns of CPU for a plain transfer, beside 11 to 18 for its encoding. That is about 1.1 ms for a block of 7,500. No format or message changes.
