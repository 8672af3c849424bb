//! What differs between two layouts. Shapes and constraints are matched by the ids that they show, but a
//! shape that took over the id of a deleted one is taken for it only if it is of the same kind and has the same texts.

use std::cmp::{Ordering, Reverse};
use std::collections::{BTreeMap, BTreeSet};

use loft_exchange::{Remake, spools_to_remake};
use loft_formats::ObjectWriter;
use loft_layout::raw::PIPE_KIND;
use loft_layout::{CheckView, ConstraintView, Field, Layout, ShapeView, Value, format_mm};
use loft_piping::with_their_fittings;
use loft_query::{Matcher, Query};

/// A kind of difference, in the order listed.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum How {
    Removed,
    Added,
    /// Its size, text or equation differs, or a pipe's ends moved apart.
    Changed,
    /// All its positions shifted together, and nothing else differs.
    Moved,
}

impl How {
    fn word(self) -> &'static str {
        ["removed", "added", "changed", "moved"][self as usize]
    }
}

struct Shapes<'a> {
    how: How,
    from: Option<ShapeView<'a>>,
    to: Option<ShapeView<'a>>,
    /// The furthest that the corner of a box, or an end of a pipe, moved.
    distance_um: i64,
}

/// The slots of a layout's shapes that are compared, unless all are.
struct Part(Option<BTreeSet<u32>>);

impl Part {
    fn has<'a>(&self, shapes: impl IntoIterator<Item = ShapeView<'a>>) -> bool {
        self.0.as_ref().is_none_or(|slots| shapes.into_iter().all(|shape| slots.contains(&shape.slot())))
    }

    fn add(&mut self, shape: ShapeView) {
        self.0.iter_mut().for_each(|slots| _ = slots.insert(shape.slot()));
    }

    fn remove(&mut self, shape: ShapeView) {
        self.0.iter_mut().for_each(|slots| _ = slots.remove(&shape.slot()));
    }
}

/// Tells how far a part has the shape in a slot: whether its bill counts it, and whether its file has it.
fn shares<'a>(layout: &'a Layout, part: Option<&'a Query>) -> impl FnMut(u32) -> [bool; 2] {
    let mut matchers = part.map(|part| [Matcher::by_middles(part, layout), Matcher::new(part, layout)]);
    move |slot| matchers.as_mut().map_or([true; 2], |both| both.each_mut().map(|it| it.matches(slot)))
}

type Constraints<'a> = (How, Option<ConstraintView<'a>>, Option<ConstraintView<'a>>);
type Checks<'a> = (How, Option<CheckView<'a>>, Option<CheckView<'a>>);

/// The differences as one JSON object: counts of all, and the first `limit` shapes and constraints of each kind.
pub fn compare(from: &Layout, to: &Layout, limit: usize) -> String {
    compare_parts(from, to, [None; 2], limit)
}

/// The same for the part of each that a query picks, with the constraints and checks within it. What only one part
/// has is added or removed. But with one query for both, a shape that has come or gone by changing is listed with that change.
pub fn compare_parts(from: &Layout, to: &Layout, parts: [Option<&Query>; 2], limit: usize) -> String {
    differences(from, to, parts, false, limit)
}

/// The same for a released part and the present. A released shape that is still there is compared, even if the query
/// no longer picks it, as after a thaw.
pub fn compare_with_present(from: &Layout, present: &Layout, part: Option<&Query>, limit: usize) -> String {
    differences(from, present, [part; 2], true, limit)
}

