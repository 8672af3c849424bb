//! Requests to one node's HTTP API.

use loft_cluster::ClusterFile;
use loft_link::Connector;
use serde_json::Value;

use super::{Cluster, PATIENCE};

pub struct Api {
    pub address: String,
    /// Requests carry its secret.
    pub file: ClusterFile,
}

impl Api {
    pub fn at(cluster: &Cluster, node: &str) -> Self {
        Self { address: cluster.node(node).address.clone(), file: cluster.file.clone() }
    }

    /// The status and the text of the answer.
    pub fn text(&self, path: &str, body: Option<String>) -> (u16, String) {
        let method = if body.is_some() { "post" } else { "get" };
        let (status, text) = self.as_the_editor(path, body);
        super::description::check(method, path, status, &text);
        (status, text)
    }

    /// The same, for a request that may have what is no part of the API.
    #[tokio::main(flavor = "current_thread")]
    pub async fn as_the_editor(&self, path: &str, body: Option<String>) -> (u16, String) {
        let connector = Connector::new(&self.file).unwrap();
        let node = connector.at(&self.address);
        let request = body.map_or_else(|| node.get(path), |body| node.post(path).body(body));
        let answer = request.timeout(PATIENCE).send().await.unwrap();
        (answer.status().as_u16(), answer.text().await.unwrap())
    }

    #[tokio::main(flavor = "current_thread")]
    pub async fn bytes(&self, path: &str) -> Vec<u8> {
        let answer =
            Connector::new(&self.file).unwrap().at(&self.address).get(path).timeout(PATIENCE).send().await;
        answer.unwrap().bytes().await.unwrap().into()
    }

    #[track_caller]
    pub fn expect(&self, status: u16, path: &str, body: Option<&Value>) -> Value {
        let (found, text) = self.text(path, body.map(Value::to_string));
        assert_eq!(found, status, "{path}: {text}");
        serde_json::from_str(&text).unwrap()
    }

    #[track_caller]
    pub fn get(&self, path: &str) -> Value {
        self.expect(200, path, None)
    }

    #[track_caller]
    pub fn post(&self, path: &str, body: &Value) -> Value {
        self.expect(200, path, Some(body))
    }

    /// Drafts and saves an edit, and returns its id.
    #[track_caller]
    pub fn edit(&self, edit: Value) -> String {
        self.post("edits", &self.post("drafts", &edit))["edit"].as_str().unwrap().into()
    }
}
