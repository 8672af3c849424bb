//! Why a caller is turned away. No message repeats a secret or a token.

use axum::http::StatusCode;
use axum::http::header::WWW_AUTHENTICATE;
use axum::response::{IntoResponse, Response};
use loft_wire::ErrorKind;
use loft_wire::revocation::NO_ROLE;

/// A refusal, in words for the caller.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Denied {
    /// The secret or token is missing, wrong, expired or revoked.
    #[error("{0}")]
    SignIn(&'static str),
    /// The user may not do this.
    #[error("{0}")]
    Forbidden(String),
    /// The user may not know whether there is a layout by this name.
    #[error("there is no layout {0:.80}, {NO_ROLE}")]
    Layout(String),
    /// The user is past a limit, for now.
    #[error("{0}")]
    TooMany(String),
    /// This node cannot tell yet. Another may.
    #[error("{0}")]
    Unavailable(String),
}

impl Denied {
    /// What a copy is told.
    pub fn kind(&self) -> ErrorKind {
        match self {
            Self::SignIn(_) | Self::Forbidden(_) => ErrorKind::Secret,
            Self::Layout(_) => ErrorKind::Layout,
            Self::TooMany(_) | Self::Unavailable(_) => ErrorKind::Unavailable,
        }
    }

    /// What an HTTP caller is told.
    pub fn status(&self) -> StatusCode {
        match self {
            Self::SignIn(_) => StatusCode::UNAUTHORIZED,
            Self::Forbidden(_) => StatusCode::FORBIDDEN,
            Self::Layout(_) => StatusCode::NOT_FOUND,
            Self::TooMany(_) => StatusCode::TOO_MANY_REQUESTS,
            Self::Unavailable(_) => StatusCode::SERVICE_UNAVAILABLE,
        }
    }
}

impl IntoResponse for Denied {
    fn into_response(self) -> Response {
        let challenge = matches!(self, Self::SignIn(_)).then_some([(WWW_AUTHENTICATE, "Bearer")]);
        (self.status(), challenge, self.to_string()).into_response()
    }
}
