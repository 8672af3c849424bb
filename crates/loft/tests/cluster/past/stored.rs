//! What each release wrote still opens whole. `web/stored/make.ts` makes the samples, and they never change.

use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};

use loft_authoring::Authoring;
use loft_layout::{Request, Writer};
use loft_release::backup::Backup;
use loft_wire::{Author, ToServer, encode};
use serde_json::{Value, json};

use super::{beside, command, offline, output_of, run, run_incomplete};
use crate::access::{add, connect};
use crate::harness::{Api, Cluster, Copy, assert_converged, eventually, free_address};

const REV_A: &str = "f51c71bc52300ab06bea64fb25ecbb2446ad3693cce23ea27b40c647bf778ce7";
/// The writers of edits that declare free ends.
const DECLARERS: std::ops::Range<u64> = 0x7ffe_0000_0000..0x7ffe_0010_0000;

/// One release's files, and the digests that it gave for them.
pub struct Sample {
    version: &'static str,
    /// Every copy's, without the client folder's edits.
    state: &'static str,
    /// That of the export, with them.
    export_with_unsaved: &'static str,
    /// Also that of the export.
    rev_b: &'static str,
}

const SAMPLES: [Sample; 3] = [
    Sample {
        version: "0.1.0",
        state: "d0a39bd563b72334be5f88ac8ad028c823ebcefb212ee43dab25d984dd8c6985",
        export_with_unsaved: "a3700482a1faa4c03f86c358b51e8cb83a6356c61218ce852e6dae547985a9a9",
        rev_b: "bf70bed0fea98ec3581f85954bf287ed2a527159bc7d33bb48d6082050cf25f2",
    },
    Sample {
        version: "0.2.0",
        state: "2cbd628a3b2317ec8c7ed05e4012a65499dbe3e3c400ebd54224d1115d3da271",
        export_with_unsaved: "3fec6ce486a488792346d04e84b9beefbb6ada236bbca11361793761528d3055",
        rev_b: "6177050870ae890835268a12024504e9eb0393b8db92d030fea6243f1cfb1931",
    },
    Sample {
        version: "0.3.0",
        state: "1bbf08b882e9da317187c380c28ba3395a7231445deae09a244cf6fcb6e65ff1",
        export_with_unsaved: "011c33f1af22fc1d36785b87cc081195fc66b02991d13973c9ad4f1ef9980653",
        rev_b: "a34cc97787ae8be50912fd460bbe23cd7e97ea3aa002075463d3193b0056c76f",
    },
];

const TEAMWORK: Sample = Sample::with_answers("0.4.0");

impl Sample {
    /// One that has `answers.json` in place of digests.
    pub const fn with_answers(version: &'static str) -> Self {
        Self { version, state: "", export_with_unsaved: "", rev_b: "" }
    }

    pub fn path(&self, name: &str) -> PathBuf {
        Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/stored").join(self.version).join(name)
    }

    pub fn copy_folder(&self, name: &str, to: &Path) {
        fs::create_dir_all(to).unwrap();
        let from = self.path(name).join(".");
        assert!(std::process::Command::new("cp").arg("-r").arg(from).arg(to).status().unwrap().success());
    }

    pub fn cluster(&self) -> Cluster {
        self.cluster_of("nodes.json", |_| "data".into())
    }

    /// `folder` gives each node's, by its name.
    pub fn cluster_of(&self, nodes: &str, folder: impl Fn(&str) -> String) -> Cluster {
        let (root, mut claims) = (tempfile::tempdir().unwrap(), Vec::new());
        let dir = root.path().join("cluster");
        let mut file = loft_cluster::ClusterFile::read(&self.path(nodes)).unwrap();
        for node in &mut file.nodes {
            self.copy_folder(&folder(&node.name), &dir.join(&node.name));
            let (address, claim) = free_address();
            node.address = address;
            claims.push(claim);
        }
        file.write(&dir.join("nodes.json")).unwrap();
        Cluster::start_in(root, &[])
    }

    pub fn new_cluster(&self, option: &str, file: &str) -> Cluster {
        Cluster::start(&["--sites", "1", option, self.path(file).to_str().unwrap()])
    }

    fn assert_whole(&self, cluster: &Cluster) {
        assert_eq!(export_less_upgrade(cluster), fs::read_to_string(self.path("main.jsonl")).unwrap());
        assert_eq!(digests_before_upgrade(cluster), [self.state]);
        for (name, digest) in [("rev-A", REV_A), ("rev-B", self.rev_b)] {
            run(cluster, &format!("release export {name} -o {name}.jsonl"));
            output_of(offline(cluster, &format!("release verify {name}.jsonl --digest {digest}")));
        }
        assert!(run(cluster, "release show rev-A").contains("For the pipe shop"));
        assert!(run(cluster, "user list").contains("kari"));
        assert_eq!(history(cluster)["follows"][0]["user"], "kari");
        eventually("the history is whole", || history(cluster)["missing_batches"] == 0);
    }
}

