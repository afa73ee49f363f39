// The safety rules of the SDK, as substitutions in its compiled code. Each must make a test fail.

export interface Mutation {
  /** In dist/src, without the extension. */
  module: string;
  /** Occurs exactly once in the module. */
  original: string;
  replacement: string;
  /** In dist/test, without ".test.js". */
  testFile: string;
}

type Row = [module: string, original: string, replacement: string, testFile: string];

const tracker = "session/chain-tracker";
const ancestry = "session/ancestry";
const certificate = "verification/read-certificate";
const rows: Record<string, Row> = {
  "id proof: base hash without a section": ["verification/id-proof", "sections.length === 0", "false", "vectors"],
  "id proof: root of the trie": ["verification/id-proof", "trie.rootHash !==", "false && trie.rootHash !==", "vectors"],
  "id proof: successor of a failure": ["verification/id-proof", 'state !== "failed"', "true", "vectors"],
  "id proof: unused later attempt": ["verification/id-proof", "return attempt === 0", "return true", "vectors"],
  "id proof: account": ["session/receipts", "this.idProofs[index]?.accountId === accountId", "true", "cluster/streams"],
  "id proof: state of the row": ["session/session", "if (isShown)", "if (true)", "cluster/streams"],
  "state: minimum height": [tracker, "height >= heightMin", "true", "cluster/attempts"],
  "head: two producers": [tracker, "answerCount: 2", "answerCount: 1", "cluster/lost-receipts"],
  "head: read certificate": [tracker, "verifyReadCertificate(chain", "void (chain", "cluster/lost-receipts"],
  "head: random challenge": [tracker, "randomBytes(32)", "Buffer.alloc(32)", "cluster/lost-receipts"],
  "head: holders of the next epoch": [
    "verification/chain-verifier",
    "baseHeader.next_membership_hash === header.next_membership_hash",
    "true",
    "read-certificate",
  ],
  "read certificate: quorum": [certificate, "heads.length < readCount", "false", "read-certificate"],
  "read certificate: repeated signer": [certificate, "unusedKeys.delete(index);", "", "read-certificate"],
  "read certificate: signature": [certificate, "!verify(", "false && !verify(", "read-certificate"],
  "read certificate: ancestors": [certificate, "hashHeader(parent) !== child.parent_hash", "false", "read-certificate"],
  "read certificate: end of the epoch": [
    certificate,
    "BigInt(changeHeight) > BigInt(header.height)",
    "false",
    "read-certificate",
  ],
  "ancestry: parent of a link": [ancestry, "headers[0]?.parent_hash !== last.hash", "false", "cluster/rollback"],
  "ancestry: header of two producers": [ancestry, "answerCount: 2", "answerCount: 1", "cluster/rollback"],
  "ancestry: read barrier": [ancestry, "await this.#passBarrier(producer);", "", "cluster/rollback"],
  "ancestry: hash of the block": [tracker, "if (!isCurrent)", "if (false)", "cluster/rollback"],
  "head: hand-overs of both answers": [tracker, "return toError(error)", "return undefined", "cluster/epochs"],
  "hand-over: lost one is not learned": [tracker, "this.chain.hasHandover(block.header)", "true", "cluster/epochs"],
  "statement: heights of the summary": [
    "history/balances",
    "actual === expected",
    "true",
    "cluster/entry-count-bypass",
  ],
  "query: second answer": ["transport/query-run", "Math.min(options.answerCount,", "Math.min(1,", "cluster/omissions"],
  "head: certificate for two different blocks": [
    tracker,
    "block.hash === first.block.hash",
    "true",
    "cluster/lost-receipts",
  ],
  "head: lost block stops the client": [tracker, "if (isLost)", "if (false)", "cluster/cluster-restore"],
  "head: known block of a submission": [
    "wallet/submitter",
    "tracker.formatKnownBlock()",
    "undefined",
    "cluster/rollback",
  ],
  "head: chain that stays lower": [tracker, "lowerProducers.add(producer)", "void 0", "cluster/lying-producer"],
  "head: own receipt below the head": [
    tracker,
    "block.height <= signingTime.block.height",
    "false",
    "cluster/rollback",
  ],
  "hand-over: conflict behind an invalid certificate": [
    "verification/chain-verifier",
    "await this.#compareHandovers(epochNumber, handoverSource);",
    "",
    "cluster/epochs",
  ],
  "hand-over: conflicting block of its epoch": [
    "verification/chain-verifier",
    "isEarlier ||",
    "true ||",
    "cluster/epochs",
  ],
  "receipt: id of another key": [
    "session/receipts",
    "sender === accountId && payment?.id === id",
    "sender === accountId",
    "cluster/lying-producer",
  ],
  "receipt: original of an import": [
    "session/receipts",
    "this.extractNonceOutcome(row.original, imported.original)",
    "this.extractOutcome(row.original)",
    "cluster/imports",
  ],
  "receipt: earlier attempt": ["wallet/submitter", "used.attempt >= attempt", "true", "cluster/attempts"],
  "failure: current id proof": ["wallet/attempt-runner", "(isOwn && isLast)", "isLast", "cluster/attempts"],
  "retry: same operation": [
    "wallet/wallet",
    "last.isOwn !== true && this.#hasOperation(last, intent)",
    "last.isOwn !== true",
    "cluster/attempts",
  ],
  "correction: named attempt": ["wallet/wallet", "last?.attempt !== attempt - 1", "false", "cluster/attempts"],
  "conflict: postings": [
    "wallet/intent",
    "isDeepStrictEqual(postings, describePostings(accountId, intent.operation))",
    "true",
    "cluster/deals",
  ],
  "import: unfinished": ["wallet/wallet", 'mode !== "legacy" || ', "", "cluster/imports"],
  "import: status of an unused key": ["session/session", "!isUsed && !hasAllKeys", "false", "cluster/imports"],
  "batch: lost rows": ["wallet/wallet", "mismatch === undefined", "true", "cluster/cluster-restore"],
  "cursor: no hash above the lock": [
    "history/cursor",
    "let isConfirmed = isLocked",
    "let isConfirmed = true",
    "cluster/cluster-restore",
  ],
  "cursor: hash": ["history/cursor", "?.startsWith(hashPrefix) === true", " !== undefined", "cluster/streams"],
  "stream: outcome count": [
    "history/page-reader",
    "comparePositions(entry, position) !== 0",
    "false",
    "cluster/omissions",
  ],
  "stream: second producer": ["history/page-reader", "second === undefined", "true", "cluster/omissions"],
  "stream: one producer only with a count": ["history/page-reader", "(isCounted ?", "(true ?", "cluster/omissions"],
  "statement: later entries lead to the proof": [
    "history/statement",
    "balance.checkClosingBalance(closing.height, closing.balanceMinorUnits);",
    "",
    "cluster/omissions",
  ],
  "stream: closing balance": ["history/balances", "this.minorUnits !== expected", "false", "cluster/omissions"],
};

export const mutations = new Map(
  Object.entries(rows).map(([name, [module, original, replacement, testFile]]): [string, Mutation] => [
    name,
    { module, original, replacement, testFile },
  ]),
);
