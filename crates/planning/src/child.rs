//! The planner process, which the hidden command `reweave planner` runs.

use std::collections::HashMap;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{bail, ensure};
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::StreamWriter;
use async_trait::async_trait;
use bytes::Bytes;
use bytesize::ByteSize;
use datafusion::common::ScalarValue;
use futures::{FutureExt, StreamExt};
use itertools::Itertools;
use postcard::experimental::serialized_size;
use reweave_child::{Receiver, Sender};
use reweave_operators::{Report, Sink};
use reweave_planner::{CostModel, Finished, Runner, Settings, Stage};
use reweave_protocol::api::{Code, Problem, ProblemKind, Submission, failed};
use reweave_sql::limits::Trials;
use reweave_sql::{Catalog, Outputs, Prepared, limits};
use reweave_storage::{Stores, parse_location, show_location};
use reweave_tables::JobIdentity;
use reweave_warehouse::{Key, Run, User, Warehouse};
use serde::Serialize;
use tokio::sync::{oneshot, watch};

use crate::aborts::{Cancelling, ask_as_own, before_abort, leave_sign};
use crate::messages::{Awaited, CatalogText, Output, PreparedScript, Question, Reply, Request, ResultKind, Table};
use crate::options::{PlannerOptions, PlanningLimits};
use crate::stage::PlannedStage;
use crate::submission::{dialect_of, read_options};
use crate::verdicts::{abort_run, await_verdict, find_verdict, may_have_committed, or_commit_elsewhere};

/// Planning recurses as deeply as the query nests. Only the pages that it touches cost memory.
const STACK_BYTES: usize = 128 << 20;
/// The stages of a large job need memory in proportion to its files and their statistics. This is what they may take
/// for each encoded byte of those.
const MEMORY_PER_INPUT_BYTE: u64 = 64;
/// A stage's plan holds the query's constants. It goes into the job log, and to every worker.
const MAX_PLAN_BYTES: ByteSize = ByteSize::mib(64);
/// The coordinator and the workers keep the plans of all a job's stages until it ends.
const MAX_BYTES_OF_ALL_PLANS: ByteSize = ByteSize::mib(160);
/// The coordinator also keeps about a kilobyte for each task of every stage.
const MAX_TASKS_OF_ALL_STAGES: usize = 4_000_000;
/// An error may quote a huge constant, and goes into the job log too.
const MAX_MESSAGE_BYTES: usize = 64 << 10;
const WAIT_REPORT_INTERVAL: Duration = Duration::from_millis(500);

/// Serves the parent's requests until it is gone.
pub async fn serve_as_planner(options: PlannerOptions) -> anyhow::Result<()> {
    let ((sender, requests), stores) = (reweave_child::connect()?, Stores::new(&options.storage)?);
    let (warehouse, limits) = (options.open_warehouse()?.map(Arc::new), options.limits);
    let server =
        Server { sender, requests, stores, limits, warehouse, catalog: Default::default(), last_prepared: None };
    let (runtime, (running, ended)) = (tokio::runtime::Handle::current(), oneshot::channel::<()>());
    std::thread::Builder::new().name("planner".into()).stack_size(STACK_BYTES).spawn(move || {
        let _running = running;
        // This builds the registry of functions now, so that the first query need not wait for it.
        reweave_functions::session_state();
        runtime.block_on(server.serve());
    })?;
    let _ = ended.await;
    Ok(())
}

struct Server {
    sender: Sender<Reply>,
    requests: Receiver<Request>,
    stores: Arc<Stores>,
    limits: PlanningLimits,
    warehouse: Option<Arc<Warehouse>>,
    /// The last catalog that was parsed, with its text.
    catalog: (Arc<str>, Catalog),
    /// The last script that was prepared, with its encoding. Unlike a decoded copy, it holds the optimized plan.
    last_prepared: Option<(Bytes, Prepared)>,
}

impl Server {
    async fn serve(mut self) {
        // A request may hold a long list of files, for which the last one's limit has no room.
        while let Some((request, payload)) = limits::lifted_for(self.requests.next()).await {
            let outcome = AssertUnwindSafe(self.handle(request, payload)).catch_unwind().await;
            let outcome = outcome.unwrap_or_else(|panic| {
                let text = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
                Err(match text.unwrap_or("no message") {
                    // The runtime panics if it gets no thread for a call to the disk, and other jobs will soon free some.
                    text if text.starts_with("OS can't spawn worker thread") => {
                        Problem::new(ProblemKind::Unavailable, text)
                    }
                    text => failed(format!("planning panicked: {text}")),
                })
            });
            if let Err(mut problem) = outcome {
                problem.message.truncate(problem.message.floor_char_boundary(MAX_MESSAGE_BYTES));
                self.sender.send(&Reply::Failed(problem));
            }
        }
    }

