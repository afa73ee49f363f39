import { createPrivateKey, createPublicKey, sign } from "node:crypto";
import { open } from "node:fs/promises";
import { promisify } from "node:util";

import { LedgerError } from "./errors.js";
import { encodeValue, uint32 } from "./format/codec.js";
import { signerCountMax } from "./format/controls.js";
import { hashBytes } from "./format/hash.js";
import { encodePublicKey } from "./format/public-key.js";
import type { UnsignedTransaction } from "./format/transaction.js";
import { type AccountName, parseAccountName } from "./format/text.js";

/** An Ed25519 key, which may be in a hardware module or a remote service. */
export interface Signer {
  readonly publicKey: Uint8Array;
  /**
   * Returns the RFC 8032 signature of the 32-byte `message`. Calls may overlap.
   * A service with a signing policy can recompute `message` from `transaction` with `getSigningMessage`, or as an
   * approver with `getApprovalMessage`.
   */
  sign(message: Uint8Array, transaction: UnsignedTransaction): Uint8Array | Promise<Uint8Array>;
}

/** Returns a copy of `approvers`, which must be distinct signers. `code` is that of the error. */
export function copyApprovers(code: string, name: string, approvers: readonly Signer[] = []): Signer[] {
  const copies = Array.isArray(approvers) ? Array.from<Partial<Signer> | undefined>(approvers) : [undefined];
  if (copies.length > signerCountMax || copies.some((approver) => typeof approver?.sign !== "function")) {
    throw new LedgerError(code, `${name} is not an array of at most ${signerCountMax} of Signer`);
  }
  const keys = (copies as Signer[]).map(({ publicKey }, index) =>
    encodePublicKey(`${name}[${index}].publicKey`, publicKey),
  );
  if (new Set(keys).size < keys.length) throw new LedgerError(code, `${name} has a key twice`);
  return copies as Signer[];
}

/** The DER encoding of an Ed25519 private key up to its seed (RFC 8410). */
const pkcs8Prefix = Buffer.from("302e020100300506032b657004220420", "hex");

/** With a callback, `sign` leaves the event loop, where it would take over a quarter of a batch's time. */
const signOnThreadPool = promisify(sign);

export function createSigner(seed: Uint8Array): Signer {
  if (!(seed instanceof Uint8Array) || seed.length !== 32) {
    throw new LedgerError("key_invalid", "seed is not a Uint8Array of 32 bytes");
  }
  const privateKey = createPrivateKey({ key: Buffer.concat([pkcs8Prefix, seed]), format: "der", type: "pkcs8" });
  return {
    publicKey: createPublicKey(privateKey).export({ format: "der", type: "spki" }).subarray(-32),
    sign: (message) => signOnThreadPool(null, message, privateKey),
  };
}

/** Reads a key file of the `proofledger` command: 64 hexadecimal digits that only their owner can access, or root and its group. */
export async function readKeyFile(path: string): Promise<Signer> {
  return createSigner(await readSeed(path));
}

/** Derives the key of a local cluster's wallet from its `wallet-seed.key`. */
export async function readDevelopmentKey(walletSeedPath: string, account: AccountName): Promise<Signer> {
  const input = Buffer.concat([await readSeed(walletSeedPath), encodeValue(uint32, parseAccountName(account))]);
  return createSigner(Buffer.from(hashBytes("development key", input), "hex"));
}

/** Kubernetes mounts a secret with the owner root and the mode 0440, and gives it the pod's `fsGroup`. */
export function isKeyFileProtected({ mode, uid }: { mode: number; uid: number }): boolean {
  return (mode & 0o077) === 0 || (uid === 0 && (mode & 0o777) === 0o440);
}

async function readSeed(path: string): Promise<Buffer> {
  const file = await open(path);
  try {
    if (process.platform !== "win32" && !isKeyFileProtected(await file.stat())) {
      const message = `key file ${path} is accessible to other users; set its mode to 0600, or to 0440 with the owner root`;
      throw new LedgerError("key_invalid", message);
    }
    const seed = (await file.readFile("utf8")).trimEnd();
    if (!/^[0-9a-f]{64}$/i.test(seed)) {
      throw new LedgerError("key_invalid", `key file ${path} does not contain 64 hexadecimal digits`);
    }
    return Buffer.from(seed, "hex");
  } finally {
    await file.close();
  }
}
