//! A failed request, as an HTTP status and the `refused` event that `loft client` would print.

use axum::http::StatusCode;
use axum::http::header::{CONTENT_TYPE, WWW_AUTHENTICATE};
use axum::response::{IntoResponse, Response};
use loft_access::Denied;
use loft_formats::{FormatError, ObjectWriter, event};
use loft_layout::{Reason, Refusal};
use loft_query::QueryError;

/// Why a request was not carried out.
#[derive(Debug)]
pub struct Problem {
    status: StatusCode,
    event: ObjectWriter,
}

impl Problem {
    pub(crate) fn is_late(&self) -> bool {
        self.status == StatusCode::GATEWAY_TIMEOUT
    }

    /// A problem with one word for programs and a message for people.
    pub fn new(status: StatusCode, reason: &str, message: impl AsRef<str>) -> Self {
        let event = event::plain("refused", None).field("reason", reason).field("message", message.as_ref());
        Self { status, event }
    }

    /// The same with further fields.
    pub fn with(self, fields: impl FnOnce(ObjectWriter) -> ObjectWriter) -> Self {
        Self { event: fields(self.event), ..self }
    }

    /// The request cannot be read.
    pub fn malformed(message: impl AsRef<str>) -> Self {
        Self::new(StatusCode::BAD_REQUEST, Reason::Malformed.as_str(), message)
    }

    /// Something is over its limit.
    pub fn too_large(what: &str, max_bytes: usize) -> Self {
        let message = match max_bytes >> 20 {
            0 => format!("{what} is over {} KiB", max_bytes >> 10),
            size_mib => format!("{what} is over {size_mib} MiB"),
        };
        Self::new(StatusCode::PAYLOAD_TOO_LARGE, Reason::Limit.as_str(), message)
    }

    /// The request's time has run out.
    pub fn late(message: impl AsRef<str>) -> Self {
        Self::new(StatusCode::GATEWAY_TIMEOUT, "timeout", message)
    }

    /// This server cannot do it now. Another may.
    pub fn unavailable(message: impl AsRef<str>) -> Self {
        Self::new(StatusCode::SERVICE_UNAVAILABLE, "unavailable", message)
    }

    /// Whether it is [that](Self::unavailable).
    pub fn is_unavailable(&self) -> bool {
        self.status == StatusCode::SERVICE_UNAVAILABLE
    }
}

impl From<FormatError> for Problem {
    fn from(error: FormatError) -> Self {
        Self::malformed(error.to_string())
    }
}

impl From<QueryError> for Problem {
    fn from(error: QueryError) -> Self {
        Self { status: StatusCode::BAD_REQUEST, event: event::bad_query(&error, None) }
    }
}

impl From<Refusal> for Problem {
    fn from(refusal: Refusal) -> Self {
        let status = match refusal.reason {
            Reason::Malformed | Reason::Limit => StatusCode::BAD_REQUEST,
            Reason::Forbidden => StatusCode::FORBIDDEN,
            _ => StatusCode::CONFLICT,
        };
        Self { status, event: event::refused(&refusal, None) }
    }
}

impl From<Denied> for Problem {
    fn from(denied: Denied) -> Self {
        let reason = match denied.status() {
            StatusCode::UNAUTHORIZED => "sign_in",
            StatusCode::NOT_FOUND => Reason::Unknown.as_str(),
            StatusCode::TOO_MANY_REQUESTS => "busy",
            StatusCode::SERVICE_UNAVAILABLE => "unavailable",
            _ => "forbidden",
        };
        Self::new(denied.status(), reason, denied.to_string())
    }
}

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        let challenge = (self.status == StatusCode::UNAUTHORIZED).then_some([(WWW_AUTHENTICATE, "Bearer")]);
        (self.status, challenge, Json(self.event)).into_response()
    }
}

/// An object as a body of one line.
pub struct Json(pub ObjectWriter);

impl IntoResponse for Json {
    fn into_response(self) -> Response {
        ([(CONTENT_TYPE, "application/json")], self.0.finish() + "\n").into_response()
    }
}
