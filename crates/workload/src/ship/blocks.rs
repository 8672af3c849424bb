//! Blocks: the four large groups whose drags ripple, each made by joining the groups of neighbouring rooms.
//!
//! Each piece of a room is joined to its block once, so a block is a tree.

use super::hull::Deck;
use super::piping::{Piece, Room};
use super::sheet::{Axis, Field, Sheet, Term, Tier, plus};
use super::unit::Unit;

/// How a block's pieces are held together.
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub enum Form {
    /// Rigid: each piece keeps its distance from the one before.
    Chain,
    /// Rigid: each piece keeps its distance from one bulkhead.
    Star,
    /// Not rigid: each piece keeps its proportion of the way from the aftmost bulkhead to the foremost.
    Stretch,
    /// Not rigid: a chain on each side, the two mirrored about the centreline.
    Mirror,
}

pub(crate) struct Block {
    pub form: Form,
    /// The attributes that it can be dragged by.
    pub handles: Vec<Term>,
    /// The constraints that join its pieces.
    pub joints: Vec<usize>,
}

/// Counts the attributes that a change reaches, each once over all calls.
pub(crate) struct Reach {
    /// Sorted pairs of an attribute and a constraint that names it.
    uses: Vec<(u32, u32)>,
    seen: Vec<bool>,
}

impl Reach {
    pub fn new(sheet: &Sheet) -> Reach {
        let kept = sheet.constraints.iter().enumerate().filter(|(_, constraint)| constraint.kept);
        let mut uses: Vec<_> = kept
            .flat_map(|(index, it)| it.terms.iter().map(move |term| (term.slot() as u32, index as u32)))
            .collect();
        uses.sort_unstable();
        Reach { uses, seen: vec![false; sheet.shapes.len() * Term::SLOTS] }
    }

    pub fn from(&mut self, sheet: &Sheet, start: Term) -> usize {
        let (mut stack, mut count) = (vec![start.slot()], 0);
        while let Some(slot) = stack.pop() {
            if std::mem::replace(&mut self.seen[slot], true) {
                continue;
            }
            count += 1;
            let first = self.uses.partition_point(|&(used, _)| (used as usize) < slot);
            for &(_, index) in self.uses[first..].iter().take_while(|&&(used, _)| used as usize == slot) {
                let constraint = &sheet.constraints[index as usize];
                stack.extend(constraint.terms[..constraint.adjustable].iter().map(|term| term.slot()));
            }
        }
        count
    }
}

/// Makes a block that reaches `size` attributes in each quarter of the ship, as far as the quarter has them, and
/// locks the bulkheads that no block moves.
pub(crate) fn join(
    sheet: &mut Sheet,
    decks: &[Deck],
    rooms: &[Room],
    units: &mut [Unit],
    size: usize,
) -> Vec<Block> {
    let mut reach = Reach::new(sheet);
    let mut blocks = Vec::new();
    for (quarter, form) in [Form::Chain, Form::Mirror, Form::Star, Form::Stretch].into_iter().enumerate() {
        let axis = if form == Form::Mirror { Axis::Y } else { Axis::X };
        let rooms = &rooms[rooms.len() * quarter / 4..rooms.len() * (quarter + 1) / 4];
        let all = rooms.iter().flat_map(|room| room.pieces[axis as usize].iter().map(move |&it| (room, it)));
        let (mut pieces, mut reached) = (Vec::new(), 0);
        for (room, piece) in all.filter(|(_, piece)| sheet.shapes[piece.term.shape].kept) {
            if reached >= size {
                break;
            }
            reached += reach.from(sheet, piece.term);
            piece.unit.inspect(|&unit| units[unit].in_block[axis as usize] = true);
            pieces.push((room, piece));
        }
        if !pieces.is_empty() {
            blocks.push(join_pieces(sheet, decks, form, &pieces));
        }
    }
    for &(frame, _) in decks.iter().flat_map(|deck| &deck.bulkheads) {
        let x = Field::Low(Axis::X).of(frame);
        if blocks.iter().all(|block| block.handles[0] != x) {
            sheet.lock(x);
        }
    }
    blocks
}

