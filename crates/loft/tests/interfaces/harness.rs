//! A cluster in a temporary folder, and users who drive `loft client`.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};
use std::time::Duration;

use loft_chaos::{Client, LocalCluster};
use serde_json::{Value, json};
use tempfile::TempDir;

pub const LOFT: &str = env!("CARGO_BIN_EXE_loft");
/// Only there so that a hang ends as a failure.
pub const PATIENCE: Duration = Duration::from_secs(120);

pub struct Yard {
    pub cluster: LocalCluster,
    pub dir: TempDir,
}

impl Yard {
    /// One site with one server.
    pub fn small() -> Yard {
        Yard::with(&["--sites", "1", "--servers", "1"])
    }

    /// Three sites with one server each.
    pub fn spread() -> Yard {
        Yard::with(&["--servers", "1"])
    }

    pub fn with(arguments: &[&str]) -> Yard {
        Yard::open(tempfile::tempdir().unwrap(), arguments)
    }

    pub fn open(dir: TempDir, arguments: &[&str]) -> Yard {
        Yard {
            cluster: LocalCluster::start(LOFT.as_ref(), &dir.path().join("cluster"), arguments).unwrap(),
            dir,
        }
    }

    /// A `loft` subcommand with `--cluster`, run in the temporary folder.
    pub fn command(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new(LOFT);
        command.args(arguments).arg("--cluster").arg(self.cluster.file()).current_dir(&self.dir);
        command
    }

    pub fn run(&self, arguments: &[&str]) -> Output {
        self.command(arguments).output().unwrap()
    }

    pub fn write(&self, name: &str, text: &str) {
        fs::write(self.dir.path().join(name), text).unwrap();
    }

    pub fn import(&self, layout: &str) -> Output {
        self.write("import.jsonl", layout);
        self.run(&["import", "import.jsonl"])
    }

    pub fn export(&self) -> String {
        success(self.run(&["export"]))
    }

    pub fn site(&self, index: usize) -> String {
        self.cluster.roster.sites()[index].clone()
    }

    pub fn user(&self, site: usize) -> User {
        self.user_with(site, &[])
    }

    pub fn user_with(&self, site: usize, arguments: &[&str]) -> User {
        let mut command = self.command(&["client", "--site", &self.site(site)]);
        let mut client = Client::start(command.args(arguments), PATIENCE, |_| {}).unwrap();
        assert_eq!(client.wait_for(|_| true).unwrap()["event"], "ready");
        User { client, dir: self.dir.path().to_owned(), last_id: 0 }
    }

    /// Cuts a site off from the others.
    pub fn isolate(&self, site: usize) {
        let (sites, site) = (self.cluster.roster.sites(), self.site(site));
        let others = sites.iter().filter(|other| **other != site);
        self.cluster
            .cut(&others.flat_map(|other| [(&*site, &**other), (other, &site)]).collect::<Vec<_>>())
            .unwrap();
    }
}

