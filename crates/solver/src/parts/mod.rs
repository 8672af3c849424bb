//! Parts: large groups in pieces, so that nothing about their structure or plan need visit every node.
//!
//! - A *part* is a connected set of constraints with about [`part_edges`](crate::Tuning) edges at most. An *edge* is an adjustable term
//!   other than a follower.
//! - A node that several parts share is a *junction*, where each of them has an *end*. Any other belongs to its part.
//! - Parts and junctions are the vertices of a far smaller tree, whose links are the ends.
//! - A group of one part has that part's number, and stores nothing else. Any other has a number of its own.

mod carve;
mod locks;
mod messages;
mod summary;
mod surgery;
mod trail;
mod way;

use std::sync::OnceLock;

use smallvec::SmallVec;

use crate::claim::Claim;
use crate::graph::{Graph, PASSIVE};
use crate::slab::NONE;
use crate::tree::Tree;
use crate::{Priority, Slab};
use messages::Bypass;
pub(crate) use messages::Link;
pub(crate) use trail::Trail;
pub(crate) use way::Upstream;

#[derive(Clone, Copy, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
enum Kind {
    Part,
    /// One that is [locked](locks) as a whole.
    LockedPart,
    Junction,
}

/// A part, a junction, a group, or a part that is a whole group.
#[derive(Clone, Copy, serde::Serialize, serde::Deserialize)]
pub(crate) struct Part {
    /// A group's order. Anything else has its vertex here.
    pub order: i64,
    group: u32,
    edges: u16,
    kind: Kind,
    /// It must be planned at the next solve.
    is_touched: bool,
}

/// A junction, or a part that has any.
#[derive(Clone, serde::Serialize, serde::Deserialize)]
struct Vertex {
    part: u32,
    ends: SmallVec<[u32; 4]>,
    /// The ends between which `bypass` is up to date, or else `NONE`.
    bypassed: [u32; 2],
    /// The end at which a change last came in.
    entered: u32,
    bypass: Option<Box<Bypass>>,
    /// The end of a junction whose part has asked for its offer since it was last told of a change, if only one has.
    listeners: u32,
    /// A junction's wish, or the strongest wish or definition in a rigid part. Otherwise `LOCKED`.
    top: Claim,
    /// The end from which it is locked as a whole, or `NONE`.
    locked_from: u32,
    /// Whether `top` and all that follows have been worked out since the part changed.
    is_summed: bool,
    /// Each of its constraints may compute just two nodes.
    is_tied: bool,
    /// How many constraints lie between its ends, if it has two. Otherwise 0.
    length: u16,
    /// Its newest definition.
    newest: Priority,
    /// Those two, if a long trail has crossed it since it changed and before it was summed up.
    #[serde(skip)]
    measured: OnceLock<(u16, Priority)>,
    /// The newest marked definition between its ends, if a trail has asked since it or the marks changed.
    #[serde(skip)]
    newest_marked: OnceLock<Option<Priority>>,
}

#[derive(Clone, serde::Serialize, serde::Deserialize)]
pub(crate) struct End {
    /// The vertices of its part and its junction.
    piece: u32,
    junction: u32,
    pub node: u32,
    /// The part's constraints at the node.
    constraints: SmallVec<[u32; 2]>,
    /// The part's claim on the node, if that `is_fresh`.
    claim: Claim,
    is_fresh: bool,
    /// The end of a bypass whose offer decided that claim, or `NONE`.
    decided_by: u32,
    /// Those two as a walk last found them, for as long as the part and its other ends' `offered` stay the same.
    #[serde(skip)]
    walked: Option<(Claim, u32)>,
    /// What the node offered the part in those walks.
    #[serde(skip)]
    offered: Option<Claim>,
    /// What the node offers the part may have changed since the part was planned.
    is_stirred: bool,
    /// In the plan as it stands, the part computes the node.
    pub takes: bool,
}

#[derive(Clone, serde::Serialize, serde::Deserialize)]
pub(crate) struct Parts {
    pub slab: Slab<Part>,
    vertices: Slab<Vertex>,
    pub ends: Slab<End>,
    /// Each touched part with one of its nodes, and some entries that no longer mean anything.
    touched: Vec<(u32, u32)>,
    /// The nodes with [risen](crate::risen) wishes, each after room for its body.
    pub risen: Vec<(u32, u32)>,
    /// Those whose risen wishes are [spared](crate::wide).
    pub spared: Vec<u32>,
    /// Some touched parts have new ends, which do not know yet what they take.
    has_carved: bool,
    /// Some vertex may know its newest marked definition.
    #[serde(skip)]
    has_marks: OnceLock<()>,
    /// Kept only for their room.
    #[serde(skip)]
    pub tree: Tree,
    stack: Vec<u32>,
}

