# A slope that came late

**Found by** a tester, with `papers-slope-that-arrives-after-the-upgrade-stretches`.

**How it showed.** A slope from a 0.4.0 folder, delivered after the upgrade, stretched a pipe from 4,000 mm to 6,000.

**Cause.** Servers stopped looking once they had found none.

**Fix.** The arbiter keeps looking, and tries again whenever the old slopes or the freezes change. Until its next look, the slope behaves as in 0.4.0.

**Test.** Only the script, which needs 0.4.0. The two in `cluster/slopes.rs` cover the loop.

**Cost.** A look each second, and less often where that would take over 0.5% of the live thread.
