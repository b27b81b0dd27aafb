//! Further ports, for protocols that are not HTTP. Their connections pass the same checks, and share the same rations.

use std::net::SocketAddr;
use std::sync::Arc;

use reweave_protocol::api::{Problem, ProblemKind};
use reweave_protocol::{Gate, Listener, User};
use tokio::net::TcpStream;

use super::handle::Coordinator;
use super::routes::Peer;
use crate::rations::intake::Ration;

/// One connection to such a port. It is closed unless its user is soon [identified](Visitor::identify).
pub struct Visitor {
    coordinator: Coordinator,
    peer: Arc<Peer>,
}

impl Coordinator {
    pub fn postgres_address(&self) -> Option<&str> {
        self.process.options.postgres_listen.as_deref()
    }

    /// Calls `serve` for each connection to this address, until the coordinator is stopped.
    pub async fn listen<Serving: Future<Output = ()> + Send + 'static>(
        &self,
        address: &str,
        serve: impl Fn(TcpStream, Visitor) -> Serving + Clone + Send + 'static,
    ) -> anyhow::Result<SocketAddr> {
        let listener = Listener::bind(address, |address| self.process.gate.check_coordinator_listener(address)).await?;
        let (address, coordinator) = (listener.address, self.clone());
        let serve = move |tcp, peer| serve(tcp, Visitor { coordinator: coordinator.clone(), peer });
        self.spawn(super::server::accept(listener, self.clone(), serve));
        Ok(address)
    }

    /// The user who bears this token on that connection, which may then stay.
    pub(super) fn identify(&self, peer: &Peer, token: Option<&str>) -> Result<User, Problem> {
        if self.process.options.security.users.is_none() && !peer.is_trusted {
            return Err(another_user("--users"));
        }
        let reason = match token {
            Some(_) => "no user has this token: yours follows your name in the coordinator's --users file",
            None => "this needs a user's token: give --token, or give it to a driver or a browser as the password",
        };
        let user =
            self.process.gate.identify(token).ok_or_else(|| Problem::new(ProblemKind::Unauthenticated, reason))?;
        peer.stranger.recognize();
        peer.counted.call_once(|| peer.clients.add(&user.name, peer.closed.clone()));
        Ok(user)
    }
}

pub(super) fn another_user(flag: &str) -> Problem {
    let reason = format!("without {flag} or --insecure, this cluster serves only the user who started it");
    Problem::new(ProblemKind::Forbidden, reason)
}

impl Visitor {
    pub fn gate(&self) -> &Gate {
        &self.coordinator.process.gate
    }

    pub fn needs_token(&self) -> bool {
        self.coordinator.process.options.security.users.is_some()
    }

    pub fn identify(&self, token: Option<&str>) -> Result<User, Problem> {
        self.coordinator.identify(&self.peer, token)
    }

    /// Room for so many bytes that the user has sent.
    pub fn ration(&self, user: &User, bytes: usize) -> Result<Ration, Problem> {
        self.coordinator.process.intake.ration(&user.name, bytes)
    }
}
