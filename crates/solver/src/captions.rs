//! Computed texts that follow a text which is being typed, without being computed again.
//!
//! What slots are to numbers, *shared* texts are to these. A *caption* is something fixed, with holes where shared texts go. So
//! a key replaces one string, and every caption keeps its raw value. It is put together when it is read, at the cost of its length.

use std::collections::BTreeMap;
use std::sync::{Mutex, OnceLock, PoisonError};

use smallvec::SmallVec;

use crate::{MAX_TEXT_BYTES, Slab};

/// A text that would have more is computed in full.
const MOST_HOLES: usize = 8;

#[derive(Clone, Default, serde::Serialize, serde::Deserialize)]
struct Shared {
    text: String,
    /// The node whose text it is.
    node: u32,
    /// How many holes it fills.
    holes: u32,
    /// Some value was worked out from it as it is now, so it cannot be replaced.
    is_copied: bool,
}

/// A text with holes, each with its place in bytes and its shared text.
#[derive(Clone, Default, PartialEq, serde::Serialize, serde::Deserialize)]
pub(crate) struct Pattern {
    pub fixed: String,
    pub holes: SmallVec<[(u32, u32); 2]>,
}

#[derive(Default, serde::Serialize, serde::Deserialize)]
struct Caption {
    pattern: Pattern,
    holders: u32,
    #[serde(skip)]
    whole: OnceLock<Box<str>>,
}

impl Clone for Caption {
    fn clone(&self) -> Self {
        Self { pattern: self.pattern.clone(), holders: self.holders, whole: OnceLock::new() }
    }
}

/// Attributes that count alike towards the size, whatever is typed.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize)]
struct Class {
    shared: SmallVec<[u32; 2]>,
    fixed_bytes: usize,
    wished_bytes: usize,
}

#[derive(Default, serde::Serialize, serde::Deserialize)]
pub(crate) struct Captions {
    captions: Slab<Caption>,
    shared: Slab<Shared>,
    /// How many attributes each class has, under each of its shared texts.
    classes: BTreeMap<(u32, Class), usize>,
    /// The captions that have been put together since a text was last replaced.
    #[serde(skip)]
    read: Mutex<Vec<u32>>,
}

impl Clone for Captions {
    fn clone(&self) -> Self {
        let (captions, shared, classes) = (self.captions.clone(), self.shared.clone(), self.classes.clone());
        Self { captions, shared, classes, read: Mutex::default() }
    }
}

/// What replacing a shared text has done.
#[derive(Default)]
pub(crate) struct Replaced {
    pub attributes: usize,
    pub growth_bytes: isize,
}

impl Captions {
    pub fn get(&self, caption: u32) -> &str {
        let Caption { pattern, whole, .. } = &self.captions[caption];
        whole.get_or_init(|| {
            self.read.lock().unwrap_or_else(PoisonError::into_inner).push(caption);
            let (mut text, mut done) = (String::with_capacity(self.bytes(pattern)), 0);
            for &(place, shared) in &pattern.holes {
                text.extend([&pattern.fixed[done..place as usize], &self.shared[shared].text]);
                done = place as usize;
            }
            (text + &pattern.fixed[done..]).into()
        })
    }

    pub fn pattern(&self, caption: u32) -> &Pattern {
        &self.captions[caption].pattern
    }

    pub fn bytes(&self, pattern: &Pattern) -> usize {
        pattern.fixed.len() + pattern.holes.iter().map(|hole| self.shared[hole.1].text.len()).sum::<usize>()
    }

    /// A caption that is all a new shared text.
    pub fn share(&mut self, text: String, node: u32) -> u32 {
        let shared = self.shared.insert(Shared { text, node, ..Shared::default() });
        self.add(Pattern { fixed: String::new(), holes: [(0, shared)].into_iter().collect() })
            .expect("a text fits")
    }

