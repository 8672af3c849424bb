//! Comments, by the command line and the API, and what nodes allow of them.

use std::path::Path;

use loft_layout::{Layout, Request};
use serde_json::{Value, json};

use crate::access::{add, run};
use crate::freezes::forge;
use crate::harness::{Api, Cluster, Copy, assert_converged, eventually, failure_of, loft};

fn threads(file: &Path, args: &[&str]) -> Value {
    let listed = run(file, &[&["comment", "list", "--json"], args].concat());
    serde_json::from_str::<Value>(&listed).unwrap()["threads"].take()
}

fn start(file: &Path, args: &[&str]) -> String {
    run(file, &[&["comment", "add"], args].concat()).strip_prefix("started thread ").unwrap().into()
}

#[test]
fn the_pages_of_comments_and_of_an_inbox_keep_to_their_limit_and_give_each_mention_once() {
    let cluster = Cluster::start(&["--sites", "1", "--servers", "1"]);
    let (ann, _) = add(&cluster, "ann", "editor");
    (0..3).for_each(|_| _ = start(&cluster.path(), &["--at", "0,0", "@ann"]));
    let api = Api { file: loft_cluster::ClusterFile::read(&ann).unwrap(), ..Api::at(&cluster, "a-1") };
    for (route, list) in [("comments", "threads"), ("inbox", "entries")] {
        let (mut pages, mut from) = (Vec::new(), Some(String::new()));
        while let Some(query) = from {
            let mut page = api.get(&format!("{route}?limit=1{query}"));
            from = page["next"].as_str().map(|next| format!("&from={next}"));
            pages.push(page[list].take());
        }
        let all = api.get(route)[list].take();
        assert_eq!(pages, [0, 1, 2].map(|it| json!([all[it]])));
    }
}

#[test]
fn a_viewer_comments_and_is_mentioned_and_no_export_or_activity_shows_it() {
    let mut cluster = Cluster::start(&["--sites", "1", "--servers", "1"]);
    let ((ann, _), (vic, _)) = (add(&cluster, "ann", "editor"), add(&cluster, "vic", "viewer"));
    Copy::open(&ann, "a").save_box("A", 100);
    let seen =
        |cluster: &Cluster| (Api::at(cluster, "a-1").bytes("export?sync=true"), run(&ann, &["activity"]));
    let before = seen(&cluster);

    let thread = start(&vic, &["--shape", "A", "@ann too low\n\u{1b}[2Jby far"]);
    start(&ann, &["--at", "-5,7.25", "A hatch?"]);
    assert!(run(&ann, &["inbox"]).contains("vic on A: @ann too low"));
    run(&ann, &["comment", "reply", &thread, "It stays, @vic"]);
    assert_eq!(run(&ann, &["inbox"]), "no open entries");
    assert_eq!(run(&vic, &["inbox", "--dismiss-all"]), "dismissed 1");
    assert_eq!(run(&vic, &["inbox"]), "no open entries");
    let printed = run(&vic, &["comment", "list", "LOW"]);
    assert!(
        printed.contains("It stays") && !printed.contains("hatch") && !printed.contains('\u{1b}'),
        "{printed}"
    );
    run(&vic, &["comment", "resolve", &thread]);
    assert_eq!(seen(&cluster), before);

    cluster.kill("a-1");
    cluster.restart("a-1");
    cluster.wait_until_healthy();
    let open = threads(&ann, &[]);
    assert_eq!((&open[0]["on"], &open[1]), (&json!({"place": [-5.0, 7.25]}), &Value::Null));
    let resolved = &threads(&ann, &["--all", "--shape", "A"])[0];
    assert_eq!([&resolved["state"], &resolved["comments"][0]["user"]], ["resolved", "vic"]);
    let api = Api::at(&cluster, "a-1");
    let next = api.get("comments?limit=1")["next"].take();
    assert_eq!(api.get(&format!("comments?from={}", next.as_str().unwrap()))["threads"][0]["thread"], next);
    api.expect(400, "comments", Some(&json!({"op": "start", "text": "on nothing"})));
    let refusal = failure_of(loft().args(["comment", "delete", &thread, "--cluster"]).arg(&ann));
    assert!(refusal.contains("only its author"), "{refusal}");
    run(&cluster.path(), &["comment", "delete", &thread]);
    assert_eq!(threads(&ann, &["--all", "--shape", "A"])[0]["comments"][0]["user"], "ann");
}

