//! Asking the head that leads about the cluster, as a client that is not a member.

use std::io;
use std::time::Duration;

use tenure_core::{FromHead, Member, NodeId, ToHead, Usage};
use tokio::time::{Instant, timeout};

use crate::search::Search;
use crate::wire::Wire;
use crate::{Credentials, DialError, HeadError, Heads, frame, head};

/// A head that has just started catches up before it answers, which takes it up to 3 s.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(6);
/// How long a cluster that has standbys is given to choose a leader.
const ELECTION_PATIENCE: Duration = Duration::from_secs(8);

/// What the head knows of each node.
pub type Roster = Vec<(Member, Usage)>;

pub async fn roster(heads: &Heads, us: &Credentials) -> Result<Roster, HeadError> {
    ask_the_leader(&ToHead::Status, heads, us)
        .await
        .map_err(|cause| HeadError { heads: heads.clone(), cause })
}

/// Like [`roster`], but the head first tells those of these nodes that it is in touch with to drain.
pub async fn drain(nodes: &[NodeId], heads: &Heads, us: &Credentials) -> Result<Roster, HeadError> {
    let question = ToHead::Drain(nodes.into());
    ask_the_leader(&question, heads, us).await.map_err(|cause| HeadError { heads: heads.clone(), cause })
}

async fn ask_the_leader(question: &ToHead, heads: &Heads, us: &Credentials) -> Result<Roster, DialError> {
    let (mut search, began) = (Search::begin(heads, us), Instant::now());
    loop {
        let failure = match search.next().await {
            Ok(wire) => {
                let failure = match timeout(ANSWER_TIMEOUT, ask(question, wire)).await {
                    Ok(Ok(roster)) => return Ok(roster),
                    Ok(Err(error)) => DialError::Broke(error),
                    Err(_) => DialError::Silent,
                };
                // It may have lost the lead meanwhile.
                search = Search::begin(heads, us);
                failure
            }
            Err(error) if error.is_standby() => error,
            Err(error) => return Err(error),
        };
        if began.elapsed() > ELECTION_PATIENCE {
            return Err(failure);
        }
    }
}

async fn ask(question: &ToHead, wire: Wire) -> io::Result<Roster> {
    let mut wire = wire.settle(head::GAUGE)?;
    wire.queue(question);
    loop {
        if let (FromHead::Status(roster), _) = frame::decode(&wire.expect_frame().await?)? {
            return Ok(roster);
        }
    }
}
