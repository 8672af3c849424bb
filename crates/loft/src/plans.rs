//! `loft take-back`, `loft release restore` and `loft release apply`: an edit that a server works out, shown and then saved.

use std::process::ExitCode;

use anyhow::{Context, Result, bail};
use loft_activity::ChangeId;
use loft_query::Query;
use serde_json::{Value, json};

use crate::activity::TIMEOUT_MS;
use crate::release::parse_name;
use crate::remote::{Target, each, shifts, text};
use crate::terminal::{print, printable, table};

/// How many shapes and questions are printed as text.
pub const MOST_LISTED: &str = "20";

/// Consent to a plan.
#[derive(clap::Args)]
pub struct Yes {
    /// Go ahead in spite of questions, if the result is still the one that a preview named. Alone, it accepts any result
    #[arg(long, value_name = "RESULT", num_args = 0..=1, require_equals = true, default_missing_value = "true")]
    yes: Option<String>,
}

impl Yes {
    /// What to give the server as `yes`.
    pub fn value(&self) -> Option<&str> {
        self.yes.as_deref()
    }
}

#[derive(clap::Args)]
struct Options {
    #[command(flatten)]
    target: Target,
    /// Show what it would do, and change nothing
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    yes: Yes,
    /// Go by what this site has, without waiting for other sites or for verdicts
    #[arg(long)]
    no_sync: bool,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

/// Take back a change, and keep what has been done since
#[derive(clap::Args)]
pub struct TakeBack {
    /// The change, as `loft activity` lists it
    change: ChangeId,
    #[command(flatten)]
    options: Options,
}

/// Bring some shapes back to a release, with their ids, constraints and checks
#[derive(clap::Args)]
pub struct Restore {
    /// The release
    #[arg(value_parser = parse_name)]
    name: String,
    /// The shapes that match this query, now or in the release
    #[arg(long = "where", value_name = "QUERY")]
    part: Query,
    #[command(flatten)]
    options: Options,
}

/// Make in this layout the changes that lie between two releases of its sister
#[derive(clap::Args)]
pub struct Apply {
    /// The release without the changes
    #[arg(value_parser = parse_name)]
    old: String,
    /// The release with them
    #[arg(value_parser = parse_name)]
    new: String,
    /// The layout that has both releases
    #[arg(long, value_name = "LAYOUT")]
    from: String,
    /// Only the shapes that match this query in either release
    #[arg(long = "where", value_name = "QUERY")]
    part: Option<String>,
    #[command(flatten)]
    options: Options,
}

#[tokio::main]
pub async fn take_back(TakeBack { change, options }: TakeBack) -> Result<ExitCode> {
    carry_out(options, &format!("activity/{change}/take-back"), String::new()).await
}

pub async fn restore(Restore { name, part, options }: Restore) -> Result<ExitCode> {
    carry_out(options, &format!("releases/{name}/restore"), json!({"where": part}).to_string()).await
}

pub async fn apply(Apply { old, new, from, part, options }: Apply) -> Result<ExitCode> {
    let (sister, route) =
        (options.target.of_layout(&from).open().await?, format!("releases/{old}/difference"));
    let query = [("to", Some(new)), ("where", part)];
    let difference = sister.call(|node| node.get(&route).query(&query)).await?.text().await?;
    carry_out(options, "apply", difference).await
}

/// The first request changes nothing, and the second sends the same edit however often it is repeated.
async fn carry_out(options: Options, route: &str, body: String) -> Result<ExitCode> {
    let Options { target, dry_run, yes, no_sync, json } = options;
    let remote = target.open().await?;
    let sync = !no_sync && remote.can_sync().await;
    if !(sync || no_sync || yes.value().is_some() || dry_run) {
        bail!("nothing was changed: add --no-sync to go by what this site has");
    }
    let flags = [("sync", sync), ("dry_run", dry_run)];
    let texts = [("yes", yes.value()), ("limit", (!json).then_some(MOST_LISTED))];
    let asking = remote.call(|node| node.post(route).query(&flags).query(&texts).body(body.clone()));
    let mut plan: Value = asking.await?.json().await?;
    let draft = plan.as_object_mut().and_then(|it| it.remove("draft")).map(|draft| json!({"draft": draft}));
    if let Some(draft) = &draft {
        let query = [("verdicts", &*sync.to_string()), ("timeout_ms", TIMEOUT_MS)];
        let saved =
            remote.save(draft, &query).await.context("the edit may have been saved: run this again")?;
        let rejected = each(&saved["verdicts"]).iter().filter(|it| it["event"] == "rejected");
        (plan["edit"], plan["rejected"]) = (saved["edit"].clone(), rejected.cloned().collect());
    }
    print(if json { plan.to_string() } else { describe(&plan, draft.is_some()) })?;
    if dry_run { Ok(ExitCode::SUCCESS) } else { conclude(&plan) }
}

/// Fails unless all that a plan shows has been done.
pub fn conclude(plan: &Value) -> Result<ExitCode> {
    let result = plan["result"].as_str().map(|it| format!("={}", printable(it))).unwrap_or_default();
    match (plan["outcome"].as_str(), each(&plan["rejected"])) {
        (Some("ask"), _) => bail!("nothing was changed: add --yes{result} to do it as shown"),
        (Some("changed"), _) => bail!(
            "nothing was changed, since it would no longer do what was shown: look again, and give --yes{result} to do this"
        ),
        (Some("blocked"), _) => bail!("nothing was changed: none of it can be done"),
        (_, all @ [first, ..]) => {
            bail!(
                "it is saved, but {} of its constraints lost to other work: {}",
                all.len(),
                printable(&text(&first["message"]))
            )
        }
        _ => Ok(ExitCode::SUCCESS),
    }
}

pub fn describe(plan: &Value, is_saved: bool) -> String {
    let number = |name: &str| plan[name].as_u64().unwrap_or(0) as usize;
    let rest = |all: usize, list: &str| {
        Some(all - each(&plan[list]).len()).filter(|&more| more > 0).map(|more| format!("and {more} more"))
    };
    let counts = [
        ("shapes", "created"),
        ("shapes", "altered"),
        ("shapes", "deleted"),
        ("rules", "defined"),
        ("rules", "removed"),
    ];
    let counts = counts
        .iter()
        .filter(|it| number(it.1) > 0)
        .map(|(what, did)| format!("{what} {did}: {}", number(did)));
    let (counts, mut lines) = (Vec::from_iter(counts).join(", "), Vec::new());
    if plan["outcome"] == "nothing" {
        lines.push("nothing to do: the layout is that way already".into());
    } else if !counts.is_empty() {
        lines.push(format!("{} ({counts})", if is_saved { "saved as one edit" } else { "preview" }));
    }
    if let shapes @ [_, ..] = each(&plan["shapes"]) {
        lines.push(format!("\n{}", table(["shape", "what"], shapes.iter().map(deed)).trim_end()));
        lines.extend(rest(number("created") + number("altered") + number("deleted"), "shapes"));
    }
    if let questions @ [_, ..] = each(&plan["questions"]) {
        lines.push("\nquestions:".into());
        lines.extend(questions.iter().map(|it| printable(&text(&it["message"]))));
        lines.extend(rest(number("question_count"), "questions"));
    }
    lines.join("\n")
}

fn deed(deed: &Value) -> [String; 2] {
    [text(&deed["shape"]), if deed["did"] == "alter" { shifts(deed) } else { text(&deed["did"]) + "d" }]
}
