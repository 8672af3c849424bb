//! Seeded layouts of a ship's piping in plan view, with exact numbers of shapes and constraints.
//!
//! Every constraint holds as written, and none is a cycle or a conflict. The same size and seed give the same
//! bytes on every machine.
//!
//! ```
//! let ship = loft_workload::ship::Ship::generate(300, 840, 1).unwrap();
//! assert_eq!(ship.lines().count(), 300 + 840);
//! ```

pub(crate) mod blocks;
pub(crate) mod catalogue;
mod data;
mod hull;
mod open_ends;
mod pen;
mod piping;
pub(crate) mod sheet;
pub(crate) mod unit;

use anyhow::{Result, ensure};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use serde_json::Value;

pub use blocks::Form;
use blocks::{Block, Reach};
use hull::{Deck, Hull};
use piping::{Fitter, Room};
use sheet::{Sheet, Tier};
use unit::Unit;

/// The shapes in a layout of full size.
pub const FULL_SHAPES: usize = 250_000;
/// The attributes that dragging a block changes, at full size and above.
pub const FULL_RIPPLE: usize = 40_000;
/// The shapes of a real ship, which has three constraints for each.
pub const REAL_SHAPES: usize = 1_000_000;
/// The further attributes of each shape of a real ship.
pub const REAL_ATTRIBUTES: usize = 15;
const MAX_SHAPES: usize = 10_000_000;
const SHAPES_PER_DECK: usize = 31_250;

/// A generated layout, and what a script needs to know about it.
pub struct Ship {
    pub(crate) sheet: Sheet,
    pub(crate) units: Vec<Unit>,
    pub(crate) blocks: Vec<Block>,
    /// How many shapes had been drawn as each deck was finished.
    deck_ends: Vec<usize>,
    /// The pipes that have a vent, if it has heights.
    vented: Vec<usize>,
    seed: u64,
    attributes: usize,
    pub(crate) has_specs: bool,
}

/// A group whose drag changes a large part of the layout.
#[derive(Debug)]
pub struct Ripple {
    /// How it is held together.
    pub form: Form,
    /// An attribute to drag it by.
    pub handle: String,
    /// How many attributes that changes.
    pub attributes: usize,
}

impl Ship {
    /// The usual number of constraints for so many shapes: 700,000 for 250,000.
    pub fn usual_constraints(shapes: usize) -> usize {
        shapes.saturating_mul(14) / 5
    }

    /// Draws a ship. Fails if it has no room for so many constraints; it always has for 3 a shape from 300 shapes up.
    pub fn generate(shapes: usize, constraints: usize, seed: u64) -> Result<Ship> {
        ensure!((1..=MAX_SHAPES).contains(&shapes), "a layout has 1 to {MAX_SHAPES} shapes, not {shapes}");
        let RoughShip { mut sheet, decks, deck_ends, rooms, mut units } =
            RoughShip::with_at_least(shapes, seed);
        keep_shapes(&mut sheet, shapes);
        let ripple = FULL_RIPPLE * shapes.min(FULL_SHAPES) / FULL_SHAPES;
        let blocks = blocks::join(&mut sheet, &decks, &rooms, &mut units, ripple);
        blocks::space_evenly(&mut sheet, &rooms, &units);
        keep_constraints(&mut sheet, constraints)?;
        let is_kept = |tie: &sheet::Constraint| tie.terms.iter().all(|term| sheet.shapes[term.shape].kept);
        if sheet.shapes.iter().any(|shape| !shape.kept && !shape.spare)
            || sheet.constraints.iter().any(|tie| !tie.kept && tie.tier != Tier::Detail && is_kept(tie))
        {
            open_ends::declare(&mut sheet)?;
        }
        units
            .retain(|unit| [unit.handle, unit.tag, unit.valve].iter().all(|&shape| sheet.shapes[shape].kept));
        let vented = rooms.iter().flat_map(|it| &it.blind_ends).copied();
        let vented = vented.filter(|&it| sheet.shapes[it].kept).collect();
        Ok(Ship { sheet, units, blocks, deck_ends, vented, seed, attributes: 0, has_specs: false })
    }

    /// Gives each shape so many further attributes: its material, spool, weight and so on. Nothing else changes.
    pub fn with_attributes(self, attributes: usize) -> Ship {
        Ship { attributes, ..self }
    }

    /// Gives its pipes a specification, each deck's pipes a height, and each header a riser. The rows, the risers
    /// and their ties are further shapes and constraints, which no script names.
    pub fn with_specs(self, has_specs: bool) -> Ship {
        Ship { has_specs, ..self }
    }

    /// The lines of its layout file: the shapes, back to front, then the constraints.
    pub fn lines(&self) -> impl Iterator<Item = Value> {
        let sheet = &self.sheet;
        let mut shapes: Vec<_> = sheet.shapes.iter().enumerate().filter(|(_, shape)| shape.kept).collect();
        shapes.sort_by_key(|(_, shape)| shape.kind.layer());
        let constraints = (0..sheet.constraints.len()).filter(|&index| sheet.constraints[index].kept);
        let vents = self.vented.iter().filter(|_| self.has_specs);
        let ties = vents.clone().flat_map(|&it| data::vent_ties(&sheet.shapes[it]));
        shapes
            .into_iter()
            .map(|(index, _)| self.shape_json(index))
            .chain(vents.map(|&it| data::vent(&sheet.shapes[it], self.shape_json(it))))
            .chain(data::spec_rows().filter(|_| self.has_specs))
            .chain(constraints.map(|index| sheet.constraint_json(index)))
            .chain(ties)
    }

