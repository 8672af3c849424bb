//! A sheet for each spool: its picture, its cuts, fittings, welds and ends, and its release.

use std::io::{self, Write};

use loft_layout::{ShapeView, format_mm};
use loft_piping::{Component, Item, ShapePiping, Spool};

use super::Book;
use super::border::{self, LIGHT};
use super::isometric::Isometric;
use super::pen::{Pen, line, rectangle};
use super::tiles::MOST_SHEETS;
use crate::allowances::remark_on;
use crate::export::symbols::Point;
use crate::spools::Making;
use crate::{ExportOptions, Shortfall};

/// The share of the frame's width that the tables have.
const TABLES: f64 = 0.38;
const ROW_HEIGHT: f64 = 5.0;
const PADDING: f64 = 3.0;

/// Its first row is its headings. Each column starts at a share of the width.
struct Table {
    starts: &'static [f64],
    rows: Vec<Vec<String>>,
}

/// What people know a shape by.
fn called(shape: ShapeView) -> String {
    let label = || {
        Some(shape.attribute("label")?.text()?.lines().next()?.trim().into())
            .filter(|it: &String| !it.is_empty())
    };
    shape.tag().map(String::from).or_else(label).unwrap_or_else(|| shape.kind().into())
}

/// What is added to a weld or a reducer at which the run turns slightly.
fn turning(skew: i64) -> String {
    if skew == 0 { String::new() } else { format!(", turns {}°", format_mm(skew)) }
}

fn letter(number: usize) -> String {
    let rest = (number / 26).checked_sub(1).map(letter).unwrap_or_default();
    format!("{rest}{}", char::from(b'A' + (number % 26) as u8))
}

/// What an end of a spool goes to.
pub fn beyond(making: &Making, at: usize, port: usize) -> String {
    let (works, component) = (&making.works, &making.works.components[at]);
    let port = component.ports[port];
    let name = |it: &Component| match (it.spool, &it.item) {
        (Some(spool), _) => format!("spool {}", works.spools[spool].name),
        (None, Item::Placed(seat, _)) => seat.fitting.map_or("a fitting".into(), called),
        (None, _) => format!("a loose {}", making.title_of(it)),
    };
    if let Some(next) = port.next.map(|it| &works.components[it]) {
        let side = match next.inlet().filter(|_| next.spool.is_none()) {
            Some(inlet) if next.ports[inlet].next == Some(at) => "the inlet of ",
            Some(_) => "the outlet of ",
            None => "",
        };
        return format!(
            "{} {side}{}",
            if port.weld.is_some() { "field weld to" } else { "bolted to" },
            name(next)
        );
    }
    let pipe = component.pipe;
    let distance = |end: &usize| pipe.run().map(|run| loft_piping::Run([run.0[*end], port.at]).length());
    let end = pipe.ends().nth((0..2).min_by_key(distance).unwrap_or(0));
    let own = component.shape().filter(|it| it.kind() != "pipe").into_iter().flat_map(|it| it.ends());
    let is_solid = |it: &ShapeView| !matches!(it.kind(), "pipe" | "flange" | "tee");
    let host = own.chain(end).flat_map(|it| it.hosts()).find(is_solid).map(|it| format!("to {}", called(it)));
    let reason = end.filter(|it| it.is_declared()).and_then(|it| pipe.attribute(it.declaration())?.text());
    match host.or(reason.map(|it| format!("open: {it:.60}"))) {
        Some(said) if port.weld.is_none() => said,
        _ if works.uncut.is_empty() => "open".into(),
        _ => "NOT KNOWN: see the problem list".into(),
    }
}

