//! This node's holds on other processes' results, and whether their owners have listed it.
//!
//! Holds are counted here, and the owner hears only of the first and the last. Both wait for the next
//! tick, so a handle that is used and dropped sends nothing. That is safe because an unlisted hold is
//! always covered, and whatever would end its cover first waits at a [`Gate`]. A name has no cover, so loading
//! one waits too. If its owner stays silent, the load is refused as [`Refusal::Unanswered`].

mod gates;
mod loans;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use crate::context::Context;
use crate::signal::{Gate, Signal};
use crate::{Answer, Map, Message, Need, NodeId, OwnerId, ProcessId, Refusal, ResultId, Sizes};
pub(crate) use gates::Promise;
use gates::{Claim, Gates};
use loans::{Loan, Loans, State};

/// So many holds or releases go in one message, since a whole tick's worth would hold up the owner's other work.
const BATCH: usize = 512;

#[derive(Clone, Debug, Default)]
pub(crate) struct Borrows {
    lenders: BTreeMap<NodeId, Lender>,
    gates: Gates,
    /// The lenders with news for the next tick.
    due: BTreeSet<NodeId>,
    /// The lenders that are being asked for all their loans again.
    relisting: BTreeSet<NodeId>,
}

/// The loans from the owners on one node.
#[derive(Clone, Debug, Default)]
struct Lender {
    loans: Loans,
    /// Those that may need a `Release`.
    dropped: Vec<ResultId>,
    /// Each `Hold` that has not been answered, oldest first.
    asked: VecDeque<Vec<ResultId>>,
}

impl Borrows {
    pub fn hold(&mut self, result: ResultId, cx: &Context) {
        let node = result.owner.node;
        let loan = self.lenders.entry(node).or_default().loans.get_or_insert(result, || {
            self.due.insert(node);
            if cx.roster.is_dead(node) { State::Refused(Refusal::OwnerLost) } else { State::Unlisted }
        });
        loan.holds += 1;
    }

    /// A hold that has just come from elsewhere. A rebuild may have revived a result that was refused
    /// before, so it is asked for afresh. `worker` dies if it turns out to have been freed.
    pub fn hold_arrival(&mut self, result: ResultId, worker: Option<Promise>, cx: &Context) {
        self.hold(result, cx);
        let lender = self.lenders.get_mut(&result.owner.node).expect("it is held");
        let loan = lender.loans.get_mut(&result).expect("it is held");
        let was_refused = matches!(loan.state, State::Refused(Refusal::Freed | Refusal::Lapsed));
        if was_refused || loan.is_pending() {
            loan.claims.extend(worker.map(Claim::Worker));
        }
        if was_refused {
            loan.state = State::Unlisted;
            lender.loans.taken.push(result);
            self.due.insert(result.owner.node);
        }
    }

    pub fn release(&mut self, result: ResultId, cx: &mut Context) {
        let node = result.owner.node;
        let lender = self.lenders.get_mut(&node).expect("only a hold is released");
        let loan = lender.loans.get_mut(&result).expect("only a hold is released");
        loan.holds -= 1;
        match (loan.holds, loan.state) {
            (1.., _) | (0, State::Asked { .. }) => return,
            (0, State::Listed) => {
                lender.dropped.push(result);
                if lender.dropped.len() >= BATCH {
                    lender.send_releases(node, cx);
                }
            }
            (0, State::Unlisted | State::Refused(_)) => {
                let claims = lender.loans.remove(&result).expect("it was just found").claims;
                self.gates.resolve(claims, result, None, cx);
            }
        }
        self.due.insert(node);
    }

    /// Makes `gate` wait for those of `results` that are held here and not yet listed. Returns whether it
    /// has to wait. If it does, `Signal::Opened` follows.
    pub fn wait(&mut self, gate: Gate, results: &[ResultId], cx: &mut Context) -> bool {
        let (claim, mut pending) = (self.gates.next_claim(), 0);
        let mut to_ask = BTreeMap::<NodeId, Vec<ResultId>>::new();
        for &result in results {
            let node = result.owner.node;
            let Some(loan) = self.loan_mut(result).filter(|loan| loan.is_pending()) else { continue };
            // A `Hold` that is sent ahead of an outcome to the same node arrives ahead of it.
            if !matches!(gate, Gate::Outcome(slot) if slot.submitter == node) {
                loan.claims.push(claim);
                pending += 1;
            }
            if loan.state == State::Unlisted && !matches!(gate, Gate::Container(_)) {
                to_ask.entry(node).or_default().push(result);
            }
        }
        for (node, results) in to_ask {
            self.lenders.get_mut(&node).expect("it has loans").ask(node, results, cx);
        }
        self.gates.close(gate, pending)
    }

