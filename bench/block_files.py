"""Lists the blocks in a holder's files without asking the holder. docs/internals/storage.md has the format."""

import os
import struct
from pathlib import Path

FRAME_SIZE = 128
RECORD_TAG = 0xA5
# Tag, checksum, payload size, height and ordering id.
RECORD_PREFIX = struct.Struct("<BQIQ32s")
RECORD_HEADER_SIZE = 12


def read_ordering_ids(data_directory: str | Path) -> set[str]:
    """Returns the ordering ids of the complete records. Checksums are not verified."""
    ordering_ids = set()
    for path in Path(data_directory).glob("blocks/*/*.blocks"):
        with path.open("rb") as file:
            file_size = os.fstat(file.fileno()).st_size
            offset = FRAME_SIZE
            while offset + FRAME_SIZE <= file_size:
                file.seek(offset)
                tag, _, payload_size, _, ordering_id = RECORD_PREFIX.unpack(file.read(RECORD_PREFIX.size))
                frame_count = -(-(RECORD_HEADER_SIZE + payload_size) // (FRAME_SIZE - 1)) if tag == RECORD_TAG else 1
                offset += frame_count * FRAME_SIZE
                if tag == RECORD_TAG and offset <= file_size:
                    ordering_ids.add(ordering_id.hex())
    return ordering_ids
