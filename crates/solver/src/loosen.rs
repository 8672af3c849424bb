//! Loosening rigid constraints that ripples keep straining.
//!
//! A rigid constraint may read something that is being dragged. Its body then changes shape at every frame, which costs
//! a walk over its nodes. Left loose, it is a link between two bodies like any other, and can be a line on a page.

use rustc_hash::FxHashMap;

use crate::Solver;
use crate::bodies::Body;
use crate::convoys::Hauls;
use crate::graph::PASSIVE;
use crate::propagate::Agenda;
use crate::slab::NONE;

/// The bodies that large ripples have strained lately, each with the solve in which the first did.
#[derive(Clone, Default)]
pub(crate) struct Strains(FxHashMap<u32, u64>);

impl Strains {
    #[inline]
    pub fn age(&mut self, solves: u64, lately_log2: u8) {
        let lately = 1 << lately_log2;
        if solves.is_multiple_of(lately) {
            self.0.retain(|_, first| solves - *first < lately);
            self.0.shrink_to_fit();
        }
    }
}

impl Solver {
    /// Follows up a large ripple, and returns how many constraints that has loosened.
    pub(crate) fn loosen_strained(&mut self, agenda: &mut Agenda) -> usize {
        let (solves, mut bodies) = (self.bodies.pages.solves, Vec::new());
        for link in agenda.strains.drain(..) {
            let body = self.target(link);
            if *self.strains.0.entry(body).or_insert(solves) != solves {
                bodies.push(body);
            }
        }
        bodies.sort_unstable();
        bodies.dedup();
        let count = bodies.into_iter().map(|body| self.loosen(body, &mut agenda.members)).sum();
        self.plan();
        count
    }

    /// Divides a body at each rigid constraint that reads a node, since where some are strained the others soon are.
    /// That changes no value, and not the plan. Returns how many there were.
    fn loosen(&mut self, handle: u32, members: &mut Vec<(u32, u32)>) -> usize {
        self.list_members(handle, members);
        let graph = &self.graph;
        let reads_node = |&link: &u32| {
            (2..graph.constraints[link].terms).any(|it| graph.any_node(link, it.into()) != PASSIVE)
        };
        let links: Vec<u32> = members[1..].iter().map(|member| member.1).filter(reads_node).collect();
        if !links.is_empty() {
            // The new bodies belong between those of its page, so the next ripple gives them all new ones.
            self.dissolve_page_of(handle);
            self.leave_convoy(members[0].0);
            self.bodies.disband(handle);
            links.iter().for_each(|&link| self.graph.constraints[link].set_rigid(false));
            self.divide_at_loose(handle, members);
        }
        links.len()
    }

    fn divide_at_loose(&mut self, handle: u32, members: &[(u32, u32)]) {
        self.graph.nodes[members[0].0].up = NONE;
        let blank = Body { size: 0, hauls: Hauls::No, dirty: false, ..self.bodies.slab[handle].clone() };
        for &(node, link) in &members[1..] {
            let (body, up) = if self.graph.constraints[link].is_rigid() {
                (self.graph.nodes[self.graph.across(link, node)].body, link)
            } else {
                self.graph.constraints[link].output = self.graph.index_of(link, node);
                self.groups.parts.touch_constraint(&self.graph, link);
                (self.bodies.slab.insert(Body { entry: node, driver: link, ..blank.clone() }), NONE)
            };
            self.graph.nodes[node].up = up;
            if body != handle {
                self.bodies.transfer(&mut self.graph.nodes[node], body);
            }
        }
    }
}
