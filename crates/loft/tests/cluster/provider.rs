//! Sign-ins, while a mock of an OpenID Connect provider changes its mind.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::{Arc, Mutex, MutexGuard};

use axum::extract::State;
use axum::http::{HeaderMap, StatusCode};
use axum::routing::{get, post};
use axum::{Form, Json, Router};
use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use loft_link::reqwest::Url;
use openidconnect::PrivateSigningKey;
use openidconnect::core::{CoreHmacKey, CoreJwsSigningAlgorithm};
use serde_json::{Value, json};
use tokio::runtime::Runtime;

use crate::access::{self, add, connect, last_words, run};
use crate::harness::{Cluster, PATIENCE, eventually};

const CLIENT_SECRET: &str = "a-client-secret-of-thirty-two-bytes";
const ONE_SERVER: [&str; 4] = ["--sites", "1", "--servers", "1"];

#[derive(Default)]
struct Mind {
    issuer: String,
    disabled: BTreeSet<String>,
    /// How many refresh tokens each person has been given.
    given: BTreeMap<String, u64>,
    /// Whether it takes only a person's latest refresh token.
    rotates: bool,
    /// How many requests it has failed, while it is out of order.
    failures: Option<u64>,
    /// The status and error with which it answers a person's refresh token, and how often it has.
    errors: BTreeMap<String, (u16, &'static str, u64)>,
    /// Whether it gives `expires_in` as a text, and leaves `email_verified` to its broken userinfo route.
    is_sloppy: bool,
    /// How often its userinfo route has vouched for somebody.
    vouched: u64,
}

struct Provider {
    mind: Arc<Mutex<Mind>>,
    runtime: Runtime,
}

/// A code is a name, a space and the nonce. The names `brief` and `known` get no refresh token, and that of `blocked` is refused.
async fn token(
    State(mind): State<Arc<Mutex<Mind>>>,
    Form(form): Form<HashMap<String, String>>,
) -> (StatusCode, Json<Value>) {
    let (code, mut mind) = (form.get("code"), mind.lock().unwrap());
    let (name, rest) = code.or(form.get("refresh_token")).unwrap().split_once(' ').unwrap();
    if let Some(failures) = &mut mind.failures {
        *failures += 1;
        return (StatusCode::SERVICE_UNAVAILABLE, Json(json!({"error": "temporarily_unavailable"})));
    }
    let is_stale = code.is_none() && mind.rotates && rest != mind.given[name].to_string();
    if let Some((status, error, count)) = mind.errors.get_mut(name) {
        *count += 1;
        return (
            StatusCode::from_u16(*status).unwrap(),
            Json(if error.is_empty() { Value::Null } else { json!({"error": error}) }),
        );
    }
    if name == "blocked" && code.is_none() {
        return (StatusCode::FORBIDDEN, Json(json!({"error": "access_denied"})));
    }
    if is_stale || mind.disabled.contains(name) {
        return (StatusCode::BAD_REQUEST, Json(json!({"error": "invalid_grant"})));
    }
    let mut answer = json!({"access_token": "a", "token_type": "Bearer", "expires_in": 1});
    if mind.is_sloppy {
        answer["expires_in"] = "1".into();
    }
    if code.is_some() {
        let mut claims = json!({
            "iss": mind.issuer, "aud": "loft", "iat": 0, "exp": u32::MAX, "nonce": rest,
            "sub": name, "email": name, "email_verified": true,
        });
        if mind.is_sloppy {
            claims.as_object_mut().unwrap().remove("email_verified");
        }
        let parts = [json!({"alg": "HS256"}), claims];
        let text = parts.map(|part| BASE64_URL_SAFE_NO_PAD.encode(part.to_string())).join(".");
        let signature =
            CoreHmacKey::new(CLIENT_SECRET).sign(&CoreJwsSigningAlgorithm::HmacSha256, text.as_bytes());
        answer["id_token"] = format!("{text}.{}", BASE64_URL_SAFE_NO_PAD.encode(signature.unwrap())).into();
    }
    if name == "known" {
        (answer["access_token"], answer["expires_in"]) = (name.into(), 120.into());
    } else if name != "brief" {
        let given = mind.given.entry(name.into()).or_default();
        *given += 1;
        answer["refresh_token"] = format!("{name} {given}").into();
    }
    (StatusCode::OK, Json(answer))
}

/// It is broken for all but the person `known`.
async fn user_info(
    State(mind): State<Arc<Mutex<Mind>>>,
    headers: HeaderMap,
) -> Result<Json<Value>, StatusCode> {
    let mut mind = mind.lock().unwrap();
    if headers["authorization"] != "Bearer known" {
        return Err(StatusCode::NOT_FOUND);
    }
    if mind.disabled.contains("known") {
        return Err(StatusCode::UNAUTHORIZED);
    }
    mind.vouched += 1;
    Ok(Json(json!({"sub": "known"})))
}

impl Provider {
    fn of(cluster: &Cluster) -> Self {
        Self::with_page(cluster, "auth", &["openid", "offline_access"])
    }

