//! Bodies: the parts of a group that rigid constraints hold together.
//!
//! - A node's value is its own offset plus its body's base and slot, in wrapping arithmetic. So dragging a body
//!   from any node changes one number.
//! - Flow enters a body at one node, its *entry*, and every rigid constraint computes its end further from
//!   there. The `up` links form a tree whose root may lag behind the entry until [`reroot`] is called.
//! - Unless a body is `wild`, its base and offsets are within [`TAME`], so their sums are exact.
//! - A text's value is an index, of which a sum means nothing. So a body of texts is always `wild`: it is never shifted,
//!   and rides on nothing. Each of its nodes holds a real text at every moment.
//! - A rigid constraint with [`large_body`](crate::Tuning) nodes on each side is left *loose*: it links two bodies as any other
//!   constraint does. A drag then costs one step for each of them, and a cut only the body that it falls in.

use fixedbitset::FixedBitSet;

use crate::claim::Claim;
use crate::graph::{Constraint, Graph, Node, PASSIVE};
use crate::lines::{Lines, STILL};
use crate::log::Log;
use crate::slab::NONE;
use crate::{Attr, Slab, Solver};

/// Three numbers of this magnitude add up to less than [`crate::MAX_RAW`].
const TAME: u64 = 1 << 60;

pub(crate) fn is_tame(number: i64) -> bool {
    number.unsigned_abs() < TAME
}

/// How a body [moves](crate::roles).
#[derive(Clone, Copy, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub(crate) enum Role {
    Still,
    /// With another's slot, so many constraints behind that one.
    Rider {
        depth: u8,
    },
    /// With a slot of its own.
    Carrier,
}

#[derive(Clone, serde::Serialize, serde::Deserialize)]
#[repr(Rust, packed(4))]
pub(crate) struct Body {
    pub base: i64,
    pub entry: u32,
    /// The constraint that computes the entry, or `NONE` if the entry is a source.
    pub driver: u32,
    pub size: u32,
    /// What its base is relative to.
    pub slot: u32,
    pub role: Role,
    /// It must be settled at the next solve.
    pub dirty: bool,
    /// It must be evaluated node by node: it is bent, or it holds texts, an error or a huge value.
    pub wild: bool,
    /// Its rigid constraints may not hold, and those who read it may not know that it is wild. It is dirty too.
    pub is_bent: bool,
    /// One of its rigid constraints reads a slot. It is dirty too.
    pub is_frayed: bool,
    /// It is known to have no ports, so it moves without a walk.
    pub is_unread: bool,
    /// How often a side of it has been shifted since it was settled. A large side counts several times.
    pub shifts: u8,
}

#[derive(Clone, serde::Serialize, serde::Deserialize)]
pub(crate) struct Bodies {
    pub slab: Slab<Body>,
    /// Every dirty body, and perhaps some that no longer are.
    pub dirty: Vec<u32>,
    /// The [stale](crate::propagate) constraints, and those of them that have not been looked at.
    #[serde(with = "crate::image::bits")]
    pub is_stale: FixedBitSet,
    pub stale: Vec<u32>,
    /// New bodies that a large ripple could go through, and perhaps some that have gone.
    pub rebuilt: Vec<u32>,
    /// A node of each large body that has doubled since the last solve.
    pub overgrown: Vec<u32>,
    pub lines: Lines,
    #[serde(skip)]
    pub log: Log,
}

impl Default for Bodies {
    fn default() -> Self {
        let (slab, dirty, is_stale, stale, rebuilt, overgrown, lines, log) = Default::default();
        let mut bodies = Self { slab, dirty, is_stale, stale, rebuilt, overgrown, lines, log };
        let passive = bodies.add_empty(NONE);
        debug_assert_eq!(passive, PASSIVE);
        bodies
    }
}

impl Bodies {
    #[inline]
    pub fn value(&self, node: &Node) -> i64 {
        self.origin(node.body).wrapping_add(node.offset)
    }

    #[inline(always)]
    pub fn value_of(&self, graph: &Graph, attr: Attr) -> i64 {
        match graph.attributes.node(attr) {
            Some(node) => self.value(&graph.nodes[node]),
            None => graph.attributes.wished(attr),
        }
    }

    /// The value in a constraint's term number `index`.
    #[inline]
    pub fn value_in(&self, graph: &Graph, constraint: &Constraint, index: usize) -> i64 {
        let term = &graph.terms[constraint.first_term + index as u32];
        match term.read() {
            Some(attr) => self.value_of(graph, attr),
            None => self.value(&graph.nodes[term.target]),
        }
    }

    /// What a body's offsets count from.
    #[inline]
    pub fn origin(&self, body: u32) -> i64 {
        let body = &self.slab[body];
        body.base.wrapping_add(self.lines.slots.distance(body.slot))
    }

    /// A body with no nodes yet, whose offsets are whole values.
    pub fn add_empty(&mut self, entry: u32) -> u32 {
        self.slab.insert(Body {
            base: 0,
            entry,
            driver: NONE,
            size: 0,
            slot: STILL,
            role: Role::Still,
            dirty: false,
            wild: true,
            is_bent: false,
            is_frayed: false,
            is_unread: false,
            shifts: 0,
        })
    }

    /// A body for some nodes of another, with which it moves until it is settled.
    pub fn add_piece(&mut self, whole: u32, entry: u32, driver: u32) -> u32 {
        let mut piece = Body { entry, driver, size: 0, dirty: false, ..self.slab[whole] };
        if piece.wild {
            (piece.base, piece.slot, piece.role, piece.is_bent) = (0, STILL, Role::Still, true);
        } else if piece.role == Role::Carrier {
            piece.role = Role::Rider { depth: 0 };
        }
        self.slab.insert(piece)
    }