#[test]
fn nodes_take_from_a_viewer_only_comments_in_its_own_name() {
    let cluster = Cluster::start(&["--sites", "1", "--servers", "1", "--relays", "1"]);
    let (vic, token) = add(&cluster, "vic", "viewer");
    let thread = start(&cluster.path(), &["--at", "0,0", "Here"]);
    let layout = Layout::load(&Api::at(&cluster, "a-1").bytes("snapshot")).unwrap();
    let post = |name: &str| Request::Post { name: name.into(), body: "".into() };
    let create = Request::Create { shape: "X".into(), kind: "box".into(), values: Vec::new() };
    for node in &cluster.file.nodes {
        for (request, cause) in [
            (post("branches/b/head"), "needs the editor role"),
            (Request::Batch(vec![post("comments/a/b/vic"), create.clone()]), "needs the editor role"),
            (post("comments/a/b/admin"), "in another user's name"),
            (Request::Unpost { name: format!("comments/{thread}/{thread}/admin") }, "only its author"),
        ] {
            let answer = forge(&node.address, &token, &layout, &request);
            assert!(answer.contains(cause), "{request:?}: {answer}");
        }
    }
    let mut copy = Copy::open(&vic, "a");
    let post = |name| json!({"op": "post", "name": name, "body": ""});
    assert_eq!(copy.ask(post("branches/b/head"), "refused")["reason"], "read_only");
    assert_eq!(copy.ask(post("comments/a/b/admin"), "refused")["reason"], "forbidden");
    copy.save(post("comments/a/b/vic"));
    assert_eq!(threads(&vic, &[])[0]["comments"][0]["text"], "Here");
}

#[test]
fn each_side_of_a_cut_goes_on_with_a_thread() {
    let cluster = Cluster::start(&["--sites", "2", "--servers", "1", "--allow-faults"]);
    let thread = start(&cluster.path(), &["--at", "0,0", "Here"]);
    let sides = ["a-1", "b-1"].map(|node| Api::at(&cluster, node));
    let state = |api: &Api, query| api.get(&format!("comments{query}"))["threads"][0].take();
    sides.iter().for_each(|api| assert_eq!(state(api, "?sync=true")["state"], "open"));
    cluster.cut(&[("a", "b"), ("b", "a")]);
    eventually("the cut holds", || {
        sides.iter().all(|it| it.text("digest?sync=true&timeout_ms=500", None).0 != 200)
    });
    let acts = [
        json!({"op": "resolve", "thread": thread}),
        json!({"op": "reply", "thread": thread, "text": "Wait"}),
    ];
    for (api, act) in sides.iter().zip(acts) {
        api.post("edits", &api.post("comments", &act));
    }
    assert_eq!(
        [&state(&sides[0], "")["state"], &state(&sides[1], "")["comments"][1]["text"]],
        ["resolved", "Wait"]
    );
    cluster.cut(&[]);
    assert_converged(&mut [cluster.copy("a"), cluster.copy("b")]);
    let [one, other] = sides.map(|api| state(&api, "?sync=true"));
    assert_eq!((&one["state"], &one), (&json!("open"), &other));
}

#[test]
fn a_clients_inbox_has_its_users_mentions() {
    let cluster = Cluster::start(&["--sites", "1", "--servers", "1"]);
    let mut vic = Copy::open(&add(&cluster, "vic", "viewer").0, "a");
    start(&cluster.path(), &["--at", "0,0", "@vic too low?"]);
    let inbox = |copy: &mut Copy| copy.sync().ask(json!({"op": "inbox"}), "inbox")["entries"].take();
    let entry = inbox(&mut vic)[0].take();
    assert_eq!(entry["kind"], "mention");
    vic.save(json!({"op": "dismiss", "entries": entry["entries"]}));
    assert_eq!(inbox(&mut vic), json!([]));
}

