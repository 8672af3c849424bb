//! Calling the provider, and telling its word about a person from its own faults.

use std::pin::Pin;

use loft_link::reqwest::{self, StatusCode};
use openidconnect::{AsyncHttpClient, HttpRequest, HttpResponse};
use serde_json::Value;

/// The provider is out of order or busy, whatever status it gives with these.
const OWN_FAULTS: [&str; 8] = [
    "temporarily_unavailable",
    "server_error",
    "internal_failure",
    "unknown_error",
    "slow_down",
    "too_many_requests",
    "rate_limit_exceeded",
    "unsupported_grant_type",
];
/// These are about a person even with a 500, which is how Dex refuses one whom its directory has dropped.
const REFUSALS: [&str; 3] = ["invalid_grant", "invalid_request", "access_denied"];

/// Why a call has come to nothing.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Failure {
    #[error(transparent)]
    NoAnswer(#[from] reqwest::Error),
    /// It says nothing of the person.
    #[error("it answered {0}")]
    Fault(String),
    #[error("it answered {0}")]
    Refusal(String),
}

/// Providers have many ways to refuse, with or without a word, so a refusal is whatever is not known to be a fault.
fn is_refusal(status: StatusCode, error: &str) -> bool {
    match status.as_u16() {
        // `invalid_client`, `deleted_client` and the like: it does not know Loft.
        _ if OWN_FAULTS.contains(&error) || error.ends_with("_client") => false,
        400 | 401 | 403 => true,
        408 | 429 | 501.. => false,
        500 => REFUSALS.contains(&error),
        _ => !error.is_empty(),
    }
}

/// How the library calls the provider.
pub(crate) struct Http(pub reqwest::Client);

impl<'a> AsyncHttpClient<'a> for Http {
    type Error = Failure;
    type Future = Pin<Box<dyn Future<Output = Result<HttpResponse, Failure>> + Send + 'a>>;

    fn call(&'a self, request: HttpRequest) -> Self::Future {
        Box::pin(async move {
            let answer = self.0.execute(request.try_into()?).await?;
            let (status, mut whole) = (answer.status(), HttpResponse::default());
            (*whole.status_mut(), *whole.headers_mut()) = (status, answer.headers().clone());
            *whole.body_mut() = answer.bytes().await?.into();
            let mut json: Value = serde_json::from_slice(whole.body()).unwrap_or_default();
            let [error, why] = ["error", "error_description"].map(|it| json[it].as_str().unwrap_or_default());
            if !status.is_success() || !error.is_empty() {
                let words = format!("{status} {:.200}", format!("{error} {why}").escape_debug().to_string());
                let failure = if is_refusal(status, error) { Failure::Refusal } else { Failure::Fault };
                return Err(failure(words.trim_end().into()));
            }
            // The library takes `expires_in` only as a number, and some providers send a text.
            if let Some(lifetime) = json["expires_in"].as_str() {
                json["expires_in"] = lifetime.parse::<u64>().ok().into();
                *whole.body_mut() = json.to_string().into();
            }
            Ok(whole)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_word_about_the_person_is_a_refusal() {
        let judge = |(status, error)| is_refusal(StatusCode::from_u16(status).unwrap(), error);
        let bare = [(400, ""), (401, ""), (403, "")];
        let worded = [(400, "invalid_grant"), (401, "barred"), (500, "invalid_request"), (200, "bad_token")];
        assert!(bare.into_iter().chain(worded).all(judge));
        for fault in [
            (500, "internal_failure"),
            (400, "internal_failure"),
            (500, "database_down"),
            (500, ""),
            (503, "invalid_grant"),
            (401, "deleted_client"),
            (401, "disabled_client"),
            (400, "unauthorized_client"),
            (408, "timeout"),
            (429, "busy"),
            (404, ""),
            (302, ""),
        ] {
            assert!(!judge(fault), "{fault:?}");
        }
    }
}