    async fn handle(&mut self, request: Request, payload: Bytes) -> Result<(), Problem> {
        match request {
            Request::Ask(question, user, catalog, fatal) => {
                let sender = self.sender.clone();
                limits::hold_trials(Trials {
                    fatal,
                    announce: Box::new(move |step| announce(sender.clone(), step).boxed()),
                });
                self.last_prepared = None;
                limits::enforce(self.limits.planning_memory.as_u64(), Some(self.limits.planning_time));
                let reporting = report_waits(self.stores.clone(), self.sender.clone());
                tokio::select! {
                    outcome = self.answer(*question, user, catalog) => outcome,
                    () = reporting => unreachable!("it never returns"),
                }
            }
            Request::Plan(settings) => self.plan(&settings, payload).await,
            // The plan that asked for this stage has failed since, or did not need it after all.
            Request::Finished { .. } => Ok(()),
            Request::TryLogFile(decoding) => {
                crate::checkpoints::try_log_file(payload, decoding).map_err(failed)?;
                self.sender.send(&Reply::Answer(json(())));
                Ok(())
            }
        }
    }

    async fn answer(
        &mut self,
        question: Question,
        user: User,
        CatalogText { text, is_outdated, dialect }: CatalogText,
    ) -> Result<(), Problem> {
        if self.catalog.0 != text {
            self.catalog = (text.clone(), Catalog::parse(&text, dialect).map_err(rejected)?);
        }
        self.catalog.1.is_outdated = is_outdated;
        let (mut catalog, stores) = (self.catalog.1.with_warehouse(self.warehouse.clone(), user), &self.stores);
        if let Question::Prepare { submission, frames, .. } = &question {
            for (frame, parts) in submission.frames.iter().zip(frames) {
                catalog.add_frame(&frame.name, parts.clone(), stores).await.map_err(rejected_for_now)?;
            }
        }
        match &question {
            Question::Prepare { jobs: None, .. } => {}
            Question::Prepare { jobs: Some(parts), .. } => {
                catalog.add_jobs(parts.clone(), stores).await.map_err(rejected_for_now)?
            }
            _ => catalog.add_jobs(Vec::new(), stores).await.map_err(rejected)?,
        }
        match &question {
            Question::Prepare { submission, .. } | Question::Explain(submission, _) => {
                catalog.dialect = dialect_of(&submission.options)?
            }
            Question::Describe(_, dialect) => catalog.dialect = *dialect,
            _ => {}
        }
        let catalog = &catalog;
        let warehouse = self.warehouse.clone();
        let outputs_of = async |it: Submission, job: Option<&JobIdentity>| {
            let mut outputs =
                reweave_sql::outputs_of(&it.script, &it.parameters, it.folder.as_deref(), catalog, stores).await?;
            if let (Some(warehouse), Some(job), Outputs { name: Some(name), all, present, .. }) =
                (&warehouse, job, &mut outputs)
            {
                limits::lifted_for(warehouse.narrow(all, present.as_ref(), name, job, stores)).await?;
            }
            reweave_sql::Result::Ok(outputs)
        };
        let locate = async |table, job: &JobIdentity| -> reweave_sql::Result<Vec<String>> {
            match table {
                Table::Of(it) | Table::Awaited(it) => outputs_of(it, Some(job)).await.map(|outputs| outputs.all),
                Table::Aborting(table, _) => Ok(vec![table]),
                Table::Recorded(Output { table, name, .. })
                | Table::Failed(Output { table, name, .. })
                | Table::Cancelling(Output { table, name, .. }, _) => {
                    let mut all = Vec::from_iter(table.clone());
                    if let Some((warehouse, (schema, name))) = warehouse.as_ref().zip(name) {
                        let name = &Key::Relation(schema, name);
                        let (venues, now) =
                            tokio::try_join!(warehouse.venues(name, job, stores), warehouse.read(stores))?;
                        let others = [venues, now.ever_named(name)?, vec![warehouse.root.catalog()]].concat();
                        all = all.into_iter().chain(others.iter().map(show_location)).unique().collect();
                        limits::lifted_for(warehouse.narrow(&mut all, table.as_ref(), name, job, stores)).await?;
                    }
                    Ok(all)
                }
            }
        };
        let prepare = async |Submission { script, parameters, folder, .. }: &Submission| {
            reweave_sql::prepare(script, parameters, folder.as_deref(), catalog, stores).await
        };
        let mut payload = Vec::new();
        let answer = match question {
            Question::Prepare { submission, run, may_have_successor, user, .. } => {
                let mut prepared = match prepare(&submission).await {
                    Err(reweave_sql::Error::NeedsJobs) => {
                        self.sender.send(&Reply::Answer(json(())));
                        return Ok(());
                    }
                    prepared => prepared.map_err(rejected_for_now)?,
                };
                if let Some(destination) = prepared.destination() {
                    if submission.is_read_only {
                        return Err(Problem::coded(
                            Code::ReadOnly,
                            "this statement writes, but only reading is allowed here",
                        ));
                    }
                    destination.check_names().await.map_err(|error| rejected(error.into()))?;
                }
                if let (Some(warehouse), Some(table)) = (&self.warehouse, prepared.destination())
                    && !submission.has_new_id
                    && (prepared.written_name.is_some() || table.edits_catalog())
                    && !table.must_make_room(stores).await
                {
                    let checking = warehouse.refuse_used_id(&submission.id, &user, table.site().location, stores);
                    let checked = limits::lifted_for(stores.watch_mount(&warehouse.root.catalog(), checking)).await;
                    checked.map_err(|error| rejected_for_now(error.into()))?;
                }
                let elsewhere = match (&self.warehouse, &prepared.written_name, prepared.destination()) {
                    (Some(warehouse), Some(name), Some(table)) if !table.must_make_room(stores).await => {
                        let run = Run { name, job_id: &submission.id, user: &user, number: run };
                        let choosing = warehouse.choose_venue(run, table.site().location, stores);
                        let chosen = stores.watch_mount(&warehouse.root.catalog(), choosing).await;
                        chosen.map_err(|error| rejected_for_now(error.into()))?
                    }
                    _ => None,
                };
                let mut job = JobIdentity::of_any_script(&submission.id, &user.name);
                if let Some(warehouse) = self.warehouse.as_ref().filter(|_| elsewhere.is_none())
                    && prepared.destination().is_some_and(|it| it.edits_catalog())
                {
                    let holding = limits::lifted_for(warehouse.hold_in_catalog(&job, stores));
                    let held = stores.watch_mount(&warehouse.root.catalog(), holding).await;
                    job = held.map_err(|error| rejected_for_now(error.into()))?.at(&warehouse.root.catalog());
                }
                let elsewhere = elsewhere.map(|venue| (show_location(&venue), run));
                prepared.begin_run(&job.id, run, may_have_successor);
                let (text, destination) = (prepared.text(), prepared.destination().cloned());
                let mut notices = prepared.notices();
                notices.extend(destination.as_ref().and_then(|it| it.notice.clone()));
                let is_small_query = prepared.is_small_query();
                let answer = json(PreparedScript { text, notices, destination, is_small_query, elsewhere });
                let size = serialized_size(&prepared).map_err(failed)?;
                self.limit_stages(size);
                // A buffer that grew by doubling would take three times the size of a long list of files.
                let encoded = Bytes::from(postcard::to_extend(&prepared, Vec::with_capacity(size)).map_err(failed)?);
                payload.push(encoded.clone());
                self.last_prepared = Some((encoded, prepared));
                answer
            }
            Question::FindCommit(table, job) => {
                let found = async {
                    let warehouse = warehouse.as_deref();
                    match table {
                        Table::Aborting(table, run) => {
                            let job = before_abort(warehouse, &table, &job, stores).await?;
                            abort_run(&table, &job, run, stores).await.map(|it| Some((table, it)))
                        }
                        Table::Cancelling(ref output, ref cancel) => {
                            let (output, cancel) = (output.clone(), cancel.clone());
                            let tables = locate(table, &job).await?;
                            let ask = async |job: &_| {
                                Cancelling { output: &output, cancel: &cancel, job, warehouse, stores }
                                    .verdict_among(&tables)
                                    .await
                            };
                            let found = ask_as_own(warehouse, &tables, &job, stores, ask).await?;
                            or_commit_elsewhere(found, warehouse, &tables, &job, stores).await
                        }
                        Table::Awaited(it) => {
                            let outputs = outputs_of(it, Some(&job)).await?;
                            let ask = async |job: &_| await_verdict(&outputs, job, stores).await;
                            ask_as_own(warehouse, &outputs.all, &job, stores, ask).await
                        }
                        _ => {
                            let knows_others = warehouse.filter(|_| matches!(table, Table::Failed(_)));
                            let tables = locate(table, &job).await?;
                            let ask = async |job: &_| find_verdict(&tables, job, stores).await;
                            let found = ask_as_own(warehouse, &tables, &job, stores, ask).await?;
                            or_commit_elsewhere(found, knows_others, &tables, &job, stores).await
                        }
                    }
                };
                json(found.await.map_err(|error| match error {
                    reweave_sql::Error::Storage(error) if error.is_denied() => {
                        Problem::new(ProblemKind::Forbidden, error)
                    }
                    error => rejected_for_now(error),
                })?)
            }
            Question::SearchLog(table, job) => {
                let is_named = match locate(table, &job).await {
                    Ok(tables) => {
                        let ask = async |job: &_| may_have_committed(&tables, job, stores).await;
                        ask_as_own(warehouse.as_deref(), &tables, &job, stores, ask).await
                    }
                    // Without the warehouse's catalog, nobody knows which table to ask.
                    Err(error) if !error.is_bad_script() => Err(error),
                    Err(_) => Ok(false),
                };
                match is_named {
                    Ok(true) => return Err(Problem::new(ProblemKind::Forbidden, "its log may name the job")),
                    Err(error) if error.is_transient() => return Err(rejected_for_now(error)),
                    // The table or its log is outside this cluster's prefixes.
                    Err(reweave_sql::Error::Storage(error)) => return Err(Problem::new(ProblemKind::Busy, error)),
                    _ => json(None::<()>),
                }
            }
            Question::LostCommits(output, jobs) => {
                let finding = crate::lost_commits::among(jobs, output, warehouse.as_deref(), stores);
                json(limits::lifted_for(finding).await.map_err(failed)?)
            }
            Question::LeaveSign { table, name, user } => {
                let leaving = leave_sign(&table, &name, &user, warehouse.as_deref(), stores);
                json(limits::lifted_for(leaving).await.map_err(rejected_for_now)?)
            }
            Question::RelativeOutput(Submission { script, parameters, folder, .. }) => {
                let output = folder.map(|folder| reweave_sql::relative_output(&script, &parameters, &folder, catalog));
                json(output.transpose().map_err(rejected)?.flatten())
            }
            Question::MovedInput(Submission { script, parameters, folder, .. }, first) => {
                let folders = [Some(&*first), folder.as_deref()];
                json(reweave_sql::moved_input(&script, &parameters, folders, catalog).map_err(rejected)?)
            }
            Question::Output(submission) => {
                let Outputs { present, name, makes_or_appends, .. } =
                    outputs_of(submission, None).await.map_err(rejected)?;
                // Only a sound location is given, since any other may hold a key.
                let table = present.and_then(|table| parse_location(&table).ok()).as_ref().map(show_location);
                let name = if let Some(Key::Relation(schema, name)) = name { Some((schema, name)) } else { None };
                json(Output { table, name, makes_or_appends })
            }
            Question::Explain(submission, cluster) => {
                let settings = Settings { options: read_options(&submission)?.1, ..cluster };
                let prepared = prepare(&submission).await.map_err(rejected)?;
                self.limit_stages(serialized_size(&prepared).map_err(failed)?);
                json(reweave_planner::explain(&prepared, &settings).await.map_err(failed)?)
            }
            Question::Describe(script, _) => {
                json(reweave_sql::describe(&script, catalog, stores).await.map_err(rejected)?)
            }
            Question::Bind(script, values) => {
                let values = read_values(&values).map_err(|error| Problem::new(ProblemKind::BadRequest, error))?;
                json(reweave_sql::bind(&script, &values).map_err(rejected)?)
            }
            Question::ListTables(wanted) => json(catalog.list(&wanted, stores).await.map_err(rejected)?),
            Question::Understand(statement, path) => {
                json(reweave_pg_catalog::understand(&statement, &path, catalog, stores).await.map_err(rejected)?)
            }
            Question::PgCatalog(query, inquirer) => {
                json(reweave_pg_catalog::answer(&query, &inquirer, catalog, stores).await.map_err(rejected)?)
            }
            Question::CheckCatalog => json(()),
            Question::InputFiles(encoded) => {
                self.limit_stages(encoded.len());
                json(Vec::from_iter(postcard::from_bytes::<Prepared>(&encoded).map_err(failed)?.input_files()))
            }
        };
        self.sender.send_with(&Reply::Answer(answer), payload);
        Ok(())
    }

