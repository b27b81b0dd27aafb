//! Replies and errors as gRPC has them.

use arrow_flight::sql::{Any, Command, ProstMessageExt};
use bytes::Bytes;
use futures::stream::{self, BoxStream, StreamExt};
use prost::Message;
pub use reweave_coordinator::grpc_status as status;
use tonic::Status;

pub const LARGEST_MESSAGE: usize = 16 << 20;

pub type Result<T> = std::result::Result<T, Status>;
pub type Replies<T> = BoxStream<'static, Result<T>>;

pub fn one<T: Send + 'static>(reply: T) -> Replies<T> {
    stream::iter([Ok(reply)]).boxed()
}

pub fn decode<T: Message + Default>(bytes: &Bytes) -> Result<T> {
    T::decode(bytes.clone()).map_err(invalid)
}

/// Flight SQL's messages travel with the names of their types.
pub fn pack(message: impl ProstMessageExt) -> Bytes {
    message.as_any().encode_to_vec().into()
}

pub fn unpack(bytes: &Bytes) -> Result<Command> {
    decode::<Any>(bytes)?.try_into().map_err(invalid)
}

pub fn invalid(error: impl ToString) -> Status {
    Status::invalid_argument(error.to_string())
}

pub fn internal(error: impl ToString) -> Status {
    Status::internal(error.to_string())
}

pub fn unsupported(what: &str) -> Status {
    Status::unimplemented(format!("Reweave does not support {what:.100}"))
}

pub fn unsupported_command(command: &Command) -> Status {
    unsupported(command.type_url().rsplit('.').next().unwrap_or_default())
}
