//! Taking no token, after a start or a pause, until the mirror has what it missed or that has been tried for long enough.

use std::sync::Arc;
use std::time::{Duration, Instant};

use loft_server::{BRIEFING_US, LAPSE_US};
use tokio::time::{sleep, timeout};

use crate::Machine;

const LAPSE: Duration = Duration::from_micros(LAPSE_US);
const VOUCHING_INTERVAL: Duration = Duration::from_millis(250);
const RETRY_DELAY: Duration = Duration::from_millis(50);

pub async fn keep_vouching(machine: Arc<Machine>) {
    loop {
        _ = timeout(Duration::from_micros(BRIEFING_US), catch_up(&machine)).await;
        machine.set_briefed(true);
        let mut vouched = Instant::now();
        while vouched.elapsed() < LAPSE {
            vouched = Instant::now();
            machine.gate.certainty().vouch(LAPSE);
            sleep(VOUCHING_INTERVAL).await;
        }
        machine.set_briefed(false);
    }
}

async fn catch_up(machine: &Machine) {
    let Some(resident) = &machine.resident else {
        while !machine.confirm().await {
            sleep(5 * RETRY_DELAY).await;
        }
        return;
    };
    while !resident.gate().certainty().is_sure() {
        sleep(RETRY_DELAY).await;
    }
    resident.register().read().iter().for_each(|register| machine.take_register(register));
}
