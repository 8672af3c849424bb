//! PDF sheets to scale. If there are several, a key plan comes first.

mod border;
mod figures;
mod isometric;
mod lettering;
mod pen;
mod rings;
pub mod spools;
pub mod tiles;

use std::io::{self, Write};

use krilla::Document;
use krilla::geom::Transform;
use krilla::graphic::Graphic;
use krilla::metadata::Metadata;
use krilla::page::PageSettings;
use loft_drawing::print::Print;
use loft_piping::spec::spec_of;
use loft_query::Query;
use rstar::RTree;

use self::border::LIGHT;
use self::figures::Figure;
use self::lettering::Lettering;
use self::pen::{Pen, fill, rectangle};
use self::tiles::{Extent, Reduction, Tile, Tiles, View};
use super::sheet::{Colour, Sheet, mm, reach};
use super::symbols::Point;
use crate::allowances::remark_on;
use crate::{Area, Shortfall};

const POINTS_PER_MM: f64 = 72.0 / 25.4;
/// The widths of outlines that print well.
const THINNEST: f64 = 0.05;
const THICKEST: f64 = 0.7;
/// The key plan has so many of the largest shapes, and their labels of at least this size.
const KEY_SHAPES: usize = 5_000;
const KEY_FONT: f64 = 1.0;
const KEY_INK: Colour = Colour([200, 30, 30]);

struct Set<'a> {
    sheet: &'a Sheet<'a>,
    /// In the order of drawing.
    figures: Vec<Figure<'a>>,
    tiles: Tiles,
    weight_mm: f64,
}

pub fn write(sheet: &Sheet, output: &mut impl Write) -> io::Result<Option<Shortfall>> {
    let (options, layers) = (sheet.options, sheet.layers_by(|print| print.tier()));
    let figures =
        layers.iter().flat_map(|layer| layer.prints.iter().map(|print| Figure { print, ink: layer.ink }));
    let figures = Vec::from_iter(figures);
    let line = |print: &Print| {
        (print.symbol() == "pipe" && print.label().is_empty()).then(|| (print.ends(), print.bore() / 2))
    };
    let areas =
        Vec::from_iter(figures.iter().map(|it| Extent { bounds: reach(it.print), line: line(it.print) }));
    let tiles = Tiles::new(sheet.extent(), &areas, options.paper, options.scale)?;
    let set = Set { sheet, figures, tiles, weight_mm: sheet.line_weight_mm() };

    let mut book = Book::new(options);
    if set.tiles.filled.len() > 1 {
        book.add_page(|pen| set.key_plan(pen));
    }
    let mut key = None;
    for index in 0..set.tiles.filled.len() {
        book.add_page(|pen| {
            let key = key.get_or_insert_with(|| set.small_key(pen));
            set.tile(pen, index, key);
        });
    }
    book.finish(output)
}

/// A document in the making.
struct Book {
    document: Document,
    lettering: Lettering,
    paper: tiles::Paper,
}

impl Book {
    fn new(options: &crate::ExportOptions) -> Self {
        let mut document = Document::new();
        let release = options.provenance().unwrap_or_default();
        document.set_metadata(
            Metadata::new().creator("Loft".into()).title(options.title.clone()).description(release),
        );
        Self { document, lettering: Lettering::new(options.has_own_font_only), paper: options.paper }
    }

    fn add_page(&mut self, draw: impl FnOnce(&mut Pen)) {
        let [width, height] = self.paper.size().map(|side| (side * POINTS_PER_MM) as f32);
        let mut page =
            self.document.start_page_with(PageSettings::from_wh(width, height).expect("paper has a size"));
        let mut surface = page.surface();
        surface.push_transform(&Transform::from_scale(POINTS_PER_MM as f32, POINTS_PER_MM as f32));
        draw(&mut Pen { surface: &mut surface, lettering: &mut self.lettering });
        surface.pop();
    }

    fn finish(self, output: &mut impl Write) -> io::Result<Option<Shortfall>> {
        output.write_all(&self.document.finish().map_err(|error| io::Error::other(error.to_string()))?)?;
        Ok(self.lettering.missing.map(Shortfall::Font))
    }
}

