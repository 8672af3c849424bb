//! What Prometheus is told of a cluster with several layouts.

use std::path::Path;

use loft_cluster::ClusterFile;
use loft_link::Connector;
use loft_link::reqwest::Method;
use serde_json::Value;

use super::{copy, run};
use crate::harness::{Cluster, eventually};

#[tokio::main(flavor = "current_thread")]
pub async fn get(file: &Path, address: &str, path: &str) -> String {
    let file = ClusterFile::read(file).unwrap();
    let request = Connector::new(&file).unwrap().bare_request(Method::GET, address, path);
    request.bearer_auth(&file.secret).send().await.unwrap().text().await.unwrap()
}

#[test]
fn prometheus_finds_the_servers_and_dead_machines_of_the_layouts_that_its_user_may_see() {
    let mut cluster = Cluster::start(&["--sites", "1"]);
    let (file, address) = (&cluster.path(), &cluster.file.nodes[0].address.clone());
    run(file, "machine replace-after 6s");
    run(file, "layout create hull");
    run(file, "user add kari --role viewer --out kari.json");
    let (_open, kari) = (copy(file, "hull", "a"), &file.with_file_name("kari.json"));
    let targets =
        |file| serde_json::from_str::<Vec<Value>>(&get(file, address, "/targets")).unwrap_or_default();
    let mut found = Vec::new();
    eventually("both layouts' servers are listed", || {
        found = targets(file);
        found.len() == 6
    });
    for target in found {
        let [address, path] =
            [&target["targets"][0], &target["labels"]["__metrics_path__"]].map(|it| it.as_str().unwrap());
        eventually("each can be scraped", || get(file, address, path).contains("loft_serving 1"));
    }
    eventually("a user is shown her own layout's", || targets(kari).len() == 3);

    cluster.kill("a-3");
    let silent = |layout| format!("loft_layout_silent_machines{{layout=\"{layout}\"}} 1");
    eventually("the dead machine is counted", || {
        get(file, address, "/machines/metrics").contains(&silent("hull"))
    });
    eventually("for her too", || {
        let page = get(kari, address, "/machines/metrics");
        assert!(!page.contains("hull"), "{page}");
        page.contains(&silent("main")) && page.contains("loft_machine_reports{machine=\"a-3\",site=\"a\"} 0")
    });
}