impl Default for Parts {
    fn default() -> Self {
        let (slab, vertices, ends, touched, risen, spared, has_carved, has_marks, tree, stack) =
            Default::default();
        let mut parts =
            Self { slab, vertices, ends, touched, risen, spared, has_carved, has_marks, tree, stack };
        let passive = parts.add(i64::MIN, 0);
        debug_assert_eq!(passive, PASSIVE);
        parts
    }
}

impl Parts {
    /// A part that is a whole group.
    #[inline]
    pub fn add(&mut self, order: i64, edges: u16) -> u32 {
        let group = self.slab.vacancy();
        self.slab.insert(Part { order, group, edges, kind: Kind::Part, is_touched: false })
    }

    /// Frees a part, a junction or a group's number.
    pub fn remove(&mut self, part: u32) {
        if let Some(vertex) = self.vertex(part) {
            self.free_vertex(vertex);
        }
        self.slab[part].is_touched = false;
        self.slab.remove(part);
    }

    /// Frees all the parts and junctions of the group that has this one, unless that has just been done.
    pub fn remove_group(&mut self, part: u32) {
        let (group, mut left) = (self.group(part), SmallVec::<[u32; 8]>::from_slice(&[part]));
        if group == PASSIVE {
            return;
        }
        if group != part {
            self.remove(group);
        }
        while let Some(part) = left.pop() {
            while let Some((&end, vertex)) = self.ends_of(part).last().zip(self.vertex(part)) {
                left.push(self.vertices[self.across(end, vertex)].part);
                self.remove_end(end);
            }
            self.remove(part);
            self.slab[part].group = PASSIVE;
        }
    }

    /// How many edges a part has.
    pub fn edges(&self, part: u32) -> u16 {
        self.slab[part].edges
    }

    #[inline]
    pub fn group(&self, part: u32) -> u32 {
        self.slab[part].group
    }

    pub fn is_alone(&self, part: u32) -> bool {
        self.group(part) == part && self.slab[part].edges == 0
    }

    #[inline]
    fn vertex(&self, part: u32) -> Option<u32> {
        (self.group(part) != part).then_some(self.slab[part].order as u32)
    }

    /// The vertex of a node that is a junction.
    #[inline]
    fn junction_at(&self, graph: &Graph, node: u32) -> Option<u32> {
        let part = &self.slab[graph.nodes[node].part];
        (part.kind == Kind::Junction).then_some(part.order as u32)
    }

    /// The ends of a part.
    #[inline]
    pub fn ends_of(&self, part: u32) -> &[u32] {
        self.vertex(part).map_or(&[], |vertex| &self.vertices[vertex].ends)
    }

    #[inline]
    pub fn part_with(&self, end: u32) -> u32 {
        self.vertices[self.ends[end].piece].part
    }

    /// The vertex on the other side of an end.
    #[inline]
    fn across(&self, end: u32, vertex: u32) -> u32 {
        self.ends[end].piece ^ self.ends[end].junction ^ vertex
    }

    /// A node's part, or for a junction, that of its last end, and that end.
    #[inline]
    fn part_at(&self, graph: &Graph, node: u32) -> (u32, Option<u32>) {
        let end = self.junction_at(graph, node).and_then(|it| self.vertices[it].ends.last().copied());
        (end.map_or(graph.nodes[node].part, |end| self.part_with(end)), end)
    }

    /// The part of a constraint whose follower is attached.
    fn part_of(&self, graph: &Graph, constraint: u32) -> u32 {
        let mut parts = graph.joined(constraint).map(|node| graph.nodes[node].part);
        parts.find(|&part| self.slab[part].kind != Kind::Junction).unwrap_or_else(|| {
            let mut ends = self.ends_of(graph.nodes[graph.node(constraint, 0)].part).iter();
            let end = ends.rfind(|&&end| self.ends[end].constraints.contains(&constraint));
            self.part_with(*end.expect("a junction lists its constraints"))
        })
    }

    fn end_at(&self, part: u32, node: u32) -> Option<u32> {
        self.ends_of(part).iter().copied().find(|&end| self.ends[end].node == node)
    }

    /// Hangs in `tree` all of a part that is connected to `root`.
    pub fn hang(&self, graph: &Graph, part: u32, root: u32, tree: &mut Tree) {
        tree.hang(root, |tree, above| {
            let node = tree.members[above].node;
            if graph.nodes[node].part == part {
                return tree.add_branches(graph, above, graph.adjusters(node));
            }
            let end = self.end_at(part, node).expect("a part has an end at each of its junctions");
            tree.members[above].end = end;
            tree.add_branches(graph, above, self.ends[end].constraints.iter().copied());
        });
    }