fn export_less_upgrade(cluster: &Cluster) -> String {
    let less = |file: String, name| file.replace(&format!(r#","{name}":"open before the upgrade""#), "");
    ["start_open", "end_open", "sits_open"].into_iter().fold(run(cluster, "export"), less)
}

/// One for each edit that has declared free ends. Servers that had one digest made the same edit.
fn digests_before_upgrade(cluster: &Cluster) -> Vec<String> {
    let file = loft_cluster::ClusterFile::read(&cluster.path()).unwrap();
    let log = String::from_iter(file.nodes.iter().map(|node| cluster.log(&node.name)));
    let all = log.split("Until then the digest was ").skip(1).map(|rest| rest[..64].into());
    std::collections::BTreeSet::from_iter(all).into_iter().collect()
}

fn history(cluster: &Cluster) -> Value {
    Api::at(cluster, "a-1").get("history?shape=Valve&sync=true&timeout_ms=60000")
}

fn problems(cluster: &Cluster) -> Value {
    serde_json::from_slice(&command(cluster, "problems --json").output().unwrap().stdout).unwrap()
}

/// Whether the valve's history has the end of its constraint with the pump.
fn lists_the_end(history: &Value) -> bool {
    history["changes"].as_array().unwrap().iter().any(|it| it["did"] == "remove" && it["constraint"] == "gap")
}

fn without_the_pump(cluster: Cluster) -> Cluster {
    cluster.copy("a").save(json!({"op": "delete", "shape": "Pump"}));
    cluster
}

#[test]
fn a_stored_history_lists_a_constraint_that_goes_with_another_shape() {
    let sample = &SAMPLES[1];
    for cluster in
        [sample.cluster(), sample.new_cluster("--restore", "main.loftbackup")].map(without_the_pump)
    {
        eventually("its segments are upgraded", || {
            let history = history(&cluster);
            assert!(
                lists_the_end(&history)
                    || history["may_lack_ends"] == true
                    || history["missing_batches"] != 0
            );
            lists_the_end(&history) && history["may_lack_ends"] == false
        });
    }
}

/// This folder was restored from a backup without a history, so it has no record of its constraints.
#[test]
fn a_stored_history_that_forgot_its_constraints_says_so() {
    let cluster = SAMPLES[0].cluster();
    assert!(run_incomplete(&cluster, "history Valve").contains("did not record how every constraint"));
    cluster.copy("a").save_box("New", 0);
    run(&cluster, "history New");
}

#[test]
fn a_stored_history_that_forgot_a_constraint_lists_its_end() {
    let mut cluster = without_the_pump(SAMPLES[0].cluster());
    assert!(lists_the_end(&history(&cluster)), "the end is not listed");
    let log = cluster.log("a-1");
    let (before, _) = log.split_once("opened the data folder").unwrap();
    assert!(before.contains("its oldest constraints"), "a quicker deletion would not be listed: {log}");
    let recalls = |cluster: &Cluster| cluster.log("a-1").matches("its oldest constraints").count();
    cluster.kill("a-1");
    cluster.restart("a-1");
    cluster.wait_until_healthy();
    assert!(lists_the_end(&history(&cluster)) && recalls(&cluster) == 1);
}

#[test]
fn a_stored_data_folder_opens_whole() {
    for sample in SAMPLES {
        sample.assert_whole(&sample.cluster());
    }
}

#[test]
fn a_stored_backup_restores_whole() {
    for sample in SAMPLES {
        sample.assert_whole(&sample.new_cluster("--restore", "main.loftbackup"));
    }
}

#[test]
fn a_stored_layout_takes_comments_branches_and_freezes_with_no_further_step() {
    for sample in SAMPLES {
        let mut cluster = sample.cluster();
        let comment = || command(&cluster, "comment add --shape Pump Worn").output().unwrap();
        eventually("the cluster has noted its level", || comment().status.success());
        run(&cluster, "branch create aft");
        Copy::open_with(&cluster.path(), "a", &["--branch", "aft"])
            .save(json!({"op": "set", "values": {"Pump.x": 5000}}));
        run(&cluster, "branch publish aft");
        run(&cluster, r#"freeze hull --where id="Pump""#);
        cluster.kill("a-1");
        cluster.restart("a-1");
        cluster.wait_until_healthy();
        let mut copy = cluster.copy("a");
        assert_eq!(copy.sync().get("Valve.x"), 5450, "{}", sample.version);
        assert_eq!(copy.ask(json!({"op": "set", "values": {"Valve.x": 0}}), "refused")["reason"], "frozen");
        assert!(run(&cluster, "comment list").contains("Worn"));
    }
}

#[test]
fn a_stored_export_imports_whole() {
    for sample in SAMPLES {
        let cluster = sample.new_cluster("--import", "main.jsonl");
        fs::write(beside(&cluster, "problems.json"), problems(&cluster).to_string()).unwrap();
        assert!(run(&cluster, "release create again --accept-listed problems.json").contains(sample.rev_b));
    }
}

fn names(problems: &Value) -> Vec<&str> {
    problems["problems"].as_array().unwrap().iter().map(|it| it["name"].as_str().unwrap()).collect()
}

#[test]
fn the_upgrade_declares_once_the_free_ends_that_were_not_listed() {
    let sample = &SAMPLES[2];
    let listed = serde_json::from_slice(&fs::read(sample.path("problems.json")).unwrap()).unwrap();
    let backup = sample.path("main.loftbackup");
    for mut cluster in [sample.cluster(), Cluster::start(&["--restore", backup.to_str().unwrap()])] {
        let mut copy = cluster.copy("a");
        copy.save(json!({"op": "create", "shape": "New", "kind": "valve", "w": 9, "h": 9}));
        copy.save(json!({"op": "set", "values": {"Free1.end_open": ""}}));
        let now = problems(&cluster);
        let (new, old): (Vec<_>, Vec<_>) =
            names(&now).into_iter().partition(|it| !names(&listed).contains(it));
        assert_eq!((new, old), (vec!["loose:Free1.end_on", "loose:New.sits_on"], names(&listed)));
        assert_eq!(digests_before_upgrade(&cluster), [sample.state]);
        assert_eq!(run(&cluster, "problems --release rev-A"), "no problems\n");

        cluster.kill("a-1");
        cluster.restart("a-1");
        cluster.wait_until_healthy();
        assert_eq!(problems(&cluster), now);
        run(&cluster, "backup create new.loftbackup");
        let backup = beside(&cluster, "new.loftbackup");
        let layout = Backup::open(&backup).unwrap().layout().unwrap();
        let declarers = layout.last_edits().filter(|(writer, ..)| DECLARERS.contains(&writer.get()));
        assert_eq!(Vec::from_iter(declarers.map(|(_, seq, _)| seq)), [1], "all servers made one edit");
        let secret = format!("Authorization: Bearer {}", cluster.file.secret);
        for node in &cluster.file.nodes {
            let metrics = crate::door::http(&node.address, "/metrics", &[&secret]);
            assert!(metrics.contains(r#"loft_incidents_total{kind="forked"} 0"#), "their edits differ");
        }
        assert_eq!(problems(&Cluster::start(&["--sites", "1", "--restore", backup.to_str().unwrap()])), now);
    }
}

#[test]
fn a_deletion_that_had_not_seen_the_upgrades_declaration_is_in_no_inbox() {
    let (sample, deletion) = (&SAMPLES[2], Request::Delete { shape: "Free1".into() });
    let cluster = sample.cluster();
    let mut copy = cluster.copy("a");
    assert_eq!(copy.sync().get("Free1.end_open"), "open before the upgrade");
    let mut before = Backup::open(&sample.path("main.loftbackup")).unwrap().layout().unwrap();
    let (_, token) = add(&cluster, "ann", "editor");
    let writer = Author::of_secret(&token).writer(1);
    let edit = before.author(Writer::from_random(writer), 0, &deletion).unwrap().edit.encode().into();
    let mut socket = connect(&cluster.node("a-1").address, &token, writer).unwrap();
    socket.send(encode(&ToServer::Edits(vec![edit])).remove(0).into()).unwrap();
    eventually("the pipe is deleted", || copy.sync().get("Free1.x1").is_null());
    let inbox = run(&cluster, "inbox --json");
    assert!(!inbox.contains("Free1"), "{inbox}");
}

#[test]
fn a_stored_client_folder_delivers_all_its_unsaved_edits() {
    for sample in SAMPLES {
        let cluster = sample.cluster();
        let folder = beside(&cluster, "laptop");
        sample.copy_folder("client", &folder);
        let laptop = Copy::open_with(&cluster.path(), "a", &["--dir", folder.to_str().unwrap()]);
        let mut copies = [laptop, cluster.copy("a")];
        assert_converged(&mut copies);
        let digest = loft_release::digest_of_file(export_less_upgrade(&cluster).as_bytes()).unwrap();
        assert_eq!(digest.to_string(), sample.export_with_unsaved);
        assert_eq!(
            ["Pump.x", "Tank.x", "Tank.w"].map(|it| copies[1].get(it)),
            [json!(3000), json!(3750), json!(800)]
        );
    }
}

/// The shapes whose ids end in 1 are in the checkpoints, and those that end in 2 only in the log.
#[test]
fn stored_rejections_and_lost_work_are_still_listed() {
    let sample = &SAMPLES[2];
    for cluster in [sample.cluster(), sample.new_cluster("--restore", "main.loftbackup")] {
        eventually("the history is whole", || history(&cluster)["missing_batches"] == 0);
        for n in [1, 2] {
            assert!(run(&cluster, &format!("history Left{n}")).contains("would close a cycle"));
            assert!(run(&cluster, &format!("history Vessel{n}")).contains("label overridden by ola"));
            assert!(run(&cluster, &format!("history Doomed{n}")).contains("Bilge"));
        }
    }
}

#[test]
fn a_stored_client_folder_tells_its_untold_notices_once() {
    let sample = &SAMPLES[2];
    let cluster = sample.cluster();
    run(&cluster, "token create kari --out kari.json");
    let open = |name, file: &Path| {
        let folder = beside(&cluster, name);
        sample.copy_folder(name, &folder);
        Copy::open_with(file, "a", &["--dir", folder.to_str().unwrap()])
    };
    let has_lost = |copy: &mut Copy, lost: Value| {
        copy.sync().has_heard(|it| it["event"] == "overridden" && it["lost"] == lost)
    };
    let mut kari = open("untold", &beside(&cluster, "kari.json"));
    assert!(has_lost(&mut kari, json!({"D.label": "Kari’s"})));
    assert!(kari.has_heard(|it| it["constraint"] == "late" && it["accepted"] == false));
    assert_eq!(open("client", &cluster.path()).sync().get("F.label"), "Unsaved");
    drop(kari);
    let folder = beside(&cluster, "untold");
    let mut kari = Copy::open_with(&beside(&cluster, "kari.json"), "a", &["--dir", folder.to_str().unwrap()]);
    assert!(!has_lost(&mut kari, json!({"D.label": "Kari’s"})));
    assert!(!kari.has_heard(|it| it["constraint"] == "late"));
}

#[test]
fn servers_mark_the_same_writes_though_only_one_recorded_them_before_the_upgrade() {
    let mut cluster = Cluster::start(&["--sites", "1"]);
    let (mut ann, mut bob) = (cluster.copy("a"), cluster.copy("a"));
    ann.save_box("Valve", 0);
    bob.sync().ask(json!({"op": "offline"}), "offline");
    ann.save(json!({"op": "set", "values": {"Valve.x": 1}}));
    bob.edit(json!({"op": "set", "values": {"Valve.x": 2}}));
    bob.ask(json!({"op": "online"}), "online");
    bob.sync();
    let changes = |cluster: &Cluster, node| {
        Api::at(cluster, node).get("history?shape=Valve&sync=true&timeout_ms=60000")["changes"].take()
    };
    assert!(changes(&cluster, "a-1").to_string().contains(r#""overridden":[{"#));

    cluster.kill("a-1");
    let old_header = &fs::read(SAMPLES[1].path("data/history.journal")).unwrap()[..8];
    let journal = fs::File::options().write(true).open(cluster.folder("a-1").join("history.journal"));
    journal.unwrap().write_all(old_header).unwrap();
    cluster.restart("a-1");
    cluster.wait_until_healthy();
    eventually("all give the same", || {
        ["a-2", "a-3"].iter().all(|node| changes(&cluster, node) == changes(&cluster, "a-1"))
    });
}

#[test]
fn the_record_of_a_stored_folder_begins_with_the_first_work_that_is_lost_after_the_upgrade() {
    for sample in &SAMPLES {
        let cluster = sample.cluster();
        let api = Api::at(&cluster, "a-1");
        let entries = || api.get("inbox?sync=true&timeout_ms=60000")["entries"].take();
        assert_eq!(entries(), json!([]), "{}", sample.version);
        api.edit(json!({"op": "create", "shape": "Late", "kind": "box"}));
        let edits = [json!({"op": "set", "values": {"Late.x": 1}}), json!({"op": "delete", "shape": "Late"})];
        edits.map(|edit| api.post("drafts", &edit)).iter().for_each(|draft| _ = api.post("edits", draft));
        assert_eq!(entries()[0]["lost"], json!({"Late.x": 1}), "{}", sample.version);
    }
}

/// Whether an answer says all that an earlier release's did. It may have further fields.
pub fn says_all_of(old: &Value, new: &Value) -> bool {
    match (old, new) {
        (Value::Object(old), _) => old.iter().all(|(key, old)| says_all_of(old, &new[key])),
        (Value::Array(old), Value::Array(new)) => {
            old.len() == new.len() && old.iter().zip(new).all(|(old, new)| says_all_of(old, new))
        }
        _ => old == new,
    }
}

#[test]
fn stored_freezes_comments_branches_inboxes_and_activity_open_whole() {
    let answers: serde_json::Map<_, _> =
        serde_json::from_slice(&fs::read(TEAMWORK.path("answers.json")).unwrap()).unwrap();
    let lines = |text: &str| Value::from_iter(text.lines().map(|it| it.parse::<Value>().unwrap()));
    for cluster in [TEAMWORK.cluster(), TEAMWORK.new_cluster("--restore", "main.loftbackup")] {
        eventually("the history is whole", || {
            command(&cluster, "history Vessel1").output().unwrap().status.success()
        });
        for (question, old) in &answers {
            let new = run(&cluster, question);
            assert!(says_all_of(&lines(old.as_str().unwrap()), &lines(&new)), "{question}: {new}, not {old}");
        }
        run(&cluster, "token create kari --out kari.json");
        assert!(output_of(offline(&cluster, "inbox --cluster kari.json")).contains("Bilge"));
        run(&cluster, "branch publish aft");
        assert_eq!(cluster.copy("a").sync().get("F.y"), 900);
    }
}

#[test]
fn a_client_folder_with_a_stored_copy_delivers_its_edits() {
    let cluster = TEAMWORK.cluster();
    let folder = beside(&cluster, "laptop");
    TEAMWORK.copy_folder("client", &folder);
    Copy::open_with(&cluster.path(), "a", &["--dir", folder.to_str().unwrap()]).sync();
    assert_eq!(cluster.copy("a").sync().get("Tank.x"), 1110);
}

/// The part is a pipe of 4 m, whose valve is outside it.
#[test]
fn the_export_of_a_part_that_0_4_0_released_keeps_its_bytes_and_names_the_fittings_that_it_lacks() {
    let cluster = TEAMWORK.new_cluster("--restore", "part.loftbackup");
    let output = command(&cluster, "release export pipe -o pipe.jsonl").output().unwrap();
    assert_eq!(output.status.code(), Some(3), "{output:?}");
    assert!(String::from_utf8_lossy(&output.stderr).contains("V in P"), "{output:?}");
    let digest = "b1bfefe1b315f7aa1352b261ba7fb199b276ee8df9b950e6e031575ae9760852";
    output_of(offline(&cluster, &format!("release verify pipe.jsonl --digest {digest}")));
    assert!(run(&cluster, "bom --release pipe").contains(",3730,"));
}

/// `A.part` follows `B.part`, and the first ship had given it another text.
#[test]
fn a_sister_that_0_4_0_made_holds_nothing_that_its_release_did_not_show() {
    let holds_it = |snapshot: &[u8]| String::from_utf8_lossy(snapshot).contains("Of the first ship");
    let cluster = TEAMWORK.new_cluster("--restore", "sister.loftbackup");
    let in_backup = |file: PathBuf| holds_it(&Backup::open(&file).unwrap().layout().unwrap().snapshot());
    assert!(in_backup(TEAMWORK.path("sister.loftbackup")));
    let (mut copy, export) = (cluster.copy("a"), run(&cluster, "export"));
    eventually("the hidden value is gone", || !holds_it(&Api::at(&cluster, "a-1").bytes("snapshot")));
    run(&cluster, "backup create new.loftbackup");
    assert!(!in_backup(beside(&cluster, "new.loftbackup")));
    assert_eq!(copy.sync().get("A.part"), "KW-7");
    assert_eq!(run(&cluster, "export"), export);
    assert_converged(&mut [copy, cluster.copy("a")]);
}

/// Its history may one day forget its beginning, and then look like a sister's.
#[test]
fn a_restored_layout_that_was_no_sister_says_so_in_its_backups() {
    let cluster = TEAMWORK.new_cluster("--restore", "main.loftbackup");
    let is_marked = |file: PathBuf| {
        Backup::open(&file).unwrap().manifest.register.iter().any(|(key, _)| key == "upgrade/hidden-values")
    };
    run(&cluster, "backup create new.loftbackup");
    assert!(!is_marked(TEAMWORK.path("main.loftbackup")) && is_marked(beside(&cluster, "new.loftbackup")));
    assert!(!cluster.log("a-1").contains("hidden values"));
}
