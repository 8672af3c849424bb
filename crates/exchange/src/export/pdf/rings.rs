//! Closing the rings of a picture that is not to scale, such as a bypass.
//!
//! The arms round a ring keep their directions, and are stretched or shrunk as little as will close it.

use crate::export::symbols::Point;

const SWEEPS: usize = 400;
/// A ring that is nearly edge on to an axis of the paper is closed along that already.
const EDGE_ON: f64 = 1e-4;

/// From a component's middle to one of its ports.
#[derive(Clone, Copy)]
pub struct Arm {
    /// On the paper, for a length of one.
    pub way: Point,
    /// As it is drawn.
    pub length: f64,
    /// The least that it may be drawn with.
    pub least: f64,
    /// In space. With these lengths every ring closes.
    pub true_length: f64,
    /// How readily it changes.
    pub give: f64,
}

/// Each ring has the places of its arms, with 1 for those that it follows outwards and -1 for the others.
pub fn close(arms: &mut [Arm], rings: &[Vec<(usize, f64)>]) {
    for (ring, axis) in (0..SWEEPS).flat_map(|_| rings).flat_map(|ring| [(ring, 0), (ring, 1)]) {
        let sum = |term: &dyn Fn(Arm, f64) -> f64| {
            ring.iter().map(|&(at, sign)| term(arms[at], sign * arms[at].way[axis])).sum::<f64>()
        };
        let (miss, stiffness) = (sum(&|arm, way| arm.length * way), sum(&|arm, way| arm.give * way * way));
        for &(at, sign) in ring.iter().filter(|_| stiffness > EDGE_ON) {
            arms[at].length -= arms[at].give * sign * arms[at].way[axis] * miss / stiffness;
        }
    }
    // Any multiple of the true lengths can be added, and no ring opens.
    let mut members = Vec::from_iter(rings.iter().flatten().map(|it| it.0));
    members.sort_unstable();
    members.dedup();
    let lacks = members.iter().map(|&at| (arms[at].least - arms[at].length) / arms[at].true_length.max(1.0));
    let share = lacks.fold(0.0, f64::max);
    members.into_iter().for_each(|at| arms[at].length += share * arms[at].true_length);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_ring_closes_with_no_arm_turned_back() {
        // Twenty short arms against one that is drawn far shorter than all of them, and a slant.
        let arm = |way, length, true_length| Arm { way, length, least: 3.0, true_length, give: 1.0 };
        let mut arms = vec![arm([1.0, 0.0], 4.0, 200.0); 20];
        arms[0] = arm([1.0, 0.0], 400.0, 200.0);
        arms.extend([arm([0.0, 1.0], 9.0, 3000.0), arm([0.8, 0.6], 9.0, 5000.0)]);
        let ring = Vec::from_iter((0..21).map(|at| (at, 1.0)).chain([(21, -1.0)]));
        close(&mut arms, std::slice::from_ref(&ring));
        for axis in 0..2 {
            let miss: f64 = ring.iter().map(|&(at, sign)| sign * arms[at].way[axis] * arms[at].length).sum();
            assert!(miss.abs() < 0.01, "{miss}");
        }
        assert!(arms.iter().all(|it| it.length > 2.99));
    }
}
