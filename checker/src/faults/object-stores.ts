// MinIO servers to which the holders of a local cluster ship, as in docs/operate/object-storage.md.
import { type ChildProcess, spawn } from "node:child_process";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { existsSync, mkdirSync, openSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { createRange } from "../support/collections.js";
import { removeDirectory } from "./disk-damage.js";

const INSTALLED_PROGRAM = fileURLToPath(new URL("../../../../build/minio/bin/minio", import.meta.url));
const BUCKET = "ledger";

export class ObjectStore {
  readonly name: string;
  readonly bucketDirectory: string;
  private readonly directory: string;
  private readonly address: string;
  private readonly accessKeyId = randomBytes(8).toString("hex");
  private readonly secretAccessKey = randomBytes(16).toString("hex");
  private server: ChildProcess | undefined;

  constructor(
    readonly index: number,
    parentDirectory: string,
    port: number,
  ) {
    this.name = `store${index}`;
    this.directory = join(parentDirectory, this.name);
    this.bucketDirectory = join(this.directory, "data", BUCKET);
    this.address = `127.0.0.1:${port}`;
  }

  formatTable(): string {
    const fields = {
      name: this.name,
      endpoint: `http://${this.address}`,
      region: "us-east-1",
      bucket: BUCKET,
      failure_domain: this.index,
      access_key_id: this.accessKeyId,
      secret_access_key: this.secretAccessKey,
    };
    const lines = Object.entries(fields).map(([key, value]) => `${key} = ${JSON.stringify(value)}\n`);
    return `[[store]]\n${lines.join("")}`;
  }

  async start(): Promise<void> {
    // MinIO treats a directory in its drive as a bucket.
    mkdirSync(this.bucketDirectory, { recursive: true });
    const log = openSync(join(this.directory, "log"), "a");
    const env = {
      PATH: process.env.PATH,
      HOME: this.directory,
      MINIO_ROOT_USER: this.accessKeyId,
      MINIO_ROOT_PASSWORD: this.secretAccessKey,
      MINIO_UPDATE: "off",
      MINIO_BROWSER: "off",
      MINIO_CALLHOME_ENABLE: "off",
      GOMAXPROCS: "2",
    };
    const program = existsSync(INSTALLED_PROGRAM) ? INSTALLED_PROGRAM : "minio";
    const serverArguments = ["server", join(this.directory, "data"), "--address", this.address];
    this.server = spawn(program, serverArguments, { env, stdio: ["ignore", log, log] });
    await once(this.server, "spawn");
  }

  sendSignal(signal: "SIGKILL" | "SIGSTOP" | "SIGCONT"): void {
    this.server?.kill(signal);
  }

  async kill(): Promise<void> {
    if (this.server?.kill("SIGKILL")) await once(this.server, "exit");
  }

  async erase(): Promise<void> {
    await this.kill();
    await removeDirectory(join(this.directory, "data"));
  }
}

/** The stores listen on the `count` ports below `endPort`. */
export function createObjectStores(count: number, parentDirectory: string, endPort: number): ObjectStore[] {
  return createRange(count).map((index) => new ObjectStore(index, parentDirectory, endPort - 1 - index));
}

export function writeStoresFile(path: string, stores: ObjectStore[]): void {
  writeFileSync(path, stores.map((store) => store.formatTable()).join(""), { mode: 0o600 });
}
