# What is written once, and what only looks alike

**Problem.** The copy changed state by setting flags, several things were written two to four times, and some stored forms leaked into working types.
It showed in use: one new rule about silent connections had to be added to both the copy and the relay, and the simulator's list of planted faults had drifted from their enum.

## The copy's states

One enum replaces five fields: `Empty`, `Stored`, `Following`, and `Stale` with one of ten named reasons. Becoming stale returns the failure that ends the connections, so neither can be done without the other.
Parting from a twin stays a second, small enum. A copy can become stale while it waits to part, and must still be waiting afterwards, so one enum would have been the product of both.

Debug builds assert the invariants after every `advance`. They look only at the ends of the queue, since a sum over it would make tests with many unsaved edits quadratic.
The first try said that the vector covers the one before, and 323 of 400 seeds failed. The assertion was wrong: a ruling's seal takes a stream off the list. The others held at once.

## Merged

| what | how |
|---|---|
| The editor's calls | One entry has a call's arguments, its answer's type and its work, so the compiler checks the answer. A test writes `calls.ts` by ts-rs. The file is committed and the derives are only for tests, so neither the WebAssembly nor a type check waits for it |
| A connection to a node | `Uplink`, with the rules for a pair, serves copies and relays |
| Reading a journal's entries | `take_entry`, for the client's journal, the history's and the stored copy |
| A cluster of real processes in Rust tests | `LocalCluster` |
| Stored forms | A ruling's reserved writer and missing list, and a last edit's packed print, exist only where bytes are read and written. A list that was cut short used to read as empty, and is now an error |

## Left apart

| what | why |
|---|---|
| Writing and recovering journals | Their headers are stored data, and each treats damage differently for a reason. The client refuses it, since nobody else has the edits. The history cuts there and fetches the rest. A server's log proves by position what was synced. The browser's store frames its own entries |
| Three hashes of an edit | `wire::print` is stored in ledgers, and covers 64 KiB. `Edit::print` covers decoded ops, and gives a twin's shapes their identities. Changing either changes stored data. The server's check for duplicates must cover the whole edit with 128 bits, so neither would do for it |
| The copy's and the relay's syncs and unsaved edits | A copy orders its syncs by its tickets, and journals and judges its edits. A relay merges many copies' syncs, and only holds their edits |
| Clusters in the browser tests and the fault scripts | They are in other languages |
| The simulator's cluster and the scenarios' | Scenarios script their copies by hand, also to do what no real one would |
| A founder's backup or release | It is fetched by HTTP before the layout has a server, and servers fetch only from peers of one layout |
| The marks among a layout's rejections | How far rejections are forgotten is still kept as a rejection of the reserved writer. Snapshots and patches carry it with the others, and each would need a case of its own |