impl Set<'_> {
    fn outline(&self, tile: Tile, view: View) -> krilla::geom::PathBuilder {
        rectangle(self.tiles.corners(tile).map(|corner| view.at(corner)))
    }

    /// The part of a frame that shows the layout. If that is a region, it draws its edge.
    fn window(&self, pen: &mut Pen, view: View, frame @ [low, high]: [Point; 2]) -> [Point; 2] {
        let Some(Area { min, max }) = self.sheet.query.and_then(Query::region) else { return frame };
        let corners = [min, max].map(|corner| view.at(corner.map(mm)));
        pen.within(frame, |pen| pen.rule(rectangle(corners), LIGHT));
        corners.map(|corner| [0, 1].map(|axis| corner[axis].clamp(low[axis], high[axis])))
    }

    fn key_plan(&self, pen: &mut Pen) {
        let (paper, [middle, size]) = (self.sheet.options.paper, self.tiles.span());
        let least = (size[0] / paper.frame()[0]).max(size[1] / paper.frame()[1]);
        let unit =
            Reduction::usual().map(|it| f64::from(it.0)).find(|unit| unit * 20.0 > least).unwrap_or(1.0);
        let frame @ [low, high] = border::frame(paper);
        let centre = [0, 1].map(|axis| low[axis].midpoint(high[axis]));
        let view = View::putting(middle, centre, (least / unit + 0.5).ceil() * unit);

        let mut largest = Vec::from_iter(0..self.figures.len());
        largest.sort_by_cached_key(|&it| {
            -Area::between(self.figures[it].print.ends()).size().iter().sum::<i64>()
        });
        largest.truncate(KEY_SHAPES);
        largest.sort_unstable();
        let window = self.window(pen, view, frame);
        pen.within(window, |pen| {
            largest.iter().for_each(|&it| self.figures[it].draw(pen, view, THINNEST));
            largest.iter().for_each(|&it| self.figures[it].label(pen, view, KEY_FONT));
        });
        for (number, &(tile, _)) in (1..).zip(&self.tiles.filled) {
            let [[left, top], [right, bottom]] = self.tiles.corners(tile).map(|corner| view.at(corner));
            let (centre, font) =
                ([left.midpoint(right), top.midpoint(bottom)], ((bottom - top) / 2.0).min(8.0));
            pen.rule(self.outline(tile, view), LIGHT);
            pen.write(&format!("{number}"), centre, font, KEY_INK);
        }
        border::coordinates(pen, paper, view);
        border::title_block(
            pen,
            self.sheet,
            view,
            "Key plan",
            &remark_on(self.figures.iter().filter_map(Figure::pipe)),
        );
    }

    /// The outlines of all the tiles, which every title block shares.
    fn small_key(&self, pen: &mut Pen) -> Graphic {
        let (view, mut stream) =
            (border::key_view(self.sheet.options.paper, &self.tiles), pen.surface.stream_builder());
        let mut surface = stream.surface();
        let mut pen = Pen { surface: &mut surface, lettering: pen.lettering };
        self.tiles.filled.iter().for_each(|&(tile, _)| pen.rule(self.outline(tile, view), THINNEST));
        surface.finish();
        Graphic::new(stream.finish(), false)
    }

    fn tile(&self, pen: &mut Pen, index: usize, key: &Graphic) {
        let (paper, &(tile, ref shapes)) = (self.sheet.options.paper, &self.tiles.filled[index]);
        let (view, frame) = (self.tiles.view(tile), border::frame(paper));
        let figures = || shapes.iter().map(|&it| &self.figures[it]);
        let taken = RTree::bulk_load(figures().filter_map(|figure| figure.footprint(view)).collect());
        let weight = (self.weight_mm / view.times).clamp(THINNEST, THICKEST);
        let (window, pipes) = (self.window(pen, view, frame), figures().filter_map(Figure::pipe));
        let has_specs = pipes.clone().any(|pipe| spec_of(pipe).is_some());
        pen.within(window, |pen| {
            figures().for_each(|figure| figure.draw(pen, view, weight));
            figures().for_each(|figure| figure.riser(pen, view, has_specs));
            figures().for_each(|figure| figure.dimension(pen, view, window, &taken, has_specs));
            figures().for_each(|figure| figure.tag(pen, view));
            figures().for_each(|figure| figure.label(pen, view, 0.0));
        });
        border::coordinates(pen, paper, view);
        border::neighbours(pen, paper, &self.tiles, tile);
        border::title_block(
            pen,
            self.sheet,
            view,
            &format!("Sheet {} of {}", index + 1, self.tiles.filled.len()),
            &remark_on(pipes),
        );
        if self.tiles.filled.len() > 1 {
            pen.draw(
                self.outline(tile, border::key_view(paper, &self.tiles)),
                Some(fill(KEY_INK, 1.0)),
                None,
            );
            pen.surface.draw_graphic(key.clone());
        }
    }
}
