export { Client, type ClientOptions, type TransactionKey } from "./client.js";
export { LedgerError, UnresolvedError, VerificationError } from "./errors.js";
export type { AccountProof } from "./format/account.js";
export type { Operation } from "./format/operation.js";
export type { Outcome, Receipt } from "./format/receipt.js";
export {
  getCosigningMessage,
  getSigningMessage,
  type Transaction,
  type UnsignedTransaction,
} from "./format/transaction.js";
export { derivePaymentId, type PaymentAttempt } from "./format/payment-id.js";
export { encodeReference, formatReference } from "./format/reference.js";
export { type AccountName, formatAddress, formatAmount, parseAccountName, parseAmount } from "./format/text.js";
export type { StatementRange, StreamedOutcome, StreamOptions } from "./history.js";
export type { AccountState, TransactionStatus } from "./session.js";
export { createSigner, readDevelopmentKey, readKeyFile, type Signer } from "./signer.js";
export type { OutcomeEntry, StatementPage } from "./transport/responses.js";
export type { FinalIds } from "./verification/id-proof.js";
export type { FinalAccount, FinalOutcome } from "./verification/proofs.js";
export type { FinalRegistry } from "./verification/registry.js";
export { type TrustOptions, Verifier } from "./verifier.js";
export type { AtomicTransferRequest, Cosigner, FreezeRequest, Leg, SupplyRequest } from "./wallet/currency-requests.js";
export { FileStore } from "./wallet/file-store.js";
export {
  deriveReference,
  type OpenAccountRequest,
  type PaymentRequest,
  type RotateKeyRequest,
} from "./wallet/requests.js";
export type { PaymentStore, Reservation, ReservationRequest } from "./wallet/store.js";
export type { UnresolvedRow, Wallet, WalletOptions } from "./wallet/wallet.js";
