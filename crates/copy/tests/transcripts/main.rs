//! Scenarios for one copy. The test plays the servers, and checks the transcript of what the copy does.

mod aside;
mod branches;
mod clocks;
mod deposits;
mod failover;
mod held;
mod journal;
mod losses;
mod patches;
mod reload;
mod saving;
mod script;
mod settlement;
mod sides;
mod slices;
mod slow_lines;
mod stored;
mod twins;
