// The registry of docs/internals/ledger.md.
import type { Currency, Generation, Genesis, Hex, Registry, RegistryDelta, RoleAssignment, Uint64 } from "./api.js";
import { ROLES } from "./api.js";
import { encodeList, encodeOptional, encodeUint32, encodeUint64, encodeUint8 } from "./encoding.js";
import { hashParts, parseHex } from "./encoding.js";

/** In the encoded sequence. */
const HAS_GENERATIONS_FLAG = 1n << 63n;

export function encodeCurrency({ code, decimal_count, supply }: Currency): Buffer[] {
  return [Buffer.from(code), encodeUint8(decimal_count), encodeUint64(supply)];
}

function encodeAssignment({ role, account_id, currency }: RoleAssignment): Buffer[] {
  const code = encodeOptional(currency, (value) => [Buffer.from(value)]);
  return [encodeUint8(ROLES.indexOf(role)), encodeUint32(account_id), ...code];
}

export function encodeRegistryDelta(delta: RegistryDelta): Buffer[] {
  return [
    encodeUint64(delta.epoch),
    encodeUint64(delta.sequence),
    encodeList(delta.currencies, ({ code, decimal_count }) => [Buffer.from(code), encodeUint8(decimal_count)]),
    encodeList(delta.grants, encodeAssignment),
    encodeList(delta.revocations, encodeAssignment),
  ];
}

export function computeRegistryMessage(chainId: Hex, delta: RegistryDelta): Buffer {
  return parseHex(hashParts("registry change", [parseHex(chainId), ...encodeRegistryDelta(delta)]));
}

function encodeGeneration({ number, lock_height, lock_header_hash }: Generation): Buffer[] {
  return [encodeUint64(number), encodeUint64(lock_height), parseHex(lock_header_hash)];
}

/** Returns undefined for sequence 0, at which the state root binds no registry. */
export function hashRegistry({ sequence, currencies, roles, generations = [] }: Registry): Hex | undefined {
  const flags = generations.length > 0 ? HAS_GENERATIONS_FLAG : 0n;
  const parts = [
    encodeUint64(BigInt(sequence) | flags),
    encodeList(currencies, encodeCurrency),
    encodeList(roles, encodeAssignment),
  ];
  if (generations.length > 0) parts.push(encodeList(generations, encodeGeneration));
  return sequence === "0" ? undefined : hashParts("registry", parts);
}

export function getGeneration({ generations }: Registry): Uint64 {
  return generations?.at(-1)?.number ?? "0";
}

export function createInitialRegistry({ currencies }: Genesis): Registry {
  return { sequence: "0", currencies, roles: [] };
}

export function compareAssignments(first: RoleAssignment, second: RoleAssignment): number {
  return (
    ROLES.indexOf(first.role) - ROLES.indexOf(second.role) ||
    first.account_id - second.account_id ||
    Buffer.from(first.currency ?? "").compare(Buffer.from(second.currency ?? ""))
  );
}

export function includesAssignment(assignments: RoleAssignment[], assignment: RoleAssignment): boolean {
  return assignments.some((each) => compareAssignments(each, assignment) === 0);
}

export function formatSupplies({ currencies }: Registry): string {
  return currencies.map(({ code, decimal_count, supply }) => `${supply} ${code}:${decimal_count}`).join(", ");
}

export function formatRoles({ sequence, roles }: Registry): string {
  const assignments = roles.map(({ role, account_id, currency = "" }) => `${role} ${account_id} ${currency}`.trim());
  return `sequence ${sequence} with the roles [${assignments.join(", ")}]`;
}
