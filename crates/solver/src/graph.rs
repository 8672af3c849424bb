//! The graph of attributes and constraints, in flat arrays.
//!
//! - An attribute has a *node* once some constraint may compute it. One that is only read is *passive*, and its
//!   value is its wish.
//! - A constraint's terms are a run, the adjustable ones first. The run's number is the constraint's handle.
//! - Its first `attached` terms are each in the list of their attribute. An active constraint has all its terms
//!   attached, and an inactive one none.

use std::ops::Range;

use rustc_hash::FxHashMap;

use crate::cells::Attributes;
use crate::pile::{HANDLE, Pile};
use crate::runs::Runs;
use crate::slab::NONE;
use crate::{Attr, Priority, Slab, Stamp, Stamps, Tuning};

/// The node, group, part and body that stand for every passive attribute.
///
/// Nodes that wait to be planned for the first time are in this body too.
pub(crate) const PASSIVE: u32 = 0;

/// A node's flags: it is locked, or one of two walks in progress has reached it.
pub(crate) const LOCKED: u32 = 1 << 31;
pub(crate) const MARKS: [u32; 2] = [1 << 30, 1 << 29];

#[derive(Clone, serde::Serialize, serde::Deserialize)]
#[repr(Rust, packed(4))]
pub(crate) struct Node {
    /// The node's value, less the base of its body.
    pub offset: i64,
    pub body: u32,
    /// Its attribute, below its flags.
    pub tag: u32,
    pub first_term: u32,
    /// The part of its group. `PASSIVE` in a free slot too.
    pub part: u32,
    /// The rigid constraint that leads towards the root of the body.
    pub up: u32,
}

impl Node {
    #[inline]
    fn new(attr: Attr, value: i64, first_term: u32) -> Self {
        Self { offset: value, body: PASSIVE, tag: attr.0, first_term, part: PASSIVE, up: NONE }
    }

    #[inline]
    pub fn attr(&self) -> Attr {
        Attr::of_cell(self.tag & HANDLE)
    }
}

const READ: u32 = 1 << 31;
/// On a term that is read: so are all that follow it in its list.
pub(crate) const ONLY_READS: u32 = 1 << 30;

#[derive(Clone, serde::Serialize, serde::Deserialize)]
pub(crate) struct Term {
    /// The node of an adjustable term. Any other has its attribute here, below two flags.
    pub target: u32,
    pub next: u32,
}

impl Term {
    /// Its attribute, if it is only read.
    #[inline]
    pub fn read(&self) -> Option<Attr> {
        (self.target & READ != 0).then_some(Attr::of_cell(self.target & HANDLE))
    }
}

const RIGID: u32 = 1 << 31;
/// Two bits hold 0 if it locks nothing, and otherwise one more than the term that it locks, up to `LATER_LOCK`.
const LOCK_SHIFT: u32 = 29;
const LATER_LOCK: u32 = 3;
/// In place of a gap that does not fit in 32 bits.
const WIDE_GAP: i32 = i32::MIN;

#[derive(Clone, serde::Serialize, serde::Deserialize)]
pub(crate) struct Constraint {
    defined: Stamp,
    gap: i32,
    /// Its relation, below the `RIGID` flag and its lock.
    tag: u32,
    pub first_term: u32,
    /// The place of its live [line](crate::lines), or `NONE`.
    pub line: u32,
    pub terms: u8,
    pub adjustable: u8,
    pub attached: u8,
    /// The term that it computes. If it is rigid, its body's entry decides instead.
    pub output: u8,
}

impl Constraint {
    #[inline]
    pub fn leading(&self, count: u8) -> Range<u32> {
        self.first_term..self.first_term + u32::from(count)
    }

    #[inline]
    pub fn relation(&self) -> u32 {
        self.tag & HANDLE
    }

    #[inline]
    pub fn has_line(&self) -> bool {
        self.line != NONE
    }

    /// Whether it holds a body together. Planning decides this, among the constraints that could.
    #[inline]
    pub fn is_rigid(&self) -> bool {
        self.tag & RIGID != 0
    }

    #[inline]
    pub fn set_rigid(&mut self, rigid: bool) {
        self.tag = self.tag & !RIGID | if rigid { RIGID } else { 0 };
    }
}