#[test]
fn a_draft_is_refused_if_its_thread_has_filled_since() {
    let cluster = Cluster::start(&["--sites", "1", "--servers", "1"]);
    let (api, thread) = (Api::at(&cluster, "a-1"), start(&cluster.path(), &["--at", "0,0", "Remarks"]));
    let [first, second] =
        [(); 2].map(|()| api.post("comments", &json!({"op": "reply", "thread": thread, "text": "More"})));
    api.post("edits", &first);
    let body = json!({"on": {"place": {"at_um": [0, 0]}}, "text": "More"}).to_string();
    let post = |key| json!({"op": "post", "name": format!("comments/{thread}/{key}/admin"), "body": body});
    cluster.copy("a").save(json!({"op": "batch", "edits": Vec::from_iter((2..500).map(post))}));
    api.get("comments?sync=true");
    assert!(api.text("edits", Some(second.to_string())).1.contains("at most 500"));
    api.post("edits", &first);
}

#[test]
fn nodes_take_no_more_from_a_user_who_has_filled_the_comments_twice_over() {
    let cluster = Cluster::start(&["--sites", "1", "--servers", "1", "--relays", "1"]);
    let (vic, token) = add(&cluster, "vic", "viewer");
    let post = |key: usize, user| json!({"op": "post", "name": format!("comments/a/{key}/{user}"), "body": "x".repeat(32_000)});
    let mut copies = [Copy::open(&vic, "a"), Copy::open(&vic, "a"), cluster.copy("a"), cluster.copy("a")];
    let work = [("vic", 0..520), ("vic", 520..1040), ("admin", 0..20), ("admin", 20..21)];
    for (copy, (user, keys)) in copies.iter_mut().zip(work) {
        copy.ask(json!({"op": "offline"}), "offline");
        keys.for_each(|key| _ = copy.edit(post(key, user)));
    }
    let come_back = |copy: &mut Copy| {
        copy.ask(json!({"op": "online"}), "online");
        copy.sync();
    };
    copies[..3].iter_mut().for_each(come_back);
    // It is refused for its name until the node has noticed, and so is never saved.
    let more = Request::Post { name: "comments/b/b/admin".into(), body: "".into() };
    for node in &cluster.file.nodes {
        eventually("vic is refused", || {
            forge(&node.address, &token, &Layout::new(), &more).contains("at most 16 MiB")
        });
    }
    come_back(&mut copies[3]);
    copies[0].save(json!({"op": "unpost", "name": "comments/a/0/vic"}));
}

/// A known issue.
#[test]
#[should_panic(expected = "the layout is over its limit")]
fn a_modified_client_cannot_pass_the_total_for_comments() {
    let cluster = Cluster::start(&["--sites", "1", "--servers", "1"]);
    let (token, mut copy) = (add(&cluster, "vic", "viewer").1, cluster.copy("a"));
    let body = json!({"on": {"place": {"at_um": [0, 0]}}, "text": "x".repeat(32_000)}).to_string();
    let post = |key| json!({"op": "post", "name": format!("comments/a/{key}/admin"), "body": body});
    (0..521).for_each(|key| _ = copy.edit(post(key)));
    assert_eq!(copy.sync().ask(post(521), "refused")["reason"], "limit");
    let (address, request) = (
        cluster.node("a-1").address.clone(),
        Request::Post { name: "comments/b/b/vic".into(), body: body.into() },
    );
    let forging = std::thread::spawn(move || forge(&address, &token, &Layout::new(), &request));
    let is_saved = || threads(&cluster.path(), &["vic"]) != json!([]);
    eventually("the comment is refused or saved", || forging.is_finished() || is_saved());
    assert!(!is_saved(), "the layout is over its limit");
}

#[test]
fn a_mention_of_nobody_or_of_two_people_is_refused_and_quotes_choose_one() {
    let cluster = Cluster::start(&["--sites", "1", "--servers", "1"]);
    let [ann, berg] = ["ann", "Ann Berg"].map(|name| add(&cluster, name, "viewer").0);
    for (text, cause) in [("@anne too low?", "nobody called anne"), ("@ann berg too low?", "@\"Ann Berg\"")] {
        let said = crate::access::refusal(&cluster.path(), &["comment", "add", "--at", "0,0", text]);
        assert!(said.contains(cause), "{said}");
    }
    start(&cluster.path(), &["--at", "0,0", "@\"ann berg\" too low?"]);
    assert!(run(&berg, &["inbox"]).contains("too low?"));
    assert_eq!(run(&ann, &["inbox"]), "no open entries");
}
