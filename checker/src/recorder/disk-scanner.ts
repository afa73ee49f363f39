// Reads the holders' block logs as docs/internals/storage.md specifies them. It does not verify checksums.
import { closeSync, fstatSync, openSync, readdirSync, readSync } from "node:fs";
import { join } from "node:path";
import { formatBlockKey, type WriteEvent } from "../history.js";
import { getTimeMs } from "../support/time.js";

const FRAME_SIZE = 128;
const RECORD_TAG = 0xa5;
const PAYLOAD_SIZE_OFFSET = 9;
const PAYLOAD_OFFSET = 13;

/** Returns the blocks of the complete records in `frames`, and the offset at which the last of them ends. */
export function parseBlockRecords(frames: Buffer): { blockKeys: string[]; endOffset: number } {
  const blockKeys: string[] = [];
  let endOffset = 0;
  for (let offset = 0; offset + FRAME_SIZE <= frames.length; offset += FRAME_SIZE) {
    if (frames[offset] !== RECORD_TAG) continue;
    const payloadSize = frames.readUInt32LE(offset + PAYLOAD_SIZE_OFFSET);
    const recordSize = FRAME_SIZE * Math.ceil((payloadSize + PAYLOAD_OFFSET - 1) / (FRAME_SIZE - 1));
    if (offset + recordSize > frames.length) continue;
    const payload = frames.subarray(offset + PAYLOAD_OFFSET);
    blockKeys.push(formatBlockKey(payload.readBigUInt64LE(), payload.toString("hex", 8, 40)));
    endOffset = offset + recordSize;
  }
  return { blockKeys, endOffset };
}

/** A node or a fault may remove a file at any time. */
function readUnlessRemoved<T>(read: () => T[]): T[] {
  try {
    return read();
  } catch (error) {
    if ((error as NodeJS.ErrnoException).code === "ENOENT") return [];
    throw error;
  }
}

function listBlockFiles(directory: string): string[] {
  return readUnlessRemoved(() => readdirSync(directory, { withFileTypes: true })).flatMap((entry) => {
    const path = join(directory, entry.name);
    if (entry.isDirectory()) return listBlockFiles(path);
    return path.endsWith(".blocks") ? [path] : [];
  });
}

/** MinIO keeps each object in a directory with its key: `CHAIN_ID/v1/blocks/SEGMENT/HEIGHT-ORDERING_ID`. */
export function listStoredBlocks(bucketDirectory: string): string[] {
  const listPaths = (directory: string) =>
    readUnlessRemoved(() => readdirSync(directory)).map((name) => join(directory, name));
  const segments = listPaths(bucketDirectory).flatMap((chain) => listPaths(join(chain, "v1", "blocks")));
  return segments
    .flatMap((segment) => readUnlessRemoved(() => readdirSync(segment)))
    .map((name) => {
      const [height = "", orderingId = ""] = name.split("-");
      return formatBlockKey(Number(height), orderingId);
    });
}

interface ScannedHolder {
  name: string;
  pid: number | null;
  data_directory: string;
}

/** Records which blocks are on which holder's disk. */
export class DiskScanner {
  /** By path. One process only appends to one inode, so a scan continues at `endOffset` while `identity` is equal. */
  private readonly files = new Map<string, { identity: string; endOffset: number; blockKeys: string[] }>();
  private blockKeysByNode = new Map<string, Set<string>>();

  constructor(private readonly writeEvent: WriteEvent) {}

  scanDisks(holders: ScannedHolder[], stores: { name: string; bucketDirectory: string }[] = []): void {
    const time_ms = getTimeMs();
    const previous = this.blockKeysByNode;
    const current = new Map(holders.map((holder) => [holder.name, this.scanDisk(holder)]));
    // The stores come last, because a holder deletes a block only after they have it.
    for (const { name, bucketDirectory } of stores) current.set(name, new Set(listStoredBlocks(bucketDirectory)));
    const subtractKeys = (first = new Set<string>(), second = new Set<string>()) =>
      [...first].filter((key) => !second.has(key));
    const changes = [...new Set([...previous.keys(), ...current.keys()])].map((node) => ({
      node,
      added: subtractKeys(current.get(node), previous.get(node)),
      removed: subtractKeys(previous.get(node), current.get(node)),
    }));
    this.blockKeysByNode = current;
    this.writeEvent({ kind: "disk_scan", time_ms, changes });
  }

  private scanDisk({ data_directory, pid }: ScannedHolder): Set<string> {
    const paths = listBlockFiles(join(data_directory, "blocks"));
    return new Set(paths.flatMap((path) => readUnlessRemoved(() => this.scanFile(path, pid))));
  }

  private scanFile(path: string, pid: number | null): string[] {
    const descriptor = openSync(path, "r");
    try {
      const { ino, birthtimeMs, size } = fstatSync(descriptor);
      const identity = [pid, ino, birthtimeMs].join();
      let file = this.files.get(path);
      if (file?.identity !== identity || size < file.endOffset) file = { identity, endOffset: 0, blockKeys: [] };
      const buffer = Buffer.allocUnsafe(size - file.endOffset);
      const readSize = readSync(descriptor, buffer, 0, buffer.length, file.endOffset);
      const { blockKeys, endOffset } = parseBlockRecords(buffer.subarray(0, readSize));
      file.blockKeys.push(...blockKeys);
      file.endOffset += endOffset;
      this.files.set(path, file);
      return file.blockKeys;
    } finally {
      closeSync(descriptor);
    }
  }
}
