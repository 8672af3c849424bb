//! Papers for the shop, by the commands and by the API.

use serde_json::{Value, json};

use crate::harness::{Api, Cluster, loft};

const SPOOL: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../exchange/tests/files/spool.jsonl");
const EXAMPLES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples");
const NONE: &str = "none: no specification";

#[test]
fn the_command_and_the_api_give_the_same_papers_and_each_names_its_release() {
    let cluster = Cluster::start(&["--sites", "1", "--servers", "1"]);
    let bytes = |args: &[&str]| {
        let output = loft().args(args).arg("--cluster").arg(cluster.path()).output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        output.stdout
    };
    let run = |line: &str| String::from_utf8_lossy(&bytes(&Vec::from_iter(line.split(' ')))).into_owned();
    let release = |name: &str| {
        let problems = cluster.dir().join("problems.json");
        let listed = loft().args(["problems", "--json", "--cluster"]).arg(cluster.path()).output().unwrap();
        std::fs::write(&problems, listed.stdout).unwrap();
        let made =
            bytes(&["release", "create", name, "--json", "--accept-listed", problems.to_str().unwrap()]);
        serde_json::from_slice::<Value>(&made).unwrap()["digest"].as_str().unwrap().to_owned()
    };
    bytes(&["import", SPOOL]);
    let (api, bill) = (Api::at(&cluster, "a-1"), run("bom"));
    assert!(bill.contains(&format!("\r\npipe,ST-50,50,3,3515,{NONE}\r\n")), "{bill}");
    assert_eq!(loft().args(["bom", "--from", SPOOL]).output().unwrap().stdout, bill.as_bytes());
    assert_eq!(api.text("bom?cuts=true&by=system", None), (200, run("bom --cuts --by system")));

    let first = release("r1");
    cluster.copy("a").sync().save(json!({"op": "set", "values": {"X.y2": 600}}));
    let second = release("r2");
    assert!(
        run("bom --release r1 --where id=X")
            .ends_with(&format!("\r\npipe,ST-50,50,1,1000,{NONE},r1,{first},id=X\r\n"))
    );
    let change =
        format!("since_digest\r\npipe,ST-50,50,0,100,3,3515,3,3615,{NONE},r2,{second},r1,{first}\r\n");
    assert!(run("bom --release r2 --since r1").ends_with(&change));
    assert_eq!(api.get("bom?since=r1&json=true")["rows"][0]["length_mm"], 100);
    for format in ["svg", "dxf", "drawio", "csv", "pdf"] {
        let imprint = format!("release r1 digest {first}");
        assert!(run(&format!("release export r1 --format {format}")).contains(&imprint), "{format}");
    }
    let sheets = run("release export r1 --format pdf --paper A4 --scale 1:10");
    assert!(sheets.contains("/Count 5"), "a key plan and four sheets");
    assert_eq!(api.text("releases/r1/export?format=pdf&paper=A4&scale=1:10", None), (200, sheets));
    for wrong in [
        "export?format=pdf&paper=B5",
        "export?format=pdf&scale=0",
        "bom?by=sytsem",
        "bom?by=quantity",
        "bom?cuts=true&since=r1",
    ] {
        api.expect(400, wrong, None);
    }
    api.expect(404, "bom?release=r3", None);
}