    /// A part or junction of a larger group, with no ends yet.
    fn add_vertex(&mut self, group: u32, wish: Option<Claim>) -> u32 {
        let part = self.slab.vacancy();
        let vertex = self.vertices.insert(Vertex {
            part,
            ends: SmallVec::new(),
            bypassed: [NONE; 2],
            entered: NONE,
            bypass: None,
            listeners: NONE,
            top: wish.unwrap_or(Claim::LOCKED),
            locked_from: NONE,
            is_summed: false,
            is_tied: false,
            length: 0,
            newest: Priority::default(),
            measured: OnceLock::new(),
            newest_marked: OnceLock::new(),
        });
        let kind = if wish.is_some() { Kind::Junction } else { Kind::Part };
        self.slab.insert(Part { order: vertex.into(), group, edges: 0, kind, is_touched: false })
    }

    fn free_vertex(&mut self, vertex: u32) {
        (self.vertices[vertex].ends, self.vertices[vertex].bypass) = Default::default();
        self.vertices.remove(vertex);
    }

    fn add_end(&mut self, piece: u32, junction: u32, node: u32) -> u32 {
        let end = self.ends.insert(End {
            piece,
            junction,
            node,
            constraints: SmallVec::new(),
            claim: Claim::NOTHING,
            is_fresh: false,
            decided_by: NONE,
            walked: None,
            offered: None,
            is_stirred: true,
            takes: false,
        });
        [piece, junction].into_iter().for_each(|vertex| self.vertices[vertex].ends.push(end));
        end
    }

    fn remove_end(&mut self, end: u32) {
        for vertex in [self.ends[end].piece, self.ends[end].junction] {
            self.unlist(vertex, end);
        }
        let junction = &mut self.vertices[self.ends[end].junction];
        if junction.listeners == end {
            junction.listeners = NONE;
        }
        self.ends.remove(end);
    }

    fn unlist(&mut self, vertex: u32, end: u32) {
        let ends = &mut self.vertices[vertex].ends;
        ends.swap_remove(ends.iter().rposition(|&other| other == end).expect("it is listed"));
    }

    /// Has a part, which holds `node`, planned at the next solve.
    #[inline]
    fn touch_part(&mut self, part: u32, node: u32) {
        self.stir_part(part);
        if !std::mem::replace(&mut self.slab[part].is_touched, true) {
            self.touched.push((part, node));
        }
    }

    /// Follows up a change at a node that may change the plan.
    #[inline]
    pub fn touch(&mut self, graph: &Graph, node: u32) {
        self.stir(graph, node);
        self.touch_part(self.part_at(graph, node).0, node);
    }

    /// Has an active constraint's part planned at the next solve. The constraint may have ceased to be rigid.
    pub fn touch_constraint(&mut self, graph: &Graph, constraint: u32) {
        let part = self.part_of(graph, constraint);
        self.forget_summary(part);
        self.touch_part(part, graph.node(constraint, 0));
    }

    /// Follows up a change in a constraint's definition that leaves the plan as it is.
    pub fn stir_constraint(&mut self, graph: &Graph, constraint: u32) {
        let part = self.part_of(graph, constraint);
        self.forget_summary(part);
        self.stir_part(part);
    }

    /// Follows up a constraint that has ceased to be rigid, which changes no claim and not the plan.
    pub fn loosen(&mut self, graph: &Graph, constraint: u32) {
        let part = self.part_of(graph, constraint);
        self.forget_summary(part);
        self.vertex(part).into_iter().for_each(|piece| self.vertices[piece].bypassed = [NONE; 2]);
    }

    #[inline]
    pub fn is_touched(&self, part: u32) -> bool {
        self.slab[part].is_touched
    }

    /// Whether the whole plan is current.
    #[inline]
    pub fn is_settled(&self) -> bool {
        self.touched.is_empty() && self.risen.is_empty()
    }

    /// Whether a node's group is one part, which is not touched.
    #[inline]
    pub fn is_at_rest(&self, graph: &Graph, node: u32) -> bool {
        let part = graph.nodes[node].part;
        self.vertex(part).is_none() && !self.is_touched(part)
    }

    /// Whether it is, and a node is no junction.
    #[inline]
    pub fn is_settled_at(&self, graph: &Graph, node: u32) -> bool {
        self.is_settled() && self.junction_at(graph, node).is_none()
    }

    /// Takes back every touch, since no part computes other junctions than it did, unless parts have been carved.
    /// Returns whether it did.
    #[inline]
    pub fn untouch(&mut self) -> bool {
        if !self.has_carved {
            self.touched.drain(..).for_each(|(part, _)| self.slab[part].is_touched = false);
        }
        !self.has_carved
    }

    /// A part that is still to be planned, and one of its nodes.
    #[inline]
    pub fn next_touched(&mut self, graph: &Graph) -> Option<(u32, u32)> {
        while let Some((part, node)) = self.touched.pop() {
            if self.is_touched(part) {
                match self.ends_of(part).first() {
                    Some(&end) => return Some((part, self.ends[end].node)),
                    None if graph.nodes[node].part == part => return Some((part, node)),
                    None => {}
                }
            }
        }
        self.touched.shrink_to(1 << 10);
        self.has_carved = false;
        None
    }
}