fn differences(
    from: &Layout,
    to: &Layout,
    parts: [Option<&Query>; 2],
    is_present: bool,
    limit: usize,
) -> String {
    let [mut before, mut after] = [(from, parts[0]), (to, parts[1])].map(|(layout, part)| {
        Part(part.map(|part| part.on_papers(layout).iter().map(ShapeView::slot).collect()))
    });
    if is_present && parts[0].is_some() {
        let mut share = shares(from, parts[0]);
        let released =
            from.shapes().filter(|it| share(it.slot()) != [false; 2]).filter_map(|it| counterpart(it, to));
        let with_fittings = with_their_fittings(to, released.collect()).into_iter();
        let is_new = |it: &ShapeView| counterpart(*it, from).is_none_or(|old| !before.has([old]));
        with_fittings.filter(is_new).for_each(|it| after.add(it));
    }
    let added = to.shapes().filter(|&it| counterpart(it, from).is_none()).map(|it| (None, Some(it)));
    let (mut share_before, mut share_after) = (shares(from, parts[0]), shares(to, parts[1]));
    let mut shapes = Vec::new();
    for (old, new) in from.shapes().map(|it| (Some(it), counterpart(it, to))).chain(added) {
        if let Some((old, new)) = old.zip(new).filter(|&(old, new)| before.has([old]) && after.has([new])) {
            match share_before(old.slot()).cmp(&share_after(new.slot())) {
                Ordering::Less => before.remove(old),
                Ordering::Greater => after.remove(new),
                Ordering::Equal => {}
            }
        }
        if let Some((old, new)) = old.zip(new)
            && before.has([old]) != after.has([new])
            && ((is_present && before.has([old]))
                // It is another part's, and shares a fitting with this one on one side only.
                || (old.kind() == PIPE_KIND && [share_before(old.slot()), share_after(new.slot())] == [[false; 2]; 2])
                || (parts[0] == parts[1] && !differing(old, new).is_empty()))
        {
            before.add(old);
            after.add(new);
        }
        shapes.extend(Shapes::between(old.filter(|_| before.has(old)), new.filter(|_| after.has(new))));
    }
    shapes.sort_by_key(|it| (it.how, Reverse(it.distance_um)));
    let sides = [(from, &before), (to, &after)];
    let constraints = changed_constraints(sides.map(|(layout, part)| {
        layout.constraints().filter(|it| it.output().is_some() && part.has(it.shapes())).collect()
    }));
    let checks = changed_checks(sides);

    let counts = |kinds: &[How], all: Vec<How>| {
        let count = |how| all.iter().filter(|&&it| it == how).count();
        kinds
            .iter()
            .fold(ObjectWriter::default(), |object, &how| object.field(how.word(), &count(how)))
            .finish()
    };
    let kinds = [How::Removed, How::Added, How::Changed, How::Moved];
    let list = |items: Vec<String>| format!("[{}]", items.join(",\n"));
    // They are those that `loft spools` lists for each side. A released pipe counts in the present wherever it has gone.
    let old = BTreeSet::from_iter(
        from.shapes()
            .filter(|it| it.kind() == PIPE_KIND)
            .map(|it| it.slot())
            .filter(|&it| share_before(it)[0]),
    );
    let is_released = |it| is_present && counterpart(it, from).is_some_and(|it| old.contains(&it.slot()));
    let new = BTreeSet::from_iter(
        to.shapes()
            .filter(|&it| it.kind() == PIPE_KIND && (share_after(it.slot())[0] || is_released(it)))
            .map(|it| it.slot()),
    );
    let spools =
        spools_to_remake([(from, &|it| old.contains(&it.slot())), (to, &|it| new.contains(&it.slot()))]);
    let with_spools = spools.map_or_else(ObjectWriter::default, |spools| {
        let mut renamed = Vec::new();
        let how = |(name, remake): (String, Remake)| match remake {
            Remake::Removed => Some((How::Removed, name)),
            Remake::Added => Some((How::Added, name)),
            Remake::Changed => Some((How::Changed, name)),
            Remake::Renamed(was) => {
                renamed.push(ObjectWriter::default().field("spool", &name).field("was", &was).finish());
                None
            }
        };
        let mut spools = Vec::from_iter(spools.into_iter().filter_map(how));
        spools.sort_by_key(|it| it.0);
        let json = |(how, name): &(How, String)| {
            ObjectWriter::default().field("spool", name).field("how", how.word()).finish()
        };
        let object = ObjectWriter::default();
        (if renamed.is_empty() { object } else { object.raw("renamed_spools", &list(renamed)) })
            .raw("spool_counts", &counts(&kinds[..3], spools.iter().map(|it| it.0).collect()))
            .raw("spools", &list(first(&spools, limit, |it| it.0).map(json).collect()))
    });
    with_spools
        .raw("shape_counts", &counts(&kinds, shapes.iter().map(|it| it.how).collect()))
        .raw("constraint_counts", &counts(&kinds[..3], constraints.iter().map(|it| it.0).collect()))
        .raw("check_counts", &counts(&kinds[..3], checks.iter().map(|it| it.0).collect()))
        .raw("furthest", &format_mm(shapes.iter().map(|it| it.distance_um).max().unwrap_or(0)))
        .raw("shapes", &list(first(&shapes, limit, |it| it.how).map(Shapes::json).collect()))
        .raw("constraints", &list(first(&constraints, limit, |it| it.0).map(constraint_json).collect()))
        .raw("checks", &list(first(&checks, limit, |it| it.0).map(check_json).collect()))
        .finish()
}

