//! Signing in through an OpenID Connect provider: the authorization code flow, with PKCE.
//!
//! A node remembers nothing between the two steps, so any node can take either. The caller keeps the state and
//! the verifier, and the nonce is a hash of the verifier, which ties the ID token to whoever began.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use loft_link::reqwest::Url;
use loft_link::warn_sparingly;
use loft_wire::{Level, Role};
use openidconnect::core::{
    CoreAuthPrompt, CoreAuthenticationFlow, CoreClient, CoreClientAuthMethod, CoreGenderClaim,
    CoreProviderMetadata, CoreTokenResponse, CoreUserInfoClaims,
};
use openidconnect::{
    AccessToken, AuthType, AuthorizationCode, ClientId, ClientSecret, CsrfToken, EndpointMaybeSet,
    EndpointNotSet, EndpointSet, IssuerUrl, Nonce, OAuth2TokenResponse, PkceCodeChallenge, PkceCodeVerifier,
    RedirectUrl, RefreshToken, RequestTokenError, Scope, TokenResponse, UserInfoError,
};
use serde::{Deserialize, Serialize};

use crate::answers::{Failure, Http};
use crate::grant::Means;
use crate::link::{Identity, Subject};
use crate::{Grant, Renewal};

const ANSWER_TIMEOUT: Duration = Duration::from_secs(10);
/// Nobody waits for a renewal, and its answer may hold the only refresh token that still works.
const RENEWAL_TIMEOUT: Duration = Duration::from_secs(60);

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
    /// Whether it has one that a backup left out.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub lacks_secret: bool,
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
        let page = client.auth_uri().url();
        if needs_consent_prompt(page, offline.is_some()) && !is_keycloak(page) {
            request = request.add_prompt(CoreAuthPrompt::Consent);
        }
        request = match offline {
            _ if is_keycloak(page) => request,
            Some(offline) => request.add_scope(offline),
            // Google's way. Others must ignore a parameter that they do not know.
            None => request.add_extra_param("access_type", "offline"),
        };
        let (url, state, _) = request.url();
        Ok(Begun { url: url.into(), state: state.into_secret(), verifier: verifier.into_secret() })
    }

    /// The second step. Returns who has signed in, and the means to ask again.
    pub async fn finish(
        &self,
        Finish { redirect, code, verifier, invitation }: Finish,
        level: Level,
    ) -> Result<(Identity, Renewal)> {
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
        let lacks_name = !is_final && claims.email_verified() != Some(false);
        let mut info: Option<CoreUserInfoClaims> = None;
        if (lacks_name || answer.refresh_token().is_none())
            && let Ok(request) =
                client.user_info(answer.access_token().clone(), Some(claims.subject().clone()))
        {
            // Only a new user needs a name, so the others sign in without this answer.
            let answer = request.request_async(&http).await.inspect_err(|error| {
                warn_sparingly(format_args!("the provider does not say who has signed in: {error}"));
            });
            info = answer.ok();
            if lacks_name {
                name = info.as_ref().and_then(|info| {
                    let username = info.preferred_username().or(claims.preferred_username());
                    self.name_in(username, info.email().or(claims.email()), info.email_verified())
                });
            }
        }
        let (means, token) = match answer.refresh_token() {
            Some(token) => (Means::RefreshToken, &**token.secret()),
            None if info.is_some() && level >= Level::GRANTS_FOR_ALL => {
                (Means::AccessToken, &**answer.access_token().secret())
            }
            None => (Means::Nothing, ""),
        };
        if means != Means::RefreshToken {
            warn_sparingly(format_args!(
                "the provider gave no refresh token, so that sign-in is a short one"
            ));
        }
        let subject = Subject { issuer: self.issuer.clone(), sub: claims.subject().to_string() };
        Ok((Identity { subject, name, invitation }, renewal(&answer, means, token)))
    }

    /// Asks whether a grant's user may still be signed in. `None` is a no, and an error is no answer.
    pub async fn renew(&self, grant: &Grant) -> Result<Option<Renewal>> {
        let (client, http, _) = self.discover(RENEWAL_TIMEOUT).await?;
        if grant.means == Means::AccessToken {
            let request = client.user_info(AccessToken::new(grant.token.clone()), None)?;
            return match request.request_async::<_, _, CoreGenderClaim>(&http).await {
                Ok::<CoreUserInfoClaims, _>(_) => Ok(Some(grant.unchanged())),
                Err(UserInfoError::Request(Failure::Refusal(_))) => Ok(None),
                Err(error) => Err(error).context("the provider did not say who it is"),
            };
        }
        let token = RefreshToken::new(grant.token.clone());
        match client.exchange_refresh_token(&token)?.request_async(&http).await {
            Ok(answer) => {
                let next = answer.refresh_token().unwrap_or(&token);
                Ok(Some(renewal(&answer, Means::RefreshToken, next.secret())))
            }
            Err(RequestTokenError::Request(Failure::Refusal(_))) => Ok(None),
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
        ensure!(
            !self.lacks_secret,
            "backups leave out the provider's client secret, so an administrator must run `loft user provider` again"
        );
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

fn renewal(answer: &CoreTokenResponse, means: Means, token: &str) -> Renewal {
    Renewal { means, token: token.into(), holds_s: answer.expires_in().map(|it| it.as_secs()) }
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

/// Keycloak gives a refresh token unasked, and with `offline_access` turns away all who lack a role of that name.
fn is_keycloak(endpoint: &Url) -> bool {
    endpoint.path().ends_with("/protocol/openid-connect/auth")
}

fn is_local(url: &Url) -> bool {
    url.host_str().is_some_and(|host| loft_link::is_loopback(&format!("{host}:0")))
}

fn nonce_of(verifier: &str) -> Nonce {
    Nonce::new(
        blake3::Hash::from(blake3::derive_key("loft 2027-01-05 nonces", verifier.as_bytes())).to_string(),
    )
}
