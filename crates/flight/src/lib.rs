//! Arrow Flight SQL on the coordinator's port, for Python.
//!
//! A query is an ordinary job. `GetFlightInfo` submits it and returns its id as the ticket, and `DoGet` waits for it
//! and streams its rows. A prepared statement's handle holds its text and values, and all that is kept here between
//! calls is which values have yet to run, and whether a driver is in a transaction. So there are no sessions to expire, and
//! statements and tickets stay good when a standby takes over. Values must then be bound again, as drivers do for each run.
//!
//! Left out: transactions that write, and Substrait plans.

mod browse;
mod info;
mod ingest;
mod ipc;
mod query;
mod replies;
mod standing;
mod transactions;

use std::sync::Arc;
use std::time::Duration;

use arrow_flight::sql::{
    ActionCancelQueryResult, Command, DoPutPreparedStatementResult, DoPutUpdateResult, TicketStatementQuery,
};
use arrow_flight::{
    Action, CancelFlightInfoRequest, CancelFlightInfoResult, FlightData, FlightDescriptor, FlightEndpoint, FlightInfo,
    PutResult, SchemaResult, Ticket,
};
use axum::Router;
use axum::body::Body;
use axum::extract::{Path, Request, State};
use axum::http::HeaderMap;
use axum::http::header::{AUTHORIZATION, USER_AGENT};
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use futures::{StreamExt, TryStreamExt, stream};
use prost::Message;
use reweave_coordinator::{Coordinator, Peer};
use reweave_protocol::User;
use reweave_protocol::http::token;
use reweave_rations::Received;
use tonic::server::Grpc;
use tonic::{Status, Streaming};
use tonic_prost::ProstCodec;

use crate::query::{Call, Handle, UnusedIds};
use crate::replies::{
    LARGEST_MESSAGE, Replies, Result, decode, invalid, one, pack, status, unpack, unsupported, unsupported_command,
};
use crate::standing::Drivers;
use crate::transactions::Connection;

/// A header such as `reweave-option-on_malformed: skip` does what `run --option` does.
const OPTION_HEADER: &str = "reweave-option-";

/// The routes to give to [`reweave_coordinator::start`], which checks each request's token first.
pub fn routes(coordinator: &Coordinator) -> Router {
    let state = (coordinator.for_drivers(), UnusedIds::default(), Drivers::default());
    Router::new().route("/arrow.flight.protocol.FlightService/{method}", post(answer)).with_state(state)
}

async fn answer(
    State((coordinator, unused_ids, drivers)): State<(Coordinator, UnusedIds, Drivers)>,
    Path(method): Path<String>,
    request: Request,
) -> Response {
    if is_from_java(request.headers()) {
        return refusal_of_java(&coordinator).into_http();
    }
    let user = request.extensions().get::<User>().expect("the coordinator has checked who is asking").clone();
    let options = request.headers().iter().filter_map(|(name, value)| {
        Some((name.as_str().strip_prefix(OPTION_HEADER)?.to_owned(), value.to_str().ok()?.to_owned()))
    });
    let received = request.extensions().get::<Received>().cloned().unwrap_or_default();
    let connection = Connection::of(request.extensions().get::<Arc<Peer>>().expect("each request has its peer"));
    let (headers, options) = (request.headers().clone(), options.collect());
    let (is_adbc, word) = (standing::is_from_adbc(&headers), standing::word_of(&headers));
    let call = &Call { coordinator, unused_ids, user, received, connection, options, drivers, is_adbc, word };
    let mut response = match method.as_str() {
        "Handshake" => handshake(request).await,
        "GetFlightInfo" => serve(request, |descriptor, _| call.flight_info(descriptor)).await,
        "GetSchema" => serve(request, |descriptor, _| call.schema(descriptor)).await,
        "DoGet" => serve(request, |ticket, _| call.get(ticket, standing::timeout_of(&headers))).await,
        "DoPut" => {
            // The library would take a client's cancel for the end of its rows.
            let broken = |error| Status::aborted(format!("nothing was run: {error}"));
            let request = request.map(|body| Body::from_stream(body.into_data_stream().map_err(broken)));
            serve(request, |first, rest| call.put(first, rest)).await
        }
        "DoAction" => serve(request, |action, _| call.act(action)).await,
        _ => unsupported(&method).into_http(),
    };
    let next = call.next_word().filter(|next| Some(next) != call.word.as_ref());
    let header = next.and_then(|next| standing::header_for(&next, &headers));
    response.headers_mut().extend(header.map(|header| (AUTHORIZATION, header)));
    response
}

/// Arrow's JDBC driver sends nothing for a schema, a rollback or a cancel, and changes values that are bound. No server could
/// make up for that, and none can tell it from other clients in Java.
fn is_from_java(headers: &HeaderMap) -> bool {
    headers.get(USER_AGENT).and_then(|agent| agent.to_str().ok()).is_some_and(|agent| agent.contains("grpc-java"))
}

fn refusal_of_java(coordinator: &Coordinator) -> Status {
    let port = coordinator.postgres_address().and_then(|it| it.rsplit(':').next());
    let url = format!("jdbc:postgresql://HOST:{}/reweave?readOnlyMode=always", port.unwrap_or("PORT"));
    let flag = if port.is_some() { "" } else { ", once the coordinator has --postgres-listen HOST:PORT" };
    invalid(format!(
        "Arrow's JDBC driver can change the wrong table, so Java is not served here. Use PostgreSQL's driver with {url}, and \
         your token as the password{flag}"
    ))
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
    // ADBC reads once. If that did not end the answer, the driver would take this header again as it collects its garbage.
    let messages = usize::from(!standing::is_from_adbc(request.headers()));
    let mut response = serve(request, |(), _| async { Ok(one(()).take(messages).boxed()) }).await;
    response.headers_mut().extend(token.map(|token| (AUTHORIZATION, token)));
    response
}