    fn with_page(cluster: &Cluster, page: &str, scopes: &[&str]) -> Self {
        let runtime = Runtime::new().unwrap();
        let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
        let issuer = format!("http://{}", listener.local_addr().unwrap());
        let metadata = json!({
            "issuer": issuer,
            "authorization_endpoint": format!("{issuer}/{page}"),
            "token_endpoint": format!("{issuer}/token"),
            "jwks_uri": format!("{issuer}/keys"),
            "userinfo_endpoint": format!("{issuer}/info"),
            "scopes_supported": scopes,
            "response_types_supported": ["code"],
            "subject_types_supported": ["public"],
            "id_token_signing_alg_values_supported": ["HS256"],
        });
        let mind = Arc::new(Mutex::new(Mind { issuer: issuer.clone(), ..Mind::default() }));
        let router = Router::new()
            .route("/.well-known/openid-configuration", get(Json(metadata)))
            .route("/keys", get(Json(json!({"keys": []}))))
            .route("/info", get(user_info))
            .route("/token", post(token));
        runtime.spawn(axum::serve(listener, router.with_state(mind.clone())).into_future());
        let provider = Self { mind, runtime };
        provider.set(cluster, "12h");
        provider
    }

    fn set(&self, cluster: &Cluster, expires: &str) {
        self.set_as(cluster, "loft", expires);
    }

    fn set_as(&self, cluster: &Cluster, client_id: &str, expires: &str) {
        let issuer = self.mind().issuer.clone();
        let secret = cluster.dir().join("client-secret");
        std::fs::write(&secret, CLIENT_SECRET).unwrap();
        let options =
            ["--client-id", client_id, "--expires", expires, "--new-users", "viewer", "--client-secret-file"];
        run(
            &cluster.path(),
            &[&["user", "provider", &issuer], &options[..], &[secret.to_str().unwrap()]].concat(),
        );
    }

    fn mind(&self) -> MutexGuard<'_, Mind> {
        self.mind.lock().unwrap()
    }

    fn sign_in(&self, address: &str, name: &str) -> String {
        let client = loft_link::outside_client(true, PATIENCE).unwrap();
        let step = async |step: &str, body: Value| {
            let answer = client.post(format!("http://{address}/layouts/main/sign-in/{step}")).json(&body);
            answer.send().await.ok()?.error_for_status().ok()?.json::<Value>().await.ok()
        };
        let (redirect, mut token) = ("http://127.0.0.1/", None);
        let both_steps = async || {
            let begun = step("begin", json!({"redirect": redirect})).await?;
            let url = Url::parse(begun["url"].as_str().unwrap()).unwrap();
            let query: HashMap<_, _> = url.query_pairs().collect();
            assert!(query["scope"].contains("offline_access") && query["prompt"] == "consent");
            let code = format!("{name} {}", query["nonce"]);
            step("finish", json!({"redirect": redirect, "code": code, "verifier": begun["verifier"]})).await
        };
        eventually("the person has signed in", || {
            token = self.runtime.block_on(both_steps());
            token.is_some()
        });
        token.unwrap()["token"].as_str().unwrap().into()
    }
}

