//! The hull in plan view, bow to the right: its dimensions, outline and bulkheads.

use super::catalogue::{Kind, System, compartment};
use super::sheet::{Axis, Field, Sheet, Tier};
use super::unit;

/// How far the pipe tunnel reaches to each side of the centreline.
pub(crate) const TUNNEL: i64 = 900;
/// The distance between headers. A lane is a header and the units that stand on it.
pub(crate) const LANE: i64 = unit::DEPTH + 200;
const WING: i64 = 3400;

/// The dimensions that all decks share.
#[derive(Clone, Copy)]
pub(crate) struct Hull {
    pub length: i64,
    /// Lanes on each side of the centreline, amidships.
    pub lanes: i64,
}

/// One deck's structure on the sheet.
pub(crate) struct Deck {
    /// Where the centreline meets the stern.
    pub origin: [i64; 2],
    pub centreline: usize,
    /// From stern to bow, each with its distance from the stern.
    pub bulkheads: Vec<(usize, i64)>,
}

impl Hull {
    /// The width of the tanks along each side. Narrow ships have none.
    pub fn wing(self) -> i64 {
        if self.lanes >= 3 { WING } else { 0 }
    }

    pub fn half_beam(self) -> i64 {
        TUNNEL + self.lanes * LANE + self.wing() + 500
    }

    fn stern_length(self) -> i64 {
        self.half_beam().min(self.length / 8)
    }

    fn bow_length(self) -> i64 {
        (self.half_beam() * 3).min(self.length * 3 / 10)
    }

    /// The half-breadth at a distance from the stern: a rounded transom, a parallel middle and a pointed bow.
    pub fn half_beam_at(self, x: i64) -> i64 {
        let aft = (self.stern_length() - x).max(0) * 1000 / self.stern_length();
        let fore = (x - self.length + self.bow_length()).max(0) * 1000 / self.bow_length();
        self.half_beam() * (1_000_000 - aft * aft * 3 / 10 - fore * fore) / 10_000_000 * 10
    }

    /// The height of titles: large enough to read with the whole deck in view.
    fn title_height(self) -> i64 {
        (self.length / 2400 * 20).max(400)
    }

    /// The space that a deck takes on the sheet, with its titles and a margin.
    pub fn footprint(self) -> [i64; 2] {
        [self.length + 6 * self.title_height(), 2 * self.half_beam() + 7 * self.title_height()]
    }

    pub fn draw(self, sheet: &mut Sheet, origin: [i64; 2], title: String) -> Deck {
        let ([left, middle], height) = (origin, self.title_height());
        self.draw_outline(sheet, origin);
        let geometry =
            [left, middle - self.half_beam() - 3 * height, title.len() as i64 * height, 2 * height];
        let text = sheet.add(Kind::Text, System::Hull, geometry);
        sheet.shapes[text].label = title;
        let centreline =
            sheet.add(Kind::Frame, System::Hull, [left - height, middle, self.length + 2 * height, 0]);
        sheet.lock(Field::Low(Axis::Y).of(centreline));

        let (first, last) = (self.stern_length() / 2, self.length - self.bow_length() * 2 / 5);
        let count = ((last - first) / (8000 + 1300 * self.lanes)).max(3);
        let bulkheads: Vec<_> = (0..=count)
            .map(|index| {
                let x = (first + (last - first) * index / count) / 100 * 100;
                let half = self.half_beam_at(x);
                let frame = sheet.add(Kind::Frame, System::Hull, [left + x, middle - half, 0, 2 * half]);
                sheet.shapes[frame].label = format!("Fr {}", x / 600);
                (frame, x)
            })
            .collect();
        for (index, pair) in bulkheads.windows(2).enumerate() {
            let top = middle + self.half_beam() + height / 2;
            let geometry = [left + pair[0].1, top, pair[1].1 - pair[0].1, height * 3 / 2];
            let strip = sheet.add(Kind::Box, System::Hull, geometry);
            sheet.shapes[strip].label = compartment(index).into();
            let [aft, fore] = [pair[0].0, pair[1].0].map(|frame| Field::Low(Axis::X).of(frame));
            let (a, f) = (sheet.name(aft), sheet.name(fore));
            let (x, w) = (Field::Low(Axis::X).of(strip), Field::Size(Axis::X).of(strip));
            sheet.compute(Tier::Structure, x, &a, &[aft]);
            sheet.compute(Tier::Structure, w, &format!("abs({f} - {a})"), &[aft, fore]);
        }
        Deck { origin, centreline, bulkheads }
    }

    /// The shell plating, as a ring of straight runs joined end to end.
    fn draw_outline(self, sheet: &mut Sheet, [left, middle]: [i64; 2]) {
        let (aft_steps, fore_steps) = (2 + self.lanes, 4 + 2 * self.lanes);
        let stern = (0..=aft_steps).map(|step| self.stern_length() * step / aft_steps);
        let bow = (0..=fore_steps).rev().map(|step| self.length - self.bow_length() * step / fore_steps);
        let side: Vec<_> = stern.chain(bow).map(|x| (left + x, self.half_beam_at(x))).collect();
        let port = side.iter().map(|&(x, half)| [x, middle - half]);
        let ring: Vec<_> =
            port.chain(side.iter().rev().skip(1).map(|&(x, half)| [x, middle + half])).collect();
        let first = sheet.shapes.len();
        for (index, from) in ring.iter().enumerate() {
            let to = ring[(index + 1) % ring.len()];
            let plate = sheet.add(Kind::Pipe, System::Hull, [from[0], from[1], to[0], to[1]]);
            sheet.shapes[plate].bore = 80 + 20 * self.lanes;
        }
        for index in 0..ring.len() {
            let (plate, next) = (first + index, first + (index + 1) % ring.len());
            for axis in [Axis::X, Axis::Y] {
                sheet.tie(Tier::Structure, Field::Start(axis).of(next), Field::End(axis).of(plate));
            }
        }
    }
}
