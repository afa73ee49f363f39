// Ends the suspension of payments after a restore, as in docs/operate/generations.md.
import type { Transaction } from "../format/api.js";
import { includesAssignment, PAYMENT_SUSPENSION } from "../format/registry.js";
import type { Random } from "../support/random.js";
import { waitUntil } from "../support/time.js";
import type { Governor } from "./governor.js";
import { createTransfer, type Registrar, type Wallet } from "./wallets.js";

/**
 * Sends a transfer without governance's approval and one with it, and then resumes payments. Returns whether they were
 * suspended, and the approved transfer and the resumption got receipts. The checks decide what was allowed to execute.
 */
export async function resumePayments(
  governor: Governor,
  registrar: Registrar,
  recipient: Wallet,
  random: Random,
  timeoutMs: number,
): Promise<boolean> {
  const { client } = governor;
  const drawHolder = () => random.drawElement(client.holders);
  const waitForResult = async (transaction: Transaction) => {
    const isResolved = async () =>
      [200, 422].includes((await client.submit(drawHolder(), transaction, "final")).status);
    await waitUntil(isResolved, timeoutMs);
    return client.findReceipt(transaction) !== undefined;
  };
  if (!includesAssignment(client.registry.roles, PAYMENT_SUSPENSION)) return false;
  const keys = governor.listCurrentKeys().slice(0, client.membership.governance_threshold);
  const signTransfer = (approvers: typeof keys) =>
    registrar.signOperation(createTransfer(recipient, "1", random), 2, approvers);
  await client.submit(drawHolder(), signTransfer(keys.slice(1)), "final");
  const isApprovedFinal = await waitForResult(signTransfer(keys));
  // A change of the workload may take the sequence.
  const tryResumption = async () => {
    await client.fetchRegistry(drawHolder());
    const change = governor.createRegistryChange({ revocations: [PAYMENT_SUSPENSION] });
    return waitForResult(registrar.signOperation(change, 2));
  };
  return (await waitUntil(tryResumption, timeoutMs)) && isApprovedFinal;
}
