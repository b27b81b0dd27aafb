//! Arrow Flight SQL on the coordinator's port, for Python and BI tools.
//!
//! A query is an ordinary job. `GetFlightInfo` submits it and returns its id as the ticket, and `DoGet` waits for it
//! and streams its rows. A prepared statement's handle holds its text and values, and all that is kept here between
//! calls is which values have yet to run. So there are no sessions to expire, and statements and tickets stay good when a
//! standby takes over. Values must then be bound again, as drivers do for each run.
//!
//! Left out: transactions, Substrait plans and bulk ingestion. The coordinator takes SQL and nothing else.

mod browse;
mod info;
mod ipc;
mod messages;
mod query;
mod replies;
mod unsigned;

use axum::Router;
use axum::extract::{Path, Request, State};
use axum::http::header::{AUTHORIZATION, USER_AGENT};
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use prost::Message;
use reweave_coordinator::Coordinator;
use reweave_protocol::User;
use reweave_protocol::http::token;
use tonic::Streaming;
use tonic::server::Grpc;
use tonic_prost::ProstCodec;

use crate::messages::*;
use crate::query::{Call, Handle, UnusedBindings};
use crate::replies::{LARGEST_MESSAGE, Replies, Result, decode, one, status, unsupported};

/// A header such as `reweave-option-on_malformed: skip` does what `run --option` does.
const OPTION_HEADER: &str = "reweave-option-";

/// The routes to give to [`reweave_coordinator::start`], which checks each request's token first.
pub fn routes(coordinator: &Coordinator) -> Router {
    let state = (coordinator.clone(), UnusedBindings::default());
    Router::new().route("/arrow.flight.protocol.FlightService/{method}", post(answer)).with_state(state)
}

async fn answer(
    State((coordinator, unused_bindings)): State<(Coordinator, UnusedBindings)>,
    Path(method): Path<String>,
    request: Request,
) -> Response {
    let user = request.extensions().get::<User>().expect("the coordinator has checked who is asking").clone();
    let options = request.headers().iter().filter_map(|(name, value)| {
        Some((name.as_str().strip_prefix(OPTION_HEADER)?.to_owned(), value.to_str().ok()?.to_owned()))
    });
    let agent = request.headers().get(USER_AGENT).and_then(|agent| agent.to_str().ok());
    let is_from_java = agent.is_some_and(|agent| agent.contains("grpc-java"));
    let call = &Call { coordinator, unused_bindings, user, options: options.collect(), is_from_java };
    match method.as_str() {
        "Handshake" => handshake(request).await,
        "GetFlightInfo" => serve(request, |descriptor, _| call.flight_info(descriptor)).await,
        "GetSchema" => serve(request, |descriptor, _| call.schema(descriptor)).await,
        "DoGet" => serve(request, |ticket, _| call.get(ticket)).await,
        "DoPut" => serve(request, |first, rest| call.put(first, rest)).await,
        "DoAction" => serve(request, |action, _| call.act(action)).await,
        _ => unsupported(&method).into_http(),
    }
}

/// On the wire every kind of gRPC method is a stream each way. `method` gets the first message and the rest.
async fn serve<In, Out, Answer>(request: Request, method: impl Fn(In, Streaming<In>) -> Answer + Sync) -> Response
where
    In: Message + Default + 'static,
    Out: Message + 'static,
    Answer: Future<Output = Result<Replies<Out>>> + Send,
{
    let service = tower::service_fn(|request: tonic::Request<Streaming<In>>| async {
        let mut messages = request.into_inner();
        let first = messages.try_next().await?.unwrap_or_default();
        method(first, messages).await.map(tonic::Response::new)
    });
    let mut grpc = Grpc::new(ProstCodec::<Out, In>::default()).max_decoding_message_size(LARGEST_MESSAGE);
    grpc.streaming(service, request).await.into_response()
}

/// Drivers log in with a name and a password, and expect a token for later calls. The password is that token.
async fn handshake(request: Request) -> Response {
    let token = token(request.headers()).and_then(|token| format!("Bearer {token}").parse().ok());
    let mut response = serve(request, |(), _| async { Ok(one(())) }).await;
    response.headers_mut().extend(token.map(|token| (AUTHORIZATION, token)));
    response
}

impl Call {
    async fn flight_info(&self, descriptor: Descriptor) -> Result<Replies<FlightInfo>> {
        let command: Any = decode(&descriptor.command)?;
        // A query's schema is left to its stream, so that its tables need not be listed twice.
        let (ticket, schema) = match query::statement_of(&command)? {
            Some(statement) => (Any::pack("TicketStatementQuery", Text { text: self.submit(statement).await? }), None),
            None => (descriptor.command.clone(), Some(browse::schema(&command)?)),
        };
        Ok(one(FlightInfo {
            schema: schema.map(|schema| ipc::schema_bytes(&schema)).transpose()?.unwrap_or_default(),
            descriptor: Some(descriptor),
            endpoints: vec![Endpoint { ticket: Some(Blob { bytes: ticket }) }],
            total_records: -1,
            total_bytes: -1,
            ordered: true,
        }))
    }

    async fn schema(&self, descriptor: Descriptor) -> Result<Replies<Blob>> {
        let command: Any = decode(&descriptor.command)?;
        let schema = match query::statement_of(&command)?.map(Handle::into_script) {
            Some(script) => self.sent_schema(self.coordinator.describe(script, &self.user).await.map_err(status)?.rows),
            None => browse::schema(&command)?,
        };
        Ok(one(Blob { bytes: ipc::schema_bytes(&schema)? }))
    }

    async fn get(&self, ticket: Blob) -> Result<Replies<FlightData>> {
        let ticket: Any = decode(&ticket.bytes)?;
        Ok(ipc::encode(match ticket.name() {
            "TicketStatementQuery" => self.rows(&decode::<Text>(&ticket.value)?.text).await?,
            _ => one(browse::answer(&ticket, self).await?),
        }))
    }

    async fn put(&self, first: FlightData, rest: Streaming<FlightData>) -> Result<Replies<Blob>> {
        let command: Any = decode(&first.descriptor.clone().unwrap_or_default().command)?;
        let values = ipc::read_parameters(first, rest).await?;
        let reply = match command.name() {
            "CommandPreparedStatementQuery" => {
                Blob { bytes: self.bind(&command, values).await?.encode_to_vec().into() }.encode_to_vec()
            }
            "CommandPreparedStatementUpdate" => self.update(self.bind(&command, values).await?).await?.encode_to_vec(),
            "CommandStatementUpdate" => {
                self.update(Handle::unbound(decode::<Text>(&command.value)?.text)).await?.encode_to_vec()
            }
            other => return Err(unsupported(other)),
        };
        Ok(one(Blob { bytes: reply.into() }))
    }

    async fn act(&self, action: Action) -> Result<Replies<Blob>> {
        let unpacked = || decode::<Any>(&action.body).map(|any| any.value);
        let reply: Bytes = match action.name.as_str() {
            "CreatePreparedStatement" => {
                let statement = self.prepare(decode::<Text>(&unpacked()?)?.text).await?;
                Any::pack("ActionCreatePreparedStatementResult", statement)
            }
            "ClosePreparedStatement" => return Ok(stream::empty().boxed()),
            "CancelFlightInfo" => self.cancel(&action.body).await?.encode_to_vec().into(),
            "CancelQuery" => Any::pack("ActionCancelQueryResult", self.cancel(&unpacked()?).await?),
            other => return Err(unsupported(other)),
        };
        Ok(one(Blob { bytes: reply }))
    }
}
