//! Shapes that are dragged or pasted together keep their places among each other.

use serde_json::{Value as Json, json};

use crate::desk::{Desk, RUN};

#[test]
fn a_rider_stays_with_a_selected_shape_that_is_held() {
    // The valve is held across its pipe, and with a lock so is all the rest.
    for (locks, names) in [(&[][..], &["V", "L"][..]), (&["T"], &["T", "L"]), (&["T", "P"], &["P", "V", "L"])]
    {
        let mut desk = Desk::new(&RUN);
        assert!(locks.is_empty() || desk.constrain(locks, "lock"));
        desk.drag(names, [0.0, 40.0]);
        assert_eq!(desk.mm(["V.y", "L.y", "L.dy"]), [80.0, 20.0, -70.0], "{names:?}");
        assert_eq!(desk.problem()["reason"], "locked");
    }
}

#[test]
fn a_locked_pump_keeps_its_tag_while_the_rest_moves() {
    let mut desk = Desk::boxes(&[(0, 0), (600, 0)], &[]);
    let tag = desk.put("text", [50, -200]);
    assert!(desk.constrain(&["A", &tag], "attach-label") && desk.define("A.x := 0"));
    desk.drag(&["A", &tag, "B"], [70.0, 30.0]);
    assert_eq!(
        (desk.mm(["A.x", "A.y", "B.x"]), desk.of(&tag, ["cx", "cy"])),
        ([0.0, 30.0, 670.0], [50.0, -170.0])
    );
    assert_eq!(desk.run("takeRemark"), "A is held in place, so the rest of the selection moved without it.");
    desk.drag(&[&tag], [70.0, 0.0]);
    assert_eq!((desk.of(&tag, ["cx"]), desk.run("takeRemark")), ([120.0], Json::Null));
}

#[test]
fn a_paste_moves_nothing_apart_whatever_its_equations_say_of_the_origin() {
    let equations = [
        ("B.cx = 8000 - A.cx", Some("B.cx = 10000 - A.cx")),
        ("A.cx + B.cx = 8000", Some("A.cx + B.cx = 10000")),
        ("B.y = -A.y - 50", Some("B.y = -A.y + 550")),
        ("B.x := max(A.right, A.x) + 20", Some("B.x := max(A.right, A.x) + 20")),
        ("B.x = A.y", None),
        ("B.x = 3 * A.x - 2 * -4", None),
        ("B.x = A.x / 3", None),
        ("(A.x + B.x) / 2 = 900", None),
        ("B.right := max(A.right, 500)", None),
        ("B.y := abs(A.y - 700)", None),
        ("B.w := A.x * A.y / 100", None),
    ];
    let fields = ["x", "y", "w", "h"];
    for (eq, spelled) in equations {
        let mut desk = Desk::boxes(&[(130, 70), (500, 0)], &[eq]);
        let rule = format!("B.x + A.x >= {} - 1", desk.mm(["A.x", "B.x"]).iter().sum::<f64>());
        assert_eq!(desk.call("addCheck", json!({"rule": rule})), true);
        desk.select(&["A", "B"]);
        let (clip, bounds) = (desk.run("copy"), desk.run("overlay")["bounds"].take());
        let middle = |axis: usize| {
            (bounds["min"][axis].as_f64().unwrap() + bounds["max"][axis].as_f64().unwrap()) / 2.0
        };
        assert_eq!(
            desk.call("paste", json!({"text": clip, "at": [middle(0) + 1000.0, middle(1) + 300.0]})),
            true
        );
        let copies = desk.selected();
        let said = desk.equations()[1].replace(&copies[0], "A").replace(&copies[1], "B");
        assert_eq!(spelled.unwrap_or(&said), said);
        // The copy goes on doing what the original does.
        for nudge in [0.0, 600.0, -1200.0] {
            desk.drag(&["A", &copies[0]], [nudge, nudge]);
            for (original, copy) in ["A", "B"].into_iter().zip(&copies) {
                let ([x, y, w, h], now) = (desk.of(original, fields), desk.of(copy, fields));
                let apart =
                    [x + 1000.0, y + 300.0, w, h].into_iter().zip(now).any(|(a, b)| (a - b).abs() > 1e-6);
                assert!(!apart, "{eq} became {said}");
            }
            let broken =
                desk.listed().iter().filter(|it| it["title"].as_str().unwrap().contains(">=")).count();
            assert!(broken != 1, "{eq}");
        }
    }
}
