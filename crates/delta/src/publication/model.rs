//! Checks the functions of this module themselves, in every order in which their requests can meet.
//!
//! A process is the list of the answers that it has had. Its next request is found by running it again on those. A request may
//! go unanswered, which ends its process as a kill would, and a write may then land at any later time, any number of times.

use std::collections::BTreeSet;
use std::sync::Mutex;

use futures::FutureExt;
use stateright::{Checker, HasDiscoveries, Model, Property};

use super::*;

const ONCE: &str = "the file gets each draft at most once, in the order of their turns";
const TRUE: &str = "a draft that is called published has replaced the file";
const NO_ABORTED: &str = "an aborted run's draft never appears";
const ENDS: &str = "only a lost draft is left unpublished by one who gets every answer";

type Job = usize;
/// Its job, and the process that made it.
type Ticket = (Job, usize);

#[derive(Clone, Copy, Debug)]
enum Work {
    Export(Job),
    /// Reads the job's verdict, as a successor does, or a client that sends its id again.
    Ask(Job),
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Twist {
    /// A ticket can be redeemed any number of times, as a copy can.
    PlainCopy,
    /// Any file of that name is taken for the draft.
    AnyFileCounts,
    /// No job finishes another's turn.
    NobodyHelps,
    /// Each process redeems a ticket of its own.
    OwnTickets,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Request {
    LastTurn,
    TakeTurn(u64, Job),
    CreateVerdict(Job),
    HasCommitted(Job),
    AgreedTicket(Ticket),
    Offer(Ticket),
    Redeem(Ticket),
    Holds(Job),
    IsPublished(Job),
    Mark(Job),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Answer {
    Yes,
    No,
    Turn(u64, Job),
    Ticket(Ticket),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Process {
    Running(Vec<Answer>),
    Told(Job, bool),
    Gone,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct World {
    processes: Vec<Process>,
    turns: Vec<Job>,
    /// Whether each job's commit or its abort has won.
    has_committed: [Option<bool>; 2],
    tickets: [Option<Ticket>; 2],
    offered: BTreeSet<Ticket>,
    spent: BTreeSet<Ticket>,
    published: BTreeSet<Job>,
    is_first_draft_lost: bool,
    /// The drafts that the file has had. It begins as an older one.
    editions: Vec<Job>,
    late: BTreeSet<Request>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Answer(usize),
    LeaveUnanswered(usize),
    Land(Request),
    AbortFirstJob,
    LoseFirstDraft,
}

struct Replay<'a> {
    process: usize,
    answers: Mutex<std::slice::Iter<'a, Answer>>,
    unanswered: Mutex<Option<Request>>,
}

impl Replay<'_> {
    async fn ask(&self, request: Request) -> Answer {
        if let Some(answer) = self.answers.lock().unwrap().next() {
            return *answer;
        }
        *self.unanswered.lock().unwrap() = Some(request);
        std::future::pending().await
    }

    async fn is(&self, request: Request) -> Result<bool> {
        Ok(self.ask(request).await == Answer::Yes)
    }

    async fn run(&self, work: Work) -> Result<Process> {
        let (job, has_committed) = match work {
            Work::Export(job) => (job, commit(self, next_turn(self).await?, &job).await? == Race::Won),
            Work::Ask(job) => (job, self.is(Request::HasCommitted(job)).await?),
        };
        Ok(if has_committed { Process::Told(job, publish(self, &job).await?) } else { Process::Gone })
    }
}

#[async_trait]
impl SharedFile for Replay<'_> {
    type Commit = Job;
    type Ticket = Ticket;

    async fn last_turn(&self) -> Result<Option<(u64, Job)>> {
        Ok(if let Answer::Turn(turn, job) = self.ask(Request::LastTurn).await { Some((turn, job)) } else { None })
    }

    async fn take_turn(&self, turn: u64, job: &Job) -> Result<bool> {
        self.is(Request::TakeTurn(turn, *job)).await
    }

    async fn create_verdict(&self, job: &Job) -> Result<bool> {
        self.is(Request::CreateVerdict(*job)).await
    }

    async fn agreed_ticket(&self, job: &Job) -> Result<Option<Ticket>> {
        let answer = self.ask(Request::AgreedTicket((*job, self.process))).await;
        Ok(if let Answer::Ticket(ticket) = answer { Some(ticket) } else { None })
    }

    async fn offer_ticket(&self, job: &Job) -> Result<()> {
        self.is(Request::Offer((*job, self.process))).await.map(drop)
    }

    async fn redeem(&self, ticket: &Ticket) -> Result<bool> {
        self.is(Request::Redeem(*ticket)).await
    }

    async fn holds(&self, job: &Job) -> Result<bool> {
        self.is(Request::Holds(*job)).await
    }

    async fn is_published(&self, job: &Job) -> Result<bool> {
        self.is(Request::IsPublished(*job)).await
    }

    async fn mark_published(&self, job: &Job) -> Result<()> {
        self.is(Request::Mark(*job)).await.map(drop)
    }
}

#[derive(Clone, Copy)]
struct Scene {
    work: &'static [Work],
    twist: Option<Twist>,
}

impl Scene {
    /// The process's next request. If it has none, it ends.
    fn resume(&self, world: &mut World, process: usize) -> Option<Request> {
        let Process::Running(answers) = world.processes[process].clone() else { return None };
        let replay = Replay { process, answers: Mutex::new(answers.iter()), unanswered: Mutex::default() };
        if let Some(end) = replay.run(self.work[process]).now_or_never() {
            world.processes[process] = end.expect("no answer is an error");
        }
        replay.unanswered.into_inner().unwrap()
    }

    fn serve(&self, world: &mut World, request: Request) -> Answer {
        let is = |twist| self.twist == Some(twist);
        let is_so = match request {
            Request::LastTurn => {
                return world.turns.last().map_or(Answer::No, |&job| Answer::Turn(world.turns.len() as u64 - 1, job));
            }
            Request::AgreedTicket(own) if is(Twist::OwnTickets) => {
                return world.offered.get(&own).copied().map_or(Answer::No, Answer::Ticket);
            }
            Request::AgreedTicket((job, _)) => return world.tickets[job].map_or(Answer::No, Answer::Ticket),
            Request::TakeTurn(turn, job) => {
                world.turns.extend((world.turns.len() as u64 == turn).then_some(job));
                world.turns[turn as usize] == job
            }
            Request::CreateVerdict(job) => *world.has_committed[job].get_or_insert(true),
            Request::HasCommitted(job) => world.has_committed[job] == Some(true),
            Request::Offer((0, _)) if world.is_first_draft_lost => false,
            Request::Offer(ticket @ (job, _)) => {
                world.offered.extend(is(Twist::OwnTickets).then_some(ticket));
                *world.tickets[job].get_or_insert(ticket) == ticket
            }
            Request::Redeem(ticket @ (job, _)) => {
                let is_valid = world.spent.insert(ticket) || is(Twist::PlainCopy);
                if is_valid && world.editions.last() != Some(&job) {
                    world.editions.push(job);
                }
                is_valid
            }
            Request::Holds(job) => world.editions.last() == Some(&job) || is(Twist::AnyFileCounts),
            Request::IsPublished(job) => world.published.contains(&job),
            Request::Mark(job) => {
                world.published.insert(job);
                true
            }
        };
        if is_so { Answer::Yes } else { Answer::No }
    }
}

impl Model for Scene {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        vec![World { processes: vec![Process::Running(Vec::new()); self.work.len()], ..World::default() }]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        actions.extend((0..self.work.len()).flat_map(|it| [Action::Answer(it), Action::LeaveUnanswered(it)]));
        actions.extend(world.late.iter().copied().map(Action::Land));
        actions.extend([Action::AbortFirstJob, Action::LoseFirstDraft]);
    }

    fn next_state(&self, world: &World, action: Action) -> Option<World> {
        use Request::*;
        let mut world = world.clone();
        match action {
            Action::Answer(process) => {
                let answer = match (self.resume(&mut world, process)?, self.work[process], self.twist) {
                    (IsPublished(job), Work::Export(own), Some(Twist::NobodyHelps)) if job != own => Answer::Yes,
                    (request, ..) => self.serve(&mut world, request),
                };
                if let Process::Running(answers) = &mut world.processes[process] {
                    answers.push(answer);
                }
                self.resume(&mut world, process);
            }
            Action::LeaveUnanswered(process) => {
                let request = self.resume(&mut world, process)?;
                if let TakeTurn(..) | CreateVerdict(_) | Offer(_) | Redeem(_) | Mark(_) = request {
                    world.late.insert(request);
                }
                world.processes[process] = Process::Gone;
            }
            Action::Land(request) => _ = self.serve(&mut world, request),
            Action::AbortFirstJob => _ = world.has_committed[0].get_or_insert(false),
            Action::LoseFirstDraft => world.is_first_draft_lost = true,
        }
        Some(world)
    }

    fn within_boundary(&self, world: &World) -> bool {
        world.editions.len() <= 3
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONCE, |_, world: &World| {
                world.turns.iter().filter(|job| world.editions.contains(job)).eq(&world.editions)
            }),
            Property::always(TRUE, |_, world: &World| {
                (0..2).all(|job| world.editions.contains(&job) || !world.processes.contains(&Process::Told(job, true)))
            }),
            Property::always(NO_ABORTED, |_, world: &World| {
                world.editions.iter().all(|&job| world.has_committed[job] == Some(true))
            }),
            Property::always(ENDS, |_, world: &World| {
                let is_unproved = |job| world.processes.contains(&Process::Told(job, false));
                (world.is_first_draft_lost || !is_unproved(0)) && !is_unproved(1)
            }),
        ]
    }
}

fn broken_by(twist: Option<Twist>, enough: HasDiscoveries) -> BTreeSet<&'static str> {
    let scene = Scene { work: &[Work::Export(0), Work::Export(1), Work::Ask(0), Work::Ask(1)], twist };
    scene.checker().finish_when(enough).spawn_bfs().join().discoveries().into_keys().collect()
}

#[test]
fn two_exports_to_one_file_keep_every_promise_despite_late_writes_and_lost_answers() {
    assert_eq!(broken_by(None, HasDiscoveries::Any), BTreeSet::new());
}

#[test]
fn each_weakening_of_a_publication_breaks_a_promise() {
    use Twist::*;
    for (twist, promise) in [(PlainCopy, ONCE), (AnyFileCounts, TRUE), (NobodyHelps, ONCE), (OwnTickets, ONCE)] {
        assert!(broken_by(Some(twist), HasDiscoveries::AnyOf([promise].into())).contains(promise), "{twist:?}");
    }
}
