//! Child processes for work whose cost a user's query decides.
//!
//! A thread cannot be stopped safely, and an allocator cannot refuse, because it may not unwind. A process can be ended
//! at any moment, and leaves nothing behind. So a parent [starts](Child::start) this same program again, the child
//! [connects](connect) to it, and they exchange messages over a socket. A child is meant to serve many requests, and to
//! be replaced only when it has ended.
//!
//! A child ends when its [`Child`] is dropped, when its parent dies, and when it passes its memory limit. Two things
//! enforce that limit: the child's allocator, which [counts](count), and the parent, which watches the child's resident
//! size and so also sees its stack. None of this needs privileges.

mod buffers;
mod channel;
mod memory;
#[cfg(test)]
mod tests;

use std::fs::File;
use std::io;
use std::os::fd::{AsFd, AsRawFd, FromRawFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::ExitStatusExt;
use std::process::Stdio;
use std::sync::{Mutex, mpsc};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::process::Command;
use tokio::sync::oneshot;

use crate::buffers::Buffers;
pub use channel::{Receiver, Sender};
pub use memory::{count, exceeds, limit_this_process, own_private_bytes, private_bytes};

/// The variable in which a child is told its memory limit.
const LIMIT_VARIABLE: &str = "REWEAVE_CHILD_MEMORY";
/// The variable in which a child is told the descriptor of its shared buffers, if it has any.
const BUFFERS_VARIABLE: &str = "REWEAVE_CHILD_BUFFERS";
const OUT_OF_MEMORY_CODE: i32 = 86;

type Start = Box<dyn FnOnce() + Send>;

/// Linux kills a child when the *thread* that started it ends, so all are started by one thread that never does.
fn send_to_starter(start: Start) -> io::Result<()> {
    static STARTER: Mutex<Option<mpsc::Sender<Start>>> = Mutex::new(None);
    let mut starter = STARTER.lock().expect("nothing here panics");
    if starter.is_none() {
        let (sender, starts) = mpsc::channel::<Start>();
        std::thread::Builder::new().spawn(move || starts.into_iter().for_each(|start| start()))?;
        *starter = Some(sender);
    }
    starter.as_ref().and_then(|sender| sender.send(start).ok()).ok_or_else(|| io::Error::other("the starter has ended"))
}

/// Returns once the child has memory of its own. Linux resumes the parent a moment before that, when the child's size
/// still reads as its parent's. It closes the child's end of this pipe only afterwards.
fn spawn(command: &mut Command) -> io::Result<tokio::process::Child> {
    let (mut reader, writer) = io::pipe()?;
    let process = command.spawn()?;
    drop(writer);
    io::copy(&mut reader, &mut io::sink())?;
    Ok(process)
}

/// Why a child has ended.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum Exit {
    #[error("ran out of memory")]
    OutOfMemory,
    /// See [`limit_cpu_time`].
    #[error("ran out of time")]
    OutOfTime,
    /// Somebody sent it SIGKILL, which says nothing against its work.
    #[error("was killed")]
    Killed,
    /// It overflowed its stack, for example.
    #[error("crashed ({0})")]
    Crashed(String),
}

impl Exit {
    /// Whether the child gave up by itself, and was not ended by a signal, as it is if its stack overflows.
    pub fn has_status(&self) -> bool {
        matches!(self, Exit::Crashed(status) if status.starts_with("exit status"))
    }
}

/// The parent's end. It receives `In` and sends `Out`. Dropping it kills the child.
pub struct Child<In, Out> {
    pub sender: Sender<Out>,
    pub id: u32,
    receiver: Receiver<In>,
    process: tokio::process::Child,
    memory_limit: u64,
    has_exceeded_limit: bool,
}

