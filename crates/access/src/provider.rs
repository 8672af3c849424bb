//! Signing in through an OpenID Connect provider: the authorization code flow, with PKCE.
//!
//! A node remembers nothing between the two steps, so any node can take either. The caller keeps the state and
//! the verifier, and the nonce is a hash of the verifier, which ties the ID token to whoever began.

use std::pin::Pin;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use loft_link::reqwest::{self, StatusCode, Url};
use loft_link::warn_sparingly;
use loft_wire::Role;
use openidconnect::core::{
    CoreAuthPrompt, CoreAuthenticationFlow, CoreClient, CoreClientAuthMethod, CoreGenderClaim,
    CoreProviderMetadata, CoreTokenResponse, CoreUserInfoClaims,
};
use openidconnect::{
    AsyncHttpClient, AuthType, AuthorizationCode, ClientId, ClientSecret, CsrfToken, EndpointMaybeSet,
    EndpointNotSet, EndpointSet, HttpRequest, HttpResponse, IssuerUrl, Nonce, OAuth2TokenResponse,
    PkceCodeChallenge, PkceCodeVerifier, RedirectUrl, RefreshToken, RequestTokenError, Scope, TokenResponse,
};
use serde::{Deserialize, Serialize};

use crate::link::{Identity, Subject};
use crate::{Grant, Renewal};

const ANSWER_TIMEOUT: Duration = Duration::from_secs(10);
/// Nobody waits for a renewal, and its answer may hold the only refresh token that still works.
const RENEWAL_TIMEOUT: Duration = Duration::from_secs(60);
/// Errors that say nothing of a person: the provider is out of order or busy, or does not know Loft. Any other is a refusal,
/// since providers have many words for that.
const IMPERSONAL_ERRORS: [&str; 7] = [
    "temporarily_unavailable",
    "server_error",
    "unknown_error",
    "slow_down",
    "too_many_requests",
    "invalid_client",
    "unauthorized_client",
];

type Client = CoreClient<
    EndpointSet,
    EndpointNotSet,
    EndpointNotSet,
    EndpointNotSet,
    EndpointMaybeSet,
    EndpointMaybeSet,
>;

/// Where people sign in, and what they then get.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Provider {
    /// Its URL, exactly as its ID tokens state it.
    pub issuer: String,
    /// What it knows Loft by.
    pub client_id: String,
    /// If it gave Loft one.
    pub client_secret: Option<String>,
    /// Whether a user's name is the claim `preferred_username`, and not `email`.
    pub by_username: bool,
    /// The role of somebody who is not a user yet. Without one, only users can sign in.
    pub new_users: Option<Role>,
    /// How long a sign-in lasts.
    pub lifetime_s: u64,
}

/// A request to begin signing in.
#[derive(Serialize, Deserialize)]
pub struct Begin {
    /// Where the provider should send the browser back to. The provider must know it.
    pub redirect: String,
}

/// What the caller needs in order to sign in.
#[derive(Serialize, Deserialize)]
pub struct Begun {
    /// The provider's page.
    pub url: String,
    /// The browser must come back with this.
    pub state: String,
    /// Kept for [`Finish`].
    pub verifier: String,
}

/// A request for a token, once the browser is back.
#[derive(Serialize, Deserialize)]
pub struct Finish {
    /// As it was at the beginning.
    pub redirect: String,
    /// What the browser came back with.
    pub code: String,
    /// From [`Begun`].
    pub verifier: String,
    /// The code of an invitation, at a first sign-in.
    #[serde(default)]
    pub invitation: Option<String>,
}

impl Provider {
    /// Checks the settings, and that the provider answers.
    pub async fn check(&self) -> Result<()> {
        ensure!(
            (1..=crate::change::MAX_LIFETIME_S).contains(&self.lifetime_s),
            "a sign-in lasts from a second to ten years"
        );
        self.discover(ANSWER_TIMEOUT).await.map(drop)
    }

