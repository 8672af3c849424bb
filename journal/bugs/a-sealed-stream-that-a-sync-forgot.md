# A sealed stream that a sync forgot

**Found by** the model tester `break`, by reading. It has not been seen on real processes.

**Cause.** A `sync` waits for what two answers have in common. A peer's answer leaves out sealed streams, for which its rulings stand. If a later answer had fewer rulings, those replaced them, and
nothing stood for the stream. So the `sync` could end without its last saved batches.

**Fix.** The greater count of rulings is kept.

**Test.** `an_answer_from_before_a_seal_does_not_drop_the_sealed_stream`.
