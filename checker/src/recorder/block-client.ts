// A client of the binary protocol (docs/internals/network.md, docs/reference/client-protocol.md), because HTTP serves no block data.
import { randomBytes } from "node:crypto";
import { connect, type TLSSocket } from "node:tls";
import { encodeUint32, encodeUint64, encodeUint8, formatHex, parseHex } from "../format/encoding.js";
import { parseNodeIndex } from "../format/membership.js";
import { requireValue } from "../support/collections.js";
import type { Endpoint, RecordingClient } from "./recording-client.js";

const FrameType = { client: 4, hello: 128, keepalive: 129, error: 130 };
const FRAME_HEADER_SIZE = 5;
const PROTOCOL_VERSION = 2;
const QUERY_REQUEST_TAG = 1;
const AUTHENTICATE_REQUEST_TAG = 2;
const BLOCK_QUERY_TAG = 5;
const BLOCK_DATA_TAG = 6;
const QUERY_TIMEOUT_MS = 10_000;

function encodeFrame(type: number, parts: Buffer[]): Buffer {
  const payload = Buffer.concat(parts);
  return Buffer.concat([encodeUint32(payload.length), encodeUint8(type), payload]);
}

function encodeAuthentication(token: string): Buffer {
  const bytes = Buffer.from(token);
  return encodeFrame(FrameType.client, [encodeUint8(AUTHENTICATE_REQUEST_TAG), encodeUint32(bytes.length), bytes]);
}

/** Returns the code with which an error frame or a QueryError begins. */
function decodeErrorCode(payload: Buffer): string {
  return payload.toString("utf8", 4, 4 + payload.readUInt32LE());
}

/** One link to one holder. It connects on first use, and again after an error. */
export class BlockClient {
  private socket: TLSSocket | undefined;
  /** The frames that wait until the holder has proved its key. Undefined afterwards. */
  private heldFrames: Buffer[] | undefined;
  private nextRequestId = 0;
  private readonly resolvers = new Map<number, (result: Buffer | string) => void>();

  constructor(
    private readonly client: Pick<RecordingClient, "chain" | "membership">,
    private readonly endpoint: Endpoint,
  ) {}

  /** Returns the encoded block data, or the description of an error. */
  fetchBlockData(height: number): Promise<Buffer | string> {
    const requestId = this.nextRequestId++;
    const query = [encodeUint8(BLOCK_QUERY_TAG), encodeUint64(height)];
    this.socket ??= this.openSocket();
    const frame = encodeFrame(FrameType.client, [encodeUint8(QUERY_REQUEST_TAG), encodeUint64(requestId), ...query]);
    if (this.heldFrames) this.heldFrames.push(frame);
    else this.socket.write(frame);
    return new Promise((resolve) => {
      const timer = setTimeout(() => {
        this.close("timeout");
      }, QUERY_TIMEOUT_MS);
      this.resolvers.set(requestId, (result) => {
        clearTimeout(timer);
        this.resolvers.delete(requestId);
        resolve(result);
      });
    });
  }

  close(reason = "closed"): void {
    this.socket?.destroy();
    this.socket = undefined;
    for (const resolve of this.resolvers.values()) resolve(reason);
  }

  private openSocket(): TLSSocket {
    const { name, credentials } = this.endpoint;
    const holder = requireValue(this.client.membership.producers[parseNodeIndex(name)], `${name} in the membership`);
    const { hostname, port } = new URL(`tls://${holder.address}`);
    // Certificates are self-signed, so the key is compared with the membership instead.
    const socket = connect({ host: hostname, port: Number(port), minVersion: "TLSv1.3", rejectUnauthorized: false });
    const closeIfCurrent = (reason: string) => {
      if (this.socket === socket) this.close(reason);
    };
    this.heldFrames = credentials ? [encodeAuthentication(credentials.token)] : [];
    let input = Buffer.alloc(0);
    socket.on("secureConnect", () => {
      const key = socket.getPeerX509Certificate()?.publicKey.export({ format: "jwk" }).x ?? "";
      if (formatHex(Buffer.from(key, "base64url")) !== holder.identity_key) closeIfCurrent("peer_key_mismatch");
      if (this.socket !== socket) return;
      socket.write(Buffer.concat(this.heldFrames ?? []));
      this.heldFrames = undefined;
    });
    socket.on("data", (chunk: Buffer) => {
      input = Buffer.concat([input, chunk]);
      while (input.length >= FRAME_HEADER_SIZE && input.length >= FRAME_HEADER_SIZE + input.readUInt32LE()) {
        const frameSize = FRAME_HEADER_SIZE + input.readUInt32LE();
        const payload = input.subarray(FRAME_HEADER_SIZE, frameSize);
        const type = input.readUInt8(4);
        if (type === FrameType.error) closeIfCurrent(decodeErrorCode(payload));
        if (type === FrameType.keepalive) socket.write(encodeFrame(FrameType.keepalive, []));
        if (type === FrameType.client) this.handleQueryResponse(payload);
        input = input.subarray(frameSize);
      }
    });
    socket.on("error", (error: Error) => {
      closeIfCurrent(error.message);
    });
    socket.on("close", () => {
      closeIfCurrent("disconnected");
    });
    const hello = [encodeUint32(PROTOCOL_VERSION), parseHex(this.client.chain.chainId), encodeUint8(0), randomBytes(8)];
    socket.setNoDelay(true).write(encodeFrame(FrameType.hello, hello));
    return socket;
  }

  private handleQueryResponse(payload: Buffer): void {
    const answer = payload.subarray(10);
    const resolve = this.resolvers.get(Number(payload.readBigUInt64LE(1)));
    resolve?.(payload.readUInt8(9) === BLOCK_DATA_TAG ? answer : decodeErrorCode(answer));
  }
}
