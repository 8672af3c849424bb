# The journal

Each entry tells how things stood when it was written, and a later one may overturn it. [The manual](../README.md#documentation) describes the present.
Start with the [design decisions](#design-decisions). [Measurements, proofs and reviews](#measurements-proofs-and-reviews) follow. Notes on bugs are in [bugs/](bugs), one file for each kind.

## Design decisions

### What moves, and the solver

- [Order-free wishes, or a history log](wishes-or-a-history-log.md)
- [What a removal carries](keeps.md)
- [A base plus offsets, or an eager plan](offsets-or-an-eager-plan.md)
- [Planning incrementally](planning-incrementally.md)
- [Planning by parts](planning-by-parts.md)
- [Cutting a large group](cutting-a-large-group.md)
- [Room in the order](room-in-the-order.md)
- [Convoys: what a ripple really costs](convoys.md)
- [Pages of compiled lines](pages-of-compiled-lines.md)
- [Flat lines in place of pages](flat-lines.md)
- [Captions with holes](captions-with-holes.md)
- [Finding the worst case](finding-the-worst-case.md)
- [Loops through accepted links](loops-through-accepted-links.md)
- [Bounding rejections](bounding-rejections.md)
- [Checks that cost an edit nothing](checks-that-cost-an-edit-nothing.md)
- [Relations that look like loops, and bounds](relations-that-look-like-loops.md)
- [Freezes](freezes.md)
- [Posts, which carry comments and branches](posts.md)
- [Turning and mirroring](turning.md)
- [Copies that read a standard, and tags](standards-and-tags.md)
- [Functions, and a pipe's length](functions-and-lengths.md)
- [A relation has an identity](a-relation-has-an-identity.md)
- [What outlives a removal](what-outlives-a-removal.md)
- [Scattered moves, relinking, and arrays that grow](scattered-moves-by-their-ways.md)

### The layout, and its size

- [The state, and three crates above it](the-state-and-three-crates-above-it.md)
- [Splitting the node](splitting-the-node.md)
- [A smaller copy, opened in a few passes](a-smaller-copy.md)
- [One name, one value](one-name-one-value.md)
- [Attributes by column, and opening a real ship](attributes-by-column.md)
- [A real ship's targets, and their floors](a-real-ships-floors.md)
- [Patches](patches.md)
- [Large edits](large-edits.md)
- [What wide edits cost](what-wide-edits-cost.md)
- [The whole edit, made cheaper](the-whole-edit-made-cheaper.md)
- [Small edits beside large ones, on cores of their own](small-edits-on-cores-of-their-own.md)
- [A paste in slices](a-paste-in-slices.md)
- [What a large edit costs its author](what-a-large-edit-costs-its-author.md)
- [A starved copy](a-starved-copy.md)
- [What settling a drag costs](what-settling-a-drag-costs.md)
- [A server at a light load](a-server-at-a-light-load.md)
- [Moves without a record](moves-without-a-record.md)
- [Levelling that ends, and relays that come first](levelling-that-ends.md)
- [An import behind a curtain](an-import-behind-a-curtain.md)
- [A stored copy](a-stored-copy.md)
- [Two sides in one stored copy](two-sides-in-one-stored-copy.md)
- [What removals leave behind](what-removals-leave-behind.md)
- [What is written once, and what only looks alike](what-is-written-once.md)

### The path of an edit

- [Leaderless streams, or a consensus log at each site](streams-or-a-log-at-each-site.md)
- [Three paths between sites](three-paths-between-sites.md)
- [Two feeds for each copy](two-feeds.md)
- [Feeds that listen](feeds-that-listen.md)
- [Packing the feed](packing-the-feed.md)
- [Packing the lines between sites](packing-the-lines.md)
- [Across before it shows](across-before-it-shows.md)
- [Congestion control](congestion-control.md)
- [The node: one engine thread, and links that may lose messages](the-node-process.md)
- [One thread for an edit](one-thread-for-an-edit.md)
- [One beat for a crowded machine](one-beat.md)
- [What stands above the wire](what-stands-above-the-wire.md)
- [Where the time goes](where-the-time-goes.md)
- [Where the time goes on one machine](where-the-time-goes-on-one-machine.md)
- [The busiest layout, old and new on the same machines](the-busiest-layout-old-and-new.md)
- [What a packet costs](what-a-packet-costs.md)
- [One cadence](one-cadence.md)
- [Solving while behind](solving-while-behind.md)
- [Small edits behind large ones](small-edits-behind-large-ones.md)
- [What large edits still cost](what-large-edits-still-cost.md)
- [A share for bulk](a-share-for-bulk.md)
- [Floods: slow a backlog down, refuse the rest](floods.md)
- [Relays](relays.md)
- [How a copy leaves a server](client-failover.md)
- [Unsaved edits across restarts and reloads](client-unsaved-edits.md)
- [Edits that are set aside](edits-that-are-set-aside.md)
- [From hand to screen](from-hand-to-screen.md)

### The arbiter, and settlement

- [raft-rs for the arbiter's log](raft-rs-for-the-arbiters-log.md)
- [Rejoining without a membership change](rejoining-without-a-membership-change.md)
- [Verdicts in one round trip](verdicts-in-one-round-trip.md)
- [An arbiter in half a second](an-arbiter-in-half-a-second.md)
- [Cuts without a clock](cuts-without-a-clock.md)
- [What a hurried cut keeps](what-a-hurried-cut-keeps.md)
- [Taking settlement up again](taking-settlement-up-again.md)
- [Healing a long partition](healing-a-long-partition.md)
- [Settling a long cut](settling-a-long-cut.md)
- [Deposits behind the steps of a long cut](deposits-behind-the-steps.md)
- [A day of deposits](a-day-of-deposits.md)
- [Deposits on disk](deposits-on-disk.md)
- [A way back from a lost site](a-way-back.md)
- [One way to fetch](one-way-to-fetch.md)
- [Routes below the protocol](routes-below-the-protocol.md)
- [Torn cuts](torn-cuts.md)
- [Rulings of a bounded size](rulings-of-a-bounded-size.md)
- [What one edit may take](what-one-edit-may-take.md)

### Disks, clocks and forks

- [Telling damage from a torn tail, and a restore from a restart](telling-damage-from-a-torn-tail.md)
- [The scrub](the-scrub.md)
- [Room for the cut that ends a wait](room-for-the-cut.md)
- [One set of volumes](one-set-of-volumes.md)
- [The smallest disk sets the reach](the-smallest-disk-sets-the-reach.md)
- [Vectors that stand on the seals](vectors-that-stand-on-the-seals.md)
- [History outside the log](history-outside-the-log.md)
- [Restoring by seeding folders](restoring-by-seeding.md)
- [A backup that destroys nothing](a-backup-that-destroys-nothing.md)
- [No edit from the future](no-edit-from-the-future.md)
- [Dates that no site can push](dates-that-no-site-can-push.md)
- [Two edits under one writer and number](forks.md)
- [Keeping the edits of both clones](keeping-both-clones.md)
- [Never reissuing an edit](never-reissuing.md)
- [Identities that clones cannot share](identities-that-clones-cannot-share.md)
- [An identity for neither](an-identity-for-neither.md)
- [What cannot move](what-cannot-move.md)

### Lost work, undo and taking back

- [One rule for lost work](one-rule-for-lost-work.md)
- [A write ends with its person's next](a-write-ends-with-its-persons-next.md)
- [A record that travels with settlement](a-record-that-travels-with-settlement.md)
- [An inbox in every copy](an-inbox-in-every-copy.md)
- [Edits say which gesture they belong to](gestures-in-edits.md)
- [Undo among colleagues](undo-among-colleagues.md)
- [Undo and Bring it back go by origin](undo-by-origin.md)
- [What an undo promises](what-an-undo-promises.md)
- [An undo is an ordinary edit](an-undo-is-an-ordinary-edit.md)
- [Who moved it: activity by going back](activity.md)
- [A forecast of settlement](a-forecast-of-settlement.md)
- [Without a site](without-a-site.md)
- [Packing a long cut](packing-a-long-cut.md)
- [Taking a change back, restoring shapes, and sisters](taking-back.md)
- [What is in force: take-backs that cross other edits](what-is-in-force.md)
- [Branches](branches.md)

### Clusters, and many layouts

- [Changing servers under a quorum that has no leader](changing-servers-under-a-leaderless-quorum.md)
- [Withdrawn before retired](withdrawn-before-retired.md)
- [Servers that are given up](servers-that-are-given-up.md)
- [A site that saves by proxy](a-site-that-saves-by-proxy.md)
- [Levels: upgrading node by node](levels.md)
- [Handing a client over](handing-a-client-over.md)
- [Old slopes are problems, and nobody edits them unasked](old-slopes-are-problems.md)
- [Hearing a slow line](hearing-a-slow-line.md)
- [Many layouts on one cluster](many-layouts.md)
- [Rest](rest.md)
- [Neighbours on a machine](neighbours-on-a-machine.md)
- [Racks](racks.md)
- [Relays as copies come](relays-as-copies-come.md)
- [A writer names its user](a-writer-names-its-user.md)
- [Only an invitation links a person](only-an-invitation-links.md)
- [The provider's word](the-providers-word.md)
- [One seed, and one register](one-seed-and-one-register.md)

### The editor, files and the API

- [Drawing 250,000 shapes while they ripple](drawing-250000-shapes.md)
- [A screen that is never stale](a-screen-that-is-never-stale.md)
- [Bringing a tab within its memory and its frame](a-tab-within-its-budget.md)
- [Presence: differences from state, on its own socket](presence.md)
- [Piping that cannot break in silence](piping-that-cannot-break-in-silence.md)
- [Open ends, by the present state](open-ends-by-the-present-state.md)
- [A seat is one distance](a-seat-is-one-distance.md)
- [Recording the order along a pipe](recording-the-order.md)
- [Fittings that touch](fittings-that-touch.md)
- [What the shop makes](what-the-shop-makes.md)
- [One query for every interface](one-query.md)
- [A release while edits flow](a-release-while-edits-flow.md)
- [Importing drawings](importing-drawings.md)
- [What a part list may change](what-a-list-may-change.md)
- [Papers for the shop](papers.md)
- [What a part costs](what-a-part-costs.md)
- [An API without a copy](an-api-without-a-copy.md)
- [Comparing results, and not causes](comparing-results.md)

### Testing and measuring

- [The simulator, and what it found](the-simulator.md)
- [Dice of their own](dice-of-their-own.md)
- [Checking the promises from outside](checking-from-outside.md)
- [Testing and timing the editor from outside](testing-the-editor-from-outside.md)
- [Tests in lanes](tests-in-lanes.md)
- [The generated ship and its traffic](generated-workloads.md)
- [Habits to measure by](habits-to-measure-by.md)
- [Measuring the time to the last copy](measuring-the-last-copy.md)
- [The baseline](baseline.md)
- [Comparing fairly](comparing-fairly.md)

## Measurements, proofs and reviews

- [Figures of earlier builds](figures-of-earlier-builds.md)
- [A second reading of the tests that changed for level 9](a-second-reading-for-level-9.md)
- [A group of yards, on separate machines](a-group-of-yards.md)
- [What the record cost the main job](what-the-record-cost-the-main-job.md)
- [What the fixes since 0.4.0 cost the main job](what-correctness-cost-the-main-job.md)
- [What grew in a server](what-grew-in-a-server.md)
- [A row for every run](a-row-for-every-run.md)
- [Three things that a server cannot know](three-things-a-server-cannot-know.md)
- [Limits that no fix removes](limits-that-no-fix-removes.md)
- [Three notices that were wrong](three-notices-that-were-wrong.md)
- [What the checkers still allow](what-the-checkers-still-allow.md)
- [Checking the API, releases, backups and changes of servers from outside](checking-the-second-round.md)
- [Checking mended forks, large edits and deleted releases from outside](checking-the-third-round.md)
- [Checking exact settlement, second connections and QUIC from outside](checking-the-fourth-round.md)
- [Checking proxies, branches and comments from outside](checking-the-fifth-round.md)
- [Checking an absent site from outside](checking-an-absent-site.md)
- [Checking rounds, paced feeds and large edits from outside](checking-the-sixth-round.md)
- [Clients' records through thin lines, heals and an upgrade](records-through-thin-lines.md)
- [Trying to break a ring](trying-to-break-a-ring.md)
- [A reading of the tests that changed for level 8](a-reading-of-the-tests-changed-for-level-8.md)
- [A second reading, and a trial of the recorded order](a-second-reading-for-level-8.md)
- [A reading of rounds, paced feeds and a part's papers](a-reading-of-rounds-feeds-and-parts.md)
- [Reading Loft against what it relies on](reading-against-our-dependencies.md)
- [Where the documents disagreed](where-the-documents-disagreed.md)
- [Two advisories that come with raft-rs](advisories.md)
