openapi: 3.1.0
info:
  title: Spillway
  version: "1"
  description: >-
    Every node serves this interface, and any request may go to any node. `x-right` names the right
    that a bearer token needs. A cluster on loopback without users needs no token.
servers:
  - url: /
security:
  - bearerToken: []
  - {}
paths:
  /v1/tables/{name}/events:
    post:
      operationId: appendEvents
      summary: Append events, all or none
      description: >-
        Send either Idempotency-Key, or Producer-Id with Producer-Sequence, unless the table is
        at-least-once. A retry on any node is then counted once. The body is at most 16 MiB, as sent and
        decompressed. A malformed NDJSON line is stored and becomes a dead letter; a malformed array is
        rejected.
      x-right: produce
      parameters: &appendParameters
        - $ref: "#/components/parameters/name"
        - &idempotencyKey {name: Idempotency-Key, in: header, schema: {type: string, minLength: 1, maxLength: 256}}
        - &producerId {name: Producer-Id, in: header, schema: {type: string, minLength: 1, maxLength: 256}}
        - &producerSequence
          name: Producer-Sequence
          in: header
          description: 0 for a producer's first request to a table, then one more for each request.
          schema: {type: integer, format: int32, minimum: 0}
        - {name: Content-Encoding, in: header, schema: {type: string, enum: [gzip, zstd, identity]}}
      requestBody:
        required: true
        content:
          application/x-ndjson:
            schema: {type: string}
            example: '{"event_type": "click", "product_id": 42}'
          application/json:
            schema: {type: array, items: {type: object}}
      responses: &appendResponses
        "200":
          description: The events are durable, and their window is fixed.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Acknowledgement"}
        "409":
          description: This attempt is not stored (content_mismatch, key_expired, sequence_gap or sequence_too_old).
          content: &errorContent
            application/json:
              schema: {$ref: "#/components/schemas/Error"}
        "429":
          description: Not stored, because capacity is exhausted. Repeat the same request.
          headers: &retryHeaders
            Retry-After: {description: Seconds., schema: {type: integer}}
          content: *errorContent
        "503":
          description: The outcome is unknown. Repeat the same request, preferably on another node.
          headers: *retryHeaders
          content: *errorContent
        default: {$ref: "#/components/responses/Error"}
  /v1/tables/{name}/deletions:
    post:
      operationId: appendDeletions
      summary: Delete rows of a keyed table, all or none
      description: >-
        As appending events, but each event is an object with the columns of the primary key. An invalid
        key becomes a dead letter.
      x-right: produce
      parameters: *appendParameters
      requestBody:
        required: true
        content:
          application/x-ndjson:
            schema: {type: string}
            example: '{"product_id": 42}'
          application/json:
            schema: {type: array, items: {type: object}}
      responses: *appendResponses
  /v1/tables/{name}/rows:
    get:
      operationId: getRow
      summary: Read a row of a keyed table
      description: The row includes every change that any node has acknowledged before this request.
      x-right: read
      parameters:
        - $ref: "#/components/parameters/name"
        - &rowKey
          name: key.
          in: query
          description: key.COLUMN=VALUE, once for each column of the primary key.
          style: form
          explode: true
          schema: {type: object, additionalProperties: {type: string}}
      responses:
        "200":
          description: The row, with all columns of the table.
          content:
            application/json:
              schema: {type: object}
        "404":
          description: There is no such row (unknown_row), or no such keyed table (unknown_table).
          content: *errorContent
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteRow
      summary: Delete a row of a keyed table, if it exists
      description: >-
        Send either Idempotency-Key, or Producer-Id with Producer-Sequence, unless the table is
        at-least-once. A delayed attempt then cannot delete a row that was written after its retry.
      x-right: produce
      parameters:
        - $ref: "#/components/parameters/name"
        - *rowKey
        - *idempotencyKey
        - *producerId
        - *producerSequence
      responses: *appendResponses
  /v1/tables/{name}:
    get:
      operationId: getTable
      summary: Describe a table
      x-right: produce
      parameters:
        - $ref: "#/components/parameters/name"
      responses:
        "200":
          description: The table.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Table"}
        default: {$ref: "#/components/responses/Error"}
  /v1/views/{name}/stream:
    get:
      operationId: openStream
      summary: Follow a view as server-sent events
      description: >-
        One event per window, whole and in order, empty windows included; its data is a Window. An event
        of type `error` carries an Error and ends the stream. The system streams `dead_letters` and
        `window_receipts` send Rows instead, and accept only `from`. With `Accept: text/event-stream`, the
        errors 429 and 503 are such an event too, under status 200.
      x-right: read
      parameters:
        - $ref: "#/components/parameters/name"
        - name: Last-Event-ID
          in: header
          description: The last id received, from any node. Takes precedence over `from`.
          schema: {type: string}
        - name: last_event_id
          in: query
          description: The same, for a new EventSource. The header takes precedence.
          schema: {type: string}
        - name: from
          in: query
          description: ISO-8601, epoch milliseconds or `earliest`. By default, the next window.
          schema: {type: string}
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/keyJson"
        - $ref: "#/components/parameters/orderBy"
        - $ref: "#/components/parameters/rowLimit"
        - $ref: "#/components/parameters/accessToken"
      responses:
        "200":
          description: The event stream.
          content:
            text/event-stream:
              schema: {type: string}
        "410":
          description: The position is past retention (expired) or in a dropped view (view_dropped).
          content: *errorContent
        default: {$ref: "#/components/responses/Error"}
  /v1/views/{name}/windows/latest:
    get:
      operationId: getLatestWindow
      summary: Read the newest published window
      x-right: read
      parameters:
        - $ref: "#/components/parameters/name"
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/keyJson"
        - $ref: "#/components/parameters/orderBy"
        - $ref: "#/components/parameters/rowLimit"
        - $ref: "#/components/parameters/accessToken"
      responses:
        "200":
          description: The window, which may have no rows.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Window"}
        default: {$ref: "#/components/responses/Error"}
  /v1/views/{name}/windows:
    get:
      operationId: getWindows
      summary: Read the published windows that overlap a time range
      x-right: read
      parameters:
        - $ref: "#/components/parameters/name"
        - {name: from, in: query, description: Inclusive; ISO-8601 or epoch milliseconds., schema: {type: string}}
        - {name: to, in: query, description: Exclusive; ISO-8601 or epoch milliseconds., schema: {type: string}}
        - {name: max_windows, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 1000}}
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/keyJson"
        - $ref: "#/components/parameters/orderBy"
        - $ref: "#/components/parameters/rowLimit"
        - $ref: "#/components/parameters/accessToken"
      responses:
        "200":
          description: Consecutive windows, oldest first.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/WindowPage"}
        default: {$ref: "#/components/responses/Error"}
  /v1/dead-letters:
    get:
      operationId: getRecentDeadLetters
      summary: Read the newest rows of dead_letters
      x-right: dead-letters
      parameters:
        - $ref: "#/components/parameters/recentLimit"
        - name: max_payload_length
          in: query
          description: Keeps this many characters of a longer `payload`, and adds `payload_truncated` to its row.
          schema: {type: integer, minimum: 0}
      responses: &recentRowsResponses
        "200":
          description: The rows, oldest first.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Rows"}
        default: {$ref: "#/components/responses/Error"}
  /v1/receipts:
    get:
      operationId: getRecentReceipts
      summary: Read the newest rows of window_receipts
      x-right: read
      parameters:
        - $ref: "#/components/parameters/recentLimit"
      responses: *recentRowsResponses
  /v1/catalog:
    get:
      operationId: getCatalog
      summary: List tables, views and functions
      x-right: read
      responses:
        "200":
          description: The catalog.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Catalog"}
        default: {$ref: "#/components/responses/Error"}
  /v1/explain:
    post:
      operationId: explain
      summary: Describe both plan shapes of a view, given by name or as SQL
      x-right: read
      requestBody: {$ref: "#/components/requestBodies/Sql"}
      responses:
        "200":
          description: The plans, as text.
          content:
            application/json:
              schema: {type: object, required: [plan], properties: {plan: {type: string}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/sql:
    post:
      operationId: executeSql
      summary: Apply a DDL script, entirely or not at all
      x-right: admin
      parameters:
        - $ref: "#/components/parameters/ifMatch"
      requestBody: {$ref: "#/components/requestBodies/Sql"}
      responses: &sqlResponses
        "200":
          description: The script is committed.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/SqlResult"}
        default: {$ref: "#/components/responses/Error"}
  /v1/sql/files:
    post:
      operationId: executeSqlFiles
      summary: Apply SQL files as one script, in which CREATE replaces a definition
      x-right: admin
      parameters:
        - $ref: "#/components/parameters/ifMatch"
      requestBody:
        required: true
        description: At most 16 MiB.
        content:
          application/json:
            schema:
              type: object
              required: [files]
              properties:
                files:
                  type: array
                  items: {type: object, required: [name, sql], properties: {name: {type: string}, sql: {type: string}}}
                changed_only: {type: boolean, description: "Skips each file whose content such a request, or the cluster's creation, has applied last."}
      responses: *sqlResponses
  /v1/revision:
    get:
      operationId: getRevision
      summary: Read the entity tag for If-Match
      description: The responses of /v1/catalog, /v1/retention, /v1/status and of each administrative change have the header ETag too.
      x-right: admin
      responses:
        "200":
          description: The current revision.
          headers:
            ETag: {schema: {type: string}}
          content:
            application/json:
              schema: {type: object, required: [etag], properties: {etag: {type: string}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/status:
    get:
      operationId: getStatus
      summary: Read the state of the whole cluster
      x-right: read
      responses:
        "200":
          description: The state as this node knows it.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Status"}
        default: {$ref: "#/components/responses/Error"}
  /v1/activity:
    get:
      operationId: getActivity
      summary: Read input rate, delay and worker count for each second of the last five minutes
      x-right: read
      responses:
        "200":
          description: The samples, oldest first.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Activity"}
        default: {$ref: "#/components/responses/Error"}
  /v1/timeline:
    get:
      operationId: getTimeline
      summary: Read when this node finished each stage of the latest windows
      x-right: read
      parameters:
        - {name: limit, in: query, description: The number of window ends. A node keeps 120., schema: {type: integer, minimum: 1, default: 10}}
      responses:
        "200":
          description: The window ends, oldest first.
          content:
            application/json:
              schema:
                type: object
                required: [node, windows]
                properties:
                  node: {type: integer}
                  windows:
                    type: array
                    items:
                      type: object
                      required: [window_end, stage_end_ms, critical_paths]
                      properties:
                        window_end: {type: string, format: date-time}
                        stage_end_ms:
                          description: The time from the window's end until this node last finished each stage.
                          type: object
                          additionalProperties: {type: integer}
                        critical_paths:
                          description: By view, the stages for which this node's last result waited.
                          type: object
                          additionalProperties:
                            type: array
                            items:
                              type: object
                              required: [stage, node, ms]
                              properties:
                                stage: {type: string}
                                node: {type: integer, description: "The node that is responsible, or -1."}
                                ms: {type: integer}
        default: {$ref: "#/components/responses/Error"}
  /v1/init:
    post:
      operationId: initializeCluster
      summary: Create a cluster from seeds that are all running and empty
      description: The status is 503 while a seed does not answer, and 409 if one already belongs to a cluster.
      x-right: admin
      responses:
        "202":
          description: The creation has started. It is finished when /readyz succeeds.
          content:
            application/json:
              schema: {type: object, properties: {state: {const: creating}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/views/{name}/skip-record:
    post:
      operationId: skipRecord
      summary: Make the record that a view waits for a dead letter
      description: The record must be listed in waiting_views of /v1/status. Any other gets status 409.
      x-right: admin
      parameters:
        - $ref: "#/components/parameters/name"
        - $ref: "#/components/parameters/ifMatch"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [partition, offset]
              properties: {partition: {type: integer}, offset: {type: integer, format: int64}}
      responses:
        "200":
          description: The record will appear in dead_letters.
          content:
            application/json:
              schema:
                type: object
                properties: {view: {type: string}, partition: {type: integer}, offset: {type: integer, format: int64}}
        default: {$ref: "#/components/responses/Error"}
  /v1/tables/{name}/skip-windows:
    post:
      operationId: skipWindows
      summary: Give up the windows of a table whose input is lost
      description: Skips the table's damaged_windows of /v1/status. It needs If-Match, and gets status 409 if there are none.
      x-right: admin
      parameters:
        - $ref: "#/components/parameters/name"
        - $ref: "#/components/parameters/ifMatch"
      responses:
        "200":
          description: These windows will be published without rows.
          content:
            application/json:
              schema:
                type: object
                properties: {windows: {$ref: "#/components/schemas/DamagedWindows"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/nodes/{id}/drain:
    post:
      operationId: drainNode
      summary: Make a node hand over its work and leave the cluster
      x-right: admin
      parameters:
        - {name: id, in: path, required: true, schema: {type: integer, minimum: 0}}
        - $ref: "#/components/parameters/ifMatch"
      responses:
        "202":
          description: Draining has started. It is finished when /v1/status no longer lists the node.
          content:
            application/json:
              schema: {type: object, properties: {id: {type: integer}, state: {const: draining}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: readmitNode
      summary: Let a node join under the id of one that a drain has removed
      x-right: admin
      parameters:
        - {name: id, in: path, required: true, schema: {type: integer, minimum: 0}}
        - $ref: "#/components/parameters/ifMatch"
      responses:
        "200": {description: The id is free.}
        default: {$ref: "#/components/responses/Error"}
  /v1/retention:
    get:
      operationId: getRetention
      summary: Read the retention limits, and what each stream retains
      x-right: read
      responses: &retentionResponses
        "200":
          description: The limits in effect.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Retention"}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: setRetention
      summary: Change one or both retention limits of the whole cluster
      x-right: admin
      parameters:
        - $ref: "#/components/parameters/ifMatch"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/RetentionLimits"}
      responses: *retentionResponses
  /v1/upgrade:
    get:
      operationId: getUpgrade
      summary: Read the feature level, and the release of each process
      x-right: read
      responses:
        "200":
          description: The nodes, and the launchers and workers that are connected to the node that answers.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Upgrade"}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: commitFeatureLevel
      summary: Commit the next feature level, after which no process can go back to an older release
      description: It gets status 409 while a node is down, or a process lacks the level.
      x-right: admin
      parameters:
        - $ref: "#/components/parameters/ifMatch"
      requestBody:
        required: true
        content: &featureLevelContent
          application/json:
            schema: {type: object, required: [feature_level], properties: {feature_level: {type: integer}}}
      responses:
        "200": {description: The cluster is at that level., content: *featureLevelContent}
        default: {$ref: "#/components/responses/Error"}
  /v1/backups:
    post:
      operationId: startBackup
      summary: Take a snapshot for `spillway backup`, and keep its chunks readable
      x-right: admin
      responses:
        "200":
          description: The backup's id as a big-endian 64-bit integer, followed by the snapshot.
          content:
            application/octet-stream: {}
        default: {$ref: "#/components/responses/Error"}
  /v1/backups/{id}/chunks:
    post:
      operationId: readBackupChunks
      summary: Read chunks of a backup, which ends after 60 s without such a request
      x-right: admin
      parameters:
        - {name: id, in: path, required: true, schema: {type: integer}}
      requestBody:
        required: true
        description: One chunk id on each line. At most 64 chunks, and 2 MiB unless there is only one.
        content:
          text/plain:
            schema: {type: string}
      responses:
        "200":
          description: The contents of the chunks, in the order of the request.
          content:
            application/octet-stream: {}
        default: {$ref: "#/components/responses/Error"}
  /v1/backups/{id}:
    delete:
      operationId: endBackup
      summary: Let the cluster delete the chunks that only this backup needed
      x-right: admin
      parameters:
        - {name: id, in: path, required: true, schema: {type: integer}}
      responses:
        "200": {description: The backup has ended.}
        default: {$ref: "#/components/responses/Error"}
  /v1/consumer-groups:
    get:
      operationId: getConsumerGroups
      summary: Read how far each Kafka consumer group is behind
      x-right: read
      responses:
        "200":
          description: One entry for each group and topic with committed offsets.
          content:
            application/json:
              schema:
                type: object
                required: [lags]
                properties:
                  lags:
                    type: array
                    items:
                      type: object
                      required: [group, topic, lag_rows, lost_rows, retention_use]
                      properties:
                        group: {type: string}
                        topic: {type: string}
                        lag_rows: {$ref: "#/components/schemas/Count"}
                        lost_rows: {$ref: "#/components/schemas/Count"}
                        retention_use: {type: number, description: The fraction of the age or size limit that the unread rows take.}
        default: {$ref: "#/components/responses/Error"}
  /metrics:
    get:
      operationId: getMetrics
      summary: Read this node's Prometheus metrics
      x-right: read
      responses:
        "200":
          description: The Prometheus text format.
          content: &textContent
            text/plain:
              schema: {type: string}
        default: {$ref: "#/components/responses/Error"}
  /healthz:
    get:
      operationId: checkLiveness
      summary: Liveness probe
      security: []
      responses:
        "200": {description: The node's main loop responds., content: *textContent}
        default: {$ref: "#/components/responses/Error"}
  /readyz:
    get:
      operationId: checkReadiness
      summary: Readiness probe
      security: []
      responses:
        "200": {description: The node has caught up and serves clients., content: *textContent}
        "503": {description: The body gives the reason., content: *textContent}
  /openapi.yaml:
    get:
      operationId: getOpenApi
      summary: This file
      security: []
      responses:
        "200": {description: The OpenAPI description.}
  /:
    get:
      operationId: getDashboard
      summary: The dashboard
      security: []
      responses:
        "200": {description: An HTML page.}
  /assets/{name}:
    get:
      operationId: getAsset
      summary: A script, style sheet or image of the dashboard
      security: []
      parameters:
        - $ref: "#/components/parameters/name"
      responses:
        "200": {description: The file.}
        default: {$ref: "#/components/responses/Error"}
components:
  securitySchemes:
    bearerToken: {type: http, scheme: bearer}
  parameters:
    name: {name: name, in: path, required: true, schema: {type: string}}
    accessToken:
      name: access_token
      in: query
      description: >-
        The bearer token, for a client that cannot set headers. Only the operations with this parameter
        accept a JWT that the application has signed. It selects rows, and omits a window's event counts.
      schema: {type: string}
    ifMatch:
      name: If-Match
      in: header
      description: >-
        The ETag of /v1/revision, or `*` for any. The change gets 412 if another has committed since that
        revision. A change that deletes data gets 428 without this header.
      schema: {type: string}
    key:
      name: key.
      in: query
      description: >-
        Parameters of the form `key.COLUMN=VALUE`. A row must have one of the given values in each
        given column. VALUE matches all that it can be read as: `42` a number and a string, `null` NULL
        and a string.
      style: form
      explode: true
      schema: {type: object, additionalProperties: {type: string}}
      example: {key.product_id: "42"}
    keyJson:
      name: key_json.
      in: query
      description: As `key.`, but VALUE is a JSON scalar and matches only that value.
      style: form
      explode: true
      schema: {type: object, additionalProperties: {type: string}}
      example: {key_json.country: '"DE"'}
    orderBy:
      name: order_by
      in: query
      description: A column to sort each window by; descending with a leading minus sign.
      schema: {type: string}
    rowLimit:
      name: limit
      in: query
      description: The maximum number of rows per window. `row_count` still counts every matching row.
      schema: {type: integer, minimum: 0}
    recentLimit: {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 10000, default: 100}}
  requestBodies:
    Sql:
      required: true
      description: At most 1 MiB.
      content:
        text/plain:
          schema: {type: string}
        application/json:
          schema: {type: object, required: [sql], properties: {sql: {type: string}}}
  responses:
    Error: {description: The request failed., content: *errorContent}
  schemas:
    Time: {type: string, format: date-time}
    Count: {type: integer, format: int64, minimum: 0}
    Plan: {type: string, enum: [steady, burst]}
    Error:
      type: object
      required: [error, message]
      properties:
        error: {type: string, description: A stable code.}
        message: {type: string}
        line: {type: integer, description: "With invalid_sql, from 1."}
        column: {type: integer, description: "With invalid_sql, from 1."}
        errors:
          type: array
          description: With invalid_sql, every error. The members line and column are those of the first.
          items: {type: object, properties: {line: {type: integer}, column: {type: integer}, reason: {type: string}}}
        retry_until:
          $ref: "#/components/schemas/Time"
          description: With unavailable, the time until which a retry of an Idempotency-Key is certainly recognized.
    Acknowledgement:
      type: object
      required: [event_count, arrival_time, base_offset, duplicate]
      properties:
        event_count: {$ref: "#/components/schemas/Count"}
        arrival_time: {$ref: "#/components/schemas/Time"}
        base_offset: {type: integer, format: int64, description: The first event's offset in partition 0.}
        duplicate: {type: boolean, description: Whether an earlier attempt had already committed.}
        retry_until:
          $ref: "#/components/schemas/Time"
          description: With an Idempotency-Key, the time until which a retry is certainly recognized.
    Window:
      type: object
      required: [view, window_start, window_end, row_count, rows]
      properties:
        view: {type: string}
        window_start: {$ref: "#/components/schemas/Time"}
        window_end: {$ref: "#/components/schemas/Time"}
        acknowledged_count: {$ref: "#/components/schemas/Count"}
        skipped: {const: true, description: "Present if an operator gave the window up for lost data. It then has no rows."}
        incomplete: {const: true, description: "Present if the window can lack events that a restore or a forced recovery has lost."}
        dead_letter_count: {$ref: "#/components/schemas/Count"}
        row_count: {$ref: "#/components/schemas/Count"}
        rows: {type: array, items: {type: object}}
    WindowPage:
      type: object
      required: [view, retained_from, published_to, next_from, lost_history, windows]
      properties:
        view: {type: string}
        retained_from: {$ref: "#/components/schemas/Time"}
        published_to: {$ref: "#/components/schemas/Time"}
        next_from: {type: [string, "null"], description: The `from` of the next page; null on the last.}
        lost_history:
          type: array
          description: The times between `from` and `to` whose windows a restore or a forced recovery has lost.
          items:
            type: object
            properties:
              from: {$ref: "#/components/schemas/Time"}
              to: {$ref: "#/components/schemas/Time"}
        windows: {type: array, items: {$ref: "#/components/schemas/Window"}}
    Rows:
      type: object
      required: [view, row_count, rows]
      properties:
        view: {type: string}
        row_count: {$ref: "#/components/schemas/Count"}
        rows: {type: array, items: {type: object}}
    Columns:
      type: array
      items: {type: object, required: [name, type], properties: {name: {type: string}, type: {type: string}}}
    Table:
      type: object
      required: [name, delivery, format, primary_key, sql, columns]
      properties:
        name: {type: string}
        delivery: {type: string, enum: [exactly-once, at-least-once]}
        format: {type: string, enum: [json, debezium-json]}
        primary_key: {type: array, items: {type: string}, description: Empty unless the table is keyed.}
        sql: {type: string}
        columns: {$ref: "#/components/schemas/Columns"}
    View:
      type: object
      required: [id, name, table, window_ms, window_kind, window_size_ms, window_time, sql, effective_time, row_stream, ranked, rank_column, key_columns, columns]
      properties:
        id: {type: integer, description: Kept by a replacement and never reused after a drop.}
        name: {type: string}
        table: {type: string}
        window_ms: {type: integer, description: "From one window's end to the next: the step."}
        window_kind: {enum: [tumble, hop, cumulate, unbounded]}
        window_size_ms: {type: integer, description: "The length of the longest window, or of a step if the kind is unbounded."}
        window_time: {enum: [arrival, event]}
        sql: {type: string}
        effective_time: {type: string, format: date-time, description: The start of the first window that has this definition.}
        row_stream: {type: boolean, description: Whether its rows are events instead of groups.}
        ranked: {type: boolean, description: Whether the view is a top-k.}
        rank_column: {type: [string, "null"]}
        key_columns: {type: array, items: {type: string}}
        columns: {$ref: "#/components/schemas/Columns"}
    Catalog:
      type: object
      required: [tables, views, queries, functions]
      properties:
        tables: {type: array, items: {$ref: "#/components/schemas/Table"}}
        views: {type: array, items: {$ref: "#/components/schemas/View"}}
        queries:
          type: array
          description: The views without an aggregate, which publish nothing.
          items: {type: object, properties: {name: {type: string}, sql: {type: string},
                  columns: {$ref: "#/components/schemas/Columns"}}}
        functions:
          type: array
          items: {type: object, properties: {name: {type: string}, method: {type: string},
                  jars: {type: array, items: {type: string}, description: The SHA-256 of each jar.}}}
    SqlResult:
      type: object
      required: [effective_time, changes, differences]
      properties:
        differences: {type: array, items: {type: string}, description: The definitions that are still not as the files of the request state them.}
        effective_time: {type: string, format: date-time, description: Every created or replaced view counts events from here on.}
        changes:
          type: array
          description: The difference between the catalog before and after the request.
          items:
            type: object
            properties:
              action: {type: string, enum: [created, replaced, dropped]}
              type: {type: string, enum: [table, view, query, function]}
              name: {type: string}
              start_time: {type: string, format: date-time, description: "The start of a created view, if that is in the future or is an event time."}
              discarded_from: {type: string, format: date-time, description: The start of a dropped view's first unpublished window.}
              discarded_window_count: {type: integer, description: A dropped view's unpublished windows that had input.}
              discarded_event_count: {type: integer, description: The acknowledged events of those windows.}
    Status:
      type: object
      required: [node, serving, time, sequencer_leader, plan, plan_epoch, worker_count, key_group_count,
                 event_count, dead_letter_count, delay_ms, producers, nodes, unavailable_data]
      properties:
        node: {type: integer, description: The node that answered.}
        serving: {type: boolean, description: "False if that node has lost the cluster, so that the rest is stale."}
        unready_reason: {type: [string, "null"], description: Why /readyz fails on that node.}
        time: {$ref: "#/components/schemas/Time"}
        replicated_until:
          $ref: "#/components/schemas/Time"
          description: The node that answered has stored all replicas that were assigned to it before this time.
        sequencer_leader: {type: [integer, "null"]}
        plan: {$ref: "#/components/schemas/Plan"}
        plan_epoch: {$ref: "#/components/schemas/Count"}
        feature_level: {type: integer}
        worker_count: {$ref: "#/components/schemas/Count"}
        key_group_count: {$ref: "#/components/schemas/Count"}
        event_count: {$ref: "#/components/schemas/Count"}
        dead_letter_count: {$ref: "#/components/schemas/Count"}
        delay_ms: {type: integer, description: From a window's end to its publication in the slowest view.}
        producers: {type: array, items: {$ref: "#/components/schemas/TableProducers"}}
        tables:
          type: array
          items:
            type: object
            required: [name, delay_ms, stored_bytes, skipped_change_count, watermark, watermark_mode, watermark_reason, watermark_writer, watermark_forced_time, refusal_cause, refusal_reason]
            properties:
              name: {type: string}
              delay_ms: {$ref: "#/components/schemas/Count"}
              stored_bytes: {type: [integer, "null"], description: One copy of a keyed table's rows.}
              skipped_change_count: {type: [integer, "null"], description: The lost changes of a keyed table that were skipped.}
              watermark: {type: [string, "null"], format: date-time, description: Present if the table has had input and has a view by event time.}
              watermark_mode: {enum: [no_input, event_time, idle, backlog, source, null], description: What the watermark follows or waits for.}
              watermark_reason: {type: [string, 'null'], description: Why the watermark waits.}
              watermark_writer: {type: [string, 'null'], description: 'The writer that it waits for, if that is known.'}
              watermark_forced_time: {type: [string, 'null'], format: date-time, description: When open steps were last closed to end a refusal that they caused.}
              refusal_cause: {enum: [delay, backlog, memory, keys, disk, replication, producers, lost_data, open_steps, null]}
              refusal_reason: {type: [string, "null"], description: "Of any node, now or in the last 2 s."}
        nodes: {type: array, items: {$ref: "#/components/schemas/Node"}}
        views:
          type: array
          items:
            type: object
            required: [name, delay_ms, row_count, state_bytes, loading_state, late_event_count, stages]
            properties:
              name: {type: string}
              delay_ms: {$ref: "#/components/schemas/Count"}
              row_count: {type: integer, description: Of the latest window or step.}
              state_bytes: {type: integer, description: The stored size of one copy of a long window's state.}
              loading_state: {type: boolean, description: Whether an owner or standby is still loading that state.}
              late_event_count: {type: [integer, "null"], description: "The events whose step had closed, in a view by event time."}
              stages: {type: array, items: {type: string}}
        waiting_views:
          type: array
          description: The views whose executors fail, once for each node that reports it.
          items:
            type: object
            required: [view, node, partition, offset, message]
            properties:
              view: {type: string}
              node: {type: integer}
              partition: {type: [integer, "null"], description: "Of the record at which they fail, once it is known."}
              offset: {type: [integer, "null"], format: int64}
              message: {type: string, description: The cause and the remedies.}
        placement:
          type: object
          description: Where copies and voters fall short. Only replicas on running nodes count.
          properties:
            under_replicated_chunk_count: {$ref: "#/components/schemas/Count"}
            single_zone_chunk_count: {$ref: "#/components/schemas/Count"}
            misplaced_chunk_count: {$ref: "#/components/schemas/Count"}
            warnings: {type: array, items: {type: string}}
        damaged_windows: {$ref: "#/components/schemas/DamagedWindows"}
        lost_commits:
          type: array
          description: Commits that a returning voter had, after the others had resumed from old disks.
          items:
            type: object
            required: [from, to, message]
            properties:
              from: {type: string, format: date-time}
              to: {type: string, format: date-time}
              message: {type: string}
        unavailable_data:
          type: [object, "null"]
          description: The stored chunks without a copy on a live node.
          properties:
            chunk_count: {$ref: "#/components/schemas/Count"}
            node_ids: {type: array, items: {type: integer}, description: Their replicas that are down.}
            message: {type: string, description: Names the affected views and tables.}
    DamagedWindows:
      type: array
      description: Unpublished windows that need data without a copy on a running node.
      items:
        type: object
        properties:
          table: {type: [string, "null"]}
          output: {type: string, description: "A view's name, or the table's dead letters."}
          window_start: {type: string, format: date-time}
          window_end: {type: string, format: date-time}
          record_count: {$ref: "#/components/schemas/Count"}
    TableProducers:
      type: object
      required: [table, kafka_state_count, http_producer_count, idempotency_key_count, refusal_reason,
                 non_idempotent_clients]
      properties:
        table: {type: string}
        kafka_state_count: {type: integer, description: The remembered pairs of Kafka producer and partition.}
        http_producer_count: {$ref: "#/components/schemas/Count"}
        idempotency_key_count: {$ref: "#/components/schemas/Count"}
        refusal_reason: {type: [string, "null"], description: Why the table refuses new producers or keys now.}
        non_idempotent_clients:
          type: array
          description: Clients rejected for lacking idempotence in the last hour, up to 64 per node.
          items:
            type: object
            required: [client_id, rejected_batch_count, last_time]
            properties:
              client_id: {type: string, description: Kafka's client.id or HTTP's User-Agent.}
              rejected_batch_count: {$ref: "#/components/schemas/Count"}
              last_time: {$ref: "#/components/schemas/Time"}
    Node:
      type: object
      required: [id, state, since, voter, http_address, kafka_address, plan, worker_count, backlog_ms,
                 event_count, disk_full, overload_reason, ramp_step]
      properties:
        id: {type: integer}
        state: {type: string, enum: [live, draining, down]}
        since: {$ref: "#/components/schemas/Time"}
        zone: {type: [string, "null"]}
        version: {type: [string, "null"], description: The release with which the node last joined.}
        voter: {type: boolean}
        http_address: {type: string}
        kafka_address: {type: string}
        plan: {$ref: "#/components/schemas/Plan"}
        worker_count: {$ref: "#/components/schemas/Count"}
        backlog_ms: {$ref: "#/components/schemas/Count"}
        event_count: {type: integer, format: int64, description: Ingested since the node last joined.}
        disk_full: {type: boolean}
        ramp_step:
          {type: integer, minimum: 0, maximum: 5, description: Below 5 while a slow or returning node has only part of its work.}
        overload_reason: {type: [string, "null"]}
    Upgrade:
      type: object
      required: [feature_level, next_feature_level, refusal_reason, processes]
      properties:
        feature_level: {type: integer}
        next_feature_level: {type: [integer, "null"], description: Null unless a process supports it.}
        refusal_reason: {type: [string, "null"], description: Why the next level cannot be committed yet.}
        processes:
          type: array
          items:
            type: object
            required: [role, name, version, min_feature_level, max_feature_level]
            properties:
              role: {enum: [node, launcher, worker]}
              name: {type: string, description: "A node's id, or the host of launchers or workers."}
              version: {type: string}
              min_feature_level: {type: integer}
              max_feature_level: {type: integer}
    RetentionLimits:
      type: object
      properties:
        retention_ms: {type: integer, format: int64, minimum: 1000}
        retention_bytes: {oneOf: [{type: integer, format: int64, minimum: 1}, {const: auto}]}
    Retention:
      allOf: [{$ref: "#/components/schemas/RetentionLimits"}]
      required: [retention_ms, retention_bytes, limit_bytes, streams]
      properties:
        limit_bytes: {type: integer, format: int64, description: The size limit of all streams in bytes.}
        streams:
          type: array
          items:
            type: object
            required: [stream, retained_bytes, limit_bytes, retained_from]
            properties:
              stream: {type: string}
              table: {type: string, description: For dead_letters.}
              retained_bytes: {$ref: "#/components/schemas/Count"}
              limit_bytes: {type: integer, format: int64, description: The size to which this stream can grow now.}
              retained_from: {$ref: "#/components/schemas/Time"}
    Activity:
      type: object
      required: [samples]
      properties:
        samples:
          type: array
          items:
            type: object
            properties:
              time: {$ref: "#/components/schemas/Time"}
              input_rate: {type: integer, description: Acknowledged events per second.}
              delay_ms: {type: integer}
              worker_count: {type: integer}