    fn shape_json(&self, index: usize) -> Value {
        let shape = &self.sheet.shapes[index];
        let mut line = shape.to_json();
        let deck = self.deck_ends.partition_point(|&end| end <= index);
        if self.has_specs {
            data::specify(shape, deck, &mut line);
        }
        if self.attributes > 0 {
            for (name, value) in data::attributes(shape, index, deck, self.seed, self.attributes) {
                line[name] = value;
            }
        }
        line
    }

    /// Its large groups.
    pub fn ripples(&self) -> Vec<Ripple> {
        let ripple = |block: &Block| Ripple {
            form: block.form,
            handle: self.sheet.name(block.handles[0]),
            attributes: Reach::new(&self.sheet).from(&self.sheet, block.handles[0]),
        };
        self.blocks.iter().map(ripple).collect()
    }
}

/// A ship with a few more shapes than were asked for.
#[derive(Default)]
struct RoughShip {
    sheet: Sheet,
    decks: Vec<Deck>,
    deck_ends: Vec<usize>,
    rooms: Vec<Room>,
    units: Vec<Unit>,
}

impl RoughShip {
    /// Picks the decks and the beam from the count, and lengthens the hull until it is full enough.
    fn with_at_least(shapes: usize, seed: u64) -> RoughShip {
        let decks = shapes.div_ceil(SHAPES_PER_DECK);
        let lanes = (((shapes / decks * 100 / 330).isqrt() as i64 + 6) / 10).max(1);
        let mut hull = Hull { length: 0, lanes };
        hull.length = (hull.half_beam() * 6).max(22_000);
        loop {
            let draft = RoughShip::draw(hull, decks, seed);
            let (drawn, wanted) = (draft.sheet.shapes.len() as i64, shapes as i64);
            if drawn >= wanted {
                return draft;
            }
            let growth = (hull.length * (wanted - drawn) / drawn * 4 / 5).max(hull.length / 100);
            hull.length += growth / 200 * 200;
        }
    }

    fn draw(hull: Hull, decks: usize, seed: u64) -> RoughShip {
        let (mut draft, mut random) = (RoughShip::default(), ChaCha8Rng::seed_from_u64(seed));
        let (rows, [width, height]) = (decks.div_ceil((decks / 2).isqrt().max(1)), hull.footprint());
        for index in 0..decks {
            let origin = [(index / rows) as i64 * width, (index % rows) as i64 * height];
            let title = if index == 0 { "Tank top".into() } else { format!("Deck {index}") };
            let deck = hull.draw(&mut draft.sheet, origin, title);
            let fitter = Fitter::new(&mut draft.sheet, &mut random, hull, &deck, &mut draft.units);
            draft.rooms.extend(fitter.fit_out(index));
            draft.decks.push(deck);
            draft.deck_ends.push(draft.sheet.shapes.len());
        }
        draft
    }
}

/// Leaves out up to `surplus` of the items, spread evenly over them, and returns what remains of the surplus.
fn thin(kept: Vec<&mut bool>, surplus: usize) -> usize {
    let (total, dropped) = (kept.len(), surplus.min(kept.len()));
    for (index, kept) in kept.into_iter().enumerate() {
        *kept = (index + 1) * dropped / total == index * dropped / total;
    }
    surplus - dropped
}

/// Leaves out spare shapes and then, below the size of the smallest ship, whatever was drawn last.
fn keep_shapes(sheet: &mut Sheet, count: usize) {
    let surplus = sheet.shapes.len() - count;
    let spare = sheet.shapes.iter_mut().filter(|shape| shape.spare).map(|shape| &mut shape.kept).collect();
    let surplus = thin(spare, surplus);
    sheet
        .shapes
        .iter_mut()
        .rev()
        .filter(|shape| shape.kept)
        .take(surplus)
        .for_each(|shape| shape.kept = false);
    drop_dangling(sheet);
}

fn drop_dangling(sheet: &mut Sheet) {
    for constraint in &mut sheet.constraints {
        constraint.kept = constraint.terms.iter().all(|term| sheet.shapes[term.shape].kept);
    }
}

fn keep_constraints(sheet: &mut Sheet, count: usize) -> Result<()> {
    drop_dangling(sheet);
    let most = sheet.constraints.iter().filter(|constraint| constraint.kept).count();
    ensure!(count <= most, "this layout has room for at most {most} constraints, not {count}");
    let mut surplus = most - count;
    for tier in [Tier::Detail, Tier::Attachment, Tier::Structure] {
        let members = sheet.constraints.iter_mut().filter(|it| it.kept && it.tier == tier);
        surplus = thin(members.map(|constraint| &mut constraint.kept).collect(), surplus);
    }
    Ok(())
}
