//! Finds cycles: every group must be a tree, and no group may depend on itself through what it only reads.

use rustc_hash::FxHashMap;

use crate::shapes::Attr;

/// A constraint reads `input` and may adjust `adjusts`.
struct Read {
    constraint: usize,
    input: Attr,
    adjusts: Attr,
}

#[derive(Default)]
pub struct Groups {
    /// A union-find forest over attributes.
    parents: Vec<Attr>,
    reads: Vec<Read>,
}

#[derive(Clone, Copy)]
enum Visit {
    /// On the current path, at this depth.
    Open(usize),
    Done,
}

impl Groups {
    /// Joins a constraint's adjustable attributes, and names two of them that were in one group already.
    pub fn add(
        &mut self,
        constraint: usize,
        adjustable: &[Attr],
        only_read: &[Attr],
    ) -> Result<(), (Attr, Attr)> {
        let mut seen = FxHashMap::default();
        for &attr in adjustable {
            if let Some(other) = seen.insert(self.root(attr), attr) {
                return Err((other, attr));
            }
        }
        let root = self.root(adjustable[0]);
        seen.into_keys().for_each(|other| self.parents[other] = root);
        self.reads.extend(only_read.iter().map(|&input| Read { constraint, input, adjusts: root }));
        Ok(())
    }

    /// Rings of groups that read each other, each as the constraints that do the reading. A search path
    /// yields one ring at most, so there is one at least if and only if some group depends on itself.
    pub fn dependency_rings(mut self) -> Vec<Vec<usize>> {
        let mut inputs: FxHashMap<Attr, Vec<(Attr, usize)>> = FxHashMap::default();
        let mut starts = Vec::new();
        for read in std::mem::take(&mut self.reads) {
            let (group, input) = (self.root(read.adjusts), self.root(read.input));
            inputs.entry(group).or_default().push((input, read.constraint));
            starts.push(group);
        }
        let mut visits = vec![None; self.parents.len()];
        let mut rings = Vec::new();
        for start in starts {
            if visits[start].is_some() {
                continue;
            }
            visits[start] = Some(Visit::Open(0));
            // Each group on the path, with the constraint through which it was reached.
            let mut path = vec![(start, 0)];
            while let Some(&(group, _)) = path.last() {
                let Some((input, constraint)) = inputs.get_mut(&group).and_then(Vec::pop) else {
                    visits[group] = Some(Visit::Done);
                    path.pop();
                    continue;
                };
                match visits[input] {
                    None => {
                        visits[input] = Some(Visit::Open(path.len()));
                        path.push((input, constraint));
                    }
                    Some(Visit::Open(depth)) => {
                        rings.push(path[depth + 1..].iter().map(|step| step.1).chain([constraint]).collect());
                        path.drain(..).for_each(|(group, _)| visits[group] = Some(Visit::Done));
                    }
                    Some(Visit::Done) => {}
                }
            }
        }
        rings
    }

    fn root(&mut self, mut attr: Attr) -> Attr {
        self.parents.extend(self.parents.len()..=attr);
        while self.parents[attr] != attr {
            self.parents[attr] = self.parents[self.parents[attr]];
            attr = self.parents[attr];
        }
        attr
    }
}