#[derive(Clone)]
pub(crate) struct Graph {
    pub attributes: Attributes,
    pub nodes: Slab<Node>,
    pub terms: Runs<Term>,
    pub constraints: Pile<Constraint>,
    /// The term before each of some terms: see `lists`.
    pub previous: FxHashMap<u32, u32>,
    pub tuning: Tuning,
    stamps: Stamps,
    wide_gaps: FxHashMap<u32, i64>,
    later_locks: FxHashMap<u32, u8>,
}

crate::in_pieces! {
    Graph: attributes; nodes, terms, constraints, previous, tuning, stamps, wide_gaps, later_locks
}

impl Default for Graph {
    fn default() -> Self {
        let (attributes, mut nodes, terms, constraints, previous, stamps, wide_gaps, later_locks) =
            Default::default();
        Slab::insert(&mut nodes, Node::new(Attr::of_cell(0), 0, NONE));
        let tuning = Tuning::current();
        Self { attributes, nodes, terms, constraints, previous, tuning, stamps, wide_gaps, later_locks }
    }
}

impl Graph {
    /// Gives a passive attribute a node, in no group or body yet.
    #[inline]
    pub fn add_node(&mut self, attr: Attr, value: i64) -> u32 {
        let node = self.nodes.insert(Node::new(attr, value, self.attributes.first_term(attr)));
        self.attributes.set_node(attr, node);
        node
    }

    /// Makes every constraint inactive and every node new, whatever state the lists are in.
    pub fn detach_all(&mut self) {
        (self.previous, self.later_locks) = Default::default();
        for handle in 0..self.constraints.len() {
            let constraint = &mut self.constraints[handle];
            (constraint.tag, constraint.attached, constraint.output) = (constraint.relation(), 0, 0);
            constraint.line = NONE;
        }
        for attr in (0..self.attributes.slots()).map(Attr::of_cell) {
            match self.attributes.node(attr) {
                Some(node) => self.nodes[node] = Node::new(attr, self.attributes.wished(attr), NONE),
                None => self.attributes.set_first_term(attr, NONE),
            }
        }
    }

    /// Stores an inactive constraint. The first `adjustable` of its attributes must have nodes.
    #[inline]
    pub fn add_constraint(
        &mut self,
        priority: Priority,
        relation: u32,
        gap: i64,
        attrs: &[Attr],
        adjustable: usize,
    ) -> u32 {
        let target = |(index, &attr): (usize, &Attr)| {
            if index < adjustable {
                self.attributes.node(attr).expect("it has a node")
            } else {
                self.attributes.give_cell(attr).0 | READ
            }
        };
        let terms = attrs.iter().enumerate().map(target).map(|target| Term { target, next: NONE });
        let (handle, first_term) = self.terms.insert(terms);
        let constraint = Constraint {
            defined: self.stamps.acquire(priority),
            gap: gap.try_into().unwrap_or(WIDE_GAP),
            tag: relation,
            first_term,
            line: NONE,
            terms: attrs.len() as u8,
            adjustable: adjustable as u8,
            attached: 0,
            output: 0,
        };
        if constraint.gap == WIDE_GAP {
            self.wide_gaps.insert(handle, gap);
        }
        self.constraints.put(handle, constraint);
        handle
    }

    /// Gives a constraint another priority and gap.
    pub fn restate(&mut self, handle: u32, priority: Priority, gap: i64) {
        let constraint = &mut self.constraints[handle];
        self.stamps.release(constraint.defined);
        if constraint.gap == WIDE_GAP {
            self.wide_gaps.remove(&handle);
        }
        (constraint.defined, constraint.gap) =
            (self.stamps.acquire(priority), gap.try_into().unwrap_or(WIDE_GAP));
        if constraint.gap == WIDE_GAP {
            self.wide_gaps.insert(handle, gap);
        }
    }

    /// Makes a constraint inactive, once the lists of all its attributes have been given up.
    #[inline]
    pub fn abandon(&mut self, handle: u32) {
        self.set_lock(handle, None);
        let constraint = &mut self.constraints[handle];
        constraint.attached = 0;
        if !self.previous.is_empty() {
            constraint.leading(constraint.terms).for_each(|term| _ = self.previous.remove(&term));
        }
    }

    pub fn remove_constraint(&mut self, handle: u32) {
        let constraint = &self.constraints[handle];
        debug_assert_eq!(constraint.attached, 0);
        self.terms.remove(constraint.first_term, constraint.terms.into());
        self.stamps.release(constraint.defined);
        if constraint.gap == WIDE_GAP {
            self.wide_gaps.remove(&handle);
        }
    }

