//! The cuttings of some pipes, put together: each piece and fitting once, with the welds between them.

use loft_layout::ShapeView;
use loft_layout::raw::PIPE_KIND;
use rustc_hash::{FxHashMap, FxHashSet};

use super::names::Mark;
use super::{Cutting, Derived, Form, Item};
use crate::space::{Spot, apart};
use crate::spec::Row;
use crate::{Fittings, Plant, Seat};

/// Two pipes may put one port this far apart: each may miss a fitting's middle by a millimetre.
const SAME_PORT: i64 = 2500;

/// A piece or a fitting.
pub struct Component<'a> {
    /// What it is.
    pub item: Item<'a>,
    /// The first pipe that has it.
    pub pipe: ShapeView<'a>,
    /// That pipe's row, if it has a specification.
    pub row: Option<Row<'a>>,
    /// Its place among that pipe's stretches.
    pub stretch: usize,
    pub(super) mark: Mark<'a>,
    /// The slot of the pipe whose papers have it, if it is in no spool.
    pub owner: u32,
    /// Its middle, or where its legs meet.
    pub centre: Spot,
    /// What it takes up along that pipe, which for a piece is its length.
    pub length: i64,
    /// Its ends.
    pub ports: Vec<Port>,
    /// Its place among the spools, if it is in one.
    pub spool: Option<usize>,
}

/// An end of a component.
#[derive(Clone, Copy)]
pub struct Port {
    /// Where it is.
    pub at: Spot,
    /// In micrometres.
    pub bore: i64,
    /// The place of the weld there.
    pub weld: Option<usize>,
    /// The place of the component that it meets, by a weld or otherwise.
    pub next: Option<usize>,
}

/// A weld.
pub struct Weld<'a> {
    /// The row of its bore.
    pub row: Row<'a>,
    /// The components that it joins, each with its port. There is one if the other's pipe cannot be cut.
    pub sides: Vec<(usize, usize)>,
    /// How far the run turns at it, in thousandths of a degree.
    pub skew: i64,
    /// Whether it is made on board, and so is between spools.
    pub is_field: bool,
}

/// What some pipes are made of, with all that is welded to them.
#[derive(Default)]
pub struct Works<'a> {
    /// By their pipes' [precedence](Plant::precedence), and then from the start of each.
    pub components: Vec<Component<'a>>,
    /// In the same order.
    pub welds: Vec<Weld<'a>>,
    /// In the order of their first components.
    pub spools: Vec<super::Spool>,
    /// The pipes that cannot be cut, in that order.
    pub uncut: Vec<ShapeView<'a>>,
    places: FxHashMap<Key, usize>,
}

/// What every pipe that shares something knows it by.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Key {
    Own(u32, usize),
    Placed(u32),
    Derived(u32, Spot, Form),
}

impl Key {
    fn of(pipe: ShapeView, stretch: usize, item: &Item) -> Self {
        match item {
            Item::Placed(seat, _) if let Some(fitting) = seat.fitting => Self::Placed(fitting.slot()),
            &Item::Derived(Derived { owner, centre, form, .. }) => Self::Derived(owner, centre, form),
            _ => Self::Own(pipe.slot(), stretch),
        }
    }
}

impl Component<'_> {
    /// Its kind in a bill.
    pub fn kind(&self) -> &str {
        match &self.item {
            Item::Piece => PIPE_KIND,
            Item::Placed(seat, _) => seat.fitting.map_or("fitting", |it| it.kind()),
            Item::Derived(it) => it.kind(),
        }
    }

    /// Its length along the centre lines, between their corners.
    pub fn centre_line(&self) -> i64 {
        match self.item {
            Item::Piece => self.length,
            _ => self.ports.iter().map(|port| apart(self.centre, port.at)).sum(),
        }
    }

    fn port_at(&mut self, at: Spot, bore: i64) -> usize {
        let is_shared = !matches!(self.item, Item::Piece);
        let known = self.ports.iter().position(|it| is_shared && apart(it.at, at) <= SAME_PORT);
        known.unwrap_or_else(|| {
            self.ports.push(Port { at, bore, weld: None, next: None });
            self.ports.len() - 1
        })
    }
}

