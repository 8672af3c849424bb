openapi: 3.1.0
info:
  title: Loft
  version: "1"
  license: { name: MIT, identifier: MIT }
  description: |
    Reads and edits one layout. Any node answers. Lengths are millimetres, exact to 0.001, and the y axis points down.

    An edit takes two requests: `POST /drafts` works it out and changes nothing, and `POST /edits` saves that draft.
    Both can be repeated, at any node, and no edit is applied twice.
servers:
  - url: "."
    description: The folder that this description was fetched from, `/layouts/NAME`.
security:
  - token: []

paths:
  /values:
    get:
      operationId: getValues
      summary: Solved values, from one consistent state
      parameters:
        - name: attr
          in: query
          required: true
          description: An attribute, such as `V1.x`, `V1.right` or `'P-101'.y1`. Repeat it for more.
          schema: { type: array, minItems: 1, items: { type: string } }
          example: [V1.x, V1.label]
        - $ref: "#/components/parameters/branch"
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/sync"
        - $ref: "#/components/parameters/without"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: Each value, or `null` if there is no such attribute or it is in error.
          content:
            application/json:
              schema:
                type: object
                required: [event, values]
                properties:
                  event: { const: values }
                  values: { type: object, additionalProperties: { type: [number, string, "null"] } }
        default: { $ref: "#/components/responses/Refused" }

  /find:
    get:
      operationId: findShapes
      summary: The ids of all the shapes that match a query, oldest first
      parameters:
        - { name: where, in: query, required: true, example: kind = pipe and bore >= 100, schema: { type: string } }
        - $ref: "#/components/parameters/branch"
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/sync"
        - $ref: "#/components/parameters/without"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: The ids, from one state.
          content:
            application/json:
              schema:
                type: object
                required: [event, shapes]
                properties:
                  event: { const: found }
                  shapes: { type: array, items: { type: string } }
                  note: { type: string, description: A name in the query that the layout lacks. }
        default: { $ref: "#/components/responses/Refused" }

  /shapes:
    get:
      operationId: listShapes
      summary: A page of shapes, oldest first
      parameters:
        - $ref: "#/components/parameters/where"
        - { name: kind, in: query, description: Only shapes of this kind., schema: { type: string } }
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/branch"
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/sync"
        - $ref: "#/components/parameters/without"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: The page.
          content:
            application/json:
              schema:
                type: object
                required: [shapes, next]
                properties:
                  shapes: { type: array, items: { $ref: "#/components/schemas/Shape" } }
                  next: { $ref: "#/components/schemas/Next" }
        default: { $ref: "#/components/responses/Refused" }

  /shapes/{id}:
    get:
      operationId: getShape
      summary: One shape
      parameters:
        - $ref: "#/components/parameters/id"
        - $ref: "#/components/parameters/branch"
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/sync"
        - $ref: "#/components/parameters/without"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: The shape.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Shape" }
        default: { $ref: "#/components/responses/Refused" }

  /constraints:
    get:
      operationId: listConstraints
      summary: A page of constraints, oldest first
      parameters:
        - { name: shape, in: query, description: Only those that name this shape., schema: { type: string } }
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/branch"
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/sync"
        - $ref: "#/components/parameters/without"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: The page.
          content:
            application/json:
              schema:
                type: object
                required: [constraints, next]
                properties:
                  constraints: { type: array, items: { $ref: "#/components/schemas/Constraint" } }
                  next: { $ref: "#/components/schemas/Next" }
        default: { $ref: "#/components/responses/Refused" }

  /constraints/{id}:
    get:
      operationId: getConstraint
      summary: One constraint. A rejected definition leaves none
      parameters:
        - $ref: "#/components/parameters/id"
        - $ref: "#/components/parameters/branch"
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/sync"
        - $ref: "#/components/parameters/without"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: The constraint.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Constraint" }
        default: { $ref: "#/components/responses/Refused" }

  /checks:
    get:
      operationId: listChecks
      summary: A page of checks, oldest first
      parameters:
        - { name: shape, in: query, description: Only those that name this shape., schema: { type: string } }
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/branch"
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/sync"
        - $ref: "#/components/parameters/without"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: The page.
          content:
            application/json:
              schema:
                type: object
                required: [checks, next]
                properties:
                  checks: { type: array, items: { $ref: "#/components/schemas/Check" } }
                  next: { $ref: "#/components/schemas/Next" }
        default: { $ref: "#/components/responses/Refused" }

  /checks/{id}:
    get:
      operationId: getCheck
      summary: One check
      parameters:
        - $ref: "#/components/parameters/id"
        - $ref: "#/components/parameters/branch"
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/sync"
        - $ref: "#/components/parameters/without"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: The check.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Check" }
        default: { $ref: "#/components/responses/Refused" }

  /problems:
    get:
      operationId: listProblems
      summary: Broken checks, waiting constraints, error values, negative sizes and loose piping
      parameters:
        - $ref: "#/components/parameters/where"
        - $ref: "#/components/parameters/problemLimit"
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/sync"
        - $ref: "#/components/parameters/without"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200": { $ref: "#/components/responses/Problems" }
        default: { $ref: "#/components/responses/Refused" }

  /comments:
    get:
      operationId: listThreads
      summary: Threads of comments, in order of id
      parameters:
        - { name: shape, in: query, description: Only those on this shape., schema: { type: string } }
        - { name: branch, in: query, description: Only those on this branch., schema: { type: string } }
        - { name: state, in: query, schema: { enum: [open, resolved] } }
        - { name: words, in: query, description: "Each must be in a text, a user's name or the subject's.", schema: { type: string } }
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/sync"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: One page.
          content:
            application/json:
              schema:
                type: object
                required: [threads, next]
                properties:
                  threads: { type: array, items: { $ref: "#/components/schemas/Thread" } }
                  next: { $ref: "#/components/schemas/Next" }
        default: { $ref: "#/components/responses/Refused" }
    post:
      operationId: draftComment
      summary: Draft the edit that starts or changes a thread. For viewers too
      parameters:
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/sync"
        - $ref: "#/components/parameters/timeout"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [op]
              properties:
                op: { enum: [start, reply, resolve, reopen, dismiss, delete] }
                "on": { $ref: "#/components/schemas/Subject", description: For `start`. }
                text: { type: string, maxLength: 4000, description: For `start` and `reply`. }
                thread: { type: string, description: For all but `start` and `delete`. }
                comment: { type: string, description: For `delete`. }
      responses:
        "200":
          description: The body for `POST /edits`, with the `thread`'s id. Nothing changes until then.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Draft" }
        default: { $ref: "#/components/responses/Refused" }

  /freezes:
    get:
      operationId: listFreezes
      summary: Every freeze, oldest first
      parameters:
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/sync"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: The freezes.
          content:
            application/json:
              schema:
                type: object
                required: [freezes]
                properties:
                  freezes: { type: array, items: { $ref: "#/components/schemas/Freeze" } }
        default: { $ref: "#/components/responses/Refused" }

  /freezes/{name}:
    get:
      operationId: getFreeze
      summary: One freeze
      parameters:
        - $ref: "#/components/parameters/freeze"
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/sync"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: The freeze.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Freeze" }
        default: { $ref: "#/components/responses/Refused" }
    put:
      operationId: freeze
      summary: Freeze the shapes that match a query now, and wait for the verdict. For editors
      description: It needs no draft. A repeat of one that was carried out gets 409 `duplicate`.
      parameters:
        - $ref: "#/components/parameters/freeze"
        - { name: where, in: query, required: true, schema: { type: string } }
        - { name: note, in: query, description: The reason., schema: { type: string } }
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/sync"
        - $ref: "#/components/parameters/without"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200": { $ref: "#/components/responses/Accepted" }
        default: { $ref: "#/components/responses/Refused" }
    delete:
      operationId: thaw
      summary: End a freeze, and wait for the verdict. For its owner or an administrator
      parameters:
        - $ref: "#/components/parameters/freeze"
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/sync"
        - $ref: "#/components/parameters/without"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200": { $ref: "#/components/responses/Accepted" }
        default: { $ref: "#/components/responses/Refused" }

  /freezes/{name}/mend:
    post:
      operationId: mend
      summary: Bring back the shapes that a freeze has lost, and wait for the verdict. For editors
      parameters:
        - $ref: "#/components/parameters/freeze"
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/sync"
        - $ref: "#/components/parameters/without"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200": { $ref: "#/components/responses/Accepted" }
        default: { $ref: "#/components/responses/Refused" }

  /branches:
    get:
      operationId: listBranches
      summary: Every branch, by name
      parameters:
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/sync"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: The branches.
          content:
            application/json:
              schema:
                type: object
                required: [branches]
                properties:
                  branches: { type: array, items: { $ref: "#/components/schemas/Branch" } }
        default: { $ref: "#/components/responses/Refused" }
  /branches/{name}:
    get:
      operationId: compareBranch
      summary: What a branch would change, the problems that it would make, and where it clashes
      parameters:
        - $ref: "#/components/parameters/branchName"
        - $ref: "#/components/parameters/unlimited"
        - $ref: "#/components/parameters/listed"
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/sync"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200": { $ref: "#/components/responses/BranchCompared" }
        default: { $ref: "#/components/responses/Refused" }
    put:
      operationId: createBranch
      summary: Start a branch. For editors
      parameters:
        - $ref: "#/components/parameters/branchName"
        - { name: note, in: query, description: What it is for., schema: { type: string } }
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/sync"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200": { $ref: "#/components/responses/Accepted" }
        default: { $ref: "#/components/responses/Refused" }
    delete:
      operationId: discardBranch
      summary: Throw a branch away. For editors
      description: The answer is 409 if it was published meanwhile. Only `sync` makes that sure of other sites.
      parameters:
        - $ref: "#/components/parameters/branchName"
        - { name: abandoned, in: query, description: "Remove a branch of edits that are set aside, whose copy is gone for good.", schema: { type: boolean } }
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/sync"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200": { $ref: "#/components/responses/Accepted" }
        default: { $ref: "#/components/responses/Refused" }
  /branches/{name}/publish:
    post:
      operationId: publishBranch
      summary: Make a branch's changes as one edit, end the branch, and wait for the verdicts. For editors
      description: It can be repeated at any server. Once the branch is published, the outcome is `repeated`.
      parameters:
        - $ref: "#/components/parameters/branchName"
        - { name: version, in: query, description: "The answer is 409 if the branch has another, or was published with another.", schema: { type: string } }
        - $ref: "#/components/parameters/unlimited"
        - $ref: "#/components/parameters/confirmed"
        - $ref: "#/components/parameters/listed"
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/sync"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200": { $ref: "#/components/responses/BranchCompared" }
        default: { $ref: "#/components/responses/Refused" }

  /digest:
    get:
      operationId: getDigest
      summary: A hash of the whole state, equal to that of any copy with the same edits
      parameters:
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/sync"
        - $ref: "#/components/parameters/without"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: The digest.
          content:
            application/json:
              schema:
                type: object
                required: [event, digest]
                properties:
                  event: { const: digest }
                  digest: { type: string, pattern: "^[0-9a-f]{64}$" }
        default: { $ref: "#/components/responses/Refused" }

  /drafts:
    post:
      operationId: draftEdit
      summary: Check an edit and work it out. Nothing changes. For editors
      parameters:
        - $ref: "#/components/parameters/branch"
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/sync"
        - $ref: "#/components/parameters/without"
        - $ref: "#/components/parameters/timeout"
      requestBody:
        required: true
        description: At most 256 KiB.
        content:
          application/json:
            schema: { oneOf: [{ $ref: "#/components/schemas/Edit" }, { $ref: "#/components/schemas/Repeat" }] }
            example: { op: create, shape: V1, kind: valve, w: 120, h: 80, label: Sea chest }
      responses:
        "200":
          description: The body for `POST /edits`.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Draft" }
          links:
            save:
              operationId: saveEdit
              requestBody: $response.body
        default: { $ref: "#/components/responses/Refused" }

  /edits:
    post:
      operationId: saveEdit
      summary: Save a draft, once however often it is sent. For the user who made it
      parameters:
        - name: verdicts
          in: query
          description: Also wait for the verdicts on the edit's definitions.
          schema: { type: boolean, default: false }
        - $ref: "#/components/parameters/timeout"
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/Draft" }
      responses:
        "200":
          description: >-
            The edit is `saved`, and later reads at this address show it. Or it is `deposited`, since it rests on an edit that
            only a site out of reach has. It is then on disk, and shows nowhere until that site is back.
          content:
            application/json:
              schema:
                type: object
                required: [event, edit]
                properties:
                  event: { enum: [saved, deposited] }
                  edit: { $ref: "#/components/schemas/EditId" }
                  verdicts: { type: array, items: { $ref: "#/components/schemas/Verdict" } }
        default: { $ref: "#/components/responses/Refused" }

  /inbox:
    get:
      operationId: listInbox
      summary: The caller's open entries. Breaches come first, then mentions from the newest, then lost work from the oldest. Here `after` waits as `sync` does
      parameters:
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/sync"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: One page.
          content:
            application/json:
              schema:
                type: object
                required: [entries, next]
                properties:
                  entries: { type: array, items: { $ref: "#/components/schemas/InboxEntry" } }
                  next: { $ref: "#/components/schemas/Next" }
        default: { $ref: "#/components/responses/Refused" }

  /inbox/dismiss:
    post:
      operationId: dismissEntries
      summary: Draft the edit that closes some of the caller's entries. Viewers may dismiss only mentions
      parameters:
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/sync"
        - $ref: "#/components/parameters/timeout"
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/Choice" }
      responses:
        "200":
          description: The body for `POST /edits`. Nothing changes until then.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Draft" }
        default: { $ref: "#/components/responses/Refused" }

  /inbox/restore:
    post:
      operationId: restoreEntries
      summary: Draft the edit that brings their work back, and closes those whose work it brings. For editors
      parameters:
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/sync"
        - $ref: "#/components/parameters/timeout"
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/Choice" }
      responses:
        "200":
          description: The body for `POST /edits`. Nothing changes until then.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Draft" }
        default: { $ref: "#/components/responses/Refused" }

  /returns:
    get:
      operationId: listReturns
      summary: The caller's open inbox entries of the kind `release`, as far as this server has heard
      parameters:
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: The entries.
          content:
            application/json:
              schema:
                type: object
                required: [entries, awaited]
                properties:
                  entries: { type: array, items: { $ref: "#/components/schemas/InboxEntry" } }
                  awaited: { type: boolean, description: Whether a site has yet to return to one of the caller's releases. }
        default: { $ref: "#/components/responses/Refused" }

  /sync:
    get:
      operationId: syncWithout
      summary: Wait until this server has all that the sites but some have saved, with its verdicts
      parameters:
        - $ref: "#/components/parameters/without"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: It has.
          content:
            application/json:
              schema:
                type: object
                required: [event, without, since, unseen]
                properties:
                  event: { const: synced }
                  without: { type: array, items: { type: string }, description: The sites that it lacks. }
                  since: { type: object, additionalProperties: { type: string, format: date-time }, description: "For each, since when." }
                  unseen: { $ref: "#/components/schemas/Unseen" }
                  goal: { type: string, description: "What `loft client` needs to show the same, in Loft's own form." }
        default: { $ref: "#/components/responses/Refused" }

  /export:
    get:
      operationId: exportLayout
      summary: The layout, or a part of it, as a file
      parameters:
        - { name: format, in: query, schema: { enum: [jsonl, svg, dxf, drawio, csv, pdf, pcf, spools], default: jsonl } }
        - { name: paper, in: query, description: The size of PDF sheets., schema: { enum: [A0, A1, A2, A3, A4], default: A3 } }
        - { name: scale, in: query, description: "Their scale, such as `1:50`.", schema: { type: string } }
        - { name: own_font, in: query, description: "Use only the built-in font, so that they are the same from any machine.", schema: { type: boolean, default: false } }
        - { name: title, in: query, description: Their title. The default is the layout's name., schema: { type: string } }
        - $ref: "#/components/parameters/where"
        - name: region
          in: query
          description: Only the shapes that reach into this rectangle, given as `X1,Y1,X2,Y2` in millimetres.
          schema: { type: string }
        - $ref: "#/components/parameters/after"
        - name: sync
          in: query
          description: If false, give what this server has now, without waiting for other sites, verdicts or settlement.
          schema: { type: boolean, default: true }
        - $ref: "#/components/parameters/without"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: The file.
          headers:
            Loft-Shapes: { description: How many shapes it holds., schema: { type: integer } }
            Loft-Left-Out:
              description: How many shapes a drawing leaves out, since their place or size is an error.
              schema: { type: integer }
            Loft-Note: { description: "A sentence about a name in the query that is perhaps misspelt.", schema: { type: string } }
            Loft-Without: { description: "The sites that it lacks, since when, and the unseen work that it leaves out.", schema: { type: string } }
            Loft-Shortfall: { description: "What else it lacks, if anything.", schema: { type: string } }
          content:
            "*/*": {}
        default: { $ref: "#/components/responses/Refused" }

  /bom:
    get:
      operationId: getBom
      summary: The bill of materials or the cut list
      description: A pipe's length is less its fittings, and with a specification less its take-outs and gaps too. A region has the shapes whose middles are in it.
      parameters:
        - { name: release, in: query, description: Count this release., schema: { type: string } }
        - { name: since, in: query, description: Give the difference from this release., schema: { type: string } }
        - { name: cuts, in: query, description: List each piece of pipe., schema: { type: boolean, default: false } }
        - { name: by, in: query, description: "Attributes to group by, with commas between.", schema: { type: string } }
        - { name: json, in: query, description: Answer in JSON., schema: { type: boolean, default: false } }
        - $ref: "#/components/parameters/where"
        - { name: region, in: query, description: "Two opposite corners, as `X1,Y1,X2,Y2`.", schema: { type: string } }
        - $ref: "#/components/parameters/after"
        - name: sync
          in: query
          description: Whether to wait for every site. The default is true, unless `release` is given.
          schema: { type: boolean }
        - $ref: "#/components/parameters/without"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: The list.
          headers:
            Loft-Shapes: { description: How many shapes were counted., schema: { type: integer } }
            Loft-Note: { description: "A sentence about a name in the query that is perhaps misspelt.", schema: { type: string } }
            Loft-Without: { description: "The sites that it lacks, since when, and the unseen work that it leaves out.", schema: { type: string } }
            Loft-Shortfall: { description: "What it lacks, if anything.", schema: { type: string } }
          content:
            text/csv: {}
            application/json:
              schema: { type: object, required: [rows], properties: { rows: { type: array, items: { type: object } } } }
        default: { $ref: "#/components/responses/Refused" }

  /spools:
    get:
      operationId: listSpools
      summary: The spools that have a piece of some pipes
      parameters:
        - { name: release, in: query, description: List this release's., schema: { type: string } }
        - $ref: "#/components/parameters/where"
        - { name: region, in: query, description: "Two opposite corners, as `X1,Y1,X2,Y2`.", schema: { type: string } }
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/without"
        - { name: sync, in: query, description: "As for `bom`.", schema: { type: boolean } }
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: By their oldest pipes.
          headers:
            Loft-Shortfall: { description: "What it lacks, if anything.", schema: { type: string } }
          content:
            application/json:
              schema:
                type: object
                required: [spools, no_specification, uncut]
                properties:
                  spools:
                    type: array
                    items:
                      type: object
                      required: [name, pipes, welds, field_welds, length_mm]
                      properties:
                        name: { type: string }
                        pipes: { type: array, items: { type: string } }
                        welds: { type: integer, description: Those that the shop makes. }
                        field_welds: { type: integer, description: Those at its ends. }
                        length_mm: { type: number, description: Along its centre lines. }
                        spec: { type: string }
                  no_specification: { type: array, description: The pipes that have none., items: { type: string } }
                  uncut: { type: array, description: The pipes that a problem keeps from being cut., items: { type: string } }
                  release_name: { type: string }
                  release_digest: { type: string }
                  made_without: { type: string }
        default: { $ref: "#/components/responses/Refused" }

  /specs:
    get:
      operationId: listSpecs
      summary: The specifications, with their rows
      description: To add or replace one, import it with `spec`.
      parameters:
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/sync"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: By name. One that pipes name and that has not been imported has no rows.
          content:
            application/json:
              schema:
                type: object
                required: [specs, pipes_without, turned_off]
                properties:
                  specs:
                    type: array
                    items:
                      type: object
                      required: [name, pipes, rows]
                      properties:
                        name: { type: string }
                        pipes: { type: integer, description: How many pipes name it. }
                        rows:
                          type: array
                          items: { type: object, description: "Its `bore`, each column that it has, and whether it is `frozen`." }
                  pipes_without: { type: integer, description: How many pipes name none. }
                  turned_off:
                    type: array
                    description: What the layout has attributes for, from before 0.6.0, that do not count.
                    items: { enum: [heights, specs] }
        default: { $ref: "#/components/responses/Refused" }

  /specs/{name}:
    get:
      operationId: exportSpec
      summary: A specification, as a list that an import takes
      parameters:
        - { name: name, in: path, required: true, schema: { type: string } }
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/sync"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: The list.
          content: { text/csv: {} }
        default: { $ref: "#/components/responses/Refused" }

  /turn-on/{what}:
    post:
      operationId: turnOn
      summary: Have heights or specifications count, for good, in a layout that had their attributes before 0.6.0. For editors
      parameters:
        - { name: what, in: path, required: true, schema: { enum: [heights, specs] } }
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: It is saved.
          content:
            application/json:
              schema: { type: object, required: [event, edit], properties: { event: { const: saved }, edit: { type: string } } }
        default: { $ref: "#/components/responses/Refused" }

  /snapshot:
    get:
      operationId: getSnapshot
      summary: The layout in Loft's own compact form, which `loft export` writes its file from
      description: It waits for every site, and the server checks its layout first. The timeout is for that wait alone.
      parameters:
        - $ref: "#/components/parameters/without"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: The snapshot.
          content: { "application/octet-stream": {} }
        default: { $ref: "#/components/responses/Refused" }

  /import:
    post:
      operationId: importFile
      summary: Import a layout file, a draw.io drawing or a CSV part list, which shows all at once or not at all. For editors
      description: |
        After a 502, 503, 504 or a lost connection, repeat the same request at any node. It takes effect once. A repeat of a
        request that was carried out gets 200 if the layout matches the file, and otherwise 409 `duplicate` with
        `"imported":true`. Either has the first try's `rejected`.
        To import a file once more, give a new `key`, even if all that it added has been deleted.
      parameters:
        - name: key
          in: query
          description: Any text that is new for each import, and the same for its repeats.
          schema: { type: string, minLength: 1 }
        - { name: name, in: query, description: "The file's name, whose extension may tell its kind.", schema: { type: string } }
        - name: spec
          in: query
          description: Read the file as the specification with this name, which it replaces. The report has, as `rows`, how many that has and how many have changed.
          schema: { type: string }
        - { name: scale, in: query, description: "For a drawing, millimetres to a pixel.", schema: { type: number, default: 1 } }
        - { name: at, in: query, description: "For a drawing, where its origin goes, as `X,Y`.", schema: { type: string } }
        - name: again
          in: query
          description: For a drawing, add another copy of pages that the layout has already.
          schema: { type: boolean, default: false }
        - name: encoding
          in: query
          description: The encoding of a part list or drawing that has no byte order mark, such as `windows-1250`.
          schema: { type: string, default: utf-8 }
        - name: take
          in: query
          description: For a part list, the cells of `clashes` and `offers` to write all the same, such as `12.part,15.bore`.
          schema: { type: string }
        - name: leave
          in: query
          description: For a part list, the cells not to write.
          schema: { type: string }
        - name: overwrite
          in: query
          description: For a part list, also make the changes that clash with others' changes since its export.
          schema: { type: boolean, default: false }
        - name: declare_open
          in: query
          description: Declare open the new pipes' ends and fittings that are joined to nothing. The report has their number as `free`, and the first 10,000 as `free_ends`.
          schema: { type: boolean, default: false }
        - name: preview
          in: query
          description: Change nothing, and answer with the report and its `fingerprint`.
          schema: { type: boolean, default: false }
        - name: expect
          in: query
          description: The `fingerprint` of a part list's preview. If its changes differ now, the answer is 409.
          schema: { type: string }
        - name: partial
          in: query
          description: With `expect`, make the preview's other changes, and list as clashes the values that have changed since. The answer is still 409 if this node does not remember the preview.
          schema: { type: boolean, default: false }
        - name: for_browser
          in: query
          description: Refuse a file that would make the layout too large for a browser.
          schema: { type: boolean, default: false }
        - name: return_up_to
          in: query
          description: If the edit has no more parts than this, answer with it and do not save it.
          schema: { type: integer, minimum: 0, maximum: 50000, default: 0 }
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/sync"
        - $ref: "#/components/parameters/timeout"
      requestBody:
        required: true
        description: The file, of at most 6 GiB.
        content:
          application/octet-stream: {}
      responses:
        "200":
          description: The import is saved and judged, unless it is a preview or the answer has a `batch`.
          content:
            application/json:
              schema:
                type: object
                required: [event, report]
                properties:
                  event: { enum: [imported, planned, previewed] }
                  fingerprint: { type: string }
                  report:
                    type: object
                    description: >-
                      `shapes`, `constraints`, `checks`, `moved`, `errors`, `updated`, `clashed`, `bounds` and `notes`. `changes` and
                      `clashes` list the first 10,000 of each, with `attribute`, `line`, `cell`, `from` and `to`. So does `offers`, for the
                      other cells that are held back, each with its `doubt`.
                  rejected: { type: array, items: { type: string }, description: Why constraints were rejected. }
                  batch: { $ref: "#/components/schemas/Edit" }
        default: { $ref: "#/components/responses/Refused" }

  /releases:
    get:
      operationId: listReleases
      summary: Every release, the newest first
      parameters:
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/sync"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: The releases.
          content:
            application/json:
              schema:
                type: object
                required: [releases, complete]
                properties:
                  complete: { type: boolean, description: "If false, the server is cut off and may lack newer ones." }
                  releases: { type: array, items: { $ref: "#/components/schemas/Release" } }
                  returns: { type: array, items: { type: object }, description: "For each that was made without a site, its `release`, `user`, `without`, and once that is back an `outcome`, with the fields of an inbox entry." }
        default: { $ref: "#/components/responses/Refused" }
    post:
      operationId: createRelease
      summary: Release the layout with every edit saved so far
      description: |
        Needs the editor role, and a majority of the servers at every site but those in `without`. It takes a few seconds. It is refused with 409
        `problems` while a problem is not in `accept`, or `error_value` if one of those is an error value. It is refused
        with 409 `exists` if the name is taken, as it is after a lost answer, and with 409 `empty` if no shape matches `where`.
      parameters:
        - $ref: "#/components/parameters/timeout"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [name]
              additionalProperties: false
              properties:
                name: { $ref: "#/components/schemas/ReleaseName" }
                note: { type: string, maxLength: 500 }
                where: { type: string, maxLength: 2000, description: "A query. Only its shapes are released, and only their problems count." }
                accept: { type: array, items: { type: string }, description: The names of problems to release with. }
                without: { type: array, items: { type: string }, description: The sites not to wait for. }
      responses:
        "200":
          description: The release.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Release" }
        default: { $ref: "#/components/responses/Refused" }

  /releases/{name}:
    get:
      operationId: getRelease
      summary: One release's record
      parameters:
        - $ref: "#/components/parameters/release"
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/sync"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: The release.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Release" }
        default: { $ref: "#/components/responses/Refused" }
    delete:
      operationId: deleteRelease
      summary: Delete a release for good
      description: Needs the administrator role. The name stays taken, and reading it then answers 410. It can be repeated.
      parameters:
        - $ref: "#/components/parameters/release"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: What is left of it.
          content:
            application/json:
              schema:
                type: object
                required: [name, digest, deleted_by, deleted_at]
                additionalProperties: { type: string }
        default: { $ref: "#/components/responses/Refused" }

  /releases/{name}/export:
    get:
      operationId: exportRelease
      summary: A release as a file
      parameters:
        - $ref: "#/components/parameters/release"
        - { name: format, in: query, schema: { enum: [jsonl, svg, dxf, drawio, csv, pdf, pcf, spools], default: jsonl } }
        - { name: paper, in: query, description: The size of PDF sheets., schema: { enum: [A0, A1, A2, A3, A4], default: A3 } }
        - { name: scale, in: query, description: "Their scale, such as `1:50`.", schema: { type: string } }
        - { name: own_font, in: query, description: "Use only the built-in font, so that they are the same from any machine.", schema: { type: boolean, default: false } }
        - { name: title, in: query, description: Their title. The default is the layout's name., schema: { type: string } }
        - $ref: "#/components/parameters/where"
        - { name: region, in: query, description: "Two opposite corners, as `X1,Y1,X2,Y2`.", schema: { type: string } }
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/sync"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: The file. The BLAKE3 hash of a whole `jsonl` export is the release's digest.
          content: { "*/*": {} }
        default: { $ref: "#/components/responses/Refused" }

  /releases/{name}/snapshot:
    get:
      operationId: getReleaseSnapshot
      summary: A release in Loft's own compact form, for a copy to load
      parameters:
        - $ref: "#/components/parameters/release"
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/sync"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: The snapshot.
          content: { "application/octet-stream": {} }
        default: { $ref: "#/components/responses/Refused" }

  /releases/{name}/problems:
    get:
      operationId: listReleaseProblems
      summary: The problems that a release has
      parameters:
        - $ref: "#/components/parameters/release"
        - $ref: "#/components/parameters/where"
        - $ref: "#/components/parameters/problemLimit"
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/sync"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200": { $ref: "#/components/responses/Problems" }
        default: { $ref: "#/components/responses/Refused" }

  /releases/{name}/compare:
    get:
      operationId: compareRelease
      summary: What differs between a release and another, or the layout as it is now
      parameters:
        - $ref: "#/components/parameters/release"
        - { name: to, in: query, description: The later release., schema: { $ref: "#/components/schemas/ReleaseName" } }
        - name: limit
          in: query
          description: The most to list of each kind of difference. The counts cover all.
          schema: { type: integer, minimum: 0, maximum: 1000000, default: 1000 }
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/sync"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: The differences.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Differences" }
        default: { $ref: "#/components/responses/Refused" }

  /history:
    get:
      operationId: getHistory
      summary: Who changed a shape and when, the newest first
      parameters:
        - { name: shape, in: query, required: true, description: Its id. It may be deleted., schema: { type: string } }
        - name: limit
          in: query
          description: The most changes, besides any others of the last one's microsecond.
          schema: { type: integer, minimum: 1, maximum: 10000, default: 100 }
        - { name: before_us, in: query, description: "The least `from_us` or `time_us` of the page before.", schema: { type: integer } }
        - { name: before_date_us, in: query, description: "Only changes before this date, in microseconds since 1970.", schema: { type: integer } }
        - { name: fold, in: query, description: "List each gesture once, and leave out what is cancelled or incidental.", schema: { type: boolean, default: false } }
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/sync"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: The changes.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/History" }
        default: { $ref: "#/components/responses/Refused" }

  /activity:
    get:
      operationId: getActivity
      summary: Changes, a gesture each, the newest first. Those that are not settled are `provisional`
      parameters:
        - { name: shape, in: query, description: "Only those that altered it, by a ripple too. It may be deleted.", schema: { type: string } }
        - { name: user, in: query, schema: { type: string } }
        - { name: where, in: query, description: "Only changes to shapes that match, or did when they were deleted.", schema: { type: string } }
        - { name: region, in: query, description: "The same for shapes that touch a rectangle, given as `x1,y1,x2,y2`.", schema: { type: string } }
        - { name: since_seconds, in: query, description: The greatest age., schema: { type: integer } }
        - { name: since_date_us, in: query, description: "The earliest date, in microseconds since 1970.", schema: { type: integer } }
        - { name: before, in: query, description: The `next` of the page before., schema: { type: string } }
        - { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 10000, default: 50 } }
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/sync"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: The changes.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Activity" }
        default: { $ref: "#/components/responses/Refused" }

  /activity/{change}:
    get:
      operationId: getChange
      summary: What one change did to each shape
      parameters:
        - { name: change, in: path, required: true, schema: { type: string } }
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/sync"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: It leaves out shapes that other changes have deleted since.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Deeds" }
        default: { $ref: "#/components/responses/Refused" }

  /activity/{change}/take-back:
    post:
      operationId: takeBack
      summary: Draft the edit that takes a change back
      parameters:
        - { name: change, in: path, required: true, schema: { type: string } }
        - $ref: "#/components/parameters/dryRun"
        - $ref: "#/components/parameters/confirmed"
        - $ref: "#/components/parameters/listed"
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/sync"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200": { $ref: "#/components/responses/Planned" }
        default: { $ref: "#/components/responses/Refused" }

  /releases/{name}/restore:
    post:
      operationId: restoreShapes
      summary: Draft the edit that brings some shapes back to a release
      parameters:
        - $ref: "#/components/parameters/release"
        - $ref: "#/components/parameters/dryRun"
        - $ref: "#/components/parameters/confirmed"
        - $ref: "#/components/parameters/listed"
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/sync"
        - $ref: "#/components/parameters/timeout"
      requestBody:
        required: true
        content:
          application/json:
            schema: { type: object, minProperties: 1, maxProperties: 1, additionalProperties: false, properties: { where: { type: string }, shapes: { type: array, items: { type: string } } } }
      responses:
        "200": { $ref: "#/components/responses/Planned" }
        default: { $ref: "#/components/responses/Refused" }

  /releases/{name}/difference:
    get:
      operationId: getDifference
      summary: The changes between two releases, for a sister's `apply`
      parameters:
        - $ref: "#/components/parameters/release"
        - { name: to, in: query, required: true, schema: { $ref: "#/components/schemas/ReleaseName" } }
        - { name: where, in: query, description: Only the shapes that match in either., schema: { type: string } }
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: Opaque, and only for the same version of Loft.
          content:
            application/json:
              schema: { type: object }
        default: { $ref: "#/components/responses/Refused" }

  /apply:
    post:
      operationId: applyDifference
      summary: Draft the edit that makes a sister's `difference` here
      parameters:
        - $ref: "#/components/parameters/dryRun"
        - $ref: "#/components/parameters/confirmed"
        - $ref: "#/components/parameters/listed"
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/sync"
        - $ref: "#/components/parameters/timeout"
      requestBody:
        required: true
        content:
          application/json:
            schema: { type: object }
      responses:
        "200": { $ref: "#/components/responses/Planned" }
        default: { $ref: "#/components/responses/Refused" }

  /changes:
    get:
      operationId: followChanges
      summary: Every change after a cursor, in the order of settlement
      description: Any server takes any server's cursor. The answer is 410 if what follows the cursor is no longer all kept, or the cursor is from before a restore.
      parameters:
        - { name: cursor, in: query, description: "That of the page before. Without it, the answer only gives the present one.", schema: { type: string } }
        - { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 100000, default: 1000 } }
        - { name: wait_ms, in: query, description: How long to wait if nothing is new., schema: { type: integer, minimum: 0, maximum: 30000, default: 0 } }
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/sync"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: One page.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/ChangePage" }
        default: { $ref: "#/components/responses/Refused" }

  /writers/{writer}:
    get:
      operationId: getWriter
      summary: The user whose edits a writer makes
      parameters:
        - { name: writer, in: path, required: true, schema: { type: string, pattern: "^[0-9a-f]{1,12}$" } }
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/sync"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: The user's name, or `user N` unless the user has a role on this layout or the writer has edited it.
          content:
            application/json:
              schema: { type: object, required: [user], properties: { user: { type: string } } }
        default: { $ref: "#/components/responses/Refused" }

  /backup:
    get:
      operationId: getBackup
      summary: A backup of the layout, the releases and the users
      description: Needs the administrator role. Check the file with `loft backup verify`.
      parameters:
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/sync"
        - $ref: "#/components/parameters/without"
        - $ref: "#/components/parameters/timeout"
        - name: last_resort
          in: query
          description: A server that is cut off or has a full disk then gives what it has, in a backup that says so.
          schema: { type: boolean, default: false }
      responses:
        "200":
          description: The backup.
          content: { "application/octet-stream": {} }
        default: { $ref: "#/components/responses/Refused" }

  /layouts:
    servers: [{ url: "../.." }]
    get:
      operationId: listLayouts
      summary: The layouts that the caller has a role on
      responses:
        "200":
          description: The cluster's first, and then by name.
          content:
            application/json:
              schema:
                type: object
                required: [layouts, complete]
                properties:
                  complete: { type: boolean, description: Whether the directory has confirmed the list. }
                  layouts:
                    type: array
                    items:
                      type: object
                      required: [name, machines, state, role]
                      properties:
                        name: { type: string }
                        id: { type: string, description: The name that it was created with. }
                        names: { type: array, items: { type: string }, description: Every name that leads to it. }
                        sites: { type: array, items: { type: string } }
                        machines: { type: array, items: { type: string } }
                        crowded_racks:
                          type: array
                          description: The racks whose death would stop its `sync`, if there are any.
                          items: { type: object, properties: { site: { type: string }, rack: { type: string } } }
                        state: { enum: [creating, open, archived] }
                        role: { enum: [viewer, editor, administrator] }
        default: { $ref: "#/components/responses/Refused" }
    post:
      operationId: createLayout
      summary: Creates a layout
      description: Needs the administrator role. After a 504, it is still created once its machines answer.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [name]
              properties:
                name: { type: string }
                sites: { type: array, items: { type: string } }
                servers: { type: integer, minimum: 1, maximum: 5, description: At each site. }
                from:
                  type: object
                  required: [layout, release]
                  properties: { layout: { type: string }, release: { type: string } }
      responses:
        "200": { description: It can be edited. }
        default: { $ref: "#/components/responses/Refused" }

  /machines:
    servers: [{ url: "../.." }]
    get:
      operationId: listMachines
      summary: The cluster's machines
      description: Needs the administrator role.
      responses:
        "200":
          description: "`used` and `capacity` are `null` for a machine that has not reported lately."
          content:
            application/json:
              example:
                replace_after_s: 120
                machines:
                  - name: a-1
                    site: a
                    rack: r1
                    address: "10.0.1.1:7400"
                    duty: working
                    has_joined: true
                    layouts: [main]
                    missing: []
                    awake: [main]
                    unchecked: []
                    used: { memory_mib: 40, millicores: 10 }
                    capacity: { memory_mib: 8000, millicores: 4000 }
        default: { $ref: "#/components/responses/Refused" }

  /directory:
    servers: [{ url: "../.." }]
    post:
      operationId: changeDirectory
      summary: Changes a layout or a machine
      description: Needs the administrator role. A drain has ended once `GET /machines` lists no layouts on the machine.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              oneOf:
                - required: [op, layout, name]
                  properties: { op: { const: rename_layout }, layout: { type: string }, name: { type: string } }
                - required: [op, layout]
                  properties: { op: { enum: [archive_layout, unarchive_layout] }, layout: { type: string } }
                - required: [op, layout]
                  properties:
                    op: { const: delete_layout }
                    layout: { type: string }
                    write_off:
                      type: array
                      items: { type: string }
                      description: Machines that need not confirm that it is archived. What they are still saving is lost.
                - required: [op, machine]
                  properties: { op: { enum: [drain_machine, resume_machine, remove_machine] }, machine: { type: string } }
                - required: [op, machine, rack]
                  properties: { op: { const: set_rack }, machine: { type: string }, rack: { type: [string, "null"] } }
                - required: [op, seconds]
                  properties: { op: { const: replace_after }, seconds: { type: integer, minimum: 1 } }
      responses:
        "200":
          description: The change has been made. After `archive_layout`, a `warning` names any machine that may still save edits.
        default: { $ref: "#/components/responses/Refused" }