    /// Asks to be listed now, and returns the refusal if there has been one already.
    pub fn list_now(&mut self, result: ResultId, cx: &mut Context) -> Result<(), Refusal> {
        match self.loan_mut(result).ok_or(Refusal::Freed)?.state {
            State::Refused(refusal) => Err(refusal),
            _ => {
                let node = result.owner.node;
                self.lenders.get_mut(&node).expect("it has a loan").ask(node, vec![result], cx);
                Ok(())
            }
        }
    }

    /// Asks to be listed, for a name whose load does not wait. Returns what that load is to take for the answer.
    pub fn ask_silent_lender(&mut self, result: ResultId, cx: &mut Context) -> Option<Refusal> {
        let refusal = self.list_now(result, cx).err();
        refusal.or(self.loan_mut(result)?.is_pending().then_some(Refusal::Unanswered))
    }

    pub fn refusal(&self, result: ResultId) -> Option<Refusal> {
        match self.lenders.get(&result.owner.node)?.loans.state_of(result)? {
            State::Refused(refusal) => Some(refusal),
            _ => None,
        }
    }

    /// Whether this node holds the result, and its owner has yet to list or refuse it.
    pub fn is_unlisted(&self, result: ResultId) -> bool {
        self.lenders
            .get(&result.owner.node)
            .and_then(|it| it.loans.get(&result))
            .is_some_and(Loan::is_pending)
    }

    pub fn is_owner_lost(&self, result: ResultId) -> bool {
        self.refusal(result) == Some(Refusal::OwnerLost)
    }

    /// Keeps an answer for the next `wait`. A loop of those would otherwise ask about every handle each time.
    pub fn remember(&mut self, result: ResultId, answer: Answer) {
        let is_ready = match &answer {
            Answer::Refused(_) => false,
            Answer::Failed(failure) => !failure.holds_up(result),
            Answer::Finished | Answer::Inline(..) | Answer::Stored(_) => true,
        };
        if let Some(loan) = self.loan_mut(result).filter(|_| is_ready) {
            loan.unclaimed = Some(Box::new(answer));
        }
    }

    /// Good enough for a `wait`, since a result never stops being ready. A `get` must ask afresh.
    pub fn remembered(&self, result: ResultId, need: Need) -> Option<Answer> {
        let answer = self.lenders.get(&result.owner.node)?.loans.get(&result)?.unclaimed.as_deref()?;
        match need {
            Need::Finished | Need::Ready => Some(Answer::Finished),
            Need::Copy | Need::Value => (*answer != Answer::Finished).then(|| answer.clone()),
        }
    }

    pub fn on_listed(&mut self, node: NodeId, refused: Vec<(ResultId, Refusal)>, cx: &mut Context) {
        let Some(lender) = self.lenders.get_mut(&node) else { return };
        let refused: Map<_, _> = refused.into_iter().collect();
        if refused.values().any(|&refusal| refusal == Refusal::OwnerLost) {
            cx.signal(Signal::LenderLost);
        }
        let mut again = Vec::new();
        for result in lender.asked.pop_front().unwrap_or_default() {
            let loan = lender.loans.get_mut(&result).expect("a loan outlasts its question");
            let State::Asked { claims } = loan.state else { unreachable!("{result:?} was asked for") };
            let refusal = refused.get(&result).copied();
            let later = if refusal.is_some() { loan.claims.split_off(claims) } else { Vec::new() };
            self.gates.resolve(std::mem::replace(&mut loan.claims, later), result, refusal, cx);
            loan.state = refusal.map_or(State::Listed, State::Refused);
            if !loan.claims.is_empty() {
                loan.state = State::Unlisted;
                again.push(result);
            } else if loan.holds == 0 {
                lender.dropped.push(result);
            }
        }
        lender.ask(node, again, cx);
        self.due.insert(node);
    }

    /// Sends each lender one batch of holds and one of releases.
    pub fn flush(&mut self, cx: &mut Context) {
        for node in std::mem::take(&mut self.due) {
            let Some(lender) = self.lenders.get_mut(&node) else { continue };
            let taken = std::mem::take(&mut lender.loans.taken);
            lender.ask(node, taken, cx);
            lender.send_releases(node, cx);
            if lender.loans.is_empty() {
                self.lenders.remove(&node);
            }
        }
    }

