//! A cluster with certificates, made and started as on separate machines.

use std::fs;
use std::path::Path;

use futures_util::{SinkExt, StreamExt};
use loft_cluster::{ClusterFile, Tls};
use loft_link::{Authority, Certificate, Connector, certificate_path};
use loft_presence::{Guest, Hello, News, VERSION, presence_path};
use serde_json::json;
use tungstenite::Message;

use crate::door::http;
use crate::harness::{Copy, Process, assert_converged, eventually, failure_of, free_address, loft};

fn in_folder(dir: &Path, line: &str) -> std::process::Command {
    let mut command = loft();
    command.current_dir(dir).args(line.split(' '));
    command
}

fn run(dir: &Path, line: &str) {
    assert!(Process::start(&mut in_folder(dir, line)).wait(), "{line}");
}

/// What a node first says to a caller that claims to be the node `a-2`.
#[tokio::main(flavor = "current_thread")]
async fn pose(cluster: &ClusterFile, certificate: Option<&Path>) -> anyhow::Result<News> {
    let certificate = certificate.map(|path| Certificate::read(path, path)).transpose()?;
    let connector = Connector::showing(cluster, certificate.as_ref())?;
    let mut socket =
        connector.dial(&cluster.nodes[0].address, &presence_path("main"), Default::default()).await?;
    let hello =
        Hello { version: VERSION, secret: cluster.secret.clone(), guest: Guest::Server("a-2".into()) };
    socket.send(Message::text(loft_presence::encode(&hello))).await?;
    Ok(serde_json::from_str(socket.next().await.unwrap()?.to_text()?)?)
}

#[test]
fn nodes_know_each_other_by_certificate_and_log_no_secret() {
    let root = tempfile::tempdir().unwrap();
    let (dir, path) = (root.path(), root.path().join("cluster.json"));
    let [(one, _one), (_, two)] = [(); 2].map(|()| free_address());
    run(dir, &format!("init a={one} a=localhost:{}", two.first()));
    run(dir, "certificates");
    let serve = |name: &str| {
        let mut command =
            in_folder(dir, &format!("serve --cluster cluster.json --name {name} --dir {name} --new"));
        Process::start(
            command
                .env("LOFT_LOG", "trace")
                .stderr(fs::File::create(dir.join(format!("{name}.log"))).unwrap()),
        )
    };
    let nodes = ["a-1", "a-2"].map(serve);
    eventually("both serve", || {
        in_folder(dir, "status --cluster cluster.json").output().unwrap().status.success()
    });
    run(dir, "user add ann --role administrator --out ann.json");
    Copy::open(&dir.join("ann.json"), "a").save_box("A", 1);
    let (cluster, ann) =
        (ClusterFile::read(&path).unwrap(), ClusterFile::read(&dir.join("ann.json")).unwrap());
    assert!(
        ann.url.starts_with("https://") && http(&cluster.nodes[0].address, "/", &[]).contains("uses TLS")
    );

    let [first, second] = ["a-1", "a-2"].map(|name| certificate_path(&path, name));
    let refusal = |file, certificate| pose(file, certificate).unwrap().refused.unwrap_or_default();
    assert!(refusal(&ann, None).contains("a token does not make its holder a node"));
    assert!(refusal(&cluster, None).contains("did not show the certificate"));
    assert!(refusal(&cluster, Some(&first)).contains("did not show the certificate"));
    assert_eq!(refusal(&cluster, Some(&second)), "");

    let stranger = Authority::create(&dir.join("other/cluster.json"), &cluster.cluster).unwrap();
    assert!(pose(&cluster, Some(&stranger.issue("a-2", vec!["localhost".into()]).unwrap())).is_err());
    let trusting_another = ClusterFile { tls: Some(Tls::Authority(stranger.certificate)), ..cluster.clone() };
    assert!(pose(&trusting_another, None).unwrap_err().to_string().contains("certificate"));

    drop(nodes);
    let hex = |text: &str| text.bytes().map(|byte| format!("{byte:02x}")).collect::<String>();
    for log in ["a-1.log", "a-2.log"].map(|name| fs::read_to_string(dir.join(name)).unwrap()) {
        assert!(log.contains("listens on") && !log.contains("Payload") && !log.contains("payload"));
        for secret in [&cluster.secret, ann.secret.rsplit('.').next().unwrap()] {
            assert!(!log.contains(secret) && !log.contains(&hex(secret)));
        }
    }
    for key in [first, dir.join("certificates/authority.key")] {
        assert_eq!(std::os::unix::fs::MetadataExt::mode(&key.metadata().unwrap()) & 0o077, 0);
    }
    let wrong = "serve --cluster cluster.json --name a-1 --dir a-1 --certificate certificates/a-2.pem";
    assert!(failure_of(&mut in_folder(dir, wrong)).contains("it is the certificate of a-2"));
}

