// The registry of docs/internals/ledger.md.
import type { Currency, Generation, Genesis, Hex, Registry, RegistryDelta, RoleAssignment, Uint64 } from "./api.js";
import { ROLES } from "./api.js";
import { encodeList, encodeOptional, encodeUint32, encodeUint64, encodeUint8 } from "./encoding.js";
import { hashParts, parseHex } from "./encoding.js";
import { bindClaimToGeneration } from "./membership.js";

/** In the encoded sequence. */
const HAS_GENERATIONS_FLAG = 1n << 63n;

/** Is among the roles while payments are suspended. */
export const PAYMENT_SUSPENSION: RoleAssignment = { role: "compliance_authority", account_id: 2 ** 32 - 1 };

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

export function computeRegistryMessage(chainId: Hex, delta: RegistryDelta, generation: Uint64 = "0"): Buffer {
  const claim = hashParts("registry change", [parseHex(chainId), ...encodeRegistryDelta(delta)]);
  return bindClaimToGeneration(claim, generation);
}

function encodeGeneration(generation: Generation): Buffer[] {
  return [
    encodeUint64(generation.number),
    encodeUint64(generation.lock_height),
    parseHex(generation.lock_header_hash),
    encodeUint32(generation.first_retired_account),
    encodeUint32(generation.retired_account_count),
    encodeUint8(generation.suspends_openings),
    encodeUint8(generation.keeps_certificates),
  ];
}

export function isRetired(generations: Generation[], accountId: number): boolean {
  return generations.some(
    ({ first_retired_account: first, retired_account_count: count }) => first <= accountId && accountId < first + count,
  );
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
