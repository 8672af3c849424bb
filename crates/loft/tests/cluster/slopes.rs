//! Slopes that 0.4.0 stored.

use serde_json::{Value, json};

use crate::access::run;
use crate::harness::{Cluster, Copy, assert_converged};

fn restored(name: &str) -> Cluster {
    let backup = format!("{}/tests/stored/0.4.0/{name}.loftbackup", env!("CARGO_MANIFEST_DIR"));
    Cluster::start(&["--sites", "1", "--restore", &backup])
}

/// The constraints that are listed as old slopes.
fn listed(copy: &mut Copy) -> Vec<Value> {
    let problems = copy.sync().ask(json!({"op": "problems"}), "problems")["problems"].take();
    let slopes = problems.as_array().unwrap().iter().filter(|it| it["kind"] == "slope");
    slopes.map(|it| it["constraint"].clone()).collect()
}

fn slopes(cluster: &Cluster) -> Vec<Value> {
    let export = run(&cluster.path(), &["export"]);
    export.lines().filter(|it| it.contains("/ 1000")).map(|it| it.parse().unwrap()).collect()
}

fn define_again(copy: &mut Copy, slope: &Value) {
    let Value::Object(slope) = slope else { panic!("{slope}") };
    let (constraint, eq) = (&slope["constraint"], &slope["eq"]);
    let edits = json!([{"op": "remove", "constraint": constraint}, {"op": "define", "constraint": constraint, "eq": eq}]);
    copy.save(json!({"op": "batch", "edits": edits}));
}

/// The backup has two pipes of 5 m in a row, with falls of 1 in 1,000 and no `adjust`.
#[test]
fn stored_slopes_are_problems_until_they_are_defined_again_and_then_keep_their_lengths() {
    let cluster = restored("slopes");
    let (mut copy, names) = (cluster.copy("a"), ["P.x1", "P.x2", "Q.x1", "Q.x2", "P.y1", "Q.y2"]);
    let old = slopes(&cluster);
    assert_eq!(listed(&mut copy), [&old[0], &old[1]].map(|it| it["constraint"].clone()));
    old.iter().for_each(|slope| define_again(&mut copy, slope));
    assert!(listed(&mut copy).is_empty());
    assert_eq!(names.map(|name| copy.get(name)), [0, 5000, 5000, 10000, 0, 10]);
    copy.save(json!({"op": "set", "values": {"Q.y2": 15}}));
    assert_eq!(names.map(|name| copy.get(name)), [0, 5000, 5000, 10000, 5, 15]);
    assert_converged(&mut [copy, cluster.copy("a")]);
}

/// The same pipes, frozen.
#[test]
fn frozen_ones_are_listed_from_their_thaw_and_a_removal_from_before_that_ends_them() {
    let cluster = restored("frozen-slopes");
    let (mut copy, mut laptop, thaw) =
        (cluster.copy("a"), cluster.copy("a"), json!({"op": "thaw", "freeze": "block"}));
    assert!(listed(&mut laptop).is_empty());
    laptop.ask(json!({"op": "offline"}), "offline");
    laptop.edit(thaw.clone());
    for slope in slopes(&cluster) {
        laptop.edit(json!({"op": "remove", "constraint": slope["constraint"]}));
    }
    copy.save(thaw);
    assert_eq!(listed(&mut copy).len(), 2);
    laptop.ask(json!({"op": "online"}), "online");
    assert_converged(&mut [copy, laptop]);
    assert!(slopes(&cluster).is_empty());
}

/// The backup's last change gave a level pipe a slope, which was then released. 0.5.0 defined such a slope again by itself.
#[test]
fn a_slope_is_the_same_constraint_once_it_is_defined_again() {
    for is_defined_again in [false, true] {
        let cluster = restored("released-slope");
        let (mut copy, loft) = (cluster.copy("a"), |words: &[&str]| run(&cluster.path(), words));
        let changes = || loft(&["activity", "--json"]).parse::<Value>().unwrap()["changes"].take();
        let change = changes()[0]["change"].take();
        is_defined_again.then(|| define_again(&mut copy, &slopes(&cluster)[0]));
        assert!(!loft(&["release", "compare", "rev-A"]).contains("fall"));

        loft(&["take-back", change.as_str().unwrap(), "--yes"]);
        assert_eq!(["P.y1", "P.y2"].map(|it| copy.sync().get(it)), [0, 0]);
        assert!(slopes(&cluster).is_empty());

        let restore = || (loft(&["release", "restore", "rev-A", "--where", "id = P", "--yes"]), changes()).1;
        assert_eq!(restore(), restore());
        assert_eq!(["P.y1", "P.y2", "P.x2"].map(|it| copy.sync().get(it)), [0, 5, 5000]);
    }
}
