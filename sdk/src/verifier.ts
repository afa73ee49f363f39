import { VerificationError } from "./errors.js";
import { genesisCodec, handoverCodec } from "./format/chain.js";
import { defineList, parseFile } from "./format/codec.js";
import { type FieldTypes, validateFields } from "./format/fields.js";
import { accountProofCodec, idProofCodec } from "./format/account.js";
import { receiptCodec } from "./format/receipt.js";
import { registryProofCodec } from "./format/registry.js";
import { ChainVerifier, type HandoverSource } from "./verification/chain-verifier.js";
import { type FinalIds, verifyIdProof } from "./verification/id-proof.js";
import { type FinalAccount, type FinalOutcome, VerifiedRecords, verifyAccountProof } from "./verification/proofs.js";
import { type FinalRegistry, verifyRegistryProof } from "./verification/registry.js";

/** JSON text, or the value that it parses to. */
export type JsonInput = string | object;

export interface TrustOptions {
  /** The content of `genesis.json`. */
  genesis: JsonInput;
  /** `EPOCH:HASH`. Certificates of earlier epochs, and chains without this header, are rejected. */
  checkpoint?: string;
}

export const trustFields: FieldTypes<TrustOptions> = { genesis: ["string", "object"], checkpoint: ["string"] };

export function createChainVerifier({ genesis, checkpoint }: TrustOptions): ChainVerifier {
  return new ChainVerifier(parseFile(genesisCodec, genesis, "genesis"), checkpoint);
}

/** Verifies saved receipts and balance proofs, without network access. Reuse it: it caches keys and certificates. */
export class Verifier {
  readonly #chain: ChainVerifier;

  constructor(options: TrustOptions) {
    validateFields("option_invalid", "options", options, trustFields);
    this.#chain = createChainVerifier(options);
  }

  get chainId(): string {
    return this.#chain.chainId;
  }

  async verifyReceipt(receipt: JsonInput): Promise<FinalOutcome> {
    const { transaction, proof, handovers = [] } = parseFile(receiptCodec, receipt, "receipt");
    if (proof.records.length !== 1) {
      throw new VerificationError("proof_invalid", `the receipt has ${proof.records.length} records, not 1`);
    }
    const records = await VerifiedRecords.verifyProof(this.#chain, proof, await this.#addHandovers(handovers));
    return records.extractOutcome(0, transaction);
  }

  /** `handovers` lead from epoch 0 to that of the proof's certificate. */
  async verifyAccountProof(proof: JsonInput, handovers: object[] = []): Promise<FinalAccount> {
    const source = await this.#addHandovers(handovers);
    return verifyAccountProof(this.#chain, parseFile(accountProofCodec, proof, "account_proof"), source);
  }

  async verifyIdProof(proof: JsonInput, handovers: object[] = []): Promise<FinalIds> {
    const source = await this.#addHandovers(handovers);
    return verifyIdProof(this.#chain, parseFile(idProofCodec, proof, "id_proof"), source);
  }

  /** Call it before verifying an account whose currency is not in the genesis. */
  async verifyRegistryProof(proof: JsonInput, handovers: object[] = []): Promise<FinalRegistry> {
    const source = await this.#addHandovers(handovers);
    return verifyRegistryProof(this.#chain, parseFile(registryProofCodec, proof, "registry_proof"), source);
  }

  /** Verifies all of them, because one that the proof does not need may show that its epoch had ended. */
  async #addHandovers(json: object[]): Promise<HandoverSource> {
    const handovers = defineList(handoverCodec).parse(json, "handovers");
    const source = (firstEpoch: number) => Promise.resolve(handovers.slice(firstEpoch));
    await this.#chain.followHandovers(handovers.length, source);
    return source;
  }
}
