//! The messages of Flight.proto and FlightSql.proto that we use, with only the fields that we use.
//!
//! Protocol Buffers send no names, so messages of one shape share a struct.

use bytes::Bytes;
use prost::Message;

/// Any message whose first field is bytes: a ticket, an action's result, a prepared statement's handle, a schema.
#[derive(Clone, Message)]
pub struct Blob {
    #[prost(bytes = "bytes", tag = 1)]
    pub bytes: Bytes,
}

/// Any message whose first field is text: a query, or the job id in a ticket.
#[derive(Message)]
pub struct Text {
    #[prost(string, tag = 1)]
    pub text: String,
}

/// Any message whose first field is a number: a count of rows written, or the outcome of cancelling.
#[derive(Message)]
pub struct Number {
    #[prost(int64, tag = 1)]
    pub number: i64,
}

/// A Flight SQL message with the name of its type.
#[derive(Message)]
pub struct Any {
    #[prost(string, tag = 1)]
    type_url: String,
    #[prost(bytes = "bytes", tag = 2)]
    pub value: Bytes,
}

impl Any {
    const PREFIX: &str = "type.googleapis.com/arrow.flight.protocol.sql.";

    pub fn pack(name: &str, message: impl Message) -> Bytes {
        let any = Any { type_url: format!("{}{name}", Self::PREFIX), value: message.encode_to_vec().into() };
        any.encode_to_vec().into()
    }

    pub fn name(&self) -> &str {
        self.type_url.strip_prefix(Self::PREFIX).unwrap_or(&self.type_url)
    }
}

#[derive(Clone, Message)]
pub struct Descriptor {
    #[prost(int32, tag = 1)]
    pub kind: i32,
    #[prost(bytes = "bytes", tag = 2)]
    pub command: Bytes,
}

#[derive(Message)]
pub struct FlightInfo {
    #[prost(bytes = "bytes", tag = 1)]
    pub schema: Bytes,
    #[prost(message, optional, tag = 2)]
    pub descriptor: Option<Descriptor>,
    #[prost(message, repeated, tag = 3)]
    pub endpoints: Vec<Endpoint>,
    #[prost(int64, tag = 4)]
    pub total_records: i64,
    #[prost(int64, tag = 5)]
    pub total_bytes: i64,
    #[prost(bool, tag = 6)]
    pub ordered: bool,
}

/// It names no location, which means the connection that the client already has.
#[derive(Message)]
pub struct Endpoint {
    #[prost(message, optional, tag = 1)]
    pub ticket: Option<Blob>,
}

/// One Arrow IPC message.
#[derive(Message)]
pub struct FlightData {
    #[prost(message, optional, tag = 1)]
    pub descriptor: Option<Descriptor>,
    #[prost(bytes = "bytes", tag = 2)]
    pub header: Bytes,
    #[prost(bytes = "bytes", tag = 1000)]
    pub body: Bytes,
}

#[derive(Message)]
pub struct Action {
    #[prost(string, tag = 1)]
    pub name: String,
    #[prost(bytes = "bytes", tag = 2)]
    pub body: Bytes,
}

#[derive(Message)]
pub struct PreparedStatement {
    #[prost(bytes = "bytes", tag = 1)]
    pub handle: Bytes,
    #[prost(bytes = "bytes", tag = 2)]
    pub rows_schema: Bytes,
    #[prost(bytes = "bytes", tag = 3)]
    pub parameters_schema: Bytes,
}

#[derive(Message)]
pub struct GetSqlInfo {
    /// The numbers of the facts that are wanted. An empty list asks for all.
    #[prost(uint32, repeated, tag = 1)]
    pub codes: Vec<u32>,
}

/// `CommandGetDbSchemas` is its first two fields. Patterns are those of LIKE.
#[derive(Message)]
pub struct GetTables {
    #[prost(string, optional, tag = 1)]
    pub catalog: Option<String>,
    #[prost(string, optional, tag = 2)]
    pub schema_pattern: Option<String>,
    #[prost(string, optional, tag = 3)]
    pub table_pattern: Option<String>,
    #[prost(string, repeated, tag = 4)]
    pub table_types: Vec<String>,
    #[prost(bool, tag = 5)]
    pub include_schema: bool,
}
