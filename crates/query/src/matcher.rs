//! Holding a query against the shapes of one layout.

use loft_layout::{BLOCK_SLOTS, Cell, Column, Id, Layout, Scan, places};
use loft_piping::{Problem, ShapePiping};
use rustc_hash::FxHashSet;

use crate::condition::{Condition, Reach, Region, Subject, Test};
use crate::text::may_contain;
use crate::{Area, Leash, Query};

/// A condition remembers its answers for about so many texts.
const REMEMBERED: usize = 1 << 10;
/// What a condition costs for a block of shapes, besides their texts.
const BLOCK_STEPS: usize = 4 * BLOCK_SLOTS;

/// A query, bound to a solved layout.
pub struct Matcher<'a> {
    layout: &'a Layout,
    scan: Scan<'a>,
    root: Node<'a>,
    /// The last freeze that a problem was about, and whether any of its shapes matches.
    last_freeze: Option<(Id, bool)>,
    cells: [Cell; BLOCK_SLOTS],
}

enum Node<'a> {
    All(Vec<Node<'a>>),
    Any(Vec<Node<'a>>),
    Not(Box<Node<'a>>),
    Id(Judge<'a>),
    Kind(Judge<'a>),
    Attribute(Column, Judge<'a>),
    Texts(Judge<'a>),
    Place(Place),
    /// It holds for a shape whose first freeze is one of some, or whose slot is.
    Freeze {
        layout: &'a Layout,
        firsts: FxHashSet<Option<Id>>,
        shared: FxHashSet<u32>,
    },
}

struct Place {
    reach: Reach,
    area: Area,
    /// Whether the area is an outline whose place is an error.
    is_lost: bool,
    /// For a bill, which goes by middles, whether it holds where a place is an error.
    if_lost: Option<bool>,
}

/// A test, with its latest answers by the keys of their texts.
struct Judge<'a> {
    test: &'a Test,
    leash: Option<&'a Leash>,
    answers: Box<[Option<(u32, bool)>; REMEMBERED]>,
    /// By page of texts, whether any of them may pass.
    pages: Vec<Option<bool>>,
    room: String,
}

impl<'a> Judge<'a> {
    fn new(test: &'a Test, leash: Option<&'a Leash>) -> Self {
        Self { test, leash, answers: Box::new([None; REMEMBERED]), pages: Vec::new(), room: String::new() }
    }

    #[inline(always)]
    fn may_take(&self, steps: usize) -> bool {
        self.leash.is_none_or(|leash| leash.allows(steps))
    }

    fn judge(&mut self, text: &str) -> bool {
        let passes = if let Test::Like(pattern) = self.test { pattern.pattern_chars().len() } else { 1 };
        self.may_take(text.len() * passes.min(text.len())) && self.test.passes_text(text, &mut self.room)
    }

    fn may_pass(&mut self, page: &str) -> bool {
        let Test::Contains(words) = self.test else { return true };
        self.may_take(page.len()) && may_contain(page, words, &mut self.room)
    }

    /// Words are looked for in a whole page of texts first, which is several times as quick as in each.
    #[inline(always)]
    fn passes_text(&mut self, key: u32, scan: &Scan) -> bool {
        if matches!(self.test, Test::Contains(_))
            && let Some((number, page)) = scan.text_page(key)
        {
            let may_pass = self.pages.get(number).copied().flatten();
            if !may_pass.unwrap_or_else(|| self.judge_page(number, page())) {
                return false;
            }
        }
        self.passes(key, || scan.text(key))
    }

    #[inline(never)]
    fn judge_page(&mut self, number: usize, page: &str) -> bool {
        let may_pass = self.may_pass(page);
        self.pages.resize(self.pages.len().max(number + 1), None);
        *self.pages[number].insert(may_pass)
    }

    #[inline(always)]
    fn passes<'t>(&mut self, key: u32, text: impl FnOnce() -> &'t str) -> bool {
        let place = key as usize % REMEMBERED;
        match self.answers[place] {
            Some((known, passes)) if known == key => passes,
            _ => {
                let passes = self.judge(text());
                self.answers[place].insert((key, passes)).1
            }
        }
    }
}

impl<'a> Matcher<'a> {
    /// Binds a query. That takes microseconds.
    pub fn new(query: &'a Query, layout: &'a Layout) -> Self {
        Self::outlined_in(query, layout, layout)
    }

    /// The same, but the shapes that it names as regions are where `outlines` has them.
    pub fn outlined_in(query: &'a Query, layout: &'a Layout, outlines: &Layout) -> Self {
        let mut scan = layout.scan();
        Self {
            root: Node::new(&query.condition, query.leash.as_ref(), layout, outlines, &mut scan),
            last_freeze: None,
            layout,
            scan,
            cells: [Cell::Missing; BLOCK_SLOTS],
        }
    }

    /// One for which a shape `touches` only the region that has its middle, so regions that lie side by side share no shape.
    /// But one whose place is an error may be anywhere, and matches if it would somewhere.
    pub fn by_middles(query: &'a Query, layout: &'a Layout) -> Self {
        Self::new(query, layout).going_by_middles()
    }

    /// Makes it go [by middles](Self::by_middles).
    pub fn going_by_middles(mut self) -> Self {
        self.root.go_by_middles(true);
        self
    }

    /// The same, but a shape whose place is an error matches only if its place does not matter.
    pub fn surely_by_middles(query: &'a Query, layout: &'a Layout) -> Self {
        let mut matcher = Self::new(query, layout);
        matcher.root.go_by_middles(false);
        matcher
    }

    /// The places in a [block](Scan) of slots whose shapes match.
    pub fn block(&mut self, block: u32) -> u64 {
        self.among(block, u64::MAX)
    }

    fn among(&mut self, block: u32, among: u64) -> u64 {
        let occupied = self.scan.go_to(block, among);
        self.root.holds(&mut self.scan, occupied, &mut self.cells)
    }

    /// The slots of all the shapes that match, in order.
    pub fn slots(mut self) -> impl Iterator<Item = u32> {
        let blocks = 0..self.layout.shape_blocks();
        let slots_in =
            move |block| places(self.block(block)).map(move |place| block * u64::BITS + place as u32);
        blocks.flat_map(slots_in)
    }

    /// Whether a slot holds a shape that matches. A whole block is quicker to ask for than its slots one by one.
    pub fn matches(&mut self, slot: u32) -> bool {
        self.among(slot / u64::BITS, 1 << (slot % u64::BITS)) != 0
    }

    /// Whether any shape of a problem matches, or a pipe that one is fitted to. A breach concerns all that is left of its freeze.
    pub fn concerns(&mut self, problem: &Problem) -> bool {
        if let Some(freeze) = self.layout.freeze_with(problem.id) {
            let known = self.last_freeze.filter(|it| it.0 == problem.id).map(|it| it.1);
            let concerns = known.unwrap_or_else(|| freeze.shapes().any(|shape| self.matches(shape.slot())));
            return self.last_freeze.insert((problem.id, concerns)).1;
        }
        let layout = self.layout;
        problem.shapes.iter().filter_map(|id| layout.shape(id)).any(|shape| {
            let hosts =
                shape.ends().filter(|end| end.is_last().is_none()).flat_map(|fitting| fitting.hosts());
            // A fitting whose place is an error is on no pipe, and leaves those that it is tied to with no length.
            let is_lost = problem.kind == loft_piping::ProblemKind::Error
                && shape.kind() != "pipe"
                && !layout.is_as_in_0_6_0();
            let tied = shape.tied_slots().take_while(|_| is_lost).filter_map(|it| layout.shape_at(it));
            let hosts = hosts.chain(tied);
            self.matches(shape.slot())
                || hosts.filter(|it| it.kind() == "pipe").any(|it| self.matches(it.slot()))
        })
    }
}

impl<'a> Node<'a> {
    fn new(
        condition: &'a Condition,
        leash: Option<&'a Leash>,
        layout: &'a Layout,
        outlines: &Layout,
        scan: &mut Scan,
    ) -> Self {
        let mut bind = |part| Self::new(part, leash, layout, outlines, scan);
        match condition {
            Condition::All(parts) => Self::All(parts.iter().map(bind).collect()),
            Condition::Any(parts) => Self::Any(parts.iter().map(bind).collect()),
            Condition::Not(part) => Self::Not(Box::new(bind(part))),
            Condition::Is(Subject::Freeze, test) => Self::of_freezes(test, layout),
            Condition::Is(Subject::Id, test) => Self::Id(Judge::new(test, leash)),
            Condition::Is(Subject::Kind, test) => Self::Kind(Judge::new(test, leash)),
            Condition::Is(Subject::Attribute(name), test) => {
                Self::Attribute(scan.column(name), Judge::new(test, leash))
            }
            Condition::Is(Subject::Words, test) => Self::Any(
                [Self::Kind, Self::Texts, Self::Id].map(|node| node(Judge::new(test, leash))).into(),
            ),
            Condition::Place(reach, Region::Area(area)) => {
                Self::Place(Place { reach: *reach, area: *area, is_lost: false, if_lost: None })
            }
            Condition::Place(reach, Region::Shape(id)) => match outlines.shape(id) {
                Some(shape) => {
                    let scan = &mut outlines.scan();
                    scan.go_to(shape.slot() / u64::BITS, u64::MAX);
                    let place = shape.slot() as usize % BLOCK_SLOTS;
                    let (area, is_lost) = (Area::between(ends(scan, place).1), is_lost(scan, place));
                    Self::Place(Place { reach: *reach, area, is_lost, if_lost: None })
                }
                None => Self::Any(Vec::new()),
            },
        }
    }

    fn go_by_middles(&mut self, if_lost: bool) {
        match self {
            Self::All(parts) | Self::Any(parts) => parts.iter_mut().for_each(|it| it.go_by_middles(if_lost)),
            Self::Not(part) => part.go_by_middles(!if_lost),
            Self::Place(place) => place.if_lost = Some(if_lost),
            _ => {}
        }
    }

    /// A shape that is in no freeze has the empty text.
    fn of_freezes(test: &Test, layout: &'a Layout) -> Self {
        let passes = |name| test.passes_text(name, &mut String::new());
        let passing = || layout.freezes().filter(|it| passes(&it.sign().name));
        let firsts = passing().map(|it| Some(it.id())).chain(passes("").then_some(None)).collect();
        Self::Freeze {
            layout,
            firsts,
            shared: passing().flat_map(|it| it.shared_shapes()).map(|it| it.slot()).collect(),
        }
    }

    /// Those of some places at which it holds. `cells` is room to read into.
    fn holds(&mut self, scan: &mut Scan, among: u64, cells: &mut [Cell; BLOCK_SLOTS]) -> u64 {
        match self {
            _ if among == 0 => 0,
            Self::Id(judge) | Self::Kind(judge) | Self::Attribute(_, judge) | Self::Texts(judge)
                if !judge.may_take(BLOCK_STEPS) =>
            {
                0
            }
            Self::All(parts) => parts.iter_mut().fold(among, |left, part| part.holds(scan, left, cells)),
            Self::Any(parts) => {
                parts.iter_mut().fold(0, |held, part| held | part.holds(scan, among & !held, cells))
            }
            Self::Freeze { layout, firsts, shared } => those(among, |place| {
                let slot = scan.block() * u64::BITS + place as u32;
                firsts.contains(&layout.shape_at(slot).and_then(|it| it.freeze()).map(|it| it.id()))
                    || shared.contains(&slot)
            }),
            Self::Not(part) => among & !part.holds(scan, among, cells),
            Self::Id(judge) => {
                let among = if scan.id_page().is_none_or(|page| judge.may_pass(page)) { among } else { 0 };
                those(among, |place| judge.judge(&scan.id(place)))
            }
            Self::Kind(judge) => {
                those(among, |place| judge.passes(scan.kind_key(place), || scan.kind(place)))
            }
            Self::Attribute(column, judge) => {
                scan.read(*column, among, cells);
                those(among, |place| match cells[place] {
                    Cell::Number(number) => judge.test.passes_number(number),
                    Cell::Text(key) => judge.passes_text(key, scan),
                    Cell::Missing => judge.passes(0, || ""),
                    Cell::Error => judge.test.passes_error(),
                })
            }
            Self::Texts(judge) => scan.with_text(
                among,
                #[inline(always)]
                |key| judge.passes_text(key, scan),
            ),
            Self::Place(region) => those(among, |place| region.has(scan, place)),
        }
    }
}

impl Place {
    #[inline]
    fn has(&self, scan: &Scan, place: usize) -> bool {
        let (area, (is_pipe, ends @ [from, to])) = (self.area, ends(scan, place));
        match (self.reach, self.if_lost) {
            (_, Some(holds)) if self.is_lost || is_lost(scan, place) => holds,
            (Reach::Inside, _) => area.contains(Area::between(ends)),
            (Reach::Touches, Some(_)) => {
                (0..2).all(|axis| (2 * area.min[axis]..2 * area.max[axis]).contains(&(from[axis] + to[axis])))
            }
            // A slanting pipe can pass by, though its bounds do not.
            (Reach::Touches, None) => area.meets(Area::between(ends)) && !(is_pipe && area.is_beside(ends)),
        }
    }
}

fn is_lost(scan: &Scan, place: usize) -> bool {
    scan.geometry(place).1.contains(&Cell::Error)
}

#[inline(always)]
fn those(among: u64, mut holds: impl FnMut(usize) -> bool) -> u64 {
    places(among).fold(0, |set, place| set | u64::from(holds(place)) << place)
}

/// Whether a shape is a pipe, and its ends or two opposite corners. An error counts as 0, as it does on the canvas.
#[inline]
fn ends(scan: &Scan, place: usize) -> (bool, [[i64; 2]; 2]) {
    let (is_pipe, cells) = scan.geometry(place);
    let [a, b, c, d] = cells.map(|cell| if let Cell::Number(number) = cell { number } else { 0 });
    (is_pipe, [[a, b], if is_pipe { [c, d] } else { [a + c, b + d] }])
}