    /// Stages have no limit of time, since a job can have any number of them. A cancel still ends the process.
    fn limit_stages(&self, input_bytes: usize) {
        limits::enforce(self.limits.planning_memory.as_u64() + MEMORY_PER_INPUT_BYTE * input_bytes as u64, None);
    }

    async fn plan(&mut self, settings: &Settings, encoded: Bytes) -> Result<(), Problem> {
        let mut input_bytes = encoded.len();
        self.limit_stages(input_bytes);
        let prepared = match self.last_prepared.take() {
            Some((last, prepared)) if last == encoded => prepared,
            _ => postcard::from_bytes(&encoded).map_err(failed)?,
        };
        let runner = RemoteRunner { sender: self.sender.clone(), stages: Default::default() };
        let mut planning = std::pin::pin!(reweave_planner::drive(&prepared, settings, &runner));
        let mut stages = runner.stages.subscribe();
        loop {
            tokio::select! {
                biased;
                outcome = &mut planning => return outcome.map(drop).map_err(failed),
                refusal = async { stages.wait_for(|it| it.refusal.is_some()).await.ok()?.refusal.clone() } => {
                    return Err(failed(refusal.expect("it was waited for")));
                }
                request = self.requests.next() => {
                    let Some((Request::Finished { fingerprint, stage, slots }, payload)) = request else {
                        return Err(failed("the coordinator has left this plan"));
                    };
                    input_bytes += payload.len();
                    self.limit_stages(input_bytes);
                    let reports: Vec<&[u8]> = postcard::from_bytes(&payload).map_err(failed)?;
                    let reports = reports.into_iter().map(|report| Report::decode(report).map(Arc::new).map_err(failed));
                    let finished = Arc::new(Finished { stage, slots, reports: reports.collect::<Result<_, _>>()? });
                    runner.stages.send_modify(|stages| drop(stages.asked.insert(fingerprint, Some(finished))));
                }
            }
        }
    }
}

