//! Edits and layout files in JSON, through to the layout and out again.

use loft_authoring::Authoring;
use loft_formats::{edit_json, parse_edit, read_layout, write_layout};
use loft_fuzz::{Input, Target};
use loft_layout::{Layout, Request, Writer};

use crate::sample;

const WORDS: &[&str] = &[
    "{",
    "}",
    "[",
    "]",
    ",",
    ":",
    "\"",
    "null",
    "true",
    "-",
    "0.0005",
    "1e9",
    "1e400",
    "\\ud800",
    "\\u0000",
    "é",
    "'",
    ".",
    "\"x\":1,",
    "\"w\":null,",
    "\"label\":7,",
    "\"right\":1,",
    "\"computes\":\"A.x\",",
    "\"adjust\":[],",
];

fn fuzz(name: &str, examples: Vec<Input>, run: &dyn Fn(&Input) -> bool) {
    Target { name, cases: 30_000, examples, words: WORDS, base_bytes: 1 << 20, bytes_per_byte: 1024, run }
        .fuzz();
}

fn export(layout: &Layout) -> Vec<u8> {
    let mut file = Vec::new();
    write_layout(layout, &mut file).unwrap();
    file
}

#[test]
fn edits() {
    let requests = [
        sample::shapes(),
        sample::define("c", "B.x = A.right + 50"),
        Request::Move { shapes: vec!["A".into(), "P".into()], dx: 1500, dy: -2 },
        Request::Remove { constraint: "base".into() },
        sample::check("k", "B.x >= A.right + 600"),
        sample::check("j", "B.label = C.part"),
        Request::Uncheck { check: "j".into() },
        Request::Delete { shape: "A".into() },
    ];
    fuzz("json-edits", vec![requests.iter().map(|request| edit_json(request).into()).collect()], &|lines| {
        let mut layout = Layout::new();
        let is_taken = |line: &&Vec<u8>| {
            let request = parse_edit(&String::from_utf8_lossy(line));
            request.is_ok_and(|request| layout.author(Writer::from_random(1), 1, &request).is_ok())
        };
        let taken = lines.iter().filter(is_taken).count();
        sample::assert_sound(&layout);
        taken == lines.len()
    });
}

#[test]
fn layout_files() {
    let import = |file: &[u8]| {
        let mut layout = Layout::new();
        layout
            .author(Writer::from_random(1), 1, &Request::Batch(read_layout(file).ok()?.edits))
            .ok()
            .map(|_| layout)
    };
    let file = export(&sample::replay(&sample::history()).0);
    fuzz("layout-files", vec![file.split(|&byte| byte == b'\n').map(Vec::from).collect()], &|lines| {
        let Some(layout) = import(&lines.join(&b'\n')) else { return false };
        sample::assert_sound(&layout);
        let again = import(&export(&layout)).expect("an export must import");
        let values = |layout: &Layout| -> Vec<_> {
            layout.shapes().map(|shape| format!("{:?}", shape.values())).collect()
        };
        assert!(values(&again) == values(&layout), "importing an export must give the same values");
        true
    });
}
