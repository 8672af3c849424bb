//! The list of attached terms at each attribute.
//!
//! A list is linked one way, since nearly all are a few terms long. The first time that a term is taken from deep in
//! a long one, each term's predecessor is noted, so that emptying a hub takes time in proportion to its size. The
//! terms that are noted are always the last of their list.
//!
//! Terms that only read go behind the adjustable ones, so that a walk over a group need not pass thousands of readers.

use crate::Attr;
use crate::graph::{Graph, ONLY_READS, PASSIVE};
use crate::slab::NONE;

/// Where a list starts.
#[derive(Clone, Copy)]
enum Head {
    Node(u32),
    Passive(Attr),
}

impl Graph {
    #[inline]
    fn list_from(&self, first: u32) -> impl Iterator<Item = u32> + '_ {
        let mut next = first;
        std::iter::from_fn(move || {
            let term = (next != NONE).then_some(next)?;
            next = self.terms[term].next;
            Some(term)
        })
    }

    /// Whether no adjustable term is left in a list, from one term on, which may be `NONE`.
    #[inline(always)]
    fn only_reads_from(&self, term: u32) -> bool {
        term == NONE || self.terms[term].target & ONLY_READS != 0
    }

    /// The attached terms at a node, each with its constraint.
    #[inline]
    pub fn terms_at(&self, node: u32) -> impl Iterator<Item = (u32, u32)> + '_ {
        self.list_from(self.nodes[node].first_term).map(|term| (term, self.constraint_of(term)))
    }

    /// The same, or those of a passive attribute if the node stands for that.
    pub fn terms_at_or(&self, node: u32, passive: Attr) -> impl Iterator<Item = (u32, u32)> + '_ {
        let head = if node == PASSIVE { Head::Passive(passive) } else { Head::Node(node) };
        self.list_from(self.first_at(head)).map(|term| (term, self.constraint_of(term)))
    }

    /// The constraints that may compute a node.
    #[inline]
    pub fn adjusters(&self, node: u32) -> impl Iterator<Item = u32> + '_ {
        let mut next = self.nodes[node].first_term;
        std::iter::from_fn(
            #[inline(always)]
            move || {
                while !self.only_reads_from(next) {
                    let term = next;
                    next = self.terms[term].next;
                    if self.is_adjustable(term) {
                        return Some(self.constraint_of(term));
                    }
                }
                None
            },
        )
    }

    /// The active constraints that name an attribute.
    #[inline]
    pub fn constraints_at(&self, attr: Attr) -> impl Iterator<Item = u32> + '_ {
        self.list_from(self.first_at(self.head_of(attr))).map(|term| self.constraint_of(term))
    }

    /// Attaches the constraint's next term.
    #[inline]
    pub fn attach_term(&mut self, constraint: u32) {
        let (term, head) = self.term_and_head(constraint, self.constraints[constraint].attached);
        self.constraints[constraint].attached += 1;
        let first = self.first_at(head);
        if !self.is_adjustable(term) {
            self.terms[term].target |= ONLY_READS;
            if matches!(head, Head::Node(_)) && !self.only_reads_from(first) {
                // A node with more is a junction, whose list no walk reads.
                let ahead = self.list_from(first).take(2 * usize::from(self.tuning.part_edges));
                let last = ahead
                    .take_while(|&it| self.is_adjustable(it))
                    .find(|&it| self.only_reads_from(self.terms[it].next));
                match last {
                    Some(last) => return self.insert_after(last, term),
                    None => self.terms[term].target &= !ONLY_READS,
                }
            }
        }
        self.terms[term].next = first;
        self.set_first(head, term);
    }

    #[inline]
    fn insert_after(&mut self, previous: u32, term: u32) {
        let next = std::mem::replace(&mut self.terms[previous].next, term);
        self.terms[term].next = next;
        if !self.previous.is_empty() {
            self.previous.get_mut(&next).into_iter().for_each(|noted| *noted = term);
            if self.previous.contains_key(&previous) {
                self.previous.insert(term, previous);
            }
        }
    }

    /// Detaches the constraint's last attached term.
    pub fn detach_term(&mut self, constraint: u32) {
        self.constraints[constraint].attached -= 1;
        let (term, head) = self.term_and_head(constraint, self.constraints[constraint].attached);
        let (previous, next) = (self.take_previous(self.first_at(head), term), self.terms[term].next);
        if previous == NONE {
            self.set_first(head, next);
            self.previous.remove(&next);
        } else {
            self.terms[previous].next = next;
            self.previous.get_mut(&next).into_iter().for_each(|noted| *noted = previous);
        }
    }

    fn take_previous(&mut self, first: u32, term: u32) -> u32 {
        if term == first {
            return NONE;
        }
        if let Some(previous) = self.previous.remove(&term) {
            return previous;
        }
        if let Some(near) =
            self.list_from(first).take(self.tuning.longest_search).find(|&it| self.terms[it].next == term)
        {
            return near;
        }
        let mut at = first;
        while self.terms[at].next != NONE && self.previous.insert(self.terms[at].next, at).is_none() {
            at = self.terms[at].next;
        }
        self.previous.remove(&term).expect("the term is in its list")
    }

    #[inline]
    fn term_and_head(&self, constraint: u32, index: u8) -> (u32, Head) {
        let term = self.constraints[constraint].first_term + u32::from(index);
        (term, self.terms[term].read().map_or(Head::Node(self.terms[term].target), |attr| self.head_of(attr)))
    }

    #[inline]
    fn head_of(&self, attr: Attr) -> Head {
        self.attributes.node(attr).map_or(Head::Passive(attr), Head::Node)
    }

    #[inline]
    fn first_at(&self, head: Head) -> u32 {
        match head {
            Head::Node(node) => self.nodes[node].first_term,
            Head::Passive(attr) => self.attributes.first_term(attr),
        }
    }

    #[inline]
    fn set_first(&mut self, head: Head, term: u32) {
        match head {
            Head::Node(node) => self.nodes[node].first_term = term,
            Head::Passive(attr) => self.attributes.set_first_term(attr, term),
        }
    }
}