/// Tells the coordinator which storage server is being waited for, so that users can be told. It never returns.
async fn report_waits(stores: Arc<Stores>, sender: Sender<Reply>) {
    loop {
        tokio::time::sleep(WAIT_REPORT_INTERVAL).await;
        let server = stores.awaited().map(|shown| Awaited { shown, is_mount: false });
        let mount = || reweave_storage::hung_mount().map(|shown| Awaited { shown, is_mount: true });
        sender.send(&Reply::WaitingFor(server.or_else(mount)));
    }
}

async fn announce(sender: Sender<Reply>, trial: Option<u64>) {
    sender.send(&Reply::Trying(trial));
    sender.flush().await
}

/// The values that a client binds: one row, or none.
fn read_values(stream: &[u8]) -> anyhow::Result<Vec<ScalarValue>> {
    if stream.is_empty() {
        return Ok(Vec::new());
    }
    let mut batches = StreamReader::try_new(stream, None)?.collect::<Result<Vec<_>, _>>()?;
    batches.retain(|batch| batch.num_rows() > 0);
    let row = match batches.as_slice() {
        [] => return Ok(Vec::new()),
        [row] if row.num_rows() == 1 => row,
        _ => bail!("a statement takes one row of parameters at a time"),
    };
    ensure!(row.columns().iter().all(|it| !it.data_type().is_nested()), "a parameter cannot be a list or a struct");
    let columns = row.schema_ref().fields().iter().zip(row.columns());
    columns
        .map(|(field, column)| {
            Ok(ScalarValue::try_from_array(&reweave_tables::frames::without_extension(field, column)?, 0)?)
        })
        .collect()
}