    /// A dead owner delays nothing: whatever waited for it goes ahead.
    pub fn on_verdict(&mut self, node: NodeId, cx: &mut Context) {
        let Some(lender) = self.lenders.get_mut(&node) else { return };
        // Only a loan that is pending has claims, and only one that is in these lists can have no holds.
        let asked = std::mem::take(&mut lender.asked).into_iter().flatten();
        let mut unsettled: Vec<_> =
            asked.chain(lender.loans.taken.drain(..)).chain(lender.dropped.drain(..)).collect();
        unsettled.sort_unstable();
        lender.loans.reset_all(State::Refused(Refusal::OwnerLost));
        for result in unsettled {
            let Some(loan) = lender.loans.get_mut(&result) else { continue };
            self.gates.resolve(std::mem::take(&mut loan.claims), result, Some(Refusal::OwnerLost), cx);
            if loan.holds == 0 {
                lender.loans.remove(&result);
            }
        }
        self.relisting.remove(&node);
        self.due.insert(node);
        cx.signal(Signal::LenderLost);
    }

    /// An owner has died on a live node. The loans that are not yet listed will be refused when they are
    /// asked for.
    pub fn on_owner_gone(&mut self, owner: OwnerId, cx: &mut Context) {
        let Some(lender) = self.lenders.get_mut(&owner.node) else { return };
        lender.loans.on_owner_gone(owner);
        cx.signal(Signal::LenderLost);
    }

    /// One of the two nodes is a new incarnation, so the lender's list no longer has this node on it.
    pub fn ask_again(&mut self, node: NodeId, cx: &mut Context) {
        let Some(lender) = self.lenders.get_mut(&node) else { return };
        let asked = std::mem::take(&mut lender.asked).into_iter().flatten();
        let pending = asked.chain(lender.loans.taken.drain(..)).collect();
        lender.loans.reset_all(State::Unlisted);
        lender.ask(node, pending, cx);
        self.relisting.insert(node);
    }

    /// Asks again for one loan. Returns whether there was anything to do.
    pub fn step(&mut self, cx: &mut Context) -> bool {
        let Some(&node) = self.relisting.first() else { return false };
        let Some(lender) = self.lenders.get_mut(&node) else { return self.relisting.remove(&node) };
        let is_done = !lender.loans.reset_next();
        if is_done || lender.loans.taken.len() >= BATCH {
            let taken = std::mem::take(&mut lender.loans.taken);
            lender.ask(node, taken, cx);
        }
        !is_done || self.relisting.remove(&node)
    }

    /// Stops making the driver wait for the handles inside a value, which its hold on that value still covers.
    fn presume_lost(&mut self, node: NodeId, cx: &mut Context) {
        let Some(lender) = self.lenders.get(&node) else { return };
        for &claim in
            lender.asked.iter().flatten().filter_map(|it| lender.loans.get(it)).flat_map(|it| &it.claims)
        {
            if let Some(Gate::Reply { process: ProcessId::DRIVER, by_name: false, .. }) =
                self.gates.get(claim)
            {
                self.gates.open_early(claim, cx);
            }
        }
    }

    /// Stops the waits for a silent lender that protect no handle: those for a loan that has been let go,
    /// and those for a name, whose load is refused. The others go on, since it may return and free results.
    pub fn on_silent_lender(&mut self, node: NodeId, is_told: impl Fn(ProcessId) -> bool, cx: &mut Context) {
        self.presume_lost(node, cx);
        self.stop_waiting(node, Refusal::Unanswered, |_| true, is_told, cx);
    }

    /// The same for workers that have died on nodes whose answers are held up.
    pub fn on_owners_dead(&mut self, dead: &[OwnerId], cx: &mut Context) {
        for node in dead.iter().map(|owner| owner.node).collect::<BTreeSet<_>>() {
            self.stop_waiting(node, Refusal::OwnerLost, |owner| dead.contains(&owner), |_| true, cx);
        }
    }

    fn stop_waiting(
        &mut self,
        node: NodeId,
        refusal: Refusal,
        is_lost: impl Fn(OwnerId) -> bool,
        is_told: impl Fn(ProcessId) -> bool,
        cx: &mut Context,
    ) {
        let Some(lender) = self.lenders.get_mut(&node) else { return };
        for &result in lender.asked.iter().flatten().filter(|it| is_lost(it.owner)) {
            let loan = lender.loans.get_mut(&result).expect("a loan outlasts its question");
            let State::Asked { claims: covered } = &mut loan.state else { continue };
            let is_name = |claim| matches!(self.gates.get(claim), Some(Gate::Reply { process, by_name: true, .. }) if is_told(process));
            let is_over = |claim| loan.holds == 0 || is_name(claim);
            *covered -= loan.claims[..*covered].iter().filter(|&&claim| is_over(claim)).count();
            let ended = loan.claims.extract_if(.., |claim| is_over(*claim)).collect();
            self.gates.resolve(ended, result, (loan.holds > 0).then_some(refusal), cx);
        }
    }