    /// A new caption, which some attribute must show next. `None` if it must be computed in full instead.
    pub fn add(&mut self, mut pattern: Pattern) -> Option<u32> {
        if pattern.holes.len() > MOST_HOLES || self.bytes(&pattern) > MAX_TEXT_BYTES {
            pattern.holes.iter().for_each(|hole| self.shared[hole.1].is_copied = true);
            return None;
        }
        pattern.holes.iter().for_each(|hole| self.shared[hole.1].holes += 1);
        pattern.fixed.shrink_to_fit();
        Some(self.captions.insert(Caption { pattern, ..Caption::default() }))
    }

    /// The shared text that a caption is nothing but, if its node passes a test. It then belongs to `node`.
    pub fn take_over(&mut self, caption: u32, node: u32, is_ours: impl Fn(u32) -> bool) -> Option<u32> {
        let Pattern { fixed, holes } = self.pattern(caption);
        let shared = (fixed.is_empty() && holes.len() == 1).then(|| holes[0].1)?;
        is_ours(self.shared[shared].node).then(|| self.shared[shared].node = node).and(Some(shared))
    }

    /// Replaces a shared text, unless that would change a raw value.
    pub fn replace(&mut self, shared: u32, text: &str) -> Option<Replaced> {
        (!self.shared[shared].is_copied).then_some(())?;
        let mut replaced = Replaced::default();
        for ((_, class), &count) in
            self.classes.range((shared, Class::default())..(shared + 1, Class::default()))
        {
            let [before, after] = [self.shared[shared].text.len(), text.len()].map(|own| {
                let bytes = |&it: &u32| if it == shared { own } else { self.shared[it].text.len() };
                class.fixed_bytes + class.shared.iter().map(bytes).sum::<usize>()
            });
            (after <= MAX_TEXT_BYTES).then_some(())?;
            let [before, after] =
                [before, after].map(|bytes| bytes.saturating_sub(class.wished_bytes) as isize);
            replaced.growth_bytes =
                replaced.growth_bytes.checked_add((after - before).checked_mul(count as isize)?)?;
            replaced.attributes += count;
        }
        text.clone_into(&mut self.shared[shared].text);
        self.forget_read();
        Some(replaced)
    }

    fn forget_read(&mut self) {
        for caption in self.read.get_mut().unwrap_or_else(PoisonError::into_inner).drain(..) {
            self.captions[caption].whole.take();
        }
    }

    /// The entries in `classes` of an attribute that shows a caption.
    fn keys(&self, caption: u32, wished_bytes: usize) -> impl Iterator<Item = (u32, Class)> + use<> {
        let Pattern { fixed, holes } = self.pattern(caption);
        let mut shared = SmallVec::<[u32; 2]>::from_iter(holes.iter().map(|hole| hole.1));
        shared.sort_unstable();
        let class = Class { shared: shared.clone(), fixed_bytes: fixed.len(), wished_bytes };
        shared.dedup();
        shared.into_iter().map(move |shared| (shared, class.clone()))
    }

    /// Counts an attribute that shows a caption, and whose wishes have so many bytes.
    pub fn hold(&mut self, caption: u32, wished_bytes: usize) {
        self.keys(caption, wished_bytes).for_each(|key| *self.classes.entry(key).or_default() += 1);
        self.captions[caption].holders += 1;
    }

    /// The opposite. A caption goes with its last attribute.
    pub fn release(&mut self, caption: u32, wished_bytes: usize) {
        for key in self.keys(caption, wished_bytes) {
            let count = self.classes.get_mut(&key).expect("the attribute was counted");
            *count -= 1;
            if *count == 0 {
                self.classes.remove(&key);
            }
        }
        self.captions[caption].holders -= 1;
        self.drop_if_unheld(caption);
    }

    pub fn drop_if_unheld(&mut self, caption: u32) {
        if self.captions[caption].holders > 0 {
            return;
        }
        if self.captions[caption].whole.get().is_some() {
            self.forget_read();
        }
        self.captions.remove(caption);
        for (_, shared) in std::mem::take(&mut self.captions[caption]).pattern.holes {
            self.shared[shared].holes -= 1;
            if self.shared[shared].holes == 0 {
                self.shared[shared] = Shared::default();
                self.shared.remove(shared);
            }
        }
    }
}
