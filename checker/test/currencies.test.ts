// Shows that the checks of atomic transfers, supplies, roles and freezing can fail, by corrupting a correct history.
import assert from "node:assert/strict";
import { test } from "node:test";
import { formatReport } from "../src/checker/checker.js";
import type {
  Account,
  Operation,
  Outcome,
  Registry,
  RegistryDelta,
  Statement,
  Transaction,
} from "../src/format/api.js";
import { computeRegistryMessage } from "../src/format/registry.js";
import { cosignTransaction, listCosignerIds, signMessage, signTransaction } from "../src/format/transaction.js";
import { requireValue } from "../src/support/collections.js";
import {
  type Corruption,
  type CorruptionTable,
  CURRENCY_CHECKS,
  type CurrencyCheck,
  getElement,
} from "./corruptions.js";
import { runChecker, testCorruptions, testPermittedChanges } from "./corruptions.js";
import { FullHistory } from "./full-history.js";
import { type BlockContent, chain, GOVERNANCE_KEYS } from "./test-chain.js";
import { createFinalResponse, createTransfer, getKey, sign } from "./test-history.js";

const reference = "00".repeat(16);
const ISSUER = { role: "issuer", account_id: 1, currency: "USD" } as const;
const AUTHORITY = { role: "compliance_authority", account_id: 2 } as const;

function cosign(
  sender: number,
  nonce: number,
  operation: Operation,
  getCosignerKey = getKey,
  expiryHeight = 100,
): Transaction {
  const cosigners = listCosignerIds({ sender, operation }).map((id) => ({ accountId: id, key: getCosignerKey(id) }));
  const fields = sign(sender, nonce, operation, expiryHeight);
  const unsigned = cosignTransaction(chain, fields, fields.public_key, cosigners);
  return signTransaction(chain, getKey(sender), unsigned);
}

/** Each of `rows` is a sender, a recipient and an amount. */
function createAtomicTransfer(...rows: [number, number, number][]): Operation {
  const legs = rows.map(([sender, recipient, amount]) => ({ sender, recipient, amount: String(amount) }));
  return { kind: "atomic_transfer", legs, reference, cosignatures: [] };
}

function signRegistryChange(nonce: number, fields: Partial<RegistryDelta>, keyCount = 2): Transaction {
  const delta = { epoch: "1", sequence: "1", currencies: [], grants: [], revocations: [], ...fields };
  const message = computeRegistryMessage(chain.chainId, delta);
  const signatures = GOVERNANCE_KEYS.slice(0, keyCount).map((key, key_index) => ({
    key_index,
    signature: signMessage(key, message),
  }));
  return sign(0, nonce, { kind: "change_registry", delta, signatures });
}

const createIssuance = (recipient: number): Operation => ({ kind: "issue", recipient, amount: "8", reference });
const createRedemption = (account_id: number): Operation => ({
  kind: "redeem",
  account_id,
  amount: "3",
  reference,
  cosignatures: [],
});
const createFreezing = (account_id: number): Operation => ({
  kind: "set_frozen",
  account_id,
  is_frozen: true,
  reference,
});
const FIRST_DELTA = { sequence: "0", currencies: [{ code: "PHP", decimal_count: 2 }], grants: [ISSUER, AUTHORITY] };
/** Its second leg spends what the first has paid. */
const exchange = cosign(1, 7, createAtomicTransfer([1, 2, 10], [2, 1, 75]));

/** Block 6 grants the roles. Block 7 has each other kind, and freezes account 2 at its end. */
class CurrencyHistory extends FullHistory {
  readonly cosignerStatement: Statement;

  constructor(changeBlock?: (content: Required<Omit<BlockContent, "headerFields">>) => unknown) {
    super();
    this.removeEvents(this.events.filter((event) => event.kind === "expected_balance"));
    const createRegistry = (supply: string): Registry => ({
      sequence: "1",
      currencies: [
        { code: "USD", decimal_count: 2, supply },
        { code: "PHP", decimal_count: 2, supply: "0" },
      ],
      roles: [ISSUER, AUTHORITY],
    });
    const createExecution = (transaction: Transaction, outcome: Outcome = "applied") => ({ transaction, outcome });
    const executions = [createExecution(signRegistryChange(10, FIRST_DELTA))];
    this.appendBlock({ ...this.getBlock(5).content, timestampMs: 6000, executions, registry: createRegistry("1000") });
    const content = {
      timestampMs: 7000,
      executions: [
        createExecution(exchange),
        createExecution(cosign(1, 8, createAtomicTransfer([1, 2, 1], [2, 1, 7])), "insufficient_funds"),
        createExecution(sign(1, 9, createIssuance(2))),
        createExecution(cosign(1, 10, createRedemption(2))),
        createExecution(sign(2, 7, createFreezing(2))),
        createExecution(sign(1, 11, createTransfer(2, 1)), "recipient_frozen"),
      ],
      accounts: structuredClone(this.getBlock(5).content.accounts),
      registry: createRegistry("1005"),
    };
    Object.assign(getElement(content.accounts, 1), { balance: "95", used_nonces: [{ first: "4", last: "11" }] });
    Object.assign(getElement(content.accounts, 2), {
      balance: "10",
      is_frozen: true,
      used_nonces: [{ first: "7", last: "7" }],
    });
    changeBlock?.(content);
    this.appendBlock(content);
    const block = this.getBlock(7);
    for (const account_id of [0, 1, 2])
      this.addExchange(
        "producer-1",
        8000,
        { type: "account", account_id },
        200,
        block.createAccountReport(account_id),
      ).is_sweep = true;
    this.addExchange("producer-1", 8000, { type: "registry" }, 200, block.createRegistryProof());
    const rows: [string, string][] = [
      ["-65", "5"],
      ["0", "5"],
      ["8", "13"],
      ["-3", "10"],
      ["0", "10"],
    ];
    const entries = rows.map(([change, balance], index) => ({
      entry: getElement(this.listEntries(7), index),
      change,
      balance,
    }));
    const range = { from_height: 7, to_height: 7 };
    this.cosignerStatement = { ...range, closed: true, opening_balance: "70", closing_balance: "10", entries };
    this.addExchange(
      "producer-1",
      8000,
      { type: "statement", account_id: 2, range, earlier_entry_count: 0 },
      200,
      this.cosignerStatement,
    );
  }
}