fn works(address: &str, token: &str) -> bool {
    access::get(address, "nodes", token).starts_with("HTTP/1.1 200")
}

fn is_ended(address: &str, token: &str) -> bool {
    access::get(address, "nodes", token).contains("the provider has ended the sign-in")
}

#[test]
fn the_sign_ins_of_somebody_who_is_disabled_at_the_provider_end_and_nothing_else_does() {
    let cluster = Cluster::start(&ONE_SERVER);
    let (provider, address) = (Provider::of(&cluster), &cluster.node("a-1").address);
    let (_, scripts) = add(&cluster, "kari", "editor");
    run(&cluster.path(), &["user", "link", "kari", "kari"]);
    let [earlier, kari, ola] = ["kari", "kari", "ola"].map(|name| provider.sign_in(address, name));
    let socket = connect(address, &kari, loft_wire::Author::of_secret(&kari).writer(1)).unwrap();
    provider.mind().disabled.insert("kari".into());
    assert_eq!(last_words(socket), "the provider has ended the sign-in");
    assert!(is_ended(address, &earlier) && works(address, &ola) && works(address, &scripts));

    provider.mind().disabled.clear();
    assert!(works(address, &provider.sign_in(address, "kari")) && is_ended(address, &kari));
}

#[test]
fn a_sign_in_after_one_that_was_ended_lasts_as_long_as_sign_ins_now_do() {
    let cluster = Cluster::start(&ONE_SERVER);
    let (provider, address) = (Provider::of(&cluster), &cluster.node("a-1").address);
    let expires_s = |token: &str| loft_wire::Claims::read(token).unwrap().0.expires_s;
    let mut tokens = vec![provider.sign_in(address, "kari")];
    for expires in ["2h", "1h"] {
        provider.mind().disabled.insert("kari".into());
        eventually("all have ended", || tokens.iter().all(|token| is_ended(address, token)));
        provider.mind().disabled.clear();
        provider.set(&cluster, expires);
        let new = provider.sign_in(address, "kari");
        assert!(expires_s(&new) < expires_s(tokens.last().unwrap()), "it lasts the old time");
        assert!(works(address, &new) && tokens.iter().all(|token| is_ended(address, token)));
        tokens.push(new);
    }
    run(&cluster.path(), &["token", "revoke", "--user", "kari"]);
    assert!(tokens.iter().all(|token| access::get(address, "nodes", token).contains("revoked")));
    assert!(works(address, &provider.sign_in(address, "kari")));
}

#[test]
fn a_sign_in_outlasts_its_refresh_tokens_and_a_provider_that_is_out_of_order() {
    let cluster = Cluster::start(&ONE_SERVER);
    let (provider, address) = (Provider::of(&cluster), &cluster.node("a-1").address);
    provider.mind().rotates = true;
    let kari = provider.sign_in(address, "kari");
    eventually("it has been renewed", || provider.mind().given["kari"] > 2);
    provider.mind().failures = Some(0);
    eventually("the provider has failed", || provider.mind().failures > Some(0));
    provider.mind().failures = None;
    let given = provider.mind().given["kari"];
    eventually("it has been renewed again", || provider.mind().given["kari"] > given);
    assert!(works(address, &kari));

    let backup = cluster.dir().join("backup");
    run(&cluster.path(), &["backup", "create", backup.to_str().unwrap()]);
    let records = loft_release::backup::Backup::open(&backup).unwrap().manifest.register;
    assert!(records.iter().all(|(key, _)| !key.starts_with(loft_access::Grant::PREFIX)));
    assert!(records.iter().all(|(_, value)| !String::from_utf8_lossy(value).contains(CLIENT_SECRET)));
}

