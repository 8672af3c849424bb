//! Ids that a script gave, and that have gone to a colleague.

use serde_json::json;

use crate::harness::{Cluster, eventually};

#[test]
fn an_id_means_nothing_once_the_scripts_own_is_gone() {
    let cluster = Cluster::start(&["--sites", "1", "--servers", "1"]);
    let (mut ann, mut ben) = (cluster.copy("a"), cluster.copy("a"));
    ben.save_box("A", 0);
    let make = |x: u32| {
        let lock = json!({"op": "define", "constraint": "c", "eq": format!("A.x = {x}")});
        json!({"op": "batch", "edits": [{"op": "create", "shape": "V", "kind": "box"}, lock]})
    };
    ann.sync().ask(json!({"op": "offline"}), "offline");
    ben.save(make(1));
    ben.sync();
    ann.edit(make(2));
    ann.ask(json!({"op": "online"}), "online");
    let renamed = std::iter::repeat_with(|| ann.hear("renamed")).find(|it| it["shape"] == "V").unwrap();
    ben.sync().save(json!({"op": "delete", "shape": renamed["to"]}));
    ben.save_box("Done", 1);
    eventually("ann has the deletion", || ann.get("Done.x") == 1);
    let edits = [json!({"op": "delete", "shape": "V"}), json!({"op": "remove", "constraint": "c"})];
    for edit in edits.clone() {
        assert_eq!(ann.ask(edit, "refused")["reason"], "unknown");
    }
    edits.into_iter().for_each(|edit| ann.sync().save(edit));
}

#[test]
fn a_renamed_id_means_one_shape_in_edits_and_in_get() {
    let cluster = Cluster::start(&["--sites", "1", "--servers", "1"]);
    let (mut ann, mut ben) = (cluster.copy("a"), cluster.copy("a"));
    ben.ask(json!({"op": "offline"}), "offline");
    ann.save_box("V-1", 1);
    ann.sync();
    ben.edit(json!({"op": "create", "shape": "V-1", "kind": "box", "x": 2}));
    ben.ask(json!({"op": "online"}), "online");
    let (old, new) = ("'V-1'.x", format!("'{}'.x", ben.hear("renamed")["to"].as_str().unwrap()));
    assert_eq!(ben.get(old), 2);
    let both = ben.ask(json!({"op": "get", "attrs": [old, new]}), "values");
    assert_eq!(both["values"], json!({old: 1, &new: 2}));
    ben.edit(json!({"op": "set", "values": {old: 3}}));
    assert_eq!([ben.get(old), ben.get(&new)], [3, 3]);
    assert_eq!(ben.sync().get(old), 1);
}
