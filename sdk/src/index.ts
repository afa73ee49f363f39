export { Client, type ClientOptions, type TransactionKey } from "./client.js";
export { LedgerError, LostBlockError, UnresolvedError, VerificationError } from "./errors.js";
export type { AccountMode, AccountProof, IdProof } from "./format/account.js";
export type { RecoveryState, SignerState } from "./format/controls.js";
export type { Operation } from "./format/operation.js";
export { derivePaymentId, type PaymentAttempt } from "./format/payment-id.js";
export { formatPublicKey, parsePublicKey } from "./format/public-key.js";
export type { Outcome, Receipt } from "./format/receipt.js";
export { encodeReference, formatReference } from "./format/reference.js";
export { findReservation, type Reservation } from "./format/reservation.js";
export { type AccountName, formatAddress, formatAmount, parseAccountName, parseAmount } from "./format/text.js";
export {
  type Approval,
  getApprovalMessage,
  getCosigningMessage,
  getSigningMessage,
  type Transaction,
  type UnsignedTransaction,
} from "./format/transaction.js";
export type { Completeness } from "./history/page-reader.js";
export type { StatementPage, StatementRange } from "./history/statement.js";
export type { StreamedOutcome, StreamOptions } from "./history/stream.js";
export type { ReservationState } from "./session/reservations.js";
export type { AccountState, TransactionStatus } from "./session/session.js";
export { createSigner, readDevelopmentKey, readKeyFile, type Signer } from "./signer.js";
export type { OutcomeEntry } from "./transport/responses.js";
export type { FinalIds } from "./verification/id-proof.js";
export type { FinalAccount, FinalOutcome } from "./verification/proofs.js";
export type { FinalRegistry } from "./verification/registry.js";
export { type TrustOptions, Verifier } from "./verifier.js";
export type {
  CancelRecoveryRequest,
  HotKeyOptions,
  RecoveryKeyRequest,
  SetRecoveryRequest,
  SetSignersRequest,
} from "./wallet/control-requests.js";
export type { AtomicTransferRequest, Cosigner, FreezeRequest, Leg, SupplyRequest } from "./wallet/currency-requests.js";
export { deriveReference } from "./wallet/intent.js";
// eslint-disable-next-line @typescript-eslint/no-deprecated
export { FileStore } from "./wallet/removed-store.js";
export type {
  AbortRequest,
  KeyRequest,
  OpenAccountRequest,
  PaymentRequest,
  RecoveryOptions,
  RotateKeyRequest,
} from "./wallet/requests.js";
export type { CaptureRequest, ReserveRequest, VoidRequest } from "./wallet/reservation-requests.js";
export type { BatchRow, RefusedRow, UnresolvedRow, Wallet, WalletOptions } from "./wallet/wallet.js";
