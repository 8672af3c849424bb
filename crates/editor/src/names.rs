//! Ids for new shapes and constraints. Each ends in a tag of its editor's own, so that people who work at the
//! same time do not choose the same one.

use loft_layout::Layout;
use rustc_hash::FxHashMap;

#[derive(Clone)]
pub struct Names {
    tag: String,
    counts: FxHashMap<&'static str, u64>,
}

impl Names {
    pub fn new(seed: u64) -> Self {
        let letter = |place| char::from(b'a' + (seed / 26u64.pow(place) % 26) as u8);
        Self { tag: (0..4).map(letter).collect(), counts: FxHashMap::default() }
    }

    pub fn fresh(&mut self, layout: &Layout, prefix: &'static str) -> String {
        let count = self.counts.entry(prefix).or_default();
        loop {
            *count += 1;
            let name = format!("{prefix}{count}_{}", self.tag);
            if layout.shape(&name).is_none()
                && layout.constraint(&name).is_none()
                && layout.check(&name).is_none()
            {
                return name;
            }
        }
    }
}