fn json(answer: impl Serialize) -> String {
    serde_json::to_string(&answer).expect("plain data always encodes")
}

fn rejected(error: reweave_sql::Error) -> Problem {
    Problem::coded(error.code(), error)
}

/// A job's driver asks again if only the storage has failed.
fn rejected_for_now(error: reweave_sql::Error) -> Problem {
    if error.is_transient() { Problem::new(ProblemKind::Unavailable, error) } else { rejected(error) }
}

/// Has the coordinator run the stages.
struct RemoteRunner {
    sender: Sender<Reply>,
    stages: watch::Sender<Stages>,
}

#[derive(Default)]
struct Stages {
    /// Each stage that was asked for, by its fingerprint, with its statistics once it has finished.
    asked: HashMap<u128, Option<Arc<Finished>>>,
    /// The size of those stages' plans.
    plan_bytes: u64,
    tasks: usize,
    /// Why the last stage that was planned will not be run.
    refusal: Option<String>,
}

impl Stages {
    fn add(&mut self, fingerprint: u128, plan_bytes: u64, tasks: usize) {
        self.asked.insert(fingerprint, None);
        self.plan_bytes += plan_bytes;
        self.tasks += tasks;
        if plan_bytes > MAX_PLAN_BYTES.as_u64() {
            let advice = "put long lists and texts in a file";
            self.refusal = Some(format!("the query's constants would take over {MAX_PLAN_BYTES}; {advice}"));
        } else if self.plan_bytes > MAX_BYTES_OF_ALL_PLANS.as_u64() {
            let (stages, advice) = (self.asked.len(), "simplify it, and see that each recursion in it ends");
            let size = format!("would take over {MAX_BYTES_OF_ALL_PLANS}");
            self.refusal = Some(format!("the plans of the query's first {stages} stages {size}; {advice}"));
        } else if self.tasks > MAX_TASKS_OF_ALL_STAGES {
            let advice = "raise the option task_bytes, or divide it into several jobs";
            self.refusal = Some(format!("the query would have more than {MAX_TASKS_OF_ALL_STAGES} tasks; {advice}"));
        }
    }
}

