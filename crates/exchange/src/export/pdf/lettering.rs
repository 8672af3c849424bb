//! Text in any script: shaped, put in the order of reading, and set in whichever fonts have its letters.

use std::rc::Rc;
use std::sync::Arc;

use cosmic_text::fontdb::{Database, ID, Source, Weight};
use cosmic_text::{Attrs, AttrsList, Family, FontSystem, Hinting, LayoutGlyph, ShapeLine, Shaping, Wrap};
use krilla::text::{Font, GlyphId, KrillaGlyph};
use rustc_hash::FxHashMap;

/// The font that is built in. Others are the machine's.
const FAMILY: &str = "DejaVu Sans";

pub struct Lettering {
    system: FontSystem,
    fonts: FxHashMap<ID, Option<Font>>,
    lines: FxHashMap<String, Rc<Line>>,
    /// The first character that no font had.
    pub missing: Option<char>,
}

/// Lengths are in font sizes.
pub struct Line {
    pub text: String,
    pub width: f64,
    pub runs: Vec<Run>,
}

pub struct Run {
    pub left: f32,
    pub font: Font,
    pub glyphs: Vec<KrillaGlyph>,
}

impl Lettering {
    pub fn new(has_own_font_only: bool) -> Self {
        let mut fonts = Database::new();
        if !has_own_font_only {
            fonts.load_system_fonts();
        }
        let namesakes = fonts.faces().filter(|face| face.families.iter().any(|(name, _)| name == FAMILY));
        Vec::from_iter(namesakes.map(|face| face.id)).into_iter().for_each(|id| fonts.remove_face(id));
        fonts.load_font_source(Source::Binary(Arc::new(dejavu::sans::regular())));
        let system = FontSystem::new_with_locale_and_db("en".into(), fonts);
        Lettering { system, fonts: FxHashMap::default(), lines: FxHashMap::default(), missing: None }
    }

    pub fn line(&mut self, text: &str) -> Rc<Line> {
        if let Some(line) = self.lines.get(text) {
            return line.clone();
        }
        let is_break = |char: char| char.is_control() || matches!(char, '\u{2028}' | '\u{2029}');
        let line = Rc::new(self.shape(text.replace(is_break, " ")));
        self.lines.insert(text.into(), line.clone());
        line
    }

    fn shape(&mut self, text: String) -> Line {
        let style = AttrsList::new(&Attrs::new().family(Family::Name(FAMILY)));
        let shaped = ShapeLine::new(&mut self.system, &text, &style, Shaping::Advanced, 1);
        let laid = shaped.layout(1.0, None, Wrap::None, None, None, Hinting::Disabled);
        let mut glyphs = Vec::from_iter(laid.iter().flat_map(|line| &line.glyphs));
        glyphs.sort_by(|one, other| one.x.total_cmp(&other.x));
        let (start, mut runs) = (glyphs.first().map_or(0.0, |it| it.x), Vec::new());
        for run in glyphs.chunk_by(|one, other| one.font_id == other.font_id) {
            let font = self.font(run[0].font_id);
            let lacking = run.iter().find(|glyph| glyph.glyph_id == 0 || font.is_none());
            self.missing = self.missing.or_else(|| text[lacking?.start..].chars().next());
            let mut pen = run[0].x;
            let glyph = |it: &&LayoutGlyph| {
                let shift = it.x - pen + it.x_offset;
                pen += it.w;
                KrillaGlyph::new(
                    GlyphId::new(it.glyph_id.into()),
                    it.w,
                    shift,
                    it.y_offset,
                    0.0,
                    it.start..it.end,
                    None,
                )
            };
            runs.extend(font.map(|font| Run {
                left: run[0].x - start,
                font,
                glyphs: run.iter().map(glyph).collect(),
            }));
        }
        Line { width: laid.iter().map(|line| f64::from(line.w)).sum(), text, runs }
    }

    fn font(&mut self, id: ID) -> Option<Font> {
        let load = || {
            let index = self.system.db().face(id)?.index;
            Font::new(self.system.get_font(id, Weight::NORMAL)?.data().to_vec().into(), index)
        };
        self.fonts.entry(id).or_insert_with(load).clone()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn arabic_is_joined_and_runs_leftwards_and_a_missing_letter_is_named() {
        let mut lettering = Lettering::new(false);
        let line = lettering.line("A ببب");
        let glyphs = &line.runs[0].glyphs;
        assert_eq!(Vec::from_iter(glyphs.iter().map(|it| it.text_range.start)), [0, 1, 6, 4, 2]);
        assert!(glyphs.windows(2).all(|pair| pair[0].glyph_id != pair[1].glyph_id));
        lettering.line("a\nب\u{2029}b");
        assert_eq!(lettering.missing, None);
        lettering.line("a\u{50000}");
        assert_eq!(lettering.missing, Some('\u{50000}'));
    }
}