    /// The first step.
    pub async fn begin(&self, Begin { redirect }: Begin) -> Result<Begun> {
        let (client, _, offline) = self.discover(ANSWER_TIMEOUT).await?;
        let client = client.set_redirect_uri(RedirectUrl::new(redirect)?);
        let (challenge, verifier) = PkceCodeChallenge::new_random_sha256();
        let nonce = nonce_of(verifier.secret());
        let mut request = client
            .authorize_url(CoreAuthenticationFlow::AuthorizationCode, CsrfToken::new_random, || nonce)
            .add_scope(Scope::new("profile".into()))
            .add_scopes((!self.by_username).then(|| Scope::new("email".into())))
            .set_pkce_challenge(challenge);
        if needs_consent_prompt(client.auth_uri().url(), offline.is_some()) {
            request = request.add_prompt(CoreAuthPrompt::Consent);
        }
        request = match offline {
            Some(offline) => request.add_scope(offline),
            // Google's way. Others must ignore a parameter that they do not know.
            None => request.add_extra_param("access_type", "offline"),
        };
        let (url, state, _) = request.url();
        Ok(Begun { url: url.into(), state: state.into_secret(), verifier: verifier.into_secret() })
    }

    /// The second step. Returns who has signed in, and the means to ask again if the provider gives any.
    pub async fn finish(
        &self,
        Finish { redirect, code, verifier, invitation }: Finish,
    ) -> Result<(Identity, Option<Renewal>)> {
        let (client, http, _) = self.discover(ANSWER_TIMEOUT).await?;
        let (client, nonce) = (client.set_redirect_uri(RedirectUrl::new(redirect)?), nonce_of(&verifier));
        let exchange = client.exchange_code(AuthorizationCode::new(code))?;
        let answer = exchange.set_pkce_verifier(PkceCodeVerifier::new(verifier)).request_async(&http).await;
        let answer = answer.context("the provider did not accept the sign-in")?;
        let id_token = answer.id_token().context("the provider sent no ID token")?;
        let claims =
            id_token.claims(&client.id_token_verifier(), &nonce).context("the ID token is no good")?;
        let mut name = self.name_in(claims.preferred_username(), claims.email(), claims.email_verified());
        let is_final = name.is_some() && (self.by_username || claims.email_verified() == Some(true));
        if !is_final
            && claims.email_verified() != Some(false)
            && let Ok(request) =
                client.user_info(answer.access_token().clone(), Some(claims.subject().clone()))
        {
            // Only a new user needs a name, so the others sign in without this answer.
            let info = request.request_async::<_, _, CoreGenderClaim>(&http).await.inspect_err(|error| {
                warn_sparingly(format_args!("the provider does not say who has signed in: {error}"));
            });
            name = info.ok().and_then(|info: CoreUserInfoClaims| {
                let username = info.preferred_username().or(claims.preferred_username());
                self.name_in(username, info.email().or(claims.email()), info.email_verified())
            });
        }
        if answer.refresh_token().is_none() {
            warn_sparingly(format_args!(
                "the provider gave no refresh token, so whoever it disables stays signed in until that sign-in expires"
            ));
        }
        let subject = Subject { issuer: self.issuer.clone(), sub: claims.subject().to_string() };
        Ok((
            Identity { subject, name, invitation },
            answer.refresh_token().map(|token| renewal(&answer, token)),
        ))
    }

    /// Asks whether a grant's user may still be signed in. `None` is a no, and an error is no answer.
    pub async fn renew(&self, grant: &Grant) -> Result<Option<Renewal>> {
        let (client, http, _) = self.discover(RENEWAL_TIMEOUT).await?;
        let token = RefreshToken::new(grant.token.clone());
        match client.exchange_refresh_token(&token)?.request_async(&http).await {
            Ok(answer) => Ok(Some(renewal(&answer, answer.refresh_token().unwrap_or(&token)))),
            Err(RequestTokenError::ServerResponse(refusal))
                if !IMPERSONAL_ERRORS.contains(&refusal.error().as_ref()) =>
            {
                Ok(None)
            }
            Err(error) => Err(error).context("the provider did not renew it"),
        }
    }

    fn name_in(
        &self,
        username: Option<&openidconnect::EndUserUsername>,
        email: Option<&openidconnect::EndUserEmail>,
        is_verified: Option<bool>,
    ) -> Option<String> {
        let username = username.map(|name| name.to_string());
        match self.by_username {
            true => username,
            false => email.map(|email| email.to_string()).or(username).filter(|_| is_verified != Some(false)),
        }
    }