fn tables(making: &Making, spool: &Spool, picture: &Isometric) -> [Table; 5] {
    let works = &making.works;
    let table = |starts, headings: &[&str], rows: Vec<Vec<String>>| Table {
        starts,
        rows: [headings.iter().map(|&it| it.into()).collect()].into_iter().chain(rows).collect(),
    };
    let row = |(number, it): (usize, &Component)| {
        let what = match (&it.item, it.shape()) {
            (Item::Piece, _) => format_mm(it.length),
            (Item::Derived(own), _) => making.title_of(it) + &turning(own.skew),
            (_, shape) => {
                let tag = shape.and_then(ShapePiping::tag).map(String::from);
                let words = [shape.and_then(|it| it.valve_type()), Some(making.title_of(it)), tag];
                Vec::from_iter(words.into_iter().flatten()).join(" ")
            }
        };
        vec![
            number.to_string(),
            what,
            it.own_row().map_or(String::new(), |row| format_mm(row.bore)),
            it.part().into(),
        ]
    };
    let (pieces, fittings): (Vec<_>, Vec<_>) =
        (1..).zip(works.parts_of(spool)).partition(|it| matches!(it.1.item, Item::Piece));
    let weld = |(number, at): (usize, usize)| {
        let weld = &works.welds[at];
        let sides = weld.sides.iter().filter_map(|it| spool.components.binary_search(&it.0).ok());
        let gap = match weld.sides[..] {
            [one, other] => format_mm(
                loft_piping::Run([one, other].map(|it| works.components[it.0].ports[it.1].at)).length(),
            ),
            _ => String::new(),
        };
        let sides = Vec::from_iter(sides.map(|it| (it + 1).to_string())).join(" – ");
        let place = if weld.is_field { "field" } else { "shop" };
        vec![
            format!("W{number}"),
            format!("{place}, {sides}{}", turning(weld.skew)),
            format_mm(weld.row.bore),
            gap,
        ]
    };
    let end = |(number, (at, port)): (usize, (usize, usize))| {
        let place = works.components[at].ports[port].at.map(format_mm).join(", ");
        vec![letter(number), place, beyond(making, at, port)]
    };
    let welds = works.welds_of(spool);
    let flow = |(number, &at): (usize, &usize)| {
        let (component, ends) = (&works.components[at], Vec::from_iter(picture.ends()));
        let name = |port: usize| match component.ports[port].weld {
            Some(weld) => format!("W{}", welds.partition_point(|&it| it <= weld)),
            None => letter(ends.partition_point(|&it| it < (at, port))),
        };
        let inlet = component.inlet()?;
        let outlets = Vec::from_iter((0..component.ports.len()).filter(|&it| it != inlet).map(name));
        Some(vec![number.to_string(), name(inlet), outlets.join(", ")])
    };
    const COLUMNS: &[f64] = &[0.0, 0.12, 0.5, 0.64];
    [
        table(COLUMNS, &["Cuts", "length", "bore", "part"], pieces.into_iter().map(row).collect()),
        table(COLUMNS, &["Fittings", "", "bore", "part"], fittings.into_iter().map(row).collect()),
        table(COLUMNS, &["Flow", "in at", "out at"], (1..).zip(&spool.components).filter_map(flow).collect()),
        table(
            COLUMNS,
            &["Welds", "where, between", "bore", "gap"],
            (1..).zip(welds.iter().copied()).map(weld).collect(),
        ),
        table(&[0.0, 0.12, 0.5], &["Ends", "x, y, z", ""], picture.ends().enumerate().map(end).collect()),
    ]
}

/// One under the other, in a smaller font if they are long.
fn draw_tables(pen: &mut Pen, tables: &[Table], [[left, top], [right, bottom]]: [Point; 2]) {
    let tables = tables.iter().filter(|it| it.rows.len() > 1);
    let height =
        ((bottom - top) / tables.clone().map(|it| it.rows.len() + 1).sum::<usize>() as f64).min(ROW_HEIGHT);
    let (mut y, width) = (top, right - left - 2.0 * PADDING);
    for table in tables {
        for (number, row) in table.rows.iter().enumerate() {
            y += height;
            for (column, cell) in row.iter().enumerate() {
                let (from, to) = (table.starts[column], table.starts.get(column + 1).unwrap_or(&1.0));
                pen.write_in(
                    cell,
                    [left + PADDING + from * width, y],
                    height * 0.58,
                    (to - from) * width - 1.0,
                );
            }
            let under = y + height / 2.0;
            pen.rule(
                line(&[[left + PADDING, under], [right - PADDING, under]]),
                if number == 0 { 0.35 } else { LIGHT / 2.0 },
            );
        }
        y += height;
    }
}

pub fn write(
    making: &Making,
    query: Option<&loft_query::Query>,
    options: &ExportOptions,
    output: &mut impl Write,
) -> io::Result<Option<Shortfall>> {
    let count = making.spools().count();
    if count > MOST_SHEETS {
        let cause =
            format!("there are {count} spools, and a set has at most {MOST_SHEETS} sheets: ask for a part");
        return Err(io::Error::new(io::ErrorKind::InvalidInput, cause));
    }
    let (mut book, frame @ [low, high]) = (Book::new(options), border::frame(options.paper));
    let (split, mut remark) =
        (high[0] - (high[0] - low[0]) * TABLES, remark_on(making.pipes.iter().copied()));
    remark.extend(making.shortfall().map(|it| format!(" NOT WHOLE: {it}.")));
    if count == 0 {
        book.add_page(|pen| {
            border::spool_block(pen, options, query, split, &["There are no spools".into()], &remark)
        });
    }
    for (number, spool) in (1..).zip(making.spools()) {
        let picture = Isometric::new(&making.works, spool, [low, [split, high[1]]]);
        let (tables, first) =
            (tables(making, spool, &picture), &making.works.components[spool.components[0]]);
        let system = first.pipe.attribute("system").and_then(|it| it.text()).unwrap_or("");
        let spec = making.works.parts_of(spool).find_map(|it| it.own_row()).map_or("", |it| it.spec);
        let about = [
            format!("Spool {}", spool.name),
            format!("{system} {spec}").trim().into(),
            format!("{} mm along its centre line. Not to scale", format_mm(spool.length)),
            format!("Sheet {number} of {count}. Lengths in mm, between centres"),
        ];
        book.add_page(|pen| {
            pen.rule(rectangle(frame), border::HEAVY);
            pen.rule(line(&[[split, low[1]], [split, high[1]]]), border::HEAVY);
            Isometric::compass(pen, [low[0] + 8.0, low[1] + 20.0]);
            picture.draw(pen, &making.works.welds_of(spool), (0..).map(letter));
            draw_tables(pen, &tables, [[split, low[1]], high]);
            border::spool_block(pen, options, query, split, &about, &remark);
        });
    }
    book.finish(output)
}
