//! `loft inbox`: the caller's open entries, and closing them.

use std::collections::BTreeSet;
use std::process::ExitCode;

use anyhow::{Result, anyhow};
use serde::Deserialize;
use serde_json::value::RawValue;
use serde_json::{Value, json};

use crate::remote::{Remote, Target, advising, each, spelt, text};
use crate::terminal::{exit_status, print, printable, table};

/// So many keys fit in one request.
const KEYS_AT_ONCE: usize = 4_000;
const PATIENCE_MS: &str = "60000";

/// List your mentions, your lost work, the colleagues' work that you replaced unseen, and your rejected and renamed definitions
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// Go by what this site has now, without waiting for other sites or settlement
    #[arg(long)]
    no_sync: bool,
    /// Print JSON
    #[arg(long, conflicts_with = "action")]
    json: bool,
    /// Close these entries, and leave the layout as it is
    #[arg(long, value_name = "ENTRY", num_args = 1.., value_delimiter = ',', group = "action")]
    dismiss: Vec<String>,
    /// Close every entry
    #[arg(long, group = "action")]
    dismiss_all: bool,
    /// Bring back the work of these entries, in one edit. The exit status is 0 only if all of it is back
    #[arg(long, value_name = "ENTRY", num_args = 1.., value_delimiter = ',', group = "action")]
    restore: Vec<String>,
}

const LARGEST_PAGE: [(&str, u32); 1] = [("limit", 10_000)];

#[derive(Deserialize)]
struct Page {
    /// Numbers stay as the server wrote them.
    entries: Vec<Box<RawValue>>,
    next: Option<String>,
}

#[tokio::main]
pub async fn run(args: Args) -> Result<ExitCode> {
    let remote = args.target.open().await?;
    let inbox = Inbox { remote, syncs: !args.no_sync };
    if !args.restore.is_empty() {
        let drafted = inbox.edit("restore", &args.restore).await?;
        let waiting =
            each(&drafted["later"]).iter().map(|it| format!("{it} names a shape that is still deleted"));
        let lacks = Vec::from_iter(each(&drafted["left_out"]).iter().map(text).chain(waiting));
        lacks.iter().for_each(|cause| eprintln!("loft: left out: {}", printable(cause)));
        print(if lacks.is_empty() { "restored" } else { "restored in part" })?;
        return Ok(exit_status(lacks.is_empty()));
    }
    if args.dismiss_all || !args.dismiss.is_empty() {
        let mut keys = BTreeSet::from_iter(args.dismiss);
        if args.dismiss_all {
            keys.extend(parsed(&inbox.list().await?)?.iter().flat_map(|it| each(&it["entries"])).map(text));
        }
        for keys in Vec::from_iter(keys.clone()).chunks(KEYS_AT_ONCE) {
            inbox.edit("dismiss", keys).await?;
        }
        return print(format!("dismissed {}", keys.len()));
    }
    let entries = inbox.list().await?;
    print(match args.json {
        true => format!("{{\"entries\":{}}}", serde_json::to_string(&entries)?),
        false if entries.is_empty() => "no open entries".into(),
        false => table(["kind", "what", "entries"], parsed(&entries)?.iter().map(describe)),
    })
}

struct Inbox {
    remote: Remote,
    syncs: bool,
}

impl Inbox {
    async fn list(&self) -> Result<Vec<Box<RawValue>>> {
        let (mut entries, mut from) = (Vec::new(), None);
        loop {
            let query = [("sync", Some((self.syncs && from.is_none()).to_string())), ("from", from)];
            let answer = self
                .remote
                .call(|node| node.get("inbox").query(&query).query(&LARGEST_PAGE))
                .await
                .map_err(advise)?;
            let page: Page = answer.json().await?;
            entries.extend(page.entries);
            from = page.next;
            if from.is_none() {
                return Ok(entries);
            }
        }
    }

    /// Drafts an edit about some entries and saves it. Returns the answer that had the draft.
    async fn edit(&self, verb: &str, keys: &[String]) -> Result<Value> {
        let (path, body) = (format!("inbox/{verb}"), json!({ "entries": keys }));
        let answer =
            self.remote.call(|node| node.post(&path).query(&[("sync", self.syncs)]).json(&body)).await;
        let drafted: Value = answer.map_err(advise)?.json().await?;
        let draft = json!({ "draft": drafted["draft"] });
        self.remote.save(&draft, &[("timeout_ms", PATIENCE_MS)]).await?;
        Ok(drafted)
    }
}

fn advise(error: anyhow::Error) -> anyhow::Error {
    anyhow!(advising(&error, Some("--no-sync")))
}

fn parsed(entries: &[Box<RawValue>]) -> Result<Vec<Value>> {
    entries.iter().map(|entry| Ok(serde_json::from_str(entry.get())?)).collect()
}

fn describe(entry: &Value) -> [String; 3] {
    let what = match entry["kind"].as_str() {
        Some("mention") => {
            format!(
                "{} on {}: {:.200}",
                text(&entry["user"]),
                crate::comments::subject(&entry["on"]),
                text(&entry["text"])
            )
        }
        Some("breach") => format!("{}. `loft mend` repairs it", text(&entry["message"])),
        Some("release") => text(&entry["message"]),
        Some("late") => format!("{}. Publish or discard it", text(&entry["message"])),
        Some("rejected" | "ousted") if entry["eq"].is_null() => text(&entry["message"]),
        Some("rejected") => format!("{}: {}", text(&entry["eq"]), text(&entry["message"])),
        Some("renamed") => {
            let given = ["shape", "constraint", "check"].map(|thing| text(&entry[thing])).concat();
            format!("{given} is now {}", text(&entry["to"]))
        }
        _ => {
            let values = entry["lost"].as_object().into_iter().flatten();
            let lost = values
                .map(|(name, value)| format!("{name} = {}", spelt(Some(value).filter(|it| !it.is_null()))));
            let lost = Vec::from_iter(lost.chain(each(&entry["constraints"]).iter().map(text))).join(", ");
            if entry["deleted"] == true {
                format!("{lost} ({} was deleted)", text(&entry["shape"]))
            } else {
                lost
            }
        }
    };
    [text(&entry["kind"]), what, Vec::from_iter(each(&entry["entries"]).iter().map(text)).join(",")]
}
