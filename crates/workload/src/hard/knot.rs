//! A tree of linked attributes. Every constraint holds as written.
//!
//! Its nodes are the `x` and `y` of small boxes on a grid, above where a ship is drawn.

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

const COLUMNS: usize = 200;
/// Positions are multiples of this, so scaled links hold without rounding until they are dragged.
const PITCH_MM: i64 = 600;
const SIDE_MM: i64 = 120;
/// The nodes in one group of [`Form::Clusters`].
const CLUSTER: usize = 150;
/// The groups of [`Form::Layers`].
const LAYERS: usize = 20;

/// Which node hangs on which.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Form {
    /// Each on the one before.
    Chain,
    /// Each on any earlier one.
    Tree,
    /// All on the first.
    Star,
    /// Each on one of the last few, so that it is both deep and branched.
    Vine,
    /// Many short chains, each of which reads an earlier node.
    Clusters,
    /// Long chains, each node of which also reads one of the chain before.
    Layers,
}

/// The equations between nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Links {
    /// `b = a + gap`.
    Rigid,
    /// `2b = 3a + gap` or `3b = 2a + gap`, which round.
    Scaled,
    /// `b = a + size + gap`, in which all three are adjustable.
    Sums,
    /// `b = a + datum + gap`, where the datum is only read, and is the same for all.
    Readers,
    /// `b := max(a, datum) + gap`.
    Formulas,
    /// All of those, with few formulas.
    Mixed,
    /// A formula that multiplies and divides things that move, as for a point on a slope.
    Slopes,
}

impl Form {
    /// Every form.
    pub const ALL: [Self; 6] =
        [Self::Chain, Self::Tree, Self::Star, Self::Vine, Self::Clusters, Self::Layers];
}

impl Links {
    /// Every kind.
    pub const ALL: [Self; 7] =
        [Self::Rigid, Self::Scaled, Self::Sums, Self::Readers, Self::Formulas, Self::Mixed, Self::Slopes];

    fn is_formula(self) -> bool {
        matches!(self, Self::Formulas | Self::Slopes)
    }
}

#[derive(Clone, Copy)]
struct Link {
    parent: usize,
    kind: Links,
    /// Whether a drag of the first node moves this one half as far again.
    is_magnified: bool,
}

/// A large structure of linked attributes.
pub struct Knot {
    /// Which node hangs on which.
    pub form: Form,
    /// By what equations.
    pub links: Links,
    pub(super) index: usize,
    /// By node. The first node's means nothing.
    nodes: Vec<Link>,
}