/// The same shape in another layout, or one like it in all but numbers, as when a deletion is undone.
fn counterpart<'a>(shape: ShapeView, other: &'a Layout) -> Option<ShapeView<'a>> {
    let is_text = |value: &Option<Value>| matches!(value, Some(Value::Text(_)));
    let is_same = |it: &ShapeView| {
        it.id() == shape.id()
            || !differing(shape, *it).iter().any(|(_, from, to)| is_text(from) || is_text(to))
    };
    other.shape(&shape.name()).filter(|it| it.kind() == shape.kind() && is_same(it))
}

fn first<T>(sorted: &[T], limit: usize, how: fn(&T) -> How) -> impl Iterator<Item = &T> {
    sorted.chunk_by(move |a, b| how(a) == how(b)).flat_map(move |alike| alike.iter().take(limit))
}

impl<'a> Shapes<'a> {
    fn between(from: Option<ShapeView<'a>>, to: Option<ShapeView<'a>>) -> Option<Self> {
        let (Some(old), Some(new)) = (from, to) else {
            return from.or(to).map(|_| Self {
                how: if to.is_some() { How::Added } else { How::Removed },
                from,
                to,
                distance_um: 0,
            });
        };
        let differing = differing(old, new);
        if differing.is_empty() {
            return None;
        }
        let shifts = shifts(old, new);
        let is_position = |name: &str| corners(old).iter().flatten().any(|field| field.name() == name);
        let is_rigid = shifts.first() == shifts.last()
            && differing.iter().all(|(name, from, to)| is_position(name) && distance(from, to).is_some());
        let length = |&(dx, dy): &(i64, i64)| {
            let doubled = (4 * (i128::from(dx).pow(2) + i128::from(dy).pow(2))).isqrt();
            ((doubled + 1) / 2) as i64
        };
        let distance_um = shifts.iter().map(length).max().unwrap_or(0);
        Some(Self { how: if is_rigid { How::Moved } else { How::Changed }, from, to, distance_um })
    }

    fn json(&self) -> String {
        let shape = self.to.or(self.from).expect("one layout has it");
        let mut object = ObjectWriter::default()
            .field("shape", &shape.name())
            .field("kind", shape.kind())
            .field("how", self.how.word());
        let (Some(old), Some(new)) = (self.from, self.to) else { return object.finish() };
        object = object.optional("remade", (old.id() != new.id()).then_some(true));
        if let (How::Moved, Some(&(dx, dy))) = (self.how, shifts(old, new).first()) {
            object = object.raw("dx", &format_mm(dx)).raw("dy", &format_mm(dy));
        }
        let values =
            differing(old, new).into_iter().fold(ObjectWriter::default(), |values, (name, from, to)| {
                let by = distance(&from, &to).map(Value::Number);
                let present = [("from", from), ("to", to), ("by", by)].into_iter();
                let present: Vec<_> = present.filter_map(|(word, value)| Some((word, value?))).collect();
                values.raw(&name, &ObjectWriter::default().values(&present).finish())
            });
        object.raw("distance", &format_mm(self.distance_um)).raw("values", &values.finish()).finish()
    }
}

/// The attributes whose values differ, with both. A shape may lack one.
pub(crate) fn differing(old: ShapeView, new: ShapeView) -> Vec<(String, Option<Value>, Option<Value>)> {
    let (before, after) = (old.values(), new.values());
    if before == after {
        return Vec::new();
    }
    let only_new = after.iter().filter(|(name, _)| old.value(name).is_none());
    let all =
        before.iter().chain(only_new).map(|(name, _)| (name.to_string(), old.value(name), new.value(name)));
    all.filter(|(_, from, to)| from != to).collect()
}

