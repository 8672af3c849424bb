//! The screen is never stale: every frame equals one drawn from nothing.

use loft_editor::{Camera, Editor, Host, Palette, Picture, Surface};
use loft_layout::{Layout, Request, Value};
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value as Json, json};

use crate::desk::Desk;

pub const PAPER: u32 = 0xffff_ffff;
/// The side of the square that the seeded layouts fill, in millimetres.
const SIDE: i64 = 4000;
const UNITS: usize = 900;

/// What a page would show: it keeps the raster, puts each patch on it, and shows it if the view is crowded.
#[derive(Default)]
pub struct Screen {
    pub picture: Picture,
    pub pixels: Vec<u32>,
}

impl Screen {
    pub fn on(editor: &mut Editor) -> Self {
        let inks = std::array::from_fn(|colour| 0xff00_0000 + 0x0f_0b_07 * colour as u32);
        editor.set_palette(&Palette { paper: PAPER, follow: 0xff00_ffff, inks });
        Self::default()
    }

    /// Returns how many pixels were handed out.
    pub fn draw(&mut self, editor: &mut Editor, layout: &Layout, camera: Camera) -> usize {
        editor.look(camera);
        self.picture = editor.picture(layout);
        let (width, mut taken) = (camera.width as usize, 0);
        self.pixels.resize(width * camera.height as usize, 0);
        if self.picture.crowded {
            editor.paint_backdrop();
            while let Some(patch) = editor.take_patch(Surface::Backdrop) {
                let [left, top] = patch.corner;
                for (row, new) in
                    self.pixels.chunks_mut(width).skip(top).zip(patch.pixels.chunks(patch.width))
                {
                    row[left..].iter_mut().zip(new).for_each(|(pixel, new)| *pixel = *new);
                }
                taken += patch.pixels.len();
            }
        }
        taken
    }
}

/// Pumps, each with a pipe that has a valve on it, and a tag. Most are tied to an earlier one, in all sorts of ways.
/// With `scattered`, the shapes are made in no order.
fn plant(random: &mut ChaCha8Rng, scattered: bool) -> Desk {
    let (mut shapes, mut equations) = (Vec::new(), Vec::new());
    let place = |n: usize| [n as i64 % 30 * SIDE / 30, n as i64 / 30 * SIDE / 30];
    for n in 0..UNITS {
        let ([x, y], system) = (place(n), ["fuel", "bilge", "steam"][n % 3]);
        shapes.extend([
            json!({"shape": format!("A{n}"), "kind": "pump", "x": x, "y": y, "w": 40, "h": 30, "system": system}),
            json!({"shape": format!("P{n}"), "kind": "pipe", "x2": x + 120, "y2": y, "bore": 5, "system": ""}),
            json!({"shape": format!("V{n}"), "kind": "valve", "w": 20, "h": 12, "dx": 0}),
            json!({"shape": format!("L{n}"), "kind": "text", "w": 50, "h": 12, "label": "tag"}),
        ]);
        equations.extend([
            format!("P{n}.x1 = A{n}.right"),
            format!("P{n}.y1 = A{n}.cy"),
            format!("P{n}.x2 = P{n}.x1 + 80"),
            format!("P{n}.system = A{n}.system"),
            format!("V{n}.x := (P{n}.x1 + P{n}.x2) / 2 + V{n}.dx"),
            format!("V{n}.y := P{n}.y1 - 6"),
            format!("L{n}.x := V{n}.x + 5"),
            format!("L{n}.y := V{n}.y - 20"),
        ]);
        equations.extend((n % 4 > 0).then(|| format!("P{n}.y2 = P{n}.y1")));
        if n % 150 > 0 {
            let other = n - random.random_range(1..=(n % 150).min(3));
            let [left, top] = place(other);
            equations.push(match n / 150 % 3 {
                0 => format!("A{n}.x = A{other}.x + {}", x - left),
                1 => format!("A{n}.x = {} - A{other}.x", x + left),
                _ => format!("A{n}.x := min(A{other}.x + {}, 900000000)", x - left),
            });
            equations.extend((n % 40 > 0).then(|| format!("A{n}.y = A{other}.y + {}", y - top)));
            equations.extend((n % 9 > 0).then(|| format!("P{n}.bore = P{other}.bore")));
        }
    }
    if scattered {
        shapes.shuffle(random);
    }
    let constraints =
        equations.iter().zip(0..).map(|(eq, n)| json!({"constraint": format!("c{n}"), "eq": eq}));
    let lines: Vec<String> = shapes.into_iter().chain(constraints).map(|line| line.to_string()).collect();
    Desk::new(&lines.iter().map(String::as_str).collect::<Vec<_>>())
}

