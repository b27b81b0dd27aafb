//! Problems as gRPC has them.
//!
//! A call must be refused with a gRPC status. Its client takes an HTTP error with a body for a broken stream, and if it
//! is still sending, it may report that in place of the refusal.

use axum::http::HeaderMap;
use axum::http::header::CONTENT_TYPE;
use reweave_protocol::api::{Problem, ProblemKind};
use tonic::{Code, Status};

pub fn is_grpc(headers: &HeaderMap) -> bool {
    headers.get(CONTENT_TYPE).is_some_and(|kind| kind.as_bytes().starts_with(b"application/grpc"))
}

pub fn grpc_status(Problem { kind, message, .. }: Problem) -> Status {
    let code = match kind {
        ProblemKind::BadRequest => Code::InvalidArgument,
        ProblemKind::Unauthenticated => Code::Unauthenticated,
        ProblemKind::Forbidden => Code::PermissionDenied,
        ProblemKind::NotFound => Code::NotFound,
        ProblemKind::Failed => Code::Aborted,
        ProblemKind::Busy => Code::ResourceExhausted,
        ProblemKind::Unavailable => Code::Unavailable,
    };
    // The message travels in a header, and clients refuse more than 8 KiB of those. Escaping may triple it.
    Status::new(code, &message[..message.floor_char_boundary(2000)])
}