impl Knot {
    /// The knot of this number in its layout, with `size` nodes, or four if that is more.
    pub fn new(index: usize, form: Form, links: Links, size: usize, seed: u64) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed ^ (index as u64) << 32);
        let size = size.max(4).next_multiple_of(2);
        let mut nodes = vec![Link { parent: 0, kind: Links::Rigid, is_magnified: false }];
        for node in 1..size {
            let (parent, starts_group) = match form {
                Form::Chain => (node - 1, false),
                Form::Tree => (random.random_range(0..node), false),
                Form::Star => (0, false),
                Form::Vine => (random.random_range(node.saturating_sub(4)..node), false),
                Form::Clusters if node % CLUSTER == 0 => (random.random_range(0..node), true),
                Form::Clusters => (node - 1, false),
                Form::Layers => (node - 1, node % size.div_ceil(LAYERS) == 0),
            };
            let kind = match links {
                _ if starts_group => Links::Formulas,
                Links::Mixed if random.random_ratio(1, 4) && form == Form::Tree => Links::Formulas,
                Links::Mixed => *Links::ALL[..4].choose(&mut random).expect("there are kinds"),
                links => links,
            };
            nodes.push(Link {
                parent,
                kind,
                is_magnified: nodes[parent].is_magnified != (kind == Links::Scaled),
            });
        }
        Self { form, links, index, nodes }
    }

    /// The lines of its layout file.
    pub fn lines(&self) -> impl Iterator<Item = Value> {
        let shape = |id: String, x: i64, y: i64| json!({"shape": id, "kind": "box", "x": x, "y": y, "w": SIDE_MM, "h": SIDE_MM});
        let datum = shape(self.datum(), -100_000_000, 0);
        let shapes = (0..self.size()).step_by(2);
        let shapes =
            shapes.map(move |node| shape(self.shape(node), self.place_mm(node), self.place_mm(node + 1)));
        std::iter::once(datum).chain(shapes).chain((1..self.size()).map(|node| self.constraint(node)))
    }

    /// How many nodes it has.
    pub fn size(&self) -> usize {
        self.nodes.len()
    }

    /// The shape that some links only read.
    pub(super) fn datum(&self) -> String {
        format!("K{}_datum", self.index)
    }

    pub(super) fn shape(&self, node: usize) -> String {
        format!("K{}_{}", self.index, node / 2)
    }

    /// A node's attribute.
    pub fn attribute(&self, node: usize) -> String {
        format!("{}.{}", self.shape(node), ["x", "y"][node % 2])
    }

    /// The node's value as generated.
    pub(super) fn place_mm(&self, node: usize) -> i64 {
        let rows = self.size().div_ceil(2 * COLUMNS) + 2;
        let steps =
            [(node / 2 % COLUMNS) as i64, (node / 2 / COLUMNS) as i64 - ((self.index + 1) * rows) as i64];
        steps[node % 2] * PITCH_MM
    }

    /// The nearest node at or above this one that no formula computes.
    pub fn handle(&self, node: usize) -> usize {
        let mut above = std::iter::successors(Some(node), |&node| Some(self.nodes[node].parent));
        above.find(|&node| !self.nodes[node].kind.is_formula()).expect("the first node is free")
    }

    /// The constraint by which a node hangs on its parent, as in a layout file.
    pub fn constraint(&self, node: usize) -> Value {
        let Link { parent, kind, is_magnified } = self.nodes[node];
        let (b, a, datum) = (self.attribute(node), self.attribute(parent), self.datum());
        let (b_mm, a_mm) = (self.place_mm(node), self.place_mm(parent));
        let size = format!("{}.{}", self.shape(node), ["w", "h"][node % 2]);
        let (mut eq, mut gap_mm) = match kind {
            Links::Scaled if is_magnified => (format!("2 * {b} = 3 * {a}"), 2 * b_mm - 3 * a_mm),
            Links::Scaled => (format!("3 * {b} = 2 * {a}"), 3 * b_mm - 2 * a_mm),
            Links::Sums => (format!("{b} = {a} + {size}"), b_mm - a_mm - SIDE_MM),
            Links::Readers => (format!("{b} = {a} + {datum}.w"), b_mm - a_mm - SIDE_MM),
            Links::Formulas => (format!("{b} := max({a}, {datum}.x)"), b_mm - a_mm),
            Links::Slopes => {
                let run = format!("({a} - {datum}.x)");
                (format!("{b} := {a} + ({a} - {a_mm}) * {size} / {run} * {run} / {datum}.x"), b_mm - a_mm)
            }
            Links::Rigid | Links::Mixed => (format!("{b} = {a}"), b_mm - a_mm),
        };
        let mut adjust = vec![b, a];
        adjust.extend((kind == Links::Sums).then_some(size));
        if let Some(below) =
            node.checked_sub(self.size().div_ceil(LAYERS)).filter(|_| self.form == Form::Layers)
        {
            // The signs alternate, so that a drag does not grow along the chain.
            let sign = if node.is_multiple_of(2) { 1 } else { -1 };
            eq += &format!(" + {sign} * {} / 600", self.attribute(below));
            gap_mm -= sign * self.place_mm(below) / 600;
        }
        let mut line = json!({"constraint": self.constraint_id(node), "eq": format!("{eq} + {gap_mm}")});
        if !kind.is_formula() {
            line["adjust"] = json!(adjust);
        }
        line
    }

    /// That constraint's id.
    pub fn constraint_id(&self, node: usize) -> String {
        format!("k{}_{node}", self.index)
    }
}
