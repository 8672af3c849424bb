//! What is drawn, and what a click hits.

use loft_editor::{Camera, Picture, Surface};
use serde_json::json;

use crate::desk::{Desk, RUN};
use crate::frames::{PAPER, Screen};

fn hit(desk: &mut Desk, at: [i64; 2]) -> Option<String> {
    desk.call("hover", json!({"at": at}))["name"].as_str().map(Into::into)
}

#[test]
fn a_click_means_the_smallest_thing_under_it() {
    let mut desk = Desk::new(
        &[&RUN[..], &[r#"{"shape":"Room","kind":"box","x":-50,"y":-50,"w":900,"h":400}"#]].concat(),
    );
    let hits = [[500, 100], [300, 103], [100, 100], [300, 200], [300, 900]].map(|at| hit(&mut desk, at));
    assert_eq!(hits.each_ref().map(Option::as_deref), [Some("V"), Some("P"), Some("T"), Some("Room"), None]);
    desk.call("selectArea", json!({"from": [600, 150], "to": [400, 0], "mode": "replace"}));
    desk.call("select", json!({"names": ["L", "T"], "mode": "toggle"}));
    assert_eq!(desk.selected(), ["V", "T"]);
}

#[test]
fn the_picture_follows_ripples_deletions_and_reused_slots() {
    let mut ana = Desk::new(&RUN);
    let mut ben = ana.colleague();
    ben.drag(&["T"], [0.0, 5000.0]);
    ben.run("delete");
    ben.call("place", json!({"kind": "ellipse", "from": [10, 20], "to": [110, 220]}));
    ana.select(&["T"]);
    ana.exchange(&mut ben);
    assert_eq!((hit(&mut ana, [500, 5100]), ana.selected()), (Some("V".into()), vec![]));
    assert_eq!(ana.editor.picture(&ana.host.layout).shapes, [5.0, 0.0, 0.0, 10.0, 20.0, 110.0, 220.0, 0.0]);
}

#[test]
fn an_error_value_is_marked_and_labels_keep_their_lines() {
    let mut desk = Desk::boxes(&[(0, 0), (300, 0)], &["A.w := 1 / B.y"]);
    desk.set("B", "label", "<b>two\nlines</b>");
    desk.set("B", "w", "400");
    let picture = desk.editor.picture(&desk.host.layout);
    let marks = [picture.shapes[2], picture.shapes[10]];
    assert_eq!((marks, &*picture.texts), ([0.0, Picture::TROUBLED.into()], "<b>two\nlines</b>\n"));
    // The page pairs each line of the texts with a place.
    let [_, first_y, _, _, _, second_y, _, _] = picture.labels[..] else { panic!("{:?}", picture.labels) };
    assert!(first_y < second_y);
}

#[test]
fn a_long_label_is_folded_so_that_it_can_be_read() {
    let mut desk = Desk::boxes(&[(0, 0)], &[]);
    let label = "Sea water cooling pump no. 2 discharge non-return valve, starboard aft machinery room";
    for (field, typed) in [("w", "200"), ("h", "60"), ("label", label)] {
        desk.set("A", field, typed);
    }
    let picture = desk.editor.picture(&desk.host.layout);
    assert_eq!(picture.texts.lines().collect::<Vec<_>>().join(" "), label);
    for line in picture.labels.chunks(4) {
        let (y, font) = (line[1], line[2]);
        assert!(font > 8.0 && y - font / 2.0 > 0.0 && y + font / 2.0 < 60.0, "{line:?}");
    }
}

#[test]
fn a_label_with_no_spaces_is_folded_too_but_no_ordinary_word_is_broken() {
    let mut desk = Desk::boxes(&[(0, 0)], &[]);
    desk.set("A", "h", "100");
    let mut lines = |label: &str| -> Vec<String> {
        desk.set("A", "label", label);
        desk.editor.picture(&desk.host.layout).texts.lines().map(Into::into).collect()
    };
    assert_eq!(lines("Turbocharger"), ["Turbocharger"]);
    assert_eq!(lines("BLK12-ERSWC-PU2040-DISCH"), ["BLK12-", "ERSWC-", "PU2040-", "DISCH"]);
    for label in ["Seewasserkühlpumpendruckleitungsrückschlagventil", &"é".repeat(200)] {
        let lines = lines(label);
        assert!(lines.len() > 2 && lines.concat() == label, "{lines:?}");
    }
}

#[test]
fn a_mistyped_length_is_quoted_as_it_was_typed() {
    let mut desk = Desk::boxes(&[(0, 0)], &[]);
    assert!(!desk.set("A", "w", "wide"));
    assert!(desk.problem()["message"].as_str().unwrap().starts_with("“wide” is not a length."));
    assert!(desk.set("A", "x", "−12.5 mm"));
    assert_eq!(desk.mm(["A.x"]), [-12.5]);
}

/// 30,000 small boxes in 200 columns, all at heights that follow the first.
fn crowd() -> Desk {
    let lines = (0..30_000).flat_map(|n| {
        let shape = json!({"shape": format!("S{n}"), "kind": "box", "x": n % 200 * 5, "w": 2, "h": 2});
        let link = json!({"constraint": format!("c{n}"), "eq": format!("S{n}.y = S0.y + {}", n / 200 * 3)});
        [shape.to_string()].into_iter().chain((n > 0).then(|| link.to_string()))
    });
    Desk::new(&lines.collect::<Vec<_>>().iter().map(String::as_str).collect::<Vec<_>>())
}

#[test]
fn a_crowded_view_is_a_raster_that_shows_a_ripple_in_the_next_frame() {
    let mut desk = crowd();
    let mut screen = Screen::on(&mut desk.editor);
    let mut inked_rows = |desk: &mut Desk| {
        screen.draw(&mut desk.editor, &desk.host.layout, Camera::default());
        assert!(screen.picture.crowded && screen.picture.shapes.is_empty());
        let rows = screen.pixels.chunks(1000).enumerate();
        let inked: Vec<usize> =
            rows.filter(|(_, row)| row.iter().any(|&it| it != PAPER)).map(|it| it.0).collect();
        (inked[0], inked[inked.len() - 1])
    };
    assert_eq!(inked_rows(&mut desk), (0, 448));
    for y in [300, 100, 551] {
        desk.set("S0", "y", &y.to_string());
        assert_eq!(inked_rows(&mut desk), (y, y + 448));
    }
}

#[test]
fn a_small_change_to_a_crowded_view_repaints_only_its_tiles() {
    let mut desk = crowd();
    let mut screen = Screen::on(&mut desk.editor);
    let mut pixels_after = |x: &str| {
        desk.set("S2010", "x", x);
        screen.draw(&mut desk.editor, &desk.host.layout, Camera::default())
    };
    assert!(pixels_after("50") >= 1_000_000);
    assert_eq!([pixels_after("50.1"), pixels_after("53")], [0, 2 * 32 * 32]);
}

#[test]
fn the_halos_of_a_crowded_view_come_and_go_with_a_drag() {
    let pipes = (0..3000).map(|n| {
        json!({"shape": format!("P{n}"), "kind": "pipe", "x1": n / 100 * 30, "y1": n % 100 * 9,
            "x2": n / 100 * 30 + 20, "y2": n % 100 * 9})
    });
    let lines: Vec<String> = pipes.map(|line| line.to_string()).collect();
    let mut desk = Desk::new(&lines.iter().map(String::as_str).collect::<Vec<_>>());
    assert!(desk.define("P505.x1 = P0.x1 + 150"));
    let mut screen = Screen::on(&mut desk.editor);
    let mut has_halo = |desk: &mut Desk| {
        screen.draw(&mut desk.editor, &desk.host.layout, Camera::default());
        screen.pixels[44 * 1000 + 160] != PAPER
    };
    desk.select(&["P0"]);
    assert!(!has_halo(&mut desk));
    desk.call("beginDrag", json!({"handle": null}));
    assert!(has_halo(&mut desk));
    desk.run("drop");
    assert!(!has_halo(&mut desk));
}

#[test]
fn the_minimap_is_stale_until_a_pass_has_seen_the_last_change() {
    let mut desk = crowd();
    let camera = Camera { scale: 0.5, width: 64.0, height: 32.0, ..Camera::default() };
    Screen::on(&mut desk.editor);
    let is_inked = |desk: &mut Desk| {
        while desk.editor.is_minimap_stale(camera) {
            desk.editor.paint_minimap(camera);
        }
        desk.editor.take_patch(Surface::Minimap).unwrap().pixels.iter().any(|&pixel| pixel != PAPER)
    };
    assert!(!desk.editor.paint_minimap(camera));
    desk.set("S0", "y", "300");
    assert!(!is_inked(&mut desk));
    desk.set("S0", "y", "0");
    assert!(is_inked(&mut desk));
}

#[test]
fn what_a_constraint_moves_into_view_is_drawn_in_the_same_frame_as_its_leader() {
    let mut ana = crowd();
    // Each is in the middle of other shapes, which stay where they are.
    for eq in ["S20010.x = S110.x + 7", "S9050.x := max(S20010.x, 0) + 9"] {
        assert!(ana.define(eq));
    }
    ana.host.edits.clear();
    let mut ben = ana.colleague();
    ana.editor.look(Camera { x: 9000.0, y: 0.0, scale: 2.0, ..Camera::default() });
    let in_view = |desk: &mut Desk| desk.editor.picture(&desk.host.layout).shapes.len() / 8;
    for (x, shapes) in [("9100", 3), ("500", 0), ("9200", 3), ("7000", 0), ("9000", 3)] {
        ben.set("S110", "x", x);
        ana.exchange(&mut ben);
        assert_eq!(in_view(&mut ana), shapes);
    }

    // The new shape takes the slot of one that is far from the view.
    ben.select(&["S15000"]);
    ben.run("delete");
    ben.call("place", json!({"kind": "ellipse", "from": [9010, 10], "to": [9020, 20]}));
    ana.exchange(&mut ben);
    assert_eq!(in_view(&mut ana), 4);
}

#[test]
fn the_label_of_a_fitting_is_clear_of_its_pipe() {
    let label_of = |kind: &str, w: i64, h: i64| {
        let line = json!({"shape": "V", "kind": kind, "w": w, "h": h, "label": "SW-101"}).to_string();
        let desk = Desk::new(&[&line]);
        let centre = loft_drawing::print::prints(&desk.host.layout).next().unwrap().label()[0].centre;
        (centre[0] > w as f64, centre[1] > h as f64)
    };
    let (beside, under) = ((true, false), (false, true));
    assert_eq!([label_of("valve", 180, 270), label_of("flange", 180, 50)], [beside; 2]);
    assert_eq!([label_of("valve", 270, 180), label_of("flange", 50, 180)], [under; 2]);
}

#[test]
#[should_panic(expected = "over twice as wide")]
fn a_long_label_below_its_shape_is_folded() {
    let mut desk = Desk::new(&[r#"{"shape":"V","kind":"valve","w":100,"h":60}"#]);
    let label = "Sea water cooling pump no. 2 discharge non-return valve, starboard aft machinery room";
    desk.set("V", "label", label);
    let picture = desk.editor.picture(&desk.host.layout);
    let longest = picture.texts.lines().map(str::len).max().unwrap();
    assert!(longest as f64 * picture.labels[2] / 2.0 < 200.0, "it is over twice as wide as its shape");
}
