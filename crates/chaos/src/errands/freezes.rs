//! Freezing a block behind a laptop's back. Each round has shapes of its own, whose ids do not have the test's prefix.

use std::fs::File;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use rand::Rng;
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

use super::Errands;
use crate::client::Client;
use crate::history::Event;

/// Sends a request, and returns its answer, which must be of a kind.
fn ask(client: &mut Client, mut request: Value, kind: &str) -> Result<Value> {
    request["id"] = rand::random::<u32>().into();
    let answer = client.ask(&request)?;
    ensure!(answer["event"] == kind, "a freezing client answered {request} with {answer}");
    Ok(answer)
}

fn sync(client: &mut Client) -> Result<()> {
    ask(client, json!({"op": "sync"}), "synced").map(drop)
}

impl Errands<'_> {
    fn open_anywhere(&self, rng: &mut ChaCha8Rng) -> Result<Client> {
        let mut command = Command::new(&self.stage.loft);
        command
            .args(["client", "--site", &self.stage.http.any_node(rng)?.site, "--cluster"])
            .arg(&self.stage.cluster_file);
        command.stderr(File::options().create(true).append(true).open(self.stage.dir.join("freezes.log"))?);
        let mut client = Client::start(&mut command, self.stage.patience, |_| {})?;
        client.wait_for(|line| line["event"] == "ready").context("a freezing client did not open")?;
        Ok(client)
    }

    /// The laptop drags, writes, ties and perhaps deletes. Then the owner mends, and both thaw.
    pub(super) fn freeze_and_thaw(&self, rng: &mut ChaCha8Rng) -> Result<()> {
        let name = format!("{}f{}_", self.stage.names.prefix.replacen('z', "y", 1), self.stage.next_serial());
        let [a, b, outside] = ["a", "b", "n"].map(|it| format!("{name}{it}"));
        let (owner, laptop) = (&mut self.open_anywhere(rng)?, &mut self.open_anywhere(rng)?);
        let edit = |client: &mut Client, edit| ask(client, edit, "applied");
        let define = |id: &str, eq: String| json!({"op": "define", "constraint": id, "eq": eq});
        let mut block =
            Vec::from([&a, &b, &outside].map(|it| json!({"op": "create", "shape": it, "kind": "box"})));
        block.extend([
            define(&b, format!("{b}.x = {a}.x + 50")),
            define(&outside, format!("{outside}.x = {a}.x + 9")),
        ]);
        edit(owner, json!({"op": "batch", "edits": block}))?;
        sync(owner).and_then(|()| sync(laptop))?;
        ask(laptop, json!({"op": "offline"}), "offline")?;

        let attrs =
            [&a, &b].map(|shape| ["x", "y", "w", "note"].map(|attr| format!("{shape}.{attr}"))).concat();
        let read = |client: &mut Client| {
            anyhow::Ok(ask(client, json!({"op": "get", "attrs": attrs}), "values")?["values"].take())
        };
        let pinned = read(owner)?;
        let look = |client: &mut Client, source: &str| {
            sync(client)?;
            let problems = ask(client, json!({"op": "problems"}), "problems")?;
            let breaches =
                problems["problems"].as_array().into_iter().flatten().filter(|it| it["freeze"] == name);
            let breached = breaches.filter_map(|it| Some(it["shape"].as_str()?.into())).collect();
            self.record(Event::Frozen {
                source: format!("{name} {source}"),
                pinned: pinned.clone(),
                shown: read(client)?,
                breached,
            });
            anyhow::Ok(())
        };
        edit(owner, json!({"op": "freeze", "freeze": name, "shapes": [a, b]}))?;
        let verdict = owner.wait_for(|line| line["event"] == "verdict" && line["freeze"] == name)?;
        ensure!(verdict["accepted"] == true, "a freeze with no rival got {verdict}");

        edit(laptop, json!({"op": "move", "shapes": [outside, a], "dx": 7, "dy": 3}))?;
        edit(laptop, json!({"op": "set", "values": {format!("{a}.note"): "new"}}))?;
        edit(laptop, define(&a, format!("{a}.w := 5")))?;
        let deletes = rng.random();
        if deletes {
            edit(laptop, json!({"op": "delete", "shape": b}))?;
        }
        ask(laptop, json!({"op": "online"}), "online")?;
        look(laptop, "on the laptop")?;
        look(owner, "at its owner")?;
        if deletes {
            edit(owner, json!({"op": "mend", "freeze": name}))?;
            look(owner, "once it was mended")?;
        }
        edit(laptop, json!({"op": "thaw", "freeze": name}))?;
        // It is refused if the other has come first.
        owner.ask(&json!({"id": "thaw", "op": "thaw", "freeze": name}))?;
        sync(laptop).and_then(|()| look(owner, "once it was thawed"))?;
        let deletions = [&a, &b, &outside].map(|it| json!({"op": "delete", "shape": it}));
        edit(owner, json!({"op": "batch", "edits": deletions}))?;
        sync(owner)
    }
}