#[async_trait]
impl Runner for RemoteRunner {
    async fn run(&self, stage: Stage) -> Arc<Finished> {
        let plan_bytes = serialized_size(&stage.plan).expect("plain data always encodes");
        let (fingerprint, tasks, result) = (stage.fingerprint(), stage.tasks.len(), result_of(&stage));
        let is_last = result.is_some();
        if !self.stages.borrow().asked.contains_key(&fingerprint) {
            self.stages.send_modify(|stages| stages.add(fingerprint, plan_bytes as u64, tasks));
            if self.stages.borrow().refusal.is_some() {
                return std::future::pending().await;
            }
            self.sender.send(&Reply::Stage(PlannedStage::new(fingerprint, stage).into(), result));
        }
        // Nothing is planned from the last stage's output, so this process is free before that stage has run.
        if is_last {
            return Arc::default();
        }
        let mut stages = self.stages.subscribe();
        let stages = stages.wait_for(|stages| stages.asked[&fingerprint].is_some()).await.expect("we hold the sender");
        let finished = stages.asked[&fingerprint].clone().expect("it was waited for");
        assert_eq!(finished.reports.len(), tasks, "a finished stage has a report for each task");
        finished
    }

    fn announce(&self, costs: &CostModel) {
        self.sender.send(&Reply::Costs(costs.clone()));
    }
}

fn result_of(stage: &Stage) -> Option<ResultKind> {
    let (schema, is_table) = match &stage.plan.branches.first()?.sink {
        Sink::Rows { schema, .. } => (schema, false),
        Sink::Table { schema, .. } => (schema, true),
        _ => return None,
    };
    let stream = StreamWriter::try_new(Vec::new(), schema).and_then(StreamWriter::into_inner);
    Some(ResultKind { schema: stream.expect("any schema can be written to memory").into(), is_table })
}

#[test]
fn stages_that_are_each_within_the_limits_cannot_add_up_without_end() {
    for (plan_bytes, tasks, allowed) in [(1, 900_000, 4), (60 << 20, 1, 2)] {
        let mut stages = Stages::default();
        (0..allowed).for_each(|fingerprint| stages.add(fingerprint, plan_bytes, tasks));
        assert_eq!(stages.refusal, None);
        stages.add(allowed, plan_bytes, tasks);
        assert!(stages.refusal.is_some());
    }
}
