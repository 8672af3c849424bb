//! The spools of a layout or of a part, as a list, and as the differences between two layouts.

use std::collections::{BTreeMap, BTreeSet};

use loft_formats::{Lack, ObjectWriter};
use loft_layout::raw::PIPE_KIND;
use loft_layout::{Layout, Reading, ShapeView, Value};
use loft_piping::spec::spec_of;
use loft_piping::{Component, Fittings, Item, Spool, Works};
use rustc_hash::FxHashSet;

use crate::{Shortfall, lacks};

/// What the shop makes for some pipes: each spool that has a piece of one, whole.
pub struct Making<'a> {
    pub(crate) works: Works<'a>,
    /// The pipes that were asked for.
    pub(crate) pipes: Vec<ShapeView<'a>>,
    slots: FxHashSet<u32>,
    /// By spool.
    is_made: Vec<bool>,
}

impl<'a> Making<'a> {
    /// For the pipes among some shapes. The layout's own files lacked some fittings.
    pub fn of(
        layout: &'a Layout,
        shapes: impl IntoIterator<Item = ShapeView<'a>>,
        lacks: &'a [Lack],
    ) -> Self {
        Self::with(&lacks::fittings(layout, lacks), shapes)
    }

    pub(crate) fn with(fittings: &Fittings<'a>, shapes: impl IntoIterator<Item = ShapeView<'a>>) -> Self {
        let pipes = Vec::from_iter(shapes.into_iter().filter(|it| it.kind() == PIPE_KIND));
        let (works, slots) =
            (Works::of(fittings, &pipes), FxHashSet::from_iter(pipes.iter().map(ShapeView::slot)));
        let is_made = works
            .spools
            .iter()
            .map(|it| works.pipes_of(it).iter().any(|it| slots.contains(&it.slot())))
            .collect();
        Self { works, pipes, slots, is_made }
    }

    pub(crate) fn spools(&self) -> impl Iterator<Item = &Spool> + Clone {
        self.works.spools.iter().zip(&self.is_made).filter(|it| *it.1).map(|it| it.0)
    }

    /// Whether a component is in one of its spools, or is loose and on one of its pipes.
    pub(crate) fn is_wanted(&self, at: usize) -> bool {
        let component = &self.works.components[at];
        component.spool.map_or_else(|| self.slots.contains(&component.owner), |spool| self.is_made[spool])
    }

    /// What people call a component, with no size.
    pub(crate) fn title_of(&self, component: &Component) -> String {
        if let Item::Derived(it) = &component.item { it.title() } else { component.kind().into() }
    }

    pub(crate) fn without_spec(&self) -> impl Iterator<Item = ShapeView<'a>> {
        self.pipes.iter().copied().filter(|&it| spec_of(it).is_none())
    }

    pub(crate) fn shortfall(&self) -> Option<Shortfall> {
        self.works.uncut.first().map(|first| Shortfall::Uncut(self.works.uncut.len(), first.name().into()))
    }

    /// Its spools, and the pipes that are in none.
    pub(crate) fn json(&self) -> ObjectWriter {
        let works = &self.works;
        let ids = |pipes: &mut dyn Iterator<Item = ShapeView<'a>>| Vec::from_iter(pipes.map(|it| it.name()));
        let spool = |spool: &Spool| {
            let (field, shop): (Vec<_>, Vec<_>) =
                works.welds_of(spool).into_iter().partition(|&it| works.welds[it].is_field);
            ObjectWriter::default()
                .field("name", &spool.name)
                .field("pipes", &ids(&mut works.pipes_of(spool).into_iter()))
                .field("welds", &shop.len())
                .field("field_welds", &field.len())
                .value("length_mm", &Value::Number(spool.length))
                .optional("spec", works.parts_of(spool).find_map(|it| Some(it.own_row()?.spec)))
                .finish()
        };
        ObjectWriter::default()
            .raw("spools", &format!("[{}]", Vec::from_iter(self.spools().map(spool)).join(",")))
            .field("no_specification", &ids(&mut self.without_spec()))
            .field("uncut", &ids(&mut works.uncut.iter().copied()))
    }
}

/// How a spool differs between two layouts.
#[derive(Clone, PartialEq, Eq)]
pub enum Remake {
    /// Only the earlier has it.
    Removed,
    /// Only the later has it.
    Added,
    /// The earlier one cannot serve as the later.
    Changed,
    /// It serves, and had this other name, since just one of the two layouts is a release from before level 9.
    Renamed(String),
}

/// A layout, and which of its shapes are compared.
type Side<'a> = (&'a Layout, &'a dyn Fn(ShapeView) -> bool);

/// The spools of some shapes of an earlier and a later layout that differ, by name. `None` if neither has specifications.
pub fn spools_to_remake(sides: [Side; 2]) -> Option<Vec<(String, Remake)>> {
    sides.iter().any(|it| it.0.reads(Reading::Specs)).then_some(())?;
    let [old, new] = sides.map(|(layout, has)| {
        Making::of(layout, layout.shapes().filter(|&it| has(it) && spec_of(it).is_some()), &[])
    });
    let serves = |earlier: &Spool, later: &Spool| old.works.serves_as(earlier, &new.works, later);
    let mut earlier = BTreeMap::<_, Vec<_>>::new();
    old.spools().for_each(|it| earlier.entry(&it.name).or_default().push(it));
    let mut later = Vec::from_iter(new.spools());
    later.retain(|spool| {
        let namesakes = earlier.get_mut(&spool.name);
        namesakes.and_then(|all| all.extract_if(.., |it| serves(it, spool)).next()).is_none()
    });
    let mut earlier = Vec::from_iter(earlier.into_values().flatten());
    let mut found = Vec::new();
    if sides[0].0.is_as_in_0_6_0() != sides[1].0.is_as_in_0_6_0() {
        let pipes = |works: &Works, spool| {
            BTreeSet::from_iter(works.pipes_of(spool).iter().map(|it| it.name().into_owned()))
        };
        let mut by_pipes = BTreeMap::<_, Vec<_>>::new();
        earlier.into_iter().for_each(|it| by_pipes.entry(pipes(&old.works, it)).or_default().push(it));
        later.retain(|spool| {
            let alike = by_pipes.get_mut(&pipes(&new.works, spool));
            let same = alike.and_then(|all| all.extract_if(.., |it| serves(it, spool)).next());
            found.extend(same.map(|it| (spool.name.clone(), Remake::Renamed(it.name.clone()))));
            same.is_none()
        });
        earlier = by_pipes.into_values().flatten().collect();
    }
    let mut left = BTreeSet::from_iter(earlier.iter().map(|it| &it.name));
    let remake =
        |it: &Spool| (it.name.clone(), if left.remove(&it.name) { Remake::Changed } else { Remake::Added });
    found.extend(later.into_iter().map(remake));
    found.extend(left.into_iter().map(|name| (name.clone(), Remake::Removed)));
    Some(found)
}
