import { genesisCodec, handoverCodec } from "./format/chain.js";
import { defineList, parseFile } from "./format/codec.js";
import { type FieldTypes, validateFields } from "./format/fields.js";
import { accountProofCodec, idProofCodec } from "./format/account.js";
import { receiptCodec } from "./format/receipt.js";
import { registryProofCodec } from "./format/registry.js";
import { ChainVerifier, type HandoverSource } from "./verification/chain-verifier.js";
import { type FinalIds, verifyIdProof } from "./verification/id-proof.js";
import { type FinalAccount, type FinalOutcome, verifyAccountProof, verifyReceipt } from "./verification/proofs.js";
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
    return verifyReceipt(this.#chain, parseFile(receiptCodec, receipt, "receipt"));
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

  #addHandovers(json: object[]): Promise<HandoverSource> {
    return this.#chain.addHandovers(defineList(handoverCodec).parse(json, "handovers"));
  }
}
