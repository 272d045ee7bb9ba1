openapi: 3.0.3
info:
  title: sagaledger
  version: 0.6.0
  description: >-
    Accounts and multi-step transfers, replicated over five sites. Every node serves the whole API over HTTP/1.1
    and HTTP/2. A participant's token reaches its own accounts and their transfers; an operator's token reaches
    everything with the role admin, every read but backups with viewer, and /metrics with metrics.
servers:
  - url: /
security:
  - bearerToken: []
tags:
  - name: accounts
  - name: aliases
  - name: transfers
  - name: streams
  - name: windows
  - name: operator
  - name: cluster
  - name: node

paths:
  /v1/accounts:
    post:
      operationId: createAccount
      tags: [accounts]
      summary: Create an account
      description: >-
        Repeating the request unchanged is harmless. A different request for an existing id gets 409 account_exists.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/NewAccount'}}}
      responses:
        '200': {$ref: '#/components/responses/Account'}
        default: {$ref: '#/components/responses/Problem'}
    get:
      operationId: getAccounts
      tags: [accounts]
      summary: List accounts, or read up to 1,000 ids at one consistent cut
      description: >-
        Without ids, it lists the caller's accounts, or all for the operator, in an unspecified order. A sequence of
        pages has every account that existed at its start exactly once. The parameters participant, limit and cursor
        cannot be combined with ids. With ids, a payment in transit between two of the accounts counts in its payer's held.
      parameters:
        - $ref: '#/components/parameters/AccountIds'
        - $ref: '#/components/parameters/Consistency'
        - {name: participant, in: query, description: Only this participant's accounts., schema: {$ref: '#/components/schemas/ParticipantName'}}
        - {name: limit, in: query, description: 100 by default., schema: {type: integer, minimum: 1, maximum: 1000}}
        - {name: cursor, in: query, description: The next_cursor of the previous page., schema: {type: string}}
      responses:
        '200':
          description: The accounts, each once. With ids, the sum of balance and held over them counts every amount once.
          content: {application/json: {schema: {$ref: '#/components/schemas/AccountList'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/accounts/{id}:
    get:
      operationId: getAccount
      tags: [accounts]
      summary: Read an account
      parameters:
        - $ref: '#/components/parameters/AccountId'
        - $ref: '#/components/parameters/Consistency'
      responses:
        '200': {$ref: '#/components/responses/Account'}
        default: {$ref: '#/components/responses/Problem'}
    patch:
      operationId: updateAccount
      tags: [accounts]
      summary: Change the status or replace the limits of an account
      description: >-
        Changes the caller's own controls, and leaves the other party's. The stricter of the two applies. Only the
        operator lifts a freeze or loosens a limit that the operator set. The operator's freeze compensates the
        account's approving transfers with payer_frozen.
      parameters:
        - $ref: '#/components/parameters/AccountId'
        - $ref: '#/components/parameters/UpdateKey'
        - name: If-Match
          in: header
          description: The version that the account must have, with or without quotes. Any other gets 412.
          schema: {type: string}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/AccountUpdate'}}}
      responses:
        '200': {$ref: '#/components/responses/Account'}
        default: {$ref: '#/components/responses/Problem'}

  /v1/accounts/{id}/deposits:
    post:
      operationId: createDeposit
      tags: [accounts]
      summary: Issue money into an account (operator)
      parameters:
        - $ref: '#/components/parameters/AccountId'
        - $ref: '#/components/parameters/IdempotencyKey'
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/AmountRequest'}}}
      responses:
        '200': {$ref: '#/components/responses/Transfer'}
        default: {$ref: '#/components/responses/Problem'}

  /v1/accounts/{id}/withdrawals:
    post:
      operationId: createWithdrawal
      tags: [accounts]
      summary: Withdraw money from an account (operator)
      parameters:
        - $ref: '#/components/parameters/AccountId'
        - $ref: '#/components/parameters/IdempotencyKey'
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/AmountRequest'}}}
      responses:
        '200': {$ref: '#/components/responses/Transfer'}
        default: {$ref: '#/components/responses/Problem'}

  /v1/accounts/{id}/entries:
    get:
      operationId: listEntries
      tags: [accounts]
      summary: List the entries of an account, newest first
      parameters:
        - $ref: '#/components/parameters/AccountId'
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
        - {name: cursor, in: query, description: The next_cursor of the previous page., schema: {type: string}}
        - $ref: '#/components/parameters/Consistency'
        - $ref: '#/components/parameters/From'
        - $ref: '#/components/parameters/To'
      responses:
        '200':
          description: One page of entries.
          content: {application/json: {schema: {$ref: '#/components/schemas/EntryPage'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/positions:
    get:
      operationId: getPositions
      tags: [accounts]
      summary: Read the totals sent, received and paid in fees, at one consistent cut
      description: >-
        A participant gets its own, and the operator those of all participants. The difference between two results is
        the net settlement between them.
      parameters:
        - {name: participant, in: query, description: Only this participant's., schema: {$ref: '#/components/schemas/ParticipantName'}}
      responses:
        '200':
          description: One position per participant and currency with a completed payment.
          content: {application/json: {schema: {$ref: '#/components/schemas/Positions'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/windows:
    get:
      operationId: listWindows
      tags: [windows]
      summary: List the settlement windows, newest first
      parameters:
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 250, default: 100}}
        - {name: cursor, in: query, description: The next_cursor of the previous page., schema: {type: string}}
      responses:
        '200':
          description: One page, without positions. The first page starts with the open window.
          content: {application/json: {schema: {$ref: '#/components/schemas/WindowPage'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/windows/{id}:
    get:
      operationId: getWindow
      tags: [windows]
      summary: Read a settlement window, with its positions if it is closed
      description: A participant gets its own positions, and the operator those of all participants.
      parameters:
        - $ref: '#/components/parameters/WindowId'
        - {name: participant, in: query, description: Only this participant's., schema: {$ref: '#/components/schemas/ParticipantName'}}
      responses:
        '200':
          description: The window.
          content: {application/json: {schema: {$ref: '#/components/schemas/Window'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/windows/{id}/close:
    post:
      operationId: closeWindow
      tags: [windows]
      summary: Close a settlement window and open the next (operator)
      description: Payments continue meanwhile. It answers once the window is closed, and a repetition has no further effect. While the open window is marked as recovered, a later id also closes and marks the windows through it. Until such a close, each new window is marked too.
      parameters:
        - $ref: '#/components/parameters/WindowId'
      responses:
        '200':
          description: The closed window with its positions.
          content: {application/json: {schema: {$ref: '#/components/schemas/Window'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/export/transfers:
    get:
      operationId: exportTransfers
      tags: [streams]
      summary: Read the terminal transfers and opening entries of a shard
      description: >-
        Read every shard from 0 to shard_count - 1, and follow its next_cursor, at any site, until that is null. A page can
        be empty although another follows.
      parameters:
        - $ref: '#/components/parameters/ExportShard'
        - $ref: '#/components/parameters/From'
        - $ref: '#/components/parameters/To'
        - $ref: '#/components/parameters/ExportParticipant'
        - {name: account, in: query, description: The payer or payee., schema: {$ref: '#/components/schemas/AccountId'}}
        - $ref: '#/components/parameters/ExportWindow'
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 1000}}
        - {name: cursor, in: query, description: The next_cursor of the previous page., schema: {type: string}}
      responses:
        '200':
          description: One page, oldest first.
          content: {application/json: {schema: {$ref: '#/components/schemas/ExportPage'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/export/balances:
    get:
      operationId: exportBalances
      tags: [streams]
      summary: Read the balances of a shard's accounts after their last entries before to
      parameters:
        - $ref: '#/components/parameters/ExportShard'
        - $ref: '#/components/parameters/To'
        - $ref: '#/components/parameters/ExportParticipant'
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 1000}}
        - {name: cursor, in: query, description: The next_cursor of the previous page., schema: {type: string}}
      responses:
        '200':
          description: One page. It omits the accounts that had no entry.
          content: {application/json: {schema: {$ref: '#/components/schemas/ExportPage'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/export/entries:
    get:
      operationId: exportEntries
      tags: [streams]
      summary: Read the entries of a shard
      description: >-
        Read every shard from 0 to shard_count - 1, and follow its next_cursor, at any site, until that is null. A page can
        be empty although another follows.
      parameters:
        - $ref: '#/components/parameters/ExportShard'
        - $ref: '#/components/parameters/From'
        - $ref: '#/components/parameters/To'
        - $ref: '#/components/parameters/ExportParticipant'
        - $ref: '#/components/parameters/ExportWindow'
        - {name: details, in: query, description: 'Looks up every counterparty, fee and reference.', schema: {type: boolean, default: false}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 1000}}
        - {name: cursor, in: query, description: The next_cursor of the previous page., schema: {type: string}}
      responses:
        '200':
          description: One page, oldest first.
          content: {application/json: {schema: {$ref: '#/components/schemas/ExportPage'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/transfers:
    post:
      operationId: createTransfer
      tags: [transfers]
      summary: Transfer money
      description: >-
        Answers at the terminal state. A decline has status 200, state compensated and a reason.
      parameters:
        - name: Idempotency-Key
          in: header
          description: >-
            Required unless the body has a transaction_id, which it must otherwise equal. Scoped to the payer, and kept for
            key_hours (24 by default) after the terminal state. A retry at any site returns the same transfer.
          schema: {$ref: '#/components/schemas/Key'}
        - $ref: '#/components/parameters/Wait'
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/NewTransfer'}}}
      responses:
        '200': {$ref: '#/components/responses/Transfer'}
        default: {$ref: '#/components/responses/Problem'}
    get:
      operationId: findTransfer
      tags: [transfers]
      summary: Find a transfer by its idempotency key (payer's participant) or its transaction id (both participants)
      description: >-
        Takes either payer and key, or transaction_id. If a confirmed lookup of a transaction_id starts after the deadline of
        its request and gets 404, that request never moves money.
      parameters:
        - {name: payer, in: query, schema: {$ref: '#/components/schemas/AccountId'}}
        - {name: key, in: query, schema: {$ref: '#/components/schemas/Key'}}
        - $ref: '#/components/parameters/Consistency'
        - {name: participant, in: query, description: 'The payer''s participant, by default the caller.', schema: {$ref: '#/components/schemas/ParticipantName'}}
        - {name: transaction_id, in: query, schema: {$ref: '#/components/schemas/TransactionId'}}
      responses:
        '200': {$ref: '#/components/responses/Transfer'}
        default: {$ref: '#/components/responses/Problem'}

  /v1/key-search:
    get:
      operationId: searchKey
      tags: [operator]
      summary: Find the transfers that have an unexpired idempotency key, in any account (operator)
      description: >-
        A page examines up to 1,024 accounts of each shard, so it can be empty and still have a next_cursor.
      parameters:
        - {name: key, in: query, required: true, schema: {$ref: '#/components/schemas/Key'}}
        - {name: participant, in: query, description: Only the accounts of this participant., schema: {$ref: '#/components/schemas/ParticipantName'}}
        - {name: cursor, in: query, description: The next_cursor of the previous page., schema: {type: string}}
        - $ref: '#/components/parameters/Consistency'
      responses:
        '200':
          description: One page of matches.
          content: {application/json: {schema: {$ref: '#/components/schemas/KeyMatchPage'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/transfer-groups:
    post:
      operationId: createTransferGroup
      tags: [transfers]
      summary: Make several transfers that all complete or are all compensated
      description: >-
        The caller must hold every payer. The key has the scope of the first leg's payer. Answers when every leg has
        ended. A decline has status 200, state compensated, a reason and a failed_leg.
      parameters:
        - $ref: '#/components/parameters/IdempotencyKey'
        - $ref: '#/components/parameters/Wait'
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/NewTransferGroup'}}}
      responses:
        '200': {$ref: '#/components/responses/TransferGroup'}
        default: {$ref: '#/components/responses/Problem'}

  /v1/transfer-groups/{id}:
    get:
      operationId: getTransferGroup
      tags: [transfers]
      summary: Read a transfer group (payers' participant)
      description: If the group has been decided, the answer waits until every leg has ended.
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
        - $ref: '#/components/parameters/Consistency'
      responses:
        '200': {$ref: '#/components/responses/TransferGroup'}
        default: {$ref: '#/components/responses/Problem'}

  /v1/holds:
    post:
      operationId: createHold
      tags: [transfers]
      summary: Reserve money until the payee accepts or rejects it
      description: >-
        Answers when the transfer is held or terminal. It is held only after the payee's shard has confirmed the payee,
        and is otherwise compensated with the reason that a transfer would get.
      parameters:
        - $ref: '#/components/parameters/IdempotencyKey'
        - $ref: '#/components/parameters/Wait'
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/NewHold'}}}
      responses:
        '200': {$ref: '#/components/responses/Transfer'}
        default: {$ref: '#/components/responses/Problem'}
    get:
      operationId: listHolds
      tags: [transfers]
      summary: List the open holds of which the caller is the payer's or the payee's participant
      description: >-
        The order is unspecified. A sequence of pages has every hold that stays open throughout exactly once.
      parameters:
        - {name: account, in: query, description: Only holds with this payer or payee., schema: {$ref: '#/components/schemas/AccountId'}}
        - name: participant
          in: query
          description: Only holds whose payer or payee belongs to this participant.
          schema: {$ref: '#/components/schemas/ParticipantName'}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 200, default: 100}}
        - {name: cursor, in: query, description: The next_cursor of the previous page., schema: {type: string}}
        - $ref: '#/components/parameters/Consistency'
      responses:
        '200':
          description: One page of holds.
          content: {application/json: {schema: {$ref: '#/components/schemas/HoldPage'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/transfers/{id}:
    get:
      operationId: getTransfer
      tags: [transfers]
      summary: Read a transfer (payer's or payee's participant)
      description: The payee's participant sees a transfer once it is credited or that participant is asked, and a hold once it was held.
      parameters:
        - $ref: '#/components/parameters/TransferId'
        - $ref: '#/components/parameters/Consistency'
      responses:
        '200': {$ref: '#/components/responses/Transfer'}
        default: {$ref: '#/components/responses/Problem'}

  /v1/transfers/{id}/accept:
    post:
      operationId: acceptTransfer
      tags: [transfers]
      summary: Capture a hold (payee's participant), or return a recalled payment (original payee's participant)
      description: >-
        Answers with the terminal transfer, whichever decision won. An accept of another amount after a capture, a
        plain transfer, or a hold that is still approving gets 409 invalid_state. A recall whose amount cannot be paid gets
        409 insufficient_funds or invalid_state, and stays open.
      parameters:
        - $ref: '#/components/parameters/TransferId'
      requestBody:
        required: false
        content: {application/json: {schema: {$ref: '#/components/schemas/Capture'}}}
      responses:
        '200': {$ref: '#/components/responses/Transfer'}
        default: {$ref: '#/components/responses/Problem'}

  /v1/transfers/{id}/reject:
    post:
      operationId: rejectTransfer
      tags: [transfers]
      summary: Release a hold (payee's participant), or refuse a recall (original payee's participant)
      description: >-
        Answers with the terminal transfer, whichever decision won. A plain transfer, or a hold that is still
        approving, gets 409 invalid_state.
      parameters:
        - $ref: '#/components/parameters/TransferId'
      requestBody:
        required: false
        content: {application/json: {schema: {$ref: '#/components/schemas/Rejection'}}}
      responses:
        '200': {$ref: '#/components/responses/Transfer'}
        default: {$ref: '#/components/responses/Problem'}

  /v1/transfers/{id}/void:
    post:
      operationId: voidTransfer
      tags: [transfers]
      summary: Release a voidable hold (payer's participant)
      description: >-
        Answers with the terminal transfer, whichever decision won. Anything but a hold that was created with voidable
        gets 409 invalid_state.
      parameters:
        - $ref: '#/components/parameters/TransferId'
      responses:
        '200': {$ref: '#/components/responses/Transfer'}
        default: {$ref: '#/components/responses/Problem'}

  /v1/transfers/{id}/verdict:
    post:
      operationId: submitVerdict
      tags: [transfers]
      summary: Resolve a pending approval (the participant that was asked)
      description: >-
        The first committed verdict wins. A verdict for an earlier epoch gets 409 stale_epoch.
      parameters:
        - $ref: '#/components/parameters/TransferId'
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/Verdict'}}}
      responses:
        '200': {$ref: '#/components/responses/Transfer'}
        default: {$ref: '#/components/responses/Problem'}

  /v1/transfers/{id}/refunds:
    post:
      operationId: createRefund
      tags: [transfers]
      summary: Refund a completed transfer (payee's participant)
      description: >-
        Runs a new saga from the payee to the payer. It is compensated with refund_exceeds_captured if the refunds
        would total more than captured_amount. A transfer that is not completed gets 409 invalid_state. A refund costs
        no fee and uses no limit, and the operator may refund from a frozen account.
      parameters:
        - $ref: '#/components/parameters/TransferId'
        - $ref: '#/components/parameters/IdempotencyKey'
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/NewRefund'}}}
      responses:
        '200': {$ref: '#/components/responses/Transfer'}
        default: {$ref: '#/components/responses/Problem'}

  /v1/transfers/{id}/recalls:
    post:
      operationId: createRecall
      tags: [transfers]
      summary: Ask the payee's participant to return a completed payment (payer's participant)
      description: >-
        Answers with a held transfer of kind recall, from the original's payee to its payer, for all that is not refunded.
        It holds no money until it is accepted. The key is scoped to the original, which may be 13 months old. A payment
        with an open recall gets 409 recall_exists.
      parameters:
        - $ref: '#/components/parameters/TransferId'
        - $ref: '#/components/parameters/IdempotencyKey'
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/NewRecall'}}}
      responses:
        '200': {$ref: '#/components/responses/Transfer'}
        default: {$ref: '#/components/responses/Problem'}

  /v1/recalls:
    get:
      operationId: listRecalls
      tags: [transfers]
      summary: List the open recalls that the caller has requested or must decide
      description: >-
        The order is unspecified. A sequence of pages has every recall that stays open throughout exactly once.
      parameters:
        - {name: account, in: query, description: Only recalls with this payer or payee., schema: {$ref: '#/components/schemas/AccountId'}}
        - name: participant
          in: query
          description: Only recalls whose payer or payee belongs to this participant.
          schema: {$ref: '#/components/schemas/ParticipantName'}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 200, default: 100}}
        - {name: cursor, in: query, description: The next_cursor of the previous page., schema: {type: string}}
        - $ref: '#/components/parameters/Consistency'
      responses:
        '200':
          description: One page of recalls.
          content: {application/json: {schema: {$ref: '#/components/schemas/RecallPage'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/batch:
    post:
      operationId: executeBatch
      tags: [streams]
      summary: Execute a stream of operations
      description: >-
        Starts when the body is complete if it has a Content-Length or passed a proxy; otherwise, or with the header
        `Incremental: ?1`, it is full duplex. The schemas describe one line. Lines run concurrently and succeed or fail separately. If the
        response ends early, a line without a result has an unknown outcome. With the header `Sagaledger-Keep-Alive: ?1`,
        the response has a blank line every 200 ms.
      parameters:
        - {name: steps, in: query, description: Include the steps of transfers., schema: {type: boolean, default: false}}
      requestBody:
        required: true
        content: {application/x-ndjson: {schema: {$ref: '#/components/schemas/BatchLine'}}}
      responses:
        '200':
          description: One result per line, in completion order.
          content: {application/x-ndjson: {schema: {$ref: '#/components/schemas/BatchResult'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/events:
    get:
      operationId: streamEvents
      tags: [streams]
      summary: Stream the terminal transfers that the caller may see
      description: >-
        The schema describes one line. A cursor covers all lines before it and is valid at any site. With the header
        `Sagaledger-Keep-Alive: ?1`, the response has a blank line every 200 ms.
      parameters:
        - $ref: '#/components/parameters/EventCursor'
        - $ref: '#/components/parameters/Follow'
        - name: include
          in: query
          description: Also reports each hold or recall when it becomes held, as a transfer line with that state.
          schema: {type: string, enum: [holds, recalls, 'holds,recalls']}
        - name: from
          in: query
          description: Starts at the transfers that ended at or after this time, which may be at most 2 s ahead. It cannot be combined with cursor.
          schema: {type: string, format: date-time}
        - name: partition
          in: query
          description: Selects one of partition_count disjoint parts. All transfers of one payer are in one partition.
          schema: {type: integer, minimum: 0}
        - name: partition_count
          in: query
          description: Required with partition, and at most the number of shards.
          schema: {type: integer, minimum: 1}
      responses:
        '200':
          description: Transfer lines, with a cursor line after each group.
          content: {application/x-ndjson: {schema: {$ref: '#/components/schemas/EventLine'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/messages:
    get:
      operationId: streamMessages
      tags: [streams]
      summary: Stream the approval requests and notices of a participant whose delivery is pull
      description: >-
        The schema describes one line. Open one stream per site. A message that is not acknowledged within 1 s is sent
        again on another stream, and after 10 s its stream ends. An idle stream has a blank line every 10 s, or every
        200 ms with the header `Sagaledger-Keep-Alive: ?1`.
      responses:
        '200':
          description: A line with the stream's id, and then the messages.
          content: {application/x-ndjson: {schema: {$ref: '#/components/schemas/MessageLine'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/iso20022:
    post:
      operationId: sendIsoMessage
      tags: [transfers]
      summary: Send a pacs.008, pacs.002, pacs.028, pacs.004, camt.056 or camt.029
      description: >-
        One message of at most 1,000 transactions and 8 MiB, bare or in an envelope, from a participant that has a bic. A repeated
        message pays nothing twice. The parameters apply to each transaction of a pacs.008.
      parameters:
        - {name: wait, in: query, description: With terminal the response has the outcomes., schema: {type: string, enum: [accepted, terminal], default: accepted}}
        - {name: timeout_ms, in: query, schema: {type: integer, minimum: 1, maximum: 25000, default: 10000}}
        - {name: deadline, in: query, description: No payment starts from this time on., schema: {type: string, format: date-time}}
      requestBody:
        required: true
        content: {application/xml: {schema: {type: string}}}
      responses:
        '200':
          description: A pacs.002 with the status of each transaction, in their order.
          headers:
            Retry-After: {description: 'Present if a transaction has met a temporary error, so that the message should be sent again.', schema: {type: integer}}
          content: {application/xml: {schema: {type: string}}}
        '400':
          description: A pacs.002 that rejects the whole message, or a problem with a parameter.
          content:
            application/xml: {schema: {type: string}}
            application/problem+json: {schema: {$ref: '#/components/schemas/Problem'}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/windows/{id}/statement:
    get:
      operationId: getWindowStatement
      tags: [transfers]
      summary: Read a participant's payments in a closed window as a camt.053
      description: A window that is not closed gets 409. A failure after the start aborts the response.
      parameters:
        - {name: id, in: path, required: true, schema: {type: integer, minimum: 1}}
        - {name: participant, in: query, description: Required with an operator's token., schema: {$ref: '#/components/schemas/ParticipantName'}}
      responses:
        '200':
          description: One statement per currency.
          content: {application/xml: {schema: {type: string}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/messages/acknowledgements:
    post:
      operationId: acknowledgeMessages
      tags: [streams]
      summary: Acknowledge the messages of a stream up to and including a sequence
      description: >-
        Any node accepts it. For a request it means pending, and for a notice delivered. It has no effect on a stream that
        has ended. A sequence that the stream has not sent ends that stream with invalid_acknowledgement.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/Acknowledgement'}}}
      responses:
        '200':
          description: The node has passed the acknowledgement on.
          content: {application/json: {schema: {$ref: '#/components/schemas/Acknowledgement'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/losses:
    get:
      operationId: listLosses
      tags: [transfers]
      summary: List the transfers of which a forced recovery lost one side
      description: A participant sees those of which it is known to hold the payer or the payee. A page can be short without being the last.
      parameters:
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 200, default: 100}}
        - {name: cursor, in: query, description: The next_cursor of the previous page., schema: {type: string}}
      responses:
        '200':
          description: One page.
          content: {application/json: {schema: {$ref: '#/components/schemas/LossPage'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/losses/{id}/resolve:
    post:
      operationId: resolveLoss
      tags: [operator]
      summary: Book a loss to its payer or to another account (operator)
      description: >-
        Answers with a deposit for a missing credit, or a withdrawal for a missing debit, whose other party is the payee of the loss.
        It counts in the positions. The total issued does not change.
        If that transfer is compensated, the loss stays listed. Otherwise a repeated call returns it again, whatever its account.
      parameters:
        - $ref: '#/components/parameters/TransferId'
      requestBody:
        content: {application/json: {schema: {$ref: '#/components/schemas/LossResolution'}}}
      responses:
        '200': {$ref: '#/components/responses/Transfer'}
        default: {$ref: '#/components/responses/Problem'}

  /v1/audit:
    get:
      operationId: getAudit
      tags: [operator]
      summary: Sum all money at one consistent cut (operator)
      parameters:
        - {name: deep, in: query, description: Sum the account and hold records., schema: {type: boolean, default: false}}
      responses:
        '200':
          description: For each currency, issued equals balances plus open_holds.
          content: {application/json: {schema: {$ref: '#/components/schemas/Audit'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/audit-log:
    get:
      operationId: listAuditLog
      tags: [operator]
      summary: List the operators' writes and the backups, newest first (operator)
      description: A page can be short without being the last.
      parameters:
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 200, default: 100}}
        - {name: cursor, in: query, description: The next_cursor of the previous page., schema: {type: string}}
      responses:
        '200':
          description: One page.
          content: {application/json: {schema: {$ref: '#/components/schemas/AuditLogPage'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/backup:
    get:
      operationId: listBackupReplicas
      tags: [operator]
      summary: List this node's serving replicas, the first step of `sagaledger backup` (operator)
      responses:
        '200':
          description: The cluster's parameters and the latest cut of each replica.
          content:
            application/json:
              schema:
                type: object
                required: [cluster_id, key_hash_seed, shard_count, replicas]
                properties:
                  cluster_id: {type: string}
                  key_hash_seed: {type: string}
                  format_version: {type: integer, description: The format version of the backup.}
                  shard_count: {type: integer}
                  heap_bytes: {type: integer, format: int64, description: The node's maximum heap.}
                  configuration: {type: object, additionalProperties: true, description: The keys of the node's configuration file that a backup records.}
                  replicas:
                    type: array
                    items:
                      type: object
                      required: [shard, cut]
                      properties:
                        shard: {type: integer}
                        cut: {type: integer, format: int64}
                        table_bytes: {type: integer, format: int64, description: The estimated heap size of its accounts and sagas.}
        default: {$ref: '#/components/responses/Problem'}

  /v1/backup/{cut}/{shard}:
    put:
      operationId: registerBackup
      tags: [operator]
      summary: Make this node's replica capture a future cut (operator)
      description: A replica has one registration at a time. It expires 60 s after the last request that names it.
      parameters:
        - $ref: '#/components/parameters/BackupCut'
        - $ref: '#/components/parameters/BackupShard'
      responses:
        '200':
          description: The cut follows every write acknowledged so far.
          content: {application/json: {schema: {type: object}}}
        default: {$ref: '#/components/responses/Problem'}
    delete:
      operationId: releaseBackup
      tags: [operator]
      summary: Remove a registration and free its capture (operator)
      parameters:
        - $ref: '#/components/parameters/BackupCut'
        - $ref: '#/components/parameters/BackupShard'
      responses:
        '200':
          description: The registration is removed.
          content: {application/json: {schema: {type: object}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/backup/{cut}/{shard}/capture:
    post:
      operationId: captureBackup
      tags: [operator]
      summary: Request the cut, once it is registered with every shard (operator)
      parameters:
        - $ref: '#/components/parameters/BackupCut'
        - $ref: '#/components/parameters/BackupShard'
      responses:
        '200':
          description: Repeat the request until captured is true; then the sizes are present.
          content:
            application/json:
              schema:
                type: object
                required: [shard, captured]
                properties:
                  shard: {type: integer}
                  captured: {type: boolean}
                  checkpoint_bytes: {type: integer, format: int64}
                  history_bytes: {type: integer, format: int64}
        default: {$ref: '#/components/responses/Problem'}

  /v1/backup/{cut}/{shard}/{part}/{block}:
    get:
      operationId: getBackupBlock
      tags: [operator]
      summary: Download a block of a captured shard (operator)
      parameters:
        - $ref: '#/components/parameters/BackupCut'
        - $ref: '#/components/parameters/BackupShard'
        - {name: part, in: path, required: true, schema: {type: string, enum: [checkpoint, history]}}
        - {name: block, in: path, required: true, schema: {type: integer, format: int64, minimum: 0}}
      responses:
        '200':
          description: 1 MiB, or the rest of the part.
          content: {application/octet-stream: {schema: {type: string, format: binary}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/participants:
    get:
      operationId: listParticipants
      tags: [operator]
      summary: List the participants and their token ids (operator)
      parameters:
        - $ref: '#/components/parameters/Consistency'
      responses:
        '200':
          description: The participants by name.
          content: {application/json: {schema: {$ref: '#/components/schemas/ParticipantList'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/participants/{name}:
    put:
      operationId: putParticipant
      tags: [operator]
      summary: Create or update a participant (operator)
      description: An omitted field is unchanged, and null removes it.
      parameters:
        - $ref: '#/components/parameters/ParticipantName'
        - $ref: '#/components/parameters/UpdateKey'
        - $ref: '#/components/parameters/SettingsVersion'
      requestBody:
        required: false
        content: {application/json: {schema: {$ref: '#/components/schemas/ParticipantUpdate'}}}
      responses:
        '200':
          description: The participant. Its signing secret is unchanged.
          content: {application/json: {schema: {$ref: '#/components/schemas/Participant'}}}
        default: {$ref: '#/components/responses/Problem'}
    patch:
      operationId: updateParticipant
      tags: [operator]
      summary: Update a participant that exists (operator)
      description: An omitted field is unchanged, and null removes it.
      parameters:
        - $ref: '#/components/parameters/ParticipantName'
        - $ref: '#/components/parameters/UpdateKey'
        - $ref: '#/components/parameters/SettingsVersion'
      requestBody:
        required: false
        content: {application/json: {schema: {$ref: '#/components/schemas/ParticipantUpdate'}}}
      responses:
        '200':
          description: The participant. Its signing secret is unchanged.
          content: {application/json: {schema: {$ref: '#/components/schemas/Participant'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/participants/{name}/availability:
    put:
      operationId: putAvailability
      tags: [operator]
      summary: Sign a participant off or on (the participant itself, or the operator)
      description: >-
        While it is signed off, a new transfer, refund or leg from another participant to its accounts ends with the
        reason payee_declined and the code AB08. Payments that already wait for it keep their deadline.
      parameters:
        - $ref: '#/components/parameters/ParticipantName'
        - $ref: '#/components/parameters/UpdateKey'
        - $ref: '#/components/parameters/SettingsVersion'
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/AvailabilityUpdate'}}}
      responses:
        '200':
          description: Every shard enforces this availability.
          content: {application/json: {schema: {$ref: '#/components/schemas/Availability'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/aliases:
    post:
      operationId: createAlias
      tags: [aliases]
      summary: Give an account an alias (the account's participant, or the operator)
      description: >-
        An alias that exists gets 409 alias_exists, unless the key shows a retry.
      parameters:
        - $ref: '#/components/parameters/UpdateKey'
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/AliasTarget'}}}
      responses:
        '200':
          description: The alias.
          content: {application/json: {schema: {$ref: '#/components/schemas/Alias'}}}
        default: {$ref: '#/components/responses/Problem'}
    get:
      operationId: listAliases
      tags: [aliases]
      summary: List the caller's aliases, or all for the operator, without their values
      parameters:
        - $ref: '#/components/parameters/Consistency'
        - {name: participant, in: query, description: Only this participant's aliases., schema: {$ref: '#/components/schemas/ParticipantName'}}
        - {name: limit, in: query, description: 100 by default., schema: {type: integer, minimum: 1, maximum: 1000}}
        - {name: cursor, in: query, description: The next_cursor of the previous page., schema: {type: string}}
      responses:
        '200':
          description: A page, in an unspecified order.
          content: {application/json: {schema: {$ref: '#/components/schemas/AliasPage'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/aliases/lookup:
    post:
      operationId: lookupAlias
      tags: [aliases]
      summary: Read an alias of any participant
      description: >-
        An unknown alias gets 404 alias_not_found. Beyond participant_alias_lookups_per_s the answer is 429.
      parameters:
        - $ref: '#/components/parameters/Consistency'
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/AliasName'}}}
      responses:
        '200':
          description: The alias.
          content: {application/json: {schema: {$ref: '#/components/schemas/Alias'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/aliases/update:
    post:
      operationId: updateAlias
      tags: [aliases]
      summary: Move an alias to another account (its holder, or the operator)
      description: >-
        Only the operator can move it to another participant.
      parameters:
        - $ref: '#/components/parameters/UpdateKey'
        - $ref: '#/components/parameters/AliasVersion'
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/AliasTarget'}}}
      responses:
        '200':
          description: No new payment uses the previous account.
          content: {application/json: {schema: {$ref: '#/components/schemas/Alias'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/aliases/delete:
    post:
      operationId: deleteAlias
      tags: [aliases]
      summary: Delete an alias (its holder, or the operator)
      description: >-
        An unknown alias gets 404 alias_not_found, unless the key shows a retry.
      parameters:
        - $ref: '#/components/parameters/UpdateKey'
        - $ref: '#/components/parameters/AliasVersion'
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/AliasName'}}}
      responses:
        '200':
          description: No new payment uses the alias.
          content: {application/json: {schema: {$ref: '#/components/schemas/Alias'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/participants/{name}/caps/{currency}:
    put:
      operationId: putCap
      tags: [operator]
      summary: Set a net debit cap (operator)
      description: >-
        A payment to another participant that would take the exposure beyond the cap ends with the reason
        net_debit_cap_exceeded. A cap below the exposure blocks only new payments.
      parameters:
        - $ref: '#/components/parameters/ParticipantName'
        - {name: currency, in: path, required: true, schema: {$ref: '#/components/schemas/Currency'}}
        - $ref: '#/components/parameters/UpdateKey'
        - $ref: '#/components/parameters/SettingsVersion'
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/CapUpdate'}}}
      responses:
        '200':
          description: Every shard enforces this cap.
          content: {application/json: {schema: {$ref: '#/components/schemas/Cap'}}}
        default: {$ref: '#/components/responses/Problem'}
    get:
      operationId: getCap
      tags: [accounts]
      summary: Read a net debit cap with its exposure, at one consistent cut (the participant itself, or the operator)
      description: Without a cap the answer is 404 cap_not_found.
      parameters:
        - $ref: '#/components/parameters/ParticipantName'
        - {name: currency, in: path, required: true, schema: {$ref: '#/components/schemas/Currency'}}
      responses:
        '200':
          description: The cap and its use.
          content: {application/json: {schema: {$ref: '#/components/schemas/CapUsage'}}}
        default: {$ref: '#/components/responses/Problem'}
    delete:
      operationId: deleteCap
      tags: [operator]
      summary: Remove a net debit cap (operator)
      description: The exposure is still counted, and applies to a later cap.
      parameters:
        - $ref: '#/components/parameters/ParticipantName'
        - {name: currency, in: path, required: true, schema: {$ref: '#/components/schemas/Currency'}}
        - $ref: '#/components/parameters/UpdateKey'
        - $ref: '#/components/parameters/SettingsVersion'
      responses:
        '200':
          description: No shard enforces a cap.
          content: {application/json: {schema: {$ref: '#/components/schemas/Cap'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/caps:
    get:
      operationId: listCaps
      tags: [accounts]
      summary: Read the net debit caps and the exposures, at one consistent cut
      description: A participant gets its own, and the operator those of all participants.
      parameters:
        - {name: participant, in: query, description: Only this participant's., schema: {$ref: '#/components/schemas/ParticipantName'}}
      responses:
        '200':
          description: One element per participant and currency with a cap or an exposure.
          content: {application/json: {schema: {$ref: '#/components/schemas/CapList'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/participants/{name}/settlements:
    post:
      operationId: bookSettlement
      tags: [operator]
      summary: Book a pay-in or a payout (operator)
      description: >-
        It changes the participant's exposure, and no account. A payout beyond the headroom of a cap gets 409
        net_debit_cap_exceeded, and leaves its key unused.
      parameters:
        - $ref: '#/components/parameters/ParticipantName'
        - name: Idempotency-Key
          in: header
          required: true
          description: Scoped to the participant, and kept for ever. The same key with a different body gets 422 idempotency_key_reused.
          schema: {$ref: '#/components/schemas/Key'}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/NewSettlement'}}}
      responses:
        '200':
          description: The booked settlement.
          content: {application/json: {schema: {$ref: '#/components/schemas/Settlement'}}}
        default: {$ref: '#/components/responses/Problem'}
    get:
      operationId: listSettlements
      tags: [accounts]
      summary: List a participant's settlements, oldest first (the participant itself, or the operator)
      parameters:
        - $ref: '#/components/parameters/ParticipantName'
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
        - {name: cursor, in: query, description: The next_cursor of the previous page., schema: {type: string}}
      responses:
        '200':
          description: One page.
          content: {application/json: {schema: {$ref: '#/components/schemas/SettlementPage'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/participants/{name}/holds/release:
    post:
      operationId: releaseHolds
      tags: [operator]
      summary: Reject every undecided hold on a participant's accounts (operator)
      description: >-
        The holds end with the reason rejected. Holds that start during the call may remain, so first revoke the
        participant's tokens or set its quota of open sagas to 0. After an error, repeat the call.
      parameters:
        - $ref: '#/components/parameters/ParticipantName'
      responses:
        '200':
          description: Every shard has released its holds.
          content: {application/json: {schema: {$ref: '#/components/schemas/ReleasedHolds'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/participants/{name}/signing-secret:
    post:
      operationId: rotateSigningSecret
      tags: [operator]
      summary: Rotate the signing secret (operator)
      description: Posts also have a signature for each previous secret, of which there can be 3, until those are retired.
      parameters:
        - $ref: '#/components/parameters/ParticipantName'
        - $ref: '#/components/parameters/UpdateKey'
      responses:
        '200':
          description: The newest signing secret.
          content: {application/json: {schema: {$ref: '#/components/schemas/SigningSecret'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/participants/{name}/signing-secret/previous:
    delete:
      operationId: retireSigningSecrets
      tags: [operator]
      summary: Retire the previous signing secrets (operator)
      description: Only the newest secret signs afterwards.
      parameters:
        - $ref: '#/components/parameters/ParticipantName'
        - $ref: '#/components/parameters/UpdateKey'
      responses:
        '200':
          description: The newest signing secret.
          content: {application/json: {schema: {$ref: '#/components/schemas/SigningSecret'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/participants/{name}/tokens:
    post:
      operationId: createToken
      tags: [operator]
      summary: Create a token (operator)
      parameters:
        - $ref: '#/components/parameters/ParticipantName'
      responses:
        '200':
          description: The token. Only its hash is stored, so it cannot be read again.
          content: {application/json: {schema: {$ref: '#/components/schemas/Token'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/participants/{name}/tokens/{id}:
    delete:
      operationId: revokeToken
      tags: [operator]
      summary: Revoke a token and end its streams (operator)
      parameters:
        - $ref: '#/components/parameters/ParticipantName'
        - {name: id, in: path, required: true, schema: {type: integer, minimum: 1}}
      responses:
        '200':
          description: Every shard now refuses the token.
          content: {application/json: {schema: {$ref: '#/components/schemas/RevokedToken'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/usage:
    get:
      operationId: getUsage
      tags: [operator]
      summary: Read each participant's request rate, refusals, accounts and open sagas (operator)
      responses:
        '200':
          description: The usage in the whole cluster.
          content: {application/json: {schema: {$ref: '#/components/schemas/UsageList'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/operators:
    get:
      operationId: listOperatorTokens
      tags: [operator]
      summary: List the operators' valid tokens (operator)
      parameters:
        - $ref: '#/components/parameters/Consistency'
      responses:
        '200':
          description: The tokens. That of init has the name init and the id 1.
          content: {application/json: {schema: {$ref: '#/components/schemas/OperatorTokenList'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/operators/{name}/tokens:
    post:
      operationId: createOperatorToken
      tags: [operator]
      summary: Create an operator's token (operator)
      parameters:
        - $ref: '#/components/parameters/ParticipantName'
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/NewOperatorToken'}}}
      responses:
        '200':
          description: The token. Only its hash is stored, so it cannot be read again.
          content: {application/json: {schema: {$ref: '#/components/schemas/Token'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/operators/{name}/tokens/{id}:
    delete:
      operationId: revokeOperatorToken
      tags: [operator]
      summary: Revoke an operator's token and end its streams (operator)
      description: The last token with the role admin gets 409 invalid_state.
      parameters:
        - $ref: '#/components/parameters/ParticipantName'
        - {name: id, in: path, required: true, schema: {type: integer, minimum: 1}}
      responses:
        '200':
          description: Every shard now refuses the token.
          content: {application/json: {schema: {$ref: '#/components/schemas/RevokedToken'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/currencies:
    get:
      operationId: listCurrencies
      tags: [accounts]
      summary: List the currencies that a new account may have
      parameters:
        - $ref: '#/components/parameters/Consistency'
      responses:
        '200':
          description: The currencies that a new account may have.
          content: {application/json: {schema: {$ref: '#/components/schemas/Currencies'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/currencies/{currency}:
    put:
      operationId: registerCurrency
      tags: [operator]
      summary: Allow new accounts in a currency outside ISO 4217 (operator)
      parameters:
        - {name: currency, in: path, required: true, schema: {$ref: '#/components/schemas/Currency'}}
        - $ref: '#/components/parameters/UpdateKey'
      responses:
        '200':
          description: The currencies that a new account may have.
          content: {application/json: {schema: {$ref: '#/components/schemas/Currencies'}}}
        default: {$ref: '#/components/responses/Problem'}
    delete:
      operationId: unregisterCurrency
      tags: [operator]
      summary: Refuse further accounts in a registered currency (operator)
      parameters:
        - {name: currency, in: path, required: true, schema: {$ref: '#/components/schemas/Currency'}}
        - $ref: '#/components/parameters/UpdateKey'
      responses:
        '200':
          description: The currencies that a new account may have.
          content: {application/json: {schema: {$ref: '#/components/schemas/Currencies'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/fees:
    get:
      operationId: listFees
      tags: [operator]
      summary: List the fee schedules
      parameters:
        - $ref: '#/components/parameters/Consistency'
      responses:
        '200':
          description: The schedules by currency.
          content: {application/json: {schema: {$ref: '#/components/schemas/FeeList'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/fees/{currency}:
    put:
      operationId: putFee
      tags: [operator]
      summary: Set the fee schedule of a currency (operator)
      parameters:
        - {name: currency, in: path, required: true, schema: {$ref: '#/components/schemas/Currency'}}
        - $ref: '#/components/parameters/UpdateKey'
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/FeeSchedule'}}}
      responses:
        '200':
          description: Every shard now applies the schedule.
          content: {application/json: {schema: {$ref: '#/components/schemas/Fee'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/fees/{currency}/accrued:
    get:
      operationId: getAccruedFees
      tags: [operator]
      summary: Sum the fees that no sweep has moved to an account, at one consistent cut (operator)
      parameters:
        - {name: currency, in: path, required: true, schema: {$ref: '#/components/schemas/Currency'}}
      responses:
        '200':
          description: The sum.
          content: {application/json: {schema: {$ref: '#/components/schemas/AccruedFees'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/fees/{currency}/sweeps:
    post:
      operationId: sweepFees
      tags: [operator]
      summary: Move the accrued fees to an account (operator)
      description: >-
        Answers when the fees are in the account, with a transfer of kind fee_sweep whose captured_amount is their sum.
      parameters:
        - {name: currency, in: path, required: true, schema: {$ref: '#/components/schemas/Currency'}}
        - $ref: '#/components/parameters/IdempotencyKey'
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/NewFeeSweep'}}}
      responses:
        '200': {$ref: '#/components/responses/Transfer'}
        default: {$ref: '#/components/responses/Problem'}

  /v1/settings-version:
    get:
      operationId: getSettingsVersion
      tags: [operator]
      summary: Read the version of the settings, for the If-Match of a cap, a participant or its availability
      responses:
        '200':
          description: The version, which each change of any setting increases.
          content: {application/json: {schema: {$ref: '#/components/schemas/SettingsVersion'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/retention:
    get:
      operationId: getRetention
      tags: [operator]
      summary: Read how long keys and history are kept. A participant gets a null archive_url.
      parameters:
        - $ref: '#/components/parameters/Consistency'
      responses:
        '200':
          description: The periods that apply.
          content: {application/json: {schema: {$ref: '#/components/schemas/Retention'}}}
        default: {$ref: '#/components/responses/Problem'}
    put:
      operationId: putRetention
      tags: [operator]
      summary: Change how long keys and history are kept (operator)
      description: An omitted field is unchanged. key_hours cannot exceed history_days, nor local_history_hours without an archive.
      parameters:
        - $ref: '#/components/parameters/UpdateKey'
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/RetentionUpdate'}}}
      responses:
        '200':
          description: Every shard now applies the periods.
          content: {application/json: {schema: {$ref: '#/components/schemas/Retention'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/status:
    get:
      operationId: getStatus
      tags: [node]
      summary: Read the cluster status as this site's replicas see it
      responses:
        '200':
          description: The status, also without a quorum.
          content: {application/json: {schema: {$ref: '#/components/schemas/Status'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/cluster:
    get:
      operationId: getClusterMap
      tags: [cluster]
      summary: Read the nodes and their replicas (operator)
      responses:
        '200':
          description: This node's copy of the map, also without a quorum.
          content: {application/json: {schema: {$ref: '#/components/schemas/ClusterMap'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/cluster/plan:
    get:
      operationId: planRebalance
      tags: [cluster]
      summary: List the moves that would balance each site (operator)
      parameters:
        - {name: exclude, in: query, description: Comma-separated nodes to leave empty., schema: {type: string}}
      responses:
        '200':
          description: The moves, ordered by site. None is started.
          content: {application/json: {schema: {$ref: '#/components/schemas/MovePlan'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/cluster/nodes/{node}:
    put:
      operationId: putNode
      tags: [cluster]
      summary: Add a node or change its address (operator)
      parameters:
        - {name: node, in: path, required: true, schema: {type: string, example: s1n4}}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/NodeAddress'}}}
      responses:
        '200':
          description: The committed map.
          content: {application/json: {schema: {$ref: '#/components/schemas/ClusterMap'}}}
        default: {$ref: '#/components/responses/Problem'}
    delete:
      operationId: removeNode
      tags: [cluster]
      summary: Remove a node that has no replica (operator)
      parameters:
        - {name: node, in: path, required: true, schema: {type: string, example: s1n4}}
      responses:
        '200':
          description: The committed map.
          content: {application/json: {schema: {$ref: '#/components/schemas/ClusterMap'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/cluster/drains/{target}:
    put:
      operationId: drainTarget
      tags: [cluster]
      summary: Drain a site or a node (operator)
      parameters:
        - {name: target, in: path, required: true, description: A site or a node., schema: {type: string, example: s2}}
      responses:
        '200':
          description: The committed map.
          content: {application/json: {schema: {$ref: '#/components/schemas/ClusterMap'}}}
        default: {$ref: '#/components/responses/Problem'}
    delete:
      operationId: undrainTarget
      tags: [cluster]
      summary: Return a site or a node to service (operator)
      parameters:
        - {name: target, in: path, required: true, description: A site or a node., schema: {type: string, example: s2}}
      responses:
        '200':
          description: The committed map.
          content: {application/json: {schema: {$ref: '#/components/schemas/ClusterMap'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/cluster/moves:
    post:
      operationId: startMove
      tags: [cluster]
      summary: Start moving a replica within its site (operator)
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/NewMove'}}}
      responses:
        '200':
          description: The committed map, which lists the move until it finishes. A shard that is unhealthy or moving in another site gives 409.
          content: {application/json: {schema: {$ref: '#/components/schemas/ClusterMap'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/cluster/finalize-upgrade:
    post:
      operationId: finalizeUpgrade
      tags: [cluster]
      summary: Raise the feature level to the highest one of the nodes' releases (operator)
      description: Answers 409 and names the nodes that lack that level or are unreachable. Repeat it until `pending_shards` is empty.
      responses:
        '200':
          description: The level is final. A node that lacks it no longer starts.
          content: {application/json: {schema: {$ref: '#/components/schemas/Finalization'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/cluster/local:
    get:
      operationId: getLocalState
      tags: [cluster]
      summary: Read the state of this node's replicas (operator)
      responses:
        '200':
          description: The state, also without a quorum.
          content: {application/json: {schema: {$ref: '#/components/schemas/LocalState'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/cluster/local/recovery-plan:
    get:
      operationId: getRecoveryPlan
      tags: [cluster]
      summary: Plan a forced recovery without starting it (operator)
      responses:
        '200':
          description: The state has `recovery_plan` if a shard is blocked. This takes up to 15 s.
          content: {application/json: {schema: {$ref: '#/components/schemas/LocalState'}}}
        default: {$ref: '#/components/responses/Problem'}

  /v1/cluster/local/force-recovery:
    post:
      operationId: forceRecovery
      tags: [cluster]
      summary: Continue with the data of only the nodes that answer this one (operator)
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/ForcedRecovery'}}}
      responses:
        '200':
          description: If a shard is blocked, the state has `recovery_plan`, and its participants restart. Entries that only the absent nodes hold will be lost. This takes up to 15 s.
          content: {application/json: {schema: {$ref: '#/components/schemas/LocalState'}}}
        default: {$ref: '#/components/responses/Problem'}

  /metrics:
    get:
      operationId: getMetrics
      tags: [node]
      summary: Read this node's metrics (operator)
      responses:
        '200':
          description: The Prometheus text format.
          content: {text/plain: {schema: {type: string}}}
        default: {$ref: '#/components/responses/Problem'}

  /healthz:
    get:
      operationId: getHealth
      tags: [node]
      summary: Check that the process serves HTTP
      security: []
      responses:
        '200': {$ref: '#/components/responses/Probe'}
        default: {$ref: '#/components/responses/Problem'}

  /readyz:
    get:
      operationId: getReadiness
      tags: [node]
      summary: Check that the node should get requests
      security: []
      parameters:
        - name: caught_up
          in: query
          description: Also require that every replica of the node is current and that it reaches every shard, but accept a slow node.
          schema: {type: boolean, default: false}
      responses:
        '200': {$ref: '#/components/responses/Probe'}
        default: {$ref: '#/components/responses/Problem'}

  /openapi.yaml:
    get:
      operationId: getOpenApiFile
      tags: [node]
      summary: Read this file
      security: []
      responses:
        '200':
          description: The OpenAPI description.
          content: {application/yaml: {schema: {type: string}}}
        default: {$ref: '#/components/responses/Problem'}

components:
  securitySchemes:
    bearerToken: {type: http, scheme: bearer}

  parameters:
    BackupCut: {name: cut, in: path, required: true, schema: {type: integer, format: int64, minimum: 1}}
    BackupShard:
      name: shard
      in: path
      required: true
      description: An account shard, or the shard count for the control shard.
      schema: {type: integer, minimum: 0}
    AccountId: {name: id, in: path, required: true, schema: {$ref: '#/components/schemas/AccountId'}}
    From: {name: from, in: query, description: The first time of the range., schema: {type: string, format: date-time}}
    To: {name: to, in: query, description: The first time after the range., schema: {type: string, format: date-time}}
    ExportShard: {name: shard, in: query, required: true, schema: {type: integer, minimum: 0}}
    ExportWindow:
      name: window
      in: query
      description: Only the rows of this settlement window. They are complete once it is closed. Repeat it with each cursor.
      schema: {$ref: '#/components/schemas/WindowId'}
    WindowId: {name: id, in: path, required: true, schema: {$ref: '#/components/schemas/WindowId'}}
    ExportParticipant:
      name: participant
      in: query
      description: Limits the export to what this participant may see. A participant may name only itself.
      schema: {$ref: '#/components/schemas/ParticipantName'}
    TransferId: {name: id, in: path, required: true, schema: {type: string}}
    ParticipantName: {name: name, in: path, required: true, schema: {$ref: '#/components/schemas/ParticipantName'}}
    AccountIds:
      name: ids
      in: query
      explode: false
      schema: {type: array, minItems: 1, maxItems: 1000, items: {$ref: '#/components/schemas/AccountId'}}
    IdempotencyKey:
      name: Idempotency-Key
      in: header
      required: true
      description: >-
        Scoped to the debited account, or to the account of a deposit or sweep, and kept for key_hours (24 by default)
        after the terminal state. A retry at any site returns the same transfer. The same key with a different
        operation or body gets 422 idempotency_key_reused. The quoted form "k" names the same key as k.
      schema: {$ref: '#/components/schemas/Key'}
    AliasVersion:
      name: If-Match
      in: header
      description: The version that the alias must have, with or without quotes. Any other gets 412.
      schema: {type: string}
    SettingsVersion:
      name: If-Match
      in: header
      description: A version from GET /v1/settings-version. The request gets 412 if this setting was updated since.
      schema: {type: string}
    UpdateKey:
      name: Idempotency-Key
      in: header
      description: >-
        Makes the update apply at most once within key_hours, so that a delayed attempt cannot undo a later update.
        Scoped to the account, or to the settings. The same key with a different operation, body or caller gets 422
        idempotency_key_reused.
      schema: {$ref: '#/components/schemas/Key'}
    Consistency:
      name: consistency
      in: query
      description: A confirmed read, the default, reflects every acknowledged write. A local read may be stale.
      schema: {$ref: '#/components/schemas/Consistency'}
    Wait:
      name: wait
      in: query
      description: The value accepted answers after the first commit.
      schema: {$ref: '#/components/schemas/Wait'}
    EventCursor:
      name: cursor
      in: query
      description: A cursor of an earlier stream, or now. Without it the stream starts at the oldest retained transfer.
      schema: {type: string}
    Follow:
      name: follow
      in: query
      description: With false, the stream ends after it has covered every transfer that was terminal at its start.
      schema: {type: boolean, default: true}

  responses:
    Account:
      description: The account.
      content: {application/json: {schema: {$ref: '#/components/schemas/Account'}}}
    Transfer:
      description: The transfer in its current state.
      content: {application/json: {schema: {$ref: '#/components/schemas/Transfer'}}}
    TransferGroup:
      description: The group with its legs.
      content: {application/json: {schema: {$ref: '#/components/schemas/TransferGroup'}}}
    Probe:
      description: The check passed.
      content: {application/json: {schema: {$ref: '#/components/schemas/Probe'}}}
    Problem:
      description: >-
        An error. After 429 or 503 this attempt has no effect, ever. After 500 or 504 the outcome is unknown: retry
        with the same key. A later 429, 503 or 404 does not resolve an earlier 504.
      headers:
        Retry-After:
          description: Seconds to wait after a 429 or a 503.
          schema: {type: integer}
      content: {application/problem+json: {schema: {$ref: '#/components/schemas/Problem'}}}

  schemas:
    ShardIds: {type: array, items: {type: integer}}
    ClusterMap:
      type: object
      additionalProperties: false
      required: [version, control_shard, nodes, moves]
      properties:
        version: {type: integer, format: int64}
        control_shard: {type: integer, description: The shard that holds the settings. It moves like any other.}
        nodes:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [id, host, api_port, peer_port, drained, shards]
            properties:
              id: {type: string}
              host: {type: string}
              api_port: {type: integer}
              peer_port: {type: integer}
              drained: {type: boolean}
              shards: {$ref: '#/components/schemas/ShardIds'}
        moves: {type: array, items: {$ref: '#/components/schemas/Move'}}
    NodeAddress:
      type: object
      additionalProperties: false
      required: [host, api_port, peer_port]
      properties:
        host: {type: string}
        api_port: {type: integer, minimum: 1, maximum: 65535}
        peer_port: {type: integer, minimum: 1, maximum: 65535}
    NewMove:
      type: object
      additionalProperties: false
      required: [shard, destination]
      properties:
        shard: {type: integer}
        destination: {type: string}
    Move:
      type: object
      additionalProperties: false
      required: [shard, source, destination, switched]
      properties:
        shard: {type: integer}
        source: {type: string}
        destination: {type: string}
        switched: {type: boolean, description: Whether the destination is already the site's voter and copies the shard.}
    MovePlan:
      type: object
      additionalProperties: false
      required: [moves]
      properties:
        moves: {type: array, items: {$ref: '#/components/schemas/Move'}}
    LocalState:
      type: object
      additionalProperties: false
      required: [id, version, build_version, health, unreachable_peers, unhealthy_shards, owned_shards, recovering_shards, blocked_shards]
      properties:
        id: {type: string}
        version: {type: integer, format: int64, description: The version of this node's cluster map.}
        build_version: {type: string}
        health:
          type: string
          description: The worst state of the node's replicas.
          enum: [healthy, slow, drained, log_stalled, storage_stalled, degraded, lagging, isolated, thread_stalled, disk_full, disk_stalled, recovering]
        unreachable_peers: {type: array, items: {type: string}, description: The nodes that share a shard with this one and do not exchange frames with it.}
        unhealthy_shards: {$ref: '#/components/schemas/ShardIds'}
        owned_shards: {$ref: '#/components/schemas/ShardIds'}
        recovering_shards: {$ref: '#/components/schemas/ShardIds'}
        blocked_shards: {$ref: '#/components/schemas/ShardIds'}
        tls: {$ref: '#/components/schemas/TlsState'}
        recovery: {$ref: '#/components/schemas/RecoveryIdentity'}
        recovery_plan: {$ref: '#/components/schemas/RecoveryPlan'}
    RecoveryIdentity:
      type: object
      description: The forced recovery to which a node belongs. Absent before the first one.
      additionalProperties: false
      required: [id, established, loss_start_time]
      properties:
        id: {type: string}
        established: {type: boolean, description: 'Every shard has started its generation, so other nodes join without their data.'}
        loss_start_time: {type: string, format: date-time, description: 'Later writes may be lost, by this recovery or an interrupted one that it repeats.'}
    RecoveryPlan:
      type: object
      additionalProperties: false
      required: [id, participants, omitted_nodes, shards]
      properties:
        id: {type: string}
        participants: {type: array, items: {type: string}}
        omitted_nodes: {type: array, items: {type: string}, description: The nodes that can return only empty.}
        shards: {type: array, items: {$ref: '#/components/schemas/RecoverySource'}}
    RecoverySource:
      type: object
      additionalProperties: false
      required: [shard, blocked]
      properties:
        shard: {type: integer}
        blocked: {type: boolean, description: Writes after `last_entry_time` may be lost.}
        source: {type: string, description: The participant with the greatest log. Absent if none has an entry.}
        last_entry_time: {type: string, format: date-time}
    TlsState:
      type: object
      description: The certificates that a node has loaded, each as the first 16 digits of its SHA-256 fingerprint. Absent without TLS.
      additionalProperties: false
      required: [certificate, expires, authorities]
      properties:
        certificate: {type: string, description: The certificate that the node shows to its peers.}
        expires: {type: string, format: date-time, description: 'The earliest expiry of that certificate, its issuer and the certificate of the API.'}
        issuer: {type: string, description: The trusted authority that issued it. Absent if there is none.}
        authorities: {type: array, items: {type: string}, description: The authorities that the node trusts.}
        reload_error: {type: string, description: Why the node refuses the current content of its TLS files.}
    Finalization:
      type: object
      additionalProperties: false
      required: [feature_level, pending_shards]
      properties:
        feature_level: {type: integer}
        pending_shards: {$ref: '#/components/schemas/ShardIds'}
    ForcedRecovery:
      type: object
      additionalProperties: false
      required: [accept_data_loss]
      properties:
        accept_data_loss: {type: boolean, enum: [true]}
    AccountId: {type: integer, format: int64, minimum: 1, maximum: 9007199254740991}
    Amount: {type: integer, format: int64, minimum: 1, maximum: 9007199254740991, description: Minor units.}
    Balance: {type: integer, format: int64, minimum: 0, maximum: 9007199254740991, description: Minor units.}
    Currency: {type: string, pattern: '^[A-Z]{3}$'}
    Key:
      type: string
      minLength: 1
      maxLength: 255
      description: >-
        A new key gets 400 if a header cannot carry it unchanged, that is, if it has a control character other than a tab, starts or
        ends with a space or tab, or is itself a quoted string.
    Reference: {type: string, maxLength: 255}
    ParticipantName: {type: string, pattern: '^[A-Za-z0-9._-]{1,64}$'}
    Consistency: {type: string, enum: [confirmed, local]}
    Wait: {type: string, enum: [terminal, accepted]}
    AccountStatus:
      type: string
      description: >-
        A frozen account can be credited but not debited. A closed account allows neither, keeps its balance and can be
        reopened. Holds that are already open still settle or release in every status.
      enum: [open, frozen, closed]
    Limits:
      type: object
      description: Debit limits. An absent limit is unlimited. The day is the UTC day.
      additionalProperties: false
      properties:
        per_transfer: {$ref: '#/components/schemas/Amount'}
        daily: {$ref: '#/components/schemas/Amount'}
    NewAccount:
      type: object
      description: The participant defaults to the caller. A positive opening_balance needs the operator token.
      additionalProperties: false
      required: [id, currency]
      properties:
        id: {$ref: '#/components/schemas/AccountId'}
        currency: {$ref: '#/components/schemas/Currency'}
        participant: {$ref: '#/components/schemas/ParticipantName'}
        opening_balance: {$ref: '#/components/schemas/Balance'}
        limits: {$ref: '#/components/schemas/Limits'}
    AccountUpdate:
      type: object
      additionalProperties: false
      properties:
        status: {$ref: '#/components/schemas/AccountStatus'}
        limits: {$ref: '#/components/schemas/Limits'}
    Account:
      type: object
      description: The balance is available and excludes held. The sequence is that of the newest entry.
      additionalProperties: false
      required: [id, currency, status, balance, held, sequence, participant, version, daily_used]
      properties:
        id: {$ref: '#/components/schemas/AccountId'}
        currency: {$ref: '#/components/schemas/Currency'}
        status: {$ref: '#/components/schemas/AccountStatus'}
        balance: {$ref: '#/components/schemas/Balance'}
        held: {$ref: '#/components/schemas/Balance'}
        sequence: {type: integer, format: int64}
        limits: {$ref: '#/components/schemas/Limits'}
        operator_controls: {$ref: '#/components/schemas/AccountControls'}
        participant_controls: {$ref: '#/components/schemas/AccountControls'}
        participant: {type: string, nullable: true, description: Null for the operator's own accounts.}
        version: {type: integer, format: int64, description: Starts at 1 and counts updates but no payments.}
        daily_used: {type: integer, format: int64, description: What counts against the daily limit on this UTC day.}
    AccountControls:
      type: object
      description: >-
        What one party has set; absent if that is open and unlimited. The account's own status and limits are the
        stricter of both parties'.
      additionalProperties: false
      required: [status]
      properties:
        status: {$ref: '#/components/schemas/AccountStatus'}
        limits: {$ref: '#/components/schemas/Limits'}
    AccountBalance:
      type: object
      description: A read by ids has only the required properties. A list has those of an Account.
      additionalProperties: false
      required: [id, currency, status, balance, held]
      properties:
        id: {$ref: '#/components/schemas/AccountId'}
        currency: {$ref: '#/components/schemas/Currency'}
        status: {$ref: '#/components/schemas/AccountStatus'}
        balance: {$ref: '#/components/schemas/Balance'}
        held: {$ref: '#/components/schemas/Balance'}
        sequence: {type: integer, format: int64}
        limits: {$ref: '#/components/schemas/Limits'}
        operator_controls: {$ref: '#/components/schemas/AccountControls'}
        participant_controls: {$ref: '#/components/schemas/AccountControls'}
        participant: {type: string, nullable: true}
        version: {type: integer, format: int64}
        daily_used: {type: integer, format: int64}
    AccountList:
      type: object
      additionalProperties: false
      required: [accounts]
      properties:
        accounts: {type: array, items: {$ref: '#/components/schemas/AccountBalance'}}
        next_cursor: {type: string, nullable: true, description: Null on the last page. Absent in a read by ids.}
    Positions:
      type: object
      additionalProperties: false
      required: [time, positions]
      properties:
        time: {type: string, format: date-time}
        positions: {type: array, items: {$ref: '#/components/schemas/Position'}}
    Position:
      type: object
      additionalProperties: false
      required: [participant, currency, sent, received, fees, net]
      properties:
        participant: {type: string, nullable: true, description: Null for the operator's own accounts.}
        currency: {$ref: '#/components/schemas/Currency'}
        sent: {$ref: '#/components/schemas/Total'}
        received: {$ref: '#/components/schemas/Total'}
        fees: {$ref: '#/components/schemas/Total'}
        net: {$ref: '#/components/schemas/Total'}
    WindowId: {type: integer, format: int32, minimum: 1, description: A settlement window.}
    Window:
      type: object
      additionalProperties: false
      required: [id, state, opened_at, cutoff_at, closed_at, recovered]
      properties:
        id: {$ref: '#/components/schemas/WindowId'}
        state: {type: string, enum: [open, closing, closed]}
        opened_at: {type: string, format: date-time}
        cutoff_at: {type: string, format: date-time, nullable: true, description: When the next window opened.}
        closed_at: {type: string, format: date-time, nullable: true, description: When the positions became final.}
        recovered: {type: boolean, description: A restore or a forced recovery may have removed or moved some of its payments.}
        positions: {type: array, items: {$ref: '#/components/schemas/WindowPosition'}}
        truncated: {type: boolean, description: 'Replaces positions, if retention has deleted them.'}
    WindowPosition:
      type: object
      additionalProperties: false
      required: [participant, currency, sent, received, fees, net, sent_count, received_count]
      properties:
        participant: {type: string, nullable: true, description: Null for the operator's own accounts.}
        currency: {$ref: '#/components/schemas/Currency'}
        sent: {$ref: '#/components/schemas/Total'}
        received: {$ref: '#/components/schemas/Total'}
        fees: {$ref: '#/components/schemas/Total'}
        net: {$ref: '#/components/schemas/Total'}
        sent_count: {type: integer, format: int64}
        received_count: {type: integer, format: int64}
    WindowPage:
      type: object
      additionalProperties: false
      required: [windows, next_cursor]
      properties:
        windows: {type: array, items: {$ref: '#/components/schemas/Window'}}
        next_cursor: {type: string, nullable: true}
    Total: {type: number, multipleOf: 1, description: An exact sum of minor units. It can exceed 64 bits.}
    Entry:
      type: object
      description: Sequences start at 1 and have no gaps. The balance and held are the values after the entry.
      additionalProperties: false
      required: [sequence, transfer_id, type, amount, balance, held, time, counterparty, fee, reference]
      properties:
        sequence: {type: integer, format: int64}
        transfer_id: {type: string, nullable: true}
        type: {type: string, enum: [opening, deposit, withdrawal, hold, release, credit, settle]}
        amount: {$ref: '#/components/schemas/Balance'}
        balance: {$ref: '#/components/schemas/Balance'}
        held: {$ref: '#/components/schemas/Balance'}
        time: {type: string, format: date-time}
        window: {type: integer, format: int32, description: 'The settlement window: that of the transfer for a credit or settle entry. Absent before 0.5.0.'}
        counterparty: {type: integer, format: int64, nullable: true, description: The other account of the transfer.}
        fee:
          type: integer
          format: int64
          nullable: true
          description: The part of amount that is a fee. It is null, like counterparty and reference, if the transfer was not read.
        reference: {type: string, nullable: true}
    ExportedTransfer:
      type: object
      additionalProperties: false
      required: [started_at, ended_at, transfer]
      properties:
        started_at: {type: string, format: date-time}
        ended_at: {type: string, format: date-time, description: The time to which from and to apply.}
        transfer: {$ref: '#/components/schemas/Transfer'}
    ExportedEntry:
      type: object
      additionalProperties: false
      required: [account, participant, currency, entry]
      properties:
        account: {$ref: '#/components/schemas/AccountId'}
        participant: {type: string, nullable: true}
        currency: {$ref: '#/components/schemas/Currency'}
        entry: {$ref: '#/components/schemas/Entry'}
    ExportedBalance:
      type: object
      additionalProperties: false
      required: [account, participant, currency, sequence, balance, held]
      properties:
        account: {$ref: '#/components/schemas/AccountId'}
        participant: {type: string, nullable: true}
        currency: {$ref: '#/components/schemas/Currency'}
        sequence: {type: integer, format: int64}
        balance: {$ref: '#/components/schemas/Balance'}
        held: {$ref: '#/components/schemas/Balance'}
    ExportPage:
      type: object
      additionalProperties: false
      required: [transfers, entries, balances, shard_count, remaining, truncated, next_cursor]
      properties:
        transfers: {type: array, items: {$ref: '#/components/schemas/ExportedTransfer'}}
        entries: {type: array, items: {$ref: '#/components/schemas/ExportedEntry'}}
        balances: {type: array, items: {$ref: '#/components/schemas/ExportedBalance'}}
        shard_count: {type: integer}
        remaining: {type: integer, format: int64, description: The bytes of history or the accounts that later pages read.}
        truncated: {type: boolean, description: The start of the range may have been deleted. Only a first page reports it.}
        next_cursor: {type: string, nullable: true}
    EntryPage:
      type: object
      additionalProperties: false
      required: [entries, truncated, next_cursor]
      properties:
        entries: {type: array, items: {$ref: '#/components/schemas/Entry'}}
        truncated: {type: boolean, description: The page ends because older entries were deleted.}
        next_cursor: {type: string, nullable: true}
    AmountRequest:
      type: object
      additionalProperties: false
      required: [amount]
      properties:
        amount: {$ref: '#/components/schemas/Amount'}
    Metadata:
      type: object
      description: Shown to both participants. The keys are not empty, and keys and values have at most 2,048 bytes of UTF-8 together, and 6,400 as JSON.
      additionalProperties: {type: string}
    ReasonCode: {type: string, pattern: '^[A-Za-z0-9._-]{1,35}$', description: Such as AC04 of ISO 20022.}
    Rejection:
      type: object
      additionalProperties: false
      properties:
        reason_code: {$ref: '#/components/schemas/ReasonCode'}
    NewRefund:
      type: object
      additionalProperties: false
      required: [amount]
      properties:
        amount: {$ref: '#/components/schemas/Amount'}
        reason_code: {$ref: '#/components/schemas/ReasonCode'}
        timeout_ms: {type: integer, format: int64, minimum: 1, maximum: 25000, description: By default 10000.}
        reference: {$ref: '#/components/schemas/Reference'}
        metadata: {$ref: '#/components/schemas/Metadata'}
    NewRecall:
      type: object
      additionalProperties: false
      required: [reason_code]
      properties:
        reason_code: {$ref: '#/components/schemas/ReasonCode'}
        timeout_ms: {type: integer, format: int64, minimum: 1, maximum: 7776000000, description: By default 21 days.}
        reference: {$ref: '#/components/schemas/Reference'}
        metadata: {$ref: '#/components/schemas/Metadata'}
    AliasType: {type: string, enum: [iban, phone, email]}
    AliasValue: {type: string, minLength: 1, maxLength: 254, description: In any spelling. A phone number starts with + and its country code.}
    AliasName:
      type: object
      additionalProperties: false
      required: [type, value]
      properties:
        type: {$ref: '#/components/schemas/AliasType'}
        value: {$ref: '#/components/schemas/AliasValue'}
    AliasTarget:
      type: object
      additionalProperties: false
      required: [type, value, account]
      properties:
        type: {$ref: '#/components/schemas/AliasType'}
        value: {$ref: '#/components/schemas/AliasValue'}
        account: {$ref: '#/components/schemas/AccountId'}
    Alias:
      type: object
      additionalProperties: false
      required: [type, hash, account, participant, version]
      properties:
        type: {$ref: '#/components/schemas/AliasType'}
        value: {type: string, description: 'The normalized value of the request. Absent in a list, because only hash is stored.'}
        hash: {type: string, description: 32 hexadecimal digits that identify the alias within this cluster.}
        account: {type: integer, format: int64, nullable: true, description: Null once the alias is deleted.}
        participant: {type: string, nullable: true, description: Null unless a participant holds the account.}
        version: {type: integer, description: '1 after the first creation, one more after each move, update with If-Match, or creation after a recent deletion, and 0 once it is deleted.'}
    AliasPage:
      type: object
      additionalProperties: false
      required: [aliases, next_cursor]
      properties:
        aliases: {type: array, items: {$ref: '#/components/schemas/Alias'}}
        next_cursor: {type: string, nullable: true, description: Null on the last page.}
    NewTransfer:
      description: Has either payee or payee_alias, and either payer or payer_alias. The last needs transaction_id.
      type: object
      additionalProperties: false
      required: [amount]
      properties:
        payer: {$ref: '#/components/schemas/AccountId'}
        payer_alias: {$ref: '#/components/schemas/AliasName'}
        payee: {$ref: '#/components/schemas/AccountId'}
        payee_alias: {$ref: '#/components/schemas/AliasName'}
        amount: {$ref: '#/components/schemas/Amount'}
        timeout_ms: {type: integer, minimum: 1, maximum: 25000, description: 'Defaults to 10000, or with a deadline to 25000.'}
        reference: {$ref: '#/components/schemas/Reference'}
        currency: {$ref: '#/components/schemas/Currency'}
        metadata: {$ref: '#/components/schemas/Metadata'}
        transaction_id: {$ref: '#/components/schemas/TransactionId'}
        deadline:
          type: string
          format: date-time
          description: At most one hour ahead. The transfer expires then at the latest. A new request that arrives later gets 409 deadline_passed.
    TransactionId:
      type: string
      minLength: 1
      maxLength: 64
      description: >-
        Serves as the idempotency key, and is unique among all accounts of the payer's participant for key_hours. A transfer
        from another account with the same id is compensated with duplicate_transaction. It has no control characters.
    NewTransferGroup:
      type: object
      additionalProperties: false
      required: [legs]
      properties:
        legs: {$ref: '#/components/schemas/NewLegs'}
        timeout_ms: {type: integer, minimum: 1, maximum: 25000, description: Defaults to 10000.}
        reference: {$ref: '#/components/schemas/Reference'}
        metadata: {$ref: '#/components/schemas/Metadata'}
    NewLegs: {type: array, minItems: 2, maxItems: 100, items: {$ref: '#/components/schemas/NewLeg'}}
    NewLeg:
      type: object
      additionalProperties: false
      required: [payer, payee, amount]
      properties:
        payer: {$ref: '#/components/schemas/AccountId'}
        payee: {$ref: '#/components/schemas/AccountId'}
        amount: {$ref: '#/components/schemas/Amount'}
        currency: {$ref: '#/components/schemas/Currency'}
    NewHold:
      description: Has either payee or payee_alias.
      type: object
      additionalProperties: false
      required: [payer, amount, timeout_ms]
      properties:
        payer: {$ref: '#/components/schemas/AccountId'}
        payee: {$ref: '#/components/schemas/AccountId'}
        payee_alias: {$ref: '#/components/schemas/AliasName'}
        amount: {$ref: '#/components/schemas/Amount'}
        timeout_ms: {type: integer, format: int64, minimum: 1, maximum: 7776000000}
        reference: {$ref: '#/components/schemas/Reference'}
        currency: {$ref: '#/components/schemas/Currency'}
        metadata: {$ref: '#/components/schemas/Metadata'}
        voidable: {type: boolean, description: Lets the payer's participant release the hold.}
    Capture:
      type: object
      description: Captures amount and releases the rest. Without amount, captures the whole hold.
      additionalProperties: false
      properties:
        amount: {$ref: '#/components/schemas/Amount'}
    Verdict:
      type: object
      additionalProperties: false
      required: [approved, epoch]
      properties:
        approved: {type: boolean}
        epoch: {type: integer, format: int64, minimum: 0, description: The epoch of the approval request.}
        type: {$ref: '#/components/schemas/ApprovalType'}
        reason_code: {$ref: '#/components/schemas/ReasonCode'}
    ApprovalType:
      type: string
      enum: [approve, approve_credit]
      description: That of the approval request, by default approve. Only the payee's participant may answer approve_credit.
    Transfer:
      type: object
      additionalProperties: false
      required: [id, kind, key, payer, payee, amount, fee, currency, state, captured_amount, reason, deadline]
      properties:
        id: {type: string, description: Opaque.}
        kind: {type: string, enum: [transfer, hold, refund, recall, deposit, withdrawal, fee_sweep]}
        key:
          type: string
          nullable: true
          description: Shown to the operator and, for a transfer, hold or refund, to the payer's participant. That of a recall is shown to its requester.
        transaction_id: {$ref: '#/components/schemas/TransactionId'}
        payer: {type: integer, format: int64, nullable: true, description: Null for a fee sweep and for a deposit that books no loss.}
        payee: {type: integer, format: int64, nullable: true, description: Null for an unknown payee_alias and for a withdrawal that books no loss.}
        payer_alias_hash: {type: string, description: The hash of the request's payer_alias.}
        payee_alias_hash: {type: string, description: The hash of the request's payee_alias.}
        payer_participant: {type: string, nullable: true, description: Null unless a participant holds the payer.}
        payee_participant: {type: string, nullable: true, description: Null unless a participant holds the payee and the saga has reached it.}
        refunded_amount:
          type: integer
          format: int64
          nullable: true
          description: >-
            In a read by id or key, the total of the completed refunds, or null if retention has deleted it or, in a local read,
            the payee's shard did not answer. Null in an export. Events and the results of writes, retries included, describe the transfer at its end, and so have 0.
        amount: {$ref: '#/components/schemas/Balance'}
        fee: {$ref: '#/components/schemas/Balance'}
        currency: {$ref: '#/components/schemas/Currency'}
        state: {type: string, enum: [approving, held, crediting, completed, compensated]}
        captured_amount: {$ref: '#/components/schemas/Balance'}
        reason:
          type: string
          nullable: true
          description: Why the transfer was compensated.
          enum:
            - insufficient_funds
            - limit_exceeded
            - payer_frozen
            - payer_closed
            - payee_not_found
            - payee_closed
            - payer_suspended
            - payee_suspended
            - currency_mismatch
            - declined
            - rejected
            - expired
            - refund_exceeds_captured
            - payee_declined
            - group_failed
            - capacity_exceeded
            - duplicate_transaction
            - lost_in_recovery
            - net_debit_cap_exceeded
            - issuance_limit_exceeded
            - voided
            - null
        reason_code: {type: string, nullable: true, description: 'That of the verdict or reject that ended the transfer, or else that of a refund or recall.'}
        deadline: {type: string, format: date-time}
        reference: {$ref: '#/components/schemas/Reference'}
        metadata: {$ref: '#/components/schemas/Metadata'}
        voidable: {type: boolean, description: Absent unless it is true.}
        refund_of: {type: string, description: The id of the refunded or recalled transfer.}
        group_id: {type: string, description: The group of which this is a leg. Shown like key.}
        leg: {type: integer, description: 'The index in that group, from 0.'}
        window: {type: integer, format: int32, description: The settlement window of a transfer that completed under 0.5.0 or later.}
        steps: {type: array, items: {$ref: '#/components/schemas/Step'}}
    TransferGroup:
      type: object
      additionalProperties: false
      required: [id, state, reason, failed_leg, legs]
      properties:
        id: {type: string, description: Opaque.}
        state: {type: string, enum: [approving, completed, compensated]}
        reason: {type: string, nullable: true, description: Why the group was compensated. It has the values of a transfer's reason.}
        failed_leg: {type: integer, nullable: true, description: 'The index, from 0, of the leg to which reason applies.'}
        legs: {type: array, items: {$ref: '#/components/schemas/Transfer'}}
        missing_legs:
          type: array
          items: {type: integer}
          description: The indexes that legs lacks, because a forced recovery lost them or the retention deleted them. Usually absent.
    KeyMatch:
      type: object
      description: The account is the one that scopes the key.
      additionalProperties: false
      required: [account, transfer_id]
      properties:
        account: {$ref: '#/components/schemas/AccountId'}
        transfer_id: {type: string}
    KeyMatchPage:
      type: object
      additionalProperties: false
      required: [matches, next_cursor]
      properties:
        matches: {type: array, items: {$ref: '#/components/schemas/KeyMatch'}}
        next_cursor: {type: string, nullable: true}
    HoldPage:
      type: object
      additionalProperties: false
      required: [holds, next_cursor]
      properties:
        holds: {type: array, items: {$ref: '#/components/schemas/Transfer'}}
        next_cursor: {type: string, nullable: true}
    RecallPage:
      type: object
      additionalProperties: false
      required: [recalls, next_cursor]
      properties:
        recalls: {type: array, items: {$ref: '#/components/schemas/Transfer'}}
        next_cursor: {type: string, nullable: true}
    Step:
      type: object
      additionalProperties: false
      required: [name, site, epoch, time]
      properties:
        name: {type: string, enum: [recall, hold, check, reserve_cap, approve, resolve_payee, payee_approve, accept, commit, collect_fees, credit, settle, release]}
        site: {type: string}
        epoch: {type: integer, format: int64}
        time: {type: string, format: date-time}
    BatchLine:
      type: object
      description: >-
        The parameters, the key and the body fields of the single request that op names. An op is the request's operationId in
        snake case, except list_accounts (getAccounts), deposit (createDeposit) and withdraw (createWithdrawal). get_transfer
        also serves findTransfer.
      additionalProperties: false
      required: [op]
      properties:
        op:
          type: string
          enum:
            - create_account
            - get_account
            - list_accounts
            - update_account
            - deposit
            - withdraw
            - list_entries
            - get_positions
            - list_windows
            - get_window
            - close_window
            - get_usage
            - export_transfers
            - export_entries
            - list_currencies
            - register_currency
            - unregister_currency
            - export_balances
            - create_transfer
            - create_hold
            - accept_transfer
            - reject_transfer
            - void_transfer
            - submit_verdict
            - acknowledge_messages
            - create_refund
            - create_recall
            - list_recalls
            - create_transfer_group
            - get_transfer_group
            - get_transfer
            - list_holds
            - search_key
            - list_losses
            - resolve_loss
            - get_accrued_fees
            - sweep_fees
            - release_holds
            - get_settings_version
            - get_retention
            - put_retention
            - put_participant
            - put_fee
            - update_participant
            - put_availability
            - create_alias
            - lookup_alias
            - update_alias
            - delete_alias
            - list_aliases
            - put_cap
            - get_cap
            - delete_cap
            - list_caps
            - book_settlement
            - list_settlements
            - create_token
            - create_operator_token
            - revoke_operator_token
            - list_audit_log
            - rotate_signing_secret
            - retire_signing_secrets
        id: {oneOf: [{$ref: '#/components/schemas/AccountId'}, {type: string}]}
        key: {$ref: '#/components/schemas/Key'}
        transaction_id: {$ref: '#/components/schemas/TransactionId'}
        deadline: {type: string, format: date-time}
        legs: {type: array, nullable: true, items: {$ref: '#/components/schemas/NewLeg'}}
        payer: {$ref: '#/components/schemas/AccountId'}
        payee: {$ref: '#/components/schemas/AccountId'}
        amount: {type: integer, format: int64}
        fixed: {type: integer, format: int64}
        basis_points: {type: integer}
        timeout_ms: {type: integer, format: int64}
        reference: {$ref: '#/components/schemas/Reference'}
        metadata: {type: object, nullable: true, additionalProperties: {type: string}}
        voidable: {type: boolean}
        reason_code: {$ref: '#/components/schemas/ReasonCode'}
        wait: {$ref: '#/components/schemas/Wait'}
        consistency: {$ref: '#/components/schemas/Consistency'}
        currency: {$ref: '#/components/schemas/Currency'}
        participant: {$ref: '#/components/schemas/ParticipantName'}
        opening_balance: {$ref: '#/components/schemas/Balance'}
        limits: {$ref: '#/components/schemas/Limits'}
        status: {type: string, enum: [open, frozen, closed, active, suspended]}
        account_id_ranges: {type: array, nullable: true, items: {$ref: '#/components/schemas/IdRange'}}
        if_match: {type: integer, format: int64}
        ids: {type: string, description: Account ids separated by commas.}
        from: {type: string, format: date-time}
        to: {type: string, format: date-time}
        shard: {type: integer}
        details: {type: boolean}
        window: {$ref: '#/components/schemas/WindowId'}
        limit: {type: integer}
        cursor: {type: string}
        stream: {type: string}
        sequence: {type: integer, format: int64}
        approved: {type: boolean}
        type: {type: string, description: An ApprovalType or an AliasType.}
        value: {$ref: '#/components/schemas/AliasValue'}
        payer_alias: {$ref: '#/components/schemas/AliasName'}
        payee_alias: {$ref: '#/components/schemas/AliasName'}
        epoch: {type: integer, format: int64}
        account: {$ref: '#/components/schemas/AccountId'}
        name: {$ref: '#/components/schemas/ParticipantName'}
        approval_url: {type: string, nullable: true}
        credit_approval_url: {type: string, nullable: true}
        delivery: {$ref: '#/components/schemas/Delivery'}
        approves_debits: {type: boolean}
        approves_credits: {type: boolean}
        max_streams: {type: integer}
        bic: {type: string, nullable: true}
        message_format: {$ref: '#/components/schemas/MessageFormat'}
        available: {type: boolean}
        quotas: {$ref: '#/components/schemas/Quotas'}
        role: {$ref: '#/components/schemas/OperatorRole'}
        key_hours: {type: integer}
        local_history_hours: {type: integer}
        history_days: {type: integer, nullable: true}
        archive_url: {type: string, nullable: true}
    BatchResult:
      type: object
      additionalProperties: false
      required: [index, status, body]
      properties:
        index: {type: integer, format: int64, description: Counts the non-blank lines from 0.}
        status: {type: integer}
        body:
          type: object
          description: >-
            One of the schemas in BatchBodies. Decode it as a Problem unless status is 200, and otherwise as the result
            of the line's op.
    BatchBodies:
      description: >-
        BatchResult does not refer to this schema, because the alternatives have no discriminator and generated
        clients cannot tell them apart.
      oneOf:
        - $ref: '#/components/schemas/Transfer'
        - $ref: '#/components/schemas/Account'
        - $ref: '#/components/schemas/AccountList'
        - $ref: '#/components/schemas/Alias'
        - $ref: '#/components/schemas/AliasPage'
        - $ref: '#/components/schemas/EntryPage'
        - $ref: '#/components/schemas/Positions'
        - $ref: '#/components/schemas/Window'
        - $ref: '#/components/schemas/WindowPage'
        - $ref: '#/components/schemas/UsageList'
        - $ref: '#/components/schemas/ExportPage'
        - $ref: '#/components/schemas/Currencies'
        - $ref: '#/components/schemas/HoldPage'
        - $ref: '#/components/schemas/RecallPage'
        - $ref: '#/components/schemas/KeyMatchPage'
        - $ref: '#/components/schemas/TransferGroup'
        - $ref: '#/components/schemas/LossPage'
        - $ref: '#/components/schemas/AccruedFees'
        - $ref: '#/components/schemas/Fee'
        - $ref: '#/components/schemas/ReleasedHolds'
        - $ref: '#/components/schemas/Retention'
        - $ref: '#/components/schemas/Participant'
        - $ref: '#/components/schemas/Availability'
        - $ref: '#/components/schemas/Cap'
        - $ref: '#/components/schemas/CapUsage'
        - $ref: '#/components/schemas/CapList'
        - $ref: '#/components/schemas/Settlement'
        - $ref: '#/components/schemas/SettlementPage'
        - $ref: '#/components/schemas/Acknowledgement'
        - $ref: '#/components/schemas/Token'
        - $ref: '#/components/schemas/RevokedToken'
        - $ref: '#/components/schemas/SigningSecret'
        - $ref: '#/components/schemas/AuditLogPage'
        - $ref: '#/components/schemas/Problem'
    MessageLine:
      type: object
      description: The first line has only stream and site, and a last line only error. Any other is a message. A post to an endpoint has the same messages, without sequence.
      additionalProperties: false
      properties:
        stream: {type: string, description: The id for acknowledgements.}
        error: {$ref: '#/components/schemas/Problem'}
        sequence: {type: integer, format: int64, description: Counts the messages of this stream from 1.}
        type: {type: string, enum: [approve, approve_credit, completed, credited, cancel, recall_requested, recall_completed, recall_compensated]}
        transfer_id: {type: string}
        epoch: {type: integer, format: int64, description: The epoch for the verdict.}
        site: {type: string, description: 'In the first line the site of the stream, and otherwise that of the owner.'}
        payer: {$ref: '#/components/schemas/AccountId'}
        payee: {$ref: '#/components/schemas/AccountId'}
        payer_participant: {type: string, nullable: true}
        payee_participant: {type: string, nullable: true, description: Null for the operator or before the saga has reached the payee.}
        amount: {$ref: '#/components/schemas/Amount'}
        deadline: {type: string, format: date-time}
        kind: {type: string}
        currency: {$ref: '#/components/schemas/Currency'}
        reference: {type: string, nullable: true}
        metadata: {type: object, additionalProperties: {type: string}}
        key: {type: string, description: Only for the participant that sent it.}
        transaction_id: {$ref: '#/components/schemas/TransactionId'}
        group_id: {type: string}
        leg: {type: integer}
        refund_of: {type: string}
        reason: {type: string, description: Why the transfer of a cancel was compensated.}
        document: {type: string, description: 'The ISO 20022 message, if the message_format is iso20022.'}
        details:
          type: object
          description: In a request without a document, about a pacs.008. Its debtor_name, debtor_iban, creditor_name, creditor_iban, remittance and creditor_reference.
          additionalProperties: {type: string}
        reason_code: {type: string}
    Acknowledgement:
      type: object
      additionalProperties: false
      required: [stream, sequence]
      properties:
        stream: {type: string}
        sequence: {type: integer, format: int64, minimum: 1}
    EventLine:
      type: object
      description: Has exactly one property. An error is the last line of its stream.
      additionalProperties: false
      properties:
        transfer: {$ref: '#/components/schemas/Transfer'}
        cursor: {type: string}
        error: {$ref: '#/components/schemas/Problem'}
    Audit:
      type: object
      additionalProperties: false
      required: [currencies, in_flight]
      properties:
        currencies: {type: object, additionalProperties: {$ref: '#/components/schemas/CurrencyTotals'}}
        in_flight: {type: integer, format: int64}
        losses: {$ref: '#/components/schemas/Losses'}
    Losses:
      type: object
      description: Present once a shard has recovered without all sites.
      additionalProperties: false
      required: [count, missing_amounts, transfers, gaps]
      properties:
        count: {type: integer, format: int64, description: Transfers of which only one side survived.}
        missing_amounts:
          type: object
          description: By currency, the money that those transfers and fee sweeps removed from the ledger; negative if they added money.
          additionalProperties: {type: integer, format: int64}
        transfers:
          type: array
          description: In a deep audit, up to 2,000 of those transfers per shard.
          items: {$ref: '#/components/schemas/LostTransfer'}
        gaps: {type: array, items: {$ref: '#/components/schemas/RecoveryGap'}}
    LostTransfer:
      type: object
      additionalProperties: false
      required: [id, missing, payee, currency, amount, time]
      properties:
        id: {type: string}
        missing: {type: string, enum: [debit, credit]}
        payee: {type: integer, format: int64, description: 0 for an amount without a transfer.}
        currency: {$ref: '#/components/schemas/Currency'}
        amount: {$ref: '#/components/schemas/Amount'}
        time: {type: string, format: date-time, description: The time of the credit.}
        payer: {type: integer, format: int64, description: Absent if only the lost side knew it.}
        payer_participant: {type: string, description: Absent if it is unknown and in an audit.}
        payee_participant: {type: string, description: Absent if it is unknown and in an audit.}
    LossPage:
      type: object
      additionalProperties: false
      required: [losses, next_cursor]
      properties:
        losses: {type: array, items: {$ref: '#/components/schemas/LostTransfer'}}
        next_cursor: {type: string, nullable: true}
    LossResolution:
      type: object
      description: Without an account, the loss is booked to its payer.
      additionalProperties: false
      properties:
        account: {$ref: '#/components/schemas/AccountId'}
    RecoveryGap:
      type: object
      description: The shard has no write from this time. Any that it acknowledged is lost.
      additionalProperties: false
      required: [shard, start, end]
      properties:
        shard: {type: integer}
        start: {type: string, format: date-time}
        end: {type: string, format: date-time}
    CurrencyTotals:
      type: object
      additionalProperties: false
      required: [issued, balances, open_holds]
      properties:
        issued: {type: integer, format: int64}
        balances: {type: integer, format: int64, description: Includes the fee accounts.}
        open_holds: {type: integer, format: int64}
    Currencies:
      type: object
      additionalProperties: false
      required: [registered, iso]
      properties:
        registered: {type: array, items: {$ref: '#/components/schemas/Currency'}}
        iso: {type: array, items: {$ref: '#/components/schemas/Currency'}}
    ParticipantStatus:
      type: string
      description: A suspended participant neither sends nor receives payments, and creates no accounts.
      enum: [active, suspended]
    IdRange:
      type: object
      description: Both ends are inclusive.
      additionalProperties: false
      required: [from, to]
      properties:
        from: {$ref: '#/components/schemas/AccountId'}
        to: {$ref: '#/components/schemas/AccountId'}
    Delivery:
      type: string
      description: Whether approval requests and notices are posted to the participant's URLs, or read from /v1/messages.
      enum: [push, pull]
    CapUpdate:
      type: object
      additionalProperties: false
      required: [amount]
      properties:
        amount: {$ref: '#/components/schemas/Balance'}
    Cap:
      type: object
      additionalProperties: false
      required: [participant, currency, amount]
      properties:
        participant: {$ref: '#/components/schemas/ParticipantName'}
        currency: {$ref: '#/components/schemas/Currency'}
        amount: {type: integer, format: int64, nullable: true, description: Null without a cap.}
    CapUsage:
      type: object
      additionalProperties: false
      required: [participant, currency, amount, exposure, headroom, reserved, settled]
      properties:
        participant: {$ref: '#/components/schemas/ParticipantName'}
        currency: {$ref: '#/components/schemas/Currency'}
        amount: {type: integer, format: int64, nullable: true, description: Null without a cap.}
        exposure: {type: number, multipleOf: 1, description: 'The reserved amount plus the payments sent, less those received and the settled amount. It can exceed 64 bits.'}
        headroom: {type: number, multipleOf: 1, nullable: true, description: 'The amount less the exposure, or null without a cap. It can exceed 64 bits.'}
        reserved: {type: integer, format: int64, description: The payments in flight and the open holds.}
        settled: {type: integer, format: int64, description: The pay-ins less the payouts.}
    CapList:
      type: object
      additionalProperties: false
      required: [caps]
      properties:
        caps: {type: array, items: {$ref: '#/components/schemas/CapUsage'}}
    SettlementAmount:
      type: integer
      format: int64
      minimum: -9007199254740991
      maximum: 9007199254740991
      description: Minor units. Positive for a pay-in, which lowers the exposure, and negative for a payout.
    NewSettlement:
      type: object
      additionalProperties: false
      required: [currency, amount]
      properties:
        currency: {$ref: '#/components/schemas/Currency'}
        window: {type: integer, minimum: 1, nullable: true, description: The settlement window that it settles.}
        amount: {$ref: '#/components/schemas/SettlementAmount'}
    Settlement:
      type: object
      additionalProperties: false
      required: [participant, key, currency, window, amount, time]
      properties:
        participant: {$ref: '#/components/schemas/ParticipantName'}
        key: {$ref: '#/components/schemas/Key'}
        currency: {$ref: '#/components/schemas/Currency'}
        window: {type: integer, minimum: 1, nullable: true, description: The settlement window that it settles.}
        amount: {$ref: '#/components/schemas/SettlementAmount'}
        time: {type: string, format: date-time}
    SettlementPage:
      type: object
      additionalProperties: false
      required: [settlements, next_cursor]
      properties:
        settlements: {type: array, items: {$ref: '#/components/schemas/Settlement'}}
        next_cursor: {type: string, nullable: true}
    AvailabilityUpdate:
      type: object
      additionalProperties: false
      required: [available]
      properties:
        available: {type: boolean}
    Availability:
      type: object
      additionalProperties: false
      required: [name, available]
      properties:
        name: {$ref: '#/components/schemas/ParticipantName'}
        available: {type: boolean}
    MessageFormat:
      type: string
      enum: [json, iso20022]
      description: With iso20022, which also selects pull, the lines of its message streams have a document.
    ParticipantUpdate:
      type: object
      additionalProperties: false
      properties:
        approval_url: {type: string, nullable: true, maxLength: 2048, description: Absent is unchanged. Null disables approval.}
        credit_approval_url: {type: string, nullable: true, maxLength: 2048, description: Is asked before each credit and told the outcome. Absent is unchanged. Null removes it.}
        delivery: {$ref: '#/components/schemas/Delivery'}
        approves_debits: {type: boolean, description: 'With pull, whether it is asked about debits. With push, it must agree with approval_url. Absent is unchanged, also when delivery changes.'}
        approves_credits: {type: boolean, description: The same for credits and credit_approval_url.}
        max_streams: {type: integer, minimum: 1, maximum: 64, description: The most message streams that it may have open in the cluster. It is 8 at first.}
        bic: {type: string, nullable: true, description: 'Names it in ISO 20022 messages, and is unique. 8 characters get the branch code XXX. Absent is unchanged. Null removes it.'}
        message_format: {$ref: '#/components/schemas/MessageFormat'}
        status: {$ref: '#/components/schemas/ParticipantStatus'}
        account_id_ranges:
          type: array
          nullable: true
          maxItems: 100
          description: >-
            Only this participant's new accounts may have these ids, and they may have no others. Absent is unchanged.
            Null or an empty array removes the ranges. One that overlaps another participant's gets 409.
          items: {$ref: '#/components/schemas/IdRange'}
        quotas:
          type: object
          nullable: true
          additionalProperties: false
          description: Replaces all quotas. Absent is unchanged. Null removes them.
          properties:
            accounts: {$ref: '#/components/schemas/Quota'}
            open_sagas: {$ref: '#/components/schemas/Quota'}
            aliases: {$ref: '#/components/schemas/Quota'}
    Quota: {type: integer, format: int64, minimum: 0, maximum: 9007199254740991}
    Quotas:
      type: object
      description: The most that a participant may have in the whole cluster. An absent quota is unlimited.
      additionalProperties: false
      properties:
        accounts: {$ref: '#/components/schemas/Quota'}
        open_sagas: {$ref: '#/components/schemas/Quota'}
        aliases: {$ref: '#/components/schemas/Quota'}
    ReleasedHolds:
      type: object
      additionalProperties: false
      required: [released]
      properties:
        released: {type: integer, format: int64}
    Participant:
      type: object
      additionalProperties: false
      required: [name, approval_url, signing_secret]
      properties:
        name: {$ref: '#/components/schemas/ParticipantName'}
        approval_url: {type: string, nullable: true}
        credit_approval_url: {type: string, nullable: true}
        delivery: {$ref: '#/components/schemas/Delivery'}
        approves_debits: {type: boolean}
        approves_credits: {type: boolean}
        max_streams: {type: integer}
        bic: {type: string, nullable: true}
        message_format: {$ref: '#/components/schemas/MessageFormat'}
        available: {type: boolean, description: False while the participant is signed off.}
        status: {$ref: '#/components/schemas/ParticipantStatus'}
        account_id_ranges: {type: array, items: {$ref: '#/components/schemas/IdRange'}}
        quotas: {$ref: '#/components/schemas/Quotas'}
        signing_secret: {type: string, description: The HMAC key of the Sagaledger-Signature header.}
    ParticipantSummary:
      type: object
      additionalProperties: false
      required: [name, approval_url, token_ids]
      properties:
        name: {$ref: '#/components/schemas/ParticipantName'}
        approval_url: {type: string, nullable: true}
        credit_approval_url: {type: string, nullable: true}
        delivery: {$ref: '#/components/schemas/Delivery'}
        approves_debits: {type: boolean}
        approves_credits: {type: boolean}
        max_streams: {type: integer}
        bic: {type: string, nullable: true}
        message_format: {$ref: '#/components/schemas/MessageFormat'}
        available: {type: boolean, description: False while the participant is signed off.}
        status: {$ref: '#/components/schemas/ParticipantStatus'}
        account_id_ranges: {type: array, items: {$ref: '#/components/schemas/IdRange'}}
        quotas: {$ref: '#/components/schemas/Quotas'}
        token_ids: {type: array, items: {type: integer}}
    ParticipantList:
      type: object
      additionalProperties: false
      required: [participants]
      properties:
        participants: {type: array, items: {$ref: '#/components/schemas/ParticipantSummary'}}
    UsageList:
      type: object
      additionalProperties: false
      required: [participants]
      properties:
        participants: {type: array, items: {$ref: '#/components/schemas/Usage'}}
    Usage:
      type: object
      additionalProperties: false
      required: [name, requests_per_s, requests, refusals, accounts, open_sagas, aliases]
      properties:
        name: {type: string, nullable: true, description: Null for the operator.}
        requests_per_s: {type: number, description: Requests and batch lines over the last 5 to 10 s. Counts are up to 2 s old.}
        requests: {type: integer, format: int64, description: In the last minute.}
        refusals: {type: integer, format: int64, description: Those of the last minute that got 429.}
        accounts: {type: integer, format: int64}
        open_sagas: {type: integer, format: int64}
        aliases: {type: integer, format: int64}
    Token:
      type: object
      additionalProperties: false
      required: [id, token]
      properties:
        id: {type: integer}
        token: {type: string}
    AuditLogRecord:
      type: object
      additionalProperties: false
      required: [time, actor, actor_token_id, action, target, details]
      properties:
        time: {type: string, format: date-time}
        actor: {type: string, description: The name of the operator.}
        actor_token_id: {type: integer}
        action: {type: string}
        target: {type: string}
        details: {type: object, additionalProperties: true, description: Strings and integers by name.}
    AuditLogPage:
      type: object
      additionalProperties: false
      required: [records, next_cursor]
      properties:
        records: {type: array, items: {$ref: '#/components/schemas/AuditLogRecord'}}
        next_cursor: {type: string, nullable: true}
    SigningSecret:
      type: object
      additionalProperties: false
      required: [name, signing_secret, previous_secret_count]
      properties:
        name: {$ref: '#/components/schemas/ParticipantName'}
        signing_secret: {type: string}
        previous_secret_count: {type: integer}
    OperatorRole: {type: string, enum: [admin, viewer, metrics]}
    NewOperatorToken:
      type: object
      additionalProperties: false
      required: [role]
      properties:
        role: {$ref: '#/components/schemas/OperatorRole'}
    OperatorToken:
      type: object
      additionalProperties: false
      required: [id, name, role]
      properties:
        id: {type: integer}
        name: {type: string}
        role: {$ref: '#/components/schemas/OperatorRole'}
    OperatorTokenList:
      type: object
      additionalProperties: false
      required: [tokens]
      properties:
        tokens: {type: array, items: {$ref: '#/components/schemas/OperatorToken'}}
    RevokedToken:
      type: object
      additionalProperties: false
      required: [id, remaining_token_ids]
      properties:
        id: {type: integer}
        remaining_token_ids: {type: array, items: {type: integer}}
    FeeSchedule:
      type: object
      description: The payer pays fixed plus basis_points of the captured amount, rounded half up.
      additionalProperties: false
      required: [fixed, basis_points]
      properties:
        fixed: {$ref: '#/components/schemas/Balance'}
        basis_points: {type: integer, minimum: 0, maximum: 10000}
    Fee:
      type: object
      additionalProperties: false
      required: [currency, fixed, basis_points]
      properties:
        currency: {$ref: '#/components/schemas/Currency'}
        fixed: {$ref: '#/components/schemas/Balance'}
        basis_points: {type: integer, minimum: 0, maximum: 10000}
    FeeList:
      type: object
      additionalProperties: false
      required: [fees]
      properties:
        fees: {type: array, items: {$ref: '#/components/schemas/Fee'}}
    AccruedFees:
      type: object
      additionalProperties: false
      required: [currency, amount]
      properties:
        currency: {$ref: '#/components/schemas/Currency'}
        amount: {$ref: '#/components/schemas/Balance'}
    NewFeeSweep:
      type: object
      additionalProperties: false
      required: [account]
      properties:
        account: {$ref: '#/components/schemas/AccountId'}
    RetentionUpdate:
      type: object
      additionalProperties: false
      properties:
        key_hours: {type: integer, minimum: 1}
        local_history_hours: {type: integer, minimum: 1}
        history_days: {type: integer, minimum: 1, nullable: true, description: Null keeps history for ever.}
        archive_url: {type: string, nullable: true, description: 'A file:// or s3:// URL. Null stops archiving.'}
    SettingsVersion:
      type: object
      additionalProperties: false
      required: [version]
      properties:
        version: {type: integer, format: int64}
    Retention:
      type: object
      description: The periods count from a transfer's terminal state.
      additionalProperties: false
      required: [key_hours, local_history_hours, history_days, archive_url]
      properties:
        key_hours: {type: integer, description: How long a key deduplicates retries and finds its transfer.}
        local_history_hours: {type: integer, description: How long history stays on the nodes once an archive holds it.}
        history_days:
          type: number
          format: double
          nullable: true
          description: How long history exists; null is for ever. Only a period that version 0.2.0 took from retention_hours can have a fraction.
        archive_url: {type: string, nullable: true}
    Status:
      type: object
      additionalProperties: false
      required: [node, site, version, feature_level, has_quorum, sites, nodes, shards]
      properties:
        node: {type: string}
        site: {type: string}
        version: {type: string, description: The build version of the answering node., example: 0.4.0+1a2b3c4d5e}
        feature_level: {type: integer, nullable: true, description: The lowest feature level of `shards`; null if there are none.}
        has_quorum: {type: boolean}
        sites: {type: array, items: {$ref: '#/components/schemas/SiteStatus'}}
        nodes: {type: array, items: {$ref: '#/components/schemas/NodeStatus'}}
        shards: {type: array, items: {$ref: '#/components/schemas/ShardStatus'}}
    SiteStatus:
      type: object
      additionalProperties: false
      required: [id, reachable, owned_shards]
      properties:
        id: {type: string}
        reachable: {type: boolean}
        owned_shards: {type: integer}
    NodeStatus:
      type: object
      additionalProperties: false
      required: [id, site, reachable, version, max_feature_level]
      properties:
        id: {type: string}
        site: {type: string}
        reachable: {type: boolean}
        version: {type: string, nullable: true, description: The node's build version; null if it is unreachable.}
        max_feature_level: {type: integer, nullable: true, description: The highest feature level of that build.}
    ShardStatus:
      type: object
      additionalProperties: false
      required: [id, replica, owner, epoch, lease, lag, recovering, serving, accounts, in_flight, approving, held, inherited, completed, compensated, fenced_decisions]
      properties:
        id: {type: integer}
        replica: {type: string, description: The node of this site that reported the status.}
        owner: {type: string, nullable: true}
        epoch: {type: integer, format: int64}
        lease: {type: boolean}
        lag: {type: integer, format: int64, description: Committed entries that the replica has not applied.}
        recovering: {type: boolean}
        serving: {type: boolean}
        accounts: {type: integer, format: int64}
        in_flight: {type: integer, format: int64}
        approving: {type: integer, format: int64}
        held: {type: integer, format: int64}
        inherited: {type: integer, format: int64, description: Undecided sagas begun under an earlier epoch.}
        completed: {type: integer, format: int64}
        compensated: {type: integer, format: int64}
        fenced_decisions: {type: integer, format: int64}
    Probe:
      type: object
      additionalProperties: false
      required: [status]
      properties:
        status: {type: string, enum: [ok]}
    Problem:
      type: object
      additionalProperties: false
      required: [status, code, detail]
      properties:
        status: {type: integer}
        code:
          type: string
          enum:
            - invalid_request
            - unauthorized
            - forbidden
            - account_not_found
            - transfer_not_found
            - participant_not_found
            - token_not_found
            - window_not_found
            - route_not_found
            - method_not_allowed
            - account_exists
            - invalid_state
            - stale_epoch
            - conflict
            - cursor_expired
            - deadline_passed
            - precondition_failed
            - cap_not_found
            - alias_not_found
            - alias_exists
            - insufficient_funds
            - recall_exists
            - net_debit_cap_exceeded
            - body_too_large
            - line_too_long
            - unsupported_media_type
            - expectation_failed
            - idempotency_key_reused
            - overloaded
            - quota_exceeded
            - capacity_exceeded
            - internal_error
            - archive_unavailable
            - no_quorum
            - not_ready
            - outcome_unknown
            - acknowledgement_timeout
            - invalid_acknowledgement
        detail: {type: string}
        field: {type: string, description: The invalid field or parameter or header.}
