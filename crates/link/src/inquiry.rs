//! Both ends of a connection on which somebody asks a node about itself, one inquiry at a time.
//!
//! The node's loop only answers. Reading, encoding and writing happen on the network's other threads.

use std::io;
use std::time::Duration;

use futures_util::future::join_all;
use tenure_core::{Inquiry, Peer, Report};
use tokio::sync::oneshot;
use tokio::time::timeout;

use crate::dial::{self, DialError};
use crate::greeting::Purpose;
use crate::inbox::{Inbound, Post};
use crate::transport::Transport;
use crate::wire::{Gauge, Wire};
use crate::{Credentials, Heads, Role, frame, search, tunnel};

const ASKING: Gauge = Gauge { frame_limit_bytes: 256 << 20, buffer_bytes: 64 << 10 };
const ANSWERING: Gauge = Gauge { frame_limit_bytes: 64 << 10, ..ASKING };
/// An inquirer that has said nothing for this long is hung up on.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

/// The way back to one inquirer.
#[derive(Debug)]
pub struct Inquirer {
    report: oneshot::Sender<Report>,
    rank: String,
}

impl Inquirer {
    /// One word: `user/NAME`, `admin/NAME` or `task/NODE`, or `member` for one that may speak for anybody.
    pub fn rank(&self) -> &str {
        &self.rank
    }

    pub fn tell(self, report: Report) {
        // It may have given up.
        let _ = self.report.send(report);
    }
}

pub(crate) async fn serve(wire: Wire, post: Post, us: &Credentials) -> io::Result<()> {
    let mut wire = wire.settle(ANSWERING)?;
    loop {
        let (inquiry, _) = frame::decode(&timeout(IDLE_TIMEOUT, wire.expect_frame()).await??)?;
        let caller = wire.peer().filter(|it| matches!(it.principal.role, Role::User | Role::Task));
        if let (Some(caller), Inquiry::PassOn(report)) = (caller.map(|it| &it.principal), &inquiry)
            && (caller.role, Some(&caller.name))
                != (Role::User, report.description.as_ref().map(|it| &it.user))
        {
            return Err(io::Error::other("it has reported a job in another user's name"));
        }
        if caller.is_some() && matches!(inquiry, Inquiry::Farewell(_)) {
            return Err(io::Error::other("only a node says farewell"));
        }
        let rank = match caller {
            Some(it) if us.access().is_some_and(|access| it.is_admin(&access)) => {
                format!("admin/{}", it.principal.name)
            }
            Some(it) => it.principal.to_string(),
            None => "member".into(),
        };
        let (inquirer, report) = oneshot::channel();
        post.send(Inbound::Inquiry(inquiry, Inquirer { report: inquirer, rank })).await;
        wire.queue(&report.await.map_err(io::Error::other)?);
    }
}

/// The inquirer's end.
pub struct Interview(Wire);

impl Interview {
    /// Goes through the head if the node cannot be reached from here, as from outside its network.
    pub async fn open(node: Peer, heads: &Heads, us: &Credentials) -> Result<Self, DialError> {
        match dial::connect(node.address).await {
            Err(DialError::Unreachable(_)) => Self::open_through_head(node, heads, us).await,
            connected => Self::greet(Transport::direct(connected?), node, us).await,
        }
    }

    /// Leaves a process's last words with each of these nodes, for the next head. It gives up after `patience`.
    pub async fn leave_with(
        witnesses: &[Peer],
        words: &[Inquiry],
        heads: &Heads,
        us: &Credentials,
        patience: Duration,
    ) {
        let tell = async |&peer| {
            let mut interview = Self::open(peer, heads, us).await.ok()?;
            for word in words {
                interview.ask(word).await.ok()?;
            }
            Some(())
        };
        let _ = timeout(patience, join_all(witnesses.iter().map(tell))).await;
    }

    pub async fn open_through_head(node: Peer, heads: &Heads, us: &Credentials) -> Result<Self, DialError> {
        let accepted = search::dial_any(heads, Purpose::Tunnel(node.address), us).await?;
        Self::greet(tunnel::enter(accepted).await?, node, us).await
    }

    async fn greet(transport: Transport, node: Peer, us: &Credentials) -> Result<Self, DialError> {
        let wire = dial::greet(transport, Purpose::Inquiry(node.incarnation.node), us).await?;
        Ok(Self(wire.settle(ASKING)?))
    }

    pub async fn ask(&mut self, inquiry: &Inquiry) -> io::Result<Report> {
        self.0.queue(inquiry);
        Ok(frame::decode(&self.0.expect_frame().await?)?.0)
    }
}
