openapi: 3.1.0
info:
  title: proofledger HTTP API
  version: "1"
  description: |
    Every node serves the `node` endpoints at its `http_address`; producers and archives add the `client` endpoints.
    Except for `getHandovers` and `getDiagnosis`, the `client` endpoints need a token and, from another machine, TLS
    (docs/operate/access-control.md). Transactions are signed, and only a verified receipt or proof
    is evidence: every other field is one node's claim. For bulk load, use docs/reference/client-protocol.md.

    Amounts and nonces are decimal strings, as is every 64-bit integer inside a transaction, receipt or proof. Errors
    are problem details whose `retryable` says whether the same request may succeed later. No error shows non-payment,
    so retry with the same key or nonce only.
  license: {name: Apache-2.0, identifier: Apache-2.0}
servers:
  - url: "{scheme}://{address}"
    description: Any node. Use `http` only on loopback, or for the endpoints that need no token.
    variables:
      scheme: {enum: [https, http], default: https}
      address: {default: "127.0.0.1:8700", description: The node's `http_address`.}
security:
  - token: []
tags:
  - {name: client, description: Producers and archives}
  - {name: node, description: All nodes}

paths:
  /v1/transactions:
    post:
      tags: [client]
      operationId: submitTransaction
      summary: Submit one signed transaction
      description: |
        Idempotent by sender and nonce or attempt, at any producer and any later time. The same operation, even if signed
        with another expiry height, gets the original outcome. A business failure such as `insufficient_funds` is a final
        outcome, so check `outcome` in a response with status 200.

        With a `payment`, a final result is that of `getPayment`: it describes the id's last attempt, which may differ
        from the submitted one.
      parameters:
        - {$ref: "#/components/parameters/KnownBlock"}
        - {$ref: "#/components/parameters/Wait"}
        - {$ref: "#/components/parameters/SubmitTimeout"}
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Transaction"}
      responses:
        "200":
          description: The status is `final`.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/TransactionStatus"}
        "202":
          description: The status is `pending`, or `unknown` after the timeout.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/TransactionStatus"}
        "400":
          $ref: "#/components/responses/Problem"
          description: >-
            `json_invalid` or `parameter_invalid`. The detail names the field.
        "409":
          $ref: "#/components/responses/Problem"
          description: >-
            `idempotency_conflict` or `nonce_conflict`: a different operation used the id or nonce. The problem has its
            `receipt`. Or `chain_mismatch`.
        "422":
          $ref: "#/components/responses/Problem"
          description: >-
            `signature_invalid`, `unknown_sender`, `wrong_key`, `expired`, `invalid_fields`, `not_authorized`,
            `attempt_not_open`, `wrong_generation`, `import_required` or `format_not_accepted`. `unknown_sender`,
            `wrong_key`, `attempt_not_open` and `import_required` are retryable, but a retry helps only after another
            transaction has changed the account.
        "429":
          $ref: "#/components/responses/Problem"
          description: >-
            `overloaded` or `nonce_ranges_full`, with `retry_after_ms`.
        "503":
          $ref: "#/components/responses/Problem"
          description: >-
            `not_ready` or `awaiting_finality`, with `retry_after_ms`.
        default: {$ref: "#/components/responses/CommonProblem"}

  /v1/transactions/batch:
    post:
      tags: [client]
      operationId: submitBatch
      summary: Submit up to 15,000 signed transactions
      description: |
        Rows succeed or fail separately, and are idempotent like single submissions. They need not execute in order.
        A malformed row fails the whole request before anything is submitted. A row that the producer has no capacity
        for waits until the timeout, and is then `refused` as `overloaded`.
      parameters:
        - {$ref: "#/components/parameters/KnownBlock"}
        - {$ref: "#/components/parameters/Wait"}
        - {$ref: "#/components/parameters/SubmitTimeout"}
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/BatchRequest"}
      responses:
        "200":
          description: One result for each row, in order.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/BatchResponse"}
        "400":
          $ref: "#/components/responses/Problem"
          description: >-
            `json_invalid` or `parameter_invalid`. The detail names the field.
        "413":
          $ref: "#/components/responses/Problem"
          description: >-
            `batch_too_large` or `body_too_large`: over 15,000 rows or 16 MiB. No row was processed.
        default: {$ref: "#/components/responses/CommonProblem"}

  /v1/transactions/status:
    post:
      tags: [client]
      operationId: getTransactionStatuses
      summary: Look up the status of up to 15,000 nonces
      description: |
        Each row is answered like a single look-up. A `final` or `conflict` row has its `transaction`.
      parameters:
        - {$ref: "#/components/parameters/AllowStale"}
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/StatusRequest"}
      responses:
        "200":
          description: One result for each row, in order.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/BatchResponse"}
        "400":
          $ref: "#/components/responses/Problem"
          description: >-
            `json_invalid` or `parameter_invalid`. The detail names the field.
        "413":
          $ref: "#/components/responses/Problem"
          description: >-
            `batch_too_large` or `body_too_large`: over 15,000 rows or 16 MiB, or more rows than the token's query
            quota admits before the request times out. No row was processed.
        "503":
          $ref: "#/components/responses/Problem"
          description: >-
            `not_ready`, `index_lagging`, `unavailable` or `timeout`. Another producer may answer.
        default: {$ref: "#/components/responses/CommonProblem"}

  /v1/transactions/{sender}/{nonce}:
    get:
      tags: [client]
      operationId: getTransaction
      summary: Look up the status of a nonce
      description: |
        `expired` needs `expiry_height`. `conflict` needs `recipient`, `amount` and `reference`, which go together.
      parameters:
        - {$ref: "#/components/parameters/AllowStale"}
        - {name: sender, in: path, required: true, schema: {$ref: "#/components/schemas/AccountName"}}
        - {name: nonce, in: path, required: true, schema: {$ref: "#/components/schemas/Uint64"}}
        - {name: expiry_height, in: query, schema: {$ref: "#/components/schemas/Uint64"}}
        - {name: recipient, in: query, schema: {$ref: "#/components/schemas/AccountName"}}
        - {name: amount, in: query, schema: {$ref: "#/components/schemas/Uint64"}}
        - {name: reference, in: query, schema: {$ref: "#/components/schemas/Reference"}}
      responses:
        "200":
          description: Any status, including `unknown`. `final` and `conflict` have a `receipt`.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/TransactionStatus"}
        "400":
          $ref: "#/components/responses/Problem"
          description: >-
            `parameter_invalid`.
        "503":
          $ref: "#/components/responses/Problem"
          description: >-
            `not_ready`, `index_lagging`, `unavailable` or `timeout`. Another producer may answer.
        default: {$ref: "#/components/responses/CommonProblem"}

  /v1/accounts/{account}/payment:
    get:
      tags: [client]
      operationId: getPayment
      summary: Look up a wallet's payment by its idempotency key or id
      description: |
        Pass exactly one of `key` and `id`. The result describes the id's last attempt, whether the wallet sent, cosigned
        or imported it. `conflict` needs `recipient`, `amount` and `reference`, which go together.
      parameters:
        - {$ref: "#/components/parameters/AllowStale"}
        - {name: account, in: path, required: true, schema: {$ref: "#/components/schemas/AccountName"}}
        - {name: key, in: query, schema: {$ref: "#/components/schemas/IdempotencyKey"},
           description: "Form-encoded, so a plus sign is `%2B`."}
        - {name: id, in: query, schema: {$ref: "#/components/schemas/PaymentId"}}
        - {name: recipient, in: query, schema: {$ref: "#/components/schemas/AccountName"}}
        - {name: amount, in: query, schema: {$ref: "#/components/schemas/Uint64"}}
        - {name: reference, in: query, schema: {$ref: "#/components/schemas/Reference"}}
        - {$ref: "#/components/parameters/Proof"}
      responses:
        "200":
          description: Any status but `expired`. A used id whose receipt is unreadable gets an error, never `unknown`.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/TransactionStatus"}
        "400":
          $ref: "#/components/responses/Problem"
          description: >-
            `parameter_invalid`.
        "404":
          $ref: "#/components/responses/Problem"
          description: >-
            `unknown_account`.
        "503":
          $ref: "#/components/responses/Problem"
          description: >-
            `not_ready`, `index_lagging`, `unavailable` or `timeout`. Another producer may answer.
        default: {$ref: "#/components/responses/CommonProblem"}

  /v1/payments/status:
    post:
      tags: [client]
      operationId: getPaymentStatuses
      summary: Look up the status of up to 15,000 keys or ids, of up to 1,024 wallets
      description: |
        Each row is answered like `getPayment`. A `final` or `conflict` row has its `transaction`.
      parameters:
        - {$ref: "#/components/parameters/AllowStale"}
        - {$ref: "#/components/parameters/Proof"}
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/PaymentsRequest"}
      responses:
        "200":
          description: One result for each row, in order.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/BatchResponse"}
        "400":
          $ref: "#/components/responses/Problem"
          description: >-
            `json_invalid` or `parameter_invalid`. The detail names the field.
        "404":
          $ref: "#/components/responses/Problem"
          description: >-
            `unknown_account`.
        "413":
          $ref: "#/components/responses/Problem"
          description: >-
            `batch_too_large` or `body_too_large`: too many rows or wallets, over 16 MiB, or more rows than the token's
            query quota admits before the request times out.
        "503":
          $ref: "#/components/responses/Problem"
          description: >-
            `not_ready`, `index_lagging`, `unavailable` or `timeout`. Another producer may answer.
        default: {$ref: "#/components/responses/CommonProblem"}

  /v1/accounts/{id}:
    get:
      tags: [client]
      operationId: getAccount
      summary: Read the pending and the final state of an account
      description: |
        The proof also shows non-payment: a nonce that is unused at or above a transaction's expiry height.
      parameters:
        - {$ref: "#/components/parameters/AllowStale"}
        - {$ref: "#/components/parameters/AccountId"}
        - name: first_nonce
          in: query
          description: The proof omits neither this nonce nor the next 1,024 used ranges. The default is 0.
          schema: {$ref: "#/components/schemas/Uint64"}
        - name: known_height
          in: query
          description: A height whose header the client has verified. A proof of that height comes without `finality`.
          schema: {$ref: "#/components/schemas/Uint64"}
      responses:
        "200":
          description: Both states, each with its height, and the proof of the final one.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/AccountReport"}
        "400":
          $ref: "#/components/responses/Problem"
          description: >-
            `parameter_invalid`.
        "404":
          $ref: "#/components/responses/Problem"
          description: >-
            `unknown_account`: the account does not exist in the finalized state. It is retryable, because a later
            block may open the account.
        "503":
          $ref: "#/components/responses/Problem"
          description: >-
            `not_ready`, `index_lagging`, `unavailable` or `timeout`. Another producer may answer.
        default: {$ref: "#/components/responses/CommonProblem"}

  /v1/registry:
    get:
      tags: [client]
      operationId: getRegistry
      summary: Prove the currencies, their supplies, the issuers and the compliance authorities
      parameters:
        - {$ref: "#/components/parameters/AllowStale"}
        - {$ref: "#/components/parameters/KnownBlock"}
        - name: challenge
          in: query
          description: 32 random bytes. The response is then a CertifiedHead, which shows that its block is current.
          schema: {type: string, pattern: "^[0-9a-f]{64}$"}
      responses:
        "200":
          description: The final registry and its proof. Every valid token may read it.
          content:
            application/json:
              schema:
                oneOf:
                  - {$ref: "#/components/schemas/FinalRegistryProof"}
                  - {$ref: "#/components/schemas/CertifiedHead"}
        default: {$ref: "#/components/responses/CommonProblem"}

  /v1/accounts/{id}/statement:
    get:
      tags: [client]
      operationId: getStatement
      summary: Read a page of an account statement
      description: |
        Lists, in ledger order, every final outcome that the account sent (failed transfers included), its credits,
        its opening, the transactions that it cosigned, and its freezes and registrar changes.
        Each end of the range is a height or a time. The default is the whole history.

        A block's ledger time is the highest `timestamp_ms` up to that block, so it never decreases. Adjacent ranges of
        time therefore share no block and omit none, and a closed range has the same blocks at every producer.
        Blocks whose timestamps later ones contradict by over a minute are dated between their neighbors. So that a
        closed range never changes, `closed` stays false for up to an hour after an outage (docs/use/http-api.md).
      parameters:
        - {$ref: "#/components/parameters/AllowStale"}
        - {$ref: "#/components/parameters/AccountId"}
        - {name: from_height, in: query, schema: {$ref: "#/components/schemas/Height"},
           description: "Inclusive."}
        - {name: to_height, in: query, schema: {$ref: "#/components/schemas/Height"},
           description: "Inclusive."}
        - {name: from_time, in: query, schema: {$ref: "#/components/schemas/Time"},
           description: "Inclusive."}
        - {name: before_time, in: query, schema: {$ref: "#/components/schemas/Time"},
           description: "Exclusive, so a date ends the range before that day."}
        - {name: through_date, in: query, schema: {type: string, format: date},
           description: "Inclusive: the range ends with that day, in UTC."}
        - {name: to_time, in: query, deprecated: true, schema: {$ref: "#/components/schemas/Time"},
           description: "The same as `before_time`."}
        - {name: order, in: query, schema: {enum: [ascending, descending], default: ascending},
           description: "`descending` lists the newest entry first."}
        - {name: cursor, in: query, schema: {type: string},
           description: "The `next_cursor` of the previous page, from any producer. Repeat the other parameters."}
        - {$ref: "#/components/parameters/Limit"}
      responses:
        "200":
          description: One page.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Statement"}
        "400":
          $ref: "#/components/responses/Problem"
          description: >-
            `parameter_invalid`, with `last_common_height` if a restore has invalidated `cursor`, or `invalid_query`.
        "404":
          $ref: "#/components/responses/Problem"
          description: >-
            `unknown_account`, or `not_found`: a height of the range is not final at this producer.
        "503":
          $ref: "#/components/responses/Problem"
          description: >-
            `not_ready`, `index_lagging`, `unavailable` or `timeout`. Another producer may answer.
        default: {$ref: "#/components/responses/CommonProblem"}

  /v1/outcomes:
    get:
      tags: [client]
      operationId: getOutcomes
      summary: Read the stream of final outcomes
      description: |
        Returns the outcomes from `cursor` on, in ledger order, without gaps or repeats. Pass `resume_cursor` to the next
        request, at any producer. If there is no outcome yet, the request waits for one until the timeout.
      parameters:
        - {$ref: "#/components/parameters/AllowStale"}
        - {name: cursor, in: query, schema: {$ref: "#/components/schemas/ResumeCursor"},
           description: "The default is the first outcome of the chain, `1-0`."}
        - {name: from_height, in: query, schema: {$ref: "#/components/schemas/Height"},
           description: "Starts a new stream at this block, instead of `cursor`."}
        - {name: to_height, in: query, schema: {$ref: "#/components/schemas/Height"},
           description: "Inclusive, and final. The stream ends when `next_cursor` is above it."}
        - {$ref: "#/components/parameters/KnownBlock"}
        - {name: account, in: query, schema: {$ref: "#/components/schemas/AccountName"},
           description: "Only the outcomes that are on the statement of this account."}
        - {name: receipts, in: query, schema: {type: boolean, default: false},
           description: "Adds the receipts, those of credits too. A page then has at most 1,024 outcomes."}
        - {$ref: "#/components/parameters/Limit"}
        - {name: timeout_ms, in: query, schema: {type: integer, minimum: 0, maximum: 25000, default: 0}}
      responses:
        "200":
          description: One page, which is empty only if the stream has reached `finalized_height` or `to_height`.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/OutcomePage"}
        "400":
          $ref: "#/components/responses/Problem"
          description: >-
            `parameter_invalid`, also if a restore of the cluster has replaced the block that `cursor` names, or may have
            replaced a block below a cursor that names none. A declared restore adds `last_common_height`.
        "404":
          $ref: "#/components/responses/Problem"
          description: >-
            `not_found`: the block that `cursor` names is not final at this node, or a restore has lost it.
        "503":
          $ref: "#/components/responses/Problem"
          description: >-
            `not_ready`, `index_lagging`, `unavailable` or `timeout`. Another producer may answer.
        default: {$ref: "#/components/responses/CommonProblem"}

  /v1/outcomes/events:
    get:
      tags: [client]
      operationId: subscribeToOutcomes
      summary: Subscribe to final outcomes
      description: |
        Sends the outcomes from `cursor` on as server-sent events, in ledger order, without gaps or repeats, and then each
        new one when its block is released. Reconnect to any producer or replica with the last `id`.

        | Event | `id` | `data` |
        |---|---|---|
        | `outcomes` | The page's `resume_cursor` | An `OutcomePage` of at most 1,000 outcomes. The first comes at once. A page from the history may be empty. |
        | None, every 45 s | The cursor after the blocks without a selected outcome, if there are new ones | None |
        | `problem`, which ends the stream | None | The `Problem`: `unauthenticated` after a revocation, `not_ready` if the node falls behind, `overloaded` if another token needs the connection, or an error of a page |
      parameters:
        - {name: cursor, in: query, schema: {$ref: "#/components/schemas/ResumeCursor"},
           description: "The default is the first block that is not final at this node."}
        - {name: from_height, in: query, schema: {$ref: "#/components/schemas/Height"},
           description: "Starts a new stream at this block, instead of `cursor`."}
        - {name: Last-Event-ID, in: header, schema: {$ref: "#/components/schemas/ResumeCursor"},
           description: "Replaces `cursor` and `from_height`."}
        - {$ref: "#/components/parameters/KnownBlock"}
        - {name: account, in: query, schema: {$ref: "#/components/schemas/AccountName"},
           description: "Only the outcomes on the statement of this account. The default is all accounts of the token."}
        - {name: receipts, in: query, schema: {type: boolean, default: false},
           description: "Adds the receipts, those of credits too."}
      responses:
        "200":
          description: The events. The node closes the connection if the client leaves one unread for 30 s.
          content:
            text/event-stream:
              schema: {type: string}
        "400":
          $ref: "#/components/responses/Problem"
          description: >-
            `parameter_invalid`, also for a cursor that a restore has invalidated, as in `getOutcomes`.
        "404":
          $ref: "#/components/responses/Problem"
          description: >-
            `not_found`: the block that `cursor` names is not final at this node, or a restore has lost it.
        "503":
          $ref: "#/components/responses/Problem"
          description: >-
            `not_ready`, `overloaded`, `index_lagging`, `unavailable` or `timeout`. Another node may answer.
        default: {$ref: "#/components/responses/CommonProblem"}

  /v1/blocks/{height}/outcomes:
    get:
      tags: [client]
      operationId: getBlockOutcomes
      summary: Read a page of the outcomes of a final block
      description: |
        Transactions that consumed no nonce, such as duplicates, are not listed.
      parameters:
        - {$ref: "#/components/parameters/AllowStale"}
        - {name: height, in: path, required: true, schema: {$ref: "#/components/schemas/Height"}}
        - {name: offset, in: query, schema: {$ref: "#/components/schemas/Uint32"},
           description: "The first index. The default is 0."}
        - {$ref: "#/components/parameters/Limit"}
      responses:
        "200":
          description: One page.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/BlockOutcomePage"}
        "400":
          $ref: "#/components/responses/Problem"
          description: >-
            `parameter_invalid`.
        "404":
          $ref: "#/components/responses/Problem"
          description: >-
            `not_found`: the height is not final at this producer.
        "503":
          $ref: "#/components/responses/Problem"
          description: >-
            `not_ready`, `index_lagging`, `unavailable` or `timeout`. Another producer may answer.
        default: {$ref: "#/components/responses/CommonProblem"}

  /v1/headers:
    get:
      tags: [client]
      operationId: getHeaders
      summary: Prove a range of final headers
      description: |
        The headers run from `from_height` to the first certificate at or above `to_height`. They end earlier at the end of
        an epoch, or at the first certificate after 1,024 headers. Every valid token may read them.
      parameters:
        - {$ref: "#/components/parameters/AllowStale"}
        - {name: from_height, in: query, required: true, schema: {$ref: "#/components/schemas/Height"}}
        - {name: to_height, in: query, schema: {$ref: "#/components/schemas/Height"},
           description: "Inclusive. The default is `from_height`."}
      responses:
        "200":
          description: Consecutive headers, and the certificate of the last one.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/FinalityProof"}
        "400":
          $ref: "#/components/responses/Problem"
          description: >-
            `parameter_invalid` or `invalid_query`.
        "404":
          $ref: "#/components/responses/Problem"
          description: >-
            `not_found`: `to_height` is not final at this producer.
        default: {$ref: "#/components/responses/CommonProblem"}

  /v1/conflicts:
    post:
      tags: [client]
      operationId: reportConflict
      summary: Report verified headers that the running chain lacks
      description: The report can raise an alert for the operator. It never reaches consensus.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [finality]
              additionalProperties: false
              properties:
                finality: {$ref: "#/components/schemas/FinalityProof"}
      responses:
        "202":
          description: The producer will check the proof.
          content:
            application/json:
              schema: {type: object}
        "400":
          $ref: "#/components/responses/Problem"
          description: >-
            `json_invalid`.
        default: {$ref: "#/components/responses/CommonProblem"}

  /v1/handovers:
    get:
      tags: [client]
      operationId: getHandovers
      summary: Read a page of the hand-overs between epochs
      description: It fails with 503 `unavailable` until the node has fetched a corrupt hand-over again.
      security: []
      parameters:
        - {name: first_epoch, in: query, schema: {$ref: "#/components/schemas/Uint64"},
           description: "The epoch that the first hand-over ends. The default is 0."}
      responses:
        "200":
          description: Consecutive hand-overs; none after the last.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/HandoverPage"}
        "400":
          $ref: "#/components/responses/Problem"
          description: >-
            `parameter_invalid`.
        default: {$ref: "#/components/responses/CommonProblem"}

  /v1/diagnosis:
    get:
      tags: [client]
      operationId: getDiagnosis
      summary: Read what `proofledger diagnose` says when it asks only this producer
      description: Unlike the command, it does not wait for a new block, so a loss of stake shows 3 s after the next ballot. A replica answers 404.
      security: []
      responses:
        "200":
          description: The state of the ledger. Causes come before their effects.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Diagnosis"}

  /v1/status:
    get:
      tags: [node]
      security: []
      operationId: getStatus
      summary: Read the node's identity, heights and counters
      responses:
        "200":
          description: One flat object.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Status"}

  /v1/blocks/{height}:
    get:
      tags: [node]
      security: []
      operationId: getBlock
      summary: Read a finalized header
      description: A holder that lags may serve headers above its `finalized_height`, which is that of its state.
      parameters:
        - {name: height, in: path, required: true, schema: {$ref: "#/components/schemas/Height"}}
        - {name: allow_stale, in: query, schema: {type: boolean},
           description: "If true, a node that is not serving answers from its disk too, and a validator above its `finalized_height`."}
      responses:
        "200":
          description: The header and its hash.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Block"}
        "400":
          $ref: "#/components/responses/Problem"
          description: >-
            `height_invalid`.
        "404":
          $ref: "#/components/responses/Problem"
          description: >-
            `not_found`: the height is not final at this node, or the node is a prover.
        "410":
          $ref: "#/components/responses/Problem"
          description: >-
            `pruned`: this node no longer keeps the header. Ask an archive.
        "503":
          $ref: "#/components/responses/Problem"
          description: >-
            `not_ready`, `overloaded`, or `unavailable` if the header is lost or damaged at this node.

  /healthz:
    get:
      tags: [node]
      security: []
      operationId: getHealth
      summary: Check that the node responds
      responses:
        "200":
          description: The protocol thread is running.
          content:
            text/plain:
              schema: {type: string}

  /servingz:
    get:
      tags: [node]
      security: []
      operationId: getServingState
      summary: Check that the node has caught up and answers clients
      responses:
        "200":
          description: The node is serving. A holder may still be restoring its history.
          content:
            text/plain:
              schema: {type: string}
        "503":
          $ref: "#/components/responses/Problem"
          description: >-
            `not_ready`.

  /readyz:
    get:
      tags: [node]
      security: []
      operationId: getReadiness
      summary: Check that the node is serving and has its history
      responses:
        "200":
          description: The node is ready.
          content:
            text/plain:
              schema: {type: string}
        "503":
          $ref: "#/components/responses/Problem"
          description: >-
            `not_ready`.

  /v1/absent-members:
    get:
      tags: [node]
      security: []
      operationId: listAbsentMembers
      summary: List the members that the producer does not hear from
      responses:
        "200":
          description: The stake by node name, such as `validator-7`. It is 0 for a holder or a prover.
          content:
            application/json:
              schema: {type: object, additionalProperties: {type: integer}}

  /v1/trace:
    get:
      tags: [node]
      security: []
      operationId: readTrace
      summary: Read the node's timing events, and have it record them for another 10 s
      parameters:
        - {name: first_index, in: query, schema: {type: integer, minimum: 0}}
      responses:
        "200":
          description: Up to 512 events, for the scripts in `bench/`. Their names and fields may change in any release.
          content:
            application/json:
              schema:
                type: object
                required: [time_us, first_index, events]
                properties:
                  time_us: {type: integer}
                  first_index: {type: integer}
                  events: {type: array, items: {type: array}}
        "400":
          $ref: "#/components/responses/Problem"
          description: >-
            `index_invalid`.

  /v1/members:
    get:
      tags: [node]
      security: []
      operationId: listMembers
      summary: List each member's version, and each validator's last vote, as a holder has seen them
      responses:
        "200":
          description: The holder's claims. A null stands for a value that it has not seen.
          content:
            application/json:
              schema:
                type: object
                required: [chain_id, epoch, release, time_ms, validators, servers]
                properties:
                  chain_id: {type: string}
                  epoch: {type: integer}
                  release: {type: string, description: "The active release, such as 0.3"}
                  time_ms: {type: integer, description: The holder's clock}
                  validators: {type: array, items: {$ref: "#/components/schemas/MemberStatus"}}
                  servers: {type: array, items: {$ref: "#/components/schemas/MemberStatus"}}

  /v1/standby:
    post:
      tags: [node]
      security: []
      operationId: startStandby
      summary: Make the release of a signed activation load the ledger state
      description: >-
        The body is a membership change with the governance signatures, which authorize the request. Repeat it until
        `ready` is true. `proofledger membership submit` does that.
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [delta, signatures]}
      responses:
        "200":
          description: The standby runs. It is ready once it has the current state.
          content:
            application/json:
              schema: {type: object, required: [ready], properties: {ready: {type: boolean}}}
        "400":
          $ref: "#/components/responses/Problem"
          description: >-
            `json_invalid`.
        "403":
          $ref: "#/components/responses/Problem"
          description: >-
            `governance_unauthorized`.
        "409":
          $ref: "#/components/responses/Problem"
          description: >-
            `epoch_mismatch`, `release_invalid`, `release_missing`, `release_failed`, `spawn_failed`, or `not_ready`
            while the release is being checked.

  /metrics/validators:
    get:
      tags: [node]
      security: []
      operationId: getValidatorMetrics
      summary: Read each validator's last vote, absence and participation from a holder
      responses:
        "200":
          description: The Prometheus text format.
          content:
            text/plain:
              schema: {type: string}

  /metrics:
    get:
      tags: [node]
      security: []
      operationId: getMetrics
      summary: Read the node's metrics
      responses:
        "200":
          description: The Prometheus text format. Names begin with `proofledger_`.
          content:
            text/plain:
              schema: {type: string}

components:
  securitySchemes:
    token:
      type: http
      scheme: bearer
      description: From `proofledger token issue`. A development cluster admits local programs without one.

  parameters:
    AccountId: {name: id, in: path, required: true, schema: {$ref: "#/components/schemas/AccountName"}}
    AllowStale:
      name: allow_stale
      in: query
      description: Answers from this node's last final state, which may be old, also during a halt.
      schema: {type: boolean, default: false}
    KnownBlock:
      name: known_block
      in: query
      description: >-
        HEIGHT-HASH_PREFIX of a final block that the client has seen. If the producer has another final header at that
        height, it does nothing and responds with 409 `chain_mismatch`.
        Until that height is final there, a submission gets 404 `not_found`. Every endpoint that needs a token accepts it.
      schema: {type: string, pattern: "^[0-9]+-[0-9a-f]{16}$"}
    Proof:
      name: proof
      in: query
      description: Adds an id proof for every id. Otherwise only failed ones have it.
      schema: {type: boolean, default: false}
    Limit: {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 10000, default: 100}}
    Wait:
      name: wait
      in: query
      description: Respond once every transaction is pending, or only once every one is final.
      schema: {enum: [pending, final], default: pending}
    SubmitTimeout:
      name: timeout_ms
      in: query
      description: After this time, the response has the last known state.
      schema: {type: integer, minimum: 0, maximum: 25000, default: 10000}

  responses:
    CommonProblem:
      description: >-
        An error that depends on the deployment or its load: 401 `unauthenticated` or `token_not_received`, 403 `forbidden` or `tls_required`,
        409 `chain_mismatch`, 410 `pruned` (the detail
        names the archives to ask), 429 `overloaded` or `quota_exceeded`, or a violated limit of the HTTP server.
        422 `answer_too_large` replaces a response of over 128 MiB: send the same rows in smaller requests.
        A batch instead keeps its row results, with a retryable `not_ready` for each receipt that does not fit.
      content:
        application/problem+json:
          schema: {$ref: "#/components/schemas/Problem"}
    Problem:
      description: An error.
      content:
        application/problem+json:
          schema: {$ref: "#/components/schemas/Problem"}

  schemas:
    Uint32: {type: integer, minimum: 0, maximum: 4294967295}
    Uint64: {type: string, pattern: "^[0-9]+$", description: A decimal integer below 2^64.}
    Height: {type: integer, minimum: 0}
    Bytes32: {type: string, pattern: "^[0-9a-fA-F]{64}$", description: A hash or an Ed25519 public key.}
    Currency: {type: string, pattern: "^[A-Z]{3}$", description: An ISO 4217 code.}
    Reference: {type: string, pattern: "^[0-9a-fA-F]{32}$"}
    AccountName:
      description: An account id, or an address such as `pl-0000000042-1135`.
      anyOf: [{$ref: "#/components/schemas/Uint32"}, {type: string, pattern: "^(pl-[0-9]{10}-[0-9]{4}|[0-9]+)$"}]
    PossiblyStale: {const: true, description: Only in the response to `allow_stale`. Later blocks may be final.}
    IdempotencyKey: {type: string, minLength: 1, maxLength: 255}
    PaymentId: {type: string, pattern: "^[0-9a-fA-F]{56}$", description: docs/reference/formats.md derives it from a key.}
    Attempt: {type: integer, minimum: 0, maximum: 65535}
    AttemptState: {enum: [applied, failed, cancelled]}
    PaymentAttempt:
      type: object
      required: [id, attempt]
      additionalProperties: false
      properties:
        id: {$ref: "#/components/schemas/PaymentId"}
        attempt: {$ref: "#/components/schemas/Attempt"}
    Time:
      description: A UTC date, or a UTC date and time with optional milliseconds.
      type: string
      pattern: "^[0-9]{4}-[0-9]{2}-[0-9]{2}(T[0-9]{2}:[0-9]{2}:[0-9]{2}([.][0-9]{3})?(Z|[+]00:00))?$"
    ResumeCursor:
      type: string
      pattern: "^[0-9]+-[0-9]+(-[0-9a-f]{16})?(-g[0-9]+)?(-l[0-9]+)?$"
      description: >-
        HEIGHT-INDEX of the next outcome to read, the `hash_prefix` of the last block that begins before it, and the
        generation and the lowest `lock_height` of all generations, each unless it is 0.
    Diagnosis:
      type: object
      required: [state, summary, findings, missing_validators]
      properties:
        state: {enum: [healthy, degraded, stalled]}
        summary: {type: string}
        findings:
          type: array
          items:
            type: object
            required: [code, message, nodes]
            properties: {code: {type: string}, message: {type: string}, nodes: {type: array, items: {type: string}}}
        missing_validators:
          type: array
          items:
            type: object
            required: [name, stake, percent]
            properties: {name: {type: string}, stake: {$ref: "#/components/schemas/Uint64"}, percent: {type: number}}
    Outcome:
      enum: [applied, insufficient_funds, unknown_recipient, currency_mismatch, not_registrar, unknown_currency,
             account_limit_reached, sender_frozen, recipient_frozen, unknown_account, wrong_cosigner_key, not_issuer,
             supply_limit_reached, not_compliance_authority, unchanged, aborted, cancelled, cosigner_id_used,
             import_required, format_not_accepted, reservation_limit_reached, unknown_reservation, not_resolver,
             reservation_captured, reservation_voided, reservation_expired, not_recovery_account, recovery_not_requested,
             recovery_delay_pending, hot_key_limit_reached]
    Transaction:
      description: |
        docs/internals/ledger.md defines the signed bytes. Format 1 has `nonce`, and no `format`, `generation`, `payment`, `approvals` or
        `expiry_time_ms`. Format 2 has `generation`, exactly one of `nonce` and `payment`, and a `currency` with each amount.
      type: object
      required: [sender, expiry_height, operation, public_key, signature]
      additionalProperties: false
      properties:
        format: {const: 2}
        generation: {$ref: "#/components/schemas/Uint64"}
        payment: {$ref: "#/components/schemas/PaymentAttempt"}
        expiry_time_ms: {$ref: "#/components/schemas/Uint64"}
        sender: {$ref: "#/components/schemas/Uint32"}
        nonce: {$ref: "#/components/schemas/Uint64"}
        expiry_height: {$ref: "#/components/schemas/Uint64"}
        operation: {$ref: "#/components/schemas/Operation"}
        public_key: {$ref: "#/components/schemas/Bytes32"}
        signature: {type: string, pattern: "^[0-9a-fA-F]{128}$"}
        approvals: {type: array, maxItems: 32, items: {$ref: "#/components/schemas/Approval"}}
    Operation:
      oneOf:
        - {$ref: "#/components/schemas/Transfer"}
        - {$ref: "#/components/schemas/OpenAccount"}
        - {$ref: "#/components/schemas/RotateKey"}
        - {$ref: "#/components/schemas/CancelNonces"}
        - {$ref: "#/components/schemas/ChangeMembership"}
        - {$ref: "#/components/schemas/SaltAccounts"}
        - {$ref: "#/components/schemas/AtomicTransfer"}
        - {$ref: "#/components/schemas/Issue"}
        - {$ref: "#/components/schemas/Redeem"}
        - {$ref: "#/components/schemas/SetFrozen"}
        - {$ref: "#/components/schemas/ChangeRegistry"}
        - {$ref: "#/components/schemas/IdMaintenance"}
        - {$ref: "#/components/schemas/ImportIds"}
        - {$ref: "#/components/schemas/Reserve"}
        - {$ref: "#/components/schemas/CaptureReservation"}
        - {$ref: "#/components/schemas/ReleaseReservation"}
        - {$ref: "#/components/schemas/SetRecovery"}
        - {$ref: "#/components/schemas/ReplaceLostKey"}
        - {$ref: "#/components/schemas/CancelRecovery"}
        - {$ref: "#/components/schemas/OpenRecoverableAccount"}
        - {$ref: "#/components/schemas/SetSigners"}
    Reserve:
      description: Withholds `amount` for 1 ms to 366 days. It needs a `payment`, whose id names the reservation (docs/use/reservations.md).
      type: object
      required: [kind, recipient, resolver, amount, valid_for_ms, reference, currency]
      additionalProperties: false
      properties:
        kind: {const: reserve}
        recipient: {$ref: "#/components/schemas/Uint32"}
        resolver: {$ref: "#/components/schemas/Uint32"}
        amount: {$ref: "#/components/schemas/Uint64"}
        valid_for_ms: {$ref: "#/components/schemas/Uint64"}
        reference: {$ref: "#/components/schemas/Reference"}
        currency: {$ref: "#/components/schemas/Currency"}
    Reservation:
      description: The fields of an applied reserve, with its payment id and its sender.
      type: object
      required: [id, payer, recipient, resolver, amount, reference, currency]
      additionalProperties: false
      properties:
        id: {$ref: "#/components/schemas/PaymentId"}
        payer: {$ref: "#/components/schemas/Uint32"}
        recipient: {$ref: "#/components/schemas/Uint32"}
        resolver: {$ref: "#/components/schemas/Uint32"}
        amount: {$ref: "#/components/schemas/Uint64"}
        reference: {$ref: "#/components/schemas/Reference"}
        currency: {$ref: "#/components/schemas/Currency"}
    CaptureReservation:
      description: Pays `amount` to the recipient, releases the remainder, and applies `legs` as an atomic transfer does. The sender must be the resolver.
      type: object
      required: [kind, reservation, amount, legs, cosignatures]
      additionalProperties: false
      properties:
        kind: {const: capture_reservation}
        reservation: {$ref: "#/components/schemas/Reservation"}
        amount: {$ref: "#/components/schemas/Uint64"}
        legs: {type: array, maxItems: 15, items: {$ref: "#/components/schemas/Leg"}}
        cosignatures: {type: array, maxItems: 16, items: {$ref: "#/components/schemas/Cosignature"}}
    ReleaseReservation:
      description: The sender of a void must be the resolver. The leader sends each expiry, with the payer as its sender.
      type: object
      required: [kind, reservation]
      additionalProperties: false
      properties:
        kind: {enum: [void_reservation, expire_reservation]}
        reservation: {$ref: "#/components/schemas/Reservation"}
    SetRecovery:
      description: Names or, without `policy`, removes the sender's recovery account (docs/use/key-recovery.md).
      type: object
      required: [kind]
      additionalProperties: false
      properties:
        kind: {const: set_recovery}
        policy: {$ref: "#/components/schemas/RecoveryPolicy"}
    ReplaceLostKey:
      description: The sender must be the recovery account of `account_id`.
      type: object
      required: [kind, account_id, new_key]
      additionalProperties: false
      properties:
        kind: {enum: [request_recovery, complete_recovery]}
        account_id: {$ref: "#/components/schemas/Uint32"}
        new_key: {$ref: "#/components/schemas/Bytes32"}
    CancelRecovery:
      description: The sender must be `account_id` or its recovery account.
      type: object
      required: [kind, account_id]
      additionalProperties: false
      properties:
        kind: {const: cancel_recovery}
        account_id: {$ref: "#/components/schemas/Uint32"}
    OpenRecoverableAccount:
      type: object
      required: [kind, owner_key, currency, policy]
      additionalProperties: false
      properties:
        kind: {const: open_recoverable_account}
        owner_key: {$ref: "#/components/schemas/Bytes32"}
        currency: {$ref: "#/components/schemas/Currency"}
        policy: {$ref: "#/components/schemas/RecoveryPolicy"}
    RecoveryPolicy:
      description: "`delay_ms` is 1 ms to 366 days, and `delay_block_count` at least 1."
      type: object
      required: [recovery_account, delay_ms, delay_block_count]
      additionalProperties: false
      properties:
        recovery_account: {$ref: "#/components/schemas/Uint32"}
        delay_ms: {$ref: "#/components/schemas/Uint64"}
        delay_block_count: {$ref: "#/components/schemas/Uint32"}
    RecoveryRequest:
      description: A later generation voids it. It is due at `due_time_ms` plus the status' `recovery_time_offset_ms`.
      type: object
      required: [new_key, generation, due_time_ms, due_height]
      additionalProperties: false
      properties:
        new_key: {$ref: "#/components/schemas/Bytes32"}
        generation: {$ref: "#/components/schemas/Uint64"}
        due_time_ms: {$ref: "#/components/schemas/Uint64"}
        due_height: {$ref: "#/components/schemas/Uint64"}
    RecoveryState:
      type: object
      required: [policy]
      additionalProperties: false
      properties:
        policy: {$ref: "#/components/schemas/RecoveryPolicy"}
        request: {$ref: "#/components/schemas/RecoveryRequest"}
    SetSigners:
      description: Replaces the sender's signers, and its key, which becomes the hot key (docs/use/signers.md). A policy without keys removes them.
      type: object
      required: [kind, policy, new_key]
      additionalProperties: false
      properties:
        kind: {const: set_signers}
        policy: {$ref: "#/components/schemas/SignerPolicy"}
        new_key: {$ref: "#/components/schemas/Bytes32"}
    SignerPolicy:
      description: The keys ascend. Without a hot key, its limit and period are 0.
      type: object
      required: [keys, threshold, hot_key_limit, hot_key_period_ms]
      additionalProperties: false
      properties:
        keys: {type: array, maxItems: 16, items: {$ref: "#/components/schemas/Bytes32"}}
        threshold: {$ref: "#/components/schemas/Uint32"}
        hot_key_limit: {$ref: "#/components/schemas/Uint64"}
        hot_key_period_ms: {$ref: "#/components/schemas/Uint64"}
    SignerState:
      description: The hot key has paid `spent_amount` in the period from `period_start_ms`.
      type: object
      required: [policy, period_start_ms, spent_amount]
      additionalProperties: false
      properties:
        policy: {$ref: "#/components/schemas/SignerPolicy"}
        period_start_ms: {$ref: "#/components/schemas/Uint64"}
        spent_amount: {$ref: "#/components/schemas/Uint64"}
    AccountControls:
      description: Absent if the account has neither.
      type: object
      additionalProperties: false
      properties:
        signers: {$ref: "#/components/schemas/SignerState"}
        recovery: {$ref: "#/components/schemas/RecoveryState"}
    Approval:
      description: The consent of one of the signers of the sender or of a cosigner. docs/reference/formats.md defines its message.
      type: object
      required: [account_id, expiry_time_ms, public_key, signature]
      additionalProperties: false
      properties:
        account_id: {$ref: "#/components/schemas/Uint32"}
        expiry_time_ms: {$ref: "#/components/schemas/Uint64"}
        public_key: {$ref: "#/components/schemas/Bytes32"}
        signature: {type: string, pattern: "^[0-9a-fA-F]{128}$"}
    IdMaintenance:
      description: Fails the transaction's attempt, cancels its id, or advances the sender's mode.
      type: object
      required: [kind]
      additionalProperties: false
      properties:
        kind: {enum: [abort_attempt, cancel_id, begin_import, enable_ids, enable_entry_count]}
    ImportIds:
      description: Uses attempt 0 of each id.
      type: object
      required: [kind, ids]
      additionalProperties: false
      properties:
        kind: {const: import_ids}
        ids: {type: array, maxItems: 256, items: {$ref: "#/components/schemas/ImportedId"}}
    ImportedId:
      description: The id becomes applied if it has an `original`, and otherwise cancelled.
      type: object
      required: [id]
      additionalProperties: false
      properties:
        id: {$ref: "#/components/schemas/PaymentId"}
        original: {$ref: "#/components/schemas/OriginalTransaction"}
    OriginalTransaction:
      type: object
      required: [sender, nonce]
      additionalProperties: false
      properties:
        sender: {$ref: "#/components/schemas/Uint32"}
        nonce: {$ref: "#/components/schemas/Uint64"}
    AtomicTransfer:
      description: Applies all legs in order, or none. Each debited account other than the sender cosigns, by ascending id.
      type: object
      required: [kind, legs, reference, cosignatures]
      additionalProperties: false
      properties:
        kind: {const: atomic_transfer}
        legs: {type: array, maxItems: 16, items: {$ref: "#/components/schemas/Leg"}}
        reference: {$ref: "#/components/schemas/Reference"}
        cosignatures: {type: array, maxItems: 16, items: {$ref: "#/components/schemas/Cosignature"}}
    Leg:
      type: object
      required: [sender, recipient, amount]
      additionalProperties: false
      properties:
        sender: {$ref: "#/components/schemas/Uint32"}
        recipient: {$ref: "#/components/schemas/Uint32"}
        amount: {$ref: "#/components/schemas/Uint64"}
        currency: {$ref: "#/components/schemas/Currency"}
    Cosignature:
      type: object
      required: [account_id, public_key, signature]
      additionalProperties: false
      properties:
        account_id: {$ref: "#/components/schemas/Uint32"}
        public_key: {$ref: "#/components/schemas/Bytes32"}
        signature: {type: string, pattern: "^[0-9a-fA-F]{128}$"}
        payment: {$ref: "#/components/schemas/PaymentAttempt"}
    Issue:
      description: The sender must be an issuer of the recipient's currency.
      type: object
      required: [kind, recipient, amount, reference]
      additionalProperties: false
      properties:
        kind: {const: issue}
        recipient: {$ref: "#/components/schemas/Uint32"}
        amount: {$ref: "#/components/schemas/Uint64"}
        reference: {$ref: "#/components/schemas/Reference"}
        cosignatures: {type: array, maxItems: 16, items: {$ref: "#/components/schemas/Cosignature"}}
        currency: {$ref: "#/components/schemas/Currency"}
    Redeem:
      description: The sender must be an issuer of the account's currency. The account cosigns, unless it is the sender.
      type: object
      required: [kind, account_id, amount, reference, cosignatures]
      additionalProperties: false
      properties:
        kind: {const: redeem}
        account_id: {$ref: "#/components/schemas/Uint32"}
        amount: {$ref: "#/components/schemas/Uint64"}
        reference: {$ref: "#/components/schemas/Reference"}
        cosignatures: {type: array, maxItems: 16, items: {$ref: "#/components/schemas/Cosignature"}}
        currency: {$ref: "#/components/schemas/Currency"}
    SetFrozen:
      description: The sender must be a compliance authority.
      type: object
      required: [kind, account_id, is_frozen, reference]
      additionalProperties: false
      properties:
        kind: {const: set_frozen}
        account_id: {$ref: "#/components/schemas/Uint32"}
        is_frozen: {type: boolean}
        reference: {$ref: "#/components/schemas/Reference"}
    ChangeRegistry:
      description: docs/internals/ledger.md has the rules.
      type: object
      required: [kind, delta, signatures]
      additionalProperties: false
      properties:
        kind: {const: change_registry}
        delta: {$ref: "#/components/schemas/RegistryDelta"}
        signatures: {type: array, maxItems: 64, items: {$ref: "#/components/schemas/GovernanceSignature"}}
    RegistryDelta:
      type: object
      required: [epoch, sequence, currencies, grants, revocations]
      additionalProperties: false
      properties:
        epoch: {$ref: "#/components/schemas/Uint64"}
        sequence: {$ref: "#/components/schemas/Uint64"}
        currencies: {type: array, maxItems: 64, items: {$ref: "#/components/schemas/NewCurrency"}}
        grants: {type: array, maxItems: 64, items: {$ref: "#/components/schemas/RoleAssignment"}}
        revocations: {type: array, maxItems: 64, items: {$ref: "#/components/schemas/RoleAssignment"}}
    NewCurrency:
      type: object
      required: [code, decimal_count]
      additionalProperties: false
      properties:
        code: {$ref: "#/components/schemas/Currency"}
        decimal_count: {type: integer, minimum: 0, maximum: 18}
    RoleAssignment:
      description: Only an issuer has a currency. A role of the id 4294967295 means that payments are suspended.
      type: object
      required: [role, account_id]
      additionalProperties: false
      properties:
        role: {enum: [issuer, compliance_authority, registrar]}
        account_id: {$ref: "#/components/schemas/Uint32"}
        currency: {$ref: "#/components/schemas/Currency"}
    CurrencySupply:
      type: object
      required: [code, decimal_count, supply]
      additionalProperties: false
      properties:
        code: {$ref: "#/components/schemas/Currency"}
        decimal_count: {type: integer, minimum: 0, maximum: 18}
        supply: {$ref: "#/components/schemas/Uint64"}
    Registry:
      type: object
      required: [sequence, currencies, roles]
      additionalProperties: false
      properties:
        sequence: {$ref: "#/components/schemas/Uint64"}
        currencies: {type: array, items: {$ref: "#/components/schemas/CurrencySupply"}}
        roles: {type: array, items: {$ref: "#/components/schemas/RoleAssignment"}}
        generations: {type: array, items: {$ref: "#/components/schemas/Generation"}}
    Generation:
      description: >-
        A declared restore. Blocks above `lock_height` may have been replaced. The `retired_account_count` accounts from
        `first_retired_account` on are never paid again. No account is opened while the last generation has
        `suspends_openings`.
      type: object
      required: [number, lock_height, lock_header_hash, first_retired_account, retired_account_count, suspends_openings,
                 keeps_certificates]
      additionalProperties: false
      properties:
        number: {$ref: "#/components/schemas/Uint64"}
        lock_height: {$ref: "#/components/schemas/Uint64"}
        lock_header_hash: {$ref: "#/components/schemas/Bytes32"}
        first_retired_account: {type: integer, minimum: 0, maximum: 4294967295}
        retired_account_count: {type: integer, minimum: 0, maximum: 4294967295}
        suspends_openings: {type: boolean}
        keeps_certificates:
          type: boolean
          description: The chain was running at the draft, so surviving blocks above the lock have their earlier certificates.
    RegistryProof:
      type: object
      required: [registry, account_count, tree_root]
      additionalProperties: false
      properties:
        registry: {$ref: "#/components/schemas/Registry"}
        account_count: {$ref: "#/components/schemas/Uint32"}
        tree_root: {$ref: "#/components/schemas/Bytes32"}
    FinalRegistryProof:
      description: Proves the registry against the state root of the first header.
      type: object
      required: [proof, finality]
      additionalProperties: false
      properties:
        possibly_stale: {$ref: "#/components/schemas/PossiblyStale"}
        proof: {$ref: "#/components/schemas/RegistryProof"}
        finality: {$ref: "#/components/schemas/FinalityProof"}
    CertifiedHead:
      description: A registry whose block a read quorum of holders has certified as current (docs/reference/formats.md).
      type: object
      required: [registry, certificate, ancestors]
      additionalProperties: false
      properties:
        registry: {$ref: "#/components/schemas/FinalRegistryProof"}
        certificate:
          type: object
          required: [challenge_count, challenge_index, siblings, heads]
          additionalProperties: false
          properties:
            challenge_count: {$ref: "#/components/schemas/Uint32"}
            challenge_index: {$ref: "#/components/schemas/Uint32"}
            siblings: {type: array, items: {$ref: "#/components/schemas/Bytes32"}}
            heads:
              type: array
              items:
                type: object
                required: [holder_index, height, change_height, signature]
                additionalProperties: false
                properties:
                  holder_index: {$ref: "#/components/schemas/Uint32"}
                  height: {$ref: "#/components/schemas/Uint64"}
                  change_height: {$ref: "#/components/schemas/Uint64"}
                  signature: {type: string, pattern: "^[0-9a-f]{128}$"}
        ancestors: {type: array, items: {$ref: "#/components/schemas/Header"}}
    SaltAccounts:
      description: Changes the salts of up to 32 accounts. It requires a token for all accounts.
      type: object
      required: [kind, first_account, last_account]
      additionalProperties: false
      properties:
        kind: {const: salt_accounts}
        first_account: {$ref: "#/components/schemas/Uint32"}
        last_account: {$ref: "#/components/schemas/Uint32"}
    Transfer:
      description: The amount is in minor units.
      type: object
      required: [kind, recipient, amount, reference]
      additionalProperties: false
      properties:
        kind: {const: transfer}
        recipient: {$ref: "#/components/schemas/Uint32"}
        amount: {$ref: "#/components/schemas/Uint64"}
        reference: {$ref: "#/components/schemas/Reference"}
        currency: {$ref: "#/components/schemas/Currency"}
    OpenAccount:
      type: object
      required: [kind, owner_key, currency]
      additionalProperties: false
      properties:
        kind: {const: open_account}
        owner_key: {$ref: "#/components/schemas/Bytes32"}
        currency:
          type: string
          pattern: '^([\x00-\x7f]{3}|[0-9a-f]{6})$'
          description: An ISO 4217 code. A failed opening can have any 3 bytes, in hexadecimal unless they are ASCII.
    RotateKey:
      type: object
      required: [kind, new_key]
      additionalProperties: false
      properties:
        kind: {const: rotate_key}
        new_key: {$ref: "#/components/schemas/Bytes32"}
    CancelNonces:
      type: object
      required: [kind, last_nonce]
      additionalProperties: false
      properties:
        kind: {const: cancel_nonces}
        last_nonce: {$ref: "#/components/schemas/Uint64"}
    ChangeMembership:
      description: docs/operate/membership.md has the rules.
      type: object
      required: [kind, change]
      additionalProperties: false
      properties:
        kind: {const: change_membership}
        change: {$ref: "#/components/schemas/MembershipChange"}
    MembershipChange:
      type: object
      required: [delta, signatures]
      additionalProperties: false
      properties:
        delta: {$ref: "#/components/schemas/MembershipDelta"}
        signatures: {type: array, items: {$ref: "#/components/schemas/GovernanceSignature"}}
    GovernanceSignature:
      type: object
      required: [key_index, signature]
      additionalProperties: false
      properties:
        key_index: {$ref: "#/components/schemas/Uint32"}
        signature: {type: string, pattern: "^[0-9a-fA-F]{128}$"}
    MembershipDelta:
      type: object
      required: [epoch, validators, producers, provers]
      additionalProperties: false
      properties:
        epoch: {$ref: "#/components/schemas/Uint64"}
        validators: {type: array, items: {$ref: "#/components/schemas/SlotUpdate"}}
        producers: {type: array, items: {$ref: "#/components/schemas/SlotUpdate"}}
        provers: {type: array, items: {$ref: "#/components/schemas/SlotUpdate"}}
        custody_policy: {$ref: "#/components/schemas/CustodyPolicy"}
        governance: {$ref: "#/components/schemas/GovernanceUpdate"}
        aggregators: {type: array, items: {$ref: "#/components/schemas/SlotUpdate"}}
        release: {type: string, description: "The release that the next epoch runs, such as 0.4"}
    MemberStatus:
      type: object
      required: [name, version, ready_releases]
      additionalProperties: false
      description: Only validators have the other members.
      properties:
        name: {type: string}
        version: {type: [string, "null"], description: Of the running program}
        ready_releases: {type: array, items: {type: string}}
        stake: {type: string}
        is_online: {type: [boolean, "null"], description: It answers the latest ballots}
        last_vote_time_ms: {type: [integer, "null"], description: Up to 7 s later than the vote}
        absent_ms: {type: integer, description: Time since then in which the holder saw blocks become final}
        participation: {type: [number, "null"], description: Share of about the last day in which it voted}
    SlotUpdate:
      type: object
      required: [index]
      additionalProperties: false
      properties:
        index: {$ref: "#/components/schemas/Uint32"}
        member: {type: object, description: "As in the same list of the genesis file. Without it, the slot is vacated."}
    CustodyPolicy:
      type: object
      required: [signer_count_min, failure_domain_count_min, archive_count_min]
      additionalProperties: false
      properties:
        signer_count_min: {$ref: "#/components/schemas/Uint32"}
        failure_domain_count_min: {$ref: "#/components/schemas/Uint32"}
        archive_count_min: {$ref: "#/components/schemas/Uint32"}
    GovernanceUpdate:
      type: object
      required: [keys, threshold]
      additionalProperties: false
      properties:
        keys: {type: array, items: {$ref: "#/components/schemas/Bytes32"}}
        threshold: {$ref: "#/components/schemas/Uint32"}
    Handover:
      type: object
      required: [delta, finality]
      additionalProperties: false
      properties:
        delta: {$ref: "#/components/schemas/MembershipDelta"}
        finality: {$ref: "#/components/schemas/FinalityProof"}
    HandoverPage:
      type: object
      required: [handovers]
      additionalProperties: false
      properties:
        handovers: {type: array, items: {$ref: "#/components/schemas/Handover"}}
    NonceOutcome:
      $ref: "#/components/schemas/Outcome"
      description: "Also `cancelled` if `cancel_nonces` used the nonce, and the request named no operation."
    TransactionStatus:
      description: |
        | `status` | Meaning at `finalized_height` | `resubmit` |
        |---|---|---|
        | `unknown` | The producer knows no outcome. This never shows non-payment. | true |
        | `pending` | Executed in block `height`, which may be dropped. No `outcome` if by another operation. | false |
        | `final` | `outcome` is final in block `height`. | false |
        | `expired` | The nonce is unused, and the expiry height has passed. Sign again, with the same nonce. | true |
        | `conflict` | Another operation used the nonce or id in block `height`. This one can never execute. | false |
        | `ambiguous` | The `key` is unused, but an unmatched payment of the wallet's import may be its own. | false |

        `resubmit` is also false if a look-up without `allow_stale` names a governance change that has become void.

        A payment with an id also has `id`, `attempt` unless a look-up finds none, and with a receipt `state`. Only
        `final` with the state `applied` means paid. The state `failed` comes with `id_proof`, which shows that no later
        attempt is used. For an imported id, `receipt` is that of the import, and `original_receipt` that of the payment.
      type: object
      required: [status, resubmit, finalized_height]
      additionalProperties: false
      properties:
        possibly_stale: {$ref: "#/components/schemas/PossiblyStale"}
        status: {enum: [unknown, pending, final, expired, conflict, ambiguous]}
        resubmit: {type: boolean}
        finalized_height: {$ref: "#/components/schemas/Height"}
        outcome: {$ref: "#/components/schemas/NonceOutcome"}
        height: {$ref: "#/components/schemas/Height"}
        receipt: {$ref: "#/components/schemas/Receipt"}
        key: {$ref: "#/components/schemas/IdempotencyKey"}
        id: {$ref: "#/components/schemas/PaymentId"}
        attempt: {$ref: "#/components/schemas/Attempt"}
        state: {$ref: "#/components/schemas/AttemptState"}
        code: {const: idempotency_conflict}
        pending_transaction: {$ref: "#/components/schemas/Transaction"}
        original_receipt: {$ref: "#/components/schemas/Receipt"}
        id_proof: {$ref: "#/components/schemas/FinalIdProof"}
    PaymentsRequest:
      type: object
      required: [payments]
      additionalProperties: false
      properties:
        payments: {type: array, maxItems: 15000, items: {$ref: "#/components/schemas/PaymentsRequestRow"}}
    PaymentsRequestRow:
      description: It has exactly one of `key` and `id`. `conflict` needs `operation`.
      type: object
      required: [account_id]
      additionalProperties: false
      properties:
        account_id: {$ref: "#/components/schemas/AccountName"}
        key: {$ref: "#/components/schemas/IdempotencyKey"}
        id: {$ref: "#/components/schemas/PaymentId"}
        operation: {$ref: "#/components/schemas/Operation"}
    BatchRequest:
      type: object
      required: [transactions]
      additionalProperties: false
      properties:
        transactions: {type: array, maxItems: 15000, items: {$ref: "#/components/schemas/Transaction"}}
    StatusRequest:
      type: object
      required: [transactions]
      additionalProperties: false
      properties:
        transactions: {type: array, maxItems: 15000, items: {$ref: "#/components/schemas/StatusRequestRow"}}
    StatusRequestRow:
      description: |
        `expired` needs `expiry_height`, and `conflict` needs `operation`.
      type: object
      required: [sender, nonce]
      additionalProperties: false
      properties:
        sender: {$ref: "#/components/schemas/AccountName"}
        nonce: {$ref: "#/components/schemas/Uint64"}
        expiry_height: {$ref: "#/components/schemas/Uint64"}
        operation: {$ref: "#/components/schemas/Operation"}
    BatchResponse:
      description: |
        Rows of one block share a proof. A node that is not ready refuses every row, and has the `finalized_height` 0.
      type: object
      required: [finalized_height, results, proofs]
      additionalProperties: false
      properties:
        possibly_stale: {$ref: "#/components/schemas/PossiblyStale"}
        finalized_height: {$ref: "#/components/schemas/Height"}
        results: {type: array, items: {$ref: "#/components/schemas/RowResult"}}
        proofs: {type: array, items: {$ref: "#/components/schemas/OutcomeProof"}}
        id_proofs: {type: array, items: {$ref: "#/components/schemas/FinalIdProof"}}
    RowResult:
      description: |
        Like TransactionStatus. The receipt of a `final` or `conflict` row is
        `proofs[proof_index].records[record_index]` with `transaction`, which is omitted if it is the submitted one.

        Only a submission can be `refused`. That does not show non-payment, and `resubmit` says whether the same bytes
        may be accepted later. `code` is one of the codes of a single submission.

        `original` stands for `original_receipt`, and `id_proofs[id_proof_index]` for `id_proof`.
      type: object
      required: [status, resubmit]
      additionalProperties: false
      properties:
        status: {enum: [unknown, pending, final, expired, conflict, ambiguous, refused]}
        resubmit: {type: boolean}
        outcome: {$ref: "#/components/schemas/NonceOutcome"}
        height: {$ref: "#/components/schemas/Height"}
        proof_index: {type: integer, minimum: 0}
        record_index: {type: integer, minimum: 0}
        transaction: {$ref: "#/components/schemas/Transaction"}
        code: {type: string}
        retry_after_ms: {type: integer, minimum: 0}
        id: {$ref: "#/components/schemas/PaymentId"}
        attempt: {$ref: "#/components/schemas/Attempt"}
        state: {$ref: "#/components/schemas/AttemptState"}
        original: {$ref: "#/components/schemas/RowReceipt"}
        id_proof_index: {type: integer, minimum: 0}
    RowReceipt:
      type: object
      required: [proof_index, record_index, transaction]
      additionalProperties: false
      properties:
        proof_index: {type: integer, minimum: 0}
        record_index: {type: integer, minimum: 0}
        transaction: {$ref: "#/components/schemas/Transaction"}
    Posting:
      description: An issuance has no debited account, and a redemption no credited one.
      type: object
      required: [amount, currency]
      additionalProperties: false
      properties:
        debited_account: {$ref: "#/components/schemas/Uint32"}
        credited_account: {$ref: "#/components/schemas/Uint32"}
        amount: {$ref: "#/components/schemas/Uint64"}
        currency: {$ref: "#/components/schemas/Currency"}
    OutcomeEntry:
      description: |
        One final outcome. It has exactly one of `nonce` and `payment`, both the sender's.
      type: object
      required: [height, index, time_ms, transaction_hash, sender, operation, outcome]
      additionalProperties: false
      properties:
        height: {$ref: "#/components/schemas/Height"}
        index: {$ref: "#/components/schemas/Uint32"}
        time_ms: {type: integer, description: The ledger time of the block.}
        earliest_time_ms: {type: integer, description: The lower bound of the true time. Only if `time_ms` is an estimate.}
        latest_time_ms: {type: integer, description: The upper bound of the true time. Only if `time_ms` is an estimate.}
        transaction_hash: {$ref: "#/components/schemas/Bytes32"}
        sender: {$ref: "#/components/schemas/Uint32"}
        nonce: {$ref: "#/components/schemas/Uint64"}
        operation: {$ref: "#/components/schemas/Operation"}
        outcome: {$ref: "#/components/schemas/Outcome"}
        opened_account: {$ref: "#/components/schemas/Uint32"}
        format: {const: 2}
        payment: {$ref: "#/components/schemas/PaymentAttempt"}
        postings:
          description: Every movement of money, in order. Absent unless the outcome is `applied`.
          type: array
          items: {$ref: "#/components/schemas/Posting"}
    OutcomePage:
      type: object
      required: [outcomes, next_cursor, finalized_height]
      additionalProperties: false
      properties:
        possibly_stale: {$ref: "#/components/schemas/PossiblyStale"}
        outcomes: {type: array, items: {$ref: "#/components/schemas/OutcomeEntry"}}
        next_cursor:
          $ref: "#/components/schemas/ResumeCursor"
          description: Only HEIGHT-INDEX until the first restore, so it detects no undeclared rollback.
        generation: {$ref: "#/components/schemas/Uint64"}
        resume_cursor: {$ref: "#/components/schemas/ResumeCursor"}
        blocks:
          description: |
            The blocks of the outcomes, and those that `cursor` and `resume_cursor` name, unless the node lacks the header.
            Versions before 0.2.1 omit this and `resume_cursor`.
          type: array
          items:
            type: object
            required: [height, hash_prefix]
            additionalProperties: false
            properties:
              height: {$ref: "#/components/schemas/Height"}
              hash_prefix: {type: string, pattern: "^[0-9a-f]{16}$", description: "The first 8 bytes of `header_hash`."}
        finalized_height: {$ref: "#/components/schemas/Height"}
        receipts:
          $ref: "#/components/schemas/BatchResponse"
          description: One `final` result for each outcome. Only with `receipts=true`, on a page that has outcomes.
    BlockOutcomePage:
      description: |
        The last page has no `next_offset`.
      type: object
      required: [outcomes]
      additionalProperties: false
      properties:
        possibly_stale: {$ref: "#/components/schemas/PossiblyStale"}
        outcomes: {type: array, items: {$ref: "#/components/schemas/OutcomeEntry"}}
        next_offset: {$ref: "#/components/schemas/Uint32"}
    StatementEntry:
      description: |
        `change` is negative for a debit and 0 for a failure. `balance` is that after the entry.
      type: object
      required: [entry, change, balance]
      additionalProperties: false
      properties:
        entry: {$ref: "#/components/schemas/OutcomeEntry"}
        change: {type: string, pattern: "^-?[0-9]+$"}
        balance: {$ref: "#/components/schemas/Uint64"}
    Statement:
      description: |
        The balances are those before `from_height` and after `to_height`, on every page. A range without blocks has
        `to_height` = `from_height` - 1. `closed` is false if the range has no end, or if this producer's chain has not
        reached its end time; it then ends at the height that was final for the first page. The last page has no
        `next_cursor`.
      type: object
      required: [account_id, currency, from_height, to_height, closed, opening_balance, closing_balance, entries]
      additionalProperties: false
      properties:
        possibly_stale: {$ref: "#/components/schemas/PossiblyStale"}
        account_id: {$ref: "#/components/schemas/Uint32"}
        currency: {$ref: "#/components/schemas/Currency"}
        from_height: {$ref: "#/components/schemas/Height"}
        to_height: {$ref: "#/components/schemas/Height"}
        closed: {type: boolean}
        covering_range:
          description: Only if an entry may be on either side of a time bound. These heights include all such entries.
          type: object
          required: [from_height, to_height]
          additionalProperties: false
          properties:
            from_height: {$ref: "#/components/schemas/Height"}
            to_height: {$ref: "#/components/schemas/Height"}
        opening_balance: {$ref: "#/components/schemas/Uint64"}
        closing_balance: {$ref: "#/components/schemas/Uint64"}
        entries: {type: array, items: {$ref: "#/components/schemas/StatementEntry"}}
        next_cursor: {type: string}
    Receipt:
      description: docs/reference/formats.md says how to verify it. A receipt file adds `format_version` and `handovers`.
      type: object
      required: [transaction, proof]
      additionalProperties: false
      properties:
        transaction: {$ref: "#/components/schemas/Transaction"}
        proof: {$ref: "#/components/schemas/OutcomeProof"}
    OutcomeProof:
      type: object
      required: [indexes, records, siblings, finality]
      additionalProperties: false
      properties:
        indexes: {type: array, items: {$ref: "#/components/schemas/Uint32"}}
        records: {type: array, items: {$ref: "#/components/schemas/OutcomeRecord"}}
        siblings: {type: array, items: {$ref: "#/components/schemas/Bytes32"}}
        finality: {$ref: "#/components/schemas/FinalityProof"}
    OutcomeRecord:
      type: object
      required: [transaction_hash, sender, first_nonce, last_nonce, outcome, opened_account]
      additionalProperties: false
      properties:
        transaction_hash: {$ref: "#/components/schemas/Bytes32"}
        sender: {$ref: "#/components/schemas/Uint32"}
        first_nonce: {$ref: "#/components/schemas/Uint64"}
        last_nonce: {$ref: "#/components/schemas/Uint64"}
        outcome: {$ref: "#/components/schemas/Outcome"}
        opened_account: {$ref: "#/components/schemas/Uint32"}
    FinalityProof:
      type: object
      required: [headers, certificate]
      additionalProperties: false
      properties:
        possibly_stale: {$ref: "#/components/schemas/PossiblyStale"}
        headers: {type: array, items: {$ref: "#/components/schemas/Header"}}
        certificate: {$ref: "#/components/schemas/QuorumCertificate"}
    Header:
      type: object
      required: [epoch, height, timestamp_ms, transaction_count, outcome_count,
                 parent_hash, ordering_id, state_root, outcome_root, next_membership_hash]
      additionalProperties: false
      properties:
        epoch: {$ref: "#/components/schemas/Uint64"}
        height: {$ref: "#/components/schemas/Uint64"}
        timestamp_ms: {$ref: "#/components/schemas/Uint64"}
        transaction_count: {$ref: "#/components/schemas/Uint32"}
        outcome_count: {$ref: "#/components/schemas/Uint32"}
        parent_hash: {$ref: "#/components/schemas/Bytes32"}
        ordering_id: {$ref: "#/components/schemas/Bytes32"}
        state_root: {$ref: "#/components/schemas/Bytes32"}
        outcome_root: {$ref: "#/components/schemas/Bytes32"}
        next_membership_hash: {$ref: "#/components/schemas/Bytes32"}
    QuorumCertificate:
      type: object
      required: [vote, aggregate]
      additionalProperties: false
      properties:
        vote: {$ref: "#/components/schemas/Vote"}
        aggregate: {$ref: "#/components/schemas/AggregateSignature"}
    Vote:
      type: object
      required: [epoch, rank, tip, justify_rank, justify_tip, challenge_root]
      additionalProperties: false
      properties:
        epoch: {$ref: "#/components/schemas/Uint64"}
        rank: {$ref: "#/components/schemas/Rank"}
        tip: {$ref: "#/components/schemas/BlockReference"}
        justify_rank: {$ref: "#/components/schemas/Rank"}
        justify_tip: {$ref: "#/components/schemas/BlockReference"}
        challenge_root: {$ref: "#/components/schemas/Bytes32"}
    Rank:
      type: object
      required: [view, round]
      additionalProperties: false
      properties:
        view: {$ref: "#/components/schemas/Uint64"}
        round: {$ref: "#/components/schemas/Uint64"}
    BlockReference:
      type: object
      required: [height, header_hash, ordering_id]
      additionalProperties: false
      properties:
        height: {$ref: "#/components/schemas/Uint64"}
        header_hash: {$ref: "#/components/schemas/Bytes32"}
        ordering_id: {$ref: "#/components/schemas/Bytes32"}
    AggregateSignature:
      type: object
      required: [signers, signature]
      additionalProperties: false
      properties:
        signers: {$ref: "#/components/schemas/SignerSet"}
        signature: {type: string, pattern: "^[0-9a-fA-F]{192}$"}
    SignerSet:
      type: object
      required: [bits]
      additionalProperties: false
      properties:
        bits: {type: string, pattern: "^([0-9a-fA-F]{2})*$"}
    Account:
      description: The balance is in minor units. `next_nonce` is the lowest unused nonce.
      type: object
      required: [key, balance, currency, is_registrar, next_nonce, used_nonces]
      properties:
        key: {$ref: "#/components/schemas/Bytes32"}
        balance: {$ref: "#/components/schemas/Uint64"}
        currency: {$ref: "#/components/schemas/Currency"}
        is_registrar: {type: boolean}
        is_frozen: {type: boolean, description: Absent unless it is true.}
        next_nonce: {$ref: "#/components/schemas/Uint64"}
        used_nonces: {type: array, items: {$ref: "#/components/schemas/NonceRange"}}
        omitted_nonces:
          description: Nonces that may or may not be used. Ask for them with `first_nonce`.
          type: array
          items: {$ref: "#/components/schemas/NonceRange"}
        salt: {$ref: "#/components/schemas/Uint64"}
        nonce_tree: {type: string, pattern: "^([0-9a-fA-F]{2})*$"}
        mode: {enum: [importing, ids, placeholder], description: Absent for a legacy wallet.}
        sections: {type: array, items: {$ref: "#/components/schemas/AccountSection"}}
        entry_count:
          $ref: "#/components/schemas/Uint64"
          description: The entries of its statement from its first `enable_entry_count` on. Absent before that.
        reservations:
          description: Its open reservations; absent without any. The available balance is `balance` less `amount`.
          type: object
          required: [count, amount, root]
          additionalProperties: false
          properties:
            count: {type: integer, minimum: 1, maximum: 65536}
            amount: {$ref: "#/components/schemas/Uint64"}
            root: {$ref: "#/components/schemas/Bytes32"}
        controls: {$ref: "#/components/schemas/AccountControls"}
    AccountSection:
      type: object
      required: [type, hash]
      additionalProperties: false
      properties:
        type: {type: integer, minimum: 0, maximum: 255}
        hash: {$ref: "#/components/schemas/Bytes32"}
    NonceRange:
      type: object
      required: [first, last]
      additionalProperties: false
      properties:
        first: {$ref: "#/components/schemas/Uint64"}
        last: {$ref: "#/components/schemas/Uint64"}
    AccountAtHeight:
      allOf:
        - {$ref: "#/components/schemas/Account"}
        - {type: object, required: [height], properties: {height: {$ref: "#/components/schemas/Height"}}}
    AccountReport:
      type: object
      required: [account_id, pending, final, account_proof]
      additionalProperties: false
      properties:
        possibly_stale: {$ref: "#/components/schemas/PossiblyStale"}
        account_id: {$ref: "#/components/schemas/Uint32"}
        pending: {$ref: "#/components/schemas/AccountAtHeight"}
        final: {$ref: "#/components/schemas/AccountAtHeight"}
        account_proof:
          oneOf:
            - {$ref: "#/components/schemas/FinalAccountProof"}
            - description: For the state of `known_height`.
              type: object
              required: [proof]
              additionalProperties: false
              properties:
                proof: {$ref: "#/components/schemas/AccountProof"}
    FinalAccountProof:
      description: Proves the account against the state root of the first header.
      type: object
      required: [proof, finality]
      additionalProperties: false
      properties:
        proof: {$ref: "#/components/schemas/AccountProof"}
        finality: {$ref: "#/components/schemas/FinalityProof"}
    AccountProof:
      type: object
      required: [account_id, account, account_count, siblings]
      additionalProperties: false
      properties:
        account_id: {$ref: "#/components/schemas/Uint32"}
        account: {$ref: "#/components/schemas/Account"}
        account_count: {$ref: "#/components/schemas/Uint32"}
        siblings: {type: array, items: {$ref: "#/components/schemas/Bytes32"}}
        registry_hash: {$ref: "#/components/schemas/Bytes32"}
    FinalIdProof:
      description: Proves the last used attempt of ids against the state root of the first header.
      type: object
      required: [proof, finality]
      additionalProperties: false
      properties:
        proof: {$ref: "#/components/schemas/IdProof"}
        finality: {$ref: "#/components/schemas/FinalityProof"}
    IdProof:
      description: docs/reference/formats.md says how to verify it.
      type: object
      required: [account_id, statuses, base_hash, sections, id_trie, account_count, siblings]
      additionalProperties: false
      properties:
        account_id: {$ref: "#/components/schemas/Uint32"}
        statuses: {type: array, items: {$ref: "#/components/schemas/IdStatus"}}
        base_hash: {$ref: "#/components/schemas/Bytes32"}
        sections: {type: array, items: {$ref: "#/components/schemas/AccountSection"}}
        account: {$ref: "#/components/schemas/Account"}
        id_trie: {type: string, pattern: "^([0-9a-fA-F]{2})*$"}
        account_count: {$ref: "#/components/schemas/Uint32"}
        siblings: {type: array, items: {$ref: "#/components/schemas/Bytes32"}}
        registry_hash: {$ref: "#/components/schemas/Bytes32"}
    IdStatus:
      type: object
      required: [id, attempt, state]
      additionalProperties: false
      properties:
        id: {$ref: "#/components/schemas/PaymentId"}
        attempt: {$ref: "#/components/schemas/Attempt"}
        state: {enum: [unused, applied, failed, cancelled]}
    Block:
      type: object
      required: [epoch, height, timestamp_ms, transaction_count, outcome_count,
                 parent_hash, ordering_id, state_root, outcome_root, next_membership_hash, header_hash]
      additionalProperties: false
      properties:
        epoch: {type: integer, minimum: 0}
        height: {type: integer, minimum: 0}
        timestamp_ms: {type: integer, minimum: 0}
        transaction_count: {$ref: "#/components/schemas/Uint32"}
        outcome_count: {$ref: "#/components/schemas/Uint32"}
        parent_hash: {$ref: "#/components/schemas/Bytes32"}
        ordering_id: {$ref: "#/components/schemas/Bytes32"}
        state_root: {$ref: "#/components/schemas/Bytes32"}
        outcome_root: {$ref: "#/components/schemas/Bytes32"}
        next_membership_hash: {$ref: "#/components/schemas/Bytes32"}
        header_hash: {$ref: "#/components/schemas/Bytes32"}
    Status:
      description: >-
        Producers and validators have `finalized_height` and `view`; the fields after those are a producer's. Every
        number of /metrics comes from a field.
      type: object
      required: [node, role, chain_id, ready]
      properties:
        node: {type: string, examples: [producer-2]}
        role: {enum: [producer, prover, validator]}
        chain_id: {$ref: "#/components/schemas/Bytes32"}
        ready: {type: boolean, description: As /readyz.}
        serving: {type: boolean, description: As /servingz.}
        finalized_height: {$ref: "#/components/schemas/Height"}
        view: {type: integer}
        leader: {type: string, description: A node name; absent while no view is active.}
        executed_height: {$ref: "#/components/schemas/Height"}
        available_height: {$ref: "#/components/schemas/Height"}
        committed_height: {$ref: "#/components/schemas/Height"}
        proven_height: {$ref: "#/components/schemas/Height"}
        indexed_height: {$ref: "#/components/schemas/Height"}
        unordered_transfers: {type: integer, description: Accepted and not yet in a block.}
        unproven_transfers: {type: integer}
        unfinalized_transfers: {type: integer}
        finalized_transfers_total: {type: integer, description: Since the start of the process.}
        recovery_time_offset_ms: {type: integer, description: What to add to a key recovery's due time. Absent while the node lacks its finalized block.}
        finalized_per_second: {type: integer, description: Outcomes over the last 10 seconds.}
        finality_latency_p50_ms: {type: integer, description: From block timestamp to final over the last 10 seconds.}
        finality_latency_p99_ms: {type: integer}
        stake_online: {type: integer, description: The stake whose votes for recent ballots reached a producer.}
        stake_total: {type: integer}
    Problem:
      description: RFC 9457 problem details.
      type: object
      required: [type, title, status, detail, code, retryable]
      additionalProperties: false
      properties:
        possibly_stale: {$ref: "#/components/schemas/PossiblyStale"}
        type: {const: "about:blank"}
        title: {type: string}
        status: {type: integer}
        detail: {type: string}
        code: {type: string, description: A stable name of the cause.}
        retryable: {type: boolean, description: Whether the same request may succeed later.}
        retry_after_ms: {type: integer}
        last_common_height: {$ref: "#/components/schemas/Height"}
        id: {$ref: "#/components/schemas/PaymentId"}
        attempt: {$ref: "#/components/schemas/Attempt"}
        state: {$ref: "#/components/schemas/AttemptState"}
        original_receipt: {$ref: "#/components/schemas/Receipt"}
        id_proof: {$ref: "#/components/schemas/FinalIdProof"}
        receipt: {$ref: "#/components/schemas/Receipt"}