    /// Asks afresh each time, so new signing keys need no cache to expire. Also gives the scope for a refresh token, if
    /// the provider has one.
    async fn discover(&self, timeout: Duration) -> Result<(Client, Http, Option<Scope>)> {
        let issuer = IssuerUrl::new(self.issuer.clone()).context("the issuer is not a URL")?;
        let http = Http(loft_link::outside_client(is_local(issuer.url()), timeout)?);
        ensure!(
            issuer.url().scheme() == "https" || is_local(issuer.url()),
            "the issuer must be an https:// URL"
        );
        let metadata = CoreProviderMetadata::discover_async(issuer, &http).await;
        let metadata = metadata.with_context(|| format!("cannot use the provider {}", self.issuer))?;
        let (id, secret) =
            (ClientId::new(self.client_id.clone()), self.client_secret.clone().map(ClientSecret::new));
        let auth_type = auth_type(&metadata);
        let mut scopes = metadata.scopes_supported().into_iter().flatten();
        let offline = scopes.find(|scope| scope.as_str() == "offline_access").cloned();
        Ok((CoreClient::from_provider_metadata(metadata, id, secret).set_auth_type(auth_type), http, offline))
    }
}

/// How the library calls the provider.
struct Http(reqwest::Client);

impl<'a> AsyncHttpClient<'a> for Http {
    type Error = reqwest::Error;
    type Future = Pin<Box<dyn Future<Output = reqwest::Result<HttpResponse>> + Send + 'a>>;

    fn call(&'a self, request: HttpRequest) -> Self::Future {
        Box::pin(async move {
            let answer = self.0.execute(request.try_into()?).await?;
            // Such an answer may come from a gateway, so its words are not the provider's.
            if answer.status() == StatusCode::TOO_MANY_REQUESTS || answer.status() >= StatusCode::BAD_GATEWAY
            {
                answer.error_for_status_ref()?;
            }
            let mut whole = HttpResponse::default();
            (*whole.status_mut(), *whole.headers_mut()) = (answer.status(), answer.headers().clone());
            *whole.body_mut() = answer.bytes().await?.into();
            if let Some(body) = with_lifetime_as_number(whole.body()) {
                *whole.body_mut() = body;
            }
            Ok(whole)
        })
    }
}

/// The library takes `expires_in` only as a number, and some providers send a text.
fn with_lifetime_as_number(body: &[u8]) -> Option<Vec<u8>> {
    let mut answer: serde_json::Value = serde_json::from_slice(body).ok()?;
    let lifetime = answer.get_mut("expires_in")?;
    *lifetime = lifetime.as_str()?.parse::<u64>().ok().into();
    serde_json::to_vec(&answer).ok()
}

fn renewal(answer: &CoreTokenResponse, token: &RefreshToken) -> Renewal {
    Renewal { token: token.secret().clone(), holds_s: answer.expires_in().map(|it| it.as_secs()) }
}

/// How the provider takes the client's secret. The library would use a header whatever the provider says.
fn auth_type(metadata: &CoreProviderMetadata) -> AuthType {
    let takes =
        |method| metadata.token_endpoint_auth_methods_supported().is_some_and(|all| all.contains(&method));
    match takes(CoreClientAuthMethod::ClientSecretPost) && !takes(CoreClientAuthMethod::ClientSecretBasic) {
        true => AuthType::RequestBody,
        false => AuthType::BasicAuth,
    }
}

/// Without that prompt, the standard has a provider give no refresh token, and Google gives only the first. Microsoft Entra,
/// which has these paths in each of its clouds, gives one anyway, and with the prompt turns away all who may not consent for
/// themselves.
fn needs_consent_prompt(endpoint: &Url, has_offline_scope: bool) -> bool {
    !endpoint.path().ends_with(if has_offline_scope { "/oauth2/v2.0/authorize" } else { "/oauth2/authorize" })
}

fn is_local(url: &Url) -> bool {
    url.host_str().is_some_and(|host| loft_link::is_loopback(&format!("{host}:0")))
}

fn nonce_of(verifier: &str) -> Nonce {
    Nonce::new(
        blake3::Hash::from(blake3::derive_key("loft 2027-01-05 nonces", verifier.as_bytes())).to_string(),
    )
}