fn distance(from: &Option<Value>, to: &Option<Value>) -> Option<i64> {
    let (Some(Value::Number(from)), Some(Value::Number(to))) = (from, to) else { return None };
    Some(to - from)
}

fn corners(shape: ShapeView) -> &'static [[Field; 2]] {
    static PIPE: [[Field; 2]; 2] = [[Field::X1, Field::Y1], [Field::X2, Field::Y2]];
    static BOX: [[Field; 2]; 1] = [[Field::X, Field::Y]];
    if shape.kind() == "pipe" { &PIPE } else { &BOX }
}

/// How far each of a shape's corners moved, in x and y.
fn shifts(old: ShapeView, new: ShapeView) -> Vec<(i64, i64)> {
    let shift = |field: &Field| distance(&old.value(field.name()), &new.value(field.name()));
    corners(old).iter().filter_map(|[x, y]| shift(x).zip(shift(y))).collect()
}

/// Which attribute a constraint computes follows the last drag, so that is no difference.
fn changed_constraints<'a>([before, after]: [Vec<ConstraintView<'a>>; 2]) -> Vec<Constraints<'a>> {
    // A definition never changes, so only those that one side lacks are matched by name. Both are in order of identity.
    let unshared = |these: &[ConstraintView<'a>], those: &[ConstraintView<'a>]| {
        let mut rest = those.iter().map(ConstraintView::id).peekable();
        let is_unshared = |it: &&ConstraintView| {
            while rest.next_if(|&id| id < it.id()).is_some() {}
            rest.peek() != Some(&it.id())
        };
        BTreeMap::from_iter(these.iter().filter(is_unshared).map(|it| (it.name(), *it)))
    };
    let (before, after) = (unshared(&before, &after), unshared(&after, &before));
    let kept = before.iter().filter_map(|(name, old)| match after.get(name).copied() {
        None => Some((How::Removed, Some(*old), None)),
        Some(new) if old.eq() == new.eq() && adjust_alike(*old, new) => None,
        new => Some((How::Changed, Some(*old), new)),
    });
    let added = after.iter().filter(|(name, _)| !before.contains_key(*name));
    let mut changed: Vec<_> = kept.chain(added.map(|(_, new)| (How::Added, None, Some(*new)))).collect();
    changed.sort_by_key(|(how, ..)| *how);
    changed
}

fn adjust_alike(old: ConstraintView, new: ConstraintView) -> bool {
    let layout = new.terms().next().expect("a constraint has a follower").shape().layout();
    loft_authoring::adjust_alike(layout, &new.request_for(None), &old.request_for(None))
}

fn constraint_json((how, from, to): &Constraints) -> String {
    ObjectWriter::default()
        .optional("constraint", to.or(*from).map(|it| it.name()))
        .field("how", how.word())
        .optional("from", from.map(|it| it.eq()))
        .optional("to", to.map(|it| it.eq()))
        .optional("from_adjust", from.and_then(|it| it.adjust()))
        .optional("to_adjust", to.and_then(|it| it.adjust()))
        .finish()
}

fn changed_checks<'a>([(from, before), (to, after)]: [(&'a Layout, &Part); 2]) -> Vec<Checks<'a>> {
    let (was_in, is_in) = (|it: &CheckView| before.has(it.shapes()), |it: &CheckView| after.has(it.shapes()));
    let kept = from.checks().filter(was_in).filter_map(|old| match to.check(&old.name()).filter(is_in) {
        None => Some((How::Removed, Some(old), None)),
        Some(new) if new.id() == old.id() || new.rule() == old.rule() => None,
        new => Some((How::Changed, Some(old), new)),
    });
    let added = to.checks().filter(is_in).filter(|new| from.check(&new.name()).filter(was_in).is_none());
    let mut changed: Vec<_> = kept.chain(added.map(|new| (How::Added, None, Some(new)))).collect();
    changed.sort_by_key(|(how, ..)| *how);
    changed
}

fn check_json((how, from, to): &Checks) -> String {
    ObjectWriter::default()
        .optional("check", to.or(*from).map(|it| it.name()))
        .field("how", how.word())
        .optional("from", from.map(|it| it.rule()))
        .optional("to", to.map(|it| it.rule()))
        .finish()
}
