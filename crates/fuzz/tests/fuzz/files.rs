//! Other programs' files: drawings, bare and in each wrapping, and part lists.

use std::io::Read;

use base64::prelude::{BASE64_STANDARD, Engine};
use flate2::Compression;
use flate2::read::{DeflateEncoder, ZlibEncoder};
use loft_exchange::{Format, ImportOptions, Incoming, export};
use loft_fuzz::{Input, Target};
use loft_layout::Layout;

use crate::sample;

const DRAWING: &str = include_str!("samples/plant.drawio");
const DRAWING_WORDS: &str = "\" < > /> ; = % & - . 0 1 9 1e308 1e-300 999999999 NaN inf é &amp; &#0; &lt;p&gt; %label% \
    V1 T1 G E a b c port <mxCell> </mxCell> <mxPoint/> <![CDATA[ <!-- group; swimlane; text; ellipse; curved=1; \
    shape=waypoint; edgeStyle=segmentEdgeStyle; edgeStyle=isometricEdgeStyle; edgeStyle=sideToSideEdgeStyle; \
    rotation=45; direction=north; flipV=1; exitPerimeter=0; jettySize=auto; childLayout=tableLayout;";
const LIST_WORDS: &str =
    "\" \"\" , ; \t | \r \n sep= ' = #N/A 1,5 1.200 1E+14 -0 999999999999 é \u{feff} A P id bore";

fn exported(layout: &Layout, format: Format) -> Vec<u8> {
    let mut file = Vec::new();
    export(layout, format, None, &mut file).unwrap();
    file
}

fn lines(file: &[u8]) -> Input {
    file.split_inclusive(|&byte| byte == b'\n').map(Vec::from).collect()
}

fn utf16(text: &str) -> Vec<u8> {
    format!("\u{feff}{text}").encode_utf16().flat_map(u16::to_le_bytes).collect()
}

/// A refusal changes nothing. What is imported is solved rightly, and can be exported in every format.
fn import(before: &Layout, name: &str, file: &[u8]) -> bool {
    let mut layout = before.clone();
    let plan =
        Incoming::read(name.as_ref(), 0, file, ImportOptions::default()).and_then(|file| file.plan(&layout));
    if plan.and_then(|plan| plan.apply(&mut layout)).is_err() {
        assert!(layout.digest() == before.digest(), "a refused import must change nothing");
        return false;
    }
    sample::assert_sound(&layout);
    for format in [Format::Svg, Format::Dxf, Format::Drawio, Format::Csv] {
        exported(&layout, format);
    }
    true
}

fn fuzz(
    name: &str,
    file_name: &str,
    before: &Layout,
    examples: Vec<Input>,
    words: &str,
    bytes_per_byte: u64,
) {
    let run = |input: &Input| import(before, file_name, &input.concat());
    let words = &Vec::from_iter(words.split(' '));
    Target { name, cases: 10_000, examples, words, base_bytes: 2 << 20, bytes_per_byte, run: &run }.fuzz();
}

fn sample_layout() -> Layout {
    sample::replay(&sample::history()[..1]).0
}

#[test]
fn drawings() {
    let examples = vec![lines(DRAWING.as_bytes()), lines(&exported(&sample_layout(), Format::Drawio))];
    fuzz("drawio", "plant.drawio", &sample_layout(), examples, DRAWING_WORDS, 1024);
}

/// Deflate expands at most about a thousand times.
#[test]
fn wrapped_drawings() {
    fn all(mut input: impl Read) -> Vec<u8> {
        let mut bytes = Vec::new();
        input.read_to_end(&mut bytes).unwrap();
        bytes
    }
    let page = &DRAWING[DRAWING.find("<mxGraphModel>").unwrap()..DRAWING.find("</diagram>").unwrap()];
    let packed = BASE64_STANDARD.encode(all(DeflateEncoder::new(page.as_bytes(), Compression::fast())));
    let png = |kind: &[u8], data: Vec<u8>| {
        let length = (data.len() as u32).to_be_bytes();
        vec![b"\x89PNG\r\n\x1a\n".into(), [&length[..], kind].concat(), data, vec![0; 4]]
    };
    let zipped = all(ZlibEncoder::new(DRAWING.as_bytes(), Compression::fast()));
    let examples = vec![
        vec!["<mxfile>".into(), format!("<diagram>{packed}</diagram>").into(), "</mxfile>".into()],
        vec!["<svg content=\"".into(), BASE64_STANDARD.encode(DRAWING).into(), "\"/>".into()],
        png(b"tEXt", [b"mxfile\0", DRAWING.as_bytes()].concat()),
        png(b"zTXt", [b"mxGraphModel\0\0", &zipped[..]].concat()),
        vec![utf16(DRAWING)],
    ];
    fuzz("drawio-wrapped", "plant.drawio", &Layout::new(), examples, DRAWING_WORDS, 4096);
}

#[test]
fn part_lists() {
    let list = "sep=;\r\nDeck 1\r\n\r\nTag No;Description;PN;Bore mm\r\nA;\"Sjø; \"\"chest\"\"\";00123;\r\nP;;'=1;60,3\r\n";
    let layout = sample_layout();
    let examples = vec![
        lines(list.as_bytes()),
        vec![utf16("id\tlabel\nB\tKühler\n")],
        lines("id|system\nC|Kühlung\nnone|x\n".as_bytes()),
        lines(&exported(&layout, Format::Csv)),
    ];
    fuzz("csv", "parts.csv", &layout, examples, LIST_WORDS, 256);
}