impl<In: DeserializeOwned + Send + 'static, Out: Serialize> Child<In, Out> {
    /// Runs this program with `arguments`, which must lead it to call [`connect`]. Messages can be sent at once.
    /// Payloads to the child of up to `buffer_bytes` go through shared memory, where the system has that.
    pub async fn start(arguments: &[&str], memory_limit: u64, buffer_bytes: Option<usize>) -> io::Result<Self> {
        let (ours, theirs) = UnixStream::pair()?;
        // This path names the running program even after an upgrade has replaced its file.
        let program = if cfg!(target_os = "linux") { "/proc/self/exe".into() } else { std::env::current_exe()? };
        let mut command = Command::new(program);
        command.arg0("reweave").args(arguments).env(LIMIT_VARIABLE, memory_limit.to_string());
        command.stdin(OwnedFd::from(theirs)).stdout(Stdio::null()).kill_on_drop(true);
        let (runtime, (started, process)) = (tokio::runtime::Handle::current(), oneshot::channel());
        let start = move || {
            let _runtime = runtime.enter();
            // The file is open only on this thread's turn, so no other child inherits it.
            let (buffers, file) = buffer_bytes.and_then(|bytes| Buffers::create(bytes).ok()).unzip();
            match &file {
                Some(file) => command.env(BUFFERS_VARIABLE, file.as_raw_fd().to_string()),
                None => command.env_remove(BUFFERS_VARIABLE),
            };
            let _ = started.send(spawn(&mut command).map(|process| (process, buffers)));
        };
        send_to_starter(Box::new(start))?;
        let (process, buffers) = process.await.map_err(io::Error::other)??;
        let (sender, receiver) = channel::open(ours, buffers, None)?;
        let id = process.id().expect("nobody has waited for it");
        Ok(Self { sender, id, receiver, process, memory_limit, has_exceeded_limit: false })
    }

    /// Waits for the next message and its payload, and watches the child's memory meanwhile. It is safe to cancel.
    pub async fn receive(&mut self) -> Result<(In, Bytes), Exit> {
        let id = self.id;
        tokio::select! {
            biased;
            message = self.receiver.next() => if let Some(message) = message { return Ok(message) },
            () = exceeds(self.memory_limit, 1, || private_bytes(id)), if self.memory_limit < u64::MAX => self.has_exceeded_limit = true,
        }
        Err(self.kill().await)
    }

    /// Returns once the child is gone and its memory is free. If it had ended already, this says why.
    pub async fn kill(&mut self) -> Exit {
        let _ = self.process.start_kill();
        match self.process.wait().await {
            Ok(status) if self.has_exceeded_limit || status.code() == Some(OUT_OF_MEMORY_CODE) => Exit::OutOfMemory,
            Ok(status) if status.signal() == Some(libc::SIGPROF) => Exit::OutOfTime,
            Ok(status) if status.signal() != Some(libc::SIGKILL) => Exit::Crashed(status.to_string()),
            _ => Exit::Killed,
        }
    }
}

/// Ends this process once it has used this much more CPU time, or with `None` lifts that limit. A busy or paused
/// machine thus gives up on nothing sooner.
pub fn limit_cpu_time(time: Option<std::time::Duration>) {
    let timeval =
        |time: std::time::Duration| libc::timeval { tv_sec: time.as_secs() as _, tv_usec: time.subsec_micros() as _ };
    let timer =
        libc::itimerval { it_value: timeval(time.unwrap_or_default()), it_interval: timeval(Default::default()) };
    // SAFETY: it only reads `timer`. The signal that the timer sends has no handler, and so ends the process.
    unsafe { libc::syscall(libc::SYS_setitimer, libc::ITIMER_PROF, &timer, 0usize) };
}

/// The child's end. Call it on a runtime, and exit when the receiver ends, since the parent is then gone.
pub fn connect<In: DeserializeOwned + Send + 'static, Out: Serialize>() -> io::Result<(Sender<Out>, Receiver<In>)> {
    let limit = std::env::var(LIMIT_VARIABLE).ok().and_then(|limit| limit.parse().ok());
    memory::limit_this_process(limit.ok_or_else(|| io::Error::other("only reweave itself runs this command"))?);
    // SAFETY: these calls only set attributes of this process.
    unsafe {
        // Ctrl-C and service managers signal the whole group, and a parent that drains still needs its children.
        libc::signal(libc::SIGINT, libc::SIG_IGN);
        libc::signal(libc::SIGTERM, libc::SIG_IGN);
        #[cfg(target_os = "linux")]
        libc::prctl(libc::PR_SET_PDEATHSIG, libc::SIGKILL);
    }
    // It would otherwise be listed as "exe".
    let _ = std::fs::write("/proc/self/comm", "reweave-child");
    // If the kernel runs out of memory first, it should take a child and spare the parent.
    let _ = std::fs::write("/proc/self/oom_score_adj", "1000");
    let descriptor = std::env::var(BUFFERS_VARIABLE).ok().and_then(|descriptor| descriptor.parse().ok());
    // SAFETY: the parent left this descriptor open for us, and nothing else uses it.
    let buffers = descriptor.map(|descriptor| Buffers::map(&unsafe { File::from_raw_fd(descriptor) })).transpose()?;
    channel::open(io::stdin().as_fd().try_clone_to_owned()?.into(), None, buffers)
}

/// Whether a process's thread of this name has a core or waits for nothing else, where the system tells that.
pub fn is_runnable(process: u32, thread: &str) -> bool {
    let state = format!(" ({thread}) R ");
    let threads = std::fs::read_dir(format!("/proc/{process}/task")).into_iter().flatten().flatten();
    threads.filter_map(|it| std::fs::read_to_string(it.path().join("stat")).ok()).any(|stat| stat.contains(&state))
}

/// All the CPU time that a process has used, where the system tells that of another.
pub fn cpu_time(process: u32) -> Option<Duration> {
    #[cfg(target_os = "linux")]
    {
        let (mut clock, mut time) = (0, libc::timespec { tv_sec: 0, tv_nsec: 0 });
        // SAFETY: the calls write only to these two variables.
        if unsafe {
            libc::clock_getcpuclockid(process as _, &mut clock) == 0 && libc::clock_gettime(clock, &mut time) == 0
        } {
            return Some(Duration::new(time.tv_sec as u64, time.tv_nsec as u32));
        }
    }
    None
}
