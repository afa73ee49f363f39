import { LedgerError } from "../errors.js";

type FieldType = "boolean" | "string" | "number" | "bigint" | "object";
type FieldName<Value> = Value extends unknown ? keyof Value : never;

/** The accepted results of `typeof` for each field. The compiler keeps the names equal to those of `Value`. */
export type FieldTypes<Value> = Record<FieldName<Value>, readonly FieldType[]>;

/**
 * Throws `code` if `value` has an unknown field, or one of another type. Ignoring either could pay other money than the
 * caller meant. An undefined field counts as absent. Messages quote no value, because it may be a secret.
 */
export function validateFields(
  code: string,
  name: string,
  value: unknown,
  fieldTypes: Record<string, readonly FieldType[]>,
): void {
  if (typeof value !== "object" || value === null) throw new LedgerError(code, `${name} is not an object`);
  for (const [fieldName, field] of Object.entries(value)) {
    if (field === undefined) continue;
    const types = Object.hasOwn(fieldTypes, fieldName) ? fieldTypes[fieldName] : undefined;
    if (types === undefined) {
      const expected = Object.keys(fieldTypes).join(", ");
      throw new LedgerError(code, `${name} has the unknown field ${JSON.stringify(fieldName)}; expected ${expected}`);
    }
    const type = field === null ? "null" : typeof field;
    if (types.length > 0 && !types.includes(type as FieldType)) {
      throw new LedgerError(code, `${name}.${fieldName} has the type ${type}, expected ${types.join(" or ")}`);
    }
  }
}

/** Validates a request and returns a copy of its fields and bytes, which the caller cannot change during an `await`. */
export function copyRequest<Request extends object>(
  name: string,
  request: Request,
  fieldTypes: FieldTypes<Request>,
): Request {
  validateFields("request_invalid", name, request, fieldTypes);
  const copy: Record<string, unknown> = {};
  for (const fieldName of Object.keys(fieldTypes)) {
    const field: unknown = Reflect.get(request, fieldName);
    copy[fieldName] = field instanceof Uint8Array ? Uint8Array.from(field) : field;
  }
  return copy as Request;
}

/** For a field whose own parser checks the type, with a specific error code. */
export const parsedSeparately: readonly FieldType[] = [];