    #[inline]
    pub fn priority(&self, constraint: u32) -> Priority {
        self.stamps.get(self.constraints[constraint].defined)
    }

    #[inline]
    pub fn gap(&self, constraint: u32) -> i64 {
        match self.constraints[constraint].gap {
            WIDE_GAP => self.wide_gap(constraint),
            gap => gap.into(),
        }
    }

    #[cold]
    fn wide_gap(&self, constraint: u32) -> i64 {
        self.wide_gaps[&constraint]
    }

    /// The node that a constraint takes before any wish, if it has no choice.
    #[inline]
    pub fn locked_by(&self, constraint: u32) -> Option<u32> {
        let index = match self.constraints[constraint].tag >> LOCK_SHIFT & LATER_LOCK {
            LATER_LOCK => self.later_locks[&constraint].into(),
            code => code.checked_sub(1)?,
        };
        Some(self.node(constraint, index as usize))
    }

    #[inline]
    pub fn set_lock(&mut self, constraint: u32, term: Option<u8>) {
        let (tag, code) =
            (&mut self.constraints[constraint].tag, term.map_or(0, |it| LATER_LOCK.min(u32::from(it) + 1)));
        if *tag >> LOCK_SHIFT & LATER_LOCK == LATER_LOCK {
            self.later_locks.remove(&constraint);
        }
        *tag = *tag & !(LATER_LOCK << LOCK_SHIFT) | code << LOCK_SHIFT;
        self.later_locks.extend(term.filter(|_| code == LATER_LOCK).map(|term| (constraint, term)));
    }

    #[inline]
    pub fn constraint_of(&self, term: u32) -> u32 {
        self.terms.run_of(term)
    }

    #[inline]
    pub fn is_adjustable(&self, term: u32) -> bool {
        self.terms[term].read().is_none()
    }

    /// Whether a term is an end of its constraint, and that is rigid.
    #[inline]
    pub fn is_rigid_end(&self, term: u32, constraint: u32) -> bool {
        self.is_adjustable(term) && self.constraints[constraint].is_rigid()
    }

    /// The constraints at a node through which another body may depend on it: all but the rigid ones that it is an end of.
    #[inline]
    pub fn ports_at(&self, node: u32) -> impl Iterator<Item = u32> + '_ {
        self.terms_at(node).filter(|&(term, c)| !self.is_rigid_end(term, c)).map(|(_, c)| c)
    }

    /// The nodes that a constraint may compute, the follower first.
    #[inline]
    pub fn adjustable(&self, constraint: u32) -> impl Iterator<Item = u32> + '_ {
        let constraint = &self.constraints[constraint];
        constraint.leading(constraint.adjustable).map(|term| self.terms[term].target)
    }

    /// Those of them that are attached, which is all unless the constraint is being attached or detached.
    #[inline]
    pub fn joined(&self, constraint: u32) -> impl Iterator<Item = u32> + '_ {
        self.adjustable(constraint).take(self.constraints[constraint].attached.into())
    }

    /// The number of the term in which a constraint may compute a node.
    #[inline]
    pub fn index_of(&self, constraint: u32, node: u32) -> u8 {
        self.adjustable(constraint).position(|other| other == node).expect("it is adjustable") as u8
    }

    /// The node of a constraint's term number `index`, which is adjustable.
    #[inline]
    pub fn node(&self, constraint: u32, index: usize) -> u32 {
        debug_assert!(index < self.constraints[constraint].adjustable.into());
        self.term(constraint, index).target
    }

    #[inline]
    pub fn term(&self, constraint: u32, index: usize) -> &Term {
        &self.terms[self.constraints[constraint].first_term + index as u32]
    }

    /// The node of any term, or `PASSIVE`.
    #[inline]
    pub fn any_node(&self, constraint: u32, index: usize) -> u32 {
        self.node_in(self.term(constraint, index))
    }

    #[inline]
    pub fn node_in(&self, term: &Term) -> u32 {
        term.read().map_or(term.target, |attr| self.attributes.node(attr).unwrap_or(PASSIVE))
    }

    /// The attribute of any term.
    #[inline]
    pub fn attr(&self, constraint: u32, index: usize) -> Attr {
        let term = self.term(constraint, index);
        term.read().unwrap_or_else(|| self.nodes[term.target].attr())
    }

    /// The other end of a rigid constraint.
    #[inline]
    pub fn across(&self, constraint: u32, node: u32) -> u32 {
        self.node(constraint, 0) ^ self.node(constraint, 1) ^ node
    }
}