    /// Has a body move with another slot, without changing a value.
    #[inline]
    pub fn set_slot(&mut self, handle: u32, slot: u32, role: Role) {
        let base = self.origin(handle).wrapping_sub(self.lines.slots.distance(slot));
        let body = &mut self.slab[handle];
        *self.lines.slots.nodes(body.slot) -= body.size;
        *self.lines.slots.nodes(slot) += body.size;
        (body.base, body.slot, body.role) = (base, slot, role);
        self.log.reshaped(handle);
    }

    #[inline]
    pub fn mark_dirty(&mut self, body: u32) {
        if !std::mem::replace(&mut self.slab[body].dirty, true) {
            self.dirty.push(body);
        }
    }

    /// Has a body evaluated afresh, node by node.
    pub fn bend(&mut self, body: u32) {
        (self.slab[body].wild, self.slab[body].is_bent) = (true, true);
        self.mark_dirty(body);
    }

    #[inline]
    pub fn make_stale(&mut self, constraint: u32) {
        self.is_stale.grow(constraint as usize + 1);
        if !self.is_stale.put(constraint as usize) {
            self.stale.push(constraint);
        }
    }

    /// Counts one node out of a body, which is freed with its last.
    pub fn release(&mut self, handle: u32) {
        if handle == PASSIVE {
            return;
        }
        let body = &mut self.slab[handle];
        body.size -= 1;
        *self.lines.slots.nodes(body.slot) -= 1;
        if body.size == 0 {
            if body.role == Role::Carrier {
                self.lines.slots.release(body.slot);
            }
            (body.dirty, body.slot) = (false, STILL);
            self.slab.remove(handle);
        }
    }

    /// Moves a node to another body, without changing its value.
    pub fn transfer(&mut self, node: &mut Node, body: u32) {
        node.offset = self.value(node).wrapping_sub(self.origin(body));
        self.log.changed(node.attr());
        self.slab[body].size += 1;
        *self.lines.slots.nodes(self.slab[body].slot) += 1;
        self.slab[body].wild |= !is_tame(node.offset);
        self.release(std::mem::replace(&mut node.body, body));
    }
}

/// Makes `node` the root of its body's `up` links.
pub(crate) fn reroot(graph: &mut Graph, mut node: u32) {
    let mut link = std::mem::replace(&mut graph.nodes[node].up, NONE);
    while link != NONE {
        node = graph.across(link, node);
        link = std::mem::replace(&mut graph.nodes[node].up, link);
    }
}

/// The nodes from `node` towards the root of its body, each with its `up` link. The root is left out.
pub(crate) fn towards_root(graph: &Graph, node: u32) -> impl Iterator<Item = (u32, u32)> + '_ {
    let linked = |node| Some((node, graph.nodes[node].up)).filter(|&(_, up)| up != NONE);
    std::iter::successors(linked(node), move |&(node, up)| linked(graph.across(up, node)))
}

/// The definitions on that way which point away from the root.
pub(crate) fn granted_towards_root(graph: &Graph, node: u32) -> impl Iterator<Item = Claim> + '_ {
    towards_root(graph, node)
        .filter(|&(node, up)| graph.node(up, 0) == node)
        .map(|(_, up)| graph.definition(up))
}

impl Solver {
    #[inline]
    pub(crate) fn holds_text(&self, node: u32) -> bool {
        self.is_text(self.graph.nodes[node].attr())
    }

    /// Whether giving some nodes new offsets would make too many constraints stale.
    pub(crate) fn are_much_read(&self, nodes: &[u32]) -> bool {
        nodes.iter().flat_map(|&node| self.graph.ports_at(node)).nth(self.graph.tuning.most_readers).is_some()
    }

    #[inline]
    pub(crate) fn make_ports_stale(&mut self, node: u32) {
        self.graph.ports_at(node).for_each(|port| self.bodies.make_stale(port));
    }

    /// Lists a body's nodes, and the ports at each, in one walk.
    #[inline]
    pub(crate) fn list_ports(&self, body: u32, members: &mut Vec<(u32, u32)>, ports: &mut Vec<u32>) {
        let graph = &self.graph;
        ports.clear();
        members.clear();
        members.push((self.bodies.slab[body].entry, NONE));
        let mut done = 0;
        while let Some(&(node, via)) = members.get(done) {
            for (term, constraint) in graph.terms_at(node).filter(|&(_, constraint)| constraint != via) {
                if graph.is_rigid_end(term, constraint) {
                    members.push((graph.across(constraint, node), constraint));
                } else {
                    ports.push(constraint);
                }
            }
            done += 1;
        }
    }

    /// Lists a body's nodes outwards from its entry, each with the rigid constraint that computes it.
    #[inline]
    pub(crate) fn list_members(&self, body: u32, members: &mut Vec<(u32, u32)>) {
        let (graph, body) = (&self.graph, &self.bodies.slab[body]);
        members.clear();
        members.push((body.entry, NONE));
        let mut done = 0;
        while members.len() < body.size as usize {
            let (node, via) = members[done];
            let onward = graph.adjusters(node).filter(|&c| c != via && graph.constraints[c].is_rigid());
            onward.for_each(|c| members.push((graph.across(c, node), c)));
            done += 1;
        }
    }
}
