//! A stranded copy may be the last to have colleagues' edits. Once the cluster is known to have lost those, all that the copy
//! shows goes into a file, and only then does it reload.

use std::path::{Path, PathBuf};
use std::pin::Pin;

use anyhow::Result;
use loft_client::{Client, Event};
use loft_formats::{ObjectWriter, event};
use loft_wire::revocation::may_be_another_cluster;

const MESSAGE: &str = "the cluster has lost edits that this copy showed. All that it showed is in a file, which may be \
    the last to have them. The copy goes on with the cluster's layout";

pub struct Rescue {
    pub dir: Option<PathBuf>,
    is_stranded: bool,
    /// While it is that, and online. An offline copy is served by no node, whatever the cluster has.
    wait: Option<Pin<Box<dyn Future<Output = ()>>>>,
    /// Whether the file is written, so that the copy may reload.
    pub is_done: bool,
}

/// What a session waits for.
pub enum News {
    Event(Event),
    /// The line that says where the file is.
    Rescued(ObjectWriter),
}

pub fn announce(path: &Path) -> ObjectWriter {
    eprintln!("loft: {MESSAGE}: see {}", path.display());
    event::plain("rescued", None).field("path", &path.to_string_lossy()).field("message", &MESSAGE)
}

/// Whether a connection has failed because a node's certificate is another authority's, as a restored cluster's is.
pub fn is_foreign_certificate(cause: &str) -> bool {
    cause.ends_with("invalid peer certificate: UnknownIssuer")
}

/// Puts a copy that has no folder in a file, if its refusal may come from another cluster, which lacks what it shows.
pub fn if_refused_by_another(client: &Client, refusal: &str) -> Option<String> {
    (may_be_another_cluster(refusal) || is_foreign_certificate(refusal)).then_some(())?;
    let complain = |error: &_| eprintln!("loft: `export` this copy, which is in no file: {error:#}");
    let path = client.rescue_unstored().inspect_err(complain).ok()??.to_string_lossy().into_owned();
    eprintln!(
        "loft: in case the cluster has been restored from a backup, all that this copy shows is in {path}"
    );
    Some(path)
}

impl Rescue {
    pub fn new(dir: Option<PathBuf>) -> Self {
        Self { dir, is_stranded: false, wait: None, is_done: false }
    }

    /// Every event must come here.
    pub fn hear(&mut self, client: &Client, event: &Event) {
        match event {
            Event::Stranded => self.is_stranded = true,
            Event::Connected { .. } => self.is_stranded = false,
            _ => return,
        }
        self.set_online(client, true);
    }

    /// Each time that the copy goes online, the wait begins again.
    pub fn set_online(&mut self, client: &Client, is_online: bool) {
        self.wait = (self.is_stranded && is_online).then(|| Box::pin(client.until_all_have_answered()) as _);
    }

    /// It can be cancelled.
    pub async fn next(&mut self, client: &mut Client) -> Result<News> {
        while let Some(wait) = &mut self.wait {
            tokio::select! {
                biased;
                event = client.next() => return event.map(News::Event),
                () = wait => {}
            }
            self.wait = None;
            match client.rescue(self.dir.as_deref()) {
                Ok(path) => {
                    self.is_done = true;
                    return Ok(News::Rescued(announce(&path)));
                }
                Err(error) => {
                    eprintln!("loft: this copy stays as it is until it is in a file: {error:#}");
                    self.hear(client, &Event::Stranded);
                }
            }
        }
        client.next().await.map(News::Event)
    }
}
