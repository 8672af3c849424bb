//! How a layout looks. The page and the exports both draw from the two tables in `look/`, so they cannot differ.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use serde::Deserialize;

use crate::figure::Symbol;

/// JSON: the parts of each kind's symbol.
pub const SYMBOLS: &str = include_str!("../look/symbols.json");

/// Each is `#rrggbb` or `#rrggbbaa`.
#[derive(Deserialize)]
struct Shades {
    light: &'static str,
    #[cfg(test)]
    dark: &'static str,
}

static COLOURS: LazyLock<BTreeMap<&str, Shades>> =
    LazyLock::new(|| serde_json::from_str(include_str!("../look/colours.json")).expect("the table is sound"));

/// The red, green and blue of a colour, such as `ink` or `system-3`, in the light theme.
pub fn light_colour(name: &str) -> Option<[u8; 3]> {
    parse(COLOURS.get(name)?.light)
}

/// The name of the symbol that shapes of a kind are drawn with.
pub fn symbol_of(kind: &str) -> &'static str {
    Symbol::of(kind).catalogue().0
}

/// Whether shapes of a kind are drawn as something other than a box.
pub fn has_symbol(kind: &str) -> bool {
    Symbol::of(kind) != Symbol::Box
}

fn parse(hex: &str) -> Option<[u8; 3]> {
    let [_, red, green, blue] = u32::from_str_radix(hex.get(1..7)?, 16).ok()?.to_be_bytes();
    Some([red, green, blue])
}

#[cfg(test)]
mod tests {
    use super::*;

    /// As the Web Content Accessibility Guidelines define it.
    fn contrast(one: &str, other: &str) -> f64 {
        let [one, other] = [one, other].map(|hex| {
            let [red, green, blue] = parse(hex).unwrap().map(|part| match f64::from(part) / 255.0 {
                dim if dim <= 0.04045 => dim / 12.92,
                bright => ((bright + 0.055) / 1.055).powf(2.4),
            });
            0.2126 * red + 0.7152 * green + 0.0722 * blue + 0.05
        });
        one.max(other) / one.min(other)
    }

    fn too_faint(front: &str, back: &str, least: f64) -> Option<String> {
        let (one, other) = (&COLOURS[front], &COLOURS[back]);
        let (light, dark) = (contrast(one.light, other.light), contrast(one.dark, other.dark));
        (light.min(dark) < least).then(|| format!("{front} on {back}: {light:.2} light, {dark:.2} dark"))
    }

    #[test]
    fn text_and_lines_stand_out_in_both_themes() {
        let texts: [(&str, &[&str]); 7] = [
            ("ink", &["paper", "surface", "sunken", "hover", "accent-soft", "follow"]),
            ("muted", &["paper", "surface", "sunken", "accent-soft"]),
            ("accent", &["paper", "surface", "sunken", "accent-soft"]),
            ("on-accent", &["accent"]),
            ("good", &["surface"]),
            ("pending", &["surface", "pending-soft"]),
            ("danger", &["paper", "surface", "sunken", "danger-soft"]),
        ];
        let texts =
            texts.iter().flat_map(|(front, backs)| backs.iter().map(|back| too_faint(front, back, 4.5)));
        let lines = COLOURS.keys().filter(|name| name.starts_with("system-") || **name == "guide");
        let faint: Vec<_> = texts.chain(lines.map(|name| too_faint(name, "paper", 3.0))).flatten().collect();
        assert!(faint.is_empty(), "{faint:#?}");
    }
}
