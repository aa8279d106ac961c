"""Changes encoded batches as a faulty sender would."""

import re
import zlib


def replace_last_value(data: bytes, old: bytes, new: bytes, count: int = 0) -> bytes:
    """Replace old with new of the same length in count batches of version 4, or in all, and correct their checksums.

    The value must end the rows of a batch of one table, with one key column and no deletes. A CRC is linear, so its change depends only on the
    bytes from the value on.
    """
    def replace_match(match: re.Match) -> bytes:
        checksum = int.from_bytes(match[2], "little") ^ zlib.crc32(old + match[1]) ^ zlib.crc32(new + match[1])
        return new + match[1] + checksum.to_bytes(4, "little")

    return re.sub(re.escape(old) + rb"(.{5})(.{4})(?=\x01\x00{3})", replace_match, data, count=count, flags=re.DOTALL)