function corruptBlock(...parameters: ConstructorParameters<typeof CurrencyHistory>): Corruption {
  return () => new CurrencyHistory(...parameters);
}

function corruptEvents(change: (history: CurrencyHistory) => unknown): Corruption {
  return () => {
    const history = new CurrencyHistory();
    change(history);
    return history;
  };
}

/** With the default `index`, account 2 is not frozen yet. */
function applyTransaction(transaction: Transaction, index = 4): Corruption {
  return corruptBlock(({ executions }) => executions.splice(index, 0, { transaction, outcome: "applied" }));
}

function changeAccounts(first: Partial<Account>, second: Partial<Account>): Corruption {
  return corruptBlock(({ accounts }) =>
    [first, second].map((fields, index) => Object.assign(getElement(accounts, index + 1), fields)),
  );
}

function addRefusal(transaction: Transaction, code: string): Corruption {
  return corruptEvents((history) => {
    history.addSubmission("producer-1", 8000, transaction, 422, { code });
  });
}

function addCosignerStream(indexes: number[]): Corruption {
  return corruptEvents((history) => {
    const outcomes = indexes.map((index) => getElement(history.listEntries(7), index));
    const page = { outcomes, next_cursor: "8-0", finalized_height: 7 };
    history.addExchange("producer-1", 8000, { type: "stream", cursor: "7-0", account_id: 2 }, 200, page);
  });
}

const replayedExchange = sign(1, 12, exchange.operation);
const unsignedRedemption = sign(1, 12, createRedemption(2));
const inflateSupply = corruptBlock(({ registry }) => (getElement(registry.currencies, 0).supply = "1008"));