#[test]
fn a_running_client_gets_a_file_when_another_authoritys_cluster_takes_the_address() {
    let ([earlier, later], (address, _claim)) =
        ([(); 2].map(|()| tempfile::tempdir().unwrap()), free_address());
    let serve = |dir: &Path| {
        run(dir, &format!("init a={address}"));
        run(dir, "certificates");
        Process::start(&mut in_folder(dir, "serve --cluster cluster.json --name a-1 --dir a-1 --new"))
    };
    let (node, mut program) = (serve(earlier.path()), loft());
    program.current_dir(earlier.path());
    let mut running = Copy::open_as(program, &earlier.path().join("cluster.json"), "a", &[]);
    running.save_box("Lost", 1);
    drop(node);
    let _node = serve(later.path());
    let mut paths = std::iter::repeat_with(|| running.hear("not_saving")["path"].as_str().map(String::from));
    let rescued = fs::read_to_string(paths.find_map(|it| it).unwrap()).unwrap();
    assert!(rescued.contains(r#""shape":"Lost""#), "{rescued}");
}

#[test]
fn beyond_loopback_tls_is_on_unless_it_is_switched_off() {
    let root = tempfile::tempdir().unwrap();
    let dir = root.path();
    let tls_of = |name: &str| ClusterFile::read(&dir.join(name)).unwrap().tls;
    run(dir, "init --cluster on.json a=host0.invalid:7400");
    run(dir, "init --cluster off.json --no-tls a=host0.invalid:7400");
    run(dir, "init --cluster local.json a=127.0.0.1:7400");
    assert!(matches!(tls_of("on.json"), Some(Tls::Authority(_))));
    assert_eq!((tls_of("off.json"), tls_of("local.json")), (Some(Tls::Off), None));
    run(dir, "certificates --cluster on.json a-9=host9.invalid");
    assert!(dir.join("certificates/a-9.pem").exists());

    let open = "serve --cluster local.json --name a-1 --dir a-1 --listen 0.0.0.0:0";
    assert!(failure_of(&mut in_folder(dir, open)).contains("beyond loopback"));
    let on = ClusterFile::read(&dir.join("on.json")).unwrap();
    ClusterFile { tls: None, ..on }.write(&dir.join("bare.json")).unwrap();
    assert!(failure_of(&mut in_folder(dir, "export --cluster bare.json")).contains("beyond loopback"));
}

#[test]
fn edits_of_any_size_cross_between_sites_by_udp_and_again_after_a_restart() {
    edits_cross_by_udp("main", ["serve", "serve"]);
}

#[test]
fn a_layout_has_udp_behind_the_port_of_a_server_or_of_a_machine() {
    edits_cross_by_udp("hull", ["machine join", "serve"]);
}

#[test]
fn a_server_with_its_own_port_reaches_a_machines_child_by_udp() {
    edits_cross_by_udp("main", ["serve", "machine join"]);
}

fn edits_cross_by_udp(layout: &str, commands: [&str; 2]) {
    let (root, addresses) = (tempfile::tempdir().unwrap(), [(); 2].map(|()| free_address()));
    let (dir, path) = (root.path(), root.path().join("cluster.json"));
    run(dir, &format!("init a={} b={}", addresses[0].0, addresses[1].0));
    run(dir, "certificates");
    let serve = |name: &str, flag: &str| {
        let command = commands[usize::from(name == "b-1")];
        Process::start(&mut in_folder(
            dir,
            &format!("{command} --cluster cluster.json --name {name} --dir {name}{flag}"),
        ))
    };
    let (_first, mut second) = (serve("a-1", " --new"), Some(serve("b-1", " --new")));
    if layout != "main" {
        Copy::open(&path, "a").sync();
        run(dir, &format!("layout create {layout}"));
    }
    let open = |site| Copy::open_with(&path, site, &["--layout", layout]);
    let (cluster, mut near) =
        (ClusterFile { layout: layout.into(), ..ClusterFile::read(&path).unwrap() }, open("a"));
    let mut numbers = 0..;
    for size in [1, 300, 1] {
        eventually("an edit goes by UDP", || {
            let before = udp_bytes(&cluster);
            let create = |number: u32| json!({"op": "create", "shape": format!("S{number}"), "kind": "box"});
            near.save(json!({"op": "batch", "edits": numbers.by_ref().take(size as usize).map(create).collect::<Vec<_>>()}));
            udp_bytes(&cluster) > before + 10 * size
        });
        if size > 1 {
            drop(second.take());
            second = Some(serve("b-1", ""));
        }
    }
    assert_converged(&mut [near, open("b")]);
}

#[tokio::main(flavor = "current_thread")]
async fn udp_bytes(cluster: &ClusterFile) -> u64 {
    let connector = Connector::new(cluster).unwrap();
    let request = connector.at(&cluster.nodes[0].address).get("metrics");
    let page = request.send().await.unwrap().text().await.unwrap();
    page.lines().find_map(|line| line.strip_prefix("loft_sent_by_udp_bytes_total ")?.parse().ok()).unwrap()
}