#[test]
fn a_specification_is_imported_released_and_frozen_with_the_pipes_that_it_cuts() {
    let cluster = Cluster::start(&["--sites", "1", "--servers", "1"]);
    let [skid, list] = ["skid.jsonl", "specification.csv"].map(|it| format!("{EXAMPLES}/{it}"));
    let outcome = |args: &[&str]| loft().args(args).arg("--cluster").arg(cluster.path()).output().unwrap();
    let run = |args: &[&str]| {
        let output = outcome(args);
        assert!(output.status.success(), "{args:?}: {}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap()
    };
    let api = Api::at(&cluster, "a-1");
    run(&["import", &skid]);
    assert!(run(&["spec", "list"]).contains("none: import it"));
    assert_eq!(outcome(&["bom", "--cuts"]).status.code(), Some(3));
    assert_eq!(api.get("problems")["problems"][0]["kind"], "spec");

    run(&["spec", "import", "CS150", &list]);
    let listed = api.get("specs");
    assert_eq!([&listed["specs"][0]["pipes"], &listed["specs"][0]["rows"][3]["elbow90"]], [6, 76]);
    let exported = run(&["spec", "export", "CS150"]);
    assert_eq!(api.text("specs/CS150", None), (200, exported.clone()));
    api.expect(404, "specs/other", None);
    run(&["release", "create", "r1"]);

    let revised = exported.replace("50,60.3,76,", "50,60.3,51,");
    assert_eq!(api.text("import?spec=CS150", Some(revised)).0, 200);
    assert!(run(&["bom", "--cuts"]).contains(",R1,1,2894,elbow,elbow,"));
    assert!(run(&["bom", "--cuts", "--release", "r1"]).contains(",R1,1,2844,elbow,elbow,"));
    let comparison = run(&["release", "compare", "r1"]);
    assert!(
        comparison.contains("spec/CS150/50") && comparison.contains("spools: 0 removed, 0 added, 2 changed"),
        "{comparison}"
    );
    let name = |place| loft_piping::Spool::name_for(None, place);
    assert_eq!(
        api.get("releases/r1/compare")["spools"][0],
        json!({"spool": name("P1/F3"), "how": "changed"})
    );
    let spools: Value = run(&["spools", "--json", "--release", "r1"]).parse().unwrap();
    assert_eq!((&spools, &spools["spools"][0]["welds"]), (&api.get("spools?release=r1"), &json!(2)));
    assert!(run(&["spools"]).contains(&name("P4/1")));
    let pcf = run(&["release", "export", "r1", "--format", "pcf"]);
    assert!(pcf.contains("ATTRIBUTE2 release r1 digest"), "{pcf}");
    assert_eq!(api.text("releases/r1/export?format=pcf", None), (200, pcf));
    assert!(api.text("export?format=spools", None).1.contains("/Count 5"));

    run(&["freeze", "skid", "--where", "id = R1"]);
    run(&["problems"]);
    let refused = outcome(&["spec", "import", "CS150", &list]);
    assert!(String::from_utf8_lossy(&refused.stderr).contains("thaw that"), "{refused:?}");
    assert!(run(&["turn-on", "heights"]).starts_with("heights count"));
}

/// With `--from`, the command has the whole layout, and writes the part itself.
#[test]
fn a_part_that_the_server_writes_is_what_the_command_would_have() {
    let cluster = Cluster::start(&["--sites", "1", "--servers", "1"]);
    let (whole, sample) =
        (cluster.dir().join("whole.jsonl"), loft().args(["generate", "layout", "--shapes=600"]).output());
    std::fs::write(&whole, sample.unwrap().stdout).unwrap();
    assert!(
        loft().arg("import").arg(&whole).arg("--cluster").arg(cluster.path()).status().unwrap().success()
    );
    // A list in CSV has its shapes' identities, which differ between two imports.
    for format in ["jsonl", "svg", "dxf", "drawio", "pdf", "pcf", "spools"] {
        for part in [
            &["--where=bore=100 or colour=red", "--title=T"][..],
            &["--region=0,0,9000,9000", "--where=kind!=text", "--paper=A4", "--scale=1:40", "--title=配管"],
            &["--where=id=none", "--title=T"],
        ] {
            let outcome = |option, path| {
                let output = loft()
                    .args(["export", "--format", format, option])
                    .arg(path)
                    .args(part)
                    .output()
                    .unwrap();
                let said = String::from_utf8(output.stderr).unwrap();
                let said =
                    Vec::from_iter(said.lines().filter(|it| it.starts_with("loft: ")).map(String::from));
                (output.status.code(), said, output.stdout)
            };
            let (given, own) =
                (outcome("--cluster", cluster.path().to_owned()), outcome("--from", whole.clone()));
            assert!(given == own, "{format} {part:?}: {:?}, and not {:?}", given.1, own.1);
        }
    }
}