impl<'a> Works<'a> {
    /// Cuts some pipes, and those that are joined to them as far as a spool could reach.
    pub fn of(fittings: &Fittings<'a>, pipes: &[ShapeView<'a>]) -> Self {
        let (mut cuttings, mut next) = (Vec::new(), pipes.to_vec());
        let mut known = FxHashSet::from_iter(pipes.iter().map(ShapeView::slot));
        while !next.is_empty() {
            let more = fittings.for_each(&next, |fittings, pipe| (pipe, fittings.cutting(pipe)));
            let joined = more.iter().flat_map(|(pipe, it)| {
                it.iter()
                    .flat_map(|it| it.joined_to(fittings))
                    .filter_map(|slot| pipe.layout().shape_at(slot))
            });
            next = joined.filter(|it| it.kind() == PIPE_KIND && known.insert(it.slot())).collect();
            cuttings.extend(more);
        }
        Self::of_cuttings(fittings.plant, cuttings)
    }

    /// A weld to a pipe that is not among these is a field weld.
    pub(super) fn of_cuttings(
        plant: Plant<'a>,
        mut cuttings: Vec<(ShapeView<'a>, Option<Cutting<'a>>)>,
    ) -> Self {
        cuttings.sort_by_cached_key(|it| plant.precedence(it.0.slot()));
        let (mut works, mut spares) = (Self::default(), Vec::new());
        for (pipe, cutting) in &cuttings {
            match cutting {
                Some(cutting) => works.add(plant, *pipe, cutting, &mut spares),
                None => works.uncut.push(*pipe),
            }
        }
        works.complete(spares);
        cuttings.iter().flat_map(|it| &it.1).for_each(|cutting| works.bolt_on(cutting));
        works.split();
        works.name_spools(plant.is_as_in_0_6_0);
        works
    }

    /// The component that is one of a pipe's stretches, if that is a piece.
    pub fn piece(&self, pipe: ShapeView, stretch: usize) -> Option<&Component<'a>> {
        self.places.get(&Key::Own(pipe.slot(), stretch)).map(|&at| &self.components[at])
    }

    /// An end of a fitting that the pipe does not come out of is `spare`: it may be no port, as opposite a tee's branch.
    fn add(
        &mut self,
        plant: Plant<'a>,
        pipe: ShapeView<'a>,
        cutting: &Cutting<'a>,
        spares: &mut Vec<(usize, Spot, i64)>,
    ) {
        let Cutting { run, row, ref stretches, .. } = *cutting;
        let bore = if let Some(loft_layout::Value::Number(bore)) = pipe.value("bore") { bore } else { 0 };
        let mut places = Vec::new();
        for ((at, stretch), mark) in stretches.iter().enumerate().zip(Mark::all(plant, pipe.slot(), cutting))
        {
            let (key, item) = (Key::of(pipe, at, &stretch.item), stretch.item.clone());
            let span = match &item {
                Item::Placed(seat, _) if row.is_none() => seat.span.unwrap_or(stretch.span),
                _ => stretch.span,
            };
            let centre =
                if let Item::Derived(it) = &item { it.centre } else { run.at(span[0].midpoint(span[1])) };
            let owner = match &item {
                _ if plant.is_as_in_0_6_0 => None,
                Item::Placed(seat, _) => seat.berths.first().map(|it| it.0),
                Item::Derived(it) => Some(it.owner),
                Item::Piece => None,
            };
            let place = *self.places.entry(key).or_insert_with(|| match item {
                Item::Derived(Derived { form: Form::Weld, row, skew, .. }) => {
                    self.welds.push(Weld { row, sides: Vec::new(), skew, is_field: false });
                    self.welds.len() - 1
                }
                item => {
                    let (length, ports) = (span[1] - span[0], Vec::new());
                    self.components.push(Component {
                        item,
                        pipe,
                        row,
                        stretch: at,
                        mark,
                        owner: owner.unwrap_or(pipe.slot()),
                        centre,
                        length,
                        ports,
                        spool: None,
                    });
                    self.components.len() - 1
                }
            });
            places.push((place, span));
        }
        for (at, (stretch, &(place, span))) in stretches.iter().zip(&places).enumerate() {
            if let Item::Derived(Derived { form: Form::Weld, field_weld, .. }) = stretch.item {
                self.welds[place].is_field |= field_weld.is_some();
                continue;
            }
            for (beside, spot) in [at.checked_sub(1), Some(at + 1)].into_iter().zip(span.map(|it| run.at(it)))
            {
                let beside = beside.and_then(|it| Some((&stretches.get(it)?.item, places[it].0)));
                match beside {
                    Some((item, weld)) if item.is_weld() => {
                        // No other pipe has this port, though the two of a slight bend are close.
                        let (ports, bore) = (&mut self.components[place].ports, self.welds[weld].row.bore);
                        self.welds[weld].sides.push((place, ports.len()));
                        ports.push(Port { at: spot, bore, weld: Some(weld), next: None });
                    }
                    None if !matches!(stretch.item, Item::Piece) => spares.push((place, spot, bore)),
                    _ => {
                        let port = self.components[place].port_at(spot, bore);
                        self.components[place].ports[port].next = beside.map(|it| it.1);
                    }
                }
            }
        }
    }

    /// Adds the fittings beyond a pipe's ends that are on no pipe, and tells each bolted face what it meets.
    fn bolt_on(&mut self, cutting: &Cutting<'a>) {
        for row in &cutting.rows {
            let Some(&first) = self.places.get(&Key::Placed(row.first)) else { continue };
            let Component { pipe, stretch, owner, ref mark, ref ports, .. } = self.components[first];
            let (mark, bore, mut before) = (mark.clone(), ports.first().map_or(0, |it| it.bore), first);
            for &(slot, faces) in &row.loose {
                let Some(fitting) = pipe.layout().shape_at(slot) else { continue };
                let place = *self.places.entry(Key::Placed(slot)).or_insert_with(|| {
                    let seat =
                        Seat { name: fitting.name(), fitting: Some(fitting), span: None, berths: Vec::new() };
                    self.components.push(Component {
                        item: Item::Placed(seat, cutting.row),
                        pipe,
                        row: cutting.row,
                        stretch,
                        mark: mark.clone(),
                        owner,
                        centre: cutting.run.at(faces[0].midpoint(faces[1])),
                        length: (faces[1] - faces[0]).abs(),
                        ports: faces
                            .map(|it| Port { at: cutting.run.at(it), bore, weld: None, next: None })
                            .into(),
                        spool: None,
                    });
                    self.components.len() - 1
                });
                self.bolt(std::mem::replace(&mut before, place), place);
            }
            if let Some(&last) = row.last.and_then(|it| self.places.get(&Key::Placed(it))) {
                self.bolt(before, last);
            }
        }
    }

    fn bolt(&mut self, one: usize, other: usize) {
        for [own, next] in [[one, other], [other, one]] {
            let towards = self.components[next].centre;
            let face = self.components[own].ports.iter_mut().min_by_key(|it| apart(it.at, towards));
            face.filter(|it| it.weld.is_none()).into_iter().for_each(|it| it.next = Some(next));
        }
    }

    /// Gives each fitting as many ports as it has, and tells each port what is across its weld.
    fn complete(&mut self, spares: Vec<(usize, Spot, i64)>) {
        for (place, spot, bore) in spares {
            let component = &mut self.components[place];
            let wanted = if component.kind() == "tee" { 3 } else { 2 };
            if component.ports.len() < wanted && apart(component.centre, spot) > SAME_PORT {
                component.port_at(spot, bore);
            }
        }
        for weld in &self.welds {
            if let [one, other] = weld.sides[..] {
                self.components[one.0].ports[one.1].next = Some(other.0);
                self.components[other.0].ports[other.1].next = Some(one.0);
            }
        }
    }
}

impl Cutting<'_> {
    /// The slots of the shapes that a weld could lead to.
    pub(super) fn welded_to(&self) -> impl Iterator<Item = u32> {
        let seats = self.stretches.iter().filter_map(|it| match &it.item {
            Item::Placed(seat, Some(_)) => Some(seat),
            _ => None,
        });
        let beyond = seats.flat_map(|seat| seat.berths.iter().map(|it| it.0));
        self.inputs.iter().chain(&self.sequels).copied().chain(beyond)
    }

    /// The same, or a bolted face.
    fn joined_to(&self, fittings: &Fittings) -> impl Iterator<Item = u32> {
        let mates = self.rows.iter().filter_map(|it| it.last);
        let mates = mates.flat_map(|it| fittings.plant.berths(&fittings.atlas, it));
        self.welded_to().chain(mates.map(|it| it.0))
    }
}
