//! Bills of materials, cut lists, and the difference between two bills. `docs/papers.md` has the rules.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, BufWriter, Write};

use loft_formats::Lack;
use loft_layout::raw::PIPE_KIND;
use loft_layout::{Field, Layout, Reading, ShapeView, Value, format_mm, name_key, parse_mm, tidied};
use loft_piping::spec::{Code, ROW_KIND, Row, spec_of};
use loft_piping::{Cutting, Derived, Fittings, Form, Item, Works};
use loft_query::{Matcher, Query};

use crate::allowances::{allowances_of, remark_on};
use crate::context::{Widened, same_in};
use crate::export::parts::{ERROR, guarded, write_rows};
use crate::spools::Making;
use crate::{Caveat, Exported, Imprint, Shortfall, lacks};

const KEYS: [&str; 3] = ["kind", "part", "bore"];
const TOTALS: [&str; 2] = ["quantity", "length_mm"];
const SIDES: [&str; 4] = ["quantity_before", "length_mm_before", "quantity_after", "length_mm_after"];
const CUTS: [&str; 5] = ["id", "piece", "length_mm", "from_fitting", "to_fitting"];
/// What else tells a bill's rows apart. A list with no specification has only the last.
const DETAILS: [&str; 3] = ["angle_deg", "to_bore", ALLOWANCES];
const ALLOWANCES: &str = "allowances";
const SPOOL: &str = "spool";
const IMPRINTS: [[&str; 2]; 2] = [["release_name", "release_digest"], ["since_name", "since_digest"]];
const ABSENCES: [&str; 2] = ["made_without", "since_made_without"];
/// The column that says which shapes a list is of, if not of all.
const COVERS: &str = "only_where";
/// The shapes whose shares of a bill are in memory at one time.
const MOST_AT_ONCE: usize = 1 << 16;
const MOST_GROUPINGS: usize = 16;
/// Every row has the query, so a longer one is cut short.
const MOST_QUOTED: usize = 200;

/// What is asked for.
#[derive(Clone)]
pub struct Bill {
    query: Option<Query>,
    /// The attributes that tell rows apart, in the order of sorting.
    keys: Vec<String>,
    listing: Listing,
    /// Whether it is written as JSON, and not as CSV.
    pub is_json: bool,
    /// The fittings that the layout's files lack. They come off its pipes, and are not counted.
    pub lacks: Vec<Lack>,
    /// Whether it is of releases from before 0.6.0, and so has the columns that it had then.
    pub is_of_old_releases: bool,
}

/// What a bill's rows are.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Listing {
    /// The total of each kind, part and bore.
    Totals,
    /// Each piece of pipe.
    Cuts,
    /// Each spool that has a piece of one of the pipes. It is always JSON.
    Spools,
}

/// A layout to be counted.
pub struct Stock<'a> {
    /// All of it, since a pipe's fittings need not be among what is counted.
    pub layout: &'a Layout,
    /// The release that it is.
    pub release: Option<Imprint>,
    /// The sites that it lacks.
    pub absence: Option<Caveat>,
    /// The part that was released.
    pub part: Option<&'a Query>,
}

/// Why a query does not pick, in the `other` layout, one of the shapes that are `counted` in this one, if that is no change of
/// the shape's: a freeze or an outline that it names has come, gone or changed.
fn lapse(query: &Query, counted: &[ShapeView], layout: &Layout, other: &Layout) -> Option<String> {
    let mut matcher = Matcher::by_middles(query, other);
    let mut with_own_outlines = Matcher::outlined_in(query, other, layout).going_by_middles();
    let missing = query.missing_from(other).xor(query.missing_from(layout));
    let freezes = query.needs_freezes().then(|| [layout, other].map(freezes_by_slot));
    let values = |shape: ShapeView| BTreeMap::from_iter(shape.attributes().map(|it| (it.name(), it.value())));
    let cause = counted.iter().find_map(|&own| {
        let name = own.name();
        let there = other.shape(&name).filter(|it| it.kind() == own.kind() && !matcher.matches(it.slot()))?;
        let is_refrozen =
            freezes.as_ref().is_some_and(|it| it[0].get(&own.slot()) != it[1].get(&there.slot()));
        (missing.clone())
            .or_else(|| {
                (values(there) == values(own)).then(|| format!("{name} is the same, and does not match"))
            })
            .or_else(|| {
                with_own_outlines.matches(there.slot()).then(|| format!("an outline has moved past {name}"))
            })
            .or_else(|| is_refrozen.then(|| format!("{name} is not in the same freezes")))
    });
    // Nothing says whether a shape that only the other side has is in the part.
    let newcomers = || other.shapes().filter(|it| is_material(it) && layout.shape(&it.name()).is_none());
    let gone = BTreeSet::from_iter(
        counted.iter().filter(|it| other.shape(&it.name()).is_none()).map(|it| it.kind()),
    );
    let may_replace = |it: &ShapeView| {
        gone.contains(it.kind()) && with_own_outlines.matches(it.slot()) && !matcher.matches(it.slot())
    };
    let cause = cause
        .or_else(|| Some(format!("an outline has moved past {}", newcomers().find(may_replace)?.name())));
    let cause =
        cause.or_else(|| missing.and(query.missing_from(other)).filter(|_| newcomers().next().is_some()))?;
    Some(format!(
        "`{query:.MOST_QUOTED$}` means another part on each side. On one, {cause}: compare two releases of that part"
    ))
}

