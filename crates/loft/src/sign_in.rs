//! `loft sign-in`: renewing the token in a user's cluster file, through the provider and a browser.

use std::collections::HashMap;
use std::io::{Write, stdout};
use std::net::Ipv4Addr;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use axum::Router;
use axum::extract::Query;
use axum::routing::get;
use loft_access::{Author, Begin, Begun, Finish, NewToken};
use loft_cluster::ClusterFile;
use loft_link::Connector;
use tokio::net::TcpListener;
use tokio::sync::mpsc;

use crate::access::ANSWER_TIMEOUT;
use crate::token::{date, with_token};

pub const DEFAULT_PORT: u16 = 7399;
const PATIENCE: Duration = Duration::from_secs(600);

/// Sign in through the cluster's provider, and put the new token in your cluster file
#[derive(clap::Args)]
pub struct Args {
    /// Your own cluster file. Its token may have expired
    #[arg(long, value_name = "FILE", default_value = "cluster.json")]
    cluster: PathBuf,
    /// At your first sign-in, the link that an administrator sent you
    #[arg(long, value_name = "LINK")]
    invitation: Option<String>,
    /// The port on this machine that the browser comes back to
    #[arg(long, default_value_t = DEFAULT_PORT)]
    port: u16,
}

pub fn redirect(port: u16) -> String {
    format!("http://{}:{port}/", Ipv4Addr::LOCALHOST)
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(Args { cluster: path, invitation, port }: Args) -> Result<ExitCode> {
    let cluster = ClusterFile::read(&path)?;
    ensure!(
        cluster.secret.is_empty() || Author::of_secret(&cluster.secret) != Author::SECRET,
        "{} holds the cluster's secret, which a token would replace; use a user's file",
        path.display()
    );
    let link = Connector::new(&cluster)?;
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, port)).await;
    let listener = listener.with_context(|| format!("cannot listen on port {port}"))?;
    let begin = Begin { redirect: redirect(port) };
    let begun =
        link.call(None, |node| node.post("sign-in/begin").json(&begin).timeout(ANSWER_TIMEOUT)).await?;
    let Begun { url, state, verifier } = begun.json().await?;
    eprintln!("Open this in a browser on this machine:");
    writeln!(stdout(), "{url}")?;

    let (tell, mut told) = mpsc::channel(1);
    let back = async move |Query(answer): Query<HashMap<String, String>>| {
        let is_ours = answer.get("state") == Some(&state) && tell.try_send(answer).is_ok();
        if is_ours { "You can go back to the terminal." } else { "This is not the sign-in that Loft began." }
    };
    tokio::spawn(axum::serve(listener, Router::new().route("/", get(back))).into_future());
    let answer = tokio::time::timeout(PATIENCE, told.recv()).await.ok().flatten();
    let mut answer = answer.context("the browser did not come back")?;
    let code = answer
        .remove("code")
        .with_context(|| format!("the provider refused: {:?}", answer.get("error").map_or("", |it| it)))?;
    let invitation = invitation.and_then(|link| Some(link.trim().rsplit('=').next()?.to_owned()));
    let finish = Finish { redirect: begin.redirect, code, verifier, invitation };
    let made =
        link.call(None, |node| node.post("sign-in/finish").json(&finish).timeout(ANSWER_TIMEOUT)).await?;
    let NewToken { token, expires_s, .. } = made.json().await?;
    with_token(&cluster, token).write(&path)?;
    eprintln!("Signed in until {}.", date(expires_s));
    Ok(ExitCode::SUCCESS)
}
