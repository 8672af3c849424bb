# The journal

Each entry tells how things stood when it was written, and a later one may overturn it. [The manual](../README.md#documentation) describes the present.
Start with the [design decisions](#design-decisions). [Measurements, proofs and reviews](#measurements-proofs-and-reviews) follow, and then the [bug notes](#bug-notes).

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
- [Freezes](freezes.md)
- [Posts, which carry comments and branches](posts.md)
- [Turning and mirroring](turning.md)

### The layout, and its size

- [The state, and three crates above it](the-state-and-three-crates-above-it.md)
- [A smaller copy, opened in a few passes](a-smaller-copy.md)
- [Attributes by column, and opening a real ship](attributes-by-column.md)
- [A real ship's targets, and their floors](a-real-ships-floors.md)
- [Patches](patches.md)
- [Large edits](large-edits.md)
- [What wide edits cost](what-wide-edits-cost.md)
- [Moves without a record](moves-without-a-record.md)
- [Levelling that ends, and relays that come first](levelling-that-ends.md)
- [An import behind a curtain](an-import-behind-a-curtain.md)
- [A stored copy](a-stored-copy.md)
- [What is written once, and what only looks alike](what-is-written-once.md)

### The path of an edit

- [Leaderless streams, or a consensus log at each site](streams-or-a-log-at-each-site.md)
- [Three paths between sites](three-paths-between-sites.md)
- [Two feeds for each copy](two-feeds.md)
- [Packing the feed](packing-the-feed.md)
- [Packing the lines between sites](packing-the-lines.md)
- [Across before it shows](across-before-it-shows.md)
- [Congestion control](congestion-control.md)
- [The node: one engine thread, and links that may lose messages](the-node-process.md)
- [One thread for an edit](one-thread-for-an-edit.md)
- [One beat for a crowded machine](one-beat.md)
- [What stands above the wire](what-stands-above-the-wire.md)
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
- [Taking settlement up again](taking-settlement-up-again.md)
- [Healing a long partition](healing-a-long-partition.md)
- [Settling a long cut](settling-a-long-cut.md)
- [One way to fetch](one-way-to-fetch.md)
- [Routes below the protocol](routes-below-the-protocol.md)

### Disks, clocks and forks

- [Telling damage from a torn tail, and a restore from a restart](telling-damage-from-a-torn-tail.md)
- [The scrub](the-scrub.md)
- [Room for the cut that ends a wait](room-for-the-cut.md)
- [One set of volumes](one-set-of-volumes.md)
- [The smallest disk sets the reach](the-smallest-disk-sets-the-reach.md)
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

### Lost work, undo and taking back

- [One rule for lost work](one-rule-for-lost-work.md)
- [A record that travels with settlement](a-record-that-travels-with-settlement.md)
- [An inbox in every copy](an-inbox-in-every-copy.md)
- [Edits say which gesture they belong to](gestures-in-edits.md)
- [Undo among colleagues](undo-among-colleagues.md)
- [Undo and Bring it back go by origin](undo-by-origin.md)
- [What an undo promises](what-an-undo-promises.md)
- [Who moved it: activity by going back](activity.md)
- [A forecast of settlement](a-forecast-of-settlement.md)
- [Taking a change back, restoring shapes, and sisters](taking-back.md)
- [Branches](branches.md)

### Clusters, and many layouts

- [Changing servers under a quorum that has no leader](changing-servers-under-a-leaderless-quorum.md)
- [Withdrawn before retired](withdrawn-before-retired.md)
- [Servers that are given up](servers-that-are-given-up.md)
- [A site that saves by proxy](a-site-that-saves-by-proxy.md)
- [Levels: upgrading node by node](levels.md)
- [Many layouts on one cluster](many-layouts.md)
- [Rest](rest.md)
- [Neighbours on a machine](neighbours-on-a-machine.md)
- [Relays as copies come](relays-as-copies-come.md)
- [A writer names its user](a-writer-names-its-user.md)
- [Only an invitation links a person](only-an-invitation-links.md)
- [The provider's word](the-providers-word.md)

### The editor, files and the API

- [Drawing 250,000 shapes while they ripple](drawing-250000-shapes.md)
- [A screen that is never stale](a-screen-that-is-never-stale.md)
- [Bringing a tab within its memory and its frame](a-tab-within-its-budget.md)
- [Presence: differences from state, on its own socket](presence.md)
- [Piping that cannot break in silence](piping-that-cannot-break-in-silence.md)
- [Open ends, by the present state](open-ends-by-the-present-state.md)
- [One query for every interface](one-query.md)
- [A release while edits flow](a-release-while-edits-flow.md)
- [Importing drawings](importing-drawings.md)
- [What a part list may change](what-a-list-may-change.md)
- [Papers for the shop](papers.md)
- [An API without a copy](an-api-without-a-copy.md)

### Testing and measuring

- [The simulator, and what it found](the-simulator.md)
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
- [A group of yards, on separate machines](a-group-of-yards.md)
- [What the record cost the main job](what-the-record-cost-the-main-job.md)
- [What the fixes since 0.4.0 cost the main job](what-correctness-cost-the-main-job.md)
- [What grew in a server](what-grew-in-a-server.md)
- [Three things that a server cannot know](three-things-a-server-cannot-know.md)
- [Limits that no fix removes](limits-that-no-fix-removes.md)
- [Three notices that were wrong](three-notices-that-were-wrong.md)
- [What the checkers still allow](what-the-checkers-still-allow.md)
- [Checking the API, releases, backups and changes of servers from outside](checking-the-second-round.md)
- [Checking mended forks, large edits and deleted releases from outside](checking-the-third-round.md)
- [Checking exact settlement, second connections and QUIC from outside](checking-the-fourth-round.md)
- [Checking proxies, branches and comments from outside](checking-the-fifth-round.md)
- [Clients' records through thin lines, heals and an upgrade](records-through-thin-lines.md)
- [Trying to break a ring](trying-to-break-a-ring.md)
- [Reading Loft against what it relies on](reading-against-our-dependencies.md)
- [Where the documents disagreed](where-the-documents-disagreed.md)
- [Two advisories that come with raft-rs](advisories.md)

## Bug notes

- [A backup of nothing](a-backup-of-nothing.md)
- [A backup that did not lead back](a-backup-that-did-not-lead-back.md)
- [A backup through a neighbour](a-backup-through-a-neighbour.md)
- [A backup whose layout went on](a-backup-whose-layout-went-on.md)
- [A backup with a hole](a-backup-with-a-hole.md)
- [A bad sector](a-bad-sector.md)
- [A belated author who was not told](a-belated-author-who-was-not-told.md)
- [A belated edit that took its twin's back](a-belated-twin.md)
- [A bend that changed a bore](a-bend-that-changed-a-bore.md)
- [A block that was ordered twice](a-block-ordered-twice.md)
- [A block that was ordered with the rest](a-block-ordered-with-the-rest.md)
- [A take-back invented a bore](a-bore-that-nobody-wrote.md)
- [A branch told of a loss that never was](a-branch-told-of-a-loss-that-never-was.md)
- [A branch was only a name](a-branch-was-only-a-name.md)
- [A busy cut erased the activity](a-busy-cut-erased-the-activity.md)
- [The history ended in the middle of a cancelled drag](a-cancelled-drag-in-the-history.md)
- [A cause that was told only once](a-cause-that-was-told-only-once.md)
- [A ceiling for posts](a-ceiling-for-posts.md)
- [A change that could not end](a-change-that-could-not-end.md)
- [A check of the record](a-check-of-the-record.md)
- [A check on an attribute that is not there](a-check-on-an-attribute-that-is-not-there.md)
- [A checkpoint ahead of the history](a-checkpoint-ahead-of-the-history.md)
- [A child that never ends](a-child-that-never-ends.md)
- [A clash that a tied cell moved](a-clash-that-a-tied-cell-moved.md)
- [A client that forgot its site](a-client-that-forgot-its-site.md)
- [A client's inbox had no mentions](a-clients-inbox-had-no-mentions.md)
- [A clock behind its certificate](a-clock-behind-its-certificate.md)
- [A clock that stood still](a-clock-that-stood-still.md)
- [A clock that was reset](a-clock-that-was-reset.md)
- [A clone that was blamed for its original](a-clone-blamed-for-its-original.md)
- [A colleague who looked like a problem](a-colleague-who-looked-like-a-problem.md)
- [A colleague's branch was discarded unasked](a-colleagues-branch-discarded-unasked.md)
- [A command that chose a full server](a-command-that-chose-a-full-server.md)
- [A command that did not wake its layout](a-command-that-did-not-wake-its-layout.md)
- [A command was refused by its own first try](a-command-was-refused-by-its-own-first-try.md)
- [A command whose server froze](a-command-whose-server-froze.md)
- [A comparison that did not wait](a-comparison-that-did-not-wait.md)
- [A connection that only answers](a-connection-that-only-answers.md)
- [A constraint stayed turned by chance](a-constraint-stayed-turned-by-chance.md)
- [A constraint that was taken back](a-constraint-that-was-taken-back.md)
- [A copy of an open end](a-copy-of-an-open-end.md)
- [A copy that stayed away](a-copy-that-stayed-away.md)
- [A cursor from a lost past](a-cursor-from-a-lost-past.md)
- [A cut deleted the next shape that was clicked](a-cut-deleted-the-next-shape.md)
- [A cut dropped a colleague's edit](a-cut-dropped-a-colleagues-edit.md)
- [A damaged volume that failed every backup](a-damaged-volume-that-failed-every-backup.md)
- [A date that jumped after a restart](a-date-that-jumped-after-a-restart.md)
- [A date that jumped for a moment](a-date-that-jumped-for-a-moment.md)
- [A deaf site that kept winning](a-deaf-site-that-kept-winning.md)
- [A decimal comma made two types](a-decimal-comma-made-two-types.md)
- [A deck in capitals](a-deck-in-capitals.md)
- [A deletion that became permanent](a-deletion-that-became-permanent.md)
- [A deletion that let a definition in](a-deletion-that-let-a-definition-in.md)
- [A deposit that was dropped](a-deposit-that-was-dropped.md)
- [A double that had been edited](a-double-that-had-been-edited.md)
- [A download without the edits that were set aside](a-download-without-set-aside-edits.md)
- [A drag that deleted a shape](a-drag-that-deleted-a-shape.md)
- [A drain taken for consent](a-drain-taken-for-consent.md)
- [A drawing on unsaved work](a-drawing-on-unsaved-work.md)
- [A false notice and a missed one](a-false-notice-and-a-missed-one.md)
- [A fast clock offline has no fix](a-fast-clock-has-no-fix.md)
- [A first value fixed the type](a-first-value-fixed-the-type.md)
- [A fitting at the head of a riser](a-fitting-at-a-risers-head.md)
- [A fix after an undone deletion](a-fix-after-an-undone-deletion.md)
- [A fold that forgot the prints](a-fold-that-forgot-the-prints.md)
- [A folder was refused after a rename](a-folder-after-a-rename.md)
- [A folder taken for old twice](a-folder-taken-for-old-twice.md)
- [A folder that lacked a layout](a-folder-that-lacked-a-layout.md)
- [A folder that mixed its days](a-folder-that-mixed-its-days.md)
- [A follower past a fork or a restore](a-follower-past-a-fork-or-a-restore.md)
- [A follower with a wrong mirror](a-follower-with-a-wrong-mirror.md)
- [A forker's definition without a verdict](a-forkers-definition-without-a-verdict.md)
- [A mending left out a formula in error](a-formula-in-error-was-not-mended.md)
- [A formula that was taken back left its 0](a-formula-taken-back-left-its-zero.md)
- [A formula that gave a frozen shape an attribute](a-formula-that-gave-a-frozen-shape-an-attribute.md)
- [A full disk and a restart, and a disk that stayed slow](a-full-disk-and-a-restart.md)
- [A full node that looked dead](a-full-node-that-looked-dead.md)
- [A head before its log](a-head-before-its-log.md)
- [A heal that filled a disk](a-heal-that-filled-a-disk.md)
- [A hello that cost the whole feed](a-hello-that-cost-the-whole-feed.md)
- [A hello with a new field](a-hello-with-a-new-field.md)
- [A hidden pipe inside a slope](a-hidden-pipe-inside-a-slope.md)
- [A history that was one site's, and did not say so](a-history-of-one-site.md)
- [A history that claimed too much](a-history-that-claimed-too-much.md)
- [A history that was forgotten too soon](a-history-that-was-forgotten-too-soon.md)
- [A history with one side of a fork](a-history-with-one-side.md)
- [A hung neighbour](a-hung-neighbour.md)
- [A label that lost its line breaks](a-label-that-lost-its-line-breaks.md)
- [A label that was said to move a shape](a-label-that-was-said-to-move-a-shape.md)
- [A laptop that slept](a-laptop-that-slept.md)
- [A late rejection lost in a patch](a-late-rejection-lost-in-a-patch.md)
- [A late twin in the wrong cut](a-late-twin-in-the-wrong-cut.md)
- [A layout that can always be opened](a-layout-that-can-always-be-opened.md)
- [A layout that slept through an upgrade](a-layout-that-slept-through-an-upgrade.md)
- [A length that was a text](a-length-that-was-a-text.md)
- [A list and a colleague at once](a-list-and-a-colleague-at-once.md)
- [A list that dropped lost work](a-list-that-dropped-lost-work.md)
- [A list that lost, and said nothing](a-list-that-lost-and-said-nothing.md)
- [A list that was refused every time](a-list-that-was-refused-every-time.md)
- [A load that named the rehearsal](a-load-that-named-the-rehearsal.md)
- [A load that never finished](a-load-that-never-finished.md)
- [A lock that won unheard](a-lock-that-won-unheard.md)
- [A log deleted under a running server](a-log-deleted-under-a-running-server.md)
- [A lone server's old folder](a-lone-servers-old-folder.md)
- [A loss that was closed from another shape](a-loss-closed-from-another-shape.md)
- [A loss that stayed open on a returned shape](a-loss-that-stayed-open-on-a-returned-shape.md)
- [A loss with no shape](a-loss-with-no-shape.md)
- [A lost write that showed on a double](a-lost-write-that-showed-on-a-double.md)
- [A machine that ended with its server of `main`](a-machine-that-ended-with-main.md)
- [A machine that forgot its answer](a-machine-that-forgot-its-answer.md)
- [“@ann berg” also told “ann”](a-mention-of-a-longer-name.md)
- [A restore landed a micrometre off](a-micrometre-off.md)
- [A mirror that rounded the wrong way](a-mirror-that-rounded-the-wrong-way.md)
- [A move that was cancelled at once](a-move-that-was-cancelled-at-once.md)
- [A moved block seated an open valve](a-moved-block-seated-an-open-valve.md)
- [A moved server at its old address](a-moved-server-at-its-old-address.md)
- [A name that displaced nothing](a-name-that-displaced-nothing.md)
- [A name that was judged too soon](a-name-that-was-judged-too-soon.md)
- [A name that was used again](a-name-that-was-used-again.md)
- [A namesake that was taken for a double](a-namesake-taken-for-a-double.md)
- [A namesake that arrived](a-namesake-that-arrived.md)
- [A new attribute landed on a stranger](a-new-attribute-landed-on-a-stranger.md)
- [A new gap after a reload](a-new-gap-after-a-reload.md)
- [A new id that another tie had](a-new-id-that-another-tie-had.md)
- [A newcomer out of the arbiter's reach](a-newcomer-out-of-the-arbiters-reach.md)
- [A note with no time](a-note-with-no-time.md)
- [A notice that died with its run](a-notice-that-died-with-its-run.md)
- [A nudge on a branch erased a question](a-nudge-erased-a-question.md)
- [A nudge that passed by its checksum](a-nudge-that-passed-by-its-checksum.md)
- [A number behind a null](a-number-behind-a-null.md)
- [A number that came back by chance](a-number-that-came-back-by-chance.md)
- [A part with two readings](a-part-with-two-readings.md)
- [A part without its fittings](a-part-without-its-fittings.md)
- [A partition too narrow for a patch](a-partition-too-narrow-for-a-patch.md)
- [A patch across a colleague's fork](a-patch-across-a-colleagues-fork.md)
- [A patch that was shown too soon](a-patch-that-was-shown-too-soon.md)
- [A pause or a jump](a-pause-or-a-jump.md)
- [A pause that was taken for a jump](a-pause-that-was-taken-for-a-jump.md)
- [A pin that outlives its tie](a-pin-that-outlives-its-tie.md)
- [A print of the beginning alone](a-print-of-the-beginning-alone.md)
- [A proxy that lacked an edit's grounds](a-proxy-that-lacked-the-grounds.md)
- [A query that outlived its request](a-query-that-outlived-its-request.md)
- [A rebuilding that waited for the past](a-rebuilding-that-waited-for-the-past.md)
- [A recall that came too late](a-recall-that-came-too-late.md)
- [A refusal that dropped an attribute which was not there](a-refusal-that-dropped-nothing.md)
- [A refused export that destroyed a file](a-refused-export-that-destroyed-a-file.md)
- [A rejected formula's hidden write](a-rejected-formulas-hidden-write.md)
- [A rejection that came before its edit](a-rejection-before-its-edit.md)
- [A rejection that a twin used up](a-rejection-that-a-twin-used-up.md)
- [A rejection that the twin had heard](a-rejection-that-the-twin-had-heard.md)
- [A rejection told twice, or never](a-rejection-told-twice-or-never.md)
- [A relay that forgot its answer](a-relay-that-forgot-its-answer.md)
- [A relay that took no deposits](a-relay-that-took-no-deposits.md)
- [A relay's name after 128](a-relays-name-after-128.md)
- [A release at the end of a line](a-release-at-the-end-of-a-line.md)
- [A release deleted from an archive](a-release-deleted-from-an-archive.md)
- [A release made on a branch](a-release-made-on-a-branch.md)
- [A release refused in a pause](a-release-refused-in-a-pause.md)
- [A release that the browser repeated](a-release-that-the-browser-repeated.md)
- [A release that the upgrade turned](a-release-that-the-upgrade-turned.md)
- [A release through the third site](a-release-through-the-third-site.md)
- [A reload just after a drag](a-reload-just-after-a-drag.md)
- [A removal was blamed for a drag, and one laptop for another](a-removal-blamed-for-a-drag.md)
- [A removal that came first](a-removal-that-came-first.md)
- [A removal that came late](a-removal-that-came-late.md)
- [A removal that was crowded out](a-removal-that-was-crowded-out.md)
- [A renamed layout that was kept](a-renamed-layout-that-was-kept.md)
- [A repeat after a deletion](a-repeat-after-a-deletion.md)
- [A repeat published a namesake](a-repeat-published-a-namesake.md)
- [A repeated import that hid a rejection](a-repeat-that-hid-a-rejection.md)
- [A repeat that matched](a-repeat-that-matched.md)
- [A replacement that trusted an old disk](a-replacement-that-trusted-an-old-disk.md)
- [A request that outlived its place](a-request-that-outlived-its-place.md)
- [A restart that waited for a sleeper](a-restart-that-waited-for-a-sleeper.md)
- [A restated slope that was not taken back](a-restated-slope-that-was-not-taken-back.md)
- [A resting folder that nobody looked at](a-resting-folder-that-nobody-looked-at.md)
- [A resting machine and an unfit program](a-resting-machine-and-an-unfit-program.md)
- [A restore moved a shape away from the release](a-restore-away-from-the-release.md)
- [A restore that did harm](a-restore-that-did-harm.md)
- [A restore that revived a removed tie](a-restore-that-revived-a-removed-tie.md)
- [A restore that said more than it did](a-restore-that-said-more-than-it-did.md)
- [A restore that was refused whole](a-restore-that-was-refused-whole.md)
- [A restored feed that skipped a cut](a-restored-feed-that-skipped-a-cut.md)
- [A restored value that was lost untold](a-restored-value-that-was-lost-untold.md)
- [A retirement that was not on disk](a-retirement-that-was-not-on-disk.md)
- [A returning formula overwrote a later value](a-returning-formula-overwrote-a-value.md)
- [A rider's handle moved both edges](a-riders-handle.md)
- [A ring of four sites](a-ring-of-four-sites.md)
- [A ripple into an old offline edit](a-ripple-into-an-old-offline-edit.md)
- [A root valve that cut its main](a-root-valve-that-cut-its-main.md)
- [A ruling on the other twin](a-ruling-on-the-other-twin.md)
- [A ruling that only the retired held](a-ruling-that-only-the-retired-held.md)
- [A run that was drawn in two goes](a-run-drawn-in-two-goes.md)
- [A run that was missing from the inspector](a-run-missing-from-the-inspector.md)
- [A run that doubled back](a-run-that-doubled-back.md)
- [A run that overwrote its own folder](a-run-that-overwrote-its-own-folder.md)
- [A run that two people made apart](a-run-that-two-people-made.md)
- [A new run lacked its folder's saved edits](a-run-without-its-folders-edits.md)
- [A saved step that could not be read](a-saved-step-that-could-not-be-read.md)
- [A scale without its comma, and a row that stayed](a-scale-without-its-comma.md)
- [A sealed stream that a sync forgot](a-sealed-stream-that-a-sync-forgot.md)
- [A sealed stream that looked lost](a-sealed-stream-that-looked-lost.md)
- [A second cluster of retired servers](a-second-cluster-of-retired-servers.md)
- [A second layout opened late with no network](a-second-layout-opened-late.md)
- [A second reading of the changed tests](a-second-reading-of-the-changed-tests.md)
- [A second reading of what has no fix](a-second-reading-of-what-has-no-fix.md)
- [A second table with a title](a-second-table-with-a-title.md)
- [A secret from before the upgrade](a-secret-from-before-the-upgrade.md)
- [A seed that no ruling named](a-seed-that-no-ruling-named.md)
- [A sequel that seemed to move a shape](a-sequel-that-seemed-to-move.md)
- [A server that slept through edits](a-server-that-slept-through-edits.md)
- [A server that woke in the past](a-server-that-woke-in-the-past.md)
- [A server two hops away](a-server-two-hops-away.md)
- [A shape as it was deleted](a-shape-as-it-was-deleted.md)
- [A shape called Tag](a-shape-called-tag.md)
- [A shape returned without a colleague's work](a-shape-returned-without-a-colleagues-work.md)
- [A clone's shape that came too late](a-shape-that-came-too-late.md)
- [A shape that the history forgot](a-shape-that-the-history-forgot.md)
- [A sign-in that lasted the old time](a-sign-in-that-lasted-the-old-time.md)
- [A sister's list and a stranger](a-sisters-list-and-a-stranger.md)
- [A site with no majority to ask](a-site-with-no-majority-to-ask.md)
- [A slope that came late](a-slope-that-came-late.md)
- [A slope that changed its length](a-slope-that-changed-its-length.md)
- [A slope that returned after its thaw](a-slope-that-returned-after-its-thaw.md)
- [A slope that was unlocked](a-slope-that-was-unlocked.md)
- [A slow clock that pushed the time ahead](a-slow-clock-that-pushed-the-time.md)
- [A small edit with a large cost](a-small-edit-with-a-large-cost.md)
- [A sound export, called false](a-sound-export-called-false.md)
- [A status that saw one layout](a-status-that-saw-one-layout.md)
- [A steel in thousands](a-steel-in-thousands.md)
- [The last zero of a steel](a-steels-last-zero.md)
- [A stored copy that was replaced by half a fork](a-stored-copy-replaced-by-half-a-fork.md)
- [A tab that has seen more than its cluster](a-stranded-tab.md)
- [A survivor that showed too much](a-survivor-that-showed-too-much.md)
- [A sweep of 91,000 seeds](a-sweep-of-91000-seeds.md)
- [A sync after a rollback that leaves no trace](a-sync-after-an-unseen-rollback.md)
- [A sync that missed a new site](a-sync-that-missed-a-new-site.md)
- [A sync that waited for an unsaved batch](a-sync-that-waited-for-an-unsaved-batch.md)
- [A sync that waited through a cut](a-sync-that-waited-through-a-cut.md)
- [A sync without one side of a fork](a-sync-without-one-side.md)
- [Whose tab is it?](a-tab-and-its-user.md)
- [A tab deleted another tab's stored edit](a-tab-deleted-another-tabs-edit.md)
- [A tab lacked its browser's saved edits](a-tab-without-its-browsers-edits.md)
- [A tee at the foot of a riser](a-tee-at-a-risers-foot.md)
- [A test that trusted two clocks](a-test-that-trusted-two-clocks.md)
- [A thaw that blamed a mending](a-thaw-that-blamed-a-mending.md)
- [A thaw that hid a loss](a-thaw-that-hid-a-loss.md)
- [A thin link full of repeats](a-thin-link-full-of-repeats.md)
- [A third reading of the changed tests](a-third-reading-of-the-changed-tests.md)
- [A thread that was resolved twice came back](a-thread-resolved-twice-came-back.md)
- [A fix brought back a tie that the sister had removed](a-tie-that-a-sister-had-removed.md)
- [A tie that moved a colleague's shape](a-tie-that-moved-a-colleagues-shape.md)
- [Restores ignored a tie's direction](a-ties-direction.md)
- [A time that came right on the way](a-time-that-came-right-on-the-way.md)
- [A time that stood still](a-time-that-stood-still.md)
- [A time that was read late](a-time-that-was-read-late.md)
- [A timeout that forgot the import](a-timeout-that-forgot-the-import.md)
- [A turn left a frozen block's checks turned](a-turn-that-left-its-checks-turned.md)
- [A turn stripped a frozen block's ties](a-turn-that-stripped-a-frozen-block.md)
- [A type that stays fixed](a-type-that-stays-fixed.md)
- [A valve that was cancelled after a thaw](a-valve-cancelled-after-a-thaw.md)
- [A valve over half a tee](a-valve-over-half-a-tee.md)
- [A valve that a slope left behind](a-valve-that-a-slope-left-behind.md)
- [A valve that one part lacks](a-valve-that-one-part-lacks.md)
- [A valve that recut a frozen pipe](a-valve-that-recut-a-frozen-pipe.md)
- [A valve that the upgrade silenced](a-valve-that-the-upgrade-silenced.md)
- [A verdict on a shape whose deletion was unsaved](a-verdict-on-a-deleted-shape.md)
- [A verdict that came back](a-verdict-that-came-back.md)
- [A vessel that swallowed two pipes](a-vessel-that-swallowed-two-pipes.md)
- [A voter that was retired first](a-voter-that-was-retired-first.md)
- [A wait, or another culprit](a-wait-or-another-culprit.md)
- [A width of zero on a pipe](a-width-of-zero-on-a-pipe.md)
- [A winner past the end of the list](a-winner-past-the-end-of-the-list.md)
- [A winner who reopened twice](a-winner-who-reopened-twice.md)
- [A word that outlived its disk](a-word-that-outlived-its-disk.md)
- [A worse backup over a better one](a-worse-backup-over-a-better.md)
- [A write that a later deletion took](a-write-that-a-later-deletion-took.md)
- [A write that followed from the first](a-write-that-followed-from-the-first.md)
- [A writer who was forgotten](a-writer-who-was-forgotten.md)
- [A zero from a hidden import](a-zero-from-a-hidden-import.md)
- [Abandoned was taken for yes](abandoned-was-taken-for-yes.md)
- [Abandoning one of two sites](abandoning-one-of-two-sites.md)
- [Advice for another interface](advice-for-another-interface.md)
- [Advice that needed an arbiter](advice-that-needed-an-arbiter.md)
- [Advice to empty a running site](advice-to-empty-a-running-site.md)
- [Advice to restore a running cluster](advice-to-restore-a-running-cluster.md)
- [An address that restarted, and forgot](an-address-that-restarted-and-forgot.md)
- [An API that was weaker than its manual](an-api-weaker-than-its-manual.md)
- [An apply that brought back a deleted shape](an-apply-that-brought-back-a-deleted-shape.md)
- [An apply that reached the next block](an-apply-that-reached-the-next-block.md)
- [An arbiter that a hung server remembered](an-arbiter-that-a-hung-server-remembered.md)
- [An arbiter that made way for nothing](an-arbiter-that-made-way-for-nothing.md)
- [An attribute and its twin](an-attribute-and-its-twin.md)
- [An edit that was left without the tab that it rested on](an-edit-left-without-its-tab.md)
- [An eighth server on an empty folder](an-eighth-server-on-an-empty-folder.md)
- [An elbow below a fitting](an-elbow-below-a-fitting.md)
- [An empty folder that handed over](an-empty-folder-that-handed-over.md)
- [An empty folder that looked copied](an-empty-folder-that-looked-copied.md)
- [An end that was mended by drawing](an-end-that-was-mended-by-drawing.md)
- [An end that was tied during a deletion](an-end-that-was-tied-during-a-deletion.md)
- [An erasure that took honest work](an-erasure-that-took-honest-work.md)
- [An export that asked one server for ever](an-export-that-asked-one-server-for-ever.md)
- [An export with too many attributes](an-export-with-too-many-attributes.md)
- [An honest resender without news](an-honest-resender-without-news.md)
- [An id came back between two runs](an-id-came-back-between-runs.md)
- [An id came back untold](an-id-came-back-untold.md)
- [An id meant a colleague's shape on a branch](an-id-meant-a-colleagues-shape-on-a-branch.md)
- [An import from two sites](an-import-from-two-sites.md)
- [An import that came twice](an-import-that-came-twice.md)
- [An import that claimed to have seen](an-import-that-claimed-to-have-seen.md)
- [An import that could not be withdrawn](an-import-that-could-not-be-withdrawn.md)
- [A large import was said to create older shapes](an-import-that-created-older-shapes.md)
- [An import that died with its server, and one whose answer was lost](an-import-that-died-with-its-server.md)
- [An import that the browser repeated](an-import-that-the-browser-repeated.md)
- [An import that waited for its site](an-import-that-waited-for-its-site.md)
- [An import that was repeated](an-import-that-was-repeated.md)
- [An import tied to a namesake](an-import-tied-to-a-namesake.md)
- [An import that was repeated without a key](an-import-without-a-key.md)
- [An old client that an upgrade stranded](an-old-client-that-an-upgrade-stranded.md)
- [An old cut by a new rule](an-old-cut-by-a-new-rule.md)
- [An old edit in a form that nodes refuse](an-old-edit-in-a-form-that-nodes-refuse.md)
- [An old id after a hand-over](an-old-id-after-a-hand-over.md)
- [An old id fell to a colleague's namesake](an-old-id-fell-to-a-colleagues-namesake.md)
- [An old seed before the first ruling](an-old-seed-before-the-first-ruling.md)
- [An old tab that was told to sign in](an-old-tab-that-was-told-to-sign-in.md)
- [An older copy that handed over](an-older-copy-that-handed-over.md)
- [An outline that moved past a changed shape](an-outline-that-moved-past-a-changed-shape.md)
- [An overlap that an import hid](an-overlap-that-an-import-hid.md)
- [An undo gives way in settlement](an-undo-gives-way-in-settlement.md)
- [An undo that was on no path](an-undo-on-no-path.md)
- [An undo stands in for a choice](an-undo-stands-in-for-a-choice.md)
- [An undo that went to a namesake](an-undo-that-went-to-a-namesake.md)
- [An undo vanished after two publications](an-undo-vanished-after-two-publications.md)
- [An undo vanished from a published branch](an-undo-vanished-from-a-published-branch.md)
- [Delete and Undo on a branch stripped colleagues' ties](an-undone-deletion-on-a-branch.md)
- [An unseen freeze is made in another place](an-unseen-freeze-in-another-place.md)
- [An upgrade edited an archived layout](an-upgrade-edited-an-archived-layout.md)
- [Anchors that stay or go](anchors-that-stay-or-go.md)
- [Another reading of the changed tests](another-reading-of-the-changed-tests.md)
- [Applies and restores that left things out untold](applies-and-restores-that-left-things-out-untold.md)
- [Applies and restores that found nothing to do, or did not ask](applies-that-found-nothing-to-do.md)
- [An archived layout was reported as a sign-out](archived-was-called-signed-out.md)
- [Backspace in a box deleted a shape](backspace-deleted-a-shape.md)
- [Bills of a part](bills-of-a-part.md)
- [Branches of edits that were set aside](branches-of-edits-that-were-set-aside.md)
- [Caught up means everything](caught-up-means-everything.md)
- [Checks that could not fail](checks-that-could-not-fail.md)
- [Which shape a row is for, and who decides a doubt](choosing-a-lists-cells.md)
- [Commands that asked the first server](commands-that-asked-the-first-server.md)
- ["Take back anyway" did more than it had shown](consent-names-a-result.md)
- [Copies that had seen more than their site had written](copies-that-had-seen-too-much.md)
- [Corrected sites that were forgotten](corrected-sites-that-were-forgotten.md)
- [Damage that waited for a person](damage-that-waited-for-a-person.md)
- [Data on one leg](data-on-one-leg.md)
- [Deleted before the lists, or beyond them](deleted-before-the-lists.md)
- [Deleted names that a restore forgot](deleted-names-that-a-restore-forgot.md)
- [Deleted while a site was saving](deleted-while-a-site-was-saving.md)
- [Deleting a long run](deleting-a-long-run.md)
- [Disks of unequal size](disks-of-unequal-size.md)
- [Disks that ailed in silence](disks-that-ailed-in-silence.md)
- [Drafts passed the limits on comments](drafts-passed-the-limits-on-comments.md)
- [Edits that were set aside for a node that never served](edits-set-aside-for-a-node-that-never-served.md)
- [`elsewhere`, by who said so](elsewhere-by-who-said-so.md)
- [Ends that a script opened](ends-that-a-script-opened.md)
- [Equal writes gave a false notice](equal-writes-gave-a-false-notice.md)
- [Reading what people type](equations-as-they-were-meant.md)
- [Error values that an edit could not hold](error-values-in-an-edit.md)
- [Every server waited to hear of a seed](every-server-waited-to-hear-of-a-seed.md)
- [Exports from a damaged layout](exports-from-a-damaged-layout.md)
- [Exports that did not come back](exports-that-did-not-come-back.md)
- [False losses on a crowded branch](false-losses-on-a-crowded-branch.md)
- [Faults that were healed before the judging](faults-that-were-healed-before-the-judging.md)
- [Cut lists named fittings that the sheets did not](fittings-had-no-ids-on-sheets.md)
- [Fittings that came off nothing](fittings-that-came-off-nothing.md)
- [Five faults of fittings](five-faults-of-fittings.md)
- [Forbidden while catching up](forbidden-while-catching-up.md)
- [Forms that said more than they did](forms-that-said-more-than-they-did.md)
- [Losses that were found and never told](found-and-never-told.md)
- [Four more ways for typing to go astray](four-more-ways-for-typing-to-go-astray.md)
- [Four take-backs that did not ask](four-take-backs-that-did-not-ask.md)
- [Four things that the editor said, or did not](four-things-that-the-editor-said.md)
- [Plans overlooked further attributes](further-attributes-in-a-plan.md)
- [Giving way beat a newer value](giving-way-beat-a-newer-value.md)
- [Guards that were weaker than the manual](guards-weaker-than-the-manual.md)
- [Half a number](half-a-number.md)
- [A turn was half undone, or taken back without its ties](half-a-turn.md)
- [Half of a turn gave way](half-of-a-turn-gave-way.md)
- [Handed-back deletions were forgotten](handed-back-deletions-were-forgotten.md)
- [An edit that was handed back for naming a twin's shape](handed-back-for-a-twins-shape.md)
- [History that went with one disk](history-that-went-with-one-disk.md)
- [Hung and slow disks that stopped settlement](hung-and-slow-disks.md)
- [Joints that two undos lost](joints-that-two-undos-lost.md)
- [Judged twice after a patch](judged-twice-after-a-patch.md)
- [Keys that imports forgot](keys-that-imports-forget.md)
- [Lists as people type them](lists-as-people-type-them.md)
- [Looking at every state of the editor](looking-at-every-state.md)
- [Loops that meet at a heal](loops-that-meet-at-a-heal.md)
- [Losses that two edits cause together](losses-that-two-edits-cause-together.md)
- [Marks after an upgrade](marks-after-an-upgrade.md)
- [Mendings that hid a breach](mendings-that-hid-a-breach.md)
- [More that a revised export hid](more-that-a-revised-export-hid.md)
- [Edits that name what their author cannot have seen](naming-the-unseen.md)
- [`--new` on a lost disk, while cut off](new-on-a-lost-disk-while-cut-off.md)
- [`--new` on a lost disk](new-on-a-lost-disk.md)
- [Nine seeds in a hundred thousand](nine-seeds-in-a-hundred-thousand.md)
- [No arbiter through the third site](no-arbiter-through-the-third-site.md)
- [Notices after a reload](notices-after-a-reload.md)
- [Notices at a reopening](notices-at-a-reopening.md)
- [Notices beside a removal](notices-beside-a-removal.md)
- [Notices that came twice, or named an old value](notices-that-came-twice-or-named-an-old-value.md)
- [Old losses were announced at each load](old-losses-were-announced-again.md)
- [One checkpoint after another](one-checkpoint-after-another.md)
- [One cloning that counted as several forks](one-cloning-that-counted-as-several-forks.md)
- [One deletion that rejected a freeze](one-deletion-that-rejected-a-freeze.md)
- [One id for reading and writing](one-id-for-reading-and-writing.md)
- [One judge for plans](one-judge-for-plans.md)
- [One misfit dropped a whole `set`](one-misfit-dropped-a-whole-set.md)
- [One name for life](one-name-for-life.md)
- [One steel for another](one-steel-for-another.md)
- [Only the loser is told](only-the-loser-is-told.md)
- [Operations that stopped](operations-that-stopped.md)
- [Own edits that stay out of sight](own-edits-that-stay-out-of-sight.md)
- [Papers beyond the part](papers-beyond-the-part.md)
- [Part lists that wrote what nobody typed](part-lists-that-wrote-what-nobody-typed.md)
- [Pictures that hid things](pictures-that-hid-things.md)
- [Plans among colleagues](plans-among-colleagues.md)
- ["Published" and "discarded" were half true](published-and-discarded-were-half-true.md)
- [Published twice across an upgrade](published-twice-across-an-upgrade.md)
- [Publishing did more than its review](publishing-did-more-than-its-review.md)
- [Publishing missed an old offline edit](publishing-missed-an-old-offline-edit.md)
- [Publishing overrode newer work](publishing-overrode-newer-work.md)
- [Publishing untied a frozen block](publishing-untied-a-frozen-block.md)
- [Ready, with an empty layout](ready-with-an-empty-layout.md)
- [Rejections that a backup left out](rejections-that-a-backup-leaves-out.md)
- [A release while a site's servers change](releases-while-servers-change.md)
- [Requests landed wherever the copy stood](requests-landed-where-the-copy-stood.md)
- [Discard, Thaw and a comment reached a namesake](requests-reached-a-namesake.md)
- [Restored, but not back](restored-but-not-back.md)
- [Rights where the change is made](rights-where-the-change-is-made.md)
- [Roles that a restore gave back](roles-that-a-restore-gave-back.md)
- [Rulings from 1970](rulings-from-1970.md)
- [Saved because it changed nothing](saved-because-it-changed-nothing.md)
- [Saved before its turn](saved-before-its-turn.md)
- [Saved by the wrong edit](saved-by-the-wrong-edit.md)
- [A saved view lost its branch](saved-views-and-branches.md)
- [Saved, while another tab's edit waits](saved-while-another-tab-waits.md)
- [Saving unseen](saving-unseen.md)
- [Settlement that gave up](settlement-that-gave-up.md)
- [Sheets that showed bare pipe](sheets-that-showed-bare-pipe.md)
- [Sign out could be cancelled in another tab](sign-out-could-be-cancelled.md)
- [Signing out at every address](signing-out-at-every-address.md)
- [Signing out beside another tab's edits](signing-out-beside-another-tab.md)
- [Signing out of one layout](signing-out-of-one-layout.md)
- [Six servers that cannot rule](six-servers-that-cannot-rule.md)
- [Slopes that keep their lengths](slopes-that-keep-their-lengths.md)
- [Small untruths of the solver](small-untruths-of-the-solver.md)
- [Squares in ordinary layouts](squares-in-ordinary-layouts.md)
- [Stale clocks that outvoted live ones](stale-clocks-that-outvoted-live-ones.md)
- [Strangers at a user's address, and their handshakes](strangers-at-a-users-address.md)
- [Strangers who took every connection](strangers-who-took-every-connection.md)
- [A run that was killed after `synced` had not stored it](synced-and-not-stored.md)
- [Three reads with `sync=true` were of the live layout](synced-reads-of-the-live-layout.md)
- [Take-backs that still differed from a replay](take-backs-that-still-differed-from-a-replay.md)
- [A repeated take-back did more](taken-back-again-and-again.md)
- [Texts added like lengths](texts-added-like-lengths.md)
- [The busier author won on a branch](the-busier-author-won-on-a-branch.md)
- [The description forbade real answers](the-description-forbade-real-answers.md)
- [The editor's rare states, and four small bugs](the-editors-rare-states.md)
- [The first clocks that a server hears](the-first-clocks-that-a-server-hears.md)
- [The inbox passed its limit](the-inbox-passed-its-limit.md)
- [The last of a run of edits](the-last-of-a-run-of-edits.md)
- [The order of publishing dropped a deletion that was saved unseen](the-order-of-unseen-branches.md)
- [The simulator at level 7](the-simulator-at-level-7.md)
- [Three faults of the comments card](three-faults-of-the-comments-card.md)
- [Three faults of the latest fixes](three-faults-of-the-latest-fixes.md)
- [Three fork seeds in 25,000](three-fork-seeds-in-twenty-five-thousand.md)
- [Three answers that stay wrong](three-reads-that-stay-wrong.md)
- [Three scripts that could no longer run](three-scripts-that-could-no-longer-run.md)
- [Three seeds in a hundred thousand](three-seeds-in-a-hundred-thousand.md)
- [Three slips of the page](three-slips-of-the-page.md)
- [Three small untruths, and a list that is refused](three-small-untruths.md)
- [Three wrong clocks of five](three-wrong-clocks-of-five.md)
- [A tie made one of a branch's values displace another](tied-meanwhile.md)
- [Ties that did not come back](ties-that-did-not-come-back.md)
- [Ties that nobody could see](ties-that-nobody-could-see.md)
- [Who won, and when an entry is over](tracing-and-closing-entries.md)
- [Trimming taken for a patch](trimming-taken-for-a-patch.md)
- [Trying an undo out](trying-an-undo-out.md)
- [Two backups beside an empty site](two-backups-beside-an-empty-site.md)
- [Two checks that misread forks](two-checks-that-misread-forks.md)
- [Two counts that overflow](two-counts-that-overflow.md)
- [Two fixes that were left out](two-fixes-for-unseen-edits-that-were-left-out.md)
- [Two machines with one name](two-machines-with-one-name.md)
- [Two mendings left two shapes](two-mendings-at-once.md)
- [Two parts that compared as equal](two-parts-that-compared-as-equal.md)
- [Two runs of a script made one change](two-runs-made-one-change.md)
- [Two seeds that were traced, and stay open](two-seeds-that-stay-open.md)
- [Two shapes with one identity in one equation](two-shapes-with-one-identity-in-one-equation.md)
- [Two shapes with one identity](two-shapes-with-one-identity.md)
- [Two turns leave two sets of checks](two-turns-and-two-sets-of-checks.md)
- [Two ways to a layout led nowhere](two-ways-to-a-layout.md)
- [Typed files that were misread untold](typed-files-that-were-misread-untold.md)
- [Typing after the news](typing-after-the-news.md)
- [On a branch, typing or a cut counted as having seen newer work](typing-on-a-branch.md)
- [Typing vanished with its shape](typing-on-a-deleted-shape.md)
- [Undo blamed a colleague who had done nothing](undo-blamed-an-old-write.md)
- [Undo of a replacement left neither constraint](undo-of-a-replacement.md)
- [Undo on a branch took colleagues' work](undo-on-a-branch-took-colleagues-work.md)
- [Undo ran over an edit that it had not seen](undo-ran-over-an-unseen-edit.md)
- [Unseen edits behind a twin's](unseen-edits-behind-a-twins.md)
- [Upgrades under load](upgrades-under-load.md)
- [Values that were not as typed](values-that-were-not-as-typed.md)
- [Verdicts after five seconds in doubt](verdicts-after-five-seconds-in-doubt.md)
- [Verdicts at a copy during a fork](verdicts-at-a-copy-during-a-fork.md)
- [Verdicts on one side of a fork](verdicts-on-one-side.md)
- [Verdicts on what never showed](verdicts-on-what-never-showed.md)
- [Well while `sync` hangs](well-while-sync-hangs.md)
- [What a browser's crash took, and other finds in the editor](what-a-browsers-crash-took.md)
- [What a closed tab leaves](what-a-closed-tab-leaves.md)
- [Two shapes that an exported drawing did not bring back](what-a-drawing-did-not-bring-back.md)
- [What a drawing says, and Loft drops](what-a-drawing-says-and-loft-drops.md)
- [What a folder rests on](what-a-folder-rests-on.md)
- [What a history left out](what-a-history-left-out.md)
- [What a server showed as it stopped serving](what-a-server-showed-as-it-stopped.md)
- [What a branch of shelved edits left out](what-a-shelf-left-out.md)
- [What an old folder cannot know](what-an-old-folder-cannot-know.md)
- [What backups and damage still hid](what-backups-and-damage-still-hid.md)
- [What fuzzing found](what-fuzzing-found.md)
- [What imports still kept quiet](what-imports-still-kept-quiet.md)
- [What leaked between layouts](what-leaked-between-layouts.md)
- [What lies on what](what-lies-on-what.md)
- [What only the provider or the browser knows](what-only-the-provider-knows.md)
- [A question, a run and a drag outlived their branch](what-outlived-its-branch.md)
- [What the editor showed or stored wrongly](what-the-editor-showed-wrongly.md)
- [What the operator's commands took on trust](what-the-operators-commands-took-on-trust.md)
- [What the simulator found in the server](what-the-simulator-found-in-the-server.md)
- [What undo could not know or say](what-undo-could-not-know.md)
- [Which shape came back](which-shape-came-back.md)
- [Who had seen what](who-had-seen-what.md)
- ["Who moved this?" listed other systems' changes](who-moved-a-large-selection.md)
- [Who somebody is at the provider](who-somebody-is-at-the-provider.md)
- [Whose value it is](whose-value-it-is.md)
- [Work that was lost while somebody was away](work-lost-while-away.md)
- [A take-back misjudged who had worked on a shape](work-on-a-returned-shape.md)
- [Work that had yet to arrive](work-that-had-yet-to-arrive.md)