/// A name, and then the further ones of a layout that look like it.
fn spellings<'a>(layout: &'a Layout, name: &'a str) -> Vec<&'a str> {
    let others = layout.further_names().filter(|it| *it != name && name_key(it) == name_key(name));
    [name].into_iter().chain(BTreeSet::from_iter(others)).collect()
}

fn is_material(shape: &ShapeView) -> bool {
    !matches!(shape.kind(), "text" | "frame" | ROW_KIND) || Cell::from(shape.value("part")) != Cell::Empty
}

fn freezes_by_slot(layout: &Layout) -> BTreeMap<u32, BTreeSet<String>> {
    let mut names = BTreeMap::<_, BTreeSet<_>>::new();
    for freeze in layout.freezes() {
        for shape in freeze.shapes() {
            names.entry(shape.slot()).or_default().insert(String::from(&*freeze.sign().name));
        }
    }
    names
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Cell {
    Empty,
    Count(i64),
    Length(i64),
    Text(String),
    Error,
}

#[derive(Clone, Copy, PartialEq)]
struct Total {
    quantity: i64,
    /// Of its pipes or its bends' arcs, unless that cannot be known.
    length: Option<i64>,
}

const NOTHING: Total = Total { quantity: 0, length: Some(0) };

impl Bill {
    /// `by` names the attributes to group by, with commas between.
    pub fn new(query: Option<Query>, by: &str, listing: Listing, is_json: bool) -> Result<Self, String> {
        let by = Vec::from_iter(by.split(',').map(str::trim).filter(|name| !name.is_empty()));
        if by.len() > MOST_GROUPINGS {
            return Err(format!("a bill is grouped by at most {MOST_GROUPINGS} attributes"));
        }
        let (own, taken) = match listing {
            Listing::Totals => {
                (&KEYS[..], [&TOTALS[..], &SIDES, IMPRINTS.as_flattened(), &ABSENCES].concat())
            }
            Listing::Cuts | Listing::Spools => {
                (&KEYS[1..], [&CUTS, IMPRINTS.as_flattened(), &ABSENCES].concat())
            }
        };
        let mut keys = Vec::<String>::new();
        for &name in by.iter().chain(own) {
            let name =
                KEYS.into_iter().chain(["id", "label"]).find(|it| *it == name_key(name)).unwrap_or(name);
            if taken.contains(&name) || name == COVERS {
                return Err(format!("cannot group by {name}, which is one of the list's own columns"));
            }
            keys.extend(keys.iter().all(|key| key != name).then(|| name.into()));
        }
        Ok(Bill { query, keys, listing, is_json, lacks: Vec::new(), is_of_old_releases: false })
    }

    /// Writes it. With `since`, totals are differences from that one's, and a cut list is refused.
    pub fn write(&self, stock: &Stock, since: Option<&Stock>, output: impl Write) -> io::Result<Exported> {
        let refuse = |cause: String| Err(io::Error::new(io::ErrorKind::InvalidInput, cause));
        let sides = [Some(stock), since];
        let is_known = |name: &str| {
            ["id", "kind"].contains(&name)
                || ["box", PIPE_KIND].into_iter().flat_map(Field::standard).any(|it| it.name() == name)
                || sides.iter().flatten().any(|it| {
                    let names = spellings(it.layout, name);
                    it.layout.shapes().any(|shape| names.iter().any(|name| shape.value(name).is_some()))
                })
        };
        if let Some(name) = self.keys.iter().find(|name| !is_known(name)) {
            return refuse(format!("cannot group by {name:.80}, which no shape has"));
        }
        // A whole layout is compared with a released part in that part alone.
        if let Some(cause) =
            since.and_then(|since| self.lapse(since, stock).or_else(|| self.lapse(stock, since)))
        {
            return refuse(cause);
        }
        let part = stock.part.or(since.and_then(|it| it.part));
        let shapes = self.shapes(stock.layout, part);
        let (mut counted, mut unplaced) = (shapes.len(), self.unplaced(stock.layout, part, &shapes));
        let wide = Widened::of(stock.layout, &self.lacks);
        let (layout, lacks) = Widened::or(&wide, stock.layout, &self.lacks);
        let shapes = Vec::from_iter(shapes.iter().filter_map(|&it| same_in(layout, it)));
        let fittings = lacks::fittings(layout, lacks);
        let (own, mut rows) = match (self.listing, since) {
            (Listing::Cuts | Listing::Spools, Some(_)) => {
                return refuse("only a bill can be a difference".into());
            }
            (Listing::Spools, None) => return self.spools(stock, &fittings, shapes, output),
            (Listing::Cuts, None) => {
                ([&CUTS[..], &[SPOOL], &DETAILS[2..]].concat(), self.cuts(stock.layout, &fittings, &shapes))
            }
            (Listing::Totals, None) => {
                let totals = self.totals(stock.layout, &fittings, &shapes).into_iter();
                (
                    [&TOTALS[..], &DETAILS].concat(),
                    totals.map(|(key, total)| self.row(key, &[total])).collect(),
                )
            }
            (Listing::Totals, Some(since)) => {
                let earlier = self.shapes(since.layout, since.part.or(stock.part));
                counted += earlier.len();
                unplaced = unplaced.or(self.unplaced(since.layout, since.part.or(stock.part), &earlier));
                let rows = self.differences(
                    self.totals(since.layout, &Fittings::of(since.layout), &earlier),
                    self.totals(stock.layout, &fittings, &shapes),
                );
                ([&TOTALS[..], &SIDES, &DETAILS].concat(), rows)
            }
        };
        let mut columns = Vec::from_iter(self.keys.iter().map(String::as_str).chain(own));
        let unmeasured = rows.iter().filter(|row| row[self.keys.len()..].contains(&Cell::Error)).count();
        // A script may have asked for an attribute of its own under one of these names.
        let has_specs = sides.iter().flatten().any(|it| it.layout.reads(Reading::Specs));
        let is_idle = |name: &str| match name {
            ALLOWANCES => self.is_of_old_releases,
            _ => !has_specs && (name == SPOOL || DETAILS.contains(&name)),
        };
        for at in (self.keys.len()..columns.len()).rev() {
            if self.keys.iter().any(|it| it == columns[at]) || is_idle(columns[at]) {
                columns.remove(at);
                rows.iter_mut().for_each(|row| _ = row.remove(at));
            }
        }
        for (side, names) in sides.into_iter().zip(IMPRINTS) {
            if let Some(Imprint { name, digest }) = side.and_then(|it| it.release.as_ref()) {
                columns.extend(names);
                rows.iter_mut().for_each(|row| row.extend([name, digest].map(|it| Cell::Text(it.clone()))));
            }
        }
        let absences = sides.map(|side| side.and_then(|it| it.absence.clone()));
        for (name, absence) in
            ABSENCES.into_iter().zip(&absences).filter_map(|(name, it)| Some((name, it.as_ref()?)))
        {
            columns.push(name);
            rows.iter_mut().for_each(|row| row.push(Cell::Text(absence.to_string())));
        }
        if let Some(covers) = Query::of_part(part.cloned(), self.query.clone()) {
            columns.push(COVERS);
            rows.iter_mut().for_each(|row| row.push(Cell::Text(format!("{covers:.MOST_QUOTED$}"))));
        }
        let output = &mut BufWriter::new(output);
        if self.is_json { write_json(&columns, &rows, output) } else { write_csv(&columns, &rows, output) }?;
        output.flush()?;
        let shortfall = (unmeasured > 0).then_some(Shortfall::Unmeasured(unmeasured));
        let shortfall = shortfall.or(unplaced.map(Shortfall::Unplaced));
        let unsaid = absences.into_iter().flatten().find(|_| rows.is_empty());
        let shortfall = shortfall.or(unsaid.map(Shortfall::Unsaid));
        let note = self.query.as_ref().and_then(|query| query.doubt(stock.layout));
        let pipes = shapes.iter().copied().filter(|it| it.kind() == PIPE_KIND);
        let note =
            note.or_else(|| self.is_of_old_releases.then(|| remark_on(pipes)).filter(|it| !it.is_empty()));
        Ok(Exported { shapes: counted, left_out: Vec::new(), shortfall, note })
    }

    /// Which shapes it counts, unless it counts all.
    pub fn query(&self) -> Option<&Query> {
        self.query.as_ref()
    }

    fn spools<'a>(
        &self,
        stock: &Stock,
        fittings: &Fittings<'a>,
        shapes: Vec<ShapeView<'a>>,
        mut output: impl Write,
    ) -> io::Result<Exported> {
        let (count, making) = (shapes.len(), Making::with(fittings, shapes));
        let [name, digest] = IMPRINTS[0];
        let release = stock.release.as_ref();
        let list = making
            .json()
            .optional(name, release.map(|it| &it.name))
            .optional(digest, release.map(|it| &it.digest));
        let list = list.optional(ABSENCES[0], stock.absence.as_ref().map(ToString::to_string));
        writeln!(output, "{}", list.finish())?;
        let note = self.query.as_ref().and_then(|query| query.doubt(stock.layout));
        Ok(Exported { shapes: count, left_out: Vec::new(), shortfall: making.shortfall(), note })
    }

    /// Why what is counted of one side is not the same part of the other.
    fn lapse(&self, one: &Stock, other: &Stock) -> Option<String> {
        let mut shared = one.part.xor(other.part).into_iter().chain(&self.query).peekable();
        shared.peek()?;
        let counted = self.shapes(one.layout, one.part.or(other.part));
        shared.find_map(|query| lapse(query, &counted, one.layout, other.layout))
    }

    fn shapes<'a>(&self, layout: &'a Layout, part: Option<&Query>) -> Vec<ShapeView<'a>> {
        let by_middles = part.into_iter().chain(&self.query).map(|query| Matcher::by_middles(query, layout));
        let mut matchers = Vec::from_iter(by_middles);
        let wanted = |shape: &ShapeView| matchers.iter_mut().all(|it| it.matches(shape.slot()));
        layout.shapes().filter(is_material).filter(wanted).collect()
    }

    /// The id of the first of its shapes that it lists only since an error leaves open where that is.
    fn unplaced(&self, layout: &Layout, part: Option<&Query>, shapes: &[ShapeView]) -> Option<String> {
        let listed = || shapes.iter().filter(|it| self.listing == Listing::Totals || it.kind() == PIPE_KIND);
        part.into_iter().chain(&self.query).find_map(|query| {
            let mut matcher = Matcher::surely_by_middles(query, layout);
            Some(listed().find(|shape| !matcher.matches(shape.slot()))?.name().into())
        })
    }

    /// What tells a shape's row from the others.
    fn key<'a>(&'a self, layout: &'a Layout) -> impl Fn(ShapeView) -> Vec<Cell> {
        let columns = Vec::from_iter(self.keys.iter().map(|name| spellings(layout, name)));
        move |shape| {
            let cell = |names: &Vec<&str>| match names[0] {
                "id" => Cell::Text(shape.name().into()),
                "kind" => Cell::Text(shape.kind().into()),
                name @ ("part" | "label") => shape.value(name).into(),
                _ => {
                    let mut cells = names.iter().map(|name| Cell::from(shape.value(name)));
                    cells.find(|it| *it != Cell::Empty).map_or(Cell::Empty, Cell::by_its_looks)
                }
            };
            columns.iter().map(cell).collect()
        }
    }

    /// A key's cell of an attribute, if the list has that.
    fn cell<'k>(&self, key: &'k mut [Cell], name: &str) -> Option<&'k mut Cell> {
        self.keys.iter().position(|it| it == name).map(|at| &mut key[at])
    }

    /// Gives a shape the bore and the part number of its row, where it has none of its own.
    fn complete(&self, key: &mut [Cell], kind: &str, row: Row) {
        let part = Code::of(kind).map(|it| Value::Text(row.code(it).into()));
        for (name, value) in [("part", part.into()), ("bore", Cell::Length(row.bore))] {
            self.cell(key, name)
                .filter(|it| **it == Cell::Empty)
                .into_iter()
                .for_each(|it| *it = value.clone());
        }
    }

    /// The key and the details of something that a pipe with a key counts.
    fn derived_key(&self, mut key: Vec<Cell>, it: &Derived) -> Vec<Cell> {
        let own = [
            Cell::Text(it.kind().into()),
            Some(Value::Text(it.part().into())).into(),
            Cell::Length(it.row.bore),
        ];
        for (name, value) in KEYS.into_iter().zip(own) {
            self.cell(&mut key, name).into_iter().for_each(|it| *it = value.clone());
        }
        let to_bore = if let Form::Reducer { to_bore } = it.form { Some(to_bore) } else { None };
        key.extend([it.angle(), to_bore].map(|it| it.map_or(Cell::Empty, Cell::Length)));
        key.push(Cell::Text(it.row.spec.into()));
        key
    }

    /// What one shape adds to a bill. Each key ends with the [`DETAILS`].
    fn shares<'a>(
        &self,
        fittings: &Fittings<'a>,
        shape: ShapeView<'a>,
        mut key: Vec<Cell>,
    ) -> Vec<(Vec<Cell>, Option<i64>)> {
        let cutting = (shape.kind() == PIPE_KIND).then(|| fittings.cutting(shape));
        let stretches = cutting.iter().flatten().flat_map(|it| &it.stretches);
        let derived = stretches.filter_map(|stretch| match &stretch.item {
            Item::Derived(it) if it.owner == shape.slot() => Some((
                self.derived_key(key.clone(), it),
                Some(if let Form::Bend { arc, .. } = it.form { arc } else { 0 }),
            )),
            _ => None,
        });
        let mut shares = Vec::from_iter(derived);
        let row = cutting.as_ref().map_or_else(|| fittings.row_of(shape), |it| it.as_ref()?.row);
        row.inspect(|&row| self.complete(&mut key, shape.kind(), row));
        let allowances =
            if cutting.is_some() { Some(allowances_of(shape)) } else { row.map(|it| it.spec.into()) };
        key.extend([Cell::Empty, Cell::Empty, allowances.map_or(Cell::Empty, Cell::Text)]);
        let bare = |cutting: Cutting| cutting.pieces().map(|it| it.length).sum();
        shares.push((key, cutting.map_or(Some(0), |it| it.map(bare))));
        shares
    }

    fn totals<'a>(
        &self,
        layout: &Layout,
        fittings: &Fittings<'a>,
        shapes: &[ShapeView<'a>],
    ) -> BTreeMap<Vec<Cell>, Total> {
        let (key, mut totals) = (self.key(layout), BTreeMap::new());
        for shapes in shapes.chunks(MOST_AT_ONCE) {
            let shares =
                fittings.for_each(shapes, |fittings, shape| self.shares(fittings, shape, key(shape)));
            for (key, length) in shares.into_iter().flatten() {
                let total = totals.entry(key).or_insert(NOTHING);
                total.quantity += 1;
                total.length = total.length.zip(length).and_then(|(sum, length)| sum.checked_add(length));
            }
        }
        totals
    }

    fn row(&self, mut key: Vec<Cell>, totals: &[Total]) -> Vec<Cell> {
        let details = key.split_off(self.keys.len());
        let is_pipe = self.cell(&mut key, "kind").is_some_and(|it| *it == Cell::Text(PIPE_KIND.into()));
        let has_length = is_pipe || totals.iter().any(|it| it.length != Some(0));
        for total in totals {
            let length =
                if has_length { total.length.map_or(Cell::Error, Cell::Length) } else { Cell::Empty };
            key.extend([Cell::Count(total.quantity), length]);
        }
        [key, details].concat()
    }

    fn differences(
        &self,
        before: BTreeMap<Vec<Cell>, Total>,
        mut after: BTreeMap<Vec<Cell>, Total>,
    ) -> Vec<Vec<Cell>> {
        before.keys().for_each(|key| _ = after.entry(key.clone()).or_insert(NOTHING));
        let row = |(key, new): (Vec<Cell>, Total)| {
            let old = before.get(&key).copied().unwrap_or(NOTHING);
            let length = new.length.zip(old.length).map(|(new, old)| new - old);
            let change = Total { quantity: new.quantity - old.quantity, length };
            (change != NOTHING).then(|| self.row(key, &[change, old, new]))
        };
        after.into_iter().filter_map(row).collect()
    }

    fn cuts<'a>(&self, layout: &Layout, fittings: &Fittings<'a>, shapes: &[ShapeView<'a>]) -> Vec<Vec<Cell>> {
        let pipes = Vec::from_iter(shapes.iter().copied().filter(|shape| shape.kind() == PIPE_KIND));
        let key = self.key(layout);
        let works =
            Works::of(fittings, &Vec::from_iter(pipes.iter().copied().filter(|&it| spec_of(it).is_some())));
        let rows = fittings.for_each(&pipes, |fittings, pipe| {
            let (mut key, cutting) = (key(pipe), fittings.cutting(pipe));
            cutting.iter().filter_map(|it| it.row).for_each(|row| self.complete(&mut key, PIPE_KIND, row));
            let [id, allowances] = [pipe.name().into(), allowances_of(pipe)].map(|it| [Cell::Text(it)]);
            let row = |cells: [Cell; 5]| [&key[..], &id, &cells, &allowances].concat();
            let Some(cutting) = cutting else {
                return vec![row([Cell::Empty, Cell::Error, Cell::Empty, Cell::Empty, Cell::Empty])];
            };
            let piece = |(number, piece): (i64, loft_piping::Piece)| {
                let [from, to] =
                    piece.between.map(|name| name.map_or(Cell::Empty, |it| Cell::Text(it.into())));
                let spool = works
                    .piece(pipe, piece.stretch)
                    .and_then(|it| Some(works.spools[it.spool?].name.clone()));
                row([
                    Cell::Count(number),
                    Cell::Length(piece.length),
                    from,
                    to,
                    spool.map_or(Cell::Empty, Cell::Text),
                ])
            };
            (1..).zip(cutting.pieces()).map(piece).collect()
        });
        let mut rows = Vec::from_iter(rows.into_iter().flatten());
        rows.sort_by(|one, other| one[..self.keys.len()].cmp(&other[..self.keys.len()]));
        rows
    }
}