impl Call {
    async fn flight_info(&self, descriptor: FlightDescriptor) -> Result<Replies<FlightInfo>> {
        let (command, mut info) = (unpack(&descriptor.cmd)?, FlightInfo::new().with_ordered(true));
        self.notice(&command)?;
        let is_opening = self.is_opening(&command);
        let ticket = match query::statement_of(&command)? {
            // A query's schema is left to its stream, so that its tables need not be listed twice.
            Some(statement) => pack(TicketStatementQuery { statement_handle: self.submit(statement).await?.into() }),
            None => {
                if is_opening {
                    self.welcome();
                }
                info.schema = ipc::schema_bytes(&*self.browsed_schema(command)?)?;
                descriptor.cmd.clone()
            }
        };
        // It names no location, which means the connection that the client already has.
        let endpoint = FlightEndpoint::new().with_ticket(Ticket { ticket });
        Ok(one(info.with_descriptor(descriptor).with_endpoints(vec![endpoint; 1 + usize::from(is_opening)])))
    }

    /// ADBC asks this as it connects.
    fn is_opening(&self, command: &Command) -> bool {
        self.is_adbc && matches!(command, Command::CommandGetSqlInfo(wanted) if wanted.info == [info::TRANSACTIONS])
    }

    async fn schema(&self, descriptor: FlightDescriptor) -> Result<Replies<SchemaResult>> {
        let command = unpack(&descriptor.cmd)?;
        let schema = match query::statement_of(&command)?.map(Handle::into_script) {
            Some(script) => self.coordinator.describe(script, &self.options, &self.user).await.map_err(status)?.rows,
            None => self.browsed_schema(command)?,
        };
        Ok(one(SchemaResult { schema: ipc::schema_bytes(&schema)? }))
    }

    async fn get(&self, ticket: Ticket, timeout: Option<Duration>) -> Result<Replies<FlightData>> {
        Ok(ipc::encode(match unpack(&ticket.ticket)? {
            Command::TicketStatementQuery(job) => {
                self.rows(str::from_utf8(&job.statement_handle).map_err(invalid)?).await?
            }
            command => {
                let is_opening = self.is_opening(&command);
                let rows = self.browse(command).await?;
                if is_opening {
                    self.note_fetch(timeout);
                }
                one(ipc::Piece::Batch(rows))
            }
        }))
    }

    async fn put(&self, first: FlightData, rest: Streaming<FlightData>) -> Result<Replies<PutResult>> {
        // ADBC's driver sends its command with the first batch.
        let nameless =
            || invalid("the driver has sent no command, as for data without any batch: give it one empty batch");
        let command = unpack(&first.flight_descriptor.as_ref().ok_or_else(nameless)?.cmd)?;
        self.notice(&command)?;
        let reply = |message: Vec<u8>| Ok(one(PutResult { app_metadata: message.into() }));
        if let Command::CommandStatementIngest(ingest) = command {
            return reply(DoPutUpdateResult { record_count: self.ingest(ingest, first, rest).await? }.encode_to_vec());
        }
        let values = ipc::read_parameters(first, rest).await?;
        let update = match command {
            Command::CommandPreparedStatementQuery(query) => {
                let handle = self.bind(&query.prepared_statement_handle, values).await?.encode_to_vec().into();
                return reply(DoPutPreparedStatementResult { prepared_statement_handle: Some(handle) }.encode_to_vec());
            }
            Command::CommandPreparedStatementUpdate(update) => {
                self.bind(&update.prepared_statement_handle, values).await?
            }
            Command::CommandStatementUpdate(update) => Handle::unbound(update.query),
            other => return Err(unsupported_command(&other)),
        };
        reply(DoPutUpdateResult { record_count: self.update(update).await? }.encode_to_vec())
    }

    async fn act(&self, action: Action) -> Result<Replies<arrow_flight::Result>> {
        let command = unpack(&action.body);
        command.iter().try_for_each(|command| self.notice(command))?;
        let body = match (action.r#type.as_str(), command) {
            ("CreatePreparedStatement", Ok(Command::ActionCreatePreparedStatementRequest(request))) => {
                pack(self.prepare(request.query).await?)
            }
            ("BeginTransaction", _) => pack(self.begin()?),
            ("EndTransaction", Ok(Command::ActionEndTransactionRequest(request))) => {
                return self.connection.end(&request).map(|()| stream::empty().boxed());
            }
            ("ClosePreparedStatement", _) => return Ok(stream::empty().boxed()),
            ("CancelFlightInfo", _) => {
                let query = decode::<CancelFlightInfoRequest>(&action.body)?.info.unwrap_or_default();
                CancelFlightInfoResult::new(self.cancel(query).await?).encode_to_vec().into()
            }
            ("CancelQuery", Ok(Command::ActionCancelQueryRequest(request))) => {
                pack(ActionCancelQueryResult { result: self.cancel(decode(&request.info)?).await?.into() })
            }
            (name @ ("CreatePreparedStatement" | "CancelQuery" | "EndTransaction"), _) => {
                return Err(invalid(format!("a malformed {name}")));
            }
            (other, _) => return Err(unsupported(other)),
        };
        Ok(one(arrow_flight::Result { body }))
    }
}
