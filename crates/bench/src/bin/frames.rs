//! Times the editor's model in each frame, with no browser: a script arrives while a block is dragged, or the view pans.
//!
//! Each run ends by comparing its last frame with one drawn from nothing.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use loft_authoring::Authoring;
use loft_bench::sites::{self, Item};
use loft_bench::{IMPORTER, accept, cpu_time};
use loft_editor::{Camera, Editor, Palette, Picture, Surface};
use loft_formats::read_layout;
use loft_layout::{Layout, Request, Value, Writer};
use loft_workload::script::{Options, Script};
use loft_workload::ship::{FULL_SHAPES, Ship};

const RATE: u64 = 3000;
const EDITS_A_FRAME: usize = RATE as usize / 60;
const SIZE: [usize; 2] = [1600, 1000];
/// Pixels to a millimetre, with 20 m in view and with the whole hull.
const ZOOMS: [(&str, f64); 2] = [("working", 0.08), ("hull", 0.0016)];
const STEP_PX: f64 = 12.0;
const STAGES: [&str; 6] = ["solve", "index", "symbols", "backdrop", "patches", "all_but_solve"];

#[derive(Parser)]
#[command(about = "Times the editor's index and drawing lists in each frame, in microseconds of CPU time")]
struct Args {
    #[arg(long, default_value_t = FULL_SHAPES)]
    shapes: usize,
    #[arg(long, default_value_t = 10)]
    seconds: u64,
}

/// An editor, and what a page would show of it.
struct Tab {
    editor: Editor,
    picture: Picture,
    pixels: Vec<u32>,
}

fn timed(total: &mut Duration, work: impl FnOnce()) {
    let start = cpu_time();
    work();
    *total += cpu_time() - start;
}

impl Tab {
    fn open(layout: &Layout) -> Self {
        let mut editor = Editor::new(1);
        editor.set_palette(&Palette { paper: !0, follow: 1, inks: std::array::from_fn(|at| 9 * at as u32) });
        editor.layout_reloaded(layout);
        Self { editor, picture: Picture::default(), pixels: vec![0; SIZE[0] * SIZE[1]] }
    }

    fn draw(&mut self, layout: &Layout, camera: Camera, [symbols, backdrop, patches]: [&mut Duration; 3]) {
        self.editor.look(camera);
        timed(symbols, || self.picture = self.editor.picture(layout));
        if self.picture.crowded {
            timed(backdrop, || self.editor.paint_backdrop());
            timed(patches, || {
                while let Some(patch) = self.editor.take_patch(Surface::Backdrop) {
                    let rows = self.pixels.chunks_mut(SIZE[0]).skip(patch.corner[1]);
                    for (row, new) in rows.zip(patch.pixels.chunks(patch.width)) {
                        row[patch.corner[0]..][..new.len()].copy_from_slice(new);
                    }
                }
            });
        }
    }
}

/// Plays a feed, and in each frame either drags an attribute or pans. Returns each frame's times, by stage.
fn play(
    snapshot: &[u8],
    feed: &[std::rc::Rc<Item>],
    handle: &str,
    scale: f64,
    pans: bool,
) -> Result<Vec<[Duration; 6]>> {
    let mut layout = Layout::load(snapshot)?;
    let (mut tab, mut frames) = (Tab::open(&layout), Vec::new());
    let shape = handle.split('.').next().context("an attribute")?;
    let number = |name: &str| match layout.get(name) {
        Some(Value::Number(number)) => number,
        _ => 0,
    };
    let (start, [width, height]) = (number(handle), SIZE.map(|side| side as f64));
    let [x, y] = [("x", width), ("y", height)].map(|(axis, side)| {
        let centred = number(&format!("{shape}.{axis}")) as f64 / 1e3 - side / 2.0 / scale;
        if scale < 0.01 { -100_000.0 } else { centred }
    });
    let mut camera = Camera { x, y, scale, width, height };
    for (step, edits) in feed.chunks(EDITS_A_FRAME).enumerate() {
        let swing_mm = (step % 24).abs_diff(12) as f64 * STEP_PX / scale;
        let mut times = [Duration::ZERO; 6];
        let [solve, index, symbols, backdrop, patches, all] = &mut times;
        if pans {
            camera.x = x + swing_mm;
        } else {
            let set = Request::Set {
                values: vec![(handle.into(), Value::Number(start + (swing_mm * 1e3) as i64))],
            };
            timed(solve, || _ = layout.author(Writer::from_random(7), 0, &set));
            timed(index, || tab.editor.layout_changed(&layout));
        }
        let mut merged = Ok(());
        timed(solve, || merged = sites::apply_together(edits, &mut layout).map(|()| _ = layout.solve()));
        merged?;
        timed(index, || tab.editor.layout_changed(&layout));
        tab.draw(&layout, camera, [symbols, backdrop, patches]);
        *all = *index + *symbols + *backdrop + *patches;
        frames.push(times);
    }
    let copy = layout.clone();
    let mut fresh = Tab::open(&copy);
    fresh.draw(&copy, camera, [Duration::ZERO; 3].each_mut());
    let is_same = fresh.pixels == tab.pixels && fresh.picture == tab.picture;
    ensure!(is_same, "the last frame differs from one drawn from nothing");
    Ok(frames)
}

fn main() -> Result<()> {
    let args = Args::parse();
    let ship = Ship::generate(args.shapes, Ship::usual_constraints(args.shapes), 1)?;
    let file: String = ship.lines().map(|line| format!("{line}\n")).collect();
    let mut layout = Layout::new();
    layout.author(Writer::from_random(IMPORTER), 1, &Request::Batch(read_layout(file.as_bytes())?.edits))?;
    accept(&mut layout);
    let options = Options { laptops: 0, joiners: 0, ..Options::new(400, RATE, args.seconds) };
    let script: String = Script::new(&ship, options)?.map(|line| format!("{line}\n")).collect();
    let (snapshot, feed) = (layout.snapshot(), sites::play(&layout, script.as_bytes())?.feed);

    println!("zoom motion {} (p50/p99/max)", STAGES.join(" "));
    for (zoom, scale) in ZOOMS {
        let ripples = ship.ripples();
        let drags = ripples.iter().map(|ripple| (format!("{:?}", ripple.form), &ripple.handle, false));
        for (motion, handle, pans) in drags.chain(ripples.first().map(|it| ("Pan".into(), &it.handle, true)))
        {
            let mut frames = play(&snapshot, &feed, handle, scale, pans)?;
            let figures: [_; 6] = std::array::from_fn(|stage| {
                frames.sort_unstable_by_key(|times| times[stage]);
                [50, 99, 100]
                    .map(|percent| frames[(frames.len() - 1) * percent / 100][stage].as_micros().to_string())
                    .join("/")
            });
            println!("{zoom} {motion} {}", figures.join(" "));
        }
    }
    Ok(())
}
