//! Times an editor's gestures on a large selection: for their author, with the editor's own work, and for a receiver.

use anyhow::{Result, ensure};
use clap::Parser;
use loft_bench::{accept, cpu_time};
use loft_editor::{Editor, Host, Solo};
use loft_layout::{Edit, Layout};
use serde_json::{Value, json};

#[derive(Parser)]
#[command(about)]
struct Args {
    /// How many shapes are selected.
    #[arg(long, default_value_t = 5_000)]
    shapes: usize,
    /// How many steps a drag has.
    #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u32).range(2..))]
    steps: u32,
    /// The one form of selection to time. [default: all]
    only: Option<String>,
}

/// A selection's name, the shapes in each of its rows, the equations from one of those to the next, and how far apart the
/// selected ones are.
const FORMS: [(&str, usize, &[&str], usize); 6] = [
    ("unlinked", 1, &[], 1),
    ("rigid", usize::MAX, &["B.x = A.x + 100", "B.y = A.y"], 1),
    ("rows", 50, &["B.x = A.x + 100", "B.y = A.y"], 1),
    ("edges", 50, &["B.x = A.right + 60", "B.cy = A.cy"], 1),
    ("scattered", 50, &["B.x = A.x + 100", "B.y = A.y"], 3),
    ("pipes", 20, &["B.x1 = A.x2", "B.y1 = A.y2", "B.y2 = B.y1"], 1),
];

fn rows((name, row, equations, apart): (&str, usize, &[&str], usize), selected: usize) -> Result<Layout> {
    let mut lines = Vec::new();
    for n in 0..selected * apart {
        let (id, x, y) = (format!("s{n}"), n % row * 100, n / row * 60);
        lines.push(match name {
            "pipes" => {
                json!({"shape": id, "kind": "pipe", "x1": x, "y1": y, "x2": x + 100, "y2": y, "bore": 9})
            }
            _ => json!({"shape": id, "kind": "box", "x": x, "y": y, "w": 40, "h": 40}),
        });
        for (index, eq) in equations.iter().enumerate().filter(|_| n % row > 0) {
            let eq = eq.replace('B', &id).replace('A', &format!("s{}", n - 1));
            lines.push(json!({"constraint": format!("c{n}n{index}"), "eq": eq}));
        }
    }
    let (file, mut maker) = (String::from_iter(lines.iter().map(|line| format!("{line}\n"))), Solo::new(9));
    maker.edit(&loft_layout::Request::Batch(loft_formats::read_layout(file.as_bytes())?.edits))?;
    accept(&mut maker.layout);
    Ok(Layout::load(&maker.layout.snapshot())?)
}

struct Pair {
    editor: Editor,
    host: Solo,
    receiver: Layout,
}

impl Pair {
    /// The answer, and the author's and the receiver's milliseconds.
    fn call(&mut self, call: Value) -> Result<(Value, [f64; 2])> {
        let (call, start) = (serde_json::from_value(call)?, cpu_time());
        self.host.now_us += 16_000;
        let answer = self.editor.call(&mut self.host, call);
        let edits = Vec::from_iter(self.host.edits.drain(..).map(|edit| edit.encode()));
        let sent = cpu_time();
        edits.iter().try_for_each(|bytes| Edit::decode(bytes).map(|edit| _ = self.receiver.apply(&edit)))?;
        self.receiver.solve();
        Ok((answer, [sent - start, cpu_time() - sent].map(|it| it.as_secs_f64() * 1e3)))
    }
}

fn main() -> Result<()> {
    let Args { shapes, steps, only } = Args::parse();
    print!("{:10}", "ms");
    [
        "press",
        "first step",
        "later step",
        "drop",
        "undo",
        "set all",
        "delete",
        "paste",
        "undo paste",
        "undo delete",
        "redo delete",
    ]
    .iter()
    .for_each(|it| print!("{it:>14}"));
    println!();
    for form in FORMS.into_iter().filter(|form| only.as_ref().is_none_or(|it| it == form.0)) {
        let mut pair = Pair { editor: Editor::new(1), host: Solo::new(1), receiver: rows(form, shapes)? };
        pair.host.layout = pair.receiver.clone();
        pair.editor.layout_reloaded(&pair.host.layout);
        let names = Vec::from_iter((0..shapes).map(|n| format!("s{}", n * form.3)));
        pair.call(json!({"op": "select", "names": names, "mode": "replace"}))?;
        let text = pair.call(json!({"op": "copy"}))?.0;
        let mut times = vec![pair.call(json!({"op": "beginDrag", "handle": null}))?.1];
        let step = |n| Ok(pair.call(json!({"op": "dragTo", "delta": [n, n], "snap": false}))?.1);
        let mut steps = (1..=steps).map(step).collect::<Result<Vec<_>>>()?;
        steps[1..].sort_by(|a, b| a[0].total_cmp(&b[0]));
        times.extend([steps[0], steps[steps.len() / 2]]);
        times.extend([pair.call(json!({"op": "drop"}))?.1, pair.call(json!({"op": "undo"}))?.1]);
        pair.call(json!({"op": "select", "names": names, "mode": "replace"}))?;
        let set_all = json!({"op": "setAll", "field": "stage", "typed": "welded"});
        for call in [set_all, json!({"op": "delete"}), json!({"op": "paste", "text": text, "at": [0, 0]})] {
            let (answer, time) = pair.call(call)?;
            ensure!(answer == true, "a gesture was refused");
            times.push(time);
        }
        for op in ["undo", "undo", "redo"] {
            accept(&mut pair.host.layout);
            accept(&mut pair.receiver);
            times.push(pair.call(json!({"op": op}))?.1);
        }
        ensure!(pair.receiver.digest() == pair.host.layout.digest(), "the copies differ");
        print!("{:10}", form.0);
        times.iter().for_each(|[author, receiver]| print!("{:>14}", format!("{author:.2}/{receiver:.2}")));
        println!();
    }
    Ok(())
}
