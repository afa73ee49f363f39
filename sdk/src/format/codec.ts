// A codec validates the JSON form of a value and writes its binary encoding. Values stay in their JSON form, normalized
// to lowercase hexadecimal and canonical decimals, so equal values have equal text and a receipt can be saved as it is.

import { LedgerError } from "../errors.js";

export class ByteWriter {
  #buffer = Buffer.allocUnsafe(256);
  #size = 0;

  /** Appends `size` bytes, which `fill` writes at `offset`. */
  append(size: number, fill: (buffer: Buffer, offset: number) => void): void {
    if (this.#size + size > this.#buffer.length) {
      this.#buffer = Buffer.concat([this.#buffer], 2 * (this.#size + size));
    }
    fill(this.#buffer, this.#size);
    this.#size += size;
  }

  getBytes(): Buffer {
    return this.#buffer.subarray(0, this.#size);
  }
}

export interface Parser<Value> {
  /** Throws `json_invalid`, naming `path`. */
  parse(json: unknown, path: string): Value;
}

export interface Codec<Value> extends Parser<Value> {
  write(writer: ByteWriter, value: Value): void;
}

export type ValueOf<Type> = Type extends Parser<infer Value> ? Value : never;
type OptionalName<Fields> = {
  [Name in keyof Fields]: undefined extends ValueOf<Fields[Name]> ? Name : never;
}[keyof Fields];
type ValuesOf<Fields> = { [Name in Exclude<keyof Fields, OptionalName<Fields>>]: ValueOf<Fields[Name]> } & {
  [Name in OptionalName<Fields>]?: ValueOf<Fields[Name]>;
};

export const uint64Max = 2n ** 64n - 1n;

export function encodeValue<Value>(codec: Codec<Value>, value: Value): Buffer {
  const writer = new ByteWriter();
  codec.write(writer, value);
  return writer.getBytes();
}

export function createJsonError(path: string, expected: string): LedgerError {
  return new LedgerError("json_invalid", `${path} is not ${expected}`);
}

export function parseObject(json: unknown, path: string): Record<string, unknown> {
  if (typeof json !== "object" || json === null || Array.isArray(json)) throw createJsonError(path, "an object");
  return json as Record<string, unknown>;
}

function defineInteger(size: number): Codec<number> {
  const valueMax = 2 ** (8 * size) - 1;
  return {
    parse(json, path) {
      if (typeof json === "number" && Number.isInteger(json) && json >= 0 && json <= valueMax) return json;
      throw createJsonError(path, `an integer from 0 to ${valueMax}`);
    },
    write(writer, value) {
      writer.append(size, (buffer, offset) => buffer.writeUIntLE(value, offset, size));
    },
  };
}

export const uint8 = defineInteger(1);
export const uint16 = defineInteger(2);
export const uint32 = defineInteger(4);

/** A decimal string. A number is accepted only while it is exact. */
export const uint64: Codec<string> = {
  parse(json, path) {
    const text = Number.isSafeInteger(json) ? String(json) : json;
    if (typeof text === "string" && /^\d{1,20}$/.test(text) && BigInt(text) <= uint64Max) return String(BigInt(text));
    throw createJsonError(path, `an integer from 0 to ${uint64Max}`);
  },
  write(writer, value) {
    writer.append(8, (buffer, offset) => buffer.writeBigUInt64LE(BigInt(value), offset));
  },
};

export const boolean: Codec<boolean> = {
  parse(json, path) {
    if (typeof json !== "boolean") throw createJsonError(path, "a boolean");
    return json;
  },
  write(writer, value) {
    uint8.write(writer, Number(value));
  },
};

/** Defines a string that stands for bytes: exactly `size` of them, or without it a list with a count. */
function defineBytes(encoding: "hex" | "utf8", pattern: RegExp, expected: string, size?: number): Codec<string> {
  return {
    parse(json, path) {
      if (typeof json !== "string" || !pattern.test(json)) throw createJsonError(path, expected);
      if (encoding === "utf8") return json;
      if (json.length % 2 !== 0) throw createJsonError(path, expected);
      return json.toLowerCase();
    },
    write(writer, value) {
      const byteCount = size ?? Buffer.byteLength(value, encoding);
      if (size === undefined) uint32.write(writer, byteCount);
      writer.append(byteCount, (buffer, offset) => buffer.write(value, offset, byteCount, encoding));
    },
  };
}

export function defineFixedBytes(size: number): Codec<string> {
  return defineBytes("hex", new RegExp(`^[0-9a-f]{${2 * size}}$`, "i"), `${2 * size} hexadecimal digits`, size);
}

export const bytes32 = defineFixedBytes(32);
export const byteList = defineBytes("hex", /^[0-9a-f]*$/i, "an even number of hexadecimal digits");
export const text = defineBytes("utf8", /^/, "a string");
export const currencyCode = defineBytes("utf8", /^\p{ASCII}{3}$/u, "a string of 3 ASCII characters", 3);

export function defineEnumeration<const Name extends string>(names: readonly Name[]): Codec<Name> {
  return {
    parse(json, path) {
      if (!names.includes(json as Name)) throw createJsonError(path, `one of ${names.join(", ")}`);
      return json as Name;
    },
    write(writer, value) {
      uint8.write(writer, names.indexOf(value));
    },
  };
}

export function defineListParser<Element>(element: Parser<Element>): Parser<Element[]> {
  return {
    parse(json, path) {
      if (!Array.isArray(json)) throw createJsonError(path, "an array");
      return json.map((item, index) => element.parse(item, `${path}[${index}]`));
    },
  };
}

export function defineList<Element>(element: Codec<Element>): Codec<Element[]> {
  return {
    ...defineListParser(element),
    write(writer, value) {
      uint32.write(writer, value.length);
      for (const item of value) element.write(writer, item);
    },
  };
}

export function defineOptionalParser<Value>(parser: Parser<Value>): Parser<Value | undefined> {
  return { parse: (json, path) => (json === undefined ? undefined : parser.parse(json, path)) };
}

export function defineOptional<Value>(codec: Codec<Value>): Codec<Value | undefined> {
  return {
    ...defineOptionalParser(codec),
    write(writer, value) {
      boolean.write(writer, value !== undefined);
      if (value !== undefined) codec.write(writer, value);
    },
  };
}

/** Defines a field that has neither JSON nor bytes. */
export const absent: Codec<undefined> = {
  parse(json, path) {
    if (json !== undefined) throw createJsonError(path, "a field of this format");
    return undefined;
  },
  write: () => undefined,
};

/** Defines a field that is encoded as `defaultValue` if the JSON omits it. */
export function defineDefaulted<Value>(codec: Codec<Value>, defaultValue: Value): Codec<Value | undefined> {
  return {
    ...defineOptionalParser(codec),
    write(writer, value) {
      codec.write(writer, value ?? defaultValue);
    },
  };
}

/** Defines a field whose encoding follows the constant `prefix`, which JSON does not have. */
export function definePrefixed<Value>(prefix: readonly number[], codec: Codec<Value>): Codec<Value> {
  return {
    parse: (json, path) => codec.parse(json, path),
    write(writer, value) {
      for (const byte of prefix) uint8.write(writer, byte);
      codec.write(writer, value);
    },
  };
}

/** Ignores unknown fields, so that the API can add some. For unhashed parts of responses. */
export function defineResponse<Fields extends Record<string, Parser<unknown>>>(
  fields: Fields,
): Parser<ValuesOf<Fields>> {
  const entries = Object.entries(fields);
  return {
    parse(json, path) {
      const object = parseObject(json, path);
      const value: Record<string, unknown> = {};
      for (const [name, field] of entries) {
        const fieldValue = field.parse(object[name], `${path}.${name}`);
        if (fieldValue !== undefined) value[name] = fieldValue;
      }
      return value as ValuesOf<Fields>;
    },
  };
}

export function defineStructure<Fields extends Record<string, Codec<unknown>>>(
  fields: Fields,
): Codec<ValuesOf<Fields>> {
  const entries = Object.entries(fields);
  const parser = defineResponse(fields);
  return {
    parse(json, path) {
      const unknownName = Object.keys(parseObject(json, path)).find((name) => !Object.hasOwn(fields, name));
      if (unknownName !== undefined) throw createJsonError(`${path}.${unknownName.slice(0, 80)}`, "a known field");
      return parser.parse(json, path);
    },
    write(writer, value) {
      for (const [name, field] of entries) field.write(writer, (value as Record<string, unknown>)[name]);
    },
  };
}

type VariantOf<Alternatives> = {
  [Kind in keyof Alternatives]: { kind: Kind } & ValueOf<Alternatives[Kind]>;
}[keyof Alternatives];

/** The JSON form has the fields of one alternative, and its name in `kind`. */
export function defineVariant<Alternatives extends Record<string, Codec<object>>>(
  alternatives: Alternatives,
): Codec<VariantOf<Alternatives>> {
  const kinds = defineEnumeration(Object.keys(alternatives));
  const getAlternative = (kind: string) => alternatives[kind] as Codec<object>;
  return {
    parse(json, path) {
      const { kind: kindJson, ...fields } = parseObject(json, path);
      const kind = kinds.parse(kindJson, `${path}.kind`);
      return { kind, ...getAlternative(kind).parse(fields, path) } as VariantOf<Alternatives>;
    },
    write(writer, value) {
      kinds.write(writer, value.kind as string);
      getAlternative(value.kind as string).write(writer, value);
    },
  };
}

/** Parses a file's text, or its parsed JSON, in which `format_version` is optional. */
export function parseFile<Value>(parser: Parser<Value>, content: unknown, path: string): Value {
  const json = typeof content === "string" ? parseJsonText(content, path) : content;
  const { format_version: formatVersion = 1, ...fields } = parseObject(json, path);
  if (formatVersion !== 1) throw createJsonError(`${path}.format_version`, "1");
  return parser.parse(fields, path);
}

export function parseJsonText(content: string, path: string): unknown {
  try {
    return JSON.parse(content);
  } catch {
    throw createJsonError(path, "JSON");
  }
}