/// Makes one change, most often to one of a few units, so that the same things move again and again.
fn change(random: &mut ChaCha8Rng, desk: &mut Desk, busy: &[usize]) {
    let n =
        if random.random_bool(0.7) { *busy.choose(random).unwrap() } else { random.random_range(0..UNITS) };
    let (other, far) = (random.random_range(0..UNITS), random.random_range(0..SIDE));
    let name =
        |random: &mut ChaCha8Rng, names: &[&str]| names.choose(random).unwrap().replace('#', &n.to_string());
    let mut set = |name: String, value| _ = desk.host.edit(&Request::Set { values: vec![(name, value)] });
    match random.random_range(0..100) {
        0..55 => set(name(random, &["A#.x", "A#.y", "P#.x2", "P#.y2"]), Value::Number(far * 1000 + 1)),
        55..68 => set(name(random, &["A#.w", "A#.h", "V#.dx", "P#.bore", "L#.h"]), Value::Number(far * 30)),
        68..72 => set(name(random, &["A#.x", "A#.y"]), Value::Number(loft_layout::MAX_LENGTH - far * 100)),
        72..78 => set(name(random, &["A#.system"]), Value::Text(name(random, &["fuel", "hull", "air #"]))),
        78..84 => {
            let shape = desk.host.layout.shape(&format!("A{n}"));
            let constraint = shape.and_then(|it| it.constraints().choose(random));
            let name = constraint.map_or("gone".into(), |it| it.name().into_owned());
            desk.call("remove", json!({"constraint": name}));
        }
        84..92 => {
            let forms =
                ["A#.y = A@.y + 9", "A#.x = 2 * A@.y", "A#.h := 9 / (A@.x - A@.x)", "P#.bore = A@.y - 7"];
            desk.define(&name(random, &forms).replace('@', &other.to_string()));
        }
        92..95 => {
            desk.select(&[&name(random, &["A#", "P#", "V#", "L#"])]);
            desk.run("delete");
        }
        95..98 => {
            _ = desk.call("place", json!({"kind": "tank", "from": [far, far], "to": [far + 60, far + 90]}))
        }
        _ => _ = desk.run("undo"),
    }
    desk.editor.layout_changed(&desk.host.layout);
}

fn camera(random: &mut ChaCha8Rng) -> Camera {
    let scale = *[0.02, 0.09, 0.1, 0.13, 0.4, 2.0].choose(random).unwrap();
    let [x, y] = [(); 2].map(|()| random.random_range(-500.0..(SIDE as f64 - 400.0 / scale).max(0.0)));
    Camera { x, y, scale, width: 450.0, height: 410.0 }
}

/// The frame of a new editor on a copy of the layout. A view near the limit stays crowded if it was.
fn from_nothing(layout: &Layout, camera: Camera, was_crowded: bool) -> (Screen, Json) {
    let (mut host, mut editor) = (loft_editor::Solo::new(3), Editor::new(3));
    host.layout = layout.clone();
    editor.layout_reloaded(&host.layout);
    let mut screen = Screen::on(&mut editor);
    if was_crowded {
        editor.look(Camera { x: -2e9, y: -2e9, scale: 1e-7, ..camera });
        assert!(editor.picture(&host.layout).crowded);
    }
    screen.draw(&mut editor, &host.layout, camera);
    (screen, editor.call(&mut host, serde_json::from_value(json!({"op": "extent"})).unwrap()))
}

#[test]
fn every_frame_equals_one_drawn_from_nothing() {
    let (mut repaired, mut symbols) = (0, 0);
    for seed in 0..std::env::var("LOFT_SEEDS").map_or(8, |seeds| seeds.parse().unwrap()) {
        loft_layout::Tuning::draw(seed);
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut ana = plant(&mut random, seed % 2 == 1);
        let (mut ben, mut screen, mut view) =
            (ana.colleague(), Screen::on(&mut ana.editor), camera(&mut random));
        let busy = [(); 6].map(|()| random.random_range(0..UNITS));
        for frame in 0..200 {
            (0..random.random_range(0..4)).for_each(|_| change(&mut random, &mut ben, &busy));
            match random.random_range(0..40) {
                0 => {
                    ana.exchange(&mut ben);
                    ana.judge_for(&mut ben);
                }
                1 | 2 => {
                    let layout = &mut ana.host.layout;
                    layout.merge(&ben.host.layout.patch(layout.base())).unwrap();
                    layout.solve();
                    ben.host.edits.clear();
                    ana.editor.layout_reloaded(layout);
                }
                3 => {
                    ana.host.layout = Layout::load(&ana.host.layout.snapshot()).unwrap();
                    ana.editor.layout_reloaded(&ana.host.layout);
                }
                4..6 => view = camera(&mut random),
                6..8 => view.x += random.random_range(-300.0..300.0),
                8..14 => change(&mut random, &mut ana, &busy),
                _ => ana.exchange(&mut ben),
            }
            ana.call("dismiss", json!({}));
            ana.select(&[]);

            let (fresh, extent) = from_nothing(&ana.host.layout, view, screen.picture.crowded);
            let taken = screen.draw(&mut ana.editor, &ana.host.layout, view);
            assert!(screen.picture == fresh.picture, "the symbols differ in frame {frame} of seed {seed}");
            let shown = [&screen, &fresh].map(|it| it.picture.crowded.then_some(&it.pixels));
            assert!(shown[0] == shown[1], "the pixels differ in frame {frame} of seed {seed}");
            assert_eq!(ana.run("extent"), extent, "frame {frame} of seed {seed}");
            repaired += usize::from((1..screen.pixels.len()).contains(&taken));
            symbols += usize::from(!screen.picture.crowded && !screen.picture.shapes.is_empty());
        }
    }
    assert!(
        repaired > 50 && symbols > 50,
        "{repaired} frames repainted a part, and {symbols} had only symbols"
    );
}

#[test]
fn of_two_like_shapes_the_newer_is_on_top_though_it_has_an_earlier_slot() {
    let mut desk = Desk::boxes(&[(0, 0), (10, 0)], &[]);
    desk.edit(json!({"op": "delete", "shape": "A"}));
    desk.edit(json!({"op": "create", "shape": "C", "kind": "box", "x": 20, "w": 100, "h": 100}));
    desk.edit(json!({"op": "set", "values": {"B.w": 100, "B.h": 100}}));
    let slot = |name| desk.host.layout.shape(name).unwrap().slot();
    assert!(slot("C") < slot("B"));
    let shapes = desk.editor.picture(&desk.host.layout).shapes;
    assert!(shapes[3] < shapes[8 + 3]);
}
