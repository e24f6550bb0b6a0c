//! Asking the head that leads about the cluster, as a client that is not a member.

use std::io;
use std::time::Duration;

use tenure_core::{ActorName, FromHead, FromLedger, Member, NameRelease, NodeId, ToHead, ToLedger, Usage};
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
    ask_the_leader(&ToHead::Status, as_roster, heads, us).await
}

/// Like [`roster`], but the head first tells those of these nodes that it is in touch with to drain.
pub async fn drain(nodes: &[NodeId], heads: &Heads, us: &Credentials) -> Result<Roster, HeadError> {
    ask_the_leader(&ToHead::Drain(nodes.into()), as_roster, heads, us).await
}

/// Has the head free a shared name whose actor's end nobody can confirm.
pub async fn release_name(
    name: ActorName,
    heads: &Heads,
    us: &Credentials,
) -> Result<NameRelease, HeadError> {
    let as_outcome = |word| if let FromHead::NameReleased(outcome) = word { Some(outcome) } else { None };
    ask_the_leader(&ToHead::ReleaseName(name), as_outcome, heads, us).await
}

/// The answer is JSON.
pub async fn ask_ledger(question: ToLedger, heads: &Heads, us: &Credentials) -> Result<String, HeadError> {
    let as_answer =
        |word| if let FromHead::Ledger(FromLedger::Answer(json)) = word { Some(json) } else { None };
    ask_the_leader(&ToHead::Ledger(question), as_answer, heads, us).await
}

fn as_roster(word: FromHead) -> Option<Roster> {
    if let FromHead::Status(roster) = word { Some(roster) } else { None }
}

async fn ask_the_leader<T>(
    question: &ToHead,
    as_answer: fn(FromHead) -> Option<T>,
    heads: &Heads,
    us: &Credentials,
) -> Result<T, HeadError> {
    let (mut search, began) = (Search::begin(heads, us), Instant::now());
    let cause = loop {
        let failure = match search.next().await {
            Ok(wire) => {
                let failure = match timeout(ANSWER_TIMEOUT, ask(question, as_answer, wire)).await {
                    Ok(Ok(Ok(answer))) => return Ok(answer),
                    Ok(Ok(Err(why))) => break DialError::Denied(why),
                    Ok(Err(error)) => DialError::Broke(error),
                    Err(_) => DialError::Silent,
                };
                // It may have lost the lead meanwhile.
                search = Search::begin(heads, us);
                failure
            }
            Err(error) if error.is_standby() => error,
            Err(error) => break error,
        };
        if began.elapsed() > ELECTION_PATIENCE {
            break failure;
        }
    };
    Err(HeadError { heads: heads.clone(), cause })
}

/// The inner error says why the head denies it.
async fn ask<T>(
    question: &ToHead,
    as_answer: fn(FromHead) -> Option<T>,
    wire: Wire,
) -> io::Result<Result<T, String>> {
    let mut wire = wire.settle(head::GAUGE)?;
    wire.queue(question);
    loop {
        let word = frame::decode(&wire.expect_frame().await?)?.0;
        if let FromHead::Ledger(FromLedger::Denied(why)) = word {
            return Ok(Err(why));
        }
        if let Some(answer) = as_answer(word) {
            return Ok(Ok(answer));
        }
    }
}
