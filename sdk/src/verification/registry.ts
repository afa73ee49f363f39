import { VerificationError } from "../errors.js";
import { hashStateRoot } from "../format/account.js";
import { type Generation, hashRegistry, type RegistryProof, type RoleAssignment } from "../format/registry.js";
import { formatAmount } from "../format/text.js";
import type { ChainVerifier, HandoverSource } from "./chain-verifier.js";

/** A registry whose proof was verified. `height` is final, but only a producer claims that it is recent. */
export interface FinalRegistry {
  height: number;
  /** Each supply is the sum of all balances in its currency. */
  currencies: { code: string; decimalCount: number; supply: string; supplyMinorUnits: bigint }[];
  /** Issuers and compliance authorities. */
  roles: RoleAssignment[];
  /** The declared possible losses of blocks, from the oldest. */
  generations: Generation[];
  proof: RegistryProof;
}

/** No account has this id. The registry gives it a role while payments are suspended. */
const paymentSuspensionId = 2 ** 32 - 1;

/** Also tells `chain` the decimal counts of the added currencies. */
export async function verifyRegistryProof(
  chain: ChainVerifier,
  proof: RegistryProof,
  source: HandoverSource,
): Promise<FinalRegistry> {
  const { registry, account_count: accountCount, tree_root: treeRoot } = proof.proof;
  const header = await chain.verifyFinality(proof.finality, source);
  const hash = hashRegistry(registry);
  const isInitial = hash === hashRegistry({ sequence: "0", currencies: chain.genesis.currencies, roles: [] });
  if (hashStateRoot(accountCount, treeRoot, isInitial ? undefined : hash) !== header.state_root) {
    throw new VerificationError("proof_invalid", `the registry is not that of block ${header.height}`);
  }
  const currencies = registry.currencies.map(({ code, decimal_count: decimalCount, supply }) => {
    chain.addedDecimalCounts.set(code, decimalCount);
    return { code, decimalCount, supply: formatAmount(BigInt(supply), decimalCount), supplyMinorUnits: BigInt(supply) };
  });
  return {
    height: Number(header.height),
    currencies,
    roles: registry.roles.filter(({ account_id: accountId }) => accountId !== paymentSuspensionId),
    generations: registry.generations ?? [],
    proof,
  };
}
