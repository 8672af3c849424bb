//! Joining and cutting groups, one adjustable term at a time. That costs one part, and the vertices of the smaller side.

use super::{Kind, Part, Parts};
use crate::graph::Graph;
use crate::slab::NONE;
use crate::walk::Reach;

impl Parts {
    /// Attaches a constraint's next term, which is its follower or is adjustable and in another group.
    pub fn join(&mut self, graph: &mut Graph, constraint: u32) {
        let index = graph.constraints[constraint].attached;
        let (follower, node) = (graph.node(constraint, 0), graph.node(constraint, index.into()));
        let (mut part, end) = self.part_at(graph, node);
        self.open(graph, part, node);
        if index > 0 {
            part = self.merge(graph, [(self.part_of(graph, constraint), follower), (part, node)]);
            self.slab[part].edges += 1;
        }
        end.into_iter().for_each(|end| self.ends[end].constraints.push(constraint));
        graph.attach_term(constraint);
        if self.slab[part].edges > graph.tuning.part_edges {
            self.carve_again(graph, part, node);
        }
    }

    /// Makes one of two touched parts of different groups, each given with one of its nodes, and returns it.
    fn merge(&mut self, graph: &mut Graph, mut both: [(u32, u32); 2]) -> u32 {
        both.sort_by_key(|&(part, _)| (self.vertex(part).is_some(), self.slab[part].edges));
        let [(small, node), (large, other)] = both;
        if let (Some(first), Some(second)) = (self.vertex(small), self.vertex(large)) {
            let groups = [small, large].map(|part| self.group(part));
            let (side, vertices) = self.smaller_side([first, second]);
            self.renumber(&vertices, groups[1 - side]);
            self.remove(groups[side]);
        }
        self.move_side(graph, small, node, large);
        self.remove(small);
        self.touch_part(large, other);
        large
    }

    /// Moves all of a part that is connected to a node into another part.
    fn move_side(&mut self, graph: &mut Graph, from: u32, node: u32, to: u32) {
        if self.is_alone(from) {
            graph.nodes[node].part = to;
            return;
        }
        let mut tree = std::mem::take(&mut self.tree);
        self.hang(graph, from, node, &mut tree);
        for member in &tree.members {
            if member.end == NONE {
                graph.nodes[member.node].part = to;
            } else {
                let piece = self.vertex(to).expect("it is part of a larger group");
                let old = std::mem::replace(&mut self.ends[member.end].piece, piece);
                self.unlist(old, member.end);
                self.vertices[piece].ends.push(member.end);
            }
        }
        let edges = tree.members.len() as u16 - 1;
        self.slab[from].edges -= edges;
        self.slab[to].edges += edges;
        self.tree = tree;
    }

    /// Detaches a constraint's last attached term, which is adjustable.
    pub fn split(&mut self, graph: &mut Graph, constraint: u32) {
        let index = graph.constraints[constraint].attached - 1;
        let (follower, node) = (graph.node(constraint, 0), graph.node(constraint, index.into()));
        let part = self.part_of(graph, constraint);
        self.open(graph, part, node);
        graph.detach_term(constraint);
        let parted = self.leave_junction(graph, part, node, constraint);
        if index == 0 {
            if let Some(junction) = parted {
                self.remove(part);
                self.tidy(graph, junction, node);
            }
            return;
        }
        let (other, starts) = match parted {
            Some(junction) => (junction, [follower, node]),
            None => {
                let is_leaf = |node| graph.nodes[node].part == part && graph.adjusters(node).nth(1).is_none();
                let is_near_smaller = index == 1
                    && (is_leaf(follower)
                        || self.vertex(part).is_none()
                            && graph.smaller_side(node, follower, Reach::Group)[0] == follower);
                let starts = if is_near_smaller { [node, follower] } else { [follower, node] };
                (self.split_off(graph, part, starts), starts)
            }
        };
        self.slab[part].edges -= 1;
        if let (Some(first), Some(second)) = (self.vertex(part), self.vertex(other)) {
            let group = self.add(self.slab[self.group(part)].order, 0);
            let (_, vertices) = self.smaller_side([first, second]);
            self.renumber(&vertices, group);
            self.tidy(graph, part, starts[0]);
            self.tidy(graph, other, starts[1]);
        }
    }

    /// Takes a constraint from its part's end at a node, if there is one. Returns the junction if that was the last.
    fn leave_junction(&mut self, graph: &Graph, part: u32, node: u32, constraint: u32) -> Option<u32> {
        let end = self.end_at(part, node)?;
        self.ends[end].constraints.retain(|other| *other != constraint);
        self.ends[end].constraints.is_empty().then(|| {
            self.remove_end(end);
            self.touch(graph, node);
            graph.nodes[node].part
        })
    }

    /// Gives a new part to the second of two nodes' sides of a touched part that has come in two, and returns it.
    fn split_off(&mut self, graph: &mut Graph, part: u32, [stays, leaves]: [u32; 2]) -> u32 {
        let new = match self.vertex(part) {
            Some(_) => self.add_vertex(self.group(part), None),
            None => self.add(self.slab[part].order, 0),
        };
        self.move_side(graph, part, leaves, new);
        self.touched.push((part, stays));
        self.touch_part(new, leaves);
        new
    }

    /// Dissolves a junction of one part, and then makes a whole group of a touched part with no ends.
    pub(super) fn tidy(&mut self, graph: &mut Graph, mut part: u32, node: u32) {
        if let (true, &[end]) = (self.slab[part].kind == Kind::Junction, self.ends_of(part)) {
            let junction = std::mem::replace(&mut part, self.part_with(end));
            self.open(graph, part, node);
            self.remove_end(end);
            self.remove(junction);
            graph.nodes[node].part = part;
        }
        if let (Some(vertex), []) = (self.vertex(part), self.ends_of(part)) {
            let group = self.group(part);
            self.slab[part] = Part { order: self.slab[group].order, group: part, ..self.slab[part] };
            self.free_vertex(vertex);
            self.remove(group);
            self.touched.push((part, node));
        }
    }

    fn renumber(&mut self, vertices: &[(u32, u32)], group: u32) {
        vertices.iter().for_each(|&(vertex, _)| self.slab[self.vertices[vertex].part].group = group);
    }

    /// Which of two vertices is in the smaller tree, and that tree's vertices, each with the end that led to it.
    fn smaller_side(&self, starts: [u32; 2]) -> (usize, Vec<(u32, u32)>) {
        let (mut found, mut done) = (starts.map(|start| vec![(start, NONE)]), [0; 2]);
        loop {
            let side = usize::from(found[1].len() < found[0].len());
            let Some(&(vertex, via)) = found[side].get(done[side]) else {
                return (side, std::mem::take(&mut found[side]));
            };
            done[side] += 1;
            for &end in self.vertices[vertex].ends.iter().filter(|&&end| end != via) {
                found[side].push((self.across(end, vertex), end));
            }
        }
    }
}
