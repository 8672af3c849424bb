//! Working on a branch.

use loft_branch::Branch;
use loft_layout::{Refusal, Value};

use crate::script::Script;

fn step(script: &mut Script, value: &str) -> Result<(), Refusal> {
    let request = loft_formats::parse_edit(&format!(r#"{{"op":"set","values":{{"A.steel":{value}}}}}"#));
    script.copy.edit_branch(script.now_us, &request.unwrap(), None).unwrap()?;
    script.copy.post_step(script.now_us).unwrap().map(drop)
}

#[test]
fn a_step_changes_a_type() {
    let mut script = Script::open(|_| {});
    let create = Branch::of(script.copy.layout(), "b").create("").unwrap();
    script.copy.edit(script.now_us, &create).unwrap();
    script.copy.go_to_branch(script.now_us, Some("b")).unwrap();
    step(&mut script, "316").unwrap();

    let (feed, generation) =
        (script.colleague(&crate::twins::create("C")), script.copy.branch().unwrap().generation());
    script.receive([feed]);
    script.idle_ms(10);
    assert!(script.copy.branch().unwrap().generation() > generation, "the view is laid afresh");

    step(&mut script, r#""316L""#).unwrap();
    assert_eq!(script.copy.shown().get("A.steel"), Some(Value::Text("316L".into())));
}
