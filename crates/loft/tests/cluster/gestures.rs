//! A script's cancelled drag, in the folded history.

use serde_json::json;

use crate::harness::{Api, Cluster};
use crate::yard::run;

#[test]
fn a_cancelled_drag_is_hidden_whole_or_else_the_history_ends_where_the_shape_is() {
    let cluster = Cluster::start(&["--sites", "1", "--servers", "1"]);
    let api = Api::at(&cluster, "a-1");
    for (shape, has_after, others, is_interrupted) in [
        ("Small", true, 0, false),
        ("Large", true, 500, false),
        ("Loose", false, 0, false),
        ("Split", true, 0, true),
    ] {
        let mut last = api.edit(json!({"op": "create", "shape": shape, "kind": "box", "x": 7}));
        for (x, role) in [(100, "do"), (200, "do"), (7, "cancel")] {
            let mut edits = vec![json!({"op": "set", "values": {format!("{shape}.x"): x}}); 1 + others];
            edits.push(json!({"op": "gesture", "gesture": 1, "role": role}));
            let path = if has_after { format!("drafts?after={last}") } else { "drafts".into() };
            let draft = api.post(&path, &json!({"op": "batch", "edits": edits}));
            last = api.post("edits", &draft)["edit"].as_str().unwrap().into();
            if is_interrupted && x == 100 {
                api.edit(json!({"op": "create", "shape": "Other", "kind": "box"}));
            }
        }
        let history = run(&cluster.path(), &format!("history {shape} --fold"));
        let is_listed = is_interrupted || !has_after;
        for words in ["x = 200", "undo"].into_iter().skip(is_interrupted.into()).chain(["x = 100"]) {
            assert_eq!(history.contains(words), is_listed, "{words} in {history}");
        }
    }
}
