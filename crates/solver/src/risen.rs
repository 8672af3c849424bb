//! Wishes that were refused and have risen. Most need no planning, since a body yields as one.
//!
//! Once any node of a body is taken, rigid constraints take all the rest, but for those whose definitions have had their
//! turn. So a wish that outranks the body's definitions shuts out every weaker wish there. If it outranks the body's source
//! too, it takes that one's place, and all else is as if the source had risen.

use std::collections::VecDeque;

use crate::anticipate::FETCHED;
use crate::graph::PASSIVE;
use crate::slab::NONE;
use crate::{Attr, Priority, Rank, Solver};

/// Further wishes touch their parts, so that a solver which is not solved does not grow.
pub(crate) const MOST_RISEN: usize = 1 << 16;

/// The newest definitions, each with its follower. Some may have been removed.
#[derive(Clone, Default, serde::Serialize, serde::Deserialize)]
pub(crate) struct Newest {
    /// Oldest first.
    listed: VecDeque<(Priority, u32)>,
    /// No other definition is newer.
    rest: Priority,
}

impl Newest {
    #[inline]
    pub fn pass_over(&mut self, definition: Priority) {
        self.rest = self.rest.max(definition);
    }

    pub fn list(&mut self, definition: Priority, follower: u32, most: usize) {
        let newer = self.listed.iter().rev().take_while(|it| it.0 > definition).count();
        self.listed.insert(self.listed.len() - newer, (definition, follower));
        if self.listed.len() > most {
            self.listed.pop_front().into_iter().for_each(|(oldest, _)| self.pass_over(oldest));
        }
    }
}

impl Solver {
    /// Brings into the cache what writing some attributes reads, one step for all at a time. It changes nothing.
    pub fn fetch_wishes(&self, attrs: &[Attr]) {
        for attrs in attrs.chunks(FETCHED) {
            if !attrs.iter().all(|attr| attr.is_cell()) {
                let data = attrs.iter().filter(|attr| !attr.is_cell());
                self.columns().fetch(data.map(|attr| (attr.0, crate::Column(attr.1))));
            }
            self.fetch_cells(attrs.iter().copied().filter(|attr| attr.is_cell()));
        }
    }

    /// Goes through some items, and [fetches](Self::fetch_wishes) their attributes a little ahead.
    pub fn fetching<'a, T>(
        &self,
        items: &'a [T],
        attr: impl Fn(&T) -> Option<Attr>,
    ) -> impl Iterator<Item = &'a T> {
        items.chunks(FETCHED).flat_map(move |some| {
            if some.len() >= FETCHED / 8 {
                self.fetch_wishes(&smallvec::SmallVec::<[_; FETCHED]>::from_iter(
                    some.iter().filter_map(&attr),
                ));
            }
            some
        })
    }

    /// Plans the risen wishes, or touches the parts that must. Plan those next, before anything else changes.
    #[inline]
    pub(crate) fn weigh_risen(&mut self) {
        if self.groups.parts.risen.is_empty() {
            return;
        }
        let mut risen = std::mem::take(&mut self.groups.parts.risen);
        risen.retain_mut(|(body, node)| {
            *body = self.graph.nodes[*node].body;
            self.graph.nodes[*node].part != PASSIVE
        });
        risen.sort_unstable_by_key(|&(body, _)| body);
        let (mut done, mut fetched, mut contending) = (0, FETCHED, smallvec::SmallVec::<[_; 4]>::new());
        for rivals in risen.chunk_by(|a, b| a.0 == b.0) {
            done += rivals.len();
            if let Some(coming) = risen.get(fetched..done + FETCHED).filter(|_| fetched < done) {
                self.fetch_wishes_of(coming.iter().map(|&(_, node)| node));
                self.fetch_wishes_of(coming.iter().map(|&(body, _)| self.bodies.slab[body].entry));
                fetched += coming.len();
            }
            let (body, nodes) = (rivals[0].0, rivals.iter().map(|&(_, node)| node));
            let wish = nodes.clone().map(|node| self.graph.wish(node)).max().expect("there is one");
            let best = wish.node().expect("it is no definition");
            if !self.outranks_definitions(wish.rank, body) {
                nodes.for_each(|node| self.groups.parts.touch(&self.graph, node));
            } else if self.bodies.slab[body].driver != NONE
                || !self.groups.parts.is_at_rest(&self.graph, best)
            {
                contending.push(wish);
            } else if wish > self.graph.wish(self.bodies.slab[body].entry) {
                self.make_source(best);
            }
        }
        if !contending.is_empty() {
            self.contend(&mut contending);
        }
        risen.clear();
        self.groups.parts.risen = risen;
    }

    /// At least the bodies with a definition from a priority on, if that is known.
    pub(crate) fn bodies_defined_since(&self, priority: Priority) -> Option<smallvec::SmallVec<[u32; 16]>> {
        let newer = self.newest.listed.iter().rev().take_while(|it| it.0 >= priority);
        (priority > self.newest.rest).then(|| newer.map(|it| self.graph.nodes[it.1].body).collect())
    }

    /// Whether a rank is known to be above every definition in a body.
    pub(crate) fn outranks_definitions(&self, rank: Rank, body: u32) -> bool {
        let mut newer = self.newest.listed.iter().rev().take_while(|it| it.0 >= rank.wish);
        rank.wish > self.newest.rest && newer.all(|&(_, follower)| self.graph.nodes[follower].body != body)
    }
}