fn join_pieces(sheet: &mut Sheet, decks: &[Deck], form: Form, pieces: &[(&Room, Piece)]) -> Block {
    let deck = &decks[pieces[0].0.deck];
    let bulkhead = |index: usize| Field::Low(Axis::X).of(deck.bulkheads[index].0);
    let (aftmost, hub, foremost) = (bulkhead(0), bulkhead(1), bulkhead(deck.bulkheads.len() - 1));
    let handles = match form {
        Form::Star => vec![hub],
        Form::Stretch => vec![foremost],
        Form::Chain | Form::Mirror => Vec::new(),
    };
    let mut block = Block { form, handles, joints: Vec::new() };
    let mut chain_ends: [Option<Term>; 2] = [None; 2];
    for &(room, Piece { term, .. }) in pieces {
        let mut is_handle = true;
        let joint = match form {
            Form::Star => Some(sheet.tie(Tier::Structure, term, hub)),
            Form::Stretch => {
                let from_stern = sheet.value(term) - decks[room.deck].origin[0];
                let span = sheet.value(foremost) - sheet.value(aftmost);
                let share = (from_stern * 1000 / span).clamp(50, 999);
                // Dragging a piece near the stern would throw the bow end many times as far.
                is_handle = share >= 500;
                let rest_um = (sheet.value(term) - sheet.value(aftmost)) * 1000 - share * span;
                let [t, a, f] = [term, aftmost, foremost].map(|term| sheet.name(term));
                let eq = format!("{t} = {a} + 0.{share:03} * ({f} - {a}){}", plus(rest_um));
                Some(sheet.relate_adjusting(Tier::Structure, eq, &[term, foremost], &[aftmost]))
            }
            Form::Chain | Form::Mirror => {
                let side = usize::from(form == Form::Mirror && room.side > 0);
                match (chain_ends[side].replace(term), chain_ends[1 - side]) {
                    (Some(before), _) => Some(sheet.tie(Tier::Structure, term, before)),
                    (None, Some(opposite)) => Some(mirror(sheet, term, opposite, deck.centreline)),
                    (None, None) => None,
                }
            }
        };
        block.joints.extend(joint);
        block.handles.extend(is_handle.then_some(term.attribute()));
    }
    block
}

fn mirror(sheet: &mut Sheet, term: Term, opposite: Term, centreline: usize) -> usize {
    let centre = Field::Low(Axis::Y).of(centreline);
    let rest = sheet.value(term) + sheet.value(opposite) - 2 * sheet.value(centre);
    let [t, o, c] = [term, opposite, centre].map(|term| sheet.name(term));
    let eq = format!("{t} = 2 * {c} - {o}{}", plus(rest * 1000));
    sheet.relate_adjusting(Tier::Structure, eq, &[term, opposite], &[centre])
}

/// On each header outside the blocks, keeps the second unit between the first and the third, with all three adjustable.
pub(crate) fn space_evenly(sheet: &mut Sheet, rooms: &[Room], units: &[Unit]) {
    for header in rooms.iter().flat_map(|room| &room.headers) {
        let [a, m, b, ..] = &units[header.clone()] else { continue };
        if [a, m, b].iter().any(|unit| unit.in_block[Axis::X as usize]) {
            continue;
        }
        let terms = [m, a, b].map(|unit| Field::Centre(Axis::X).of(unit.handle));
        let rest_um = sheet.value(terms[0]) * 1000 - (sheet.value(terms[1]) + sheet.value(terms[2])) * 500;
        let [m, a, b] = terms.map(|term| sheet.name(term));
        sheet.relate(Tier::Structure, format!("{m} = ({a} + {b}) / 2{}", plus(rest_um)), &terms, &[]);
    }
}
