// A chain that signs whatever a test tells it, including results that a correct system would never finalize.
import { bls12_381 } from "@noble/curves/bls12-381";
import { SIGNATURE_DOMAIN } from "../src/checker/signatures.js";
import type { Account, AccountReport, Certificate, FinalityProof, Header, Hex } from "../src/format/api.js";
import type {
  FinalRegistryProof,
  Outcome,
  OutcomeRecord,
  Receipt,
  Registry,
  Transaction,
  Vote,
} from "../src/format/api.js";
import {
  createChain,
  hashAccount,
  hashHeader,
  hashOutcomeRecord,
  hashStateRoot,
  hashVote,
} from "../src/format/chain.js";
import {
  computeMerkleRoot,
  computeParentLevel,
  formatHex,
  hashParts,
  parseHex,
  ZERO_HASH,
} from "../src/format/encoding.js";
import { createInitialRegistry, hashRegistry } from "../src/format/registry.js";
import { createKeyPair, getRecordNonces, hashTransaction } from "../src/format/transaction.js";
import { createRange, requireValue } from "../src/support/collections.js";

const scheme = bls12_381.longSignatures;
const VALIDATOR_STAKES = ["1", "1", "1", "1", "2"];
export const GOVERNANCE_KEYS = createRange(3).map((index) => createKeyPair(Buffer.alloc(32, index)));
export const ARCHIVE_ADDRESS = "127.0.0.1:7008";

/** Validator i has the secret key i + 1. */
function encodeSecretKey(secret: number): Buffer {
  return parseHex(secret.toString(16).padStart(64, "0"));
}

export const chain = createChain({
  salt: "11".repeat(32),
  timestamp_ms: "0",
  proof_profile: { name: "dev", transfer_cpu_us: "1", merged_child_cpu_us: "1", proof_size: 1024, verify_cpu_us: "0" },
  membership: {
    epoch: "0",
    validators: VALIDATOR_STAKES.map((stake, index) => ({
      identity_key: `1${index}`.repeat(32),
      voting_key: scheme.getPublicKey(encodeSecretKey(index + 1)).toHex(true),
      proof_of_possession: "00".repeat(96),
      stake,
      address: "",
    })),
    producers: createRange(5).map((index) => ({
      identity_key: `2${index}`.repeat(32),
      is_archive: index === 4,
      failure_domain: index % 4,
      address: index === 4 ? ARCHIVE_ADDRESS : "",
    })),
    provers: [{ proving_key: "30".repeat(32), home_producer: 0, address: "" }],
    custody_policy: { signer_count_min: 3, failure_domain_count_min: 3, archive_count_min: 0 },
    governance_keys: GOVERNANCE_KEYS.map((key) => key.publicKey),
    governance_threshold: 2,
    release: "0.4",
  },
  currencies: [{ code: "USD", decimal_count: 2, supply: "1000" }],
  account_count: 1,
  state_root: ZERO_HASH,
});

const signaturesByMessage = new Map<string, Hex>();

export function signVote(vote: Vote, signers = [0, 1, 2, 3, 4]): Certificate {
  const secret = signers.reduce((sum, index) => sum + index + 1, 0);
  const message = hashVote(chain, vote);
  const signature =
    signaturesByMessage.get(`${secret}/${message}`) ??
    scheme.Signature.toHex(scheme.sign(scheme.hash(parseHex(message), SIGNATURE_DOMAIN), encodeSecretKey(secret)));
  signaturesByMessage.set(`${secret}/${message}`, signature);
  const bits = formatHex(Buffer.of(signers.reduce((sum, index) => sum + (1 << index), 0)));
  return { vote, aggregate: { signers: { bits }, signature } };
}

function listSiblings(leaves: Hex[], index: number): Hex[] {
  if (leaves.length <= 1) return [];
  return [...leaves.slice(index ^ 1, (index ^ 1) + 1), ...listSiblings(computeParentLevel(leaves), index >> 1)];
}

export interface Execution {
  transaction: Transaction;
  outcome: Outcome;
  openedAccount?: number;
}

export interface BlockContent {
  timestampMs: number;
  executions: Execution[];
  accounts: Account[];
  registry?: Registry;
  headerFields?: Partial<Header>;
}

function createRecord({ transaction, outcome, openedAccount = 0 }: Execution): OutcomeRecord {
  return {
    transaction_hash: hashTransaction(transaction),
    sender: transaction.sender,
    ...getRecordNonces(transaction),
    outcome,
    opened_account: openedAccount,
  };
}

export class TestBlock {
  readonly header: Header;
  private readonly outcomeLeaves: Hex[];
  private readonly treeRoot: Hex;
  private readonly registry: Registry;

  constructor(
    parent: Header,
    readonly content: BlockContent,
  ) {
    const { timestampMs, executions, accounts } = content;
    this.outcomeLeaves = executions.map(createRecord).map(hashOutcomeRecord);
    this.treeRoot = computeMerkleRoot(accounts.map(hashAccount));
    this.registry = content.registry ?? createInitialRegistry(chain.genesis);
    this.header = {
      ...parent,
      height: Number(parent.height) + 1,
      timestamp_ms: timestampMs,
      transaction_count: executions.length,
      outcome_count: executions.length,
      parent_hash: hashHeader(parent),
      ordering_id: hashParts("ordering id", [parseHex(parent.ordering_id)]),
      state_root: hashStateRoot(accounts.length, this.treeRoot, hashRegistry(this.registry)),
      outcome_root: computeMerkleRoot(this.outcomeLeaves),
      ...content.headerFields,
    };
  }

  createReceipt(index: number): Receipt {
    const execution = requireValue(this.content.executions[index], `execution ${index}`);
    const siblings = listSiblings(this.outcomeLeaves, index);
    const proof = { indexes: [index], records: [createRecord(execution)], siblings, finality: this.createFinality() };
    return structuredClone({ transaction: execution.transaction, proof });
  }

  createAccountReport(id: number): AccountReport {
    const { accounts } = this.content;
    const account = requireValue(accounts[id], `account ${id}`);
    const siblings = listSiblings(accounts.map(hashAccount), id);
    const registry_hash = hashRegistry(this.registry);
    const proof = {
      account_id: id,
      account,
      account_count: accounts.length,
      siblings,
      ...(registry_hash && { registry_hash }),
    };
    const final = { ...account, height: Number(this.header.height) };
    return structuredClone({ final, account_proof: { proof, finality: this.createFinality() } });
  }

  createRegistryProof(): FinalRegistryProof {
    const proof = { registry: this.registry, account_count: this.content.accounts.length, tree_root: this.treeRoot };
    return structuredClone({ proof, finality: this.createFinality() });
  }

  private createFinality(): FinalityProof {
    const { height, ordering_id } = this.header;
    const tip = { height: String(height), header_hash: hashHeader(this.header), ordering_id };
    const ranks = { rank: { view: "1", round: "2" }, justify_rank: { view: "1", round: "1" } };
    const vote = {
      epoch: String(this.header.epoch),
      ...ranks,
      tip,
      justify_tip: { ...tip },
      challenge_root: ZERO_HASH,
    };
    return { headers: [this.header], certificate: signVote(vote) };
  }
}