components:
  securitySchemes:
    token: { type: http, scheme: bearer, description: "A user's token, or the cluster's secret." }

  parameters:
    dryRun: { name: dry_run, in: query, description: Give no draft., schema: { type: boolean, default: false } }
    confirmed: { name: "yes", in: query, description: "The `result` of an earlier answer, to go ahead only if it is still the same. `true` accepts any result.", schema: { type: string, default: "false" } }
    listed: { name: limit, in: query, description: The most questions and shapes to list., schema: { type: integer, minimum: 0, maximum: 1000000, default: 1000 } }
    id:
      name: id
      in: path
      required: true
      description: Percent-encoded, and without the quotes that an equation would need.
      schema: { type: string, minLength: 1 }
      example: V1
    release: { name: name, in: path, required: true, schema: { $ref: "#/components/schemas/ReleaseName" } }
    branch: { name: branch, in: query, description: A branch to go by in place of the live layout., schema: { type: string } }
    unlimited: { name: unlimited, in: query, description: "Also read steps of over 256 MiB, and those beyond a branch's first 512 MiB. For administrators.", schema: { type: boolean } }
    branchName: { name: name, in: path, required: true, schema: { type: string, maxLength: 64 } }
    freeze: { name: name, in: path, required: true, schema: { $ref: "#/components/schemas/Name" } }
    after:
      name: after
      in: query
      description: First wait until this server has this saved edit.
      schema: { $ref: "#/components/schemas/EditId" }
    sync:
      name: sync
      in: query
      description: First wait for all that any site has saved, with its verdicts and corrections. Shapes and values are then settled ones.
      schema: { type: boolean, default: false }
    without:
      name: without
      in: query
      description: |
        Sites, with commas between. First wait for all that the others have saved, and go by the priority order of that. The answer then has
        `without`, `since` and `unseen`, as a release does. It is refused with 409 `indispensable` unless the others have most of the servers.
      schema: { type: string }
    timeout:
      name: timeout_ms
      in: query
      description: Answer 504 after this long. Releases and backups have no default.
      schema: { type: integer, minimum: 1, maximum: 60000, default: 10000 }
    from:
      name: from
      in: query
      description: The `next` of the page before.
      schema: { type: string }
    limit:
      name: limit
      in: query
      description: The most items. A page also ends once it is over 4 MiB.
      schema: { type: integer, minimum: 1, maximum: 10000, default: 1000 }
    where:
      name: where
      in: query
      description: |
        Only the shapes that match this query, such as `system = "ballast" and bore >= 100`, or the problems that concern one.
        The refusal of a query that cannot be read has the `position` of its fault, in characters from 1.
      schema: { type: string }
    problemLimit:
      name: limit
      in: query
      description: The most to list. The count covers all.
      schema: { type: integer, minimum: 0, maximum: 1000000, default: 1000 }

  responses:
    BranchCompared:
      description: The fields of a `Branch` and those of a `Planned` answer, unless the outcome is `repeated`, and these.
      content:
        application/json:
          schema:
            type: object
            required: [outcome]
            properties:
              outcome: { enum: [ready, ask, changed, blocked, nothing, repeated] }
              problem_count: { type: integer }
              problems: { type: array, description: Those that the live layout lacks., items: { $ref: "#/components/schemas/Problem" } }
              published: { type: boolean }
              edit: { $ref: "#/components/schemas/EditId" }
              rejected: { type: array, items: { $ref: "#/components/schemas/Verdict" } }
    Planned:
      description: What the edit would do. Nothing has changed.
      content:
        application/json:
          schema:
            type: object
            required: [outcome, result, created, altered, deleted, defined, removed, question_count, questions, shapes]
            properties:
              outcome: { enum: [ready, ask, changed, blocked, nothing] }
              result: { type: string, description: Names what the edit would do and ask. Give it as `yes`. }
              draft: { type: string, description: For `edits`. }
              created: { type: integer }
              altered: { type: integer }
              deleted: { type: integer }
              defined: { type: integer }
              removed: { type: integer }
              question_count: { type: integer }
              questions:
                type: array
                items: { type: object, properties: { kind: { enum: [frozen, misfit, changed, missed] }, message: { type: string }, shape: { type: string } } }
              shapes:
                type: array
                items:
                  type: object
                  properties:
                    shape: { type: string }
                    origin: { type: string }
                    did: { enum: [create, alter, delete] }
                    before: { type: object }
                    after: { type: object }
    Problems:
      description: The problems, in the same order on every copy.
      content:
        application/json:
          schema:
            type: object
            required: [event, problems, count]
            properties:
              event: { const: problems }
              problems: { type: array, items: { $ref: "#/components/schemas/Problem" } }
              count: { type: integer }
    Accepted:
      description: The edit is saved, and its verdict accepts it.
      content:
        application/json:
          schema:
            type: object
            required: [event, edit]
            properties:
              event: { const: saved }
              edit: { $ref: "#/components/schemas/EditId" }
              shapes: { type: integer, description: How many it has frozen or brought back. }
              left_out: { type: array, items: { type: string }, description: Each tie that a mending could not keep. }
    Refused:
      description: |
        400 `malformed` or `limit`; 401 `sign_in`; 403 `forbidden`; 404 `unknown`; 405 `malformed`; 409 a request that does
        not fit the layout or the releases; 410 `deleted` or `gap`; 413, 414 or 431 `limit`; 429 `busy`; 500 `damaged`, `mismatch` or
        `unusable`; 502 or 503 `unavailable`; 504 `timeout`. After the last three, send the same request again, here or to
        another node.
      content:
        application/json:
          schema:
            type: object
            required: [event, reason, message]
            properties:
              event: { const: refused }
              reason:
                enum: [malformed, limit, sign_in, forbidden, unknown, duplicate, locked, cycle, conflict, displaced, busy,
                       changed, deleted, exists, problems, error_value, damaged, mismatch, unusable, unavailable, timeout,
                       frozen, missing, early, gap, empty, read_only, cut_off, indispensable]
              message: { type: string }
              constraint: { type: string, description: The definition at fault. }
              freeze: { type: string, description: The freeze that is in the way. }
              owner: { type: string }
              note: { type: string }
              accepted: { const: false }
              with: { $ref: "#/components/schemas/With" }
              more: { type: integer, description: "How many are responsible beyond the 64 in `with`." }
              item: { type: integer, description: "In a batch, the index of the edit at fault." }
              rule: { type: string, description: "If the definition can be kept as a check, the rule of that check." }
              problems:
                type: array
                description: For a release, the first 1,000 problems that were not accepted.
                items: { $ref: "#/components/schemas/Problem" }
              count: { type: integer, description: How many problems were not accepted. }
              absent: { type: array, items: { type: string }, description: "After a timeout, the sites that `without` could name." }
              imported: { const: true, description: An earlier try of this import was carried out. }
              rejected: { type: array, items: { type: string }, description: Why that try's constraints were rejected. }

  schemas:
    Length: { type: number, minimum: -1000000000, maximum: 1000000000 }
    Value:
      oneOf: [{ $ref: "#/components/schemas/Length" }, { type: string }]
    Name: { type: string, minLength: 1, maxLength: 512, description: At most 512 bytes. }
    EditId: { type: string, pattern: "^[0-9a-f]{12}-[0-9]{1,19}$", description: "Names a saved edit, for `after`." }
    Next: { type: [string, "null"], description: "The `from` of the next page, or `null` on the last." }
    With: { type: array, items: { type: string }, description: The active constraints responsible. }

    Shape:
      type: object
      description: |
        Every other field is an attribute, with `null` for an error. A pipe has `x1`, `y1`, `x2`, `y2` and `bore`; any
        other kind has `x`, `y`, `w` and `h`; all have `label` and `part`.
      required: [shape, kind]
      properties:
        shape: { type: string }
        kind: { type: string }
        null_texts: { type: array, items: { type: string }, description: Further attributes in error that hold text. }
      additionalProperties: { type: [number, string, "null"] }

    Constraint:
      type: object
      required: [constraint, eq, pending, holds]
      properties:
        constraint: { type: string }
        eq: { type: string }
        adjust: { type: array, items: { type: string } }
        computes: { type: string, description: "The attribute that it computes now. Left out while it waits for room." }
        pending: { type: boolean, description: Whether its verdict is still to come. }
        holds: { type: boolean }

    Check:
      type: object
      required: [check, rule, holds]
      properties:
        check: { type: string }
        rule: { type: string }
        holds: { type: boolean }

    Problem:
      type: object
      required: [name, kind, shapes, message]
      properties:
        name: { type: string, description: What a release accepts it by., examples: ["check:k1"] }
        kind: { enum: [check, waiting, slope, error, unset, twin, negative, flat, branch, fitting, loose, overlap, order, through, double, tag, breach, system, height, spec, joint, short, recut, bound, belated] }
        freeze: { type: string, description: The freeze that is breached. }
        check: { type: string, description: The check that is broken. }
        constraint: { type: string, description: The constraint that waits. }
        attr: { type: string, description: "The attribute that is an error, unset, negative or zero, holds a loose branch, or is a loose end's mount." }
        declare: { type: string, description: "The text to give a reason, if the end or fitting is meant to be open." }
        undeclare: { type: string, description: "The text to empty, since the end or fitting is joined." }
        shape: { type: string, description: "The fitting that is loose, or the shape in breach." }
        by: { type: [number, "null"], description: By how many millimetres. }
        shapes: { type: array, items: { type: string }, description: The shapes concerned. }
        message: { type: string }

    Branch:
      type: object
      required: [name, note, owner, steps, changed_by, changed_ms, version]
      properties:
        name: { type: string }
        note: { type: string }
        owner: { type: string }
        steps: { type: integer }
        changed_by: { type: string }
        changed_ms: { type: integer }
        version: { type: string, description: It changes with its steps. }
    Freeze:
      type: object
      required: [freeze, owner, note, state, time_ms, shapes, breaches]
      properties:
        freeze: { type: string, description: Its name. }
        owner: { type: string }
        note: { type: string }
        state: { enum: [pending, frozen, thawing] }
        time_ms: { type: integer, description: "When it was made, since 1970." }
        shapes: { type: integer }
        breaches: { type: integer }
        caveat: { type: string, description: "For a freeze of pipes from before level 9, that an earlier recut may have been missed." }

    Verdict:
      type: object
      description: Its subject is the first that it has of `constraint`, `thaw`, `mend` and `freeze`.
      required: [event, accepted]
      properties:
        event: { const: verdict }
        constraint: { type: string }
        freeze: { type: string }
        thaw: { type: string }
        mend: { type: string }
        accepted: { type: boolean }
        reason: { enum: [cycle, conflict, missing, unknown, frozen, duplicate] }
        with: { $ref: "#/components/schemas/With" }
        more: { type: integer, description: "How many are responsible beyond the 64 in `with`." }
        message: { type: string }

    EntryKey: { type: string, pattern: "^(work~|name~|mention-|release-)" }
    Choice:
      type: object
      required: [entries]
      additionalProperties: false
      properties:
        entries: { type: array, minItems: 1, items: { $ref: "#/components/schemas/EntryKey" } }
    Subject:
      type: object
      description: What a thread is about.
      minProperties: 1
      maxProperties: 1
      properties:
        shape: { type: string }
        place: { type: array, items: { type: number }, minItems: 2, maxItems: 2 }
        branch: { type: string }
    Thread:
      type: object
      required: [thread, "on", at, gone, state, comments]
      properties:
        thread: { type: string }
        "on": { $ref: "#/components/schemas/Subject" }
        at: { type: [array, "null"], items: { type: number }, description: Where that is now. }
        gone: { type: boolean, description: Whether it is a shape that the layout lacks. }
        state: { enum: [open, resolved] }
        comments:
          type: array
          items:
            type: object
            required: [comment, user, time_ms, text]
            properties:
              comment: { type: string }
              user: { type: string }
              time_ms: { type: integer }
              text: { type: string }
    InboxEntry:
      type: object
      description: All that one person lost to one other on one shape, or one rejection or renaming.
      required: [kind, entries]
      properties:
        kind: { enum: [overridden, overwrote, rejected, renamed, ousted, breach, late, mention, release] }
        release: { type: string, description: "The caller's release that was made `without` sites which are back. Their edits changed its `shapes`." }
        without: { type: array, items: { type: string } }
        count: { type: integer, description: "How many of its shapes they changed or deleted, of which `shapes` has the first." }
        added: { type: integer, description: How many shapes they added. }
        branch: { type: string, description: "The branch that `late` work has opened again. That has no `entries`: publish or discard it." }
        thread: { type: string, description: "A mention's thread. It also has that thread's `on`, and the fields of its comment." }
        freeze: { type: string, description: "The caller's freeze that is rejected or in breach. A breach has no `entries`: draft `restore` to mend it." }
        owner: { type: string }
        note: { type: string }
        shapes: { type: array, items: { type: string }, description: The shapes in breach. }
        entries: { type: array, items: { $ref: "#/components/schemas/EntryKey" }, description: What to dismiss or restore. }
        shape: { type: string, description: "The shape of the lost work, or the id that a renamed one was given." }
        attrs: { type: array, items: { type: string } }
        lost:
          type: object
          description: Each lost value, or `null` if its attribute was to be taken away.
          additionalProperties: { oneOf: [{ $ref: "#/components/schemas/Value" }, { type: "null" }] }
        deleted: { type: boolean }
        frozen: { type: boolean, description: "Present if the work fell to a freeze, which may have been thawed since." }
        constraints: { type: array, items: { type: string }, description: The equations and rules that went with the shape. }
        writer: { type: [string, "null"], description: The other writer. }
        sure: { type: boolean, description: False if the work was older than the reach and may have been sent twice. }
        constraint: { type: string, description: The id that a rejected or renamed constraint was given. }
        check: { type: string, description: The id that a renamed check was given. }
        to: { type: string, description: The id that it shows. }
        eq: { type: string }
        reason: { type: string }
        with: { $ref: "#/components/schemas/With" }
        more: { type: integer }
        message: { type: string }
        restore: { oneOf: [{ $ref: "#/components/schemas/Edit" }, { type: "null" }], description: An edit that brings the work back. }
        later: { type: array, items: { $ref: "#/components/schemas/Edit" }, description: Ties to other deleted shapes. }
        left_out: { type: array, items: { type: string }, description: Why each part that is in neither would be refused. }
    Draft:
      type: object
      description: Any answer that has a `draft` can be sent to `/edits` as it is.
      required: [draft]
      properties:
        event: { const: drafted }
        draft: { type: string, description: "Opaque, and at most 4 MiB, or 96 from a route that answers with a plan." }
        thread: { type: string, description: "From `comments`: the thread that it is about." }
        later: { type: array, items: { $ref: "#/components/schemas/Edit" }, description: "From `inbox/restore`: ties to shapes that are still deleted." }
        left_out: { type: array, items: { type: string }, description: "From `inbox/restore` or a `mend`: why each part that it lacks would be refused." }
        held: { type: array, items: { type: string }, description: "The attributes that a `set` or a `move` cannot give their values, since they are locked or frozen." }
        copies:
          type: array
          items: { type: object, additionalProperties: { $ref: "#/components/schemas/Name" } }
          description: "From a `repeat`: for each copy, the ids of its shapes by those of their originals."

    Repeat:
      description: Copies of some shapes at a pitch, with their tags numbered on. It cannot be part of a batch.
      type: object
      required: [op, shapes, copies]
      properties:
        op: { const: repeat }
        shapes: { type: array, minItems: 1, items: { $ref: "#/components/schemas/Name" } }
        copies: { type: integer, minimum: 1, maximum: 1000 }
        dx: { $ref: "#/components/schemas/Length" }
        dy: { $ref: "#/components/schemas/Length" }
      additionalProperties: false

    Edit:
      description: Atomic. No copy shows part of one.
      oneOf:
        - title: Create
          type: object
          required: [op, shape, kind]
          properties:
            op: { const: create }
            shape: { $ref: "#/components/schemas/Name" }
            kind: { $ref: "#/components/schemas/Name" }
          additionalProperties: { $ref: "#/components/schemas/Value" }
        - title: Set
          type: object
          required: [op, values]
          properties:
            op: { const: set }
            values:
              type: object
              additionalProperties:
                oneOf:
                  - $ref: "#/components/schemas/Value"
                  - type: object
                    description: Takes a further attribute away.
                    required: [absent]
                    properties: { absent: { const: true } }
                    additionalProperties: false
          additionalProperties: false
        - title: Move
          type: object
          required: [op, shapes]
          properties:
            op: { const: move }
            shapes: { type: array, items: { $ref: "#/components/schemas/Name" } }
            dx: { $ref: "#/components/schemas/Length" }
            dy: { $ref: "#/components/schemas/Length" }
          additionalProperties: false
        - title: Define
          type: object
          required: [op, constraint, eq]
          properties:
            op: { const: define }
            constraint: { $ref: "#/components/schemas/Name" }
            eq: { type: string, examples: [B.x = A.right + 50] }
            adjust: { type: [array, "null"], items: { type: string }, description: "What it may compute, follower first." }
            computes: { type: [string, "null"], description: Its follower. }
            restate: { type: [boolean, "null"], description: "Enforce it in another form, if it would close a loop." }
          additionalProperties: false
        - title: Remove
          type: object
          required: [op, constraint]
          properties:
            op: { const: remove }
            constraint: { $ref: "#/components/schemas/Name" }
          additionalProperties: false
        - title: Check
          type: object
          required: [op, check, rule]
          properties:
            op: { const: check }
            check: { $ref: "#/components/schemas/Name" }
            rule: { type: string, examples: [B.x >= A.right + 600] }
          additionalProperties: false
        - title: RemoveCheck
          type: object
          required: [op, check]
          properties:
            op: { const: remove }
            check: { $ref: "#/components/schemas/Name" }
          additionalProperties: false
        - title: Delete
          type: object
          required: [op, shape]
          properties:
            op: { const: delete }
            shape: { $ref: "#/components/schemas/Name" }
          additionalProperties: false
        - title: Freeze
          type: object
          required: [op, freeze, shapes]
          properties:
            op: { const: freeze }
            freeze: { $ref: "#/components/schemas/Name" }
            note: { type: string }
            shapes: { type: array, items: { $ref: "#/components/schemas/Name" } }
          additionalProperties: false
        - title: ThawOrMend
          type: object
          required: [op, freeze]
          properties:
            op: { enum: [thaw, mend] }
            freeze: { $ref: "#/components/schemas/Name" }
          additionalProperties: false
        - title: Origin
          type: object
          description: Says which deleted shape one that the same batch has created stands for.
          required: [op, shape, origin]
          properties:
            op: { const: origin }
            shape: { $ref: "#/components/schemas/Name" }
            origin: { type: string }
          additionalProperties: false
        - title: Gesture
          type: object
          description: Says which gesture its batch belongs to. Draft all its edits at one node, each with the one before as `after`.
          required: [op, gesture]
          properties:
            op: { const: gesture }
            gesture: { type: integer, minimum: 0, maximum: 4294967295, description: A new number for each gesture. }
            role: { enum: [do, undo, redo, cancel], default: do }
          additionalProperties: false
        - title: Shift
          type: object
          description: Says that its batch's `set` moves things by a distance, as a drag does.
          required: [op]
          properties:
            op: { const: shift }
          additionalProperties: false
        - title: Verbatim
          type: object
          description: Says that the rest of its batch lists all that it does to restated equations and bounds.
          required: [op]
          properties:
            op: { const: verbatim }
          additionalProperties: false
        - title: Incidental
          type: object
          description: Says that the rest of its batch writes only to choose which way constraints flow.
          required: [op]
          properties:
            op: { const: incidental }
          additionalProperties: false
        - title: Close
          type: object
          required: [op, entry, as]
          properties:
            op: { const: close }
            entry: { $ref: "#/components/schemas/EntryKey" }
            as: { enum: [loser, winner, restored] }
          additionalProperties: false
        - title: Batch
          type: object
          required: [op, edits]
          properties:
            op: { const: batch }
            edits: { type: array, items: { $ref: "#/components/schemas/Edit" } }
          additionalProperties: false

    ReleaseName: { type: string, pattern: "^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$", description: Case does not matter. }
    Unseen:
      type: array
      description: The saved edits that rest on an absent site's, and are left out, by user.
      items:
        type: object
        required: [user, edits, shapes, more]
        properties:
          user: { type: string }
          edits: { type: integer }
          shapes: { type: array, items: { type: string }, description: "The first shapes that they make, set, tie or delete." }
          more: { type: integer, description: How many more shapes there are. }
    Release:
      type: object
      required: [name, note, user, time, sites, digest, state, shapes, constraints]
      properties:
        name: { $ref: "#/components/schemas/ReleaseName" }
        note: { type: string }
        user: { type: string }
        time: { type: string, format: date-time }
        sites: { type: array, items: { type: string }, description: The sites that each computed both hashes. }
        where: { type: string, description: "The query for its shapes, unless it has all." }
        exact: { type: boolean, description: "Without it, the release is older than 0.5.0, and its query rounds a text to 0.001 to compare it with a number." }
        allowances: { type: boolean, description: "Without it, the release is older than 0.6.0, and its bills have no column of that name." }
        context: { type: boolean, description: "Without it, the release is from before level 9, and keeps the spools, cuts and layout file that 0.6.0 gave it." }
        doubt: { type: string, description: A sentence about a name in that query that was perhaps misspelt. }
        without: { type: array, items: { type: string }, description: The sites that it lacks. }
        since: { type: object, additionalProperties: { type: string, format: date-time }, description: "For each, since when." }
        unseen: { $ref: "#/components/schemas/Unseen" }
        digest: { type: string, description: The BLAKE3 hash of its layout file. }
        state: { type: string, description: "The hash of its whole state, priorities included." }
        shapes: { type: integer }
        constraints: { type: integer }
        checks: { type: integer }
        problems: { type: integer, description: How many problems its maker accepted. }
        accepted:
          type: array
          description: Those problems, up to 4 KiB of them. `/releases/{name}/problems` lists all.
          items:
            type: object
            required: [name, message]
            additionalProperties: { type: string }

    Differences:
      type: object
      required: [shape_counts, constraint_counts, furthest, shapes, constraints]
      properties:
        shape_counts: { type: object, description: By `how`., additionalProperties: { type: integer } }
        constraint_counts: { type: object, description: By `how`., additionalProperties: { type: integer } }
        check_counts: { type: object, description: By `how`., additionalProperties: { type: integer } }
        spool_counts: { type: object, description: "By `how`, if either side has specifications.", additionalProperties: { type: integer } }
        spools:
          type: array
          description: Those that are `added` or `changed` are to be made. One that has only been moved or turned is not listed.
          items: { type: object, required: [spool, how], properties: { spool: { type: string }, how: { enum: [added, changed, removed] } } }
        renamed_spools:
          type: array
          description: If just one side is a release from before level 9, the spools that still serve and have another name.
          items: { type: object, required: [spool, was], properties: { spool: { type: string }, was: { type: string } } }
        furthest: { type: number, description: The largest `distance`. }
        shapes:
          type: array
          description: In the order of `how`, and then the furthest first.
          items:
            type: object
            required: [shape, kind, how]
            properties:
              shape: { type: string }
              kind: { type: string }
              how: { enum: [removed, added, changed, moved], description: "`moved`: as a whole, with no other difference." }
              remade: { const: true, description: "It was deleted, and made again with the same id, kind and texts." }
              dx: { type: number }
              dy: { type: number }
              distance: { type: number, description: "How far its corner, or the further end of a pipe, moved." }
              values:
                type: object
                description: The attributes that differ. `from` or `to` is left out where the shape lacks one.
                additionalProperties:
                  type: object
                  properties:
                    from: { type: [number, string, "null"] }
                    to: { type: [number, string, "null"] }
                    by: { type: number }
        constraints:
          type: array
          items:
            type: object
            required: [constraint, how]
            properties:
              constraint: { type: string }
              how: { enum: [removed, added, changed] }
              from: { type: string }
              to: { type: string }
              from_adjust: { type: array, items: { type: string } }
              to_adjust: { type: array, items: { type: string } }
        checks:
          type: array
          items:
            type: object
            required: [check, how]
            properties:
              check: { type: string }
              how: { enum: [removed, added, changed] }
              from: { type: string }
              to: { type: string }

    Stamp:
      type: object
      description: Who made an edit, and when.
      required: [time, time_us, user, writer]
      properties:
        time: { type: string, format: date-time }
        time_us: { type: integer, description: "Its place in the order of edits. A wrong clock can put it ahead of `time`." }
        user: { type: string }
        writer: { type: string }

    Gesture:
      allOf:
        - $ref: "#/components/schemas/Stamp"
        - type: object
          required: [change, what, moved, altered, created, deleted, defined, removed, subjects]
          properties:
            change: { type: string, description: Its id. }
            what: { type: string, description: "What it did, for people." }
            role: { enum: [undo, redo, cancel] }
            moved: { type: integer, description: "Shapes with another position or size, ripples included." }
            altered: { type: integer, description: "Shapes with any other value, those included." }
            created: { type: integer }
            deleted: { type: integer }
            defined: { type: integer, description: Constraints and checks. }
            removed: { type: integer, description: Constraints and checks. }
            subjects: { type: array, items: { type: string }, description: Up to three shapes that its author worked on. }
            freezes: { type: array, items: { type: object }, description: "Each has a freeze's name as `freeze`, `thaw` or `mend`." }
            joint: { const: true, description: "It counts a move that it made together with other offline changes that arrived with it, which were too many to tell apart." }
            provisional: { const: true, description: "It is not settled. Edits that this server lacks, and verdicts, may change what it did." }
            before: { type: object, description: "The values of `shape` that it changed. One that is absent on a side is left out there." }
            after: { type: object }
            cursor: { type: string, description: "In a page of `changes`, the place after it." }

    Activity:
      type: object
      required: [changes, next, settled_until, unsettled, forgotten_until]
      properties:
        changes: { type: array, items: { $ref: "#/components/schemas/Gesture" } }
        next: { type: [string, "null"] }
        settled_until: { type: [string, "null"], description: Later changes are provisional. }
        unsettled:
          type: array
          description: Each user's last edit that is saved and could not be listed yet. With `shape`, only writes that it now follows count.
          items: { $ref: "#/components/schemas/Stamp" }
        forgotten_until: { type: [string, "null"], description: Changes up to this time may be missing. }
        people: { type: array, items: { type: string }, description: Those who have edited the layout. }
        doubt: { type: string, description: A name in the query that the layout lacks. }

    Deeds:
      allOf:
        - $ref: "#/components/schemas/Gesture"
        - type: object
          required: [shapes]
          properties:
            shapes:
              type: array
              items:
                type: object
                required: [shape, did]
                properties:
                  shape: { type: string }
                  did: { enum: [create, alter, delete] }
                  before: { type: object }
                  after: { type: object }

    ChangePage:
      type: object
      required: [changes, shapes, cursor, more]
      properties:
        changes:
          type: array
          description: The oldest first. A gesture that goes on comes again, with the same `change`.
          items: { $ref: "#/components/schemas/Gesture" }
        shapes: { type: array, items: { type: string }, description: "Every id that they created, deleted, renamed or altered." }
        cursor: { type: string }
        more: { type: boolean }

    History:
      type: object
      required: [shape, exists, changes, more, follows, retention_days, forgotten_until, thinned_until, missing_batches,
                 may_lack_ends]
      properties:
        shape: { type: string }
        exists: { type: boolean }
        changes:
          type: array
          items:
            $ref: "#/components/schemas/Stamp"
            required: [did]
            properties:
              did: { enum: [create, set, define, remove, check, uncheck, delete] }
              other_shape: { const: true, description: "It was done to a shape of another origin, which had the same id." }
              role: { enum: [undo, redo, cancel], description: "What its gesture was, unless that was new work." }
              returns: { const: true, description: It created a shape that stands for a deleted one. }
              incidental:
                type: array
                items: { type: string }
                description: The attributes that it wrote only to turn constraints back the way that they flowed.
              kind: { type: string }
              values: { type: object, additionalProperties: { type: [number, string, "null"] } }
              emptied: { type: array, items: { type: string }, description: "The attributes that it took away, which `values` leaves out." }
              edits: { type: integer, description: How many frames of a drag it stands for. }
              from_us: { type: integer, description: The `time_us` of a drag's first frame. }
              overridden:
                type: array
                description: The edits by other writers that replaced its values without having seen them.
                items:
                  $ref: "#/components/schemas/Stamp"
                  properties:
                    attribute: { type: string }
                    through: { type: string, description: "What that edit set, if it acted through constraints." }
                    may_be_seen: { const: true, description: The records are too coarse to show that it was unseen. }
              constraint: { type: [string, "null"] }
              check: { type: string }
              rejected: { type: string, description: Why the definition was rejected. }
        more: { type: boolean, description: Whether there are earlier changes. }
        follows:
          type: array
          description: Each attribute that a constraint computes now, and the edit that decides it.
          items:
            $ref: "#/components/schemas/Stamp"
            properties:
              attribute: { type: string }
              value: { type: [number, string, "null"] }
              source: { type: string, description: "An attribute, or a lock's id." }
        retention_days: { type: integer }
        forgotten_until: { type: [string, "null"], description: Edits up to this time may have been forgotten. }
        thinned_until: { type: [string, "null"], description: Drags up to this time may have only their last frames. }
        missing_batches: { type: integer, description: "If it is not 0, this server's history has a gap." }
        may_lack_ends:
          type: boolean
          description: Whether Loft before 0.3.0 may have left out the removal or rejection of a constraint or check.