#[test]
fn a_sign_in_at_a_site_that_is_cut_off_is_checked_after_a_restart_once_the_link_is_back() {
    let mut cluster = Cluster::start(&["--sites", "3", "--servers", "1", "--allow-faults"]);
    let (provider, address) = (Provider::of(&cluster), &cluster.node("c-1").address.clone());
    run(&cluster.path(), &["user", "add", "kari", "--role", "editor"]);
    run(&cluster.path(), &["user", "link", "kari", "kari"]);
    add(&cluster, "later", "viewer");
    cluster.cut(&[("a", "c"), ("c", "a"), ("b", "c"), ("c", "b")]);
    eventually("the site has no arbiter", || cluster.status_of("c-1")["server"]["arbiter"].is_null());
    let kari = provider.sign_in(address, "kari");
    provider.mind().disabled.insert("kari".into());
    cluster.kill("c-1");
    cluster.restart("c-1");
    cluster.cut(&[]);
    cluster.wait_until_healthy();
    for node in &cluster.file.nodes {
        eventually("the sign-in has ended", || is_ended(&node.address, &kari));
    }
}

#[test]
fn another_client_id_or_issuer_or_none_ends_every_sign_in_and_no_other_token() {
    let cluster = Cluster::start(&ONE_SERVER);
    let (provider, address) = (Provider::of(&cluster), &cluster.node("a-1").address);
    let (_, scripts) = add(&cluster, "ola", "editor");
    let changes: [&dyn Fn(); 3] =
        [&|| provider.set_as(&cluster, "loft-2", "12h"), &|| _ = Provider::of(&cluster), &|| {
            _ = run(&cluster.path(), &["user", "provider", "--remove"])
        }];
    for (change, others) in changes.into_iter().zip([40, 0, 0]) {
        let names = (0..others).map(|it| format!("person{it}")).chain(["kari".into(), "known".into()]);
        let tokens = Vec::from_iter(names.map(|name: String| provider.sign_in(address, &name)));
        provider.set(&cluster, "11h");
        assert!(tokens.iter().all(|it| works(address, it)));
        change();
        eventually("all have ended", || tokens.iter().all(|it| is_ended(address, it)));
        provider.set(&cluster, "12h");
        assert!(works(address, &scripts) && tokens.iter().all(|it| is_ended(address, it)));
    }
}

/// A known issue. The provider says of a token that it has replaced just what it says of a disabled person's.
#[test]
#[should_panic(expected = "a lost answer has ended the sign-in")]
fn a_sign_in_outlasts_a_new_refresh_token_that_never_arrives() {
    let cluster = Cluster::start(&ONE_SERVER);
    let (provider, address) = (Provider::of(&cluster), &cluster.node("a-1").address);
    provider.mind().rotates = true;
    let kari = provider.sign_in(address, "kari");
    let lost = *provider.mind().given.entry("kari".into()).and_modify(|given| *given += 1).or_default();
    eventually("the provider has been asked", || {
        is_ended(address, &kari) || provider.mind().given["kari"] > lost
    });
    assert!(works(address, &kari), "a lost answer has ended the sign-in");
}

#[test]
fn with_no_refresh_token_the_provider_is_asked_with_the_access_token() {
    let cluster = Cluster::start(&ONE_SERVER);
    let (provider, address) = (Provider::of(&cluster), &cluster.node("a-1").address);
    let known = provider.sign_in(address, "known");
    let now_s = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs();
    assert!(loft_wire::Claims::read(&known).unwrap().0.expires_s < now_s + 120, "it outlasts that token");
    eventually("it has been asked again", || provider.mind().vouched > 1);
    assert!(works(address, &known));
    provider.mind().disabled.insert("known".into());
    eventually("the sign-in has ended", || is_ended(address, &known));
}

#[test]
fn a_sign_in_that_came_with_no_refresh_token_ends_too() {
    let cluster = Cluster::start(&ONE_SERVER);
    let (provider, address) = (Provider::of(&cluster), &cluster.node("a-1").address);
    let [brief, kari] = ["brief", "kari"].map(|name| provider.sign_in(address, name));
    provider.mind().disabled.extend(["brief".into(), "kari".into()]);
    eventually("the other's sign-in has ended", || is_ended(address, &kari));
    assert!(!works(address, &brief), "the sign-in outlasts the provider's word");
}

