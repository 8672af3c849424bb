//! Importing and exporting other programs' files, by the commands and by the API.

use std::process::Command;
use std::time::Duration;

use loft_exchange::without_origin;
use serde_json::Value;

use crate::harness::{Api, Cluster, failure_of, loft};

const DRAWING: &str = r#"<mxGraphModel><root>
    <mxCell id="V" vertex="1"><mxGeometry x="-100" width="100" height="60"/></mxCell>
    <mxCell id="E" edge="1" source="V"><mxGeometry><mxPoint x="800" y="30" as="targetPoint"/></mxGeometry></mxCell>
    </root></mxGraphModel>"#;

fn output_of(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

#[test]
fn a_cluster_and_a_file_take_the_same_imports_and_give_the_same_exports() {
    let (cluster, folder) =
        (Cluster::start(&["--sites", "2", "--servers", "1"]), tempfile::tempdir().unwrap());
    std::fs::write(folder.path().join("plant.drawio"), DRAWING).unwrap();
    std::fs::write(folder.path().join("parts.csv"), "id;part\nV;K-1\nW;K-2\n").unwrap();
    let command = |line: &str| {
        let mut command = loft();
        command
            .current_dir(&folder)
            .args(line.replace("CLUSTER", cluster.path().to_str().unwrap()).split(' '));
        command
    };
    let run = |line: &str| output_of(&mut command(line));
    assert!(
        run("import --cluster CLUSTER plant.drawio")
            .starts_with("imported 2 shapes and 3 constraints; 0 moved")
    );
    let report = "updated 1 value\n- ids that the layout does not have (1): W on line 3\n";
    assert_eq!(run("import --cluster CLUSTER parts.csv"), report);
    run("import plant.drawio --output plant.jsonl");
    assert_eq!(run("import parts.csv --into plant.jsonl --output plant.jsonl"), report);

    std::fs::copy(cluster.path(), folder.path().join("cluster.json")).unwrap();
    assert_eq!(run("export --site b"), run("export --cluster CLUSTER"));
    assert!(run("history V --before 2999-01-01").contains("K-1"));
    assert!(!run("history V --before 2001-01-01T10:30").contains("K-1"));

    let api = Api::at(&cluster, "b-1");
    for format in ["jsonl", "svg", "dxf", "drawio", "csv"] {
        let options = format!("--format {format} --region -50,0,-40,10");
        let file = run(&format!("export --cluster CLUSTER --site b {options}"));
        let plain =
            |text: &str| Vec::from_iter(text.lines().map(|it| without_origin(it.as_bytes()).to_vec()));
        assert_eq!(plain(&run(&format!("export --from plant.jsonl {options}"))), plain(&file));
        let (status, text) = api.text(&format!("export?format={format}&region=-50,0,-40,10"), None);
        assert_eq!((status, text.trim_start_matches('\u{feff}')), (200, file.trim_start_matches('\u{feff}')));
    }
    assert!(
        failure_of(&mut command("export --from plant.jsonl --output plant.png")).contains("jsonl, svg, dxf")
    );
    assert!(api.expect(400, "export?region=1,2", None)["message"].as_str().unwrap().contains("X1,Y1,X2,Y2"));

    let (status, text) = api.text("import?again=true&at=0,1000", Some(DRAWING.into()));
    let answer: Value = serde_json::from_str(&text).unwrap();
    assert_eq!((status, &answer["report"]["shapes"]), (200, &2.into()), "{text}");
    assert_eq!(cluster.copy("a").sync().get("E_2.y1"), 1030);
    let (status, text) = api.text("import", Some("\n{\"shape\":\"V\",\"kind\":\"box\"}".into()));
    assert!(status == 409 && text.contains("line 2: there is a shape V already"), "{text}");
}

#[test]
fn a_list_is_shown_before_it_is_imported_and_leaves_newer_values_alone() {
    let (cluster, folder) =
        (Cluster::start(&["--sites", "1", "--servers", "1"]), tempfile::tempdir().unwrap());
    std::fs::copy(cluster.path(), folder.path().join("cluster.json")).unwrap();
    let run = |line: &str, file: &str| {
        std::fs::write(folder.path().join("file"), file).unwrap();
        let output = loft().current_dir(&folder).args(line.split(' ')).output().unwrap();
        (output.status.success(), String::from_utf8([output.stderr, output.stdout].concat()).unwrap())
    };
    let shapes = ["A", "B", "C"].map(|id| format!(r#"{{"shape":"{id}","kind":"box","part":"{id}-1"}}"#));
    assert!(run("import file", &shapes.join("\n")).0);
    let list = run("export --format csv", "").1.replace("A-1", "A-2").replace("B-1", "B-2");
    assert!(run("import file", "id,part\nB,B-3\nC,C-3").0);
    let parts = || ["A.part", "B.part", "C.part"].map(|part| cluster.copy("a").sync().get(part));

    let (is_whole, shown) = run("import --dry-run file", &list);
    let words = Vec::from_iter(shown.split_whitespace()).join(" ");
    assert!(
        !is_whole && words.contains("2 A.part A-1 A-2") && words.contains("3.part B.part B-3 B-2"),
        "{shown}"
    );
    let api = Api::at(&cluster, "a-1");
    let preview: Value =
        serde_json::from_str(&api.text("import?preview=true", Some(list.clone())).1).unwrap();
    assert_eq!(
        (&preview["report"]["changes"][0]["to"], &preview["report"]["clashed"]),
        (&"A-2".into(), &1.into())
    );
    assert_eq!(parts(), ["A-1", "B-3", "C-3"]);

    let expecting = format!("import?expect={}", preview["fingerprint"].as_str().unwrap());
    assert_eq!(api.text(&format!("{expecting}&overwrite=true"), Some(list.clone())).0, 409);
    assert_eq!(api.text(&expecting, Some(list.clone())).0, 200);
    assert!(!run("import file", &list).0);
    assert_eq!(parts(), ["A-2", "B-3", "C-3"]);
    assert!(run("import --overwrite file", &list).0);
    assert_eq!(parts(), ["A-2", "B-2", "C-3"]);
    assert!(run("import --take 4.part file", &list).0);
    assert_eq!(parts(), ["A-2", "B-2", "C-1"]);
}

#[test]
fn an_imported_shape_is_not_taken_for_a_deleted_one_that_had_its_id() {
    let cluster = Cluster::start(&["--sites", "1", "--servers", "1"]);
    let run = |line: &str| output_of(loft().args(line.split(' ')).arg("--cluster").arg(cluster.path()));
    let api = Api::at(&cluster, "a-1");
    assert_eq!(api.text("import", Some(r#"{"shape":"V","kind":"box"}"#.into())).0, 200);
    run("release create before");
    api.edit(serde_json::json!({"op": "delete", "shape": "V"}));
    assert_eq!(api.text("import", Some(DRAWING.into())).0, 200);

    let history = run("history V --sync");
    let others =
        Vec::from_iter(history.lines().filter_map(|line| line.split_once("another shape with this id: ")));
    assert_eq!(Vec::from_iter(others.iter().map(|it| &it.1[..7])), ["deleted", "created"], "{history}");
    let compared: Value = serde_json::from_str(&run("release compare before --json")).unwrap();
    assert_eq!(
        compared["shape_counts"],
        serde_json::json!({"removed": 1, "added": 2, "changed": 0, "moved": 0})
    );
}

#[test]
fn a_part_list_names_whichever_value_lost_if_a_colleague_saved_one_while_it_ran() {
    let (cluster, folder) =
        (Cluster::start(&["--sites", "1", "--servers", "1"]), tempfile::tempdir().unwrap());
    let (mut colleague, list) = (cluster.copy("a"), folder.path().join("parts.csv"));
    let file = loft_client::ClusterFile::read(&cluster.path()).unwrap();
    // The colleague edits before the list's edit is made, or after. The pauses outlast the difference of their clocks.
    for (shape, at, advice, [won, lost]) in
        [("V", "solving", "put it back", ["K-1", "K-9"]), ("W", "saving", "write it again", ["K-9", "K-1"])]
    {
        let part = format!("{shape}.part");
        colleague.save_box(shape, 0);
        std::fs::write(&list, format!("id;part\n{shape};K-1\n")).unwrap();
        let meanwhile = |loft_client::Progress { stage, .. }: loft_client::Progress| {
            if stage.starts_with(at) {
                std::thread::sleep(Duration::from_millis(500));
                colleague.save(serde_json::json!({"op": "set", "values": {&part: "K-9"}}));
                std::thread::sleep(Duration::from_millis(500));
            }
        };
        let sending = loft_client::Import::read(&list).unwrap().send(&file, "a", meanwhile);
        let imported = tokio::runtime::Runtime::new().unwrap().block_on(sending).unwrap();
        assert_eq!(colleague.sync().get(&part), won);
        let told = format!(r#"to {advice}: {{"op":"set","values":{{"{part}":"{lost}"}}}}"#);
        assert!(imported.to_string().contains(&told), "{imported}");
    }
}

#[test]
fn an_export_takes_the_place_of_an_earlier_one_without_writing_over_it() {
    let (cluster, folder) =
        (Cluster::start(&["--sites", "1", "--servers", "1"]), tempfile::tempdir().unwrap());
    let ([path, earlier], mut copy) =
        (["ship.jsonl", "earlier"].map(|it| folder.path().join(it)), cluster.copy("a"));
    std::fs::write(&path, "good").unwrap();
    std::fs::hard_link(&path, &earlier).unwrap();
    copy.save_box("V", 0);
    copy.ask(serde_json::json!({"op": "export", "path": path}), "exported");
    let [new, old] = [path, earlier].map(|it| std::fs::read_to_string(it).unwrap());
    assert!(new.contains(r#""shape":"V""#) && old == "good");
}