const CORRUPTIONS: Pick<CorruptionTable, CurrencyCheck> & Partial<CorruptionTable> = {
  supply: [
    ["a supply that omits a redemption", /1008 USD.*expected 1005 USD/, inflateSupply],
    [
      "a currency that no change added",
      /EUR/,
      corruptBlock(({ registry }) => (getElement(registry.currencies, 1).code = "EUR")),
    ],
  ],
  conservation: [
    ["a supply above the sum of the balances", /holds 1005 USD, expected 1008/, inflateSupply],
    ["a redemption that debits nothing", /hold 108, expected 105 USD/, changeAccounts({}, { balance: "13" })],
    ["a balance that changes its currency", /holds 10 PHP, expected 0/, changeAccounts({}, { currency: "PHP" })],
  ],
  cosignatures: [
    ["a cosignature that pays twice", /reuses the cosignature of 2/, applyTransaction(replayedExchange)],
    ["a redemption by the issuer alone", /debits account 2/, applyTransaction(unsignedRedemption)],
    [
      "a cosignature by another key",
      /debits account 2/,
      applyTransaction(cosign(1, 12, createRedemption(2), () => getKey(1))),
    ],
  ],
  roles: [
    ["an issuance without the role", /role for issue/, applyTransaction(sign(2, 8, createIssuance(2)))],
    ["a redemption without the role", /role for redeem/, applyTransaction(sign(2, 8, createRedemption(2)))],
    ["a freeze without the role", /role for set_frozen/, applyTransaction(sign(1, 12, createFreezing(1)))],
    [
      "an opening without the role",
      /role for open_account/,
      applyTransaction(sign(1, 12, { kind: "open_account", owner_key: getKey(3).publicKey, currency: "USD" })),
    ],
    [
      "a role that no change granted",
      /compliance_authority 3\]; expected/,
      corruptBlock(({ registry }) => registry.roles.push({ ...AUTHORITY, account_id: 3 })),
    ],
  ],
  freezing: [
    ["a payment by a frozen wallet", /2 is frozen/, applyTransaction(sign(2, 8, createTransfer(1, 1)), 5)],
    ["an issuance to a frozen wallet", /2 is frozen/, applyTransaction(sign(1, 12, createIssuance(2)), 5)],
    [
      "a frozen cosigner's leg",
      /2 is frozen/,
      applyTransaction(cosign(1, 12, createAtomicTransfer([1, 1, 1], [2, 1, 1])), 5),
    ],
  ],
  replay: [
    [
      "a failed atomic transfer whose first leg applies",
      /balance 94/,
      changeAccounts({ balance: "94" }, { balance: "11" }),
    ],
    [
      "an applied atomic transfer without its last leg",
      /balance 20/,
      changeAccounts({ balance: "20" }, { balance: "85" }),
    ],
    [
      "an overdraft in the last leg",
      /expected insufficient_funds/,
      corruptBlock(({ executions }) => (getElement(executions, 1).outcome = "applied")),
    ],
    ["a freeze that the state lacks", /expected balance 10 USD, frozen/, changeAccounts({}, { is_frozen: false })],
    ["a registrar that no change named", /USD, registrar/, changeAccounts({ is_registrar: true }, {})],
  ],
  validity: [
    ["a cosignature for another nonce", /signature_invalid/, applyTransaction(replayedExchange)],
    ["a missing cosignature", /invalid_fields/, applyTransaction(unsignedRedemption)],
    ["a registry change below the threshold", /not_authorized/, applyTransaction(signRegistryChange(11, {}, 1))],
    ["a replayed registry change", /not_authorized/, applyTransaction(signRegistryChange(11, FIRST_DELTA))],
    ["a registry change of an ended epoch", /not_authorized/, applyTransaction(signRegistryChange(11, { epoch: "0" }))],
    ["a role that is granted twice", /invalid_fields/, applyTransaction(signRegistryChange(11, { grants: [ISSUER] }))],
  ],
  "refusal-reasons": [
    [
      "the refusal of a current registry change",
      /not_authorized/,
      addRefusal(signRegistryChange(11, { revocations: [ISSUER] }), "not_authorized"),
    ],
  ],
  evidence: [
    [
      "a supply that the header does not bind",
      /registry proof/,
      corruptEvents((history) => {
        const report = history.getBlock(7).createRegistryProof();
        report.proof.registry = requireValue(history.getBlock(6).content.registry, "the registry");
        history.addExchange("producer-1", 8000, { type: "registry" }, 200, report);
      }),
    ],
  ],
  agreement: [
    [
      "a supply under another header than the validators'",
      /height 7 is .*registry/,
      corruptEvents((history) =>
        history.addExchange(
          "producer-2",
          8000,
          { type: "registry" },
          200,
          inflateSupply().getBlock(7).createRegistryProof(),
        ),
      ),
    ],
  ],
  staleness: [
    [
      "a supply from before an issuance's receipt",
      /height 6, below 7/,
      corruptEvents((history) =>
        history.addExchange("producer-2", 7200, { type: "registry" }, 200, history.getBlock(6).createRegistryProof()),
      ),
    ],
  ],
  statements: [
    [
      "a failure that its cosigner's statement lacks",
      /entry 1/,
      corruptEvents(({ cosignerStatement }) => cosignerStatement.entries.splice(1, 1)),
    ],
    ["a missing freeze", /entry 4/, corruptEvents(({ cosignerStatement }) => cosignerStatement.entries.pop())],
    [
      "the change of one leg instead of the net change",
      /entry 0/,
      corruptEvents(({ cosignerStatement }) => (getElement(cosignerStatement.entries, 0).change = "-75")),
    ],
  ],
  stream: [
    ["an atomic transfer that is listed once for each leg", /entry 1/, addCosignerStream([0, 0, 1, 2, 3, 4])],
    ["a missing issuance", /entry 2/, addCosignerStream([0, 1, 3, 4])],
  ],
};

testCorruptions(CORRUPTIONS);

testPermittedChanges([
  ["a cosigner's stream with each entry once", addCosignerStream([0, 1, 2, 3, 4])],
  ["the refusal of a replayed registry change", addRefusal(signRegistryChange(11, FIRST_DELTA), "not_authorized")],
  ["the refusal of a cosignature for another nonce", addRefusal(replayedExchange, "signature_invalid")],
  [
    "the original outcome for an atomic transfer with another expiry height",
    corruptEvents((history) => {
      const body = createFinalResponse(history.getBlock(7).createReceipt(0));
      history.addSubmission("producer-1", 8000, cosign(1, 7, exchange.operation, getKey, 200), 200, body);
    }),
  ],
]);

test("the correct history exercises and passes the checks of currencies", async () => {
  const report = await runChecker(new CurrencyHistory());
  assert.ok(report.isSuccess, formatReport(report));
  for (const check of CURRENCY_CHECKS) assert.ok(report.verdicts[check].caseCount > 0, check);
});