    /// The processes that wait for this node to list them for a name, each with that name.
    pub fn loads_awaiting(&self, node: NodeId) -> Vec<(ProcessId, ResultId)> {
        let Some(lender) = self.lenders.get(&node) else { return Vec::new() };
        let loans = lender.asked.iter().flatten().filter_map(|&name| Some((name, lender.loans.get(&name)?)));
        let claims = loans.flat_map(|(name, loan)| loan.claims.iter().map(move |&claim| (name, claim)));
        claims
            .filter_map(|(name, claim)| match self.gates.get(claim)? {
                Gate::Reply { process, by_name: true, .. } => Some((process, name)),
                _ => None,
            })
            .collect()
    }

    /// Whether some process waits to be listed for a name that it is loading.
    pub fn is_loading(&self) -> bool {
        self.gates.closed().any(|gate| matches!(gate, Gate::Reply { by_name: true, .. }))
    }

    pub fn lenders(&self) -> impl Iterator<Item = NodeId> {
        self.lenders.keys().copied()
    }

    pub fn has_loans_from(&self, node: NodeId) -> bool {
        self.lenders.contains_key(&node)
    }

    pub fn awaited(&self) -> impl Iterator<Item = NodeId> {
        self.lenders.iter().filter(|(_, lender)| !lender.asked.is_empty()).map(|(&node, _)| node)
    }

    /// The results that are held here, and whose `Hold` the node has yet to answer. The oldest come first.
    pub fn unanswered_holds(&self, node: NodeId) -> impl Iterator<Item = ResultId> {
        let asked = self.lenders.get(&node).into_iter().flat_map(|lender| lender.asked.iter().flatten());
        asked.copied().filter(|&result| self.holds(result) > 0)
    }

    /// The values that are held until this node has been listed for the handles that came out of them.
    pub fn gated_containers(&self) -> impl Iterator<Item = ResultId> {
        self.gates.closed().filter_map(|gate| if let Gate::Container(it) = gate { Some(it) } else { None })
    }

    /// How many holds this node has on another owner's result.
    pub fn holds(&self, result: ResultId) -> u32 {
        self.lenders
            .get(&result.owner.node)
            .and_then(|lender| lender.loans.get(&result))
            .map_or(0, |loan| loan.holds)
    }

    pub fn has_news(&self) -> bool {
        !self.due.is_empty()
    }

    pub fn explain(&self, result: ResultId) -> Option<String> {
        let loan = self.lenders.get(&result.owner.node)?.loans.get(&result)?;
        Some(format!("borrowed: {loan:?}"))
    }

    pub fn sizes(&self) -> Sizes {
        let loans = self.lenders.values().map(|lender| lender.loans.len()).sum();
        vec![("lenders", self.lenders.len()), ("loans", loans), ("gates", self.gates.len())]
    }

    fn loan_mut(&mut self, result: ResultId) -> Option<&mut Loan> {
        self.lenders.get_mut(&result.owner.node)?.loans.get_mut(&result)
    }
}

impl Lender {
    /// Sends `Hold` for those of `results` that are unlisted.
    fn ask(&mut self, node: NodeId, mut results: Vec<ResultId>, cx: &mut Context) {
        results.retain(|result| match self.loans.get_mut(result) {
            Some(loan) if loan.state == State::Unlisted => {
                loan.state = State::Asked { claims: loan.claims.len() };
                true
            }
            _ => false,
        });
        for batch in results.chunks(BATCH) {
            cx.send(node, Message::Hold(batch.to_vec()));
            self.asked.push_back(batch.to_vec());
        }
    }

    fn send_releases(&mut self, node: NodeId, cx: &mut Context) {
        let mut released = std::mem::take(&mut self.dropped);
        released.retain(|&result| self.end_if_unheld(result));
        if !released.is_empty() {
            cx.send(node, Message::Release(released));
        }
    }

    /// Forgets a loan that is over. Returns whether the owner must be told.
    fn end_if_unheld(&mut self, result: ResultId) -> bool {
        let is_over = self.loans.get_mut(&result).is_some_and(|loan| loan.holds == 0 && !loan.is_pending());
        is_over && self.loans.remove(&result).is_some_and(|loan| loan.state == State::Listed)
    }
}
