//! The least that it can cost to store every value of a rigid group after a drag step.

use std::hint::black_box;

use anyhow::{Result, ensure};
use measure::{quantile, timed};

use crate::problem::Problem;
use crate::traffic::{Edit, answers, fingerprint};

/// The median seconds of a loop that adds a gap to each attribute's leader, and of one that adds a constant to each.
pub fn floors(problem: &Problem, steps: usize) -> Result<[f64; 2]> {
    let edits: Vec<_> = (0..steps as i64).map(|value| Edit::Write { attribute: 0, value }).collect();
    let tape: Vec<(u32, i64)> = problem.links.iter().map(|link| (link.ends[1].0, link.gap)).collect();
    let (mut gathered, mut added) = (problem.values.clone(), problem.values.clone());
    gather(&mut added, &tape, 0);
    let (mut gathers, mut adds) = (Vec::new(), Vec::new());
    for (answer, value) in answers(problem, &edits).into_iter().zip(0..) {
        gathers.push(timed(|| gather(black_box(&mut gathered), &tape, value)).1);
        let shift = value - added[0];
        adds.push(timed(|| black_box(&mut added).iter_mut().for_each(|each| *each += shift)).1);
        ensure!(gathered == added && fingerprint(added.iter().copied()) == answer, "a flat loop is wrong");
    }
    Ok([quantile(&gathers, 0.5), quantile(&adds, 0.5)])
}

fn gather(values: &mut [i64], tape: &[(u32, i64)], root: i64) {
    values[0] = root;
    for (index, &(leader, gap)) in tape.iter().enumerate() {
        values[index + 1] = values[leader as usize] + gap;
    }
}
