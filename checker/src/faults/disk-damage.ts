import { execFile } from "node:child_process";
import { mkdirSync, readdirSync, readFileSync, statSync, truncateSync, writeFileSync } from "node:fs";
import { dirname, join, relative } from "node:path";
import { promisify } from "node:util";
import type { Random } from "../support/random.js";

export const DISK_DAMAGES = ["erase", "restore-old-copy", "truncate", "flip-bits"] as const;
export type DiskDamage = (typeof DISK_DAMAGES)[number];

function listNonEmptyFiles(directory: string): string[] {
  return readdirSync(directory)
    .sort()
    .flatMap((name) => {
      const path = join(directory, name);
      const metadata = statSync(path);
      if (metadata.isDirectory()) return listNonEmptyFiles(path);
      return metadata.size > 0 ? [path] : [];
    });
}

// node:fs/promises takes several event loop iterations for each file, which the recorder's retries stretch to minutes.
const runProgram = promisify(execFile);

export async function removeDirectory(directory: string): Promise<void> {
  await runProgram("rm", ["-rf", "--", directory]);
}

export async function replaceDirectory(source: string, destination: string): Promise<void> {
  await removeDirectory(destination);
  mkdirSync(dirname(destination), { recursive: true });
  await runProgram("cp", ["-R", "--", source, destination]);
}

function truncateFile(path: string, random: Random): string {
  const size = random.drawInteger(0, statSync(path).size - 1);
  truncateSync(path, size);
  return `truncated to ${size} bytes`;
}

function flipBit(path: string, random: Random): string {
  const content = readFileSync(path);
  const offset = random.drawInteger(0, content.length - 1);
  content.writeUInt8(content.readUInt8(offset) ^ (1 << random.drawInteger(0, 7)), offset);
  writeFileSync(path, content);
  return `bit flipped at offset ${offset}`;
}

/** Damages the data `directory` of a node that is not running, and returns a description of each change. */
export async function damageDirectory(
  directory: string,
  oldCopy: string,
  damage: DiskDamage,
  random: Random,
): Promise<string[]> {
  if (damage === "erase") {
    await removeDirectory(directory);
    return [];
  }
  if (damage === "restore-old-copy") {
    await replaceDirectory(oldCopy, directory);
    return [];
  }
  const files = listNonEmptyFiles(directory);
  const damageFile = damage === "truncate" ? truncateFile : flipBit;
  return random
    .drawSample(files, random.drawInteger(Math.ceil(files.length / 3), files.length))
    .map((path) => `${relative(join(directory, ".."), path)} ${damageFile(path, random)}`);
}