/// The standard output of a command that must have succeeded.
#[track_caller]
pub fn success(output: Output) -> String {
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

pub fn json_lines(text: &str) -> Vec<Value> {
    text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

pub fn read(path: &Path) -> String {
    fs::read_to_string(path).unwrap()
}

/// The ids in an answer's `with`, sorted.
pub fn blamed(answer: &Value) -> Vec<&str> {
    let mut ids: Vec<_> = answer["with"].as_array().unwrap().iter().map(|id| id.as_str().unwrap()).collect();
    ids.sort();
    ids
}

pub fn definition(constraint: &str, eq: &str) -> Value {
    json!({"op": "define", "constraint": constraint, "eq": eq})
}

pub struct User {
    pub client: Client,
    dir: PathBuf,
    pub last_id: u64,
}

impl User {
    pub fn ask(&mut self, mut request: Value) -> Value {
        self.last_id += 1;
        request["id"] = self.last_id.into();
        self.client.ask(&request).unwrap()
    }

    #[track_caller]
    pub fn answered(&mut self, request: Value, event: &str) -> Value {
        let answer = self.ask(request.clone());
        assert_eq!(answer["event"], event, "{request} gave {answer}");
        answer
    }

    #[track_caller]
    pub fn edit(&mut self, edit: Value) {
        self.answered(edit, "applied");
    }

    /// Sends an edit that must be refused with a reason and a message, and change nothing.
    #[track_caller]
    pub fn refused(&mut self, edit: Value) -> Value {
        self.sync();
        let before = self.digest();
        let answer = self.answered(edit.clone(), "refused");
        for field in ["reason", "message"] {
            assert!(answer[field].as_str().is_some_and(|text| !text.is_empty()), "{answer}");
        }
        assert_eq!(self.digest(), before, "{edit} left a trace");
        answer
    }

    #[track_caller]
    pub fn create(&mut self, shape: &str, kind: &str, mut values: Value) {
        (values["op"], values["shape"], values["kind"]) = ("create".into(), shape.into(), kind.into());
        self.edit(values);
    }

    /// Creates boxes 100 by 60 at `x` = 0, 1000, 2000, ...
    #[track_caller]
    pub fn boxes(&mut self, shapes: &str) {
        for (index, shape) in shapes.split(' ').enumerate() {
            self.create(shape, "box", json!({"x": 1000 * index, "w": 100, "h": 60}));
        }
    }

    #[track_caller]
    pub fn set(&mut self, values: Value) {
        self.edit(json!({"op": "set", "values": values}));
    }

    #[track_caller]
    pub fn define(&mut self, constraint: &str, eq: &str) {
        self.edit(definition(constraint, eq));
    }

    #[track_caller]
    pub fn remove(&mut self, constraint: &str) {
        self.edit(json!({"op": "remove", "constraint": constraint}));
    }

    #[track_caller]
    pub fn delete(&mut self, shape: &str) {
        self.edit(json!({"op": "delete", "shape": shape}));
    }

    /// Asserts the values of some attributes.
    #[track_caller]
    pub fn sees(&mut self, values: Value) {
        let attrs: Vec<_> = values.as_object().unwrap().keys().collect();
        assert_eq!(self.answered(json!({"op": "get", "attrs": attrs}), "values")["values"], values);
    }

    #[track_caller]
    pub fn sync(&mut self) {
        self.answered(json!({"op": "sync"}), "synced");
    }

    #[track_caller]
    pub fn go(&mut self, state: &str) {
        self.answered(json!({"op": state}), state);
    }

    #[track_caller]
    pub fn digest(&mut self) -> String {
        self.answered(json!({"op": "digest"}), "digest")["digest"].as_str().unwrap().to_owned()
    }

    #[track_caller]
    pub fn export(&mut self) -> String {
        self.answered(json!({"op": "export", "path": "copy.jsonl"}), "exported");
        read(&self.dir.join("copy.jsonl"))
    }

    /// Asserts that this copy's export passes the independent checker.
    #[track_caller]
    pub fn check(&mut self) {
        let report = loft_check::check(self.export().as_bytes()).unwrap();
        assert!(report.ok && report.without_computes == 0, "{report:#?}");
    }

    /// The ids of its active constraints.
    pub fn constraints(&mut self) -> Vec<String> {
        json_lines(&self.export())
            .iter()
            .filter_map(|line| line["constraint"].as_str().map(String::from))
            .collect()
    }

    pub fn verdict(&mut self, constraint: &str) -> Value {
        self.client.wait_for(|line| line["event"] == "verdict" && line["constraint"] == constraint).unwrap()
    }

    /// Waits until its latest request, an edit, is saved.
    pub fn wait_until_saved(&mut self) {
        let id = self.last_id;
        self.client.wait_for(|line| line["event"] == "saved" && line["id"] == id).unwrap();
    }
}

/// Syncs everyone until each has all the others' edits, and asserts that they are identical and correct.
#[track_caller]
pub fn converge(users: &mut [&mut User]) {
    for user in users.iter_mut() {
        user.go("online");
        user.sync();
    }
    users.iter_mut().for_each(|user| user.sync());
    let (digest, export) = (users[0].digest(), users[0].export());
    for user in users.iter_mut() {
        assert_eq!(user.export(), export);
        assert_eq!(user.digest(), digest);
    }
    users[0].check();
}