/// The address of the provider's page.
async fn begin(cluster: &Cluster) -> String {
    let request = loft_link::Connector::new(&cluster.file)
        .unwrap()
        .at(&cluster.node("a-1").address)
        .post("sign-in/begin");
    let answer = request.json(&json!({"redirect": "http://127.0.0.1/"})).send().await.unwrap();
    answer.error_for_status().unwrap().json::<Value>().await.unwrap()["url"].as_str().unwrap().into()
}

#[test]
fn entra_is_asked_for_a_refresh_token_without_a_prompt_for_consent() {
    let cluster = Cluster::start(&ONE_SERVER);
    let provider =
        Provider::with_page(&cluster, "tenant/oauth2/v2.0/authorize", &["openid", "offline_access"]);
    let url = provider.runtime.block_on(begin(&cluster));
    assert!(url.contains("offline_access") && !url.contains("prompt="), "{url}");
}

#[test]
fn keycloak_is_not_asked_for_offline_access() {
    let cluster = Cluster::start(&ONE_SERVER);
    let page = "realms/yard/protocol/openid-connect/auth";
    let provider = Provider::with_page(&cluster, page, &["openid", "offline_access"]);
    let url = provider.runtime.block_on(begin(&cluster));
    assert!(!url.contains("offline") && !url.contains("prompt="), "{url}");
}

#[test]
fn google_is_asked_for_a_refresh_token_at_every_sign_in_and_entras_older_route_for_no_consent() {
    let cluster = Cluster::start(&ONE_SERVER);
    for (page, asks_consent) in [("o/oauth2/v2/auth", true), ("tenant/oauth2/authorize", false)] {
        let provider = Provider::with_page(&cluster, page, &["openid", "email", "profile"]);
        let url = provider.runtime.block_on(begin(&cluster));
        assert!(url.contains("access_type=offline") && !url.contains("offline_access"), "{url}");
        assert_eq!(url.contains("prompt=consent"), asks_consent, "{url}");
    }
}

#[test]
fn any_refusal_of_a_person_ends_the_sign_in_and_no_other_error_does() {
    let cluster = Cluster::start(&ONE_SERVER);
    let (provider, address) = (Provider::of(&cluster), &cluster.node("a-1").address);
    let answer_with = |(status, error): (u16, &'static str)| {
        let name = format!("{status}-{error}");
        let token = provider.sign_in(address, &name);
        provider.mind().errors.insert(name, (status, error, 0));
        token
    };
    let others = [(401, "invalid_client"), (500, "server_error"), (429, "busy"), (502, "no_upstream")];
    let googles = [(500, "internal_failure"), (401, "deleted_client")];
    let others = Vec::from_iter(others.into_iter().chain(googles).map(answer_with));
    // The first two are Dex's: for a token that it has dropped, and for a person whom its directory has.
    let refusals = [
        (400, "invalid_request"),
        (500, "invalid_request"),
        (400, "interaction_required"),
        (401, "barred"),
        (401, ""),
    ];
    for token in refusals.map(answer_with) {
        eventually("the sign-in has ended", || is_ended(address, &token));
    }
    let asked_again = || provider.mind().errors.values().filter(|(.., count)| *count > 1).count();
    eventually("it is asked about the others again", || asked_again() == others.len());
    assert!(others.iter().all(|token| works(address, token)));
}

#[test]
fn a_linked_user_signs_in_and_is_checked_though_userinfo_fails_and_the_lifetime_is_a_text() {
    let cluster = Cluster::start(&ONE_SERVER);
    let (provider, address) = (Provider::of(&cluster), &cluster.node("a-1").address);
    add(&cluster, "kari", "editor");
    run(&cluster.path(), &["user", "link", "kari", "kari"]);
    provider.mind().is_sloppy = true;
    let kari = provider.sign_in(address, "kari");
    eventually("it has been renewed", || provider.mind().given["kari"] > 2);
    assert!(works(address, &kari));
}

#[test]
fn a_whole_office_can_begin_to_sign_in_at_once() {
    let cluster = Cluster::start(&ONE_SERVER);
    let provider = Provider::of(&cluster);
    let urls = provider.runtime.block_on(futures_util::future::join_all((0..100).map(|_| begin(&cluster))));
    assert_eq!(BTreeSet::from_iter(urls).len(), 100);
}
