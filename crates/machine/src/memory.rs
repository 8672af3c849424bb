//! Keeping one layout from taking the memory that its machine's others need.
//!
//! A child may have whatever the others leave. Linux would act only after minutes of paging, through which all of them stall.

use std::sync::Arc;
use std::time::Duration;

use crate::Machine;
use crate::usage::{capacity, resident_mib};

const INTERVAL: Duration = Duration::from_millis(250);
/// The rest is for the kernel and the programs' own pages. The planner moves servers away well before this.
const MOST_PERCENT: u64 = 94;

/// Ends the largest child whenever they take too much together. It starts again, and is replaced if that goes on.
pub async fn keep_within_bounds(machine: Arc<Machine>) {
    let mut children = machine.children.subscribe();
    while let Ok(all) = children.wait_for(|all| all.len() > 1).await.map(|all| all.clone()) {
        let sizes = all.values().filter_map(|child| Some((child, resident_mib(child.pid)?)));
        if let Some(child) = outgrown(sizes.collect(), capacity().memory_mib) {
            child.outgrown.notify_one();
        }
        tokio::time::sleep(INTERVAL).await;
    }
}

fn outgrown<T>(sizes_mib: Vec<(T, u32)>, capacity_mib: u32) -> Option<T> {
    let all_mib: u64 = sizes_mib.iter().map(|&(_, size_mib)| u64::from(size_mib)).sum();
    let percent = (100 * all_mib).checked_div(capacity_mib.into())?;
    let is_crowded = sizes_mib.len() > 1 && percent >= MOST_PERCENT;
    sizes_mib.into_iter().max_by_key(|&(_, size_mib)| size_mib).filter(|_| is_crowded).map(|(child, _)| child)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_largest_is_ended_only_when_it_crowds_out_another() {
        assert_eq!(outgrown(vec![("a", 100), ("b", 800)], 1_000), None);
        assert_eq!(outgrown(vec![("a", 100), ("b", 800), ("c", 50)], 1_000), Some("b"));
        assert_eq!(outgrown(vec![("b", 990)], 1_000), None);
    }
}