impl From<Option<Value>> for Cell {
    fn from(value: Option<Value>) -> Self {
        match value {
            Some(Value::Text(ref text))
                if let text = tidied(text)
                    && !text.is_empty() =>
            {
                Cell::Text(text.into())
            }
            Some(Value::Number(number)) => Cell::Length(number),
            Some(Value::Error) => Cell::Error,
            _ => Cell::Empty,
        }
    }
}

impl Cell {
    /// The text `3` is the number, since their rows would read the same.
    fn by_its_looks(self) -> Self {
        let Cell::Text(text) = &self else { return self };
        parse_mm(text).ok().filter(|&length| format_mm(length) == *text).map_or(self, Cell::Length)
    }

    fn written(&self, empty: &str, quote: impl Fn(&str) -> String) -> String {
        match self {
            Cell::Empty => empty.into(),
            Cell::Count(count) => count.to_string(),
            Cell::Length(length) => format_mm(*length),
            Cell::Text(text) => quote(text),
            Cell::Error => quote(ERROR),
        }
    }
}

fn write_csv(columns: &[&str], rows: &[Vec<Cell>], output: &mut impl Write) -> io::Result<()> {
    // A spreadsheet needs the mark only for such text, and a script would take it for part of the first heading.
    let is_foreign = |cell: &Cell| matches!(cell, Cell::Text(text) if !text.is_ascii());
    if !columns.concat().is_ascii() || rows.iter().flatten().any(is_foreign) {
        output.write_all("\u{feff}".as_bytes())?;
    }
    write_rows([columns.iter().map(|name| guarded(name))], output)?;
    write_rows(rows.iter().map(|row| row.iter().map(|cell| cell.written("", guarded))), output)
}

fn write_json(columns: &[&str], rows: &[Vec<Cell>], output: &mut impl Write) -> io::Result<()> {
    let quote = |text: &str| serde_json::Value::from(text).to_string();
    write!(output, r#"{{"rows":["#)?;
    for (index, row) in rows.iter().enumerate() {
        let fields =
            columns.iter().zip(row).map(|(name, cell)| quote(name) + ":" + &cell.written("null", quote));
        write!(output, "{}{{{}}}", if index == 0 { "" } else { "," }, Vec::from_iter(fields).join(","))?;
    }
    writeln!(output, "]}}")
}
